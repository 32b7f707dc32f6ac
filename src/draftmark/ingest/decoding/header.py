"""Finds the header and the delimiter of delimited text."""

import codecs
import csv
import re
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import NamedTuple

from draftmark.catalog.schema import TableSchema
from draftmark.ingest.decoding.limits import MAX_INPUT_COLUMNS, check_slow_step, make_input_error, quote_value
from draftmark.ingest.decoding.names import normalize_name, spell_name
from draftmark.ingest.decoding.notation import DELIMITERS, Notation, describe_option
from draftmark.ingest.decoding.timestamps import match_timestamp

SAMPLE_BYTES = 256 << 10
_SAMPLE_RECORD_COUNT = 50
_NUMBER_PATTERN = re.compile(r"[-+]?\d*[.,]\d+|(?!(19|20)\d\d$)-?\d+")  # A year can be a name or a title.
_NO_TITLE_PATTERN = re.compile(r'"?sep=.?"?|[\s,;|"]*')
_LABEL_PATTERN = re.compile(r":( |$)")
_HEADER_ADVICE = describe_option("header-line", "NUMBER")


@dataclass(frozen=True)
class Header:
    names: list[str]
    delimiter: str
    end_offset: int
    has_quotes: bool
    is_padded: bool = False  # Spaces surround the delimiters, so they are not part of the values.


class _Record(NamedTuple):
    """The stripped fields of the lines from `start` to before `stop`. A quoted field can span lines."""

    fields: list[str]
    start: int
    stop: int

    @property
    def filled_count(self) -> int:
        return len(self.fields) - self.fields.count("")

    @property
    def is_labelled(self) -> bool:
        return bool(_LABEL_PATTERN.search(self.fields[0]))


def find_header(sample: bytes, schema: TableSchema | None, notation: Notation) -> Header:
    """Find the header in the first SAMPLE_BYTES of the input, and record its line and delimiter in `notation`."""
    if sample.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in sample[:4]:
        raise make_input_error("the input is not UTF-8 text; save it as UTF-8, or pass --encoding to draftmark load")
    if schema is not None and (header := _match_exact_header(sample, schema, notation)):
        return header
    check_slow_step()
    raw_lines = sample.splitlines(keepends=True)
    lines = [line.decode("utf-8-sig", "replace") for line in raw_lines]
    readings = {
        name: _split_records(lines, (notation.header_line or 1) - 1, DELIMITERS[name], notation)
        for name in ([notation.delimiter] if notation.delimiter else [notation.single_column_delimiter, *DELIMITERS])
    }
    if not any(record.filled_count for records in readings.values() for record in records):
        raise make_input_error(f"the CSV input is empty from line {notation.header_line or 1}; expected a header row")
    choices = {name: _choose_header(records, schema, notation) for name, records in readings.items()}
    delimiter_name = max(choices, key=lambda name: choices[name][0])
    records, (score, index) = readings[delimiter_name], choices[delimiter_name]
    record, delimiter = records[index], DELIMITERS[delimiter_name]
    if score == 0 and schema is not None:
        raise make_input_error(
            f'no header row names a column of table "{schema.name}" '
            f"({', '.join(column.name for column in schema.columns)}); "
            f"line {record.start + 1} is {quote_value(lines[record.start].strip())}"
        )
    if not 0 < len(record.fields) <= MAX_INPUT_COLUMNS:
        raise make_input_error(f"the header on line {record.start + 1} must have 1 to {MAX_INPUT_COLUMNS} columns")
    if schema is None:
        _check_delimiter(readings, record.start)
    if notation.header_line is None:
        _check_titles(lines, records, index, schema)
        for name in filter(_is_data_value, record.fields if schema is None else ()):
            raise make_input_error(
                f"{quote_value(name)} is not a column name; the file needs a header row, or {_HEADER_ADVICE}"
            )
    if titles := [text for line in lines[: record.start] if not _NO_TITLE_PATTERN.fullmatch(text := line.strip())]:
        notation.omissions.add(f"the title above line {record.start + 1}, {quote_value(' '.join(titles))}")
    notation.delimiter, notation.header_line = delimiter_name, record.start + 1
    unquoted_text = re.sub('"[^"]*"', '""', "".join(lines[record.start : record.stop]))
    is_padded = f"{delimiter} " in unquoted_text or f" {delimiter}" in unquoted_text
    return Header(record.fields, delimiter, sum(map(len, raw_lines[: record.stop])), '"' in unquoted_text, is_padded)


