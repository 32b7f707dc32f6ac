"""The table lineitem of TPC-H without l_comment, in the order of its key, from the optional tpchgen-cli."""

import shutil
import subprocess
import sysconfig
import tempfile

import pyarrow as pa
import pyarrow.parquet

from draftmark.bench.disk_cache import CACHE_DIRECTORY, write_cached_table
from draftmark.bench.generator import DataProfile, build_schema
from draftmark.bench.repeating_generator import StoredRowsGenerator
from draftmark.catalog.column_types import ColumnType
from draftmark.errors import DraftmarkError, ErrorCode

_ROWS_PER_SCALE_FACTOR = 6_000_000
_COLUMN_TYPES = {
    **dict.fromkeys(("l_shipdate", "l_commitdate", "l_receiptdate"), ColumnType.DATE),
    **dict.fromkeys(("l_orderkey", "l_partkey", "l_suppkey"), ColumnType.BIGINT),
    "l_linenumber": ColumnType.INTEGER,
    **dict.fromkeys(("l_quantity", "l_extendedprice", "l_discount", "l_tax"), ColumnType.NUMERIC),
    **dict.fromkeys(("l_returnflag", "l_linestatus", "l_shipinstruct", "l_shipmode"), ColumnType.TEXT),
}


def create_lineitem_generator(seed: int, total_row_count: int) -> StoredRowsGenerator:
    """Return about `total_row_count` rows, memory-mapped from the disk cache. `seed` does not affect them."""
    path = CACHE_DIRECTORY / f"lineitem-{total_row_count}.arrow"
    if not path.exists():
        write_cached_table(path, _run_tpchgen(total_row_count / _ROWS_PER_SCALE_FACTOR), compression=None)
    rows = pa.ipc.open_stream(pa.memory_map(str(path))).read_all()
    schema = build_schema("lineitem", _COLUMN_TYPES, ("l_suppkey", "l_shipmode"))
    profile = DataProfile(time_bucket_unit="month", identifier_columns=("l_orderkey", "l_partkey", "l_linenumber"))
    return StoredRowsGenerator(seed, schema, rows, 0, profile)


def _run_tpchgen(scale_factor: float) -> pa.Table:
    executable = shutil.which("tpchgen-cli", path=sysconfig.get_path("scripts"))
    if executable is None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "generator 'lineitem' needs: pip install tpchgen-cli")
    with tempfile.TemporaryFile() as file:
        options = [f"--scale-factor={scale_factor}", "--tables=lineitem", "--stdout", "--quiet"]
        subprocess.run([executable, "parquet", *options], stdout=file, check=True)
        parquet_file = pyarrow.parquet.ParquetFile(file)
        return pa.table({name: _compact_column(parquet_file.read([name]).column(0)) for name in _COLUMN_TYPES})


def _compact_column(values: pa.ChunkedArray) -> pa.Array:
    if pa.types.is_decimal(values.type):
        return values.combine_chunks().view(pa.decimal128(values.type.precision)).cast(pa.int32())
    if pa.types.is_integer(values.type) or pa.types.is_date(values.type):
        return values.combine_chunks()
    return values.cast(pa.string()).dictionary_encode().combine_chunks()
