"""Predictions of a host's sums, from the sample. Reports carry only the rounded residuals."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import BIN_LEVEL_COUNT
from draftmark.model.format.structure import Encoding
from draftmark.model.simd.lanes import compile_kernel
from draftmark.model.training.row_encoding import EncodedRows

_PRIOR_ROW_COUNT = 3
_MIN_KEY_SAMPLE_SIZE = 4
_MIN_DEVIATION = 1e-4  # Weights are scaled to a mean magnitude near 1.


class KeyMoments(NamedTuple):
    means: np.ndarray  # [key, weight]
    deviations: np.ndarray


class SlotPredictions(NamedTuple):
    """[bin level, column, bin, weight]. A row's weight is expected at `intercepts` + `slopes` * its key's mean.

    Its deviation is `deviations` times the key's, or only `deviations` in the bins of the weight's own column.
    """

    intercepts: np.ndarray
    slopes: np.ndarray
    deviations: np.ndarray
    shares: np.ndarray  # [bin level, column, bin]: of the table's rows.
    weight_columns: np.ndarray  # [1 + measure]


def estimate_key_moments(keys: np.ndarray, key_count: int, weights: np.ndarray) -> KeyMoments:
    counts = np.bincount(keys, minlength=key_count)[:, None]
    sums, squares = _sum_key_moments(keys, key_count, weights)
    table_means, is_known = sums.sum(0) / len(keys), counts >= _MIN_KEY_SAMPLE_SIZE
    table_variances = np.abs(squares.sum(0) / len(keys) - table_means**2)
    scatter = np.abs(squares - sums**2 / counts.clip(1))
    variances = (is_known * scatter + _PRIOR_ROW_COUNT * table_variances) / (is_known * (counts - 1) + _PRIOR_ROW_COUNT)
    deviations = _round_mantissas(np.sqrt(variances) + _MIN_DEVIATION, 1)
    steps = _round_mantissas(deviations, 0) / 16
    means = np.rint(np.where(is_known, sums / counts.clip(1), table_means) / steps) * steps
    return KeyMoments(means.astype(np.float32), deviations)


def fit_predictions(encoding: Encoding, sample: EncodedRows, key_means: np.ndarray) -> SlotPredictions:
    """`key_means` is [sampled row, weight]."""
    parents, weights = encoding.bin_parents, sample.weights[:, : encoding.weight_count].copy()
    top_sums = _sum_regression_terms(sample.top_bins, parents.shape[2], key_means, weights)
    sums = np.zeros((BIN_LEVEL_COUNT, *top_sums.shape))
    for level in range(BIN_LEVEL_COUNT):
        np.add.at(sums[level], (np.arange(len(top_sums))[:, None], parents[level]), top_sums)
    sums += 1e-3 * top_sums[0].sum(0) / len(weights)
    _, x, y, xx, xy, yy = np.moveaxis(sums / sums[..., :1, :], 3, 0)
    slopes = np.rint(32 * ((xy - x * y) / (np.abs(xx - x * x) + 1e-3 * np.abs(yy - y * y) + 1e-12)).clip(0, 8)) / 32
    deviations = np.sqrt(np.abs(yy - y * y)) + _MIN_DEVIATION
    weight_columns = np.array([-1, *(encoding.column_indices[name] for name in encoding.measure_units)])
    steps = _round_mantissas(deviations, 0) / 16
    intercepts = np.rint((y - slopes * x) / steps) * steps
    for weight, column in enumerate(weight_columns):
        deviations[:, np.arange(len(top_sums)) != column, :, weight] /= weights[:, weight].std() + _MIN_DEVIATION
    shares = _round_mantissas((sums[..., 0, 0] + 0.5) / len(weights), 3)
    arrays = intercepts.astype(np.float32), slopes.astype(np.float32), _round_mantissas(deviations, 1), shares
    return SlotPredictions(*map(np.ascontiguousarray, arrays), weight_columns)


def _round_mantissas(values: np.ndarray, bit_count: int) -> np.ndarray:
    """Round to `bit_count` fraction bits, so that the plan compresses."""
    mantissas, exponents = np.frexp(values)
    return np.ldexp(np.rint(mantissas * 2 ** (bit_count + 1)), exponents - bit_count - 1).astype(np.float32)


@compile_kernel
def _sum_key_moments(keys: np.ndarray, key_count: int, weights: np.ndarray) -> np.ndarray:
    sums = np.zeros((2, key_count, weights.shape[1]))
    for row, key in enumerate(keys):
        for weight in range(weights.shape[1]):
            sums[0, key, weight] += weights[row, weight]
            sums[1, key, weight] += np.float64(weights[row, weight]) ** 2
    return sums


@compile_kernel
def _sum_regression_terms(
    top_bins: np.ndarray, bin_count: int, key_means: np.ndarray, weights: np.ndarray
) -> np.ndarray:
    """Return [column, top bin, (1, x, y, xx, xy, yy), weight], where x is the key's mean and y the row's weight."""
    size = weights.shape[1]
    sums, terms = np.zeros((top_bins.shape[1], bin_count, 6 * size)), np.empty(6 * size)
    for row in range(len(weights)):
        for weight in range(size):
            x, y = np.float64(key_means[row, weight]), np.float64(weights[row, weight])
            for index, term in enumerate((1.0, x, y, x * x, x * y, y * y)):
                terms[index * size + weight] = term
        for column in range(top_bins.shape[1]):
            for index in range(len(terms)):
                sums[column, top_bins[row, column], index] += terms[index]
    return sums.reshape(len(sums), bin_count, 6, size)