def _match_exact_header(sample: bytes, schema: TableSchema, notation: Notation) -> Header | None:
    """A program's header needs no search, which would take most of the time for a small batch."""
    line = next(iter(sample[: sample.find(b"\n") + 1].splitlines(keepends=True)), b"")
    names = line.decode(errors="replace").rstrip("\r\n").replace('"', "").split(",")
    is_default = (notation.delimiter or notation.single_column_delimiter, notation.header_line or 1) == ("comma", 1)
    if is_default and sorted(names) == sorted(column.name for column in schema.columns):
        return Header(names, ",", len(line), b'"' in line)
    return None


def _split_records(lines: list[str], start: int, delimiter: str, notation: Notation) -> list[_Record]:
    reader = csv.reader(lines[start:], delimiter=delimiter, skipinitialspace=True, quotechar=notation.quote_character)
    records: list[_Record] = []
    with suppress(csv.Error):  # An oversized field, which may be the effect of a wrong delimiter.
        for fields in islice(reader, _SAMPLE_RECORD_COUNT):
            record_start = records[-1].stop if records else start
            records.append(_Record([field.strip() for field in fields], record_start, start + reader.line_num))
    return records


def _choose_header(records: list[_Record], schema: TableSchema | None, notation: Notation) -> tuple[float, int]:
    """Return the score and the index of the first record with the highest score."""
    candidates = records[:1] if notation.header_line else records
    widths = Counter(len(record.fields) for record in records if record.filled_count)
    if not widths:
        return -1, 0
    if schema is not None:
        forms = (normalize_name, spell_name)
        expected_names = {form(column.name) for column in schema.columns for form in forms} - {""}
        scores = [
            max(len(expected_names.intersection(map(form, record.fields[:MAX_INPUT_COLUMNS]))) for form in forms)
            for record in candidates
        ]
        return max(scores), scores.index(max(scores))
    # Without a table, the header is the first record of the usual width in which most fields are filled.
    width = max(widths, key=lambda candidate: (widths[candidate] * min(candidate, 3), candidate))
    width = len(records[0].fields) if notation.header_line else width
    used_width = max(record.filled_count for record in records if len(record.fields) == width)
    indices = (
        index
        for index, record in enumerate(candidates)
        if len(record.fields) == width
        and record.filled_count
        and 2 * (record.filled_count + (not record.fields[0])) > used_width  # Row labels have no name.
    )
    return (width > 1) + widths[width] / len(records) + width * 1e-6, next(indices, 0)


def _check_delimiter(readings: dict[str, list[_Record]], header_start: int) -> None:
    """Refuse a sample that each of two delimiters divides into a table."""
    names = []
    for name, records in readings.items():
        table = [record.fields for record in records if record.start >= header_start and record.filled_count]
        widths = set(map(len, table))
        if len(widths) == 1 and widths != {1} and '"' not in "".join(table[0]):
            names.append(name)
    if len(names) > 1:
        raise make_input_error(f"the delimiter is ambiguous; {describe_option('delimiter', '|'.join(names))}")


def _is_data_value(field: str) -> bool:
    return bool(match_timestamp(field) or _NUMBER_PATTERN.fullmatch(field))


def _is_list_of_names(text: str, column_names: set[str]) -> bool:
    """Return whether most fields of `text`, under any delimiter, are among the normalized `column_names`."""
    names = list(filter(None, map(normalize_name, re.split("[,;|\t]", text, maxsplit=MAX_INPUT_COLUMNS))))
    return 2 * sum(name in column_names for name in names) > len(names)


