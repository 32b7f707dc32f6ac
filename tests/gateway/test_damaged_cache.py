"""Queries read a verified copy of each cached file, which the processes of a host share."""

import os
import subprocess
import sys

import pytest

from draftmark.gateway.runs import dictionaries, run_files, shared_copies
from tests.gateway.test_run_store import assert_lane_counts, host, load_view  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.anyio

HOLD_COPY = """
import pathlib, sys
from draftmark.gateway.runs.shared_copies import open_shared_copy
data = open_shared_copy(pathlib.Path(sys.argv[1]), "copy", lambda _: True)
print(flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("is_truncated", [False, True])
async def test_damage_to_files_in_use_reaches_no_answer(host, monkeypatch, is_truncated):
    monkeypatch.setattr(dictionaries, "_MIN_SHARED_VALUE_COUNT", 1)
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(2)]
    await load_view(cache, records[0])
    view = await load_view(cache, *records)
    paths = [path for path in host.list_run_files() if path.suffix != ".lock"]
    assert {path.suffix for path in paths} == {".run", ".dictionaries"}
    for path in paths:
        with path.open("r+b") as file:
            file.truncate(100) if is_truncated else file.write(bytes(path.stat().st_size * 9 // 10))
    assert_lane_counts(view, 0, 2)
    assert_lane_counts(await load_view(host.start_process(), *records), 0, 2)


async def test_listing_omits_a_run_with_any_damaged_byte_in_its_info(host):
    cache = host.start_process()
    view = await load_view(cache, host.create_record(0, 1))
    (path,) = (path for path in host.list_run_files() if path.suffix == ".run")
    content = path.read_bytes()
    info_start = len(run_files._split_file(memoryview(content))[0])
    assert cache._store.directory.list_runs("id", {}).infos
    for offset in range(info_start, len(content) - 32):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        assert not cache._store.directory.list_runs("id", {}).infos and not path.exists()
    assert_lane_counts(view, 0, 1)


def test_copy_is_shared_and_outlives_the_process_that_made_it(tmp_path):
    (path := tmp_path / "file").write_bytes(content := bytes(range(251)) * 20_000)
    verified = []

    def open_copy(name="copy"):
        return shared_copies.open_shared_copy(path, name, lambda data: verified.append(name) or data == content)

    with subprocess.Popen([sys.executable, "-c", HOLD_COPY, path], stdin=-1, stdout=-1) as process:
        process.stdout.readline()
        first = open_copy()
        process.kill()
    os.truncate(path, 10)
    second = open_copy()
    assert first.data == second.data == content and not verified
    assert open_copy("other") is None
    del first, second
    assert open_copy() is None and verified == ["other", "copy"]
