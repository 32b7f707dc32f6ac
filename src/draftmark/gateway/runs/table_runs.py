"""Finds, maps and builds the runs of tables.

No process is the host's loader. Each asks for the runs that it needs by name, the first builds a missing one under a
lock, and the others map the result. So any process may die or pause, and a restart finds the runs on disk.
"""

import asyncio
import contextlib
import logging
import time
import weakref
from collections.abc import Collection, Sequence

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.view import ModelKind, join_ranges
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.runs.building import BuildRequest
from draftmark.gateway.runs.failures import FailureWeight, FileFailures
from draftmark.gateway.runs.planning import Job, Span, TableFiles, estimate_run_bytes
from draftmark.gateway.runs.run_files import (
    Listing,
    Run,
    RunInfo,
    format_key,
)
from draftmark.gateway.runs.run_store import RunStore
from draftmark.gateway.runs.workers import BuildError
from draftmark.process.stage_timer import StageTimer
from draftmark.storage.model_files import FileReference

logger = logging.getLogger(__name__)

_MIN_LONG_COST_S = 1.0
_TAKEOVER_DELAY_S = 0.02  # A process that has not built lately yields to one that has a running worker.
_RECENT_BUILD_S = 10.0


class TableRuns:
    """A run stays mapped, and its file stays on disk, while something refers to its `Run`."""

    def __init__(self, store: RunStore, table_id: str) -> None:
        self.failures = FileFailures()
        self._merge_failures = FileFailures()  # Of the files of a failed build of several.
        self._store, self._table_id = store, table_id
        self._listing = Listing({}, [])
        self._mapped = weakref.WeakValueDictionary[str, Run]()
        self._builds: dict[str, tuple[RunInfo, asyncio.Task[Run]]] = {}

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._builds.values()])

    def has_failures(self) -> bool:
        return bool(self.failures.digests or self._merge_failures.digests)

    def retain_failures(self, digests: Collection[str]) -> None:
        for failures in (self.failures, self._merge_failures):
            failures.forget_failures([digest for digest in failures.digests if digest not in digests])

    def is_in_backoff(self, files: TableFiles, span: Span) -> bool:
        records = files.records[span.start : span.stop] if self.has_failures() else ()
        digests = [file.digest for record in records for file in record.list_files()]
        return self.failures.is_in_backoff(digests) or self._merge_failures.is_in_backoff(digests)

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
        built, mapped = iter(await self._build_all(files, [job for job in jobs if not job.span.runs])), iter(runs)
        return [run for job in jobs for run in [next(mapped) for _ in job.span.runs] or next(built)]

    async def _build_all(self, files: TableFiles, jobs: Sequence[Job]) -> list[list[Run]]:
        """Finish all jobs before raising an error, so that one attempt finds every file that fails."""
        builds = [self.finish_build(files, job, self.start_build(files, job)) for job in jobs]
        all_runs = []
        for result in await asyncio.gather(*builds, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result
            all_runs.append(result)
        return all_runs

    async def finish_build(self, files: TableFiles, job: Job, build: asyncio.Task[Run]) -> list[Run]:
        """After a failed `build` of several files, build each half, which also finds a file that fails by itself."""
        start, stop, _ = job.span
        try:
            return [await asyncio.shield(build)]
        except BuildError as error:
            if stop == start + 1:
                raise
            logger.warning("building a run of %d files in two halves: %s", stop - start, error)
        self._merge_failures.record_failure(files.digests[start:stop], FailureWeight.UNKNOWN)
        middle = (start + stop) // 2
        halves = [Job(span, job.max_bytes // 2) for span in (Span(start, middle), Span(middle, stop))]
        return [run for runs in await self._build_all(files, halves) for run in runs]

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
            if self.failures.is_in_backoff(info.digests, FailureWeight.UNKNOWN):
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "a model file has just failed to load, and will be retried")
            is_builder, contents = True, await gather_or_cancel(map(self._read_model_file, references))
            timer.end_stage("fetch")
            try:
                return await store.workers.build_run(store.executors[is_long], request, contents, cost_s)
            except BuildError as error:
                if len(records) == 1:
                    weight = FailureWeight.UNKNOWN if error.retryable else FailureWeight.EXCEPTION
                    self.failures.record_failure(info.digests, weight)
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
        self.failures.forget_failures(reference.digest for reference in references)
        run = self._mapped[info.name] = await store.run_in_thread(Run, content)
        return run

    async def _read_model_file(self, reference: FileReference) -> memoryview:
        try:
            return await self._store.cache.read_model_file(reference)
        except DraftmarkError:
            self.failures.record_failure([reference.digest], FailureWeight.DOWNLOAD)
            raise
