"""Finds, maps and builds the runs of tables.

No process is the host's loader. Each asks for the runs that it needs by name, the first builds a missing one under a
lock, and the others map the result. So any process may die or pause, and a restart finds the runs on disk.
"""

import asyncio
import contextlib
import logging
import time
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.view import ModelKind, join_ranges
from draftmark.errors import DraftmarkError
from draftmark.gateway.host_cache import HostCache
from draftmark.gateway.runs.building import BuildRequest
from draftmark.gateway.runs.planning import Job, TableFiles, estimate_run_bytes
from draftmark.gateway.runs.run_files import (
    Listing,
    Run,
    RunDirectory,
    RunInfo,
    append_trailer,
    format_key,
    unpack_body,
)
from draftmark.gateway.runs.workers import WorkerPool
from draftmark.model.container import list_file_parts
from draftmark.model.estimation.table_view import MergedDictionary, unite_listed_dictionaries
from draftmark.process.stage_timer import StageTimer
from draftmark.storage.model_files import FileReference, compute_digest

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_WORKER_COUNT = 4  # Of each size class, so that a tick never waits for a long build.
_MIN_LONG_COST_S = 1.0
_TAKEOVER_DELAY_S = 0.02  # A process that has not built lately yields to one that has a running worker.
_RECENT_BUILD_S = 10.0


class RunStore:
    """What the tables of one process share."""

    def __init__(self, cache: HostCache, directory: Path) -> None:
        self.cache, self.directory, self.workers = cache, RunDirectory(directory), WorkerPool()
        # By whether a build is long.
        self.executors = [ThreadPoolExecutor(2 * _WORKER_COUNT, "model-runs") for _ in range(2)]
        self.build_slots = [asyncio.Semaphore(_WORKER_COUNT) for _ in range(2)]
        self.built_at_s = self.yielded_at_s = -_RECENT_BUILD_S

    def close(self) -> None:
        self.workers.stop_workers(0)
        for executor in self.executors:
            executor.shutdown(wait=False)

    async def run_in_thread(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self.executors[False], function, *arguments)

    async def release_unused(self) -> None:
        self.workers.stop_workers()
        await self.cache.retain_files(self.directory)


