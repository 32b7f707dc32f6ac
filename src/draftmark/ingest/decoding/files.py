"""Local files, read block by block so that memory does not grow with their size."""

import re
from collections.abc import Callable, Iterator, Mapping
from itertools import combinations
from pathlib import Path

import msgspec
import pyarrow as pa
import xxhash

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema
from draftmark.ingest.decoding.blocks import NumberedRows, TextKind, create_text_field
from draftmark.ingest.decoding.body import translate_read_errors
from draftmark.ingest.decoding.columnar import drop_pandas_index, read_parquet_file
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.delimited import read_delimited
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.names import find_excluded_names, match_columns, spell_name
from draftmark.ingest.decoding.ndjson import read_ndjson
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.paths import detect_compression, open_decompressed, parse_partitions
from draftmark.ingest.decoding.sequence import Result, convert_blocks

PartitionValues = frozenset[tuple[str, str]]  # Spelled names with their values. NULL is omitted.

_MAX_PARTITION_COUNT = 10
_UNSUPPORTED_SIGNATURES = {
    b"PK\x03\x04": "a ZIP archive or an Excel workbook",
    b"\xd0\xcf\x11\xe0": "an Excel workbook",
    b"ARROW1": "an Arrow IPC file",
}


class InputFile:
    """A Parquet, CSV or NDJSON file. The format and the compression are recognized by content."""

    def __init__(self, path: Path, notation: Notation, partitions: Mapping[str, str | None] | None = None) -> None:
        """`partitions` are the values of further columns, which every row has."""
        self.path = path
        self.notation = notation
        self._partitions = dict(partitions or {})
        self._added_partitions: dict[str, str] = {}  # Those that the file itself lacks.
        with path.open("rb") as file:
            signature = file.read(8)
        self._compression = detect_compression(path)
        for prefix, description in _UNSUPPORTED_SIGNATURES.items():
            if signature.startswith(prefix):
                raise make_input_error(f"the file is {description}; save it as CSV, NDJSON or Parquet")
        suffixes = [suffix.lower() for suffix in path.suffixes[-2 if self._compression else -1 :]]
        if signature.startswith(b"PAR1"):
            self.format_name = "Parquet"
            if notation.encoding not in ("utf-8", "utf-8-sig"):
                raise make_input_error(f"--encoding {notation.encoding} does not apply to Parquet; load it without")
        else:
            description = f"{notation.encoding} text" + (f" in {self._compression}" if self._compression else "")
            with translate_read_errors(description), self._open_stream() as stream:
                is_json = stream.read(4096).lstrip(b"\xef\xbb\xbf \t\r\n[").startswith(b"{")
            is_json = is_json or not {".ndjson", ".jsonl", ".json"}.isdisjoint(suffixes)
            self.format_name = "NDJSON" if is_json else "CSV"
        if self.format_name == "CSV" and not {".tsv", ".tab", ".txt"}.isdisjoint(suffixes):
            notation.single_column_delimiter = "tab"

    def _open_stream(self) -> pa.NativeFile:
        stream = open_decompressed(self.path)
        return pa.transcoding_input_stream(stream, self.notation.encoding, "utf-8")

    def read_blocks(self, schema: TableSchema | None) -> Iterator[NumberedRows]:
        """Yield unconverted blocks. `schema` helps to find the header; it is None while a table is inferred."""
        with translate_read_errors(self.format_name):
            if self.format_name == "Parquet":
                blocks = self._read_parquet(schema)
            else:
                read_text = read_delimited if self.format_name == "CSV" else read_ndjson
                blocks = read_text(self._open_stream, schema, self.notation)
            excluded = find_excluded_names(self._partitions, schema, self.notation)
            self._added_partitions.clear()
            for rows, row_numbers in blocks:
                if len(row_numbers) and not rows.num_columns:
                    raise make_input_error("every column of the file is excluded")
                for name, value in self._partitions.items():
                    if name not in excluded:
                        rows = self._add_partition(rows, name, value, schema)
                yield rows, row_numbers

    def _read_parquet(self, schema: TableSchema | None) -> Iterator[NumberedRows]:
        row_count = 0
        with pa.OSFile(bytes(self.path)) as source:
            for block in read_parquet_file(source):
                names = block.column_names
                excluded = find_excluded_names(names, schema, self.notation)
                included = block.select([index for index, name in enumerate(names) if name not in excluded])
                rows = drop_pandas_index(included, self.notation.omissions)
                yield rows, range(row_count + 1, row_count + block.num_rows + 1)
                row_count += block.num_rows

    def _add_partition(self, rows: pa.Table, name: str, value: str | None, schema: TableSchema | None) -> pa.Table:
        if re.search("[\ud800-\udfff\ufffd]", f"{name}{value}"):
            raise make_input_error(f"the directory name {name}={value} is not UTF-8, once percent-decoded; rename it")
        own_names = [item for item in rows.column_names if spell_name(item) == spell_name(name)][:1]
        if value == "":  # An empty text, unless the column has another type, or the file itself has NULL.
            column = schema and schema.get_column(match_columns(schema, [name])[0])
            is_null = own_names and rows[own_names[0]].null_count == rows.num_rows
            value = "" if column and column.type is ColumnType.TEXT and not is_null else None
        values = pa.repeat(pa.scalar(value, pa.string()), rows.num_rows)
        field = create_text_field(name, TextKind.DIRECTORY_NAME)
        if not own_names or rows[own_names[0]].null_count == rows.num_rows:
            if rows.num_rows and value:
                self._added_partitions[spell_name(name)] = value
            return rows.drop_columns(own_names).append_column(field, values)
        if schema is not None:
            column_schema = TableSchema(schema.name, (schema.get_column(match_columns(schema, own_names)[0]),))
            own_values, expected_values = (
                set(convert_table(column_schema, item, self.notation)[0].unique().to_pylist())
                for item in (rows.select(own_names), pa.table([values[:1]], pa.schema([field.with_name(own_names[0])])))
            )
            if own_values != expected_values:
                raise make_input_error(
                    f'column "{name}" has other values than the directory {name}={value}; '
                    "pass --no-partitions to ignore directory names"
                )
        return rows

    def validate_rows(self, schema: TableSchema, consume: Callable[[Iterator[pa.Table]], Result]) -> Result:
        """Convert the whole file, which also determines its notation. `consume` is as in `convert_blocks`."""
        return convert_blocks(schema, lambda: self.read_blocks(schema), self.notation, consume)

    def read_rows(self, schema: TableSchema) -> Iterator[pa.Table]:
        """Yield canonical rows, after `validate_rows`."""
        for rows, row_numbers in self.read_blocks(schema):
            yield convert_table(schema, rows, self.notation, row_numbers)

    def get_added_partitions(self) -> PartitionValues:
        """Return the values that directory names add to the rows, after `validate_rows`."""
        return frozenset(self._added_partitions.items())

    def compute_digests(self) -> dict[PartitionValues, bytes]:
        """Hash the decompressed contents with each choice of the path's partitions."""
        values = [(spell_name(name), value) for name, value in parse_partitions(self.path).items() if value is not None]
        if len(values) > _MAX_PARTITION_COUNT:
            raise make_input_error(f"the file is below more than {_MAX_PARTITION_COUNT} NAME=VALUE directories")
        choices = [frozenset(choice) for size in range(len(values) + 1) for choice in combinations(values, size)]
        digests = {choice: xxhash.xxh3_128(msgspec.json.encode(dict(choice), order="sorted")) for choice in choices}
        with open_decompressed(self.path) as stream:
            while block := stream.read(1 << 20):
                for digest in digests.values():
                    digest.update(block)
        return {choice: digest.digest() for choice, digest in digests.items()}
