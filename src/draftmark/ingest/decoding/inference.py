"""Inference of a table definition from every row of some files."""

import dataclasses
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_roles import is_identifier_name
from draftmark.catalog.column_types import MAX_NUMERIC_PRECISION, ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.ingest.decoding.blocks import NumberedRows, TextKind, get_text_kind
from draftmark.ingest.decoding.columns import combine_simple_chunks
from draftmark.ingest.decoding.group_columns import (
    MAX_CARDINALITY,
    CategorySample,
    GroupColumnCandidate,
    choose_group_columns,
    convert_to_bytes,
)
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.names import match_columns, normalize_name, spell_name
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.null_markers import replace_null_marker
from draftmark.ingest.decoding.text_evidence import DOUBLE_DIGIT_COUNT, TextEvidence, infer_decimal_mark
from draftmark.ingest.decoding.texts import STRING_TYPES, decode_utf8
from draftmark.ingest.decoding.timestamps import UNIT_EXPONENTS
from draftmark.ingest.decoding.values import InvalidValueError, try_cast

_MAX_UNUSED_SCALE = 6
_EPOCH_RANGE_US = (631_152_000_000_000, 4_102_444_800_000_000)  # The years 1990 to 2099.
_INTEGER_TYPES = {16: ColumnType.SMALLINT, 32: ColumnType.INTEGER, 64: ColumnType.BIGINT}  # By bit count.
_EXACT_TYPES = {*_INTEGER_TYPES.values(), ColumnType.NUMERIC}
_NUMBER_TYPES = {*_EXACT_TYPES, ColumnType.REAL, ColumnType.DOUBLE}


@dataclass
class _DecimalEvidence:
    """The digits before and after the point that a column's decimal types declare, and that its values use."""

    declared_digit_count: int = 0
    declared_scale: int = 0
    max_integer: int = 0
    used_scale: int = 0

    def add_values(self, values: pa.Array) -> None:
        self.declared_digit_count = max(self.declared_digit_count, values.type.precision - values.type.scale)
        self.declared_scale = max(self.declared_scale, values.type.scale)
        values = values.cast(pa.decimal256(values.type.precision, values.type.scale))
        self.max_integer = max(self.max_integer, int(pc.max(pc.abs(values)).as_py() or 0))
        while self.used_scale < values.type.scale and try_cast(values, pa.decimal256(76, self.used_scale)) is None:
            self.used_scale += 1

    def choose_column(self, name: str, has_integers: bool) -> Column:
        """Keep the declared type if a column can have it. Otherwise keep every digit that is used."""
        precision, scale = self.declared_digit_count + self.declared_scale, self.declared_scale
        if precision > MAX_NUMERIC_PRECISION or has_integers:
            if scale == 0 and self.max_integer < 2**63:
                return Column(name, ColumnType.BIGINT)
            precision = MAX_NUMERIC_PRECISION
            max_scale = precision - len(str(self.max_integer).lstrip("0"))
            if self.used_scale > max_scale:
                return Column(name, ColumnType.TEXT)
            scale = max(self.used_scale, min(scale, max_scale, _MAX_UNUSED_SCALE))
        return Column(name, ColumnType.NUMERIC, precision=precision, scale=scale)


