"""Exact answers from DuckDB over a generator's rows, computed chunk by chunk and cached on disk."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, repeat
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.bench.disk_cache import CACHE_DIRECTORY, write_cached_table
from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import BenchmarkQuery, format_literal

DEFAULT_CACHE_DIRECTORY = CACHE_DIRECTORY / "truth"
_CHUNK_RAW_BYTES = 2**31
_BATCH_ROW_COUNT = 4 * 122_880  # A multiple of DuckDB's row group size.
_CACHE_FORMAT_VERSION = 2


def convert_to_floats(values: pa.ChunkedArray) -> np.ndarray:
    """Return float64 values, with NaN for NULL. Timestamps and dates become microseconds."""
    if pa.types.is_temporal(values.type):
        values = values.cast(pa.timestamp("us")).cast(pa.int64())
    return values.cast(pa.float64(), safe=False).to_numpy()


def normalize_truth(query: BenchmarkQuery, statistics: pa.Table) -> pa.Table:
    """Convert a result of `query.truth_sql` from any engine to a `key` column and float64 statistics.

    NULL becomes 0 in a sum, and otherwise NaN.
    """
    columns = {"key": format_group_keys(statistics.select(query.key_names))}
    for name in query.statistics:
        values = convert_to_floats(statistics[name])
        columns[name] = np.nan_to_num(values) if "sum" in name else values
    return pa.table(columns)


def format_group_keys(key_columns: pa.Table) -> pa.ChunkedArray:
    """Return one string per row that identifies its group, whatever key types the engine chose."""
    parts = []
    for keys in key_columns.columns:
        if pa.types.is_temporal(keys.type):
            keys = keys.cast(pa.timestamp("us"))
        elif pa.types.is_decimal(keys.type):
            keys = keys.cast(pa.string()).cast(pa.float64())
        parts.append(keys.cast(pa.string()).fill_null("<null>"))
    if not parts:
        return pa.chunked_array([[""] * len(key_columns)], pa.string())
    return pc.binary_join_element_wise(*parts, "|")


def compute_true_values(
    query: BenchmarkQuery, index: int, truth: pa.Table
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return aggregate `index` of the values and of their magnitudes, and the cell sizes.

    A NULL row of `truth` is a group without rows. Its COUNT and SUM are 0, and its other aggregates are NaN.
    """

    def get_statistic(name: str) -> np.ndarray:
        return np.nan_to_num(truth[f"{name}_{index}"].to_numpy())

    aggregate, sizes = query.aggregates[index], np.nan_to_num(truth["row_count"].to_numpy())
    if aggregate.function not in ("sum", "avg"):
        values = get_statistic("value") if aggregate.function == "count" else truth[f"value_{index}"].to_numpy()
        return values, np.abs(values), sizes
    if query.counts_nonzero_values:
        sizes = np.maximum(get_statistic("nonzero_count"), sizes > 0)
    sums, counts = get_statistic("sum"), get_statistic("count")
    magnitudes = np.abs(sums - 2 * (get_statistic("negative_sum") if aggregate.is_signed else 0))
    divisors = 1 if aggregate.function == "sum" else np.where(counts > 0, counts, np.nan)
    return sums / divisors, magnitudes / divisors, sizes


def merge_truths(truths: Sequence[pa.Table]) -> pa.Table:
    """Add normalized statistics of disjoint sets of rows."""
    names = truths[0].column_names[1:]
    sums = pa.concat_tables(truths).group_by("key", use_threads=False).aggregate([(name, "sum") for name in names])
    return pa.table({"key": sums["key"], **{name: sums[f"{name}_sum"] for name in names}})


def create_tables(database: duckdb.DuckDBPyConnection, generator: RowGenerator) -> None:
    """Create or replace the generator's table, without rows, and its lookup tables."""
    column_types = {column.name: column.type_name for column in generator.schema.columns}
    for name, values in generator.dictionaries.items():  # ENUM columns make these queries twice as fast as VARCHAR.
        column_types[name] = f"ENUM({', '.join(map(format_literal, sorted(values.to_pylist())))})"
    columns = ", ".join(f"{name} {column_type}" for name, column_type in column_types.items())
    database.execute(f"CREATE OR REPLACE TABLE {generator.schema.name} ({columns})")
    for suffix, rows in generator.lookup_tables.items():
        name = generator.schema.name + suffix
        database.execute(f"DROP TABLE IF EXISTS {name}").from_arrow(rows).create(name)


