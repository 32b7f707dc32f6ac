"""CPU per query and accuracy of Draftmark's models, DuckDB and ClickHouse, on the same rows and queries.

python -m benchmarks.peers load DIRECTORY --rows 1e9 --seed 21
python -m benchmarks.peers measure DIRECTORY
"""

import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import click
import duckdb
import msgspec
import pyarrow as pa
import pyarrow.parquet
import xxhash

from benchmarks.clickhouse_peer import SAMPLE_RATES, ClickHousePeer
from benchmarks.comparison import CONFIDENCE, average_by_class, compare_methods, score_answers
from draftmark.bench.accuracy import AccuracyResult, answer_from_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.truth import create_tables, insert_rows, normalize_truth
from draftmark.cli.bench_options import Report, output_report, pass_datasets
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis

ENGINES = ("clickhouse", "duckdb", "draftmark")  # ClickHouse is first, since its merges need spare disk space.
_WARMUP_QUERY_COUNT = 30
_DUCKDB_MEMORY_LIMIT = "22GB"
_MODEL_FILE_NAME = "settled.model"


class Workload:
    def __init__(
        self, queries: Sequence[BenchmarkQuery], warmup_queries: Sequence[BenchmarkQuery], truths: Sequence[pa.Table]
    ) -> None:
        self._queries, self._warmup_queries, self._truths = queries, warmup_queries, truths
        self.results: dict[str, AccuracyResult] = {}
        self.cpu_rows: list[dict[str, object]] = []

    def measure_engine(self, name: str, execute_query: Callable[[BenchmarkQuery], pa.Table]) -> None:
        """Record the CPU time of all threads of this process, from SQL text to Arrow table."""
        for query in self._warmup_queries:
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


def open_duckdb(directory: Path, thread_count: int) -> duckdb.DuckDBPyConnection:
    config = {"threads": thread_count, "memory_limit": _DUCKDB_MEMORY_LIMIT}
    return duckdb.connect(directory / "duckdb" / "peer.duckdb", config=config)


def load_truth(database: duckdb.DuckDBPyConnection, directory: Path, query: BenchmarkQuery) -> pa.Table:
    """Return the exact statistics of `query`, which are cached beside DuckDB's file."""
    path = directory / "duckdb" / f"{xxhash.xxh3_128_hexdigest(query.truth_sql.encode())}.parquet"
    if not path.exists():
        pyarrow.parquet.write_table(normalize_truth(query, database.sql(query.truth_sql).to_arrow_table()), path)
    return pyarrow.parquet.read_table(path)


@click.group(context_settings={"show_default": True})
def main() -> None:
    pass


@main.command("load")
@click.argument("directory", type=Path)
@click.option("--engine", "engines", type=click.Choice(ENGINES), multiple=True, default=ENGINES)
@click.option("--shards", "shard_count", default=32)
@click.option("--threads", "thread_count", default=8)
@pass_datasets(allows_several_seeds=False)
def load_engines(
    dataset: DatasetSpec, directory: Path, engines: Sequence[str], shard_count: int, thread_count: int
) -> None:
    """Replace the engines' files in DIRECTORY, which needs about 55 bytes a row at most."""
    dataset_path, dataset_json = directory / "dataset.json", msgspec.json.encode(dataset)
    if dataset_path.exists() and dataset_path.read_bytes() != dataset_json:
        raise click.UsageError(f"{directory} holds another data set: {dataset_path.read_text()}")
    directory.mkdir(parents=True, exist_ok=True)
    dataset_path.write_bytes(dataset_json)
    generator = dataset.create_generator()
    for engine in engines:
        start_s, start_cpu_s = time.perf_counter(), time.process_time()
        shutil.rmtree(directory / engine, ignore_errors=True)
        (directory / engine).mkdir()
        if engine == "clickhouse":
            with closing(ClickHousePeer(generator, directory / engine, thread_count)) as clickhouse:
                clickhouse.load_rows()
        elif engine == "duckdb":
            with open_duckdb(directory, thread_count) as database, ThreadPoolExecutor(thread_count) as pool:
                create_tables(database, generator)
                insert_rows(database, generator, range(generator.total_row_count), pool)
        else:
            (synopsis,) = build_models(generator, ModelState(host_count=shard_count), thread_count).synopses
            (directory / engine / _MODEL_FILE_NAME).write_bytes(encode_synopsis(synopsis, LOSSLESS, 0))
        click.echo(f"{engine}: {time.perf_counter() - start_s:.0f} s, {time.process_time() - start_cpu_s:.0f} s of CPU")


@main.command("measure")
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--mix", type=click.Choice(["standard", "ad_hoc"]), default="standard")
@click.option("--queries", "query_count", default=300)
@click.option("--exact/--no-exact", "has_exact_engines", default=True, help="Also time the peers' exact scans.")
@click.option("--threads", "thread_count", default=8)
@output_report
def compare_peers(directory: Path, mix: str, query_count: int, has_exact_engines: bool, thread_count: int) -> Report:
    """Run the engines one after another in this process. Each is warmed up by queries with other literals."""
    dataset = msgspec.json.decode((directory / "dataset.json").read_bytes(), type=DatasetSpec)
    generator = dataset.create_generator()
    queries = generate_queries(generator, mix, query_count, dataset.seed)
    warmup_queries = generate_queries(generator, mix, _WARMUP_QUERY_COUNT, dataset.seed + 1)
    with open_duckdb(directory, thread_count) as database:
        workload = Workload(queries, warmup_queries, [load_truth(database, directory, query) for query in queries])
        if has_exact_engines:
            workload.measure_engine("duckdb", lambda query: database.sql(query.sql).to_arrow_table())
    synopsis = decode_synopsis((directory / "draftmark" / _MODEL_FILE_NAME).read_bytes())
    model_set = ModelSet(generator.schema, [StoredSynopsis(synopsis)])
    workload.measure_engine(
        "draftmark", lambda query: answer_from_models(generator.schema, model_set, query.sql, CONFIDENCE)[0]
    )
    # One thread takes the least CPU time.
    with closing(ClickHousePeer(generator, directory / "clickhouse", 1)) as clickhouse:
        if has_exact_engines:
            workload.measure_engine("clickhouse", clickhouse.query_exact)
        for rate in SAMPLE_RATES:
            workload.measure_engine(f"clickhouse rollups, sample {rate}", partial(clickhouse.query_routed, rate))
    return {
        "mean CPU ms per query": workload.cpu_rows,
        "all cells": compare_methods(workload.results),
        "cells with 10,000+ rows": compare_methods(workload.results, (), 10_000),
    }


if __name__ == "__main__":
    main()
