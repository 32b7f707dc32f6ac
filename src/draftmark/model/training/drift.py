"""Compares the distributions of rows over the top bins, and extrapolates the columns that follow time."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from draftmark.model.format.structure import Encoding
from draftmark.model.training.plan import TrainingSample
from draftmark.model.training.row_encoding import read_numbers
from draftmark.model.training.summaries import Summary

CHECKED_SAMPLE_SIZE = 200_000
MAX_MISFIT_SHARE = 0.1  # Of the new rows: those in bins or keys that have far more rows than they were made for.
EXTRAPOLATED_GROWTH = 8  # A column with a trend gets bins for so many times the window's first rows.

_MAX_BIN_RATIO = 2
_MAX_TREND_MAGNITUDE = 2**56  # Larger values could overflow int64 when they are extrapolated.

Trends = dict[str, float]  # By column: how far its values move during the window's rows.


def compute_bin_shares(encoding: Encoding, top_bins: np.ndarray) -> np.ndarray:
    """Return [column, top bin] for `top_bins` [row, column]."""
    size = encoding.bin_parents.shape[2]
    return np.array([np.bincount(bins, minlength=size) for bins in top_bins.T]) / len(top_bins)


def compute_expected_shares(encoding: Encoding, top_bins: np.ndarray, trends: Trends) -> np.ndarray:
    """Return the bin shares of later rows. Those of a column with a trend may fill any bin but the outermost two."""
    shares = compute_bin_shares(encoding, top_bins[:CHECKED_SAMPLE_SIZE])
    for index in (encoding.column_indices[name] for name in trends):
        levels = encoding.columns[index].levels
        shares[index, 1 + (levels.edges[1] == 1) : levels.sizes[-1] - 1] = 1  # NULL may have the first bin.
    return shares


def find_drifted_columns(encoding: Encoding, top_bins: np.ndarray, expected_shares: np.ndarray) -> list[str]:
    excesses = (compute_bin_shares(encoding, top_bins) - _MAX_BIN_RATIO * expected_shares).clip(0).sum(1)
    return [column.name for column, excess in zip(encoding.columns, excesses, strict=True) if excess > MAX_MISFIT_SHARE]


def find_trends(encoding: Encoding, summary: Summary, sample: TrainingSample) -> Trends | None:
    """Return the trends of the columns whose newest quarter of the rows has drifted from the oldest.

    Return None if one of them is a category, or moves in both directions. Later rows will then not fit the bins.
    """
    top_bins, order = sample.rows.top_bins, np.argsort(sample.times[:CHECKED_SAMPLE_SIZE])
    size, trends = 1 + len(order) // 4, {}
    oldest_shares = compute_bin_shares(encoding, top_bins[order[:size]])
    for name in find_drifted_columns(encoding, top_bins[order[-size:]], oldest_shares):
        if name in summary.categories or not (trend := _measure_trend(summary.sample_columns[name].take(order))):
            return None
        trends[name] = trend
    return trends


def _measure_trend(array: pa.Array) -> float:
    """Return 0 unless the quarters of `array`, which is in time order, ascend or descend."""
    values, is_valid = read_numbers(array)
    values = values[is_valid].astype(np.float64)
    if len(values) < 4 or np.abs(values).max() > _MAX_TREND_MAGNITUDE:
        return 0.0
    quarters = np.array_split(values.clip(*np.quantile(values, [0.01, 0.99])), 4)
    steps = np.diff([quarter.mean() for quarter in quarters])
    return 4 * float(steps.mean()) if steps.min() * steps.max() >= 0 else 0.0


def extrapolate_sample(summary: Summary, trends: Trends, periods: np.ndarray) -> Summary:
    """Return `summary` with each sampled row moved along the `trends` by its number of `periods`."""
    columns = dict(summary.sample_columns)
    for name, trend in trends.items():
        values, is_valid = read_numbers(columns[name])
        shifts = trend * periods
        if values.dtype.kind == "i":  # Dates stay whole days.
            unit = max(np.gcd.reduce(np.diff(values[is_valid])), 1)
            shifts = unit * np.rint(shifts / unit).astype(np.int64)
        columns[name] = pa.array(values + shifts, columns[name].type, mask=~is_valid)
    return replace(summary, sample_columns=columns)
