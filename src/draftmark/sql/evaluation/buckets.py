"""Bucket keys as step functions of a column: the label of each value, and the edges at which the label changes."""

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import BucketKey, ComputedKey, NumericBucketKey
from draftmark.sql.arrays import flip_negative_bits
from draftmark.sql.evaluation.time_buckets import check_bucket_count, compute_time_edges, compute_time_labels
from draftmark.sql.planning.computed_keys import compute_key_edges, compute_key_labels

_INT64_MAX = 2**63 - 1
_QUOTIENT_ROUNDING_SHARE = 1e-15  # Exceeds the relative rounding error of a NUMERIC quotient.


def _compute_numeric_labels(key: NumericBucketKey, values: np.ndarray) -> np.ndarray:
    if len(values) == 0:
        return np.empty(0, dtype=np.int64)
    is_integer = values.dtype.kind == "i" and all(isinstance(part, int) for part in (key.width, key.origin, key.scale))
    extremes = [value.item() * key.scale - key.origin for value in (values.min(), values.max())]
    limit = 2**63 if is_integer else 2**53 * key.width
    if not -limit <= extremes[0] <= extremes[1] < limit:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f'a bucket index of column "{key.column}" is out of range')
    if not is_integer:
        return np.floor((values.astype(np.float64, copy=False) * key.scale - key.origin) / key.width).astype(np.int64)
    distances = values * key.scale - key.origin
    quotients = distances // key.width
    if key.expression and (max_gap := _QUOTIENT_ROUNDING_SHARE * max(key.width, *map(abs, extremes))) >= 1:
        gaps = (key.width - distances % key.width) % key.width
        if len(indices := np.flatnonzero((gaps > 0) & (gaps <= max_gap))):  # These may round up to the next bucket.
            quotients[indices] = compute_key_labels(ComputedKey(key.column, key.expression, True), values[indices])
    return quotients + ((distances < 0) & (quotients * key.width != distances)) if key.is_truncated else quotients


def compute_bucket_labels(key: BucketKey, values: np.ndarray) -> np.ndarray:
    """Return the int64 label of each value; `values` is int64, or float64 for a DOUBLE column."""
    if isinstance(key, NumericBucketKey):
        return _compute_numeric_labels(key, values)
    if isinstance(key, ComputedKey):
        return compute_key_labels(key, values)
    return compute_time_labels(key, values.astype(np.int64, copy=False))


def _search_numeric_edges(key: NumericBucketKey, labels: np.ndarray, bounds: np.ndarray) -> np.ndarray:
    """Return the smallest value with each label or above, by bisection, so that edges round as the labels do."""
    is_float = bounds.dtype.kind == "f"

    def decode_ordinals(ordinals: np.ndarray) -> np.ndarray:
        return flip_negative_bits(ordinals).view(np.float64) if is_float else ordinals

    low, high = flip_negative_bits(bounds.view(np.int64)) if is_float else bounds
    guesses = (key.origin + labels * float(key.width)) / key.scale
    guess_ordinals = flip_negative_bits(guesses.view(np.int64)) if is_float else guesses.astype(np.int64)
    below, above = np.clip(guess_ordinals - 2, low, high), np.clip(guess_ordinals + 2, low, high)
    below[_compute_numeric_labels(key, decode_ordinals(below)) >= labels] = low
    above[_compute_numeric_labels(key, decode_ordinals(above)) < labels] = high
    while len(pending := np.flatnonzero(below + 1 < above)):
        middle = (below[pending] >> 1) + (above[pending] >> 1) + (below[pending] & above[pending] & 1)
        is_above = _compute_numeric_labels(key, decode_ordinals(middle)) >= labels[pending]
        above[pending[is_above]] = middle[is_above]
        below[pending[~is_above]] = middle[~is_above]
    return decode_ordinals(above)


def _compute_numeric_edges(key: NumericBucketKey, low: float, high: float) -> tuple[np.ndarray, np.ndarray]:
    is_float = isinstance(low, float | np.floating) or isinstance(high, float | np.floating)
    bounds = np.array([low, high], dtype=np.float64 if is_float else np.int64)
    first_label, last_label = _compute_numeric_labels(key, bounds).tolist()
    check_bucket_count(key, last_label - first_label + 1)
    labels = first_label + np.arange(last_label - first_label + 1, dtype=np.int64)
    starts = np.concatenate((bounds[:1], _search_numeric_edges(key, labels[1:], bounds)))
    is_occupied = np.append(starts[:-1] < starts[1:], True)
    end = np.nextafter(high, np.inf) if is_float else min(int(high) + 1, _INT64_MAX)
    return np.append(starts[is_occupied], end), labels[is_occupied]


def compute_bucket_edges(key: BucketKey, low: float, high: float) -> tuple[np.ndarray, np.ndarray]:
    """Return n + 1 increasing edges that cover [low, high], and the label of each [edges[i], edges[i + 1]).

    Edges are float64 if `low` and `high` are floats, as they must be for a DOUBLE column, and int64 otherwise. The
    first and last bucket may be cut at `low` and `high`. Adjacent labels differ, but a label may recur.
    """
    if isinstance(key, NumericBucketKey):
        return _compute_numeric_edges(key, low, high)
    if isinstance(key, ComputedKey):
        return compute_key_edges(key, low, high)
    return compute_time_edges(key, np.array([int(low)]), np.array([int(high) + 1]))
