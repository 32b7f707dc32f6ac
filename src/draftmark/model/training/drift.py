"""Compares the distributions of rows over the top bins."""

import numpy as np

from draftmark.model.format.structure import Encoding
from draftmark.model.training.plan import TrainingSample

CHECKED_SAMPLE_SIZE = 200_000
MAX_MISFIT_SHARE = 0.1  # Of the new rows: those in bins or keys that have far more rows than they were made for.

_MAX_BIN_RATIO = 2


def compute_bin_shares(encoding: Encoding, top_bins: np.ndarray) -> np.ndarray:
    """Return [column, top bin] for `top_bins` [row, column]."""
    size = encoding.bin_parents.shape[2]
    return np.array([np.bincount(bins, minlength=size) for bins in top_bins.T]) / len(top_bins)


def find_drifted_column(encoding: Encoding, top_bins: np.ndarray, expected_shares: np.ndarray) -> str | None:
    excesses = (compute_bin_shares(encoding, top_bins) - _MAX_BIN_RATIO * expected_shares).clip(0).sum(1)
    return encoding.columns[excesses.argmax()].name if excesses.max() > MAX_MISFIT_SHARE else None


def predict_drift(encoding: Encoding, sample: TrainingSample) -> bool:
    """Return whether the newest quarter of the rows has drifted from the oldest, as an ascending identifier does."""
    top_bins, times = sample.rows.top_bins, sample.times[:CHECKED_SAMPLE_SIZE]
    order, size = np.argsort(times), 1 + len(times) // 4
    oldest_shares = compute_bin_shares(encoding, top_bins[order[:size]])
    return find_drifted_column(encoding, top_bins[order[-size:]], oldest_shares) is not None
