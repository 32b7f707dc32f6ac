"""The controls that a table's models gain from its workload. See journal/learned-controls.md.

A learned measure is a column that only the models have: the fitter computes it from each row. A second column marks
the rows as defined, so a synopsis itself shows whether the measure has a right value for every row.
"""

from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import LEARNED_NAME_PREFIX, Column, TableSchema
from draftmark.errors import DraftmarkError
from draftmark.model.synopsis.parts import Synopsis
from draftmark.scan.predicates import collect_columns, match_rows
from draftmark.sql.aggregation import Predicate, RowExpression
from draftmark.sql.evaluation.row_expressions import collect_expression_columns, evaluate_rows
from draftmark.sql.expressions import FLOAT_TYPES

_MARKER_SUFFIX = "?"
_DEFINED, _UNDEFINED = 0, 1
_MAX_CHUNK_ROW_COUNT = 1 << 17


class LearnedMeasure(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """`operand`, or without one the integer 1, in the rows that pass `filter`. It is NULL in the others."""

    filter: Predicate
    operand: RowExpression | None = None

    def collect_columns(self) -> set[str]:
        return collect_columns(self.filter) | (collect_expression_columns(self.operand) if self.operand else set())


class LearnedSet(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The stratum set of the sorted `columns`. All its strata get sums in fine time buckets, in deltas too."""

    columns: tuple[str, ...]

    def collect_columns(self) -> set[str]:
        return set(self.columns)


Control = LearnedMeasure | LearnedSet


def create_column(measure: LearnedMeasure) -> Column:
    name = LEARNED_NAME_PREFIX + xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(measure))
    is_float = measure.operand is not None and measure.operand.type in FLOAT_TYPES
    return Column(name, ColumnType.DOUBLE if is_float else ColumnType.BIGINT)


def list_measures(controls: Iterable[Control]) -> tuple[LearnedMeasure, ...]:
    return tuple([each for each in controls if isinstance(each, LearnedMeasure)])


def list_set_columns(controls: Iterable[Control]) -> tuple[tuple[str, ...], ...]:
    return tuple([each.columns for each in controls if isinstance(each, LearnedSet)])


def add_learned_columns(schema: TableSchema, measures: Sequence[LearnedMeasure]) -> TableSchema:
    """They come first, so that ADD COLUMN still only appends. The result must never reach the storage."""
    if not measures:
        return schema
    columns = list(map(create_column, measures))
    # The models neither sum nor bin a dropped column.
    markers = [Column(each.name + _MARKER_SUFFIX, ColumnType.BIGINT, is_dropped=True) for each in columns]
    return replace(schema, columns=(*columns, *markers, *schema.columns))


def copy_learned_columns(schema: TableSchema, fitted: TableSchema) -> TableSchema:
    """Return `schema` with the learned columns of `fitted`, the schema of a synopsis."""
    columns = [each for each in fitted.columns if each.name.startswith(LEARNED_NAME_PREFIX)]
    return replace(schema, columns=(*columns, *schema.columns)) if columns else schema


def _compute_values(measure: LearnedMeasure, rows: pa.Table, value_type: pa.DataType) -> pa.Array | None:
    """Return None if a query of `measure` would fail on `rows`, or if a value does not fit `value_type`."""
    if not measure.collect_columns().issubset(rows.column_names):  # A rebuild of the coordinator has lost a column.
        return None
    try:
        is_match = match_rows(measure.filter, rows)
        if measure.operand is None:
            return pa.array(np.ones(len(rows), np.int64), mask=~is_match)
        values = evaluate_rows(measure.operand, rows, is_match).cast(value_type)
    except (DraftmarkError, pa.ArrowInvalid):
        return None
    return values if len(values) == len(rows) else values.take(pa.array(is_match.cumsum() - 1, mask=~is_match))


def add_learned_values(measures: Sequence[LearnedMeasure], chunks: Iterable[pa.Table]) -> Iterator[pa.Table]:
    """Yield the rows of `chunks` with the columns of `add_learned_columns`."""
    for chunk in chunks:
        for start in range(0, len(chunk), _MAX_CHUNK_ROW_COUNT):
            rows = chunk.slice(start, _MAX_CHUNK_ROW_COUNT).combine_chunks()
            for measure in measures:
                column = create_column(measure)
                values = _compute_values(measure, rows, column.arrow_type)
                markers = np.full(len(rows), _UNDEFINED if values is None else _DEFINED)
                values = pa.nulls(len(rows), column.arrow_type) if values is None else values
                rows = rows.append_column(column.name, values).append_column(column.name + _MARKER_SUFFIX, [markers])
            yield rows


def is_defined(synopsis: Synopsis, name: str) -> bool:
    """Return whether the learned column `name` is right in the grids and in the sample.

    A subtraction never lowers a marker's maximum. In a window, that is of the grids' rows, while `min_magnitude` is of
    the deltas that gave the sample, and infinite only if all their markers are 0.
    """
    if (summary := synopsis.summaries.get(name + _MARKER_SUFFIX)) is None:
        return False
    is_defined_in_sample = summary.min_magnitude == np.inf
    return is_defined_in_sample and summary.row_counts[1] == synopsis.row_count and summary.maximums[1] == _DEFINED