def insert_rows(
    database: duckdb.DuckDBPyConnection, generator: RowGenerator, rows: range, pool: ThreadPoolExecutor
) -> None:
    def insert_batch(first_row: int) -> None:
        with database.cursor() as cursor:
            batch = generator.generate_sql_batch(first_row, min(_BATCH_ROW_COUNT, rows.stop - first_row))
            cursor.from_arrow(batch).insert_into(generator.schema.name)

    list(pool.map(insert_batch, rows[::_BATCH_ROW_COUNT]))


def compute_truths(
    generator: RowGenerator,
    queries: Sequence[BenchmarkQuery],
    thread_count: int,
    row_counts: Sequence[int] | None = None,
) -> list[pa.Table]:
    """Return the normalized statistics of queries[i] over the first row_counts[i] rows, by default over all."""
    truths: dict[int, pa.Table] = {}
    stops = row_counts or [generator.total_row_count] * len(queries)
    _run_truth_queries(generator, queries, stops, thread_count, truths.__setitem__)
    return [truths[index] for index in range(len(queries))]


def _run_truth_queries(
    generator: RowGenerator,
    queries: Sequence[BenchmarkQuery],
    stops: Sequence[int],
    thread_count: int,
    store_truth: Callable[[int, pa.Table], None],
) -> None:
    """Call `store_truth` with each query's index and statistics as soon as they cover its first `stops` rows."""
    if not queries:
        return
    is_additive = all(query.is_additive for query in queries)
    chunk_row_count = _CHUNK_RAW_BYTES // generator.schema.raw_row_bytes if is_additive else max(stops)
    partial_truths: dict[int, pa.Table] = {}

    def add_chunk(end: int, query_index: int) -> None:
        query = queries[query_index]
        with database.cursor() as cursor:
            truth = normalize_truth(query, cursor.sql(query.truth_sql).to_arrow_table())
        if query_index in partial_truths:
            truth = merge_truths([partial_truths.pop(query_index), truth])
        if end == stops[query_index]:
            store_truth(query_index, truth)
        else:
            partial_truths[query_index] = truth

    # With threads=1, DuckDB executes each cursor's statement on the calling thread.
    with duckdb.connect(config={"threads": 1}) as database, ThreadPoolExecutor(thread_count) as pool:
        for start, end in pairwise(sorted({*range(0, max(stops), chunk_row_count), *stops})):
            if start % chunk_row_count == 0:
                create_tables(database, generator)
            insert_rows(database, generator, range(start, end), pool)
            is_full = end % chunk_row_count == 0
            indices = [index for index, stop in enumerate(stops) if stop == end or (is_full and stop > end)]
            list(pool.map(add_chunk, repeat(end), indices))


def list_truth_paths(
    generator: RowGenerator, queries: Sequence[BenchmarkQuery], cache_directory: Path, stops: Sequence[int]
) -> list[Path]:
    """Return the cache file of the statistics of queries[i] over the first stops[i] rows."""
    # Hashing sampled rows invalidates the cache when a generator's code changes.
    sample_text = str(generator.sample_rows(1_000).to_pydict())
    digest = xxhash.xxh3_64_hexdigest(f"{_CACHE_FORMAT_VERSION}{sample_text}".encode())
    directory = cache_directory / f"{generator.schema.name}-{generator.total_row_count}-{digest}"
    return [
        directory / f"{xxhash.xxh3_128_hexdigest(f'{stop} {query.truth_sql}'.encode())}.arrow"
        for query, stop in zip(queries, stops, strict=True)
    ]


def load_truths(
    generator: RowGenerator,
    queries: Sequence[BenchmarkQuery],
    thread_count: int,
    cache_directory: Path | None,
    row_counts: Sequence[int] | None = None,
) -> Iterator[pa.Table]:
    """Iterate over `compute_truths`, reading and filling a per-query cache in `cache_directory`."""
    if cache_directory is None:
        return iter(compute_truths(generator, queries, thread_count, row_counts))
    stops = row_counts or [generator.total_row_count] * len(queries)
    paths = list_truth_paths(generator, queries, cache_directory, stops)
    uncached = [index for index, path in enumerate(paths) if not path.exists()]
    _run_truth_queries(
        generator,
        [queries[index] for index in uncached],
        [stops[index] for index in uncached],
        thread_count,
        lambda position, truth: write_cached_table(paths[uncached[position]], truth, "zstd"),
    )
    return (pa.ipc.open_stream(path.read_bytes()).read_all() for path in paths)
