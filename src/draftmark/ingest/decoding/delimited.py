"""CSV and its relatives, read into unconverted columns."""

import csv
import io
import re
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from draftmark.catalog.schema import TableSchema
from draftmark.ingest.decoding.blocks import NumberedRows, StreamOpener, TextKind, create_text_field
from draftmark.ingest.decoding.header import SAMPLE_BYTES, Header, find_header
from draftmark.ingest.decoding.limits import check_slow_step, make_input_error, quote_value
from draftmark.ingest.decoding.names import are_names_alike, find_excluded_names, spell_name
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.quoting import UNQUOTED_DELIMITERS, refuse_ambiguous_quotes, scan_quotes
from draftmark.ingest.decoding.values import try_cast

BLOCK_BYTES = 8 << 20
_STRICT_BLOCK_CELL_COUNT = 1 << 18
_SYMBOLS = r"\s!-/:-@\[-`{-~€£¥°"  # Includes all ASCII punctuation.
_WORD_SEPARATOR = f"[{_SYMBOLS}]+"
_NAME_PADDING = rf"[\x{{feff}}{_SYMBOLS}]*"
_SINGLE_NAME_PADDING = r'[\s\x{feff}"_.()\[\]]*'  # Without a second name as evidence, "C#" below "C" is a value.

csv.field_size_limit(BLOCK_BYTES)  # The limit on a line. An excluded column can have values above the default.


def read_delimited(open_stream: StreamOpener, schema: TableSchema | None, notation: Notation) -> Iterator[NumberedRows]:
    """Yield blocks of unchecked strings, each with its row numbers. Row 1 is the first row below the header."""
    with open_stream() as stream:
        sample = stream.read(SAMPLE_BYTES)
    header = find_header(sample, schema, notation)

    def open_rows() -> pa.NativeFile:
        stream = open_stream()
        stream.read(header.end_offset)
        return stream

    if notation.needs_strict_parser is None:
        notation.needs_strict_parser = notation.quoting != "none" and _check_quoting(open_rows, header, notation)
    row_count = 0
    skipped_counts: Counter[str] = Counter()
    block_bytes = min(BLOCK_BYTES, len(sample) + 1) if len(sample) < SAMPLE_BYTES else BLOCK_BYTES
    for block in _read_blocks(open_rows, header, notation, block_bytes):
        row_numbers = np.arange(row_count + 1, row_count + block.num_rows + 1)
        row_count += block.num_rows
        if header.is_padded and not notation.needs_strict_parser:
            block = pa.table([_remove_padding(values, notation) for values in block.columns], block.schema)
        for description, is_skipped in (
            ("rows without values", _find_blank_rows(block, header, row_numbers, schema, notation)),
            ("rows that repeat the header", _find_repeated_headers(block, header, row_numbers, notation)),
        ):
            if is_skipped is not None:
                skipped_counts[description] += int(is_skipped.sum())
                row_numbers = np.where(is_skipped, 0, row_numbers)
        if not (is_kept := row_numbers > 0).all():
            block, row_numbers = block.filter(is_kept), row_numbers[is_kept]
        yield _select_columns(block, header, row_numbers, schema, notation), row_numbers
    if schema is not None:
        notation.omissions.update(f"{name} ({count:,} in all)" for name, count in (+skipped_counts).items())


def _check_quoting(open_rows: StreamOpener, header: Header, notation: Notation) -> bool:
    """Refuse bad or ambiguous quotes. Return whether Arrow's parser would misread a quoted value."""
    with open_rows() as stream:
        has_quotes, is_regular = scan_quotes(stream, header)
    if has_quotes and notation.quoting is None and header.delimiter in UNQUOTED_DELIMITERS and not header.has_quotes:
        with open_rows() as stream:
            refuse_ambiguous_quotes(stream, header)
    if not is_regular:
        # Arrow's parser merges the rows after an unclosed quote into one value, and drops the quotes of `"a" b`.
        deque(_read_rows_strictly(open_rows, header, notation), maxlen=0)
    return has_quotes and (header.is_padded or _has_split_line_break(open_rows, is_regular))


