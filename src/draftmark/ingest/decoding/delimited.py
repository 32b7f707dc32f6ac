"""CSV and its relatives: finds the header and the delimiter, and yields unconverted columns."""

import codecs
import csv
import io
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from draftmark.ingest.decoding.columns import normalize_name
from draftmark.ingest.decoding.limits import MAX_INPUT_COLUMNS, check_slow_step, make_input_error, quote_value
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.schema import TableSchema

BLOCK_BYTES = 8 << 20
_STRICT_BLOCK_CELL_COUNT = 1 << 18
_SAMPLE_BYTES = 256 << 10
_SAMPLE_LINE_COUNT = 50
_DELIMITERS = ",;\t|"

StreamOpener = Callable[[], pa.NativeFile]
NumberedRows = tuple[pa.Table, Sequence[int] | np.ndarray]


@dataclass(frozen=True)
class _Header:
    names: list[str]
    delimiter: str
    end_offset: int
    is_padded: bool  # Spaces surround the delimiters, so they are not part of the values.


def read_delimited(open_stream: StreamOpener, schema: TableSchema | None, notation: Notation) -> Iterator[NumberedRows]:
    """Yield blocks of binary columns, each with its row numbers. Row 1 is the first row below the header."""
    with open_stream() as stream:
        sample = stream.read(_SAMPLE_BYTES)
    header = _find_header(sample, schema)
    notation.is_decimal_point_assumed = header.delimiter != ";"
    row_count = 0
    is_quoting_checked = False
    block_bytes = min(BLOCK_BYTES, len(sample) + 1) if len(sample) < _SAMPLE_BYTES else BLOCK_BYTES
    for block in _read_blocks(open_stream, header, notation, block_bytes):
        if not is_quoting_checked and any(_has_line_break(values) for values in block.columns):
            # Arrow's parser accepts an unclosed quote, by merging the following rows into one value.
            deque(_read_rows_strictly(open_stream, header), maxlen=0)
            is_quoting_checked = True
        row_numbers = np.arange(row_count + 1, row_count + block.num_rows + 1)
        row_count += block.num_rows
        block = _select_named_columns(block, header, row_numbers)
        yield _handle_empty_rows(block, row_numbers, schema, notation)


def _split_line(line: str, delimiter: str) -> list[str]:
    try:
        return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
    except csv.Error:
        return []


def _find_header(sample: bytes, schema: TableSchema | None) -> _Header:
    if sample.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in sample[:4]:
        raise make_input_error("the input is not UTF-8 text; save it as UTF-8, or pass --encoding to draftmark load")
    if schema is not None and (raw_lines := sample[: sample.find(b"\n") + 1].splitlines(keepends=True)):
        # A program's header needs no search, which would take most of the time for a small batch.
        names = raw_lines[0].decode(errors="replace").rstrip("\r\n").replace('"', "").split(",")
        if sorted(names) == sorted(column.name for column in schema.columns):
            return _Header(names, ",", len(raw_lines[0]), is_padded=False)
    check_slow_step()
    raw_lines = sample.splitlines(keepends=True)[:_SAMPLE_LINE_COUNT]
    lines = [line.decode("utf-8-sig", "replace").rstrip("\r\n") for line in raw_lines]
    if not any(line.strip() for line in lines):
        raise make_input_error("the CSV input is empty; expected a header row")
    tables = {delimiter: [_split_line(line, delimiter) for line in lines] for delimiter in _DELIMITERS}
    scores = {delimiter: _score_lines(rows, schema) for delimiter, rows in tables.items()}
    delimiter = max(scores, key=lambda candidate: max(scores[candidate]))
    if max(scores[delimiter]) == 0 and schema is not None:
        first_line = next(line for line in lines if line.strip())
        raise make_input_error(
            f'no header row names a column of table "{schema.name}" '
            f"({', '.join(column.name for column in schema.columns)}); the first line is {quote_value(first_line)}"
        )
    index = scores[delimiter].index(max(scores[delimiter]))
    names = [name.strip() for name in tables[delimiter][index]]
    if len(names) > MAX_INPUT_COLUMNS:
        raise make_input_error(f"the header has more than {MAX_INPUT_COLUMNS} columns")
    for line_index, fields in enumerate(tables[delimiter][:index]):
        if _count_filled(fields) >= _count_filled(names) and not lines[line_index].startswith(("#", "sep=")):
            raise make_input_error(
                f"line {line_index + 1}, {quote_value(lines[line_index])}, may be data but is above the header "
                f"on line {index + 1}; remove it or move it below the header"
            )
    is_padded = any(padded in lines[index] for padded in (f"{delimiter} ", f" {delimiter}"))
    return _Header(names, delimiter, sum(map(len, raw_lines[: index + 1])), is_padded)


def _count_filled(fields: list[str]) -> int:
    return sum(1 for field in fields if field.strip())


def _score_lines(rows: list[list[str]], schema: TableSchema | None) -> list[float]:
    """Rate each line as the header. The first line with the highest score is chosen."""
    if schema is not None:
        expected_names = {normalize_name(column.name) for column in schema.columns}
        return [len(expected_names.intersection(map(normalize_name, fields[:MAX_INPUT_COLUMNS]))) for fields in rows]
    # Without a table, the header is the first line of the usual width in which most fields are filled.
    widths = Counter(len(fields) for fields in rows if _count_filled(fields))
    if not widths:
        return [0] * len(rows)
    width = max(widths, key=lambda candidate: (widths[candidate] * min(candidate, 3), candidate))
    score = (width > 1) + widths[width] / len(rows) + width * 1e-6
    used_width = max(_count_filled(fields) for fields in rows if len(fields) == width)
    return [score if len(fields) == width and 2 * _count_filled(fields) > used_width else 0 for fields in rows]


