"""Runs the training policy's jobs on other nodes, and swaps their results into the manifest."""

import asyncio
import bisect
import logging
import random
import time
import uuid
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, field, replace

import msgspec

from draftmark.controller.model_budget import ModelBudget
from draftmark.controller.model_messages import BUILD_MODEL, BuildModelRequest, TrainingQueue
from draftmark.controller.remote_tasks import run_remote_task
from draftmark.controller.training_policy import JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import Cut, Manifest, ModelKind, ModelRecord, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.model.delta import choose_sample_rate
from draftmark.schema import TableSchema
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import SuspectNodes, get_node_address
from draftmark.tasks import cancel_tasks

logger = logging.getLogger(__name__)

_MAX_JOB_COUNTS = {
    JobKind.REBUILD: 4,
    JobKind.COALESCE: 8,
    JobKind.FIRST_LEVEL: 4,
    JobKind.OPTIMIZE: 2,
    JobKind.MERGE: 6,
}
_MAX_DIRECT_SWAP_BYTES = 4 << 20  # Gateways fetch a smaller file while its manifest is staged.
_PREFETCH_BYTES_PER_S = 5_000_000
_MIN_PREFETCH_TIMEOUT_S = 10.0
_MAX_BACKOFF_S = 60.0
_MAX_OPTIMIZE_FAILURE_COUNT = 3
_MIN_BULK_ROW_COUNT = 400_000_000
_MIN_HISTORY_ROW_COUNT = 10_000_000_000


def _choose_queue(job: TrainingJob) -> TrainingQueue:
    if job.rows.row_count >= _MIN_HISTORY_ROW_COUNT:
        return TrainingQueue.HISTORY
    if job.rows.row_count >= _MIN_BULK_ROW_COUNT:
        return TrainingQueue.BULK
    return TrainingQueue.URGENT if job.kind <= JobKind.FIRST_LEVEL else TrainingQueue.MERGE


@dataclass
class _RunningJob:
    job: TrainingJob
    max_bytes: int
    node_id: str
    task: asyncio.Task[FileReference | None]


@dataclass
class _TableState:
    jobs: list[_RunningJob] = field(default_factory=list)
    optimize_tick: int = 0
    optimize_error: str | None = None
    failure_counts: Counter[JobKind] = field(default_factory=Counter)
    retry_at_s: dict[JobKind, float] = field(default_factory=dict)