def _has_split_line_break(open_rows: StreamOpener, is_regular: bool) -> bool:
    """Return whether a block may end within a quoted CRLF, whose LF Arrow drops (apache/arrow#51368)."""
    quote_count, is_open = 0, False
    with open_rows() as stream:
        while block := stream.read(BLOCK_BYTES):
            if is_open and block.startswith(b"\n"):
                return True
            quote_count += int(np.count_nonzero(np.frombuffer(block, np.uint8) == ord('"')))
            is_open = block.endswith(b"\r") and (quote_count % 2 == 1 or not is_regular)
    return False


def _read_blocks(open_rows: StreamOpener, header: Header, notation: Notation, block_bytes: int) -> Iterator[pa.Table]:
    """Use Arrow's parser until it fails, then Python's, which skips lines of spaces and names a malformed row.

    Arrow's invalid_row_handler cannot do this: its threads release the callback late, which can abort Python's exit.
    """
    block_schema = pa.schema([(str(index), pa.string()) for index in range(len(header.names))])
    row_count, is_strict = 0, notation.needs_strict_parser
    try:
        for table in () if is_strict else _parse_with_arrow(open_rows, header, notation, block_schema, block_bytes):
            row_count += table.num_rows
            yield table
    except pa.ArrowInvalid:
        is_strict = True
    if is_strict:
        rows = islice(_read_rows_strictly(open_rows, header, notation), row_count, None)
        while block := list(islice(rows, _STRICT_BLOCK_CELL_COUNT // len(header.names))):
            columns = [pa.array([field.encode("latin-1") for field in fields]) for fields in zip(*block, strict=True)]
            yield pa.table([_replace_empty(values).view(pa.string()) for values in columns], block_schema)
    if row_count == 0:
        yield block_schema.empty_table()  # The header is checked even if there is no row.


def _parse_with_arrow(
    open_rows: StreamOpener, header: Header, notation: Notation, block_schema: pa.Schema, block_bytes: int
) -> Iterator[pa.Table]:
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
                column_types=block_schema,
                null_values=["", notation.null or ""],
                strings_can_be_null=True,
                quoted_strings_can_be_null=not notation.null,
                check_utf8=False,
            ),
        ):
            yield pa.table(list(map(_replace_empty, batch.columns)) if notation.null else batch.columns, block_schema)


def _replace_empty(values: pa.Array) -> pa.Array:
    return pc.if_else(pc.equal(pc.binary_length(values), 0), None, values)


def _normalize_lines(lines: Iterable[str], header: Header, notation: Notation) -> Iterator[str]:
    """Remove padding and null markers outside quotes. After parsing, it is unknown what was quoted."""
    padding, delimiter = " " * header.is_padded, re.escape(header.delimiter)
    quoted = '(?:("(?:[^"]++|"")*+)("?))?' if notation.quote_character else "()()"
    pattern = re.compile(rf"{' *+' if padding else ''}{quoted}([^{delimiter}\r\n]*+)({delimiter}|[\r\n]*)")
    marker, is_open = (notation.null or "").encode().decode("latin-1"), False
    for line in lines:
        parts, start, is_open = [], int(is_open), False
        is_row = header.delimiter in line or len(header.names) == 1
        for opened, closing, rest, end in pattern.findall('"' * start + line):
            text = rest.rstrip(padding)
            parts.append(end if text == marker and is_row and not opened else opened + closing + text + end)
            is_open |= bool(opened and not closing)
        yield "".join(parts)[start:]