def _read_blocks(
    open_stream: StreamOpener, header: _Header, notation: Notation, block_bytes: int
) -> Iterator[pa.Table]:
    """Use Arrow's parser until it fails, then Python's, which skips lines of spaces and names a malformed row.

    Arrow's invalid_row_handler cannot do this: its threads release the callback late, which can abort Python's exit.
    """
    block_schema = pa.schema([(str(index), pa.binary()) for index in range(len(header.names))])
    null_values = ["", notation.null or ""]
    row_count = 0
    try:
        with open_stream() as stream:
            stream.read(header.end_offset)
            for batch in pyarrow.csv.open_csv(
                stream,
                pyarrow.csv.ReadOptions(use_threads=False, block_size=block_bytes, column_names=block_schema.names),
                pyarrow.csv.ParseOptions(
                    delimiter=header.delimiter, newlines_in_values=True, ignore_empty_lines=len(header.names) > 1
                ),
                pyarrow.csv.ConvertOptions(
                    column_types=block_schema, null_values=null_values, strings_can_be_null=True
                ),
            ):
                row_count += batch.num_rows
                yield pa.Table.from_batches([batch])
    except pa.ArrowInvalid:
        rows = islice(_read_rows_strictly(open_stream, header), row_count, None)
        while block := list(islice(rows, _STRICT_BLOCK_CELL_COUNT // len(header.names))):
            columns = [pa.array([field.encode("latin-1") for field in fields]) for fields in zip(*block, strict=True)]
            columns = [
                pc.if_else(pc.is_in(values, pa.array(null_values, pa.binary())), None, values) for values in columns
            ]
            yield pa.table(columns, block_schema)
    if row_count == 0:
        yield block_schema.empty_table()  # The header is checked even if there is no row.


def _read_rows_strictly(open_stream: StreamOpener, header: _Header) -> Iterator[list[str]]:
    """Yield the fields of each row as Latin-1, which preserves every byte."""
    check_slow_step()
    with open_stream() as stream:
        stream.read(header.end_offset)
        lines = io.TextIOWrapper(stream, encoding="latin-1", newline="")
        row_number = 1
        try:
            for fields in csv.reader(lines, delimiter=header.delimiter, strict=True):
                if len(fields) == len(header.names) or (not fields and len(header.names) == 1):
                    yield fields or [""]
                    row_number += 1
                elif "".join(fields).strip(" \t\x1a"):
                    text = header.delimiter.join(fields).encode("latin-1").decode(errors="replace")
                    raise make_input_error(
                        f"row {row_number} has {len(fields)} fields but the header has {len(header.names)}: "
                        f"{quote_value(text)}"
                    )
        except csv.Error as error:
            raise make_input_error(f"row {row_number} has an unbalanced quote or an oversized field: {error}") from None


def _has_line_break(values: pa.ChunkedArray) -> bool:
    buffers = (chunk.buffers()[2] for chunk in values.chunks)
    contents = (buffer.to_pybytes() for buffer in buffers if buffer is not None)
    return any(b"\n" in content or b"\r" in content for content in contents)


def _select_named_columns(block: pa.Table, header: _Header, row_numbers: np.ndarray) -> pa.Table:
    """Remove padding, and the unnamed columns that hold nothing or the row labels of pandas and R."""
    columns = []
    for position, (name, values) in enumerate(zip(header.names, block.columns, strict=True), 1):
        if header.is_padded:
            values = pc.replace_substring_regex(values, r'^ +"(.*)" *$|^ +| +$', r"\1")
            values = pc.if_else(pc.equal(pc.binary_length(values), 0), None, values)
        if name:
            columns.append(values.cast(pa.string(), safe=False))
        elif values.null_count < len(values) and not (position == 1 and _is_row_label(values)):
            row_number = row_numbers[pc.index(values.is_valid(), True).as_py()]
            raise make_input_error(
                f"row {row_number} has a value in column {position}, which has no name in the header"
            )
    return pa.Table.from_arrays(columns, names=[name for name in header.names if name])


def _is_row_label(values: pa.ChunkedArray) -> bool:
    return pc.all(pc.match_substring_regex(values, r"^\d+$")).as_py()


def _handle_empty_rows(
    block: pa.Table, row_numbers: np.ndarray, schema: TableSchema | None, notation: Notation
) -> NumberedRows:
    """A row without values is a spreadsheet's blank row if the table needs a time; otherwise it may be all NULL."""
    if not all(values.null_count for values in block.columns):
        return block, row_numbers
    is_filled = np.logical_or.reduce([values.is_valid().to_numpy() for values in block.columns])
    if schema is None or schema.time_column is not None or notation.empty_rows == "skip":
        return block.filter(is_filled), row_numbers[is_filled]
    if notation.empty_rows is None and not is_filled.all():
        raise make_input_error(
            f"row {row_numbers[is_filled.argmin()]} has no values, so it may be a blank row or a row of NULLs; "
            f"{describe_option('empty-rows', 'skip|keep')}"
        )
    return block, row_numbers
