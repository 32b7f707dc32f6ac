"""Prints the coverage and width of intervals for each scenario, then the query classes that miss their rate."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from draftmark.bench.accuracy import CONFIDENCES
from experiments.coverage_attack.queries import COMMON_CLASSES, Sampler
from experiments.coverage_attack.scenarios import SCENARIOS
from experiments.coverage_attack.scoring import compute_truth, score_query
from experiments.coverage_attack.training import STATES, build_model_set

# Coverage is averaged per query, so that one query with many groups does not decide it.
_SUMMARY_SQL = """
WITH queries AS (
  SELECT scenario, state, query_class, sql,
    avg((outcome = 'covered')::int) FILTER (confidence = 0.95 AND outcome <> 'refused') AS coverage_95,
    avg((outcome = 'covered')::int) FILTER (confidence = 0.99 AND outcome <> 'refused') AS coverage_99,
    median((high - low) / 2 / abs(truth)) FILTER (confidence = 0.95 AND row_count >= 10000 AND truth <> 0) AS width,
    count(*) FILTER (confidence = 0.95 AND outcome IN ('missing', 'malformed', 'false_exact')) AS invalid,
    bool_or(outcome = 'refused')::int AS refused
  FROM cells GROUP BY ALL)
SELECT {keys}, round(100 * avg(coverage_95), 1) AS coverage_95, round(100 * avg(coverage_99), 1) AS coverage_99,
  round(100 * median(width), 2) AS half_width_10k, sum(invalid)::int AS invalid_cells, sum(refused)::int AS refused
FROM queries GROUP BY ALL HAVING {condition} ORDER BY ALL
"""


def _run_scenario(arguments: argparse.Namespace, name: str) -> pa.Table:
    scenario = SCENARIOS[name]
    schema, rows = scenario.generate_table(int(arguments.rows), arguments.seed)
    connection = duckdb.connect(config={"threads": 1})
    connection.from_arrow(rows).create("events")
    sampler = Sampler(schema, rows, scenario.duration_hours, arguments.seed)
    model_sets = {state: build_model_set(schema, rows, STATES[state], arguments.seed) for state in arguments.states}
    cells = []
    for query_class, draw_query in (COMMON_CLASSES | scenario.classes).items():
        for _ in range(arguments.queries):
            query = draw_query(sampler)
            truth = compute_truth(connection, query)
            for state, model_set in model_sets.items():
                labels = {"scenario": name, "state": state, "query_class": query_class}
                for confidence in CONFIDENCES:
                    cells += [labels | cell for cell in score_query(model_set, query, truth, confidence)]
    return pa.Table.from_pylist(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--states", nargs="+", choices=STATES, default=["settled", "streaming", "deltas"])
    parser.add_argument("--rows", type=float, default=2e6)
    parser.add_argument("--queries", type=int, default=40, help="queries per class")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--output", help="Parquet file for every scored cell")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes, get_context("fork")) as pool:
        cells = pa.concat_tables(pool.map(partial(_run_scenario, arguments), arguments.scenarios))
    if arguments.output:
        pq.write_table(cells, arguments.output)
    connection = duckdb.connect()
    connection.register("cells", cells)
    for keys, condition in (
        ("scenario, state", "true"),
        ("scenario, state, query_class", "avg(coverage_95) < 0.95 OR sum(invalid) > 0"),
    ):
        connection.sql(_SUMMARY_SQL.format(keys=keys, condition=condition)).show(max_rows=1000, max_width=160)


if __name__ == "__main__":
    main()
