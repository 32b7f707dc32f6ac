"""The auditor: checks samples of served model cells against exact scans, and widens a class that under-covers."""

import asyncio
import logging
import time
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import numpy as np

from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import WIDENINGS_PREFIX
from draftmark.errors import DraftmarkError
from draftmark.gateway.coverage import MAX_WIDENING, WIDENING_FACTOR, ClassCoverage, classify_query
from draftmark.gateway.estimates import count_covered_cells, take_groups
from draftmark.gateway.scan_planner import ModelQuery, ScanPlanner
from draftmark.gateway.scanner import ScanJob
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.projection import GroupSelector

MIN_INTERVAL_S = 1.0
MAX_AUDIT_COST_S = 60.0

_MAX_BUDGET_SHARD_COUNT = 16  # Larger clusters have more gateways, and each of them audits.
_SAMPLED_GROUP_COUNT = 32
_PREFERRED_AUDIT_COST_S = 1.0
_CONCURRENT_SHARD_COUNT = 2
# Most shards of a large cluster are on nodes that the gateway has no connection to, and a TLS handshake takes 5 ms of
# its event loop. Audits are therefore paced, and gateways that start together begin them at different times.
_SHARD_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServedAnswer:
    query: ModelQuery
    estimates: GroupEstimates
    select_groups: GroupSelector
    confidence: float
    widening: float


class Auditor:
    """Audits the first model answer served after each idle period, which is independent of that answer's error."""

    def __init__(self, context: ProcessContext, planner: ScanPlanner) -> None:
        self._context = context
        self._planner = planner
        self._start_time = time.monotonic()
        self._random = np.random.default_rng()
        self._next_answer: asyncio.Future[ServedAnswer] | None = None
        self._coverages: defaultdict[str, dict[str, ClassCoverage]] = defaultdict(dict)  # By table id and class.
        self._widenings: dict[str, dict[str, float]] = {}

    def get_widening(self, schema: TableSchema, aggregation: Aggregation) -> float:
        widenings = self._widenings.get(schema.table_id)
        return widenings.get(classify_query(schema, aggregation), 1.0) if widenings else 1.0

    def get_coverage(self, schema: TableSchema) -> dict[str, dict[str, Any]]:
        """Return this gateway's measurements and the cluster's widening factor, by query class."""
        coverages, widenings = self._coverages.get(schema.table_id, {}), self._widenings.get(schema.table_id, {})
        report = {}
        for query_class in sorted(coverages.keys() | widenings.keys()):
            coverage = coverages.get(query_class, ClassCoverage())
            report[query_class] = {
                "audit_count": coverage.audit_count,
                "cell_count": coverage.cell_count,
                "coverage": coverage.covered_cell_count / coverage.cell_count if coverage.cell_count else None,
                "widening": widenings.get(query_class, 1.0),
            }
        return report

    def offer_answer(self, answer: ServedAnswer) -> None:
        if self._next_answer and not self._next_answer.done() and answer.estimates.group_count:
            self._next_answer.set_result(answer)

    async def follow_widenings(self) -> None:
        async for snapshot in self._context.coordinator.watch_prefix(WIDENINGS_PREFIX):
            widenings: defaultdict[str, dict[str, float]] = defaultdict(dict)
            for key, entry in snapshot.items():
                table_id, _, query_class = key.removeprefix(WIDENINGS_PREFIX).partition("/")
                widenings[table_id][query_class] = decode_record(entry.value, float)
            self._widenings = dict(widenings)

    async def run_audits(self) -> None:
        await asyncio.sleep(self._random.uniform(0, _SHARD_INTERVAL_S * len(self._context.topology.shards)))
        while True:
            self._next_answer = asyncio.get_running_loop().create_future()
            job = ScanJob(
                0.0,
                max_concurrent_shards=_CONCURRENT_SHARD_COUNT,
                hedge_after_s=MAX_AUDIT_COST_S,
                shard_interval_s=_SHARD_INTERVAL_S,
            )
            try:
                await self._audit_answer(await self._next_answer, job)
            except DraftmarkError as error:
                logger.info("audit abandoned: %s", error)
            except Exception:
                logger.exception("audit failed")
            self._next_answer = None
            await asyncio.sleep(self._compute_idle_s(job.duration_s))

    def _get_budget_rate(self) -> float:
        topology = self._context.topology
        return topology.settings.audit_cores_per_shard * min(len(topology.shards), _MAX_BUDGET_SHARD_COUNT)

    def _compute_idle_s(self, scan_duration_s: float) -> float:
        budget_rate = self._get_budget_rate()
        return max(MIN_INTERVAL_S, scan_duration_s / budget_rate if budget_rate > 0 else 0)

    async def _audit_answer(self, answer: ServedAnswer, job: ScanJob) -> None:
        query, estimates = answer.query, answer.estimates
        indices = self._random.permutation(await asyncio.to_thread(answer.select_groups, estimates))[
            :_SAMPLED_GROUP_COUNT
        ]
        if not len(indices) or self._context.topology.settings.audit_cores_per_shard <= 0:
            return
        # Without this ramp, gateways that start together would all begin with a long scan.
        accrued_budget_s = self._get_budget_rate() * (time.monotonic() - self._start_time)
        for max_cost_s in (_PREFERRED_AUDIT_COST_S, min(accrued_budget_s, MAX_AUDIT_COST_S)):
            plan = self._planner.plan_scan(query, estimates, indices, max_cost_s)
            if plan:
                break
        else:
            return
        job.deadline = time.monotonic() + 2 * MAX_AUDIT_COST_S + _SHARD_INTERVAL_S * len(query.scope.shard_ids)
        exact = await self._planner.execute_plan(query.scope, plan, job)
        functions = [str(measure.function) for measure in query.aggregation.measures]
        counts = await asyncio.to_thread(count_covered_cells, take_groups(estimates, indices), exact, functions)
        if counts[0]:
            await self._record_audit(answer, *counts)

    async def _record_audit(self, answer: ServedAnswer, cell_count: int, covered_count: int) -> None:
        schema, aggregation = answer.query.scope.schema, answer.query.aggregation
        query_class = classify_query(schema, aggregation)
        coverage = self._coverages[schema.table_id].setdefault(query_class, ClassCoverage())
        coverage.record_audit(cell_count, covered_count)
        if answer.widening != self.get_widening(schema, aggregation):
            coverage.log_evidence = 0.0  # The evidence is about intervals that are no longer served.
        elif coverage.detect_undercoverage(1 - covered_count / cell_count, answer.confidence):
            widening = min(answer.widening * WIDENING_FACTOR, MAX_WIDENING)
            logger.warning("class %s of table %s under-covers; widening it by %g", query_class, schema.name, widening)
            await self._raise_widening(f"{WIDENINGS_PREFIX}{schema.table_id}/{query_class}", widening)

    async def _raise_widening(self, key: str, widening: float) -> None:
        coordinator = self._context.coordinator
        while (entry := await coordinator.read_entry(key)) is None or decode_record(entry.value, float) < widening:
            await coordinator.commit_transaction({key: entry.revision if entry else 0}, {key: encode_record(widening)})
