"""Inference of a table definition from every row of some files."""

import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.column_types import ColumnType
from draftmark.ingest.decoding.columns import normalize_name
from draftmark.ingest.decoding.limits import make_input_error, quote_value
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.numbers import NUMBER_PATTERNS, detect_decimal_mark
from draftmark.ingest.decoding.texts import STRING_TYPES, decode_utf8
from draftmark.ingest.decoding.timestamps import match_timestamp
from draftmark.ingest.decoding.values import InvalidValueError, trim_values
from draftmark.schema import Column, TableSchema

_SAMPLE_SIZE = 1_000
_MAX_COUNTED_VALUES = 100_000
_MIN_GROUP_CARDINALITY = 32
_NUMBER_PATTERN = "|".join(NUMBER_PATTERNS.values())
_AMOUNT_PATTERN = r"^[-(]?[$€£¥]? ?-?[\d.,]*\d ?[$€£¥%)]?$"
_FRACTION_PATTERNS = {"point": "[.eE]", "comma": "[,eE]", None: "[.,eE]"}
_DOTTED_DATE_PATTERN = r"^\d+\.\d{1,2}\.\d"
# Versions and IP addresses, unless they are also numbers with digit groups or dates with two-digit years.
_VERSION_PATTERN = r"^(\d{1,3}\.\d{1,3}\.\d{1,3}|\d+(\.\d+){3,})$"
_DAY, _MONTH = r"(0?[1-9]|[12]\d|3[01])", r"(0?[1-9]|1[0-2])"
_SHORT_DATE_PATTERN = rf"^({_DAY}\.{_MONTH}|{_MONTH}\.{_DAY})\.\d\d$"
_VERSION_WEIGHT = 10  # Most versions in a column can look like dates, as 1.2.10 does.
_MISSING_PATTERN = r"(?i)^(#?n/?a|null|none|[-+]?nan|[-+]?inf|[-+]?infinity|\\N|-)$"
# Leading zeros or more digits than BIGINT holds mark an identifier, such as a postal code.
_IDENTIFIER_PATTERN = r"^ *(0\d+|9[3-9]\d{17}|\d{20,}) *$"


def _map_arrow_type(data_type: pa.DataType) -> ColumnType | None:
    if pa.types.is_boolean(data_type):
        return ColumnType.TEXT
    if pa.types.is_integer(data_type) or (pa.types.is_decimal(data_type) and data_type.scale <= 0):
        return ColumnType.BIGINT
    if pa.types.is_floating(data_type) or pa.types.is_decimal(data_type):
        return ColumnType.DOUBLE
    if pa.types.is_timestamp(data_type) or pa.types.is_date(data_type):
        return ColumnType.TIMESTAMP
    return None


