"""The merger: runs one of the controller's jobs, from the hosts' reports and from other files."""

import asyncio
import functools
import logging
import math
import secrets
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from typing import Any, TypeVar

import msgspec

from draftmark.concurrency.tasks import ExpiringLock, gather_bounded, gather_or_cancel
from draftmark.controller.deletions import read_deletion_record
from draftmark.controller.key_limit import sketch_keys
from draftmark.controller.model_messages import (
    AddFiles,
    BuildDelta,
    BuildModelRequest,
    BuildPlan,
    BuildResult,
    BuildWindow,
    ModelFile,
    SubtractRows,
    TrainingQueue,
)
from draftmark.controller.remote_tasks import OutputReceiver
from draftmark.controller.view import PlanFit
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.fitting import drift, files, pilots
from draftmark.model.fitting.consistency import InconsistentPartsError, MissingSampleColumnError
from draftmark.model.fitting.dictionary_limits import omit_new_texts
from draftmark.model.fitting.files import EncodedFile
from draftmark.model.fitting.learned_controls import list_set_columns
from draftmark.model.fitting.limits import FileLimits, choose_file_limits, reduce_grids, reduce_sample, scale_settings
from draftmark.model.fitting.merging import attach_sample, merge_synopses
from draftmark.model.fitting.messages import SharedPlan
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.reports import ReportFormat, add_reports
from draftmark.model.synopsis.parts import Synopsis
from draftmark.node.delta_fetcher import DeltaFetcher
from draftmark.node.file_assembly import assemble_on_holders
from draftmark.node.plan_cache import SETTINGS, PlanCache
from draftmark.node.report_collector import ReportCollector
from draftmark.node.report_messages import AssembleRequest, FitTask, PilotTask
from draftmark.node.training_memory import MemoryBudget, estimate_task_bytes, is_rebuild
from draftmark.node.training_threads import create_delta_executors, create_training_executor
from draftmark.process.heap import trim_heap
from draftmark.process.stage_timer import StageTimer
from draftmark.storage.commands import AddTombstone, decode_entry
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import FileDistributor, FileDownload
from draftmark.storage.tombstones import find_deleted_rows

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
Built = tuple[bytes, BuildResult]  # A file's content, and the job's result except for its `file`.

_MAX_PARALLEL_FILE_COUNT = 4
_MAX_PENDING_REPORT_BYTES = 32 << 20
_THREAD_COUNT = 4
_SLOW_DELTA_S, _REDUCED_DELTAS_S = 3.0, 20.0  # Ticks are 2 s apart. See journal/synopsis-jobs.md.
_MAX_DETAILED_VALUE_COUNT = 80_000_000  # Two ticks of 128 MB/s. Their full delta would take over `_SLOW_DELTA_S`.
_NO_FILE = FileReference("", 0, ())


def _get_result_plan(job: BuildDelta | BuildWindow | AddFiles | SubtractRows) -> FileReference | None:
    if isinstance(job, AddFiles):
        return next((each.plan for each in reversed(job.inputs) if each.plan), None)
    return job.base.plan if isinstance(job, SubtractRows) else job.plan


def _is_delta(job: BuildDelta | BuildWindow | AddFiles | SubtractRows) -> bool:
    return job.is_delta if isinstance(job, AddFiles | SubtractRows) else isinstance(job, BuildDelta)


def _has_single_plan(job: BuildWindow) -> bool:
    return all(each.plan and each.plan.digest == job.plan.digest for each in job.deltas)


def _verify_row_count(request: BuildModelRequest, synopsis: Synopsis | None) -> Synopsis:
    if synopsis is None or synopsis.row_count != request.row_count:
        message = f"the model covers {synopsis.row_count if synopsis else 0} rows"
        raise DraftmarkError(ErrorCode.INTERNAL, f"{message}, but the shards hold {request.row_count}")
    return synopsis


def _assess_fit(synopsis: Synopsis, plan: Plan, limits: FileLimits, is_delta: bool) -> PlanFit:
    if drift.is_thinned(synopsis, limits):
        return PlanFit.DEGRADED
    is_atypical = drift.has_divided_sizes(synopsis, plan) or drift.has_lost_columns(synopsis, plan)
    is_atypical = is_atypical or (not is_delta and drift.has_scattered_times(synopsis, plan, limits))
    return PlanFit.ATYPICAL if is_atypical else PlanFit.TYPICAL