def _read_rows_strictly(open_rows: StreamOpener, header: Header, notation: Notation) -> Iterator[list[str]]:
    """Yield the fields of each row as Latin-1, which preserves every byte."""
    check_slow_step()
    with open_rows() as stream:
        lines: Iterable[str] = io.TextIOWrapper(stream, encoding="latin-1", newline="")
        if header.is_padded or notation.null:
            lines = _normalize_lines(lines, header, notation)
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
    names = [name or f"column_{position}" for position, name in enumerate(header.names, 1)]
    excluded = find_excluded_names(names, schema, notation)
    for position, (header_name, name, values) in enumerate(zip(header.names, names, block.columns, strict=True), 1):
        if name in excluded:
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


def _remove_padding(values: pa.ChunkedArray, notation: Notation) -> pa.ChunkedArray:
    """`values` were not quoted."""
    values = pc.ascii_trim(values, " ")
    return pc.if_else(pc.is_in(values, pa.array(["", notation.null or ""])), None, values)


def _find_blank_rows(
    block: pa.Table, header: Header, row_numbers: np.ndarray, schema: TableSchema | None, notation: Notation
) -> np.ndarray | None:
    """A row without values is a spreadsheet's blank row if it would need a time; otherwise it may be all NULL."""
    if notation.empty_rows == "keep" or not all(values.null_count for values in block.columns):
        return None
    is_empty = np.logical_and.reduce([values.is_null().to_numpy() for values in block.columns])
    if schema is None or notation.empty_rows == "skip" or not is_empty.any():
        return is_empty
    if schema.time_column and any(are_names_alike(name, schema.time_column) for name in header.names):
        return is_empty
    raise make_input_error(
        f"row {row_numbers[is_empty.argmax()]} has no values, so it may be a blank row or a row of NULLs; "
        f"{describe_option('empty-rows', 'skip|keep')}"
    )


def _find_repeated_headers(
    block: pa.Table, header: Header, row_numbers: np.ndarray, notation: Notation
) -> np.ndarray | None:
    """Concatenated files repeat their header, possibly with a byte order mark, or in another spelling or order."""
    if notation.repeated_headers == "keep":
        return None
    patterns = {index: _build_name_pattern(name) for index, name in enumerate(header.names) if name}
    padding = _NAME_PADDING if len(patterns) > 1 else _SINGLE_NAME_PADDING

    def match_values(index: int, pattern: str) -> np.ndarray:
        matches = pc.match_substring_regex(block[index], f"^(?i:{padding}(?:{pattern}){padding})$")
        return matches.fill_null(False).to_numpy()

    is_header = np.ones(block.num_rows, bool)
    for index in patterns:
        is_header &= match_values(index, "|".join(patterns.values()))
        if not is_header.any():
            return None
    candidate_indices = np.flatnonzero(is_header)
    for index, pattern in patterns.items():
        is_header &= match_values(index, pattern)
    expected_names = [spell_name(header.names[index]) for index in patterns]
    for row_index in candidate_indices:
        names = [spell_name(block[index][row_index].as_py()) for index in patterns]
        # The patterns do not tell "Margin" from "Margin %".
        is_permutation = names != expected_names and sorted(names) == sorted(expected_names)
        if is_permutation or (not is_header[row_index] and len(set(names)) == len(names)):
            raise make_input_error(
                f"row {row_numbers[row_index]} has the header's names in another order; if it is a header, split "
                f"the input there, and if it is data, {describe_option('repeated-headers', 'keep')}"
            )
    if notation.repeated_headers is None and is_header.any():
        raise make_input_error(
            f"row {row_numbers[is_header.argmax()]} equals the header, so it may be a header or data; "
            f"{describe_option('repeated-headers', 'skip|keep')}"
        )
    return is_header


def _build_name_pattern(name: str) -> str:
    """Return an RE2 pattern for `name`, and for its words with any separators between them."""
    words = [word for word in re.split(_WORD_SEPARATOR, name) if word] or [name]
    return f"{re.escape(name)}|{_WORD_SEPARATOR.join(map(re.escape, words))}"
