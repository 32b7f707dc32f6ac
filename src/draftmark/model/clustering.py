"""Tests whether the sampled rows of one value tend to share a key or a period of time."""

import numpy as np

PERIOD_COUNT = 32

_MIN_PAIR_RATIO = 1.02
_DEVIATION_COUNT = 5


def is_clustered(values: np.ndarray, labels: np.ndarray) -> bool:
    """Return whether rows with equal `values` have equal `labels` beyond chance. Both are small integers."""
    size, label_count = len(values), int(labels.max(initial=0)) + 1
    cells, cell_counts = np.unique(values.astype(np.int64) * label_count + labels, return_counts=True)
    value_counts, label_counts = np.bincount(values), np.bincount(labels)
    chance = label_counts @ (label_counts - 1) / max(size * (size - 1), 1)
    # Pairs count per row of their value, so that a frequent value does not hide the others.
    observed = cell_counts @ ((cell_counts - 1) / value_counts.take(cells // label_count))
    value_count = np.count_nonzero(value_counts)
    noise = _DEVIATION_COUNT * np.sqrt(2 * chance * value_count)
    return bool(observed > _MIN_PAIR_RATIO * chance * (size - value_count) + noise)
