"""Runs the training policy's jobs on other nodes, and swaps their results into the manifest."""

import asyncio
import bisect
import contextlib
import logging
import math
import random
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

import msgspec

from draftmark.controller.clock import ClusterClock
from draftmark.controller.job_retries import JobRetries
from draftmark.controller.key_limit import estimate_key_counts
from draftmark.controller.model_budget import ModelBudget
from draftmark.controller.model_messages import CANCEL_JOB, MAX_SPREAD_HOST_COUNT, BuildModelRequest, TrainingQueue
from draftmark.controller.remote_tasks import build_remote_model
from draftmark.controller.training_policy import MAX_WINDOW_COUNT, JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import Cut, JobRecord, Manifest, ModelKind, ModelRecord, TableView, join_ranges
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.delta import choose_sample_rate
from draftmark.schema import TableSchema
from draftmark.storage.model_transfer import SuspectNodes
from draftmark.tasks import cancel_tasks

logger = logging.getLogger(__name__)

_MAX_JOB_COUNTS = {
    JobKind.REBUILD: 4,
    JobKind.COALESCE: 8,
    JobKind.FIRST_LEVEL: 4,
    JobKind.OPTIMIZE: 2,
    JobKind.MERGE: 6,
}
_HOSTS_PER_FIRST_LEVEL_JOB = 6
# Jobs that keep every row take milliseconds, and each of many small tables needs one every few ticks.
_MAX_SMALL_JOB_COUNT = 512
_MAX_PARALLEL_SMALL_JOB_COUNT = 8
_MAX_DIRECT_SWAP_BYTES = 4 << 20  # Gateways fetch a smaller file while its manifest is staged.
_PREFETCH_BYTES_PER_S = 5_000_000
_MIN_PREFETCH_TIMEOUT_S = 10.0
_MIN_BULK_ROW_COUNT = 400_000_000
_MIN_HISTORY_ROW_COUNT = 10_000_000_000


def _choose_queue(job: TrainingJob) -> TrainingQueue:
    if job.rows.row_count >= _MIN_HISTORY_ROW_COUNT:
        return TrainingQueue.HISTORY
    if job.rows.row_count >= _MIN_BULK_ROW_COUNT:
        return TrainingQueue.BULK
    return TrainingQueue.URGENT if job.kind <= JobKind.FIRST_LEVEL else TrainingQueue.MERGE


@dataclass(eq=False)
class _RunningJob:
    job: TrainingJob
    node_id: str
    job_id: str  # Empty if the job is not resumable.
    task: asyncio.Task[ModelRecord | None]

    def create_record(self) -> JobRecord:
        job = self.job
        return JobRecord(self.job_id, self.node_id, job.kind, job.rows, job.output_kind, job.base is not None)


def _restore_job(record: JobRecord, models: tuple[ModelRecord, ...]) -> TrainingJob | None:
    """Return None if `models` no longer has the job's inputs."""
    inputs = tuple(model for model in models if record.rows.contains_range(model.rows))
    if not inputs or join_ranges(inputs) != record.rows:
        return None
    index = models.index(inputs[0])
    base = models[index - 1] if index and record.has_base else None
    return TrainingJob(JobKind(record.kind), inputs, record.output_kind, base)


