"""Sums a host's rows into cubes.

Each row is added to a few *joint cubes* of three or more dimensions. The cubes of their pairs are derived at the end.
"""

import math
from collections.abc import Sequence

import numpy as np

from draftmark.model.batches import Batch
from draftmark.model.format.rollups import COMPARISONS, EXTREMES, NO_DIMENSION, PRODUCTS, CubeLayout, Cubes
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.training.rollup_dimensions import encode_dimension

_MAX_JOINT_CELL_COUNT = 2000
_BLOCK_ROW_COUNT = 32


def _cover_pairs(pairs: Sequence[tuple[str, str]], sizes: dict[str, int]) -> list[tuple[str, ...]]:
    """Return the dimensions of joint cubes, at least one of which contains each pair."""
    uncovered, joints = [{*pair} - {NO_DIMENSION} for pair in pairs], []
    while uncovered:
        joint = uncovered.pop()
        while True:
            uncovered = [pair for pair in uncovered if not pair <= joint]
            options = [joint | pair for pair in uncovered]
            options = [each for each in options if math.prod(sizes[name] for name in each) <= _MAX_JOINT_CELL_COUNT]
            if not options:
                break
            joint = max(options, key=lambda option: sum(pair <= option for pair in uncovered))
        joints.append(tuple(name for name in sizes if name in joint))
    return joints


class CubeBuilder:
    def __init__(self, layout: CubeLayout) -> None:
        self._layout, self._incomplete_dimensions = layout, set[str]()
        self._sizes = {name: len(values) for name, values in layout.dimensions.items()}
        self._joints = [_cover_pairs(pairs, self._sizes) for pairs in layout.pairs]
        self._starts = [np.cumsum([0, *(math.prod(self._get_shape(each)) for each in own)]) for own in self._joints]
        shapes = zip((starts[-1] for starts in self._starts), layout.statistic_counts, strict=True)
        self._statistics = list(map(np.zeros, shapes))
        self._statistics[EXTREMES][:, 1:] = -np.inf

    def add_batch(self, batch: Batch) -> None:
        layout, names = self._layout, {name for joints in self._joints for joint in joints for name in joint}
        codes = {name: self._encode_rows(name, batch) for name in names}
        values = np.empty((len(layout.measure_scales), batch.row_count))
        for index, name in enumerate(layout.measure_scales):
            values[index] = batch.arrays[name].to_numpy(zero_copy_only=False)
        divisors = 10.0 ** np.array(list(layout.measure_scales.values()))
        nullable = np.flatnonzero([name in layout.nullable_measures for name in layout.measure_scales])
        for kind, joints in enumerate(self._joints):
            cells = np.zeros((len(joints), batch.row_count), np.uint16)
            for own_cells, joint in zip(cells, joints, strict=True):
                for name in joint:
                    own_cells *= self._sizes[name]
                    own_cells += codes[name]
            buffers = np.ones((_BLOCK_ROW_COUNT, layout.statistic_counts[kind])), np.ones(layout.factor_count)
            _add_rows(kind, values, divisors, nullable, cells, self._starts[kind], self._statistics[kind], buffers)

    @np.errstate(all="ignore")  # Queries do not use the sums that overflow.
    def build_cubes(self) -> Cubes:
        statistics = tuple(
            np.concatenate([self._statistics[kind][:0], *(self._derive_cube(kind, pair) for pair in pairs)])
            for kind, pairs in enumerate(self._layout.pairs)
        )
        return Cubes(self._layout, statistics, self._incomplete_dimensions)

    def _get_shape(self, joint: tuple[str, ...]) -> list[int]:
        return [self._sizes[name] for name in joint]

    def _encode_rows(self, name: str, batch: Batch) -> np.ndarray:
        codes = encode_dimension(batch.arrays[name], self._layout.dimensions[name])
        if codes.min() < 0:
            self._incomplete_dimensions.add(name)
        return np.maximum(codes, 0).astype(np.uint16)

    def _derive_cube(self, kind: int, pair: tuple[str, str]) -> np.ndarray:
        index, joint = next(item for item in enumerate(self._joints[kind]) if {*pair} <= {*item[1], NO_DIMENSION})
        statistics = self._statistics[kind][self._starts[kind][index] : self._starts[kind][index + 1]]
        statistics = statistics.reshape(*self._get_shape(joint), -1)
        axes = tuple(axis for axis, name in enumerate(joint) if name not in pair)
        cube = statistics.sum(axes)
        if kind == EXTREMES:
            cube[..., 1:] = statistics.max(axes)[..., 1:]
        return cube.reshape(-1, cube.shape[-1])


@compile_hot_kernel
def _add_rows(
    kind: int,
    values: np.ndarray,
    divisors: np.ndarray,
    nullable: np.ndarray,
    cells: np.ndarray,
    starts: np.ndarray,
    statistics: np.ndarray,
    buffers: tuple[np.ndarray, np.ndarray],
) -> None:
    """`values` is [measure, row], with NaN for NULL. `cells` is [joint cube, row], relative to its item of `starts`."""
    measure_count, (block, factors) = len(values), buffers
    for start in range(0, values.shape[1], len(block)):
        size = min(len(block), values.shape[1] - start)
        for offset in range(size):
            row, position = np.uint64(start + offset), 0
            if kind == PRODUCTS:
                for index in range(measure_count):
                    factors[1 + index] = 0.0 if np.isnan(values[index, row]) else values[index, row]
                for index in range(len(nullable)):
                    factors[1 + measure_count + index] = not np.isnan(values[nullable[index], row])
                for first in range(len(factors)):
                    for second in range(first + 1):
                        block[offset, np.uint64(position + second)] = factors[first] * factors[second]
                    position += first + 1
            elif kind == COMPARISONS:
                for first in range(measure_count):
                    factors[first] = value = values[first, row] / divisors[first]
                    for second in range(first):
                        block[offset, np.uint64(position + 1)] = value < factors[second]
                        block[offset, np.uint64(position + 2)] = value == factors[second]
                        block[offset, np.uint64(position + 3)] = value > factors[second]
                        position += 3
            else:
                for index in range(measure_count):
                    block[offset, 1 + index] = values[index, row]
                    block[offset, 1 + measure_count + index] = -values[index, row]
        for cube in range(len(cells)):
            for offset in range(size):
                row = np.uint64(start + offset)
                cell = statistics[np.uint64(starts[cube] + cells[cube, row])]
                addends = block[offset]
                if kind == EXTREMES:
                    row_count = cell[0] + 1
                    for index in range(len(cell)):
                        cell[index] = addends[index] if addends[index] > cell[index] else cell[index]
                    cell[0] = row_count
                else:
                    for index in range(len(cell)):
                        cell[index] += addends[index]
