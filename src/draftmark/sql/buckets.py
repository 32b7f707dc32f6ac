"""Bucket keys as step functions of a column: the label of each value, and the edges at which the label changes."""

from collections.abc import Callable

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import BucketKey, NumericBucketKey, TimeBucketKey, TimeFieldKey
from draftmark.sql.time_zones import DAY_US, HOUR_US, MINUTE_US, convert_time_zone, find_offset_periods

MAX_BUCKET_COUNT = 4_000_000

_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}
_MONDAY_US = 4 * DAY_US  # 1970-01-05
_INT64_MAX = 2**63 - 1


def _get_month_indices(values: np.ndarray) -> np.ndarray:
    return values.view("datetime64[us]").astype("datetime64[M]").view(np.int64)


def _get_month_starts(month_indices: np.ndarray) -> np.ndarray:
    return month_indices.view("datetime64[M]").astype("datetime64[us]").view(np.int64)


def _truncate_months(values: np.ndarray, month_count: int) -> np.ndarray:
    return _get_month_starts(_get_month_indices(values) // month_count * month_count)


def _get_day_indices(values: np.ndarray, month_count: int) -> np.ndarray:
    return (values - _truncate_months(values, month_count)) // DAY_US


def _get_weekday_indices(values: np.ndarray) -> np.ndarray:
    return (values - _MONDAY_US) // DAY_US % 7


def _get_thursdays(values: np.ndarray) -> np.ndarray:
    """An ISO week belongs to the year of its Thursday."""
    return values + (3 - _get_weekday_indices(values)) * DAY_US


def add_months(values: np.ndarray, month_count: int) -> np.ndarray:
    """Add calendar months to timestamps, moving a day that the target month lacks to its last day."""
    months = _get_month_indices(values) + month_count
    days = _get_month_starts(months) + _get_day_indices(values, 1) * DAY_US
    return np.minimum(days, _get_month_starts(months + 1) - DAY_US) + values % DAY_US


# Each calendar field, with the width in microseconds of a grid on whose cells it is constant.
TIME_FIELDS: dict[str, tuple[int, Callable[[np.ndarray], np.ndarray]]] = {
    "minute": (MINUTE_US, lambda values: values // MINUTE_US % 60),
    "hour": (HOUR_US, lambda values: values // HOUR_US % 24),
    "day": (DAY_US, lambda values: _get_day_indices(values, 1) + 1),
    "dow": (DAY_US, lambda values: (_get_weekday_indices(values) + 1) % 7),
    "isodow": (DAY_US, lambda values: _get_weekday_indices(values) + 1),
    "doy": (DAY_US, lambda values: _get_day_indices(values, 12) + 1),
    "week": (DAY_US, lambda values: _get_day_indices(_get_thursdays(values), 12) // 7 + 1),
    "month": (DAY_US, lambda values: _get_month_indices(values) % 12 + 1),
    "quarter": (DAY_US, lambda values: _get_month_indices(values) % 12 // 3 + 1),
    "year": (DAY_US, lambda values: _get_month_indices(values) // 12 + 1970),
    "isoyear": (DAY_US, lambda values: _get_month_indices(_get_thursdays(values)) // 12 + 1970),
}


def get_grid(key: TimeBucketKey | TimeFieldKey) -> tuple[int, int]:
    """Return the (width, origin) of a wall-clock grid on whose cells the label of `key` is constant."""
    if isinstance(key, TimeFieldKey):
        return TIME_FIELDS[key.field][0], 0
    if key.unit == "fixed":
        return key.width_us, key.origin_us % key.width_us
    return (7 * DAY_US, _MONDAY_US) if key.unit == "week" else (DAY_US, 0)


def _convert_to_wall_clock(key: TimeBucketKey | TimeFieldKey, values: np.ndarray) -> np.ndarray:
    instants = convert_time_zone(values, key.source_time_zone, is_from_local=True)
    local_values = convert_time_zone(instants, key.time_zone)
    return local_values + key.shift_us if key.shift_us else local_values


def _compute_time_labels(key: TimeBucketKey | TimeFieldKey, values: np.ndarray) -> np.ndarray:
    local_values = _convert_to_wall_clock(key, values)
    if isinstance(key, TimeFieldKey):
        return TIME_FIELDS[key.field][1](local_values)
    if key.unit in _MONTH_COUNTS:
        starts = _truncate_months(local_values, _MONTH_COUNTS[key.unit])
    else:
        width, origin = get_grid(key)
        starts = (local_values - origin) // width * width + origin
    if key.is_local_label or key.time_zone == "UTC":
        return starts
    if key.unit == "fixed":
        # As in PostgreSQL, units below a day keep the value's own offset, so a repeated hour forms two buckets.
        instants = convert_time_zone(values, key.source_time_zone, is_from_local=True)
        return starts - (local_values - key.shift_us - instants)
    return convert_time_zone(starts, key.time_zone, is_from_local=True)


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
    return quotients + ((distances < 0) & (quotients * key.width != distances)) if key.is_truncated else quotients


def compute_bucket_labels(key: BucketKey, values: np.ndarray) -> np.ndarray:
    """Return the int64 label of each value; `values` is int64, or float64 for a DOUBLE column."""
    if isinstance(key, NumericBucketKey):
        return _compute_numeric_labels(key, values)
    return _compute_time_labels(key, values.astype(np.int64, copy=False))


def _check_bucket_count(key: BucketKey, bucket_count: int) -> None:
    if bucket_count > MAX_BUCKET_COUNT and key == TimeBucketKey(key.column, "fixed", 1):
        raise DraftmarkError(
            ErrorCode.NEEDS_EXACT,
            f"grouping by the values of TIMESTAMP column \"{key.column}\" needs mode 'exact'; models group by "
            f"{key.column}::date or date_trunc(unit, {key.column})",
        )
    if bucket_count > MAX_BUCKET_COUNT:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f'grouping column "{key.column}" spans {bucket_count:,} buckets, over the limit of '
            f"{MAX_BUCKET_COUNT:,}; use wider buckets or filter the column to a narrower range",
        )


def _find_offset_changes(key: TimeBucketKey | TimeFieldKey, low: int, high: int) -> list[int]:
    """Return a sorted superset of the values in (low, high] at which the wall clock of `key` jumps."""
    source_starts, source_offsets = find_offset_periods(key.source_time_zone, low, high, is_from_local=True)
    starts, _ = find_offset_periods(key.time_zone, low, high, is_from_local=False)
    changes = np.union1d(source_starts[1:], np.subtract.outer(starts[1:], np.unique(source_offsets)))
    return changes[(changes > low) & (changes <= high)].tolist()


def _compute_time_edges(key: TimeBucketKey | TimeFieldKey, low: int, high: int) -> tuple[np.ndarray, np.ndarray]:
    width, origin = get_grid(key)
    _check_bucket_count(key, (high - low) // width + 1)
    is_utc = key.time_zone == key.source_time_zone == "UTC"
    period_starts = [low] if is_utc else [low, *_find_offset_changes(key, low, high)]
    local_starts = _convert_to_wall_clock(key, np.array(period_starts, dtype=np.int64)).tolist()
    periods = []
    for start, end, local_start in zip(period_starts, [*period_starts[1:], high + 1], local_starts, strict=True):
        cell_starts = np.arange(start - (local_start - origin) % width, end, width, dtype=np.int64)
        if not is_utc:
            cell_starts[0] = start
        periods.append(cell_starts)
    starts = np.concatenate(periods)
    labels = _compute_time_labels(key, starts)
    is_first = np.concatenate(([True], labels[1:] != labels[:-1]))
    return np.append(starts[is_first], int(starts[-1]) + width if is_utc else high + 1), labels[is_first]


def flip_negative_bits(bits: np.ndarray) -> np.ndarray:
    """Map float64 bit patterns to int64 ordinals that sort as the floats do. The mapping is its own inverse."""
    return bits ^ ((bits >> 63) & _INT64_MAX)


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
    _check_bucket_count(key, last_label - first_label + 1)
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
    return _compute_time_edges(key, int(low), int(high))
