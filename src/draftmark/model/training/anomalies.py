"""Finds the short ranges of time in which the sample's values, or their dependence, differ from those around them."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_SLICE_SIZES = (64, 256)  # In sampled rows.
_NEIGHBOR_COUNT = 6  # Of the slices on each side whose median is a slice's baseline.
_MIN_DEVIATION_COUNT = 5.5
_MAX_PAIRED_COLUMN_COUNT = 16


def find_anomalies(times: np.ndarray, columns: list[np.ndarray]) -> np.ndarray:
    """Return the sorted starts and ends of the ranges. `columns` have a light-tailed score for each of `times`."""
    order, is_anomalous = np.argsort(times), np.zeros(len(times), np.bool_)
    scores = np.empty((len(columns), len(times)), np.float32)
    for row, values in zip(scores, columns, strict=True):
        row[:] = values[order] - values.mean()
    for size in _SLICE_SIZES:
        if columns and (count := len(times) // size) > 4 * _NEIGHBOR_COUNT:
            slices = scores[:, : count * size].reshape(len(columns), count, size).transpose(1, 0, 2)
            is_anomalous[: count * size] |= _test_slices(slices).repeat(size)
    # An anomaly begins and ends in the slices beside it.
    is_anomalous = np.convolve(is_anomalous, np.ones(2 * _SLICE_SIZES[0] + 1))[_SLICE_SIZES[0] : -_SLICE_SIZES[0]] > 0
    changes = np.flatnonzero(np.diff(is_anomalous, prepend=False, append=False))
    return times[order.take(changes, mode="clip")]


def _test_slices(slices: np.ndarray) -> np.ndarray:
    """Return which of `slices[slice, column, row]` has an outlying mean, or an outlying product of two columns."""
    paired = slices[:, :_MAX_PAIRED_COLUMN_COUNT]
    first, second = np.tril_indices(paired.shape[1])
    statistics = np.hstack([slices.sum(2), (paired @ paired.transpose(0, 2, 1))[:, first, second]])
    padded = np.pad(statistics, ((_NEIGHBOR_COUNT, _NEIGHBOR_COUNT), (0, 0)), "reflect")
    neighborhoods = np.sort(sliding_window_view(padded, 2 * _NEIGHBOR_COUNT + 1, 0))
    deviations = np.abs(statistics - neighborhoods[..., _NEIGHBOR_COUNT])
    # The second term keeps a few rare values in one slice from being an anomaly.
    magnitudes = np.abs(slices).max((0, 2))
    row_limits = np.concatenate([magnitudes, magnitudes[first] * magnitudes[second]])
    limits = np.hypot(np.quantile(deviations, 0.95, 0) / 1.96, 1.5 * row_limits)
    return (deviations > _MIN_DEVIATION_COUNT * limits).any(1)