class TableRuns:
    """A run stays mapped, and its file stays on disk, while something refers to its `Run`."""

    def __init__(self, store: RunStore, table_id: str) -> None:
        self.failed_digests: set[str] = set()  # Of the model files whose last download or build has failed.
        self._store, self._table_id = store, table_id
        self._listing = Listing({}, [])
        self._mapped = weakref.WeakValueDictionary[str, Run]()
        self._builds: dict[str, tuple[RunInfo, asyncio.Task[Run]]] = {}

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._builds.values()])

    async def refresh_listing(self) -> None:
        store = self._store
        try:
            self._listing = await store.cache.access_disk(
                0, store.directory.list_runs, self._table_id, self._listing.infos
            )
        except OSError:
            self._listing = Listing({}, [])

    def get_state(self) -> object:
        """Return a value that changes with `list_runs` and `list_busy_ranges`."""
        return {*self._listing.infos, *self._mapped}, set(self.list_busy_ranges())

    def list_runs(self) -> list[RunInfo]:
        return list((self._listing.infos | {name: run.info for name, run in self._mapped.items()}).values())

    def list_busy_ranges(self) -> list[tuple[int, int]]:
        own_ranges = ((info.rows.start.tick, info.rows.end.tick) for info, _ in self._builds.values())
        return [*self._listing.busy_ranges, *own_ranges]

    async def map_runs(self, infos: Sequence[RunInfo]) -> list[Run] | None:
        """Return None if one of them has gone, and no longer list it."""
        store, runs = self._store, []
        for info in infos:
            if (run := self._mapped.get(name := info.name)) is None:
                key, content = format_key(self._table_id, name), None
                with contextlib.suppress(OSError):
                    content = await store.cache.access_disk(info.size_bytes, store.directory.map_file, key)
                if content is None:
                    self._listing = self._listing._replace(infos=self._listing.infos.copy())
                    self._listing.infos.pop(name, None)
                    return None
                run = self._mapped[name] = await store.run_in_thread(Run, content)
            runs.append(run)
        return runs

    async def load_cover(self, files: TableFiles, tick: int, max_inline_cost_s: float | None) -> list[Run]:
        """Return runs that have exactly the rows of `files`. The arguments are those of `plan_serving`."""
        await self.refresh_listing()
        while True:
            jobs = files.plan_serving(self.list_runs(), tick, max_inline_cost_s)
            if (runs := await self.map_runs([info for job in jobs for info in job.span.runs])) is not None:
                break
        builds = [self.start_build(files, job) for job in jobs if not job.span.runs]
        if builds:
            await asyncio.wait(builds)
        built, mapped = iter(builds), iter(runs)
        return [run for job in jobs for run in [next(mapped) for _ in job.span.runs] or [next(built).result()]]

    def start_build(self, files: TableFiles, job: Job) -> asyncio.Task[Run]:
        start, stop, _ = job.span
        rows = join_ranges(files.records[start:stop])
        info = RunInfo(files.digests[start:stop], rows, files.row_version, job.revision, job.max_bytes)
        if (name := info.name) not in self._builds:
            self._builds[name] = info, (task := asyncio.create_task(self._get_run(files, job, info)))
            task.add_done_callback(lambda _: (self._builds.pop(name), task.cancelled() or task.exception()))
        return self._builds[name][1]

    async def _get_run(self, files: TableFiles, job: Job, info: RunInfo) -> Run:
        store, cost_s = self._store, files.predict_cost_s(job.span)
        records, is_long = files.records[job.span.start : job.span.stop], cost_s >= _MIN_LONG_COST_S
        plans = {record.plan.digest: record.plan for record in records if record.plan}
        indices = {digest: index for index, digest in enumerate(plans, len(records))}
        request = BuildRequest(info, tuple(indices[record.plan.digest] if record.plan else None for record in records))
        references, is_builder = [*(record.file for record in records if record.file), *plans.values()], False
        timer = StageTimer(logger, "delta run" if records[0].kind is ModelKind.DELTA else "window run")

        async def build_run() -> memoryview:
            nonlocal is_builder
            is_builder, contents = True, await gather_or_cancel(map(self._read_model_file, references))
            timer.end_stage("fetch")
            try:
                return await store.workers.build_run(store.executors[is_long], request, contents, cost_s)
            except Exception:
                self.failed_digests.update(info.digests)
                raise
            finally:
                timer.end_stage("build")

        if store.built_at_s < store.yielded_at_s > time.monotonic() - _RECENT_BUILD_S:
            await asyncio.sleep(_TAKEOVER_DELAY_S)
        size_bytes = min(estimate_run_bytes(files.count_file_bytes(job.span)), job.max_bytes)
        async with store.build_slots[is_long]:
            key = format_key(self._table_id, info.name)
            content = await store.cache.get_file(store.directory, key, size_bytes, build_run)
        if is_builder:
            store.built_at_s = time.monotonic()
            timer.log_stages("write", bytes=files.count_file_bytes(job.span))
        else:
            store.yielded_at_s = time.monotonic()
        self.failed_digests.difference_update(reference.digest for reference in references)
        run = self._mapped[info.name] = await store.run_in_thread(Run, content)
        return run

    async def _read_model_file(self, reference: FileReference) -> memoryview:
        try:
            return await self._store.cache.read_model_file(reference)
        except DraftmarkError:
            self.failed_digests.add(reference.digest)
            raise

    async def load_dictionaries(self, runs: Sequence[Run]) -> dict[str, MergedDictionary]:
        """Return the united dictionaries of `runs`, which one process of the host computes."""
        store, synopses = self._store, [run.stored for run in runs]
        if len(runs) < 2:
            return await store.run_in_thread(unite_listed_dictionaries, synopses)

        def pack_dictionaries() -> memoryview:
            return memoryview(b"".join(append_trailer(list_file_parts(unite_listed_dictionaries(synopses)), None)))

        key = format_key(self._table_id, compute_digest(b"".join(run.checksum for run in runs)) + ".dictionaries")
        content = await store.cache.get_file(store.directory, key, 0, lambda: store.run_in_thread(pack_dictionaries))
        return await store.run_in_thread(unpack_body, content, dict[str, MergedDictionary])
