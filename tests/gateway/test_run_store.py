"""The runs that the gateway processes of a host build from real model files, share, and delete."""

import asyncio
import contextlib
import gc
import itertools
import os
import shutil
import signal
from types import SimpleNamespace

import numpy as np
import psutil
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.cluster import start_cluster, stop_cluster
from draftmark.controller.view import AppliedDeletions, Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.model_cache import ModelCache
from draftmark.gateway.runs import building, dictionaries, planning, run_files, workers
from draftmark.gateway.served_view import LoadedManifest, ServedView
from draftmark.model.coding.synopsis_format import LOSSLESS, encode_synopsis
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, Or, RangeCondition
from draftmark.storage.model_files import FileReference, compute_digest
from draftmark.storage.model_transfer import FileDownload
from tests.gateway.session import Session
from tests.model.model_sets import fit_delta
from tests.waiting import wait_until

pytestmark = pytest.mark.anyio

COLUMNS = Column("t", ColumnType.TIMESTAMP), Column("lane", ColumnType.TEXT), Column("x", ColumnType.DOUBLE)
SCHEMA = TableSchema("events", COLUMNS, "id", time_column="t", group_columns=("lane",))
TICK_US, TICK_ROW_COUNT = 1_000_000, 40_000
LATE_TICK = 10**12
TIMEOUT_S = 120


