"""The structure that all hosts share: the encoding of each column, and the trees that define mixture components."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.format.bins import BIN_LEVEL_COUNT, Levels


@dataclass(frozen=True)
class ColumnEncoding:
    """A category has a `dictionary`, whose codes are its fine bins. A number has `bounds`."""

    name: str
    levels: Levels
    dictionary: pa.Array | None = None
    bounds: np.ndarray | None = None  # The lower bounds of the fine bins from 2 on.
    unlisted_code: int = -1  # Of a text column with too many values: the code that all but the frequent ones share.


@dataclass(frozen=True)
class Encoding:
    """A row's weights are 1, each measure divided by its unit, and whether each nullable measure has a value."""

    columns: tuple[ColumnEncoding, ...]  # Without the time column.
    time_column: str | None
    time_bounds: np.ndarray  # The lower bounds of the fine time bins from 1 on.
    time_levels: Levels
    lagged_columns: tuple[str, ...]  # Timestamps that follow the time column closely.
    measure_units: dict[str, float]
    nullable_measures: tuple[str, ...]

    @cached_property
    def column_indices(self) -> dict[str, int]:
        return {column.name: index for index, column in enumerate(self.columns)}

    @cached_property
    def dictionaries(self) -> dict[str, pa.Array]:
        return {column.name: column.dictionary for column in self.columns if column.dictionary is not None}

    @cached_property
    def measure_weights(self) -> dict[str, tuple[int, int, int]]:
        """The indices of the weights that give each measure's row count, value count and sum."""
        flags = {name: index for index, name in enumerate(self.nullable_measures, 1 + len(self.measure_units))}
        return {name: (0, flags.get(name, 0), index) for index, name in enumerate(self.measure_units, 1)}

    @property
    def weight_count(self) -> int:
        return 1 + len(self.measure_units) + len(self.nullable_measures)

    @cached_property
    def bin_parents(self) -> np.ndarray:
        """[level, column, top bin]: the bin."""
        size = max(column.levels.sizes[-1] for column in self.columns)
        parents = np.zeros((BIN_LEVEL_COUNT, len(self.columns), size), np.uint16)
        for level, index in np.ndindex(parents.shape[:2]):
            levels = self.columns[index].levels
            parents[level, index, : levels.sizes[-1]] = levels.map_top_bins(level)
        return parents


class HistogramLayout(NamedTuple):
    """The bins of the components' histograms. A score is a rank in [-0.5, 0.5], or NaN for NULL."""

    levels: np.ndarray  # [column]
    parents: np.ndarray  # [column, top bin]: the histogram bin.
    scores: np.ndarray  # [column, histogram bin]
    starts: np.ndarray  # [column + 1], into the histogram bins of all columns.


class Tree(NamedTuple):
    """Split s, counted from 1 in the order of growth, has the children 2s - 1 and 2s. Leaves are components."""

    children: np.ndarray  # [node]: the left child, or 0 for a leaf.
    split_nodes: np.ndarray  # [split - 1]
    features: np.ndarray  # [node]
    thresholds: np.ndarray  # [node]: a row goes right if its feature is larger.
    misfits: np.ndarray  # [column, column]: the squared dependence within components that correlations omit.


@dataclass(frozen=True)
class Structure:
    encoding: Encoding
    layout: HistogramLayout
    scores: np.ndarray  # [column, top bin]
    feature_columns: np.ndarray  # [feature]
    feature_values: np.ndarray  # [feature, top bin]
    trees: tuple[Tree, ...]
    component_time_level: int  # Of the whole table's component weights.
