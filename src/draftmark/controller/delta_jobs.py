"""Has other nodes build the delta models of a tick. A table whose delta is late does not delay the others."""

import asyncio
import logging
import math
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import msgspec

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.merger_history import MergerHistory
from draftmark.controller.model_messages import BuildModelRequest
from draftmark.controller.remote_tasks import build_remote_model, create_model_record
from draftmark.controller.view import ModelKind, ModelRecord, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.hedging import run_hedged
from draftmark.storage.model_transfer import SuspectNodes, order_holders

logger = logging.getLogger(__name__)

# How long other tables wait for a large delta. A small one is late only through a fault, which affects them too.
LARGE_DELTA_TIMEOUT_S = 5.0
_MAX_MERGER_COUNT = 8  # Each keeps a connection to every primary.
_MAX_PARALLEL_JOB_COUNT = 24  # Of small deltas, and again of large ones.
_HEDGE_AFTER_S = 2.0  # At least twice that for a large delta, whose second attempt repeats much work on the shards.
_RETRY_DELAY_S = 0.2


@dataclass(eq=False)
class DeltaJob:
    request: BuildModelRequest
    attempted_at_s: float = field(default_factory=time.monotonic)
    task: asyncio.Task[ModelRecord | None] = field(init=False)

    def get_model(self) -> ModelRecord:
        """Until the job has succeeded, the record has no file, and gateways refuse the table's model queries."""
        return (self.task.result() if self.task.done() else None) or ModelRecord(
            self.request.rows, ModelKind.DELTA, None
        )


