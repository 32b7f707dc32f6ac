"""CSV and its relatives, read into unconverted columns."""

import csv
import io
from collections import deque
from collections.abc import Iterator
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from draftmark.ingest.decoding.blocks import NumberedRows, StreamOpener, TextKind, create_text_field
from draftmark.ingest.decoding.header import SAMPLE_BYTES, Header, find_header
from draftmark.ingest.decoding.limits import check_slow_step, make_input_error, quote_value
from draftmark.ingest.decoding.names import is_excluded
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.quoting import UNQUOTED_DELIMITERS, refuse_ambiguous_quotes, scan_quotes
from draftmark.ingest.decoding.values import try_cast
from draftmark.schema import TableSchema

BLOCK_BYTES = 8 << 20
_STRICT_BLOCK_CELL_COUNT = 1 << 18


def read_delimited(open_stream: StreamOpener, schema: TableSchema | None, notation: Notation) -> Iterator[NumberedRows]:
    """Yield blocks of unchecked strings, each with its row numbers. Row 1 is the first row below the header."""
    with open_stream() as stream:
        sample = stream.read(SAMPLE_BYTES)
    header = find_header(sample, schema, notation)

    def open_rows() -> pa.NativeFile:
        stream = open_stream()
        stream.read(header.end_offset)
        return stream

    if notation.quoting != "none" and not notation.is_quoting_checked:
        _check_quoting(open_rows, header, notation)
        notation.is_quoting_checked = True
    row_count = 0
    block_bytes = min(BLOCK_BYTES, len(sample) + 1) if len(sample) < SAMPLE_BYTES else BLOCK_BYTES
    for block in _read_blocks(open_rows, header, notation, block_bytes):
        row_numbers = np.arange(row_count + 1, row_count + block.num_rows + 1)
        row_count += block.num_rows
        if header.is_padded:
            block = pa.table(list(map(_remove_padding, block.columns)), block.schema)
        block, row_numbers = _handle_empty_rows(block, row_numbers, schema, notation)
        yield _select_columns(block, header, row_numbers, schema, notation), row_numbers


def _check_quoting(open_rows: StreamOpener, header: Header, notation: Notation) -> None:
    with open_rows() as stream:
        has_quotes, is_regular = scan_quotes(stream, header)
    if has_quotes and notation.quoting is None and header.delimiter in UNQUOTED_DELIMITERS and not header.has_quotes:
        with open_rows() as stream:
            refuse_ambiguous_quotes(stream, header)
    if not is_regular:
        # Arrow's parser merges the rows after an unclosed quote into one value, and drops the quotes of `"a" b`.
        deque(_read_rows_strictly(open_rows, header, notation), maxlen=0)


def _read_blocks(open_rows: StreamOpener, header: Header, notation: Notation, block_bytes: int) -> Iterator[pa.Table]:
    """Use Arrow's parser until it fails, then Python's, which skips lines of spaces and names a malformed row.

    Arrow's invalid_row_handler cannot do this: its threads release the callback late, which can abort Python's exit.
    """
    block_schema = pa.schema([(str(index), pa.string()) for index in range(len(header.names))])
    null_values = ["", notation.null or ""]
    row_count = 0
    try:
        with open_rows() as stream:
            for batch in pyarrow.csv.open_csv(
                stream,
                pyarrow.csv.ReadOptions(use_threads=False, block_size=block_bytes, column_names=block_schema.names),
                pyarrow.csv.ParseOptions(
                    delimiter=header.delimiter,
                    quote_char=notation.quote_character or False,
                    newlines_in_values=True,
                    ignore_empty_lines=len(header.names) > 1,
                ),
                pyarrow.csv.ConvertOptions(
                    column_types=block_schema, null_values=null_values, strings_can_be_null=True, check_utf8=False
                ),
            ):
                row_count += batch.num_rows
                yield pa.Table.from_batches([batch])
    except pa.ArrowInvalid:
        rows = islice(_read_rows_strictly(open_rows, header, notation), row_count, None)
        while block := list(islice(rows, _STRICT_BLOCK_CELL_COUNT // len(header.names))):
            columns = [pa.array([field.encode("latin-1") for field in fields]) for fields in zip(*block, strict=True)]
            columns = [
                pc.if_else(pc.is_in(values, pa.array(null_values, pa.binary())), None, values) for values in columns
            ]
            yield pa.table([values.view(pa.string()) for values in columns], block_schema)
    if row_count == 0:
        yield block_schema.empty_table()  # The header is checked even if there is no row.


def _read_rows_strictly(open_rows: StreamOpener, header: Header, notation: Notation) -> Iterator[list[str]]:
    """Yield the fields of each row as Latin-1, which preserves every byte."""
    check_slow_step()
    with open_rows() as stream:
        lines = io.TextIOWrapper(stream, encoding="latin-1", newline="")
        row_number = 1
        try:
            for fields in csv.reader(
                lines, delimiter=header.delimiter, quotechar=notation.quote_character, strict=True
            ):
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
            raise make_input_error(
                f"row {row_number} has an unbalanced quote or an oversized field: {error}; "
                f"if quotes are part of the values, {describe_option('quoting', 'none')}"
            ) from None


def _select_columns(
    block: pa.Table, header: Header, row_numbers: np.ndarray, schema: TableSchema | None, notation: Notation
) -> pa.Table:
    """Remove excluded columns, and the unnamed columns that hold nothing or the row labels of pandas and R."""
    fields, columns = [], []
    for position, (header_name, values) in enumerate(zip(header.names, block.columns, strict=True), 1):
        name = header_name or f"column_{position}"
        if is_excluded(name, notation):
            continue
        if not header_name and (schema is None or name not in schema.to_arrow().names):
            if values.null_count == len(values):
                continue
            if position == 1 and _are_row_labels(values, row_numbers, is_inferring=schema is None):
                if schema is not None:
                    notation.omissions.add("the row labels in the unnamed first column")
                continue
            if position > 1 or schema is not None:
                raise make_input_error(
                    f"row {row_numbers[pc.index(values.is_valid(), True).as_py()]} has a value in column {position}, "
                    f"which has no name in the header; name it, or pass --exclude-column {name} to draftmark load"
                )
        fields.append(create_text_field(name, TextKind.UNTYPED))
        columns.append(values)
    return pa.Table.from_arrays(columns, schema=pa.schema(fields))


def _are_row_labels(values: pa.ChunkedArray, row_numbers: np.ndarray, is_inferring: bool) -> bool:
    """A new table keeps the column unless it only counts the rows. An existing table without it takes any integers."""
    labels = try_cast(values, pa.uint64())
    if labels is None or not is_inferring:
        return labels is not None
    return bool(labels[0].as_py() in range(row_numbers[0] + 1) and (np.diff(labels.to_numpy()) == 1).all())


def _remove_padding(values: pa.ChunkedArray) -> pa.ChunkedArray:
    values = pc.replace_substring_regex(values.cast(pa.binary()), r'^ +"(.*)" *$|^ +| +$', r"\1")
    return pc.if_else(pc.equal(pc.binary_length(values), 0), None, values).cast(pa.string(), safe=False)


def _handle_empty_rows(
    block: pa.Table, row_numbers: np.ndarray, schema: TableSchema | None, notation: Notation
) -> tuple[pa.Table, np.ndarray]:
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
