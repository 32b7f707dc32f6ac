"""CPU per query and accuracy of Draftmark's models, DuckDB and ClickHouse, on the same rows and queries.

The engines run one after another in this process, and each one's files are deleted before the next is loaded.
"""

import re
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import duckdb
import msgspec
import pyarrow as pa

from draftmark.bench.accuracy import AccuracyResult, answer_from_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.generator import RowGenerator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query import Query
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY, load_rows, load_truths
from draftmark.cli.bench_options import Report, output_report, pass_datasets
from draftmark.schema import ColumnType
from experiments.clickhouse_peer import ClickHousePeer
from experiments.comparison import CONFIDENCE, average_by_class, compare_methods, score_answers

_WARMUP_QUERY_COUNT = 20


class Workload:
    def __init__(self, queries: Sequence[Query], truths: Sequence[pa.Table]) -> None:
        self._queries, self._truths = queries, truths
        self.results: dict[str, AccuracyResult] = {}
        self.cpu_rows: list[dict[str, object]] = []

    def measure_engine(self, name: str, execute_query: Callable[[Query], pa.Table], warmup_count: int) -> None:
        """Record the CPU time of all threads of this process, from SQL text to Arrow table."""
        for query in self._queries[:warmup_count]:
            execute_query(query)
        answers, cpu_ms = [], []
        start_s = time.perf_counter()
        for query in self._queries:
            start_cpu_s = time.process_time()
            answers.append(execute_query(query))
            cpu_ms.append(1000 * (time.process_time() - start_cpu_s))
        wall_ms = 1000 * (time.perf_counter() - start_s) / len(answers)
        self.cpu_rows.append({"method": name, **average_by_class(self._queries, cpu_ms), "mean_wall_ms": wall_ms})
        self.results[name] = score_answers(self._queries, answers, self._truths)


def select_rollup_queries(generator: RowGenerator, queries: Sequence[Query]) -> list[Query]:
    """Keep the queries without numeric filters, and round their time bounds down to whole hours."""
    measures = [column.name for column in generator.schema.columns if column.type is not ColumnType.TEXT]
    measures = [
        name for name in measures if name not in (generator.schema.time_column, *generator.schema.group_columns)
    ]
    return [
        msgspec.structs.replace(
            query, conditions=tuple(re.sub(r"( \d\d):[\d:.]+'", r"\1:00:00'", text) for text in query.conditions)
        )
        for query in queries
        if query.query_class != "incident" and not any(text.split()[0] in measures for text in query.conditions)
    ]


@click.command(context_settings={"show_default": True})
@click.option("--queries", "query_count", default=200)
@click.option("--shards", "shard_count", default=32)
@click.option("--threads", "thread_count", default=8)
@click.option("--work-directory", type=click.Path(exists=True), help="Needs about 45 bytes a row.")
@output_report
@pass_datasets(allows_several_seeds=False)
def compare_peers(
    dataset: DatasetSpec, query_count: int, shard_count: int, thread_count: int, work_directory: str | None
) -> Report:
    generator = dataset.create_generator()
    queries = generate_queries(generator, "standard", query_count, dataset.seed)
    rollup_queries = select_rollup_queries(generator, queries)
    truths = load_truths(generator, queries + rollup_queries, thread_count, DEFAULT_CACHE_DIRECTORY)
    standard, aligned = Workload(queries, truths[: len(queries)]), Workload(rollup_queries, truths[len(queries) :])

    model_set = build_models(generator, ModelState(shard_count=shard_count), thread_count).open_model_set()
    for workload in (standard, aligned):
        workload.measure_engine(
            "draftmark",
            lambda query: answer_from_models(generator.schema, model_set, query.sql, CONFIDENCE)[0],
            query_count,
        )
    with (
        tempfile.TemporaryDirectory(dir=work_directory) as directory,
        duckdb.connect(f"{directory}/peer.duckdb", config={"threads": thread_count}) as database,
        ThreadPoolExecutor(thread_count) as pool,
    ):
        load_rows(database, generator, range(generator.total_row_count), pool)
        database.execute("CHECKPOINT")
        standard.measure_engine("duckdb", lambda query: database.sql(query.sql).to_arrow_table(), _WARMUP_QUERY_COUNT)
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        clickhouse = ClickHousePeer(generator, Path(directory), thread_count)
        clickhouse.load_rows(is_sampled=False)
        standard.measure_engine("clickhouse", clickhouse.query_exact, _WARMUP_QUERY_COUNT)
        clickhouse.build_rollups()
        aligned.measure_engine("clickhouse rollup", clickhouse.query_rollup, query_count)
        clickhouse.load_rows(is_sampled=True)
        standard.measure_engine("clickhouse sample", clickhouse.query_sample, query_count)
        clickhouse.close()
    return {
        "mean CPU ms per query": standard.cpu_rows,
        "all cells": compare_methods(standard.results),
        "cells with 10,000+ rows": compare_methods(standard.results, (), 10_000),
        "rollup queries: mean CPU ms per query": aligned.cpu_rows,
        "rollup queries: all cells": compare_methods(aligned.results),
        "rollup_query_percent": 100 * len(rollup_queries) / len(queries),
    }


if __name__ == "__main__":
    compare_peers()
