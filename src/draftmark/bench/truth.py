"""Exact answers from DuckDB over a generator's rows, computed chunk by chunk and cached on disk."""

import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Query
from draftmark.bench.query_builder import format_literal

DEFAULT_CACHE_DIRECTORY = Path.home() / ".cache" / "draftmark" / "truth"
_CHUNK_RAW_BYTES = 2**31
_BATCH_ROW_COUNT = 4 * 122_880  # A multiple of DuckDB's row group size.
_CACHE_FORMAT_VERSION = 1


def normalize_truth(query: Query, statistics: pa.Table) -> pa.Table:
    """Convert a result of `query.truth_sql` from any engine to a `key` column and float64 statistics without NULLs."""
    names = [name for name in statistics.column_names if not name.startswith("key_")]
    columns = {name: statistics[name].cast(pa.float64(), safe=False).fill_null(0.0) for name in names}
    return pa.table({"key": format_group_keys(query, statistics), **columns})


def format_group_keys(query: Query, result: pa.Table) -> pa.ChunkedArray:
    """Return one string per row that identifies its group, whatever key types the engine chose."""
    parts = []
    for name in query.key_names:
        keys = result[name]
        if pa.types.is_temporal(keys.type):
            keys = keys.cast(pa.timestamp("s"))
        elif pa.types.is_floating(keys.type) or pa.types.is_decimal(keys.type):
            keys = keys.cast(pa.int64())
        parts.append(keys.cast(pa.string()).fill_null("<null>"))
    if not parts:
        return pa.chunked_array([[""] * len(result)], pa.string())
    return pc.binary_join_element_wise(*parts, "|")


def merge_truths(truths: Sequence[pa.Table]) -> pa.Table:
    """Add normalized statistics of disjoint sets of rows."""
    names = truths[0].column_names[1:]
    sums = pa.concat_tables(truths).group_by("key", use_threads=False).aggregate([(name, "sum") for name in names])
    return pa.table({"key": sums["key"], **{name: sums[f"{name}_sum"] for name in names}})


def load_rows(
    database: duckdb.DuckDBPyConnection, generator: RowGenerator, rows: range, pool: ThreadPoolExecutor
) -> None:
    """Create or replace the generator's table in `database`, holding the row indices `rows`."""
    table_name = generator.schema.name
    column_types = {column.name: str(column.type) for column in generator.schema.columns}
    for name, values in generator.dictionaries.items():  # ENUM columns make these queries twice as fast as VARCHAR.
        column_types[name] = f"ENUM({', '.join(map(format_literal, sorted(values.to_pylist())))})"
    columns = ", ".join(f"{name} {column_type}" for name, column_type in column_types.items())
    database.execute(f"CREATE OR REPLACE TABLE {table_name} ({columns})")

    def insert_batch(first_row: int) -> None:
        with database.cursor() as cursor:
            batch = generator.generate_batch(first_row, min(_BATCH_ROW_COUNT, rows.stop - first_row))
            cursor.from_arrow(batch).insert_into(table_name)

    list(pool.map(insert_batch, rows[::_BATCH_ROW_COUNT]))


def compute_truths(
    generator: RowGenerator, queries: Sequence[Query], thread_count: int, row_count: int | None = None
) -> list[pa.Table]:
    """Return the normalized statistics of each query over the first `row_count` rows, by default over all."""
    row_count = row_count or generator.total_row_count
    truths: dict[int, pa.Table] = {}
    chunk_row_count = _CHUNK_RAW_BYTES // generator.schema.raw_row_bytes

    def add_chunk(query_index: int) -> None:
        query = queries[query_index]
        with database.cursor() as cursor:
            truth = normalize_truth(query, cursor.sql(query.truth_sql).to_arrow_table())
        truths[query_index] = merge_truths([truths[query_index], truth]) if query_index in truths else truth

    # With threads=1, DuckDB executes each cursor's statement on the calling thread.
    with duckdb.connect(config={"threads": 1}) as database, ThreadPoolExecutor(thread_count) as pool:
        for first_row in range(0, row_count, chunk_row_count):
            rows = range(first_row, min(first_row + chunk_row_count, row_count))
            load_rows(database, generator, rows, pool)
            list(pool.map(add_chunk, range(len(queries))))
    return [truths[index] for index in range(len(queries))]


def load_truths(
    generator: RowGenerator, queries: Sequence[Query], thread_count: int, cache_directory: Path | None
) -> list[pa.Table]:
    """Return `compute_truths`, reading and filling a per-query cache in `cache_directory`."""
    if cache_directory is None:
        return compute_truths(generator, queries, thread_count)
    # Hashing sampled rows invalidates the cache when a generator's code changes.
    sample_text = str(generator.sample_rows(5_000).to_pydict())
    digest = xxhash.xxh3_64_hexdigest(f"{_CACHE_FORMAT_VERSION}{sample_text}".encode())
    directory = cache_directory / f"{generator.schema.name}-{generator.total_row_count}-{digest}"
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / f"{xxhash.xxh3_128_hexdigest(query.truth_sql.encode())}.arrow" for query in queries]
    uncached = {path: query for path, query in zip(paths, queries, strict=True) if not path.exists()}
    if uncached:
        for path, truth in zip(uncached, compute_truths(generator, list(uncached.values()), thread_count), strict=True):
            _write_atomically(path, truth)
    return [pa.ipc.open_stream(path.read_bytes()).read_all() for path in paths]


def _write_atomically(path: Path, table: pa.Table) -> None:
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with (
        tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file,
        pa.ipc.new_stream(file, table.schema, options=options) as writer,
    ):
        writer.write_table(table)
    Path(file.name).replace(path)