@dataclass
class _ColumnEvidence:
    """Value counts by apparent type. The majority decides, so that one bad value is refused and not made TEXT."""

    counts: dict[ColumnType, int] = field(default_factory=lambda: dict.fromkeys(ColumnType, 0))
    has_nulls: bool = False
    has_identifiers: bool = False
    distinct_values: set[object] = field(default_factory=set)

    def add_values(self, name: str, values: pa.Array, is_typed: bool, decimal: str | None) -> None:
        self.has_nulls |= values.null_count > 0
        values = values.drop_null()
        if pa.types.is_dictionary(values.type):
            values = values.dictionary_decode()
        if values.type in STRING_TYPES:
            if len(self.distinct_values) < _MAX_COUNTED_VALUES:
                self.distinct_values.update(pc.unique(values).cast(pa.binary()).to_pylist())
            try:
                self._add_strings(decode_utf8(values), is_typed, decimal)
            except InvalidValueError:
                self.counts[ColumnType.TEXT] += len(values)  # Validation refuses it and names the row.
        elif column_type := _map_arrow_type(values.type):
            self.counts[column_type] += max(len(values), 1)  # The declared type also decides for a column of NULLs.
        elif len(values):
            raise make_input_error(f'column "{name}" has the unsupported type {values.type}')

    def _add_strings(self, values: pa.Array, is_typed: bool, decimal: str | None) -> None:
        """A sample decides between the types, and every value between BIGINT, DOUBLE and identifier."""
        step = max(1, len(values) // _SAMPLE_SIZE)
        sample = trim_values(values[::step]).drop_null()
        sample = sample.filter(pc.invert(pc.match_substring_regex(sample, _MISSING_PATTERN)))
        is_version = pc.and_not(
            pc.match_substring_regex(sample, _VERSION_PATTERN),
            pc.match_substring_regex(sample, f"{_NUMBER_PATTERN}|{_SHORT_DATE_PATTERN}"),
        )
        self.counts[ColumnType.TEXT] += _VERSION_WEIGHT * step * is_version.true_count
        sample = sample.filter(pc.invert(is_version))
        is_number = pc.match_substring_regex(sample, f"{_NUMBER_PATTERN}|{_AMOUNT_PATTERN}")
        is_number = pc.and_not(is_number, pc.match_substring_regex(sample, _DOTTED_DATE_PATTERN))
        if is_number.true_count and not is_typed:
            self.has_identifiers |= pc.match_substring_regex(values, _IDENTIFIER_PATTERN).true_count > 0
            has_fraction = (
                self.counts[ColumnType.DOUBLE]
                or pc.match_substring_regex(values, _FRACTION_PATTERNS[decimal]).true_count
            )
            self.counts[ColumnType.DOUBLE if has_fraction else ColumnType.BIGINT] += step * is_number.true_count
            sample = sample.filter(pc.invert(is_number))
        timestamp_count = sum(1 for text in sample.to_pylist() if not text.isdigit() and match_timestamp(text))
        self.counts[ColumnType.TIMESTAMP] += step * timestamp_count
        self.counts[ColumnType.TEXT] += step * (len(sample) - timestamp_count)

    def choose_type(self) -> ColumnType:
        number_count = self.counts[ColumnType.BIGINT] + self.counts[ColumnType.DOUBLE]
        if self.counts[ColumnType.TIMESTAMP] > max(number_count, self.counts[ColumnType.TEXT]):
            return ColumnType.TIMESTAMP
        if number_count <= self.counts[ColumnType.TEXT] or self.has_identifiers:
            return ColumnType.TEXT
        return ColumnType.DOUBLE if self.counts[ColumnType.DOUBLE] else ColumnType.BIGINT


def infer_schema(table_name: str, blocks: Iterable[tuple[pa.Table, bool]]) -> TableSchema:
    """Infer a table from (unconverted rows, whether their format has number types) pairs.

    The first timestamp column without NULLs is the time column. The two text columns with the most distinct values
    are the group columns, provided that their values repeat.
    """
    evidence: dict[str, _ColumnEvidence] = {}
    row_count = 0
    for rows, is_typed in blocks:
        row_count += rows.num_rows
        notation = Notation()
        if not is_typed:
            with suppress(InvalidValueError):
                sample = rows.slice(0, _SAMPLE_SIZE)
                detect_decimal_mark((decode_utf8(values.combine_chunks()) for values in sample.columns), notation)
        for input_name, values in zip(rows.column_names, rows.columns, strict=True):
            if match_timestamp(input_name) or re.fullmatch(r"[-+]?\d*[.,]\d+|\W*|(?!(19|20)\d\d$)-?\d+", input_name):
                raise make_input_error(f"{quote_value(input_name)} is not a column name; the file needs a header row")
            name = normalize_name(input_name)
            evidence.setdefault(name, _ColumnEvidence()).add_values(
                name, values.combine_chunks(), is_typed, notation.decimal
            )
    if not evidence or (row_count == 0):
        raise make_input_error("the input has no rows from which to infer a table")
    columns = tuple(Column(name, item.choose_type()) for name, item in evidence.items())
    time_names = [
        item.name for item in columns if item.type is ColumnType.TIMESTAMP and not evidence[item.name].has_nulls
    ]
    cardinalities = {
        item.name: len(evidence[item.name].distinct_values) for item in columns if item.type is ColumnType.TEXT
    }
    max_cardinality = min(row_count // 2, _MAX_COUNTED_VALUES - 1)
    group_names = [name for name, count in cardinalities.items() if _MIN_GROUP_CARDINALITY <= count <= max_cardinality]
    group_names.sort(key=lambda name: -cardinalities[name])
    return TableSchema(
        table_name, columns, time_column=next(iter(time_names), None), group_columns=tuple(group_names[:2])
    )