def _describe_file(
    request: BuildModelRequest, shared: SharedPlan, limits: FileLimits, synopsis: Synopsis
) -> BuildResult:
    job = request.job
    assert not isinstance(job, BuildPlan)
    is_plan_expired = isinstance(job, BuildWindow) and (
        files.has_plan_expired(shared, request.table_row_count, synopsis, SETTINGS)
        or (_has_single_plan(job) and drift.needs_new_plan(synopsis, shared.plan, limits))
    )
    key_sketch, time_limits = sketch_keys(files.list_keys(synopsis)), files.find_time_limits(synopsis)
    plan_fit = _assess_fit(synopsis, shared.plan, limits, _is_delta(job))
    return BuildResult(_NO_FILE, _get_result_plan(job), key_sketch, time_limits, is_plan_expired, plan_fit=plan_fit)


def _finish_file(
    request: BuildModelRequest, shared: SharedPlan, limits: FileLimits, seed: int, synopsis: Synopsis | None
) -> Built:
    """Verify the row count of `synopsis`, and encode it within `limits`."""
    assert not isinstance(request.job, BuildPlan)
    synopsis = reduce_sample(_verify_row_count(request, synopsis), limits, seed)
    result = _describe_file(request, shared, limits, synopsis)
    synopsis = reduce_grids(synopsis, limits, SETTINGS)
    return files.encode_file(synopsis, shared, _is_delta(request.job), seed, SETTINGS), result


