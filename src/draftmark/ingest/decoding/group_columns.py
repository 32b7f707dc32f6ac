"""The choice of group columns for an inferred table."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_roles import is_kind_name
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column

MAX_CARDINALITY = 100_000

_MIN_CARDINALITIES = (16, 5, 3, 3)  # Of each group column. The first also spreads the rows over the shards.
_MAIN_COLUMN_COUNT = 2
_MAX_KIND_CARDINALITY = 16
_MIN_ROWS_PER_VALUE = {ColumnType.TEXT: 2, ColumnType.SMALLINT: 10, ColumnType.INTEGER: 10, ColumnType.BIGINT: 10}
_PREFERRED_ROWS_PER_IDENTIFIER = 50
_MIN_VARIATION = 0.25  # With less, nearly all rows have one value.
_MAX_DETERMINED_VARIATION = 0.02  # Real data has a few exceptions to a functional dependency.
_MAX_SAMPLE_ROW_COUNT = 50_000


def convert_to_bytes(values: pa.Array) -> list[bytes | None]:
    """Return texts or integers as a text file spells them, so that files of different formats agree."""
    values = values.dictionary_decode() if pa.types.is_dictionary(values.type) else values
    values = values.cast(pa.string()) if pa.types.is_integer(values.type) else values
    return list(values.cast(pa.large_binary()).to_pylist())


class CategorySample:
    """A uniform sample of rows, with a hash of each value. NULL is 0."""

    def __init__(self) -> None:
        self._random = np.random.default_rng(0)
        self._priorities = np.empty(0)  # Ascending, so the rows are in random order.
        self._hashes: dict[str, np.ndarray] = {}

    def add_rows(self, columns: Mapping[str, pa.Array], row_count: int) -> None:
        priorities = np.concatenate([self._priorities, self._random.random(row_count)])
        max_priority = self._priorities[-1] if len(self._priorities) == _MAX_SAMPLE_ROW_COUNT else 1
        indices = np.flatnonzero(priorities <= max_priority)
        indices = indices[np.argsort(priorities[indices])[:_MAX_SAMPLE_ROW_COUNT]]
        is_new = indices >= len(self._priorities)
        for name in self._hashes.keys() | columns.keys():
            hashes = np.zeros(len(indices), np.int64)
            if name in self._hashes:
                hashes[~is_new] = self._hashes[name][indices[~is_new]]
            if name in columns:
                values = convert_to_bytes(columns[name].take(indices[is_new] - len(self._priorities)))
                hashes[is_new] = [0 if value is None else hash(value) for value in values]
            self._hashes[name] = hashes
        self._priorities = priorities[indices]

    def get_hashes(self, name: str) -> np.ndarray:
        return self._hashes.get(name, np.zeros(len(self._priorities), np.int64))


class GroupColumnCandidate(NamedTuple):
    column: Column
    cardinality: int  # 0 unless it is a text or an identifier.
    hashes: np.ndarray  # From a CategorySample.


def choose_group_columns(candidates: Sequence[GroupColumnCandidate], row_count: int) -> tuple[str, ...]:
    """Return the columns with the most distinct values that repeat, but none that another chosen one determines."""
    chosen: list[GroupColumnCandidate] = []
    for candidate in sorted(candidates, key=lambda each: (_is_secondary(each, row_count), -each.cardinality)):
        max_cardinality = min(row_count / _MIN_ROWS_PER_VALUE.get(candidate.column.type, math.inf), MAX_CARDINALITY - 1)
        if (
            len(chosen) < len(_MIN_CARDINALITIES)
            and _MIN_CARDINALITIES[len(chosen)] <= candidate.cardinality <= max_cardinality
            and (len(chosen) < _MAIN_COLUMN_COUNT or _is_worth_adding(candidate, chosen, row_count))
            and _measure_variation(candidate.hashes, np.zeros_like(candidate.hashes)) >= _MIN_VARIATION
            and not any(_has_dependency(candidate.hashes, each.hashes) for each in chosen)
        ):
            chosen.append(candidate)
    return tuple(each.column.name for each in sorted(chosen, key=lambda each: -each.cardinality))


def _is_worth_adding(candidate: GroupColumnCandidate, chosen: Sequence[GroupColumnCandidate], row_count: int) -> bool:
    """Models have keys for an integer only if it is a group column. Text has them anyway, and gains only the pairs."""
    if _is_secondary(candidate, row_count):
        return False
    if candidate.column.type is not ColumnType.TEXT:
        return candidate.cardinality > _MAX_KIND_CARDINALITY
    text_count = sum(each.column.type is ColumnType.TEXT for each in chosen)
    if text_count < _MAIN_COLUMN_COUNT and candidate.cardinality > _MAX_KIND_CARDINALITY:
        return True
    min_cardinality = min(each.cardinality for each in chosen)
    return is_kind_name(candidate.column.name) and candidate.cardinality <= _MAX_KIND_CARDINALITY < min_cardinality


def _is_secondary(candidate: GroupColumnCandidate, row_count: int) -> bool:
    """An integer with few rows per value, or a column whose most frequent value is NULL, ranks after all others."""
    if (
        candidate.column.type is not ColumnType.TEXT
        and candidate.cardinality * _PREFERRED_ROWS_PER_IDENTIFIER > row_count
    ):
        return True
    hashes, counts = np.unique(candidate.hashes, return_counts=True)
    return bool(counts[hashes == 0].sum() == counts.max())


def _has_dependency(first: np.ndarray, second: np.ndarray) -> bool:
    return min(_measure_variation(first, second), _measure_variation(second, first)) <= _MAX_DETERMINED_VARIATION


def _measure_variation(values: np.ndarray, keys: np.ndarray) -> float:
    """Estimate the probability that two rows with the same key have different values."""
    order = np.argsort(keys, kind="stable")
    is_different = np.diff(values[order])[np.diff(keys[order]) == 0] != 0
    return float(is_different.mean()) if len(is_different) else 1.0