class Trainer:
    """Holds nothing that a failover needs: the policy plans from the manifest, and gateways repeat their requests."""

    def __init__(
        self, context: ProcessContext, is_prefetched: Callable[[str], bool], expedite_tick: Callable[[], None]
    ) -> None:
        self._context = context
        self._is_prefetched = is_prefetched
        self._expedite_tick = expedite_tick
        self._tables: dict[str, _TableState] = {}
        self._announced_at_s: dict[str, float] = {}
        self._cancelled_tasks: set[asyncio.Task[FileReference | None]] = set()
        self._suspects = SuspectNodes()
        self._connected_node_ids: set[str] = set()  # Their last first-level job succeeded.
        self._max_exact_row_count = bisect.bisect(range(1, 1 << 40), False, key=lambda n: choose_sample_rate(n) < 1)

    async def close(self) -> None:
        await cancel_tasks([*self._cancelled_tasks, *(running.task for running in self._list_jobs())])

    def request_optimize(self, table_id: str, tick: int) -> str | None:
        """Return the error that ended the request, if any."""
        state = self._tables.setdefault(table_id, _TableState())
        if tick > state.optimize_tick:
            state.optimize_tick, state.optimize_error = tick, None
            state.failure_counts[JobKind.OPTIMIZE] = 0
            self._expedite_tick()
        return state.optimize_error

    def apply_results(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        """Swap in the finished models that gateways can load in time, and announce the others."""
        state = self._tables.setdefault(schema.table_id, _TableState())
        finished = [running for running in state.jobs if running.task.done()]
        state.jobs = [running for running in state.jobs if running not in finished]
        results = [
            ModelRecord(running.job.rows, running.job.output_kind, file, running.max_bytes)
            for running in finished
            if (file := running.task.result())
        ]
        upcoming = []
        for model in (*table.upcoming_models, *results):
            replaced = table.replace_models(model)
            if replaced is table or model.needs_rebuild:
                continue
            if self._can_swap(model):
                table = replaced
            else:
                upcoming.append(model)
        table = msgspec.structs.replace(table, upcoming_models=tuple(upcoming))
        policy = self._create_policy(schema, table, cut)
        if table.optimized_tick < state.optimize_tick <= cut.min_tick and not policy.plan_optimize(state.optimize_tick):
            table = msgspec.structs.replace(table, optimized_tick=state.optimize_tick)
        return table

    def schedule_jobs(self, schemas: dict[str, TableSchema], manifest: Manifest, cut: Cut) -> None:
        for table_id in self._tables.keys() - (schemas.keys() & manifest.tables.keys()):
            self._cancel_jobs(self._tables.pop(table_id), lambda _: True)
        live_digests = {file.digest for file in manifest.iterate_files()}
        self._announced_at_s = {key: value for key, value in self._announced_at_s.items() if key in live_digests}
        free_counts = Counter(_MAX_JOB_COUNTS) - Counter(running.job.kind for running in self._list_jobs())
        budget = ModelBudget(self._context.topology.settings.model_budget_bytes, schemas, manifest)
        oversize_bytes = budget.compute_oversize_bytes()
        planned = [
            (job, schemas[table_id])
            for table_id, table in manifest.tables.items()
            if table_id in schemas
            for job in self._plan_jobs(schemas[table_id], table, cut, free_counts.keys(), oversize_bytes)
        ]
        for job, schema in sorted(planned, key=lambda entry: (entry[0].kind, entry[0].rows.start.tick)):
            if free_counts[job.kind]:
                free_counts[job.kind] -= 1
                node_id = self._choose_node(job.kind)
                max_bytes = budget.compute_max_bytes(schema, job.rows, job.output_kind)
                task = asyncio.create_task(self._run_job(job, max_bytes, schema, node_id, manifest.shard_ids))
                self._tables[schema.table_id].jobs.append(_RunningJob(job, max_bytes, node_id, task))

    def _plan_jobs(
        self, schema: TableSchema, table: TableView, cut: Cut, free_kinds: Collection[JobKind], oversize_bytes: float
    ) -> list[TrainingJob]:
        state = self._tables.setdefault(schema.table_id, _TableState())
        policy = replace(self._create_policy(schema, table, cut), oversize_bytes=oversize_bytes)
        self._cancel_jobs(state, lambda job: job.rows.start.tick < table.retained_tick)
        kinds = [kind for kind in free_kinds if state.retry_at_s.get(kind, 0) <= time.monotonic()]
        requested = []
        if table.optimized_tick < state.optimize_tick <= cut.min_tick and state.optimize_error is None:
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
                    and any(job.rows.overlaps_range(other.rows) for other in requested)
                ),
            )
        busy = [running.job.rows for running in state.jobs] + [model.rows for model in table.upcoming_models]
        startable = [
            job for job in requested if job.kind in kinds and not any(job.rows.overlaps_range(rows) for rows in busy)
        ]
        return startable + policy.plan_background(busy + [job.rows for job in requested], kinds)

    def _create_policy(self, schema: TableSchema, table: TableView, cut: Cut) -> TrainingPolicy:
        return TrainingPolicy(table.models, cut, schema.retention_us, self._max_exact_row_count)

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
            self._cancelled_tasks.add(running.task)
            running.task.add_done_callback(self._cancelled_tasks.discard)

    def _choose_node(self, kind: JobKind) -> str:
        """Prefer an idle node other than the controller's, whose event loop sets the pace of the watermark.

        First-level jobs are frequent, so they reuse the nodes that already have a connection to every host.
        """
        job_counts = Counter(running.node_id for running in self._list_jobs())
        own_id = self._context.node_config.node_id
        return min(
            self._context.topology.nodes.values(),
            key=lambda node: (
                node.node_id in self._suspects,
                node.is_draining,
                node.node_id == own_id,
                job_counts[node.node_id],
                (node.node_id in self._connected_node_ids) != (kind is JobKind.FIRST_LEVEL),
                random.random(),
            ),
        ).node_id

    async def _run_job(
        self, job: TrainingJob, max_bytes: int, schema: TableSchema, node_id: str, shard_ids: tuple[int, ...]
    ) -> FileReference | None:
        state = self._tables[schema.table_id]
        request = BuildModelRequest(
            task_id=uuid.uuid4().hex,
            schema=schema,
            parts=job.split_rows(len(shard_ids)),
            kind=job.output_kind,
            max_bytes=max_bytes,
            shard_ids=shard_ids,
            queue=_choose_queue(job),
            delta_files=tuple(model.file for model in job.inputs if model.file and job.kind is JobKind.COALESCE),
        )
        description = f"{job.kind.name} job of table {schema.name} ({job.rows.row_count} rows) on {node_id}"
        started_at_s = time.monotonic()
        try:
            address = get_node_address(self._context, node_id)
            file = await run_remote_task(
                self._context.rpc_client, address, BUILD_MODEL, request, request.task_id, request.row_count
            )
        except DraftmarkError as error:
            logger.warning("%s failed: %s", description, error)
            self._record_failure(job, state, node_id, error)
            return None
        level = logging.DEBUG if job.kind is JobKind.COALESCE else logging.INFO
        logger.log(level, "%s built %d bytes in %.2f s", description, file.size_bytes, time.monotonic() - started_at_s)
        state.failure_counts[job.kind] = 0
        if job.kind is JobKind.FIRST_LEVEL:
            self._connected_node_ids.add(node_id)
        if job.kind is JobKind.REBUILD or job.output_kind is ModelKind.SETTLED:
            self._expedite_tick()
        return file

    def _record_failure(self, job: TrainingJob, state: _TableState, node_id: str, error: DraftmarkError) -> None:
        self._connected_node_ids.discard(node_id)
        if error.retryable:
            self._suspects.add(node_id)
            return
        state.failure_counts[job.kind] += 1
        failure_count = state.failure_counts[job.kind]
        state.retry_at_s[job.kind] = time.monotonic() + min(2.0 ** min(failure_count - 1, 10), _MAX_BACKOFF_S)
        if job.kind is JobKind.OPTIMIZE and failure_count >= _MAX_OPTIMIZE_FAILURE_COUNT:
            state.optimize_error = error.message
