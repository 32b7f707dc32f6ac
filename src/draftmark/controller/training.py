"""Runs the training policy's jobs on other nodes, and swaps their results into the manifest."""

import asyncio
import contextlib
import logging
import random
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.clock import ClusterClock
from draftmark.controller.job_retries import JobRetries
from draftmark.controller.key_limit import estimate_key_counts
from draftmark.controller.model_messages import (
    CANCEL_JOB,
    MAX_SPREAD_HOST_COUNT,
    AddFiles,
    BuildDelta,
    BuildModelRequest,
    BuildPlan,
    BuildResult,
    BuildWindow,
    Job,
    ModelFile,
    SubtractRows,
    TrainingQueue,
)
from draftmark.controller.remote_tasks import build_remote_model, create_model_record
from draftmark.controller.training_policy import MAX_EXACT_ROW_COUNT, JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import (
    Cut,
    JobRecord,
    ModelKind,
    ModelRecord,
    PlanRecord,
    TableView,
    ViewManifest,
    join_ranges,
)
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import get_active_formats
from draftmark.storage.model_transfer import SuspectNodes

logger = logging.getLogger(__name__)

_MAX_JOB_COUNTS = dict.fromkeys(JobKind, 4) | {JobKind.ADD: 8, JobKind.OPTIMIZE: 2}
# On many hosts, most of a job's time is its merger's, which decodes one report after another.
_HOSTS_PER_JOB = {JobKind.WINDOW: 6} | dict.fromkeys((JobKind.SUBTRACT, JobKind.REBUILD, JobKind.OPTIMIZE), 128)
_PLAN_KINDS = (JobKind.PLAN, JobKind.SETTLED_PLAN)
_JOINING_KINDS = (JobKind.ADD, JobKind.WINDOW)
_MAX_POSTPONED_DELTA_COUNT = 64
# Jobs that keep every row take milliseconds, and each of many small tables needs one every few ticks.
_MAX_SMALL_JOB_COUNT = 512
_MAX_PARALLEL_SMALL_JOB_COUNT = 8
_MAX_DIRECT_SWAP_BYTES = 4 << 20  # Gateways fetch a smaller file while its manifest is staged.
_PREFETCH_BYTES_PER_S = 5_000_000
_MIN_PREFETCH_TIMEOUT_S = 10.0
_MIN_BULK_ROW_COUNT = 400_000_000
_MIN_HISTORY_ROW_COUNT = 10_000_000_000


def _choose_queue(job: TrainingJob) -> TrainingQueue:
    if job.kind is JobKind.WINDOW:
        return TrainingQueue.URGENT
    if job.rows.row_count >= _MIN_HISTORY_ROW_COUNT:
        return TrainingQueue.HISTORY
    return TrainingQueue.BULK if job.rows.row_count >= _MIN_BULK_ROW_COUNT else TrainingQueue.MERGE


def _get_pool(job: TrainingJob) -> JobKind | None:
    """Return the kind whose slots the job uses; None for a small job."""
    return job.kind if job.rows.row_count > MAX_EXACT_ROW_COUNT else None


def _describe_job(job: TrainingJob, policy: TrainingPolicy) -> Job:
    files = tuple(ModelFile(model.file, model.plan) for model in job.inputs if model.file)
    is_delta = job.output_kind is ModelKind.DELTA
    if job.kind is JobKind.PLAN:
        return BuildPlan(previous_plan=job.plan)
    if job.kind is JobKind.SETTLED_PLAN:
        return BuildPlan(is_settled=True, window_count=policy.count_settled_windows())
    if job.kind is JobKind.ADD:
        return AddFiles(files, is_delta, job.is_inspection)
    if job.kind is JobKind.SUBTRACT and (base := job.inputs[0].base):
        return SubtractRows(ModelFile(base.file, job.plan), is_delta, base.deletion_count)
    if is_delta or job.plan is None:
        return BuildDelta(job.plan)
    return BuildWindow(job.plan, files if job.kind is JobKind.WINDOW else ())