def _classify_fields(record: _Record) -> tuple[str, ...]:
    return tuple(
        field and ("time" if match_timestamp(field) else "number" if _NUMBER_PATTERN.fullmatch(field) else "text")
        for field in record.fields[:MAX_INPUT_COLUMNS]
    )


def _fits_columns(kinds: tuple[str, ...], row_kinds: tuple[str, ...]) -> bool:
    """Return whether `kinds` is a subsequence of `row_kinds`. An empty field fits any other."""
    remaining = iter(row_kinds)
    return all(any(not kind or other in (kind, "") for other in remaining) for kind in kinds)


def _are_leading_columns(records: list[_Record], rows: list[_Record]) -> bool:
    """Return whether `records` are like the first columns of `rows`, as if the other columns were added later."""
    kinds = set(map(_classify_fields, records))
    if len(kinds) != 1 or sum(record.filled_count for record in records) < 2:
        return False
    (record_kinds,) = kinds
    first_values = {row.fields[0] for row in rows}
    has_known_values = 2 * sum(record.fields[0] in first_values for record in records) > len(records)
    is_table = len(records) > 1 and records[0].filled_count > 1
    return (has_known_values or is_table) and any(
        _fits_columns(record_kinds, _classify_fields(row)[: len(record_kinds)]) for row in rows
    )


def _check_titles(lines: list[str], records: list[_Record], header_index: int, schema: TableSchema | None) -> None:
    """Refuse a record above the header that may be data or another header, as in concatenated files."""
    header, is_header_known = records[header_index], schema is not None
    column_names = set(
        map(normalize_name, [*header.fields, *(item.name for item in (schema.columns if schema else ()))])
    )
    is_header_evident = is_header_known or _has_name_above_numbers(header, records[header_index + 1 :])
    rows = [record for record in records[header_index + 1 :] if record.filled_count]
    filled_records = [record for record in records[:header_index] if record.filled_count]
    row_kinds = set(map(_classify_fields, rows)) if filled_records else set()
    has_rows_above = _are_leading_columns(filled_records, rows)
    for index, record in enumerate(records[:header_index]):
        text = "".join(lines[record.start : record.stop]).strip()
        if not record.filled_count or re.fullmatch('"?sep=.?"?', text):
            continue
        is_narrower = len(record.fields) < len(header.fields)
        may_be_rows = not record.is_labelled and (
            has_rows_above or (record is not filled_records[-1] and _is_list_of_names(text, column_names))
        )
        has_row_values = (
            not record.is_labelled
            and any(map(_is_data_value, record.fields))
            and (not rows or any(map(partial(_fits_columns, _classify_fields(record)), row_kinds)))
        )
        if text.startswith("# ") or (text.startswith("#") and is_narrower):
            is_title = True
        elif record.filled_count >= header.filled_count or _is_data_value(record.fields[0]) or may_be_rows:
            is_title = False
        elif is_header_known and is_narrower and not has_row_values:
            is_title = True
        elif all(below.filled_count for below in records[index:header_index]):
            is_title = record.filled_count == 1 and is_header_evident
        else:
            is_title = record.filled_count <= 2  # Above a blank line, a label and a value are a title too.
        if not is_title:
            raise make_input_error(
                f"line {record.start + 1}, {quote_value(text)}, may be data or column names but is above the header "
                f"on line {header.start + 1}; {_HEADER_ADVICE}"
            )


def _has_name_above_numbers(header: _Record, records: list[_Record]) -> bool:
    rows = [record.fields for record in records if len(record.fields) == len(header.fields)]
    has_digit = re.compile(r"\d").search
    return any(
        name and not has_digit(name) and any(values) and all(map(has_digit, filter(None, values)))
        for name, *values in zip(header.fields, *rows, strict=True)
    )