@dataclass
class _ColumnEvidence:
    input_name: str
    value_count: int = 0
    declared_types: set[ColumnType] = field(default_factory=set)
    has_time_zone: bool = False
    decimals: _DecimalEvidence = field(default_factory=_DecimalEvidence)
    texts: TextEvidence = field(default_factory=TextEvidence)
    distinct_values: set[bytes | None] = field(default_factory=set)

    def count_values(self, values: pa.Array) -> bool:
        """Return whether the column can still become a group column."""
        self.value_count += len(values) - values.null_count
        is_dictionary = pa.types.is_dictionary(values.type)
        value_type = values.type.value_type if is_dictionary else values.type
        is_identifier = pa.types.is_integer(value_type) and is_identifier_name(self.input_name)
        if not (is_identifier or value_type in STRING_TYPES) or len(self.distinct_values) >= MAX_CARDINALITY:
            return False
        distinct = values.dictionary.take(pc.unique(values.indices)) if is_dictionary else pc.unique(values)
        self.distinct_values.update(convert_to_bytes(distinct.drop_null()))
        return True

    def add_typed_values(self, values: pa.Array) -> None:
        values = values.dictionary if pa.types.is_dictionary(values.type) else values
        data_type, column_type = values.type, ColumnType.TEXT
        if pa.types.is_null(data_type):
            return
        if pa.types.is_boolean(data_type):
            column_type = ColumnType.BOOLEAN
        elif pa.types.is_integer(data_type) and try_cast(values, pa.int64()) is not None:
            bit_count = data_type.bit_width * (1 + pa.types.is_unsigned_integer(data_type))
            column_type = _INTEGER_TYPES[min(max(bit_count, 16), 64)]
        elif pa.types.is_floating(data_type):
            column_type = ColumnType.DOUBLE if data_type == pa.float64() else ColumnType.REAL
        elif pa.types.is_decimal(data_type):
            column_type = ColumnType.NUMERIC
            self.decimals.add_values(values)
        elif pa.types.is_date(data_type):
            column_type = ColumnType.DATE
        elif pa.types.is_timestamp(data_type):
            column_type = ColumnType.TIMESTAMP
            self.has_time_zone |= data_type.tz is not None
        if column_type in _NUMBER_TYPES and values.null_count < len(values):
            self.texts.add_bounds(values)
        self.declared_types.add(column_type)

    def choose_column(self, name: str) -> Column:
        """Return the narrowest type that holds the values of every file."""
        implied = self.texts.choose_type()
        types = self.declared_types | ({implied} if implied else set()) or {ColumnType.TEXT}
        if ColumnType.TIMESTAMP in types and types <= {ColumnType.DATE, ColumnType.TIMESTAMP}:
            return Column(name, ColumnType.TIMESTAMP, self.has_time_zone or self.texts.has_time_zones)
        if ColumnType.NUMERIC in types and types <= _EXACT_TYPES:
            return self.decimals.choose_column(name, has_integers=len(types) > 1)
        if types <= _EXACT_TYPES:
            return Column(name, max(types, key=list(_INTEGER_TYPES.values()).index))
        if types <= _NUMBER_TYPES and types != {ColumnType.REAL}:
            has_long_decimals = len(str(self.decimals.max_integer)) + self.decimals.used_scale > DOUBLE_DIGIT_COUNT
            if self.texts.inexact_number or has_long_decimals:
                raise make_input_error(
                    f'column "{name}": a double would lose digits of {self.texts.inexact_number or "a decimal"}; '
                    f"pass --column-type {name}=TYPE with BIGINT, NUMERIC(p, s), TEXT or DOUBLE"
                )
            return Column(name, ColumnType.DOUBLE)
        return Column(name, types.pop() if len(types) == 1 else ColumnType.TEXT)