@dataclass(eq=False)
class _RunningJob:
    job: TrainingJob
    node_id: str
    request: BuildModelRequest
    task: asyncio.Task[BuildResult | None]

    def create_record(self) -> JobRecord:
        job = self.job
        return JobRecord(self.request.job_id, self.node_id, job.kind, job.rows, job.output_kind, job.plan)

    def create_model(self, result: BuildResult) -> ModelRecord:
        """A file that is made from other files is no better than the worst of them."""
        job, model = self.job, create_model_record(self.request, result, self.job.output_kind)
        if job.kind not in (JobKind.ADD, JobKind.SUBTRACT):
            return model
        max_row_bytes = min(filter(None, (each.max_row_bytes for each in (model, *job.inputs))), default=None)
        return replace(model, plan_fit=max(each.plan_fit for each in job.inputs), max_row_bytes=max_row_bytes)

    def apply_inspection(self, table: TableView, result: BuildResult) -> TableView:
        models = (
            replace(model, plan_fit=result.plan_fit)
            if model.file and model.file.digest == result.file.digest
            else model
            for model in table.models
        )
        return replace(table, models=tuple(models))

    def apply_plan(self, table: TableView, result: BuildResult) -> TableView:
        """Return `table` with the plan that the job has made, or has found to be expired."""
        request = self.request
        if self.job.kind in _PLAN_KINDS:
            sizes = request.table_row_count, len(request.schema.columns), result.window_row_count
            deletion_count = request.schema.deletion_count
            plan = PlanRecord(result.file, request.rows.end.tick, *sizes, result.max_window_row_count, deletion_count)
            max_row_bytes = request.max_bytes and request.max_bytes / request.table_row_count
            plan = replace(plan, max_row_bytes=max_row_bytes, message_version=get_active_formats().messages)
            if previous := self.job.plan:  # The new plan may have its dictionaries.
                count = table.plan.deletion_count if table.plan and table.plan.file.digest == previous.digest else 0
                plan = replace(plan, deletion_count=count)
            if self.job.kind is JobKind.PLAN:
                return replace(table, plan=plan)
            if table.settled_plan and table.settled_plan.file.digest == plan.file.digest:
                # A small table's plan is deterministic, so the files of the previous one would count as settled.
                models = (replace(each, kind=min(each.kind, ModelKind.WINDOW)) for each in table.models)
                table = replace(table, models=tuple(models))
            # After OPTIMIZE TABLE, no file should have a deleted value.
            has_deleted_values = table.plan and table.plan.deletion_count < deletion_count
            return replace(table, settled_plan=plan, plan=None if has_deleted_values else table.plan)
        if result.is_plan_expired and table.plan and result.plan and result.plan.digest == table.plan.file.digest:
            return replace(table, plan=replace(table.plan, is_expired=True))
        return table


def _restore_job(record: JobRecord, models: tuple[ModelRecord, ...]) -> TrainingJob | None:
    """Return None if `models` no longer has the job's inputs."""
    kind, inputs = JobKind(record.kind), tuple(model for model in models if record.rows.contains_range(model.rows))
    if kind in _PLAN_KINDS:
        return TrainingJob(kind, record.rows, plan=record.plan)
    if not inputs or join_ranges(inputs) != record.rows:
        return None
    return TrainingJob(kind, record.rows, inputs, record.output_kind, record.plan)


@dataclass
class _Turn:
    """The work that was due when a deletion ended. The next deletion, which would discard it again, waits for it."""

    optimize_tick: int
    jobs: list[_RunningJob] | None = None  # None until they have been started.


