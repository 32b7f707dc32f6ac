"""MIN, MAX, percentiles and STDDEV, from the counts of each group's values on both sides of a set of thresholds."""

from collections.abc import Callable

import numpy as np

from draftmark.model.regions import LOWEST_NUMBER

# Each threshold costs up to two integrations. All groups share the thresholds, so few groups get tight intervals.
_THRESHOLD_COUNT = 40

# Returns [(estimate, low, high), group]: the count of the values in [low, high).
CountValues = Callable[[float, float], np.ndarray]


def count_integrations(value_span: float, is_integer: bool) -> int:
    """Return about how often a measure calls its CountValues, for values whose extremes differ by `value_span`."""
    return 2 * int(min(value_span, _THRESHOLD_COUNT) if is_integer else _THRESHOLD_COUNT)


class _Thresholds:
    """Sorted thresholds, with counts[threshold, (below, not below), (estimate, low, high), group]."""

    def __init__(
        self, count_values: CountValues, total: np.ndarray, value_range: tuple[float, float], is_integer: bool
    ) -> None:
        self._count_values = count_values
        self._is_integer = is_integer
        end = max(value_range[1] + is_integer, np.nextafter(value_range[1], np.inf))
        self.values = np.array([value_range[0], end])
        self.counts = np.array([[0 * total, total], [total, 0 * total]])

    def split_bracket(self, priorities: np.ndarray) -> bool:
        """Add a threshold in the divisible bracket of the highest priority. Return False if there is none."""
        lows, highs = self.values[:-1], self.values[1:]
        # The geometric middle finds the bulk of a heavy-tailed column in few steps.
        scale = max(1e-6 * np.abs(self.values).max(), 1e-300)
        middles = scale * np.sinh((np.arcsinh(lows / scale) + np.arcsinh(highs / scale)) / 2)
        middles = np.clip(np.rint(middles), lows + 1, highs) if self._is_integer else middles
        priorities = np.where((lows < middles) & (middles < highs), priorities, 0)
        bracket = int(np.argmax(priorities))
        if not priorities[bracket] > 0:
            return False
        middle = float(middles[bracket])
        counts = [self._count_values(LOWEST_NUMBER, middle), self._count_values(middle, np.inf)]
        self.values = np.insert(self.values, bracket + 1, middle)
        self.counts = np.insert(self.counts, bracket + 1, counts, axis=0)
        return True


def bound_quantiles(
    count_values: CountValues, total: np.ndarray, value_range: tuple[float, float], is_integer: bool, fraction: float
) -> np.ndarray:
    """Return [(estimate, low, high), group] of percentile_cont(fraction); 0 gives MIN and 1 gives MAX."""
    thresholds = _Thresholds(count_values, total, value_range, is_integer)
    while True:
        values, below, above = thresholds.values, thresholds.counts[:, 0], thresholds.counts[:, 1]
        # The quantile is at least a threshold if this balance is at most -fraction, and below it from 1 - fraction on.
        balances = (1 - fraction) * below - fraction * above[:, [0, 2, 1]]
        indices = np.arange(len(values))[:, None]
        low_brackets = np.where(balances[:, 2] <= 1e-9 - fraction, indices, 0)[:-1].max(0)
        high_brackets = np.where(balances[:, 1] >= 1 - fraction - 1e-9, indices, len(values) - 1)[1:].min(0) - 1
        brackets = np.count_nonzero(balances[1:-1, 0] < 0.5 - fraction, axis=0)
        usage = np.bincount(np.concatenate([low_brackets, brackets, high_brackets]), minlength=len(values) - 1)
        relative_widths = np.diff(values / 2) / (np.abs(values[:-1] / 2) + np.abs(values[1:] / 2) + 1e-300)
        if len(values) > _THRESHOLD_COUNT or not thresholds.split_bracket(usage * relative_widths):
            break
    groups = np.arange(total.shape[1])
    before, after = balances[brackets, 0, groups], balances[brackets + 1, 0, groups]
    position = np.clip((0.5 - fraction - before) / np.maximum(after - before, 1e-12), 0, 1)
    tops = np.minimum(values[1:] - is_integer, value_range[1])
    low, high = values[low_brackets], tops[np.maximum(high_brackets, low_brackets)]
    return np.array([np.clip(values[brackets] * (1 - position) + tops[brackets] * position, low, high), low, high])


def bound_deviations(
    count_values: CountValues, total: np.ndarray, value_range: tuple[float, float], is_integer: bool, means: np.ndarray
) -> np.ndarray:
    """Return [(estimate, low, high), group] of the sample standard deviation, given the interval of the `means`."""
    thresholds = _Thresholds(count_values, total, value_range, is_integer)
    while True:
        below, above = thresholds.counts[:, 0], thresholds.counts[:, 1]
        cdfs = np.clip(below / np.maximum(below + above[:, [0, 2, 1]], 1e-12), 0, 1)
        cdfs[:, 2][above[:, 1] == 0] = below[:, 2][above[:, 1] == 0] > 0
        is_single_value = is_integer & (np.diff(thresholds.values) == 1)
        before, after = cdfs[:-1], np.where(is_single_value[:, None, None], cdfs[:-1], cdfs[1:])
        # The second moment about the mean is the integral of 2 * distance * (the share beyond that distance).
        distances = thresholds.values[:, None] - is_integer - means[0]
        right, left = np.diff(np.maximum(distances, 0) ** 2, axis=0), -np.diff(np.minimum(distances, 0) ** 2, axis=0)
        right_bounds = right * (1 - after[:, 2]), right * (1 - before[:, 1])
        left_bounds = left * before[:, 1], left * after[:, 2]
        moments = (
            right * np.sqrt((1 - before[:, 0]) * (1 - after[:, 0])) + left * (before[:, 0] + after[:, 0]) / 2
        ).sum(0)
        priorities = ((right + left) * np.abs(after[:, 0] - before[:, 0]) / (moments + 1e-300)).clip(0, 1e6).sum(1)
        if len(thresholds.values) > _THRESHOLD_COUNT or not thresholds.split_bracket(priorities):
            break
    mean_error = np.maximum(means[0] - means[1], means[2] - means[0])
    low, high = (
        (right_bound + left_bound).sum(0) for right_bound, left_bound in zip(right_bounds, left_bounds, strict=True)
    )
    row_counts = np.maximum(total[[0, 2, 1]], 2)
    variances = np.array([moments, np.maximum(low - mean_error**2, 0), high]) * row_counts / (row_counts - 1)
    return np.sqrt(
        [np.clip(variances[0], variances[1], np.maximum(*variances[1:])), variances[1], np.maximum(*variances[1:])]
    )
