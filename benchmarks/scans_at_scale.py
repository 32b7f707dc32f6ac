"""What the real planner refines and audits on freight tables that are too large to store.

python -m benchmarks.scans_at_scale

500 servers of 4 cores have received 2M rows/s. Their segments follow the real merge policy, the models are exact
counts of a sample, and scans return at once. So the costs are the planner's predictions, which
journal/scans-at-scale.md compares with measurements.
"""

import asyncio
import statistics
import time
from itertools import product
from types import SimpleNamespace

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.accuracy import AggregateSource, execute_query
from draftmark.bench.datasets import create_generator
from draftmark.bench.generator import HOUR_US
from draftmark.bench.query_mix import generate_queries
from draftmark.cli.bench_options import output_report
from draftmark.coordinator.records import ClusterSettings
from draftmark.gateway.audit_budget import compute_acceptance_rate
from draftmark.gateway.auditor import Auditor, ServedAnswer
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.refinement import Refiner
from draftmark.gateway.scan_costs import ScanStatistics
from draftmark.gateway.scan_planner import ModelQuery, ScanPlanner, list_placement_keys
from draftmark.gateway.scanner import MAX_CONCURRENT_SHARD_COUNT, RowScope, ScanJob
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import GroupEstimates, Interval
from draftmark.sql.execution.precision import ErrorTarget
from draftmark.storage.compaction import FULL_SEGMENT_BYTES, measure_segment, select_compaction, select_merge
from draftmark.storage.segment_statistics import SegmentStatistics, summarize_segments

SHARD_COUNT = 500
_CHECKPOINT_ROW_COUNT = 276_000  # 69 s of one shard's rows.
_MAX_LATENESS_US = 12 * HOUR_US
_SAMPLE_ROW_COUNT = 300_000
_SEED = 9
# The timeout in seconds, and whether queries overlap.
SITUATIONS = {"busy": (0.3, True), "idle": (0.3, False), "2_s": (2.0, False), "10_s": (10.0, False)}


