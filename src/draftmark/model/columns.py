"""The per-column summaries that every model carries."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from operator import itemgetter

import msgspec
import numpy as np

from draftmark.model.integer_values import Extent, merge_extents
from draftmark.schema import Column, TableSchema
from draftmark.storage_types import StorageType

_MIN_TEXT_LIMIT, _MAX_TEXT_LENGTH = (
    254,
    1_000_000,
)  # More values than the first are listed only within this total length.
MAX_TEXT_CARDINALITY = 65_536
NULL_VALUE = -np.inf
LOWEST_NUMBER = float(np.finfo(np.float64).min)
UNLISTED_TEXT = "\0unlisted"  # In a truncated dictionary, it stands for all the rare values.


class ColumnSummary(msgspec.Struct, frozen=True):
    """Exact facts about one column. `minimum` exceeds `maximum` if it holds no number.

    `text_counts` lists a text column's values, most frequent first; a value's position is its code in the matrix.
    If it has UNLISTED_TEXT, it still lists the value of every point, but its counts are lower bounds. It is None for
    numbers, group columns and identifiers, past MAX_TEXT_CARDINALITY, and in windows.

    `extents` cover the values of a BIGINT or TIMESTAMP column, and have its exact extremes. The column `is_rounded` if
    reading it as float64 changes a value.
    """

    name: str
    type: StorageType
    null_count: int
    minimum: float = np.inf
    maximum: float = -np.inf
    text_counts: dict[str, int] | None = None
    extents: tuple[Extent, ...] = ()
    is_rounded: bool = False


def limit_text_counts(counts: Mapping[str, int]) -> dict[str, int] | None:
    if len(counts) > MAX_TEXT_CARDINALITY or (
        len(counts) > _MIN_TEXT_LIMIT and sum(map(len, counts)) > _MAX_TEXT_LENGTH
    ):
        return None
    return dict(sorted(counts.items(), key=itemgetter(1), reverse=True))


def get_summary(summaries: Sequence[ColumnSummary], index: int, column: Column, row_count: int) -> ColumnSummary:
    """Return the summary of a column, which is all NULL if it was added after `summaries` were taken."""
    if index < len(summaries):
        return summaries[index]
    return ColumnSummary(
        column.name, column.storage_type, row_count, text_counts={} if column.storage_type is StorageType.TEXT else None
    )


def merge_summaries(
    schema: TableSchema, parts: Sequence[tuple[Sequence[ColumnSummary], int]], lists_texts: bool = False
) -> list[ColumnSummary]:
    """Merge (summaries, row count) pairs. The result has `text_counts` only if it `lists_texts`."""
    merged = []
    for index, column in enumerate(schema.columns):
        members = [get_summary(summaries, index, column, row_count) for summaries, row_count in parts]
        text_counts = None
        is_listed = column.storage_type is StorageType.TEXT and column.name not in schema.group_columns
        if lists_texts and is_listed and all(member.text_counts is not None for member in members):
            counts: Counter[str] = Counter()
            for member in members:
                counts.update(member.text_counts)
            text_counts = limit_text_counts(counts)
        merged.append(
            ColumnSummary(
                column.name,
                column.storage_type,
                sum(member.null_count for member in members),
                min((member.minimum for member in members), default=np.inf),
                max((member.maximum for member in members), default=-np.inf),
                text_counts,
                merge_extents(extent for member in members for extent in member.extents),
                any(member.is_rounded for member in members),
            )
        )
    return merged


def map_value_ranges(summaries: Sequence[ColumnSummary]) -> dict[str, list[tuple[float, float]]]:
    """Return sorted half-open ranges that cover each numeric or timestamp column, NULL included."""
    return {
        each.name: [(NULL_VALUE, LOWEST_NUMBER)] * (each.null_count > 0)
        + [(each.minimum, math.nextafter(each.maximum, math.inf))] * (each.minimum <= each.maximum)
        for each in summaries
        if each.type is not StorageType.TEXT
    }


def get_time_index(schema: TableSchema) -> int:
    """Return the time column's position, or -1: the matrix of a table without one ends in a row of zeros."""
    return [column.name for column in schema.columns].index(schema.time_column) if schema.time_column else -1


def allocate_matrix(schema: TableSchema, row_count: int) -> np.ndarray:
    return np.zeros((len(schema.columns) + (schema.time_column is None), row_count))
