"""What a window stores beside its mixture: cubes of exact statistics, and sketches of distinct values.

A row's *factors* are 1, its measures with 0 for NULL, and whether each nullable measure has a value.
"""

from collections import deque
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from datasketches import hll_sketch

# The kinds of cube. Statistic 0 of each is the row count.
PRODUCTS = 0  # The sum of the product of the factors i >= j, at `locate_product(i, j)`.
COMPARISONS = 1  # The rows with measure i <, = and > measure j, from `locate_comparison(i, j)`.
EXTREMES = 2  # The maximum of each measure, and then of each negated measure.
KIND_COUNT = 3

NO_DIMENSION = ""  # It has one value.

LOG_REGISTER_COUNT = 14  # The relative standard error is 0.8%.

_UPDATE_VALUE_COUNT = 16_384  # The library holds the GIL, which other threads can take between updates.

SketchId = tuple[str, str]  # The counted column, and the group column that divides its sketches or NO_DIMENSION.


@dataclass(frozen=True)
class CubeLayout:
    dimensions: dict[str, pa.Array]  # The values of each, NULL included; of the time column, the starts of buckets.
    measure_scales: dict[str, int]  # The fractional digits of a NUMERIC, or 0.
    nullable_measures: tuple[str, ...]
    pairs: tuple[tuple[tuple[str, str], ...], ...]  # [kind][cube]: its dimensions.

    @property
    def factor_count(self) -> int:
        return 1 + len(self.measure_scales) + len(self.nullable_measures)

    @cached_property
    def statistic_counts(self) -> tuple[int, int, int]:
        measure_count = len(self.measure_scales)
        return locate_product(self.factor_count, 0), locate_comparison(measure_count, 0), 1 + 2 * measure_count

    @cached_property
    def cell_starts(self) -> list[np.ndarray]:
        """[kind][cube + 1]"""
        return [np.cumsum([0, *map(self.count_cells, pairs)]) for pairs in self.pairs]

    @property
    def size_bytes(self) -> int:
        return 8 * int(np.dot([starts[-1] for starts in self.cell_starts], self.statistic_counts))

    def count_cells(self, pair: tuple[str, str]) -> int:
        return len(self.dimensions[pair[0]]) * len(self.dimensions[pair[1]])


@dataclass(frozen=True)
class Cubes:
    layout: CubeLayout
    statistics: tuple[np.ndarray, ...]  # [kind][cell of any cube, statistic]
    incomplete_dimensions: set[str]  # A row has a value that the layout lacks, so no query may name them.


def locate_product(first: int, second: int) -> int:
    return first * (first + 1) // 2 + second


def locate_comparison(first: int, second: int) -> int:
    return 1 + 3 * locate_product(first - 1, second)


@dataclass(frozen=True)
class Sketches:
    """The sketches of one column, of disjoint sets of rows."""

    time_ranges: np.ndarray  # [sketch, (first, last)]
    keys: dict[str, pa.Array]  # [sketch]
    starts: np.ndarray  # [sketch + 1], into `content`.
    content: np.ndarray

    def load_sketch(self, index: int) -> hll_sketch:
        return hll_sketch.deserialize(self.content[self.starts[index] : self.starts[index + 1]].tobytes())


@dataclass(frozen=True)
class Rollups:
    """They describe the rows of the mixture, so not the outliers."""

    cubes: Cubes | None
    sketches: dict[SketchId, Sketches]


def update_sketch(sketch: hll_sketch, values: pa.Array) -> None:
    """Add int64 or text `values`, none of which is NULL."""
    if not pa.types.is_integer(values.type):  # The library ignores an empty text, so each gets a prefix.
        values = pc.binary_join_element_wise("=", values.cast(pa.string()), "")
    for start in range(0, len(values), _UPDATE_VALUE_COUNT):
        deque(map(sketch.update, values.slice(start, _UPDATE_VALUE_COUNT).to_numpy(zero_copy_only=False).tolist()), 0)
