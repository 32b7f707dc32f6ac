"""Chooses and merges cubes: exact statistics for each combination of the values of two dimensions."""

from itertools import combinations

import numpy as np
import pyarrow as pa

from draftmark.column_roles import is_identifier_name
from draftmark.model.format.rollups import EXTREMES, KIND_COUNT, NO_DIMENSION, CubeLayout, Cubes
from draftmark.model.training.rollup_dimensions import MAX_DIMENSION_SIZE, list_bucket_starts
from draftmark.model.training.row_encoding import read_times
from draftmark.model.training.summaries import Summary
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

_BUDGET_SHARES = (0.02, 0.003, 0.014)  # By kind.
_MAX_CUBE_COUNTS = (48, 16, 16)  # By kind. They bound the work per row.
_MAX_MEASURE_COUNT = 16
_MAX_NUMBER_DIMENSION_SIZE = 24
_GROUP_COLUMN_PRIORITY = 8
_SAMPLE_SIZE = 100_000


def _list_dimensions(schema: TableSchema, summary: Summary, sample: pa.RecordBatch) -> dict[str, pa.Array]:
    dimensions = {
        name: values
        for name, values in summary.dictionaries.items()
        if 1 < len(values) <= MAX_DIMENSION_SIZE and not summary.categories[name].is_truncated
    }
    for column in schema.columns:
        if column.storage_type is StorageType.BIGINT and column.name not in summary.categories:
            values, counts = sample[column.name].value_counts().flatten()
            # A value that is sampled once suggests that others are not sampled.
            if 1 < len(values) <= _MAX_NUMBER_DIMENSION_SIZE and counts.to_numpy().min() > 1:
                dimensions[column.name] = values
    if schema.time_column:
        dimensions[schema.time_column] = list_bucket_starts(read_times(sample, schema.time_column))
    return {NO_DIMENSION: pa.nulls(1, pa.int64())} | dimensions


def plan_cubes(schema: TableSchema, summary: Summary, budget_bytes: float) -> CubeLayout | None:
    """Choose the smallest cubes that fit their shares of the window's `budget_bytes`."""
    measures = [
        column
        for column in schema.columns
        if column.storage_type in (StorageType.BIGINT, StorageType.DOUBLE)
        and not (column.name in summary.categories or column.is_dropped or is_identifier_name(column.public_name))
    ]
    scales = {column.name: column.scale for column in measures[:_MAX_MEASURE_COUNT]}
    dimensions = _list_dimensions(schema, summary, summary.sample[:_SAMPLE_SIZE])
    layout = CubeLayout(dimensions, scales, tuple(name for name in scales if name in summary.nullable_columns), ())

    def rank_pair(pair: tuple[str, str]) -> tuple[bool, float]:
        priority = 1 if set(pair).isdisjoint(schema.group_columns) else _GROUP_COLUMN_PRIORITY
        return NO_DIMENSION not in pair, layout.count_cells(pair) / priority

    candidates = sorted([(NO_DIMENSION, NO_DIMENSION), *combinations(dimensions, 2)], key=rank_pair)
    all_pairs = []
    for kind in range(KIND_COUNT):
        max_cell_count = _BUDGET_SHARES[kind] * budget_bytes / (8 * layout.statistic_counts[kind])
        pairs: list[tuple[str, str]] = []
        for pair in candidates:
            if kind != EXTREMES or NO_DIMENSION in pair or schema.time_column in pair:
                extended = [other for other in pairs if not {*other} <= {*pair, NO_DIMENSION}] + [pair]
                if len(extended) <= _MAX_CUBE_COUNTS[kind] and sum(map(layout.count_cells, extended)) <= max_cell_count:
                    pairs = extended
        all_pairs.append(tuple(pairs))
    return CubeLayout(dimensions, scales, layout.nullable_measures, tuple(all_pairs)) if scales else None


@np.errstate(all="ignore")  # Queries do not use the sums that overflow.
def merge_cubes(first: Cubes, second: Cubes) -> Cubes | None:
    """Return None if the layouts differ."""
    if first.layout != second.layout:
        return None
    statistics = tuple(map(np.add, first.statistics, second.statistics))
    statistics[EXTREMES][:, 1:] = np.maximum(first.statistics[EXTREMES], second.statistics[EXTREMES])[:, 1:]
    return Cubes(first.layout, statistics, first.incomplete_dimensions | second.incomplete_dimensions)
