"""Sums cells into groups."""

import numpy as np

from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, compile_inline

# AVG is linearized as SUM - mean * VALID.
COUNT_AGGREGATE, SUM_AGGREGATE, AVG_AGGREGATE, AGGREGATE_COUNT = range(4)

GROUP = np.dtype(
    [
        ("sums", "f8", MOMENT_COUNT),
        ("variances", "f8", AGGREGATE_COUNT),
        ("biases", "f8", AGGREGATE_COUNT),  # Standard deviations.
        # An error in a cell's count moves the group's AVG. These sum the cells' count variances and count biases, each
        # times the cell's mean and times its square.
        ("weighted_variances", "f8", 2),
        ("weighted_biases", "f8", 2),
        ("min_count", "f8"),
        ("max_count", "f8"),
    ]
)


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
def compute_row_squares(moments: np.ndarray) -> tuple[float, float, float]:
    """Return the mean square of one row's contribution to each aggregate."""
    inverse = 1 / (moments[COUNT] + TINY)
    return (
        1.0,
        abs(moments[SQUARE]) * inverse,
        abs(moments[SQUARE] - moments[SUM] ** 2 / (moments[VALID] + TINY)) * inverse,
    )


@compile_inline
def add_cell(group: np.void, row_count: float, rates: np.ndarray, errors: np.ndarray) -> None:
    """`rates` are the passing rows' moments per `row_count`. `errors` is [(variance, squared bias), aggregate]."""
    mean = rates[SUM] / (rates[VALID] + TINY)
    for moment in range(MOMENT_COUNT):
        group.sums[moment] += row_count * rates[moment]
    for aggregate in range(AGGREGATE_COUNT):
        group.variances[aggregate] += errors[0, aggregate]
        group.biases[aggregate] += np.sqrt(errors[1, aggregate])
    for index, factor in enumerate((mean, mean**2)):
        group.weighted_variances[index] += errors[0, COUNT_AGGREGATE] * factor
        group.weighted_biases[index] += np.sqrt(errors[1, COUNT_AGGREGATE]) * factor
