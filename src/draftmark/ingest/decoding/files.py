"""Local files, read block by block so that memory does not grow with their size."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pyarrow as pa

from draftmark.ingest.decoding.body import translate_read_errors
from draftmark.ingest.decoding.columnar import read_parquet_file
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.delimited import NumberedRows, read_delimited
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.ndjson import read_ndjson
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks
from draftmark.schema import TableSchema

_COMPRESSION_SIGNATURES = {b"\x1f\x8b": "gzip", b"\x28\xb5\x2f\xfd": "zstd"}
_UNSUPPORTED_SIGNATURES = {
    b"PK\x03\x04": "a ZIP archive or an Excel workbook",
    b"\xd0\xcf\x11\xe0": "an Excel workbook",
    b"ARROW1": "an Arrow IPC file",
}


class InputFile:
    """A Parquet, CSV or NDJSON file. The format and the compression are recognized by content."""

    def __init__(self, path: Path, notation: Notation) -> None:
        self.path = path
        self.notation = notation
        with path.open("rb") as file:
            signature = file.read(8)
        self._compression = next(
            (name for key, name in _COMPRESSION_SIGNATURES.items() if signature.startswith(key)), None
        )
        for prefix, description in _UNSUPPORTED_SIGNATURES.items():
            if signature.startswith(prefix):
                raise make_input_error(f"the file is {description}; save it as CSV, NDJSON or Parquet")
        if signature.startswith(b"PAR1"):
            self.format_name = "Parquet"
        else:
            with translate_read_errors(f"{notation.encoding} text"), self._open_stream() as stream:
                is_json = stream.read(4096).lstrip(b"\xef\xbb\xbf \t\r\n[").startswith(b"{")
            is_json = is_json or not {".ndjson", ".jsonl"}.isdisjoint(path.suffixes[-2:])
            self.format_name = "NDJSON" if is_json else "CSV"
        if self.format_name != "CSV":
            notation.decimal = "point"

    def _open_stream(self) -> pa.NativeFile:
        stream = pa.input_stream(str(self.path), compression=self._compression)
        return pa.transcoding_input_stream(stream, self.notation.encoding, "utf-8")

    def read_blocks(self, schema: TableSchema | None) -> Iterator[NumberedRows]:
        """Yield unconverted blocks. `schema` helps to find the header; it is None while a table is inferred."""
        with translate_read_errors(self.format_name):
            if self.format_name == "CSV":
                yield from read_delimited(self._open_stream, schema, self.notation)
            elif self.format_name == "NDJSON":
                yield from read_ndjson(self._open_stream, schema)
            else:
                row_count = 0
                with pa.OSFile(str(self.path)) as source:
                    for rows in read_parquet_file(source):
                        yield rows, range(row_count + 1, row_count + rows.num_rows + 1)
                        row_count += rows.num_rows

    def validate_rows(self, schema: TableSchema, report_progress: Callable[[int], None]) -> int:
        """Convert the whole file, which also determines its notation, and return its row count."""

        def count_rows(tables: Iterator[pa.Table]) -> int:
            row_count = 0
            for table in tables:
                row_count += table.num_rows
                report_progress(row_count)
            return row_count

        return convert_blocks(schema, lambda: self.read_blocks(schema), self.notation, count_rows)

    def read_rows(self, schema: TableSchema) -> Iterator[pa.Table]:
        """Yield canonical rows, after `validate_rows`. The same file always gives the same blocks."""
        for rows, row_numbers in self.read_blocks(schema):
            yield convert_table(schema, rows, self.notation, row_numbers)