@dataclass
class _TableState:
    jobs: list[_RunningJob] = field(default_factory=list)
    retries: dict[JobKind, JobRetries] = field(default_factory=lambda: defaultdict(JobRetries))
    has_resumed_jobs: bool = False  # Until then, the manifest lists the jobs of the previous controller.
    optimize_tick: int = 0  # The request in progress. Later ones wait for it, or they could postpone it forever.
    requested_tick: int = 0
    optimize_error: tuple[int, str] | None = None  # The last request that failed.
    scheduling_error: str | None = None  # Of the last tick.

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
        self._cancelled_tasks: set[asyncio.Task[ModelRecord | None]] = set()
        self._suspects = suspects
        self._small_job_slots = asyncio.Semaphore(_MAX_PARALLEL_SMALL_JOB_COUNT)
        self._connected_node_ids: set[str] = set()  # Their last first-level job succeeded.
        self._host_count = 1
        self._max_exact_row_count = bisect.bisect(range(1, 1 << 40), False, key=lambda n: choose_sample_rate(n) < 1)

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

    def apply_results(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        """Swap in the finished models that gateways can load in time, and announce the others."""
        state = self._tables[schema.table_id]
        finished = [running for running in state.jobs if running.task.done()]
        state.jobs = [running for running in state.jobs if running not in finished]
        results = [model for running in finished if (model := running.task.result())]
        upcoming = []
        for model in (*table.upcoming_models, *results):
            replaced = table.replace_models(model)
            if replaced is table or model.needs_rebuild:
                continue
            if self._can_swap(model):
                table = replaced
            else:
                upcoming.append(model)
        policy, optimized_tick = self._create_policy(schema, table.models, cut), table.optimized_tick
        for tick in (state.optimize_tick, state.requested_tick):
            if optimized_tick < tick <= cut.min_tick and not policy.plan_optimize(tick):
                optimized_tick = tick
        ended_tick = max(optimized_tick, state.optimize_error[0] if state.optimize_error else 0)
        if state.optimize_tick <= ended_tick:
            state.optimize_tick = state.requested_tick if state.requested_tick > ended_tick else 0
        error = next((retries.last_error for retries in state.retries.values() if retries.is_stuck), None)
        records = tuple(running.create_record() for running in state.jobs if running.job_id)
        return msgspec.structs.replace(
            table,
            upcoming_models=tuple(upcoming),
            optimized_tick=optimized_tick,
            training_error=error or state.scheduling_error,
            jobs=records if state.has_resumed_jobs else table.jobs,
        )

    def schedule_jobs(
        self, schemas: dict[str, TableSchema], manifest: Manifest, cut: Cut, predecessors: dict[str, TableView]
    ) -> None:
        """`predecessors` has by table id a view with the same group columns, whose models tell a rebuild's keys."""
        for table_id in self._tables.keys() - manifest.tables.keys():
            self._cancel_jobs(self._tables.pop(table_id), lambda _: True)
        upcoming = (model for table in manifest.tables.values() for model in table.upcoming_models)
        digests = {model.file.digest for model in upcoming if model.file}
        self._announced_at_s = {key: value for key, value in self._announced_at_s.items() if key in digests}
        self._host_count = self._context.topology.count_hosts()
        budget = ModelBudget(self._context.topology.settings.model_budget_bytes, schemas, manifest, self._host_count)
        oversize_bytes, tick_node_ids = budget.compute_oversize_bytes(), self._list_tick_nodes(manifest)

        def start_job(job: TrainingJob, schema: TableSchema, node_id: str, job_id: str) -> None:
            is_trained = self._get_pool(job) not in (None, JobKind.COALESCE)
            max_bytes = budget.compute_job_bytes(schema, job) if is_trained else None
            retries = self._tables[schema.table_id].retries[job.kind]
            models = (*job.inputs, job.base) if job.base else job.inputs
            if (predecessor := predecessors.get(schema.table_id)) and any(model.file is None for model in models):
                models = tuple(model for model in predecessor.models if model.rows.overlaps_range(job.reserved_rows))
            request = BuildModelRequest(
                schema=schema,
                parts=job.split_rows(len(manifest.shard_ids)),
                kind=job.output_kind,
                max_bytes=max_bytes,
                shard_ids=manifest.shard_ids,
                queue=_choose_queue(job),
                delta_files=tuple(model.file for model in job.inputs if model.file and job.kind is JobKind.COALESCE),
                memory_share=retries.memory_share,
                # The extension itself may be what fails.
                base=budget.describe_base(schema, job) if retries.failure_count < 2 else None,
                avoided_node_ids=tick_node_ids.union(
                    each.node_id for each in self._list_jobs() if is_trained and each.job.kind > JobKind.FIRST_LEVEL
                ),
                job_id=job_id if is_trained else "",
                key_count=int(sum(estimate_key_counts(model.key_sketch for model in models))),
                has_unknown_keys=any(model.file is None for model in models),
                is_rebuild=job.kind is JobKind.REBUILD,
            )
            task = asyncio.create_task(self._run_job(job, request, node_id))
            self._tables[schema.table_id].jobs.append(_RunningJob(job, node_id, request.job_id, task))

        for table_id, table in manifest.tables.items():
            state, schema = self._tables[table_id], schemas[table_id]
            records, state.has_resumed_jobs, state.scheduling_error = (
                () if state.has_resumed_jobs else table.jobs,
                True,
                None,
            )
            for record in records:
                is_reachable = record.node_id in self._context.topology.nodes and record.node_id not in self._suspects
                with state.record_scheduling_error(schema):
                    if is_reachable and (job := _restore_job(record, table.apply_upcoming_models())):
                        start_job(job, table.get_model_schema(schema), record.node_id, record.job_id)
        planned = []
        for table_id, table in manifest.tables.items():
            with self._tables[table_id].record_scheduling_error(schema := schemas[table_id]):
                jobs = self._plan_jobs(schema, table, cut, oversize_bytes)
                planned += [(job, table.get_model_schema(schema)) for job in jobs]
        pool_counts = Counter(self._get_pool(running.job) for running in self._list_jobs())
        node_counts = Counter([*tick_node_ids, *(running.node_id for running in self._list_jobs())])
        for job, schema in sorted(planned, key=lambda entry: entry[0].priority):
            state, pool = self._tables[schema.table_id], self._get_pool(job)
            is_first = all(running.job.kind is not job.kind for running in state.jobs)
            if pool_counts[pool] < self._count_slots(pool, is_first):
                node_id = self._choose_node(job, node_counts)
                pool_counts[pool] += 1
                node_counts[node_id] += 1
                with state.record_scheduling_error(schema):
                    start_job(job, schema, node_id, uuid.uuid4().hex)

    def _list_tick_nodes(self, manifest: Manifest) -> frozenset[str]:
        """On many hosts, return the nodes that each tick keeps busy: the controller, and the newest deltas' holders."""
        if self._host_count <= MAX_SPREAD_HOST_COUNT:
            return frozenset()
        files = (model.file for table in manifest.tables.values() for model in table.models[-1:] if model.file)
        return frozenset([self._context.node_config.node_id, *(node_id for file in files for node_id in file.holders)])

    def _count_slots(self, pool: JobKind | None, is_first_job: bool) -> int:
        if pool is None:
            return _MAX_SMALL_JOB_COUNT
        scaled_count = self._host_count // _HOSTS_PER_FIRST_LEVEL_JOB if pool is JobKind.FIRST_LEVEL else 0
        # A table's first job of a kind has extra slots, so that no other table's long jobs can keep it waiting.
        return max(_MAX_JOB_COUNTS[pool], scaled_count) * (1 + is_first_job)

    def _get_pool(self, job: TrainingJob) -> JobKind | None:
        """Return the kind whose slots the job uses; None for a small job."""
        return job.kind if job.rows.row_count > self._max_exact_row_count else None

    def _plan_jobs(self, schema: TableSchema, table: TableView, cut: Cut, oversize_bytes: float) -> list[TrainingJob]:
        state, now_s = self._tables[schema.table_id], time.monotonic()
        # A job need not wait until the gateways have prefetched the results of earlier ones.
        policy = self._create_policy(schema, table.apply_upcoming_models(), cut, oversize_bytes)
        self._cancel_jobs(state, lambda job: job.reserved_rows.start.tick < table.retained_tick)
        kinds = set(_MAX_JOB_COUNTS) - {kind for kind, retries in state.retries.items() if retries.retry_at_s > now_s}
        if table.is_behind:
            kinds.discard(JobKind.REBUILD)  # The missing deltas are still being built.
        if table.successor and len(table.models) <= 2 * MAX_WINDOW_COUNT:
            kinds.discard(JobKind.MERGE)  # These windows are about to be replaced.
        requested = []
        if 0 < state.optimize_tick <= cut.min_tick:
            requested = [
                job
                for job in policy.plan_optimize(state.optimize_tick)
                if policy.is_readable(job.rows) and not self._awaits_first_level(job)
            ]
            self._cancel_jobs(
                state,
                lambda job: (
                    job.kind is not JobKind.REBUILD
                    and job.output_kind is not ModelKind.SETTLED
                    and any(job.reserved_rows.overlaps_range(other.rows) for other in requested)
                ),
            )
        running_jobs = [running.job for running in state.jobs]
        jobs = [
            job
            for job in requested
            if job.kind in kinds and not any(job.rows.overlaps_range(other.reserved_rows) for other in running_jobs)
        ]
        jobs += replace(policy, running_jobs=running_jobs).plan_background([job.rows for job in requested], kinds)
        for kind in (kinds & state.retries.keys()) - {job.kind for job in (*jobs, *running_jobs)}:
            state.retries[kind].reset_failures()  # The work that failed is no longer needed.
        return jobs

    def _create_policy(
        self, schema: TableSchema, models: tuple[ModelRecord, ...], cut: Cut, oversize_bytes: float = math.inf
    ) -> TrainingPolicy:
        retries = self._tables[schema.table_id].retries
        row_limits = {kind: each.get_max_row_count(time.monotonic()) for kind, each in retries.items()}
        return TrainingPolicy(
            models,
            cut,
            schema.retention_us,
            self._max_exact_row_count,
            oversize_bytes,
            row_limits,
            self._host_count,
            restored_ticks=[tick for tick, _ in schema.ingest_ticks],
            clock=self._clock.record,
        )

    def _awaits_first_level(self, job: TrainingJob) -> bool:
        """A bulk job keeps its inputs live for minutes, and deltas are their slowest and least accurate form."""
        delta_row_count = sum(model.rows.row_count for model in job.inputs if model.kind is ModelKind.DELTA)
        return _choose_queue(job) is TrainingQueue.BULK and delta_row_count > self._max_exact_row_count

    def _can_swap(self, model: ModelRecord) -> bool:
        assert model.file is not None
        if model.file.size_bytes <= _MAX_DIRECT_SWAP_BYTES:
            return True
        now_s = time.monotonic()
        if model.file.digest not in self._announced_at_s:
            self._announced_at_s[model.file.digest] = now_s
            return False
        timeout_s = _MIN_PREFETCH_TIMEOUT_S + model.file.size_bytes / _PREFETCH_BYTES_PER_S
        return self._is_prefetched(model.file.digest) or now_s - self._announced_at_s[model.file.digest] > timeout_s

    def _list_jobs(self) -> list[_RunningJob]:
        return [running for state in self._tables.values() for running in state.jobs]

    def _cancel_jobs(self, state: _TableState, is_obsolete: Callable[[TrainingJob], bool]) -> None:
        for running in [running for running in state.jobs if is_obsolete(running.job)]:
            state.jobs.remove(running)
            running.task.cancel()
            if running.job_id and (node := self._context.topology.nodes.get(running.node_id)):
                self._context.rpc_client.send(node.address, CANCEL_JOB, running.job_id)
            self._cancelled_tasks.add(running.task)
            running.task.add_done_callback(self._cancelled_tasks.discard)

    def _choose_node(self, job: TrainingJob, job_counts: Counter[str]) -> str:
        """Prefer an idle node other than the controller's, whose event loop sets the pace of the watermark.

        First-level jobs are frequent, so they reuse the nodes that already have a connection to every host. An
        extension needs the node that has the checkpoint.
        """
        own_id = self._context.node_config.node_id
        checkpoint_node_id = job.base.origin.node_id if job.base and job.base.origin else None
        return min(
            self._context.topology.nodes.values(),
            key=lambda node: (
                node.node_id in self._suspects,
                node.is_draining,
                node.node_id != checkpoint_node_id,
                node.node_id == own_id,
                job_counts[node.node_id],
                (node.node_id in self._connected_node_ids) != (job.kind is JobKind.FIRST_LEVEL),
                random.random(),
            ),
        ).node_id

    async def _run_job(self, job: TrainingJob, request: BuildModelRequest, node_id: str) -> ModelRecord | None:
        state, is_small = self._tables[request.schema.table_id], self._get_pool(job) is None
        retries = state.retries[job.kind]
        description = f"{job.kind.name} job of table {request.schema.name} ({job.rows.row_count} rows) on {node_id}"
        started_at_s = time.monotonic()
        try:
            async with self._small_job_slots if is_small else contextlib.nullcontext():
                model = await build_remote_model(self._context, node_id, request)
        except Exception as cause:
            error = cause if isinstance(cause, DraftmarkError) else DraftmarkError(ErrorCode.INTERNAL, repr(cause))
            logger.warning("%s failed: %s", description, error)
            self._connected_node_ids.discard(node_id)
            retries.record_failure(job, f"{description} failed: {error}", time.monotonic())
            if error.retryable:
                self._suspects.add(node_id)
            elif job.kind is JobKind.OPTIMIZE and retries.is_stuck and state.optimize_tick:
                state.optimize_error = (state.optimize_tick, error.message)
            return None
        assert model.file is not None
        level = logging.DEBUG if request.max_bytes is None else logging.INFO
        duration_s = time.monotonic() - started_at_s
        logger.log(level, "%s built %d bytes in %.2f s", description, model.file.size_bytes, duration_s)
        if model.rows != job.rows:
            logger.info("%s extended a window to %d rows", description, model.rows.row_count)
        retries.reset_failures()
        if job.kind is JobKind.FIRST_LEVEL:
            self._connected_node_ids.add(node_id)
        if job.kind is JobKind.REBUILD or job.output_kind is ModelKind.SETTLED:
            self._expedite_tick()
        return model
