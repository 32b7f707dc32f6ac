"""Predictions of a host's sums, from the sample. Reports carry only the rounded residuals."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.structure import Encoding
from draftmark.model.simd.lanes import TINY, compile_kernel
from draftmark.model.training.row_encoding import EncodedRows

_PRIOR_ROW_COUNT = 3
_MIN_KEY_SAMPLE_SIZE = 4
# Weights are scaled to a mean magnitude near 1. The model stores the deviations as float16.
_MIN_DEVIATION, _MAX_DEVIATION = 1e-4, 2.0**15
_MIN_SCALE = 1e-12  # Of a bin's values, relative to the table's. It keeps the rounding steps within float32.
_MAX_REGRESSION_ROW_COUNT = 200_000
_MAX_REGRESSION_TERM_COUNT = 200_000_000  # Rows times columns times weights.


class KeyMoments(NamedTuple):
    means: np.ndarray  # [key, weight]
    deviations: np.ndarray


class SlotPredictions(NamedTuple):
    """[bin of any level and column, weight]. A row's weight is expected at `intercepts` + `slopes` * its key's mean.

    Its deviation is `deviations` times the key's, or only `deviations` in the bins of the weight's own column.
    """

    starts: np.ndarray  # [bin level, column]: the first bin.
    intercepts: np.ndarray
    slopes: np.ndarray
    deviations: np.ndarray
    shares: np.ndarray  # [bin]: of the table's rows.
    weight_columns: np.ndarray  # [1 + measure]


def estimate_key_moments(keys: np.ndarray, key_count: int, weights: np.ndarray, weight_count: int) -> KeyMoments:
    """Keys with few sampled rows get the moments of the table."""
    counts, (sums, squares) = np.bincount(keys, minlength=key_count), np.zeros((2, key_count, weight_count))
    _add_key_moments(keys, weights, sums, squares)
    table_means, known = sums.sum(0) / len(keys), np.flatnonzero(counts >= _MIN_KEY_SAMPLE_SIZE)
    table_variances = np.abs(squares.sum(0) / len(keys) - table_means**2)
    counts, sums, squares = counts[known, None], sums[known], squares[known]
    scatter = np.abs(squares - sums**2 / counts) + _PRIOR_ROW_COUNT * table_variances
    variances = np.vstack([table_variances, scatter / (counts - 1 + _PRIOR_ROW_COUNT)])
    deviations = _round_mantissas(np.minimum(np.sqrt(variances) + _MIN_DEVIATION, _MAX_DEVIATION), 1)
    means, indices = _round_means(np.vstack([table_means, sums / counts]), deviations), np.zeros(key_count, np.int64)
    indices[known] = 1 + np.arange(len(known))
    return KeyMoments(means[indices], deviations[indices])


def fit_predictions(
    encoding: Encoding, sample: EncodedRows, keys: np.ndarray, key_means: np.ndarray, level_count: int
) -> SlotPredictions:
    """Regress the weights of `sample` on the means of its `keys`, in each bin of the first `level_count` levels."""
    columns, weight_count = encoding.columns, encoding.weight_count
    size = min(_MAX_REGRESSION_ROW_COUNT, _MAX_REGRESSION_TERM_COUNT // (len(columns) * weight_count))
    row_means, weights = key_means.take(keys[:size], 0), sample.weights[:size, :weight_count].copy()
    weight_columns = np.array([-1, *(encoding.column_indices[name] for name in encoding.measure_units)])
    table_deviations = weights.std(0, dtype=np.float64) + _MIN_DEVIATION
    sizes = np.array([column.levels.sizes[:level_count] for column in columns])
    parts = []
    for index, column in enumerate(columns):
        top_sums = np.zeros((column.levels.sizes[-1], 6, weight_count))
        _add_regression_terms(sample.top_bins[:size, index].copy(), row_means, weights, top_sums)
        top_edges = column.levels.get_edges(-1)
        level_starts = [np.searchsorted(top_edges, column.levels.get_edges(level)[:-1]) for level in range(level_count)]
        sums = np.concatenate([np.add.reduceat(top_sums, starts) for starts in level_starts])
        divisors = table_deviations.copy()
        divisors[np.flatnonzero(weight_columns == index)] = 1
        fits = _fit_bins(sums, 1e-3 * top_sums.sum(0) / len(weights), divisors)
        parts.append((*fits, _round_mantissas((sums[:, 0, 0] + 0.5) / len(weights), 3)))
    intercepts, slopes, deviations, shares = map(np.concatenate, zip(*parts, strict=True))
    starts = sizes.cumsum().reshape(sizes.shape) - sizes
    return SlotPredictions(starts.T.copy(), intercepts, slopes, deviations, shares, weight_columns)


def _fit_bins(
    sums: np.ndarray, prior_sums: np.ndarray, divisors: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the intercepts, the slopes, and the deviations over `divisors`.

    Hosts round a bin's sums in units of its deviation. So `prior_sums` and the floor of the deviation, which have the
    table's magnitude, shrink in a bin whose values are far smaller.
    """
    mean_squares = sums[:, -1] / np.maximum(sums[:, 0], 1)
    scales = np.where(mean_squares > 0, np.minimum(mean_squares * prior_sums[0] / (prior_sums[-1] + TINY), 1), 1)
    sums = sums + scales[:, None] * prior_sums
    _, x, y, xx, xy, yy = np.moveaxis(sums / sums[:, :1], 1, 0)
    variances = np.abs(yy - y * y)
    slopes = np.rint(32 * ((xy - x * y) / (np.abs(xx - x * x) + 1e-3 * variances + 1e-12)).clip(0, 8)) / 32
    deviations = np.sqrt(variances) + _MIN_DEVIATION * np.sqrt(scales).clip(_MIN_SCALE)
    intercepts = _round_means(y - slopes * x, deviations)
    return intercepts, slopes.astype(np.float32), _round_mantissas(deviations / divisors, 1)


def _round_means(means: np.ndarray, deviations: np.ndarray) -> np.ndarray:
    steps = _round_mantissas(deviations, 0) / 16
    return (np.rint(means / steps) * steps).astype(np.float32)


def _round_mantissas(values: np.ndarray, bit_count: int) -> np.ndarray:
    """Round to `bit_count` fraction bits, so that the plan compresses."""
    mantissas, exponents = np.frexp(values)
    return np.ldexp(np.rint(mantissas * 2 ** (bit_count + 1)), exponents - bit_count - 1).astype(np.float32)


@compile_kernel
def _add_key_moments(keys: np.ndarray, weights: np.ndarray, sums: np.ndarray, squares: np.ndarray) -> None:
    for row, key in enumerate(keys):
        for weight in range(sums.shape[1]):
            sums[key, weight] += weights[row, weight]
            squares[key, weight] += np.float64(weights[row, weight]) ** 2


@compile_kernel
def _add_regression_terms(top_bins: np.ndarray, key_means: np.ndarray, weights: np.ndarray, sums: np.ndarray) -> None:
    """`sums` is [top bin, (1, x, y, xx, xy, yy), weight], where x is the key's mean and y the row's weight."""
    for row, top_bin in enumerate(top_bins):
        for weight in range(weights.shape[1]):
            x, y = np.float64(key_means[row, weight]), np.float64(weights[row, weight])
            for index, term in enumerate((1.0, x, y, x * x, x * y, y * y)):
                sums[top_bin, index, weight] += term