@dataclass
class _TableState:
    jobs: list[_RunningJob] = field(default_factory=list)
    retries: dict[JobKind, JobRetries] = field(default_factory=lambda: defaultdict(JobRetries))
    has_resumed_jobs: bool = False  # Until then, the manifest lists the jobs of the previous controller.
    optimize_tick: int = 0  # The request in progress. Later ones wait for it, or they could postpone it forever.
    requested_tick: int = 0
    optimize_error: tuple[int, str] | None = None  # The last request that failed.
    scheduling_error: str | None = None  # Of the last tick.
    turn: _Turn | None = None

    def advance_turn(self) -> bool:
        """Call this after each tick's jobs have started. Return whether the turn has just ended."""
        if (turn := self.turn) is None:
            return False
        turn.jobs = [running for running in self.jobs if turn.jobs is None or running in turn.jobs]
        is_stuck = self.scheduling_error or any(retries.is_stuck for retries in self.retries.values())
        if is_stuck or not (turn.jobs or 0 < turn.optimize_tick == self.optimize_tick):
            self.turn = None
        return self.turn is None

    @contextlib.contextmanager
    def record_scheduling_error(self, schema: TableSchema) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self.scheduling_error = f"scheduling the jobs of table {schema.name} failed: {error!r}"
            logger.exception(self.scheduling_error)