def generate_rows(start, stop):
    """Each tick has one lane of its own."""
    indices = np.arange(start * TICK_ROW_COUNT, stop * TICK_ROW_COUNT)
    lanes = np.where(indices % 7, indices % 7, -(indices // TICK_ROW_COUNT)).astype(str)
    columns = [indices * (TICK_US // TICK_ROW_COUNT), lanes, indices * 7919 % 1000 / 8]
    return pa.table(columns, ["t", "lane", "x"]).cast(SCHEMA.to_arrow())


class Host:
    def __init__(self, directory):
        self.directory, self.contents, self.built_digests, self.caches = directory, {}, [], []
        self.settings = SimpleNamespace(model_budget_bytes=10**9)

    def create_record(self, start, stop, kind=ModelKind.DELTA):
        content = encode_synopsis(fit_delta(SCHEMA, generate_rows(start, stop), 0.5), LOSSLESS, 0)
        self.contents[digest := compute_digest(content)] = memoryview(content)
        rows = RowRange(Cut(start * TICK_US), Cut(stop * TICK_US), (stop - start) * TICK_ROW_COUNT)
        file = FileReference(digest, len(content), ("node",))
        return ModelRecord(rows, kind, file, time_limits=(start * TICK_US, stop * TICK_US - 1))

    def start_process(self):
        topology = SimpleNamespace(tables={"events": SCHEMA}, settings=self.settings)
        config = SimpleNamespace(cache_directory=self.directory, loads_models_lazily=False)
        self.caches.append(ModelCache(SimpleNamespace(gateway_config=config, topology=topology), lambda _: None))
        return self.caches[-1]

    def list_run_files(self):
        return [path for path in (self.directory / "runs").rglob("*") if path.is_file()]


@pytest.fixture
async def host(tmp_path, monkeypatch):
    host = Host(tmp_path)

    async def fetch_content(download):
        if (content := host.contents.get(download._reference.digest)) is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no holder")
        return content

    def build_run(request, contents):
        host.built_digests.append(request.info.digests)
        return building.build_run(request, contents)

    monkeypatch.setattr(FileDownload, "fetch_content", fetch_content)
    monkeypatch.setattr(workers, "build_run", build_run)
    monkeypatch.setattr(planning, "MAX_INLINE_COST_S", 0)
    monkeypatch.setattr("draftmark.gateway.host_cache._LOCK_TIMEOUT_S", 600)
    monkeypatch.setattr("draftmark.gateway.host_cache._CACHE_TIMEOUT_S", 600)
    yield host
    for cache in host.caches:
        await cache.close()


async def load_view(cache, *records, **options):
    loaded = LoadedManifest("", ViewManifest({"id": TableView(records, **options)}))
    cache.start_table_loads(loaded)
    await wait_until(lambda: not cache._loads, TIMEOUT_S)
    return ServedView(records[-1].rows.end.tick, "complete", loaded)


def list_runs(view):
    return [run.info for run in view._loaded.tables["id"].runs]


async def compact_until(cache, condition):
    await wait_until(lambda: cache.start_compactions(LATE_TICK) or condition(), TIMEOUT_S)


def assert_lane_counts(view, start, stop, predicate=And()):  # noqa: B008
    aggregation = Aggregation(predicate, (ColumnKey("lane"),), (Measure("count"),))
    groups = view.get_model_set(SCHEMA, predicate).estimate_groups(aggregation, 0.95)
    expected = generate_rows(start, stop)["lane"].cast(pa.string()).value_counts().flatten()
    counts = dict(zip(groups.keys[0].to_pylist(), groups.measures[0].low.to_pylist(), strict=True))
    assert counts == dict(zip(*(each.to_pylist() for each in expected), strict=True))


async def test_processes_build_each_run_once_and_delete_it_after_the_last_use(host, monkeypatch):
    monkeypatch.setattr(dictionaries, "_MIN_SHARED_VALUE_COUNT", 1)
    caches, records = [host.start_process() for _ in range(3)], []
    for tick in range(3):
        records.append(host.create_record(tick, tick + 1))
        views = await asyncio.gather(*(load_view(cache, *records) for cache in caches))
        for view in views:
            assert_lane_counts(view, 0, tick + 1)
    assert host.built_digests == [(record.file.digest,) for record in records]

    for cache, view in zip(caches[:2], views, strict=False):
        await compact_until(cache, lambda view=view, cache=cache: cache._tables["id"].is_compact)
        assert len(list_runs(view)) == 1
        assert_lane_counts(view, 0, 3)
    assert len(host.built_digests) == 4

    def count_remaining_files():
        gc.collect()
        for cache in caches:
            cache._store.directory.retain_files((), 0)
        return len(host.list_run_files())

    assert count_remaining_files() == 5  # The third process still maps three runs and their dictionaries.
    assert_lane_counts(views[2], 0, 3)
    await compact_until(caches[2], lambda: count_remaining_files() == 1)
    views = view = None
    for cache in caches:
        cache.release_models([])
    await wait_until(lambda: not count_remaining_files(), TIMEOUT_S)


async def test_deltas_answer_until_their_window_is_built_but_not_after_a_deletion(host, monkeypatch):
    monkeypatch.setattr(planning, "_STAND_IN_COST_S", 0)
    cache, deltas = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(4)]
    await load_view(cache, *deltas[:3])
    window = host.create_record(0, 2, ModelKind.WINDOW)
    view = await load_view(cache, window, *deltas[2:])
    assert [len(run.digests) for run in list_runs(view)] == [3, 1]
    assert_lane_counts(view, 0, 4)

    other_view = await load_view(host.start_process(), window, *deltas[2:], deletions=AppliedDeletions(1))
    assert list_runs(other_view)[0].digests == (window.file.digest,)
    await compact_until(cache, lambda: list_runs(view)[0].digests == (window.file.digest,))
    assert_lane_counts(view, 0, 4)


@pytest.mark.parametrize("damage", ["none", "body", "trailer", "empty"])
async def test_restart_reuses_only_intact_runs(host, damage):
    record = host.create_record(0, 1)
    await load_view(host.start_process(), record)
    (path,) = (path for path in host.list_run_files() if path.suffix == ".run")
    content = path.read_bytes()
    path.unlink()
    middle, zeros = len(content) // 2, bytes(4096)
    damaged = {"body": content[:middle] + zeros + content[middle + 4096 :], "trailer": content[:-9], "empty": b""}
    path.write_bytes(damaged.get(damage, content))
    os.utime(path, (2**32, 2**32))  # The clock is behind the file's time.
    assert_lane_counts(await load_view(host.start_process(), record), 0, 1)
    assert len(host.built_digests) == 1 + (damage != "none")


async def test_deleted_cache_directory_is_created_again(host):
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(2)]
    await load_view(cache, records[0])
    shutil.rmtree(host.directory)
    assert_lane_counts(await load_view(cache, *records), 0, 2)
    assert os.listdir(host.directory / "models").count(records[1].file.digest) == 1


async def test_full_disk_keeps_runs_in_memory(host, monkeypatch):
    def fail_write(*_):
        raise OSError(28, os.strerror(28))

    monkeypatch.setattr(run_files.RunDirectory, "write_file", fail_write)
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(2)]
    await load_view(cache, records[0])
    view = await load_view(cache, *records)
    await compact_until(cache, lambda: len(list_runs(view)) == 1)
    assert_lane_counts(view, 0, 2)
    assert len(host.built_digests) == 3


async def test_runs_follow_the_budget_and_their_intervals_hold(host):
    cache, records = host.start_process(), [host.create_record(2 * index, 2 * index + 2) for index in range(4)]
    view = await load_view(cache, *records)
    full_bytes, rows = view.measure_loaded_bytes(), generate_rows(0, 8)
    aggregation = Aggregation(RangeCondition("x", ((20.0, 90.0),)), (), (Measure("sum", "x"),))
    values = rows["x"].to_numpy()
    for budget_bytes, is_reduced in ((full_bytes // 2, True), (10**9, False)):
        host.settings.model_budget_bytes = budget_bytes
        cache.start_table_loads(view._loaded)
        await compact_until(cache, lambda: cache._tables["id"].is_compact)
        assert view.measure_loaded_bytes() <= budget_bytes
        assert [run.is_reduced for run in list_runs(view)] == [is_reduced]
        assert_lane_counts(view, 0, 8)
        (total,) = view.get_model_set(SCHEMA).estimate_groups(aggregation, 0.9999).measures
        assert total.low[0].as_py() <= values[(values >= 20) & (values < 90)].sum() <= total.high[0].as_py()


def test_level_that_depends_on_the_sample_size_leaves_totals_unbiased(monkeypatch):
    """With at most 4 rows, a rule that favored small or large samples would be far off."""
    monkeypatch.setattr(building, "_SETTINGS", SimpleNamespace(exact_row_count=0))
    fractions, priorities = 0.5 ** (np.arange(256) / 4), np.random.default_rng(1).random((20_000, 100))
    estimates = []
    for levels in np.searchsorted(-fractions, -priorities) - 1:
        level = building._choose_level(np.bincount(levels, minlength=256), 4)
        estimates.append(np.sum(levels >= level) / fractions[level])
    assert np.mean(estimates) == pytest.approx(100, abs=3 * np.std(estimates) / np.sqrt(len(estimates)))


@pytest.mark.parametrize("is_lost", [False, True])
async def test_models_answer_for_the_times_that_no_missing_model_has(host, is_lost):
    cache, (old, new) = host.start_process(), (host.create_record(tick, tick + 1) for tick in range(2))
    del host.contents[old.file.digest]
    missing = replace(old, file=replace(old.file, holders=()) if is_lost else None)
    await load_view(cache, missing, new)
    view, later = await load_view(cache, missing, new), RangeCondition("t", ((TICK_US, None),))
    assert not view.has_models(SCHEMA)
    assert_lane_counts(view, 1, 2, later)
    overlapping = RangeCondition("t", ((TICK_US - 1, None),))
    for predicate in (And(), overlapping, Or((later, RangeCondition("x", ((1.0, None),))))):
        with pytest.raises(DraftmarkError, match="being rebuilt"):
            view.get_model_set(SCHEMA, predicate)
    view = await load_view(cache, replace(missing, time_limits=None), new)
    with pytest.raises(DraftmarkError, match="being rebuilt"):
        view.get_model_set(SCHEMA, later)


async def test_files_of_a_successor_are_reported_once_they_are_built(host):
    cache, old, new = host.start_process(), host.create_record(0, 2), host.create_record(1, 2)
    view = await load_view(cache, old, successor=TableView((new,), deletions=AppliedDeletions(1)))
    await wait_until(lambda: new.file.digest in cache.list_prefetched_digests(view.manifest), TIMEOUT_S)
    assert_lane_counts(view, 0, 2)
    assert_lane_counts(await load_view(cache, new, deletions=AppliedDeletions(1)), 1, 2)
    assert len(host.built_digests) == 2


def test_gateway_survives_its_workers_which_end_with_it(tmp_path):
    cluster = start_cluster(tmp_path, node_count=1, gateway_count=2)
    try:
        sessions = [Session(gateway.http_url, cluster.token) for gateway in cluster.gateways]
        table, gateways = sessions[0].create_table("x BIGINT"), [psutil.Process(each.pid) for each in cluster.gateways]
        servers, counter = [child for gateway in gateways for child in gateway.children()], itertools.count(1)

        def insert_and_list_workers():
            watermark, row_count = sessions[0].insert_columns(table, x=[1]), next(counter)
            for session in sessions:
                sql = f"SELECT SUM(x) FROM {table}"
                answer = session.run_query(sql, mode="model", min_watermark=watermark, timeout_ms=30_000)
                assert answer["rows"] == [[row_count] * 3]
            return [worker for server in servers for worker in server.children() if worker.status() != "zombie"]

        for signal_number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
            victims = insert_and_list_workers()
            assert victims
            for worker in victims:
                worker.send_signal(signal_number)
        servers[0].kill()
        gateways[1].kill()
        del sessions[1]
        asyncio.run(wait_until(lambda: not any(map(is_running, servers))))
        servers.clear()
        insert_and_list_workers()
    finally:
        stop_cluster(tmp_path)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != "zombie"
