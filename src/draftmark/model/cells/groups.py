"""The additive state of a group, to which every cell, sampled row and independent estimate contributes."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import LANE_COUNT, TINY, Record, compile_inline, prefetch
from draftmark.model.simd.vectors import convert_like, is_any_set

# AVG is linearized as SUM - mean * VALID.
COUNT_AGGREGATE, SUM_AGGREGATE, AVG_AGGREGATE, AGGREGATE_COUNT = range(4)

Triple = tuple[float, float, float]  # By aggregate, or by moment without SQUARE.

# Four cache lines. A mixture's cell adds to the first three, and a sampled row to the last.
GROUP = np.dtype(
    [
        ("sums", "f8", MOMENT_COUNT),
        ("lows", "f8", SQUARE),  # The hard limits of the first three sums.
        ("sample_variance", "f8"),  # Of sampled[COUNT], if the cells' counts are right.
        ("highs", "f8", SQUARE),
        ("variances", "f8", AGGREGATE_COUNT),
        ("biases", "f8", AGGREGATE_COUNT),  # Standard deviations.
        # An error in a cell's count moves the group's AVG. These sum the cells' count variances and count biases, each
        # times the cell's mean and times its square.
        ("weighted_variances", "f8", 2),
        ("weighted_biases", "f8", 2),
        ("independent_variances", "f8", AGGREGATE_COUNT),  # The part of `variances` that no sample checks.
        # A sampled row adds to the next two fields, which must be adjacent.
        ("sampled", "f8", MOMENT_COUNT),  # As `sums`, with the samples' estimates in place of the mixtures'.
        ("certain_counts", "f8", 2),  # The sampled rows that certainly pass, and those of them that have a value.
        ("independent_count", "f8"),  # The rows that no sample checks.
        ("cut_count", "f8"),  # The part of sampled[COUNT] in cut fine bins, which the sample divides as the model does.
    ]
)
GROUP_PREFETCH_DISTANCE = 16  # In iterations of a loop that takes about 10 ns per group.


class ScaledMeasure(NamedTuple):
    column: int = -1  # An index into the model's columns, or -1 to count rows.
    scale: float = 1.0  # The model's unit of the column, divided by that of the sums in a GROUP.


@compile_inline
def prefetch_group(groups: np.ndarray, index: int, line_count: int) -> None:
    """Start loading the first cache lines of the GROUP at the flat `index`, which may be out of bounds."""
    fields = groups.flat[0].sums[:]
    for line in range(line_count):
        prefetch(fields, (4 * index + line) * LANE_COUNT)


@compile_inline
def compute_mean_and_variance(moments: np.ndarray) -> tuple[float, float]:
    """The variance is at least 1% of the squared mean, so that no regression amplifies the rounding of float16."""
    inverse = 1 / (moments[VALID] + TINY)
    mean = moments[SUM] * inverse
    return mean, max(moments[SQUARE] * inverse - mean**2, 0.01 * mean**2, TINY)


@compile_inline
def set_moments(moments: np.ndarray, count: float, valid_count: float, mean: float, variance: float) -> None:
    moments[COUNT], moments[VALID] = count, valid_count
    moments[SUM], moments[SQUARE] = valid_count * mean, valid_count * (variance + mean**2)


@compile_inline
def add_moments(moments: np.ndarray, count: float, valid_count: float, total: float, square: float) -> None:
    moments[COUNT] += count
    moments[VALID] += valid_count
    moments[SUM] += total
    moments[SQUARE] += square


@compile_inline
def add_estimate(group: Record, moments: tuple[float, float, float, float], sample_weight: float) -> None:
    """Add a mixture's `moments`. A sampled row of its model stands for `sample_weight` rows; 0 if none is added."""
    add_moments(group.sums, *moments)
    group.sample_variance += moments[COUNT] * sample_weight
    if not is_any_set(sample_weight):
        add_moments(group.sampled, *moments)
        group.independent_count += moments[COUNT]


@compile_inline
def add_triple(target: np.ndarray, values: Triple) -> None:
    target[0] += values[0]
    target[1] += values[1]
    target[2] += values[2]


@compile_inline
def compute_row_squares(moments: np.ndarray) -> Triple:
    """Return the mean square of one row's contribution to each aggregate."""
    inverse = 1 / (moments[COUNT] + TINY)
    centered = moments[SQUARE] - moments[SUM] ** 2 / (moments[VALID] + TINY)
    return convert_like(1.0, inverse), abs(moments[SQUARE]) * inverse, abs(centered) * inverse


@compile_inline
def add_errors(group: Record, mean: float, variances: Triple, biases: Triple) -> None:
    """Add the errors of a part of `group` whose values have the `mean`."""
    add_triple(group.variances, variances)
    add_triple(group.biases, biases)
    group.weighted_variances[0] += variances[COUNT_AGGREGATE] * mean
    group.weighted_variances[1] += variances[COUNT_AGGREGATE] * mean**2
    group.weighted_biases[0] += biases[COUNT_AGGREGATE] * mean
    group.weighted_biases[1] += biases[COUNT_AGGREGATE] * mean**2