def simulate_segments(row_count, schema, start_us, end_us):
    """Return stand-ins for the segments of a shard with `row_count` rows, whose ticks are row indices."""

    def create_segment(first_row, last_row):
        first_us, last_us = (start_us + (end_us - start_us) * row // row_count for row in (first_row, last_row))
        bounds = (first_us - _MAX_LATENESS_US, last_us)
        decoded_bytes = schema.raw_row_bytes * (last_row - first_row)
        info = SimpleNamespace(decoded_bytes=decoded_bytes, column_count=len(schema.columns), time_bounds=bounds)
        return SimpleNamespace(info=info, row_count=last_row - first_row, first_tick=first_row, last_tick=last_row)

    segments = []
    for last_row in range(_CHECKPOINT_ROW_COUNT, row_count, _CHECKPOINT_ROW_COUNT):
        segments.append(create_segment(last_row - _CHECKPOINT_ROW_COUNT, last_row))
        while merged := select_merge(segments, measure_segment, FULL_SEGMENT_BYTES):
            segments[-len(merged) :] = [create_segment(merged[0].first_tick, last_row)]
        if run := select_compaction(segments, dropped_tick=-1):
            segments[run] = [create_segment(segments[run][0].first_tick, segments[run][-1].last_tick)]
    return segments


class SimulatedTable:
    """Stands in for the models, the scanner, the routing maps and the statistics cache."""

    models = ("sample",)

    def __init__(self, row_count, placement):
        self.generator = create_generator("freight", _SEED, row_count, placement)
        schema, self._sample = self.generator.schema, self.generator.sample_rows(_SAMPLE_ROW_COUNT)
        self.scope = RowScope(schema, tuple(range(SHARD_COUNT)), 0, row_count, {}, row_count)
        times = pc.min_max(self._sample[schema.time_column].cast(pa.int64())).as_py()
        self.segments = simulate_segments(row_count // SHARD_COUNT, schema, times["min"], times["max"])
        shard = SegmentStatistics(summarize_segments(self.segments), _CHECKPOINT_ROW_COUNT // 2)
        self._statistics = ScanStatistics([shard], row_count, MAX_CONCURRENT_SHARD_COUNT)

    def create_planner(self):
        return ScanPlanner(self, self, self)

    async def answer_query(self, sql):
        answers = []

        def record_answer(aggregation):
            query, estimates = ModelQuery(aggregation, self, self.scope), self._scan_sample(aggregation)
            answers.append(ServedAnswer(query, estimates, _AllGroups(), 0.95, 1.0, lambda widening: estimates))
            return estimates

        await execute_query(self.scope.schema, sql, AggregateSource(record_answer))
        return answers[0]

    def estimate_groups(self, aggregation, confidence, effort):
        exact = self._scan_sample(aggregation)
        counts = pc.multiply(exact.measures[0].estimate, self.scope.row_count / _SAMPLE_ROW_COUNT)
        return GroupEstimates(exact.keys, (Interval(counts, counts, counts),), exact.group_count)

    async def aggregate_rows(self, scope, aggregation, *arguments):
        return self._scan_sample(aggregation)

    async def find_shards(self, schema, keys, tick, lagging_shards):
        return set(range(len(keys)))

    def get_statistics(self, scope):
        return self._statistics

    async def wait_for_statistics(self, scope):
        pass

    def _scan_sample(self, aggregation):
        schema = self.scope.schema
        return merge_partials(schema, aggregation, [scan_rows(schema, aggregation, [self._sample])])


class _AllGroups:
    def __call__(self, estimates):
        return np.arange(estimates.group_count)

    def find_imprecise_groups(self, estimates, *target):
        return self(estimates), []


async def is_refined(table, answer, timeout_s, is_contended):
    admission = SimpleNamespace(utilization=0.3, is_contended=lambda: is_contended)
    refiner, start_time = Refiner(table.create_planner(), admission, GatewayMetrics()), time.monotonic()
    job = ScanJob(start_time + timeout_s, is_background=timeout_s > 0.3, start_time=start_time)
    return (await refiner.refine_groups(answer.query, answer.estimates, answer.select_groups, ErrorTarget(0.02), job))[
        1
    ]


async def measure_table(row_count, placement, query_count):
    table = SimulatedTable(row_count, placement)
    queries = generate_queries(table.generator, "standard", query_count, _SEED)
    answers = [answer for query in queries if (answer := await table.answer_query(query.sql)).estimates.group_count]
    drill_downs = [
        each for each in answers if list_placement_keys(table.scope.schema, each.query.aggregation.predicate)
    ]
    result = {"tb": row_count * 64 / 1e12, "placement": placement, "segments": len(table.segments)}
    for name, situation in SITUATIONS.items():
        result[name] = 100 * statistics.fmean([await is_refined(table, each, *situation) for each in drill_downs])
    auditor = Auditor(None, table.create_planner(), GatewayMetrics())
    plans = [auditor.plan_audit(answer, await auditor.sample_groups(answer)) for answer in answers]
    costs_s = [plan.cost_s for plan in plans if plan]
    mean_cost_s = statistics.fmean(costs_s, [compute_acceptance_rate(cost_s, SHARD_COUNT) for cost_s in costs_s])
    return result | {
        "auditable": 100 * len(costs_s) / len(answers),
        "median_audit_s": statistics.median(costs_s),
        "audits_a_day": 86_400 * ClusterSettings().audit_cores_per_shard * SHARD_COUNT / mean_cost_s,
    }


@click.command(context_settings={"show_default": True})
@click.option("--queries", "query_count", default=600)
@output_report
def main(query_count):
    cases = product((3_100_000_000, 94_000_000_000, 940_000_000_000), ("key", "arrival"))
    title = "percent of drill-downs refined, by situation, and of answers auditable"
    return {title: [asyncio.run(measure_table(*case, query_count)) for case in cases]}


if __name__ == "__main__":
    main()