class ModelBuilder:
    def __init__(
        self,
        context: ProcessContext,
        distributor: FileDistributor,
        receiver: OutputReceiver,
        plans: PlanCache,
        small_job_lock: ExpiringLock,
        memory_budget: MemoryBudget,
    ) -> None:
        self._context = context
        self._distributor = distributor
        self._receiver = receiver
        self._plans = plans
        self._small_job_lock = small_job_lock
        self._memory_budget = memory_budget
        self._delta_fetcher = DeltaFetcher(context, distributor.suspects)
        self._executors = {
            queue: create_training_executor(_THREAD_COUNT, queue, is_merger=True) for queue in TrainingQueue
        }
        self._delta_executors = create_delta_executors()
        self._reduces_deltas_until_s = -math.inf

    async def build_model(self, request: BuildModelRequest) -> BuildResult:
        if isinstance(request.job, BuildDelta):
            return await self._run_job(request)
        queue_name = f"merger-{request.queue}" + "-small" * request.is_small_job + "-rebuild" * is_rebuild(request)
        async with self._memory_budget.reserve_bytes(queue_name, estimate_task_bytes(request)):
            return await self._run_job(request)

    async def assemble_file(self, task: AssembleRequest) -> BuildResult:
        request = task.request
        async with self._memory_budget.reserve_bytes(f"assembly-{request.queue}", estimate_task_bytes(request)):
            content, result = await self._assemble_content(task)
        return msgspec.structs.replace(result, file=await self._distributor.store_locally(content))

    async def _run_job(self, request: BuildModelRequest) -> BuildResult:
        job = request.job
        if isinstance(job, BuildPlan):
            return await self._store_result(await self._build_plan(request, job))
        shared = await self._plans.load_plan(request.fitted_schema, _get_result_plan(job))
        sizes = request.row_count, request.table_row_count, request.max_bytes
        limits = choose_file_limits(request.fitted_schema, shared, *sizes, SETTINGS)
        if isinstance(job, AddFiles) and job.is_inspection:
            return await self._inspect_file(request, job.inputs[0], limits)
        if isinstance(job, AddFiles):
            return await self._assemble_file(request, job.inputs, b"", limits)
        has_omitted_texts = False  # If so, the next deltas omit them too, until a plan lists their values.
        try:
            if isinstance(job, BuildWindow) and job.deltas and all(each.plan for each in job.deltas):
                return await self._attach_deltas(request, job, shared, limits)
            if isinstance(job, SubtractRows) and (built := await self._subtract_rows(request, job, shared, limits)):
                return await self._store_result(built)
        except InconsistentPartsError as error:
            logger.info("fitting %d rows of table %s again: %s", request.row_count, request.schema.name, error)
            if isinstance(error, MissingSampleColumnError) and isinstance(job, BuildWindow):
                has_omitted_texts = _has_single_plan(job)
        if isinstance(job, BuildDelta):
            return await self._store_result(await self._build_delta(request, job, shared, limits))
        task = FitTask(_get_result_plan(job), self._create_format(_is_delta(job), limits))
        add_all = await self._collect_reports(request, shared, task)
        finish = functools.partial(_finish_file, request, shared, limits, secrets.randbits(64))
        result = await self._store_result(await self._compute(request, lambda: finish(add_all())))
        return msgspec.structs.replace(result, is_plan_expired=result.is_plan_expired or has_omitted_texts)

    async def _build_delta(
        self, request: BuildModelRequest, job: BuildDelta, shared: SharedPlan, limits: FileLimits
    ) -> Built:
        """A slow delta gives the next one more rows. So after one, large deltas have only the detail of many hosts.

        So does one that would be slow, such as the first after a failover.
        """
        started_at_s, report_format = time.monotonic(), self._create_format(True, limits)
        is_oversized = request.row_count * len(request.schema.columns) > _MAX_DETAILED_VALUE_COUNT
        if is_oversized or (request.is_large and started_at_s < self._reduces_deltas_until_s):
            report_format = msgspec.structs.replace(report_format, host_count=SETTINGS.max_full_host_count + 1)
        timer = StageTimer(logger, "delta")
        decodes_early = request.is_large and not self._has_many_hosts()  # Decoding is most of the merger's time.

        async def open_report(content: bytes) -> tuple[bytes, Synopsis | None]:
            decode_report = EncodedFile(content, shared).decode_synopsis
            return content, await self._compute(request, decode_report) if decodes_early else None

        reports = await self._delta_fetcher.fetch_deltas(request, FitTask(job.plan, report_format), open_report)
        timer.end_stage("reports")

        def build_file() -> Built:
            synopses = (synopsis or EncodedFile(content, shared).decode_synopsis() for content, synopsis in reports)
            if len(reports) == 1:  # It is lossless, and has the format of a file.
                return reports[0][0], _describe_file(request, shared, limits, _verify_row_count(request, *synopses))
            set_plans = report_format.derive_plan(shared, SETTINGS).stratum_sets
            total = merge_synopses(synopses, set_plans) if reports else None
            total = total and omit_new_texts(total, shared.plan)
            return _finish_file(request, shared, limits, secrets.randbits(64), total)

        built = await self._compute(request, build_file)
        timer.log_stages("file", rows=request.row_count, bytes=len(built[0]))
        if request.is_large and (duration_s := time.monotonic() - started_at_s) > _SLOW_DELTA_S:
            logger.info(
                "a delta of %d rows took %.1f s, so the next ones have less detail", request.row_count, duration_s
            )
            self._reduces_deltas_until_s = time.monotonic() + _REDUCED_DELTAS_S
        return built

    async def _store_result(self, built: Built) -> BuildResult:
        return msgspec.structs.replace(built[1], file=await self._distributor.store_file(built[0]))

    def _create_format(
        self, is_delta: bool, limits: FileLimits | None = None, is_lossless: bool = False
    ) -> ReportFormat:
        """Without `limits`, the reports have no sample."""
        report_format = ReportFormat(is_delta, self._context.topology.count_hosts(), is_lossless=is_lossless)
        if limits is None:
            return report_format
        return msgspec.structs.replace(report_format, level=limits.level, max_excess=limits.max_excess)

    async def _inspect_file(self, request: BuildModelRequest, window: ModelFile, limits: FileLimits) -> BuildResult:
        (encoded,) = await self._download_files(request, [window])

        def assess_file() -> PlanFit:
            if drift.exceeds_limits(synopsis := encoded.decode_synopsis(), limits):
                return PlanFit.DEGRADED
            return _assess_fit(synopsis, encoded.shared.plan, limits, False)

        return BuildResult(window.file, window.plan, plan_fit=await self._compute(request, assess_file))

    async def _collect_reports(
        self, request: BuildModelRequest, shared: SharedPlan, task: FitTask
    ) -> Callable[[], Synopsis | None]:
        """Return the function that adds the reports which are still pending, and gives up the sum of all, if any."""
        total, pending, lock = None, list[bytes](), asyncio.Lock()

        def add_pending() -> None:
            nonlocal total
            if pending:
                total = add_reports(total, pending, shared, task.report_format, SETTINGS)
                pending.clear()

        def take_total() -> Synopsis | None:
            nonlocal total
            add_pending()
            result, total = total, None
            return result

        async def accept_report(content: bytes) -> None:
            async with lock:
                pending.append(content)
                if sum(map(len, pending)) > _MAX_PENDING_REPORT_BYTES:
                    await self._compute(request, add_pending)

        await self._create_collector(request).collect_reports(task, accept_report)
        return take_total

    def _create_collector(self, request: BuildModelRequest) -> ReportCollector:
        return ReportCollector(self._context, self._receiver, self._distributor.suspects, request)

    async def _attach_deltas(
        self, request: BuildModelRequest, job: BuildWindow, shared: SharedPlan, limits: FileLimits
    ) -> BuildResult:
        timer = StageTimer(logger, "window")

        async def add_grids() -> Synopsis:
            add_all = await self._collect_reports(request, shared, FitTask(job.plan, self._create_format(False)))
            timer.end_stage("reports")
            return _verify_row_count(request, await self._compute(request, add_all))

        async def add_samples() -> Synopsis:
            deltas = await self._download_files(request, job.deltas)
            return await self._compute(request, files.add_samples, request.fitted_schema, deltas, shared, limits.level)

        if self._has_many_hosts():
            content = await self._compute(
                request, files.encode_file, await add_grids(), shared, False, secrets.randbits(64), SETTINGS
            )
            return await self._assemble_file(request, job.deltas, content, limits)
        window = await self._compute(request, attach_sample, *await gather_or_cancel([add_grids(), add_samples()]))
        timer.end_stage("sum")
        built = await self._compute(request, _finish_file, request, shared, limits, secrets.randbits(64), window)
        timer.log_stages("file", rows=request.row_count, bytes=len(built[0]))
        return await self._store_result(built)

    def _has_many_hosts(self) -> bool:
        return self._context.topology.count_hosts() > SETTINGS.max_full_host_count

    async def _assemble_file(
        self, request: BuildModelRequest, inputs: Sequence[ModelFile], report: bytes, limits: FileLimits
    ) -> BuildResult:
        """On many hosts, each holder of `inputs` builds its own copy, so that no sampled row is sent again."""
        task = AssembleRequest("", request, report, limits, secrets.randbits(64))
        if self._has_many_hosts() and (
            result := await assemble_on_holders(self._context, self._distributor, task, [each.file for each in inputs])
        ):
            return result
        return await self._store_result(await self._assemble_content(task))

    async def _assemble_content(self, task: AssembleRequest) -> Built:
        request, job, limits = task.request, task.request.job, task.limits
        assert isinstance(job, AddFiles | BuildWindow)
        shared = await self._plans.load_plan(request.fitted_schema, plan_file := _get_result_plan(job))
        if isinstance(job, BuildWindow):
            inputs = await self._download_files(request, job.deltas)
        else:
            inputs = await self._download_files(request, sorted(job.inputs, key=lambda each: each.plan != plan_file))
        plan = self._create_format(_is_delta(job)).derive_plan(shared, SETTINGS)

        def create_synopsis() -> Synopsis:
            if isinstance(job, AddFiles):
                return files.add_files(inputs, plan, limits, SETTINGS)
            return files.attach_deltas(EncodedFile(task.report, shared).decode_synopsis(), inputs, shared, limits.level)

        return await self._compute(request, lambda: _finish_file(request, shared, limits, task.seed, create_synopsis()))

    async def _download_files(self, request: BuildModelRequest, inputs: Sequence[ModelFile]) -> list[EncodedFile]:
        async def download_file(each: ModelFile) -> EncodedFile:
            content = await FileDownload(self._context, each.file).fetch_content()
            return EncodedFile(content, await self._plans.load_plan(request.fitted_schema, each.plan))

        return await gather_bounded(map(download_file, inputs), _MAX_PARALLEL_FILE_COUNT)

    async def _subtract_rows(
        self, request: BuildModelRequest, job: SubtractRows, shared: SharedPlan, limits: FileLimits
    ) -> Built | None:
        """Return None if the remaining rows must be fitted again."""
        if (tombstones := await self._read_tombstones(request, job)) is None:
            return None
        task = FitTask(job.base.plan, self._create_format(job.is_delta, is_lossless=True), job.deletion_count)
        add_all = await self._collect_reports(request, shared, task)
        (base_file,) = await self._download_files(request, [job.base])

        def build_file() -> Built | None:
            base, deleted = base_file.decode_synopsis(), add_all()
            if deleted is None or base.row_count - deleted.row_count != request.row_count:
                return None  # A replica has purged the rows, or retention has dropped some.
            plan = task.report_format.derive_plan(shared, SETTINGS)
            remaining = files.subtract_rows(base, deleted, plan, functools.partial(find_deleted_rows, tombstones))
            del base
            if request.is_large:
                trim_heap()
            return _finish_file(request, shared, limits, secrets.randbits(64), remaining) if remaining else None

        return await self._compute(request, build_file)

    async def _read_tombstones(self, request: BuildModelRequest, job: SubtractRows) -> list[AddTombstone] | None:
        """Return the new tombstones that apply to all of the job's rows, or None if one applies to only some."""
        schema, shard_rows, tombstones = request.schema, request.list_shard_rows(), []
        for number in range(job.deletion_count + 1, schema.deletion_count + 1):
            entry = await read_deletion_record(self._context.coordinator, schema.table_id, number)
            tombstone = decode_entry(entry.value)[0] if entry else None
            if not isinstance(tombstone, AddTombstone) or tombstone.number != number:
                return None
            if all(rows.through_tick <= tombstone.through_tick for rows in shard_rows):
                tombstones.append(tombstone)
            elif any(rows.after_tick < tombstone.through_tick for rows in shard_rows):
                return None
        return tombstones

    async def _build_plan(self, request: BuildModelRequest, job: BuildPlan) -> Built:
        schema, collector, lock = request.fitted_schema, self._create_collector(request), asyncio.Lock()
        previous = (await self._plans.load_plan(schema, job.previous_plan)).plan if job.previous_plan else None
        settings = msgspec.structs.replace(SETTINGS, learned_sets=list_set_columns(request.learned_controls))
        pilot = await self._compute(request, pilots.Pilot, schema, settings)

        async def accept_report(content: bytes) -> None:
            async with lock:
                await self._compute(request, pilot.add_report, content)

        timer = StageTimer(logger, "plan")
        await collector.collect_reports(PilotTask(request.row_count, settings.learned_sets), accept_report)
        timer.end_stage("reports")
        window_count = max(job.window_count, 1) if job.is_settled else 0
        reporter_count = len(collector.plan_groups(request.row_count // (window_count or SETTINGS.window_divisor)))
        host_count = self._context.topology.count_hosts()
        scope = pilots.PlanScope(request.table_row_count, host_count, max(reporter_count, 1), window_count)
        settings = scale_settings(schema, request.table_row_count, request.max_bytes, settings)
        content, *row_counts = await self._compute(request, pilots.create_plan_file, pilot, scope, previous, settings)
        timer.log_stages("file", rows=request.row_count)
        return content, BuildResult(_NO_FILE, window_row_count=row_counts[0], max_window_row_count=row_counts[1])

    async def _compute(self, request: BuildModelRequest, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        delays_tick = isinstance(request.job, BuildDelta)
        executor = self._delta_executors[request.is_large] if delays_tick else self._executors[request.queue]
        async with self._small_job_lock.hold_lock() if request.is_small_job and not delays_tick else nullcontext():
            return await asyncio.get_running_loop().run_in_executor(executor, function, *arguments)