class Trainer:
    """Holds nothing that a failover needs: the manifest lists the long jobs, and gateways repeat their requests."""

    def __init__(
        self,
        context: ProcessContext,
        suspects: SuspectNodes,
        is_prefetched: Callable[[str], bool],
        expedite_tick: Callable[[], None],
        clock: ClusterClock,
    ) -> None:
        self._clock = clock
        self._context = context
        self._is_prefetched = is_prefetched
        self._expedite_tick = expedite_tick
        self._tables: dict[str, _TableState] = defaultdict(_TableState)
        self._announced_at_s: dict[str, float] = {}
        self._cancelled_tasks: set[asyncio.Task[BuildResult | None]] = set()
        self._suspects = suspects
        self._small_job_slots = asyncio.Semaphore(_MAX_PARALLEL_SMALL_JOB_COUNT)
        self._connected_node_ids: set[str] = set()  # Their last window job succeeded.
        self._host_count = 1
        self._byte_limits: Mapping[str, int] = {}

    async def close(self) -> None:
        await cancel_tasks([*self._cancelled_tasks, *(running.task for running in self._list_jobs())])

    def request_optimize(self, table_id: str, tick: int) -> tuple[int, str] | None:
        """Return the tick through which requests have failed, and the error."""
        state = self._tables[table_id]
        if tick > state.requested_tick:
            state.requested_tick = tick
            self._expedite_tick()
        return state.optimize_error

    def cancel_table_jobs(self, table_id: str) -> None:
        """Discard the results too: the table's models have become invalid."""
        self._cancel_jobs(self._tables[table_id], lambda _: True)
        self._tables[table_id].retries.clear()
        self._tables[table_id].has_resumed_jobs = True
        self._tables[table_id].turn = None

    def start_turn(self, table_id: str) -> None:
        self._tables[table_id].turn = _Turn(self._tables[table_id].optimize_tick)

    def has_turn(self, table_id: str) -> bool:
        return self._tables[table_id].turn is not None

    def lacks_space(self, table_id: str) -> bool:
        return any(retries.lacks_space for retries in self._tables[table_id].retries.values())

    def apply_results(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        """Swap in the finished models that gateways can load in time, and announce the others."""
        state = self._tables[schema.table_id]
        finished = [running for running in state.jobs if running.task.done()]
        state.jobs = [running for running in state.jobs if running not in finished]
        results = []
        for running in finished:
            if result := running.task.result():
                table = running.apply_plan(table, result)
                if running.job.is_inspection:
                    table = running.apply_inspection(table, result)
                elif running.job.inputs:
                    results.append(table.refresh_plan(running.create_model(result)))
        upcoming = []
        for model in (*table.upcoming_models, *results):
            replaced = table.replace_models(model)
            if replaced is table or model.needs_rebuild:
                continue
            # Gateways answer from the inputs of any other result until they have loaded it.
            is_refitted = (
                model.kind is ModelKind.SETTLED and replaced.rebuilding_row_count == table.rebuilding_row_count
            )
            if not is_refitted or self.can_serve_models([model]):
                table = replaced
            else:
                upcoming.append(model)
        policy, optimized_tick = self._create_policy(schema, table, cut), table.optimized_tick
        for tick in (state.optimize_tick, state.requested_tick):
            if optimized_tick < tick <= cut.min_tick and not policy.plan_optimize(tick):
                optimized_tick = tick
        ended_tick = max(optimized_tick, state.optimize_error[0] if state.optimize_error else 0)
        if state.optimize_tick <= ended_tick:
            state.optimize_tick = state.requested_tick if state.requested_tick > ended_tick else 0
        error = next((retries.last_error for retries in state.retries.values() if retries.is_stuck), None)
        records = tuple(running.create_record() for running in state.jobs if running.request.job_id)
        return replace(
            table,
            upcoming_models=tuple(upcoming),
            optimized_tick=optimized_tick,
            training_error=error or state.scheduling_error,
            jobs=records if state.has_resumed_jobs else table.jobs,
        )

    def schedule_jobs(
        self, schemas: dict[str, TableSchema], manifest: ViewManifest, cut: Cut, byte_limits: Mapping[str, int]
    ) -> None:
        """`byte_limits` is from `compute_table_limits`."""
        for table_id in self._tables.keys() - manifest.tables.keys():
            self._cancel_jobs(self._tables.pop(table_id), lambda _: True)
        digests = {file.digest for file in manifest.iterate_files()} if self._announced_at_s else set()
        self._announced_at_s = {key: value for key, value in self._announced_at_s.items() if key in digests}
        self._host_count, self._byte_limits = self._context.topology.count_hosts(), byte_limits
        tick_node_ids = self._list_tick_nodes(manifest)

        def start_job(job: TrainingJob, policy: TrainingPolicy, node_id: str, job_id: str) -> None:
            table, is_long = policy.table, _get_pool(job) not in (None, JobKind.ADD)
            merger_ids = (each.node_id for each in self._list_jobs() if each.request.queue is not TrainingQueue.URGENT)
            request = BuildModelRequest(
                schema=table.get_model_schema(policy.schema),
                rows=job.rows,
                shard_ids=tuple(key for key in manifest.shard_ids if job.inputs or key not in cut.lagging_ticks),
                job=_describe_job(job, policy),
                table_row_count=table.row_count,
                queue=_choose_queue(job),
                max_bytes=policy.max_bytes,
                job_id=job_id if is_long else "",
                avoided_node_ids=tick_node_ids.union(merger_ids if is_long else ()),
                key_count=int(sum(estimate_key_counts(model.key_sketch for model in job.inputs or table.models))),
                learned_controls=table.list_controls(),
            )
            task = asyncio.create_task(self._run_job(job, request, node_id))
            self._tables[policy.schema.table_id].jobs.append(_RunningJob(job, node_id, request, task))

        planned = []
        for table_id, table in manifest.tables.items():
            state, schema = self._tables[table_id], schemas[table_id]
            records = () if state.has_resumed_jobs else table.jobs
            state.has_resumed_jobs, state.scheduling_error = True, None
            with state.record_scheduling_error(schema):
                # A job need not wait until the gateways have prefetched the results of earlier ones.
                table = replace(table, models=table.apply_upcoming_models())
                policy = self._create_policy(schema, table, cut)
                for record in records:
                    is_reachable = (
                        record.node_id in self._context.topology.nodes and record.node_id not in self._suspects
                    )
                    if is_reachable and (job := _restore_job(record, table.models)):
                        start_job(job, policy, record.node_id, record.job_id)
                planned += [(job, policy) for job in self._plan_jobs(policy)]
        pool_counts = Counter(_get_pool(running.job) for running in self._list_jobs())
        node_counts = Counter([*tick_node_ids, *(running.node_id for running in self._list_jobs())])
        for job, policy in sorted(planned, key=lambda entry: entry[0].priority):
            state, pool = self._tables[policy.schema.table_id], _get_pool(job)
            is_first = all(running.job.kind is not job.kind for running in state.jobs)
            if pool_counts[pool] < self._count_slots(pool, is_first):
                node_id = self._choose_node(job, node_counts)
                pool_counts[pool] += 1
                node_counts[node_id] += 1
                with state.record_scheduling_error(policy.schema):
                    start_job(job, policy, node_id, uuid.uuid4().hex)
        for table_id, table in manifest.tables.items():
            if self._tables[table_id].advance_turn() and schemas[table_id].deletion_count > table.deletions.count:
                self._expedite_tick()

    def can_serve_models(self, models: Sequence[ModelRecord]) -> bool:
        """Return whether the gateways have loaded the announced `models`, can load them in time, or have timed out."""
        size_bytes, now_s = sum(model.size_bytes for model in models), time.monotonic()
        if size_bytes <= _MAX_DIRECT_SWAP_BYTES:
            return True
        digests = [model.file.digest for model in models if model.file]
        announced_at_s = min(self._announced_at_s.setdefault(digest, now_s) for digest in digests)
        timeout_s = _MIN_PREFETCH_TIMEOUT_S + size_bytes / _PREFETCH_BYTES_PER_S
        return announced_at_s < now_s and (all(map(self._is_prefetched, digests)) or now_s - announced_at_s > timeout_s)

    def _list_tick_nodes(self, manifest: ViewManifest) -> frozenset[str]:
        """On many hosts, return the nodes that each tick keeps busy: the controller, and the newest deltas' holders."""
        if self._host_count <= MAX_SPREAD_HOST_COUNT:
            return frozenset()
        files = (model.file for table in manifest.tables.values() for model in table.models[-1:] if model.file)
        return frozenset([self._context.node_config.node_id, *(node_id for file in files for node_id in file.holders)])

    def _count_slots(self, pool: JobKind | None, is_first_job: bool) -> int:
        if pool is None:
            return _MAX_SMALL_JOB_COUNT
        scaled_count = self._host_count // _HOSTS_PER_JOB[pool] if pool in _HOSTS_PER_JOB else 0
        # A table's first job of a kind has extra slots, so that no other table's long jobs can keep it waiting.
        return max(_MAX_JOB_COUNTS[pool], scaled_count) * (1 + is_first_job)

    def _plan_jobs(self, policy: TrainingPolicy) -> list[TrainingJob]:
        state, table, now_s = self._tables[policy.schema.table_id], policy.table, time.monotonic()
        self._cancel_jobs(state, lambda job: bool(job.inputs) and job.rows.start.tick < table.retained_tick)
        kinds = set(JobKind) - {kind for kind, retries in state.retries.items() if retries.retry_at_s > now_s}
        if table.is_behind:  # The missing deltas are still being built.
            kinds -= {JobKind.REBUILD, JobKind.SETTLED_PLAN}
        # A deletion discards the results of running jobs, and cannot subtract from a file that also has later rows.
        deletions = table.deletions
        is_deleting = policy.schema.deletion_count > deletions.count or (
            deletions.count and not deletions.effective_tick
        )
        is_postponed = is_deleting and not state.turn
        if is_postponed and sum(each.kind is ModelKind.DELTA for each in table.models) <= _MAX_POSTPONED_DELTA_COUNT:
            kinds -= {JobKind.PLAN, *_JOINING_KINDS}
        can_optimize = not (is_postponed or table.successor) and state.optimize_tick <= policy.cut.min_tick
        optimize_tick = state.optimize_tick if can_optimize else 0
        if optimized := policy.list_optimized_models(optimize_tick):
            rows = join_ranges(optimized)
            self._cancel_jobs(state, lambda job: job.kind in _JOINING_KINDS and job.rows.overlaps_range(rows))
        running_jobs = [running.job for running in state.jobs]
        jobs = policy.plan_jobs(running_jobs, kinds, optimize_tick)
        for kind in (kinds & state.retries.keys()) - {job.kind for job in (*jobs, *running_jobs)}:
            if policy.can_subtract or kind is not JobKind.SUBTRACT:
                state.retries[kind].reset_failures()  # The work that failed is no longer needed.
        return jobs

    def _create_policy(self, schema: TableSchema, table: TableView, cut: Cut) -> TrainingPolicy:
        retries, max_bytes = self._tables[schema.table_id].retries, self._byte_limits.get(schema.table_id)
        row_limits = {kind: each.get_max_row_count(time.monotonic()) for kind, each in retries.items()}
        can_subtract = retries[JobKind.SUBTRACT].failure_count < 2  # Otherwise the remaining rows are fitted again.
        version = get_active_formats().messages
        return TrainingPolicy(schema, table, cut, max_bytes, row_limits, can_subtract, self._clock.record, version)

    def _list_jobs(self) -> list[_RunningJob]:
        return [running for state in self._tables.values() for running in state.jobs]

    def _cancel_jobs(self, state: _TableState, is_obsolete: Callable[[TrainingJob], bool]) -> None:
        for running in [running for running in state.jobs if is_obsolete(running.job)]:
            state.jobs.remove(running)
            running.task.cancel()
            if running.request.job_id and (node := self._context.topology.nodes.get(running.node_id)):
                self._context.rpc_client.send(node.address, CANCEL_JOB, running.request.job_id)
            self._cancelled_tasks.add(running.task)
            running.task.add_done_callback(self._cancelled_tasks.discard)

    def _choose_node(self, job: TrainingJob, job_counts: Counter[str]) -> str:
        """Prefer an idle node other than the controller's, whose event loop sets the pace of the watermark.

        Window jobs are frequent, so they reuse the nodes that already have a connection to every host.
        """
        own_id = self._context.node_config.node_id
        return min(
            self._context.topology.nodes.values(),
            key=lambda node: (
                node.node_id in self._suspects,
                node.is_draining,
                node.node_id == own_id,
                job_counts[node.node_id],
                (node.node_id in self._connected_node_ids) != (job.kind is JobKind.WINDOW),
                random.random(),
            ),
        ).node_id

    async def _run_job(self, job: TrainingJob, request: BuildModelRequest, node_id: str) -> BuildResult | None:
        state, is_small = self._tables[request.schema.table_id], _get_pool(job) is None
        retries = state.retries[job.kind]
        description = f"{job.kind.name} job of table {request.schema.name} ({job.rows.row_count} rows) on {node_id}"
        started_at_s = time.monotonic()
        try:
            async with self._small_job_slots if is_small else contextlib.nullcontext():
                result = await build_remote_model(self._context, node_id, request)
        except Exception as cause:
            error = cause if isinstance(cause, DraftmarkError) else DraftmarkError(ErrorCode.INTERNAL, repr(cause))
            logger.warning("%s failed: %s", description, error)
            self._connected_node_ids.discard(node_id)
            retries.record_failure(job, f"{description} failed: {error}", time.monotonic())
            if job.kind in (JobKind.SUBTRACT, JobKind.REBUILD, JobKind.SETTLED_PLAN) and not retries.is_stuck:
                self._expedite_tick()  # A statement or a query waits for the next attempt.
            if error.retryable:
                self._suspects.add(node_id)
            elif job.kind in (JobKind.SETTLED_PLAN, JobKind.OPTIMIZE) and retries.is_stuck and state.optimize_tick:
                state.optimize_error = (state.optimize_tick, error.message)
            return None
        level = logging.DEBUG if is_small or job.output_kind is ModelKind.DELTA else logging.INFO
        duration_s = time.monotonic() - started_at_s
        logger.log(level, "%s built %d bytes in %.2f s", description, result.file.size_bytes, duration_s)
        retries.reset_failures()
        if job.kind is JobKind.WINDOW:
            self._connected_node_ids.add(node_id)
        if job.kind not in (JobKind.PLAN, *_JOINING_KINDS):  # A statement or a query waits for it.
            self._expedite_tick()
        return result