class DeltaScheduler:
    def __init__(
        self, context: ProcessContext, suspects: SuspectNodes, expedite_tick: Callable[[], None], version_index: int
    ) -> None:
        """Each `version_index` of a table gets another merger, since two deltas in one process contend for its GIL."""
        self._version_index = version_index
        self._context = context
        self._suspects = suspects
        self._expedite_tick = expedite_tick
        self._tasks: set[asyncio.Task[ModelRecord | None]] = set()
        self._late_jobs: dict[str, list[DeltaJob]] = {}  # By table id.
        self._previous_wait_s = 0.0
        self._histories: defaultdict[str, MergerHistory] = defaultdict(MergerHistory)  # By table id.
        self._slots = {is_large: asyncio.Semaphore(_MAX_PARALLEL_JOB_COUNT) for is_large in (False, True)}

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def run_jobs(self, requests: Collection[BuildModelRequest], deadline_s: float) -> dict[str, DeltaJob]:
        """Start a job for each table. Return when each has ended or is late."""
        node_ids, jobs = self._list_mergers() if requests else [], {}
        for table_id in [key for key, history in self._histories.items() if history.is_expired]:
            del self._histories[table_id]
        for request in requests:
            job = jobs[request.schema.table_id] = DeltaJob(request)
            job.task = asyncio.create_task(self._run_job(job, node_ids, deadline_s))
            self._tasks.add(job.task)
            job.task.add_done_callback(self._tasks.discard)
        started_at_s = time.monotonic()
        for job in jobs.values():
            while (
                not job.task.done() and (wait_s := min(deadline_s, self._get_late_time_s(job)) - time.monotonic()) > 0
            ):
                await asyncio.wait([job.task], timeout=wait_s)
        self._previous_wait_s = time.monotonic() - started_at_s
        return jobs

    def apply_results(self, table_id: str, table: TableView, new_job: DeltaJob | None) -> TableView:
        """Append the model of `new_job`, and give their files to the late deltas that have finished."""
        jobs = self._late_jobs.pop(table_id, [])
        for job in jobs:
            if ModelRecord(job.request.rows, ModelKind.DELTA, None) not in table.models:
                job.task.cancel()  # A window has replaced it.
            elif job.task.done():
                table = table.replace_models(table.refresh_plan(job.get_model()))
        if new_job is not None:
            table = msgspec.structs.replace(table, models=(*table.models, table.refresh_plan(new_job.get_model())))
            if not new_job.task.done():
                logger.warning("the delta of table %s is late", new_job.request.schema.name)
                new_job.task.add_done_callback(lambda _: self._expedite_tick())
                jobs.append(new_job)
        if jobs := [job for job in jobs if not job.task.done() and not job.task.cancelling()]:
            self._late_jobs[table_id] = jobs
        return msgspec.structs.replace(table, is_behind=bool(jobs))

    def cancel_late_jobs(self, table_id: str) -> None:
        for job in self._late_jobs.pop(table_id, ()):
            job.task.cancel()

    def _get_late_time_s(self, job: DeltaJob) -> float:
        if not all(late.task.done() for late in self._late_jobs.get(job.request.schema.table_id, ())):
            return -math.inf
        if not job.request.is_large or len(self._context.topology.tables) == 1:
            return math.inf
        # A row waits for up to two ticks, so a quick tick leaves the next one time to get around a fault.
        spare_s = min(max(0.0, LARGE_DELTA_TIMEOUT_S - self._previous_wait_s), LARGE_DELTA_TIMEOUT_S / 2)
        return job.attempted_at_s + LARGE_DELTA_TIMEOUT_S + spare_s

    def _list_mergers(self) -> list[str]:
        """Return the same few nodes in every tick and term. The controller is one only if no other is usable."""
        own_id = self._context.node_config.node_id
        nodes = [
            node
            for node in self._context.topology.nodes.values()
            if node.node_id != own_id and not node.is_draining and node.node_id not in self._suspects
        ]
        return order_holders(nodes, "")[:_MAX_MERGER_COUNT] or [own_id]

    async def _run_job(self, job: DeltaJob, node_ids: list[str], deadline_s: float) -> ModelRecord | None:
        request, history = job.request, self._histories[job.request.schema.table_id]
        first_index = (zlib.crc32(request.schema.table_id.encode()) + self._version_index) % len(node_ids)
        if history.preferred_node_id in node_ids:
            first_index = node_ids.index(history.preferred_node_id)
        node_ids = [*node_ids[first_index:], *node_ids[:first_index], self._context.node_config.node_id]
        async with self._slots[request.is_large]:
            while True:
                ranked_ids = sorted(dict.fromkeys(node_ids), key=self._suspects.__contains__)
                try:
                    return await self._race_mergers(request, ranked_ids[:2], history)
                except DraftmarkError as error:
                    # A merger waits for a shard beyond `deadline_s`, so work that timed out is left to the trainer.
                    if not error.retryable or time.monotonic() >= deadline_s:
                        return None
                except Exception:
                    logger.exception("the delta of table %s is left to the trainer", request.schema.name)
                    return None
                job.attempted_at_s = time.monotonic()
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _race_mergers(
        self, request: BuildModelRequest, node_ids: list[str], history: MergerHistory
    ) -> ModelRecord:
        """Each merger builds a whole file from reports of its own, so the loser's work is only discarded."""
        hedge_after_s, started_at_s = _HEDGE_AFTER_S, dict[str, float]()
        if request.is_large:
            hedge_after_s = history.compute_hedge_delay_s(request.row_count, 2 * _HEDGE_AFTER_S)

        async def build_delta(node_id: str) -> tuple[str, ModelRecord]:
            started_at_s[node_id] = time.monotonic()
            return node_id, await self._build_delta(request, node_id)

        node_id, model = await run_hedged([partial(build_delta, each) for each in node_ids], hedge_after_s)
        if node_id != node_ids[0]:
            logger.info("%s replaces %s as the merger of table %s", node_id, node_ids[0], request.schema.name)
            history.preferred_node_id = node_id
        has_useless_hedge = node_id == node_ids[0] and len(started_at_s) > 1
        history.record_delta(request.row_count, time.monotonic() - started_at_s[node_id], has_useless_hedge)
        return model

    async def _build_delta(self, request: BuildModelRequest, node_id: str) -> ModelRecord:
        build = asyncio.create_task(build_remote_model(self._context, node_id, request))
        tasks: list[asyncio.Task[Any]] = [
            build,
            asyncio.create_task(self._context.silent_nodes.wait_for_report(node_id)),
        ]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if not build.done():
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "a gateway has reported the node as silent")
            return create_model_record(request, build.result(), ModelKind.DELTA)
        except DraftmarkError as error:
            logger.warning("%s built no delta of table %s: %s", node_id, request.schema.name, error)
            if error.retryable:
                self._suspects.add(node_id)
            raise
        finally:
            await cancel_tasks(tasks)
