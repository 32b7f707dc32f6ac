"""CPU time of the SQL layer: parsing, planning and finishing a query, and the exact scan beside DuckDB."""

import statistics
import time
from collections.abc import Callable
from functools import partial

import duckdb
import numpy as np
import pyarrow as pa

from draftmark.bench.freight import FreightGenerator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.execution.row_sources import RowSource
from draftmark.sql.parsing.parser import parse_statement, parse_uncached_statement
from draftmark.sql.planning.planner import SelectPlan, plan_select

ROW_COUNT = 4_000_000
GENERATOR = FreightGenerator(1, ROW_COUNT)
FILTER = "weight_kg BETWEEN 100 AND 900.5 AND status = 'delivered'"
BY_LANE = (
    "SELECT lane, COUNT(*) AS n, AVG(cost_usd) AS mean FROM shipments WHERE event_time >= TIMESTAMP '2027-01-05 06:01' "
    f"AND event_time < TIMESTAMP '2027-01-06 06:01' AND {FILTER} GROUP BY lane"
)
QUERIES = [
    ("top 100", f"{BY_LANE} ORDER BY n DESC LIMIT 100", 100),
    ("top 100", f"{BY_LANE} ORDER BY n DESC LIMIT 100", 18_000),
    ("unordered", BY_LANE, 18_000),
    ("ratio", BY_LANE.replace("AVG(cost_usd)", "SUM(cost_usd) / COUNT(*)"), 18_000),
    ("HAVING, ORDER BY mean", f"{BY_LANE} HAVING COUNT(*) > 5 ORDER BY mean", 18_000),
    ("ORDER BY lane", f"{BY_LANE} ORDER BY lane", 18_000),
]
SCANS = [
    "SELECT COUNT(*), SUM(cost_usd) FROM shipments",
    "SELECT lane, COUNT(*), AVG(cost_usd) FROM shipments GROUP BY 1",
    f"SELECT lane, COUNT(*), AVG(cost_usd) FROM shipments WHERE {FILTER} GROUP BY 1",
    "SELECT date_trunc('hour', event_time), SUM(cost_usd) FROM shipments GROUP BY 1",
    "SELECT lane, carrier, COUNT(*) FROM shipments GROUP BY 1, 2",
    "SELECT lane, median(cost_usd) FROM shipments GROUP BY 1",
]


class FixedSource:
    """Returns the same random estimates at once, so that only the executor is timed."""

    def __init__(self, aggregation: Aggregation, group_count: int) -> None:
        random = np.random.default_rng(1)
        measures = []
        for measure in aggregation.measures:
            values = random.integers(10, 10**6, group_count) * (1 if measure.function == "count" else 0.37)
            measures.append(Interval(pa.array(values), pa.array(values - 2), pa.array(values + 2)))
        lanes = pa.array([f"L{index:06}" for index in random.permutation(group_count)])
        self._estimates = GroupEstimates((lanes,), tuple(measures), group_count)

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        return self._estimates


def measure_cpu_s(function: Callable[[], object], call_count: int) -> float:
    start = time.process_time()
    for _ in range(call_count):
        function()
    return (time.process_time() - start) / call_count


def finish_query(plan: SelectPlan, source: RowSource) -> None:
    for _ in execute_select(plan, source).__await__():
        raise AssertionError("the source never suspends")


def print_query_overhead() -> None:
    for name, sql, group_count in QUERIES:
        plan_query = partial(plan_select, parse_uncached_statement(sql), GENERATOR.schema, 0, "UTC")
        plan = plan_query()
        source = FixedSource(plan.aggregations[0], group_count)
        steps = [partial(parse_uncached_statement, sql), plan_query, partial(finish_query, plan, source)]
        times_us = [round(statistics.median(measure_cpu_s(step, 200) for _ in range(5)) * 1e6) for step in steps]
        print(f"{name}, {group_count} groups: parse, plan, finish = {times_us} us")


class EvictingSource:
    """Returns recorded estimates after evicting the processor's caches, as the models' kernels do."""

    buffer = np.zeros(1 << 20)

    def __init__(self, estimates: GroupEstimates) -> None:
        self._estimates = estimates

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        self.buffer += 1
        self.end_s = time.thread_time()
        return self._estimates


def print_mix_overhead() -> None:
    """Time the last 500 of 6,000 queries, so that the template cache has its hit rate of the first minutes."""
    schema, models = GENERATOR.schema, build_models(GENERATOR, ModelState("throughput"), 2).open_model_set()
    for mix in ("standard", "ad_hoc"):
        times_s = []
        for index, query in enumerate(generate_queries(GENERATOR, mix, 6000, 1)):
            sql = query.sql
            EvictingSource.buffer += index >= 5500
            start_s = time.thread_time()
            statement, parsed_s = parse_statement(sql), time.thread_time()
            plan, planned_s = plan_select(statement, schema, 0, "UTC"), time.thread_time()
            if index >= 5500:
                finish_query(plan, source := EvictingSource(models.estimate_groups(plan.aggregations[0], 0.95)))
                times_s.append((parsed_s - start_s, planned_s - parsed_s, time.thread_time() - source.end_s))
        print(f"{mix} mix, cold caches: parse, plan, finish = {(np.mean(times_s, 0) * 1e6).round().tolist()} us")


def print_scan_times() -> None:
    schema = GENERATOR.schema
    chunks = [GENERATOR.generate_batch(start, 1_000_000) for start in range(0, ROW_COUNT, 1_000_000)]
    connection = duckdb.connect(config={"threads": 1})
    connection.from_arrow(pa.concat_tables(chunks)).create("shipments")

    def run_scan(aggregation: Aggregation) -> None:
        merge_partials(schema, aggregation, [scan_rows(schema, aggregation, chunks)])

    def run_duckdb(sql: str) -> None:
        pa.table(connection.sql(sql))

    for sql in SCANS:
        aggregation = plan_select(parse_uncached_statement(sql), schema, 0, "UTC").aggregations[0]
        engines = (partial(run_scan, aggregation), partial(run_duckdb, sql))
        runs = [tuple(round(measure_cpu_s(engine, 1) / ROW_COUNT * 1e9) for engine in engines) for _ in range(3)]
        print(f"{sql}: (Draftmark, DuckDB) = {runs} ns a row")


if __name__ == "__main__":
    print_query_overhead()
    print_mix_overhead()
    print_scan_times()
