"""A gateway retries each failed download and build, and finds the files that fail by themselves."""

import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from draftmark.controller.view import ModelKind, TableView, ViewManifest
from draftmark.gateway import host_cache
from draftmark.gateway.runs import failures, planning, workers
from draftmark.gateway.served_view import LoadedManifest
from draftmark.storage import host_slots
from tests.gateway.test_run_store import (  # noqa: F401
    SCHEMA,
    TIMEOUT_S,
    assert_lane_counts,
    compact_until,
    host,
    list_runs,
    load_view,
)

# ruff: noqa: F811
pytestmark = pytest.mark.anyio


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(failures, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    return clock


def fail_builds(monkeypatch, should_fail, error_type=KeyError):
    build_run = workers.build_run

    def build_or_fail(request, contents):
        if should_fail(request.info.digests):
            raise error_type("planted")
        return build_run(request, contents)

    monkeypatch.setattr(workers, "build_run", build_or_fail)


async def test_failed_download_behind_stand_ins_delays_no_view_and_is_retried(host, monkeypatch, clock, caplog):
    monkeypatch.setattr(planning, "_STAND_IN_COST_S", 0)
    cache, deltas = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(3)]
    await load_view(cache, *deltas[:2])
    window = host.create_record(0, 2, ModelKind.WINDOW)
    content = host.contents.pop(window.file.digest)
    await load_view(cache, window)
    await compact_until(cache, lambda: "compacting models failed" in caplog.text)

    cache.start_table_loads(loaded := LoadedManifest("", ViewManifest({"id": TableView((window, deltas[2]))})))
    assert loaded.loading_table_ids == {"id"}
    view = await load_view(cache, window, deltas[2])
    host.contents[window.file.digest], clock.now_s = content, 1.0
    await compact_until(cache, lambda: list_runs(view)[0].digests[0] == window.file.digest)
    assert_lane_counts(view, 0, 3)
    assert not list(cache.list_unloadable_digests())


@pytest.mark.parametrize(("error_type", "attempt_count"), [(KeyError, 2), (MemoryError, 6)])
async def test_only_the_file_that_fails_by_itself_is_reported(host, monkeypatch, clock, error_type, attempt_count):
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(5)]
    failing_digests = {records[3].file.digest}
    fail_builds(monkeypatch, failing_digests.intersection, error_type)
    for _ in range(attempt_count):
        assert not list(cache.list_unloadable_digests())
        for _ in range(2):  # An attempt during the backoff does not count.
            view = await load_view(cache, *records)
        assert view.has_missing_models("id") and view.get_table_statistics(SCHEMA).training_state == "rebuilding"
        clock.now_s += 16
    assert set(cache.list_unloadable_digests()) == failing_digests

    failing_digests.clear()
    view = await load_view(cache, *records)
    assert_lane_counts(view, 0, 5)
    assert not (list(cache.list_unloadable_digests()) or view.has_missing_models("id"))


async def test_files_whose_sum_fails_are_served_separately(host, monkeypatch, clock):
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(3)]
    fail_builds(monkeypatch, lambda digests: len(digests) > 1 and clock.now_s == 0)
    view = await load_view(cache, *records)
    assert [len(run.digests) for run in list_runs(view)] == [1, 1, 1]
    assert_lane_counts(view, 0, 3)
    clock.now_s = 1.0
    await compact_until(cache, lambda: len(list_runs(view)) == 1)


async def test_threads_build_while_the_fork_server_is_silent(host, monkeypatch):
    server_end, gateway_end = socket.socketpair()
    monkeypatch.setattr(workers, "_fork_server", gateway_end)
    monkeypatch.setattr(workers, "_START_TIMEOUT_S", 0)
    monkeypatch.setattr(workers, "_TIMEOUTS", ((600, 0),))
    with server_end, gateway_end:
        cache, records = host.start_process(), []
        for tick in range(2):
            records.append(host.create_record(tick, tick + 1))
            assert_lane_counts(await load_view(cache, *records), 0, tick + 1)
        message, (descriptor,), *_ = socket.recv_fds(server_end, 10, 10)
        os.close(descriptor)
        assert len(message) == 1


async def test_large_run_stays_in_memory_while_the_disk_hangs(host, monkeypatch):
    is_released, executor = threading.Event(), ThreadPoolExecutor(1)
    monkeypatch.setattr(host_cache, "_MIN_LARGE_BYTES", 0)
    monkeypatch.setattr(host_cache, "_CACHE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(host_slots, "_EXECUTOR", executor)
    executor.submit(is_released.wait)
    try:
        assert_lane_counts(await load_view(host.start_process(), host.create_record(0, 1)), 0, 1)
    finally:
        is_released.set()