class SchemaInference:
    def __init__(self, declared_columns: Iterable[Column] = (), epoch_unit: str | None = None) -> None:
        """`declared_columns` replace the inferred types of the columns that they name."""
        self._declared_columns = list(declared_columns)
        self._epoch_unit = epoch_unit
        self._evidence: dict[str, _ColumnEvidence] = {}  # By spelled name.
        self._row_count = 0
        self._sample = CategorySample()

    def add_file(self, blocks: Iterable[NumberedRows], notation: Notation) -> None:
        decimal = notation.decimal
        for rows, _ in blocks:
            # Validation determines the decimal mark again, from the columns that turn out to be numbers.
            block_notation = dataclasses.replace(notation, decimal=decimal)
            self._add_block(rows, block_notation)
            decimal = block_notation.decimal

    def _add_block(self, rows: pa.Table, notation: Notation) -> None:
        self._row_count += rows.num_rows
        texts, kinds, categories = {}, {}, {}
        for input_field, column in zip(rows.schema, rows.columns, strict=True):
            name, values = spell_name(input_field.name), combine_simple_chunks(column)
            evidence = self._evidence.setdefault(name, _ColumnEvidence(input_field.name))
            if (kind := get_text_kind(input_field)) is None:
                if values.type != pa.string():
                    values = replace_null_marker(values, notation.null)
                evidence.add_typed_values(values)
            else:
                with suppress(InvalidValueError):  # Validation refuses invalid UTF-8 and names the row.
                    values = replace_null_marker(decode_utf8(values), notation.null)
                    texts[name], kinds[name] = values.drop_null(), kind
            if evidence.count_values(values):
                categories[name] = values
        self._sample.add_rows(categories, rows.num_rows)
        if notation.decimal is None:
            declared_names = {spell_name(column.name) for column in self._declared_columns}
            names = [name for name in texts if name not in declared_names and kinds[name] is TextKind.UNTYPED]
            infer_decimal_mark({name: texts[name] for name in names}, notation)
        for name, values in texts.items():
            if len(values):
                column_notation = notation if kinds[name] is TextKind.UNTYPED else Notation(decimal="point")
                self._evidence[name].texts.add_values(values, kinds[name], column_notation)

    def build_schema(self, table_name: str) -> TableSchema:
        """The time column is the first timestamp column without NULLs, or else the first such date column."""
        if not self._evidence or self._row_count == 0:
            raise make_input_error("the input has no rows from which to infer a table")
        evidence = self._name_columns()
        columns = self._choose_columns(table_name, evidence)
        time_names = (
            item.name
            for time_type in (ColumnType.TIMESTAMP, ColumnType.DATE)
            for item in columns
            if item.type is time_type
            and evidence[item.name].value_count == self._row_count
            and not evidence[item.name].texts.has_missing_values
        )
        candidates = [self._create_candidate(column, evidence[column.name]) for column in columns]
        group_columns = choose_group_columns(candidates, self._row_count)
        return TableSchema(table_name, columns, time_column=next(time_names, None), group_columns=group_columns)

    def _create_candidate(self, column: Column, evidence: _ColumnEvidence) -> GroupColumnCandidate:
        is_category = column.type is ColumnType.TEXT or is_identifier_name(evidence.input_name)
        hashes = self._sample.get_hashes(spell_name(evidence.input_name))
        return GroupColumnCandidate(column, len(evidence.distinct_values) * is_category, hashes)

    def _name_columns(self) -> dict[str, _ColumnEvidence]:
        """Spell out the symbols of a name only if it would otherwise be empty or that of another column."""
        names = {name: normalize_name(item.input_name) for name, item in self._evidence.items()}
        counts = Counter(["", *names.values()])
        return {names[name] if counts[names[name]] == 1 else name: item for name, item in self._evidence.items()}

    def _choose_columns(self, table_name: str, evidence: Mapping[str, _ColumnEvidence]) -> tuple[Column, ...]:
        untyped_schema = TableSchema(table_name, tuple(Column(name, ColumnType.TEXT) for name in evidence))
        names = match_columns(untyped_schema, [column.name for column in self._declared_columns])
        declared = dict(zip(names, self._declared_columns, strict=True))
        columns = {
            name: msgspec.structs.replace(declared[name], name=name) if name in declared else item.choose_column(name)
            for name, item in evidence.items()
        }
        if self._epoch_unit and not any(item.storage_type is StorageType.TIMESTAMP for item in declared.values()):
            low, high = (bound // 10 ** UNIT_EXPONENTS[self._epoch_unit] for bound in _EPOCH_RANGE_US)
            names = [
                name
                for name, item in evidence.items()
                if name not in declared
                and columns[name].type in _NUMBER_TYPES
                and low <= item.texts.bounds[0] <= item.texts.bounds[1] < high
            ]
            if len(names) != 1:
                raise make_input_error(
                    f"{len(names)} columns have only times from 1990 to 2099 with --epoch-unit {self._epoch_unit}; "
                    "pass --column-type NAME=TIMESTAMPTZ for each column of times"
                )
            columns[names[0]] = Column(names[0], ColumnType.TIMESTAMP, has_time_zone=True)
        return tuple(columns.values())
