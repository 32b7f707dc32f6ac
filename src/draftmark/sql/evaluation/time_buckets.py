"""Calendar arithmetic, and the labels and edges of time buckets and calendar fields."""

from collections.abc import Callable

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import BucketKey, TimeBucketKey, TimeFieldKey
from draftmark.sql.time_zones import DAY_US, HOUR_US, MINUTE_US, convert_time_zone, find_offset_periods

MAX_BUCKET_COUNT = 4_000_000

_MONTH_COUNTS = {"month": 1, "quarter": 3, "year": 12}
_MONDAY_US = 4 * DAY_US  # 1970-01-05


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


def compute_time_labels(key: TimeBucketKey | TimeFieldKey, values: np.ndarray) -> np.ndarray:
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


def check_bucket_count(key: BucketKey, bucket_count: int) -> None:
    if bucket_count > MAX_BUCKET_COUNT and key == TimeBucketKey(key.column, "fixed", 1):
        raise DraftmarkError(
            ErrorCode.NEEDS_EXACT,
            f"grouping by the values of TIMESTAMP column \"{key.column}\" needs mode 'exact'; models group by "
            f"{key.column}::date or date_trunc(unit, {key.column})",
        )
    if bucket_count > MAX_BUCKET_COUNT:
        raise DraftmarkError(
            ErrorCode.NEEDS_EXACT,
            f'grouping column "{key.column}" spans {bucket_count:,} buckets, over the limit of '
            f"{MAX_BUCKET_COUNT:,} in models; use mode 'exact', wider buckets or a narrower filter on the column",
        )


def _list_grid_points(firsts: np.ndarray, ends: np.ndarray, width: int) -> tuple[np.ndarray, np.ndarray]:
    """Return range(firsts[i], ends[i], width) for every i, concatenated, and the index at which each range starts."""
    counts = (ends - firsts - 1) // width + 1
    offsets = np.cumsum(counts) - counts
    return np.repeat(firsts - offsets * width, counts) + np.arange(counts.sum()) * width, offsets


def _split_at_offset_changes(
    key: TimeBucketKey | TimeFieldKey, starts: np.ndarray, ends: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Split ranges so that the wall clock of `key` jumps within none of them."""
    probes = np.append(_list_grid_points(starts, ends, 300 * DAY_US)[0], ends)
    source_changes, source_offsets = find_offset_periods(key.source_time_zone, probes, is_from_local=True)
    changes, _ = find_offset_periods(key.time_zone, probes, is_from_local=False)
    changes = np.union1d(source_changes[1:], np.subtract.outer(changes[1:], np.unique(source_offsets)))
    changes = changes[(changes > starts[0]) & (changes < ends[np.searchsorted(starts, changes) - 1])]
    return np.union1d(starts, changes), np.union1d(ends, changes)


def compute_time_edges(
    key: TimeBucketKey | TimeFieldKey, starts: np.ndarray, ends: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return n + 1 edges and n labels, which are valid within the sorted, disjoint ranges [starts[i], ends[i])."""
    width, origin = get_grid(key)
    check_bucket_count(key, int((ends - starts).sum()) // width + 1)
    if key.time_zone == key.source_time_zone == "UTC":
        edges, _ = _list_grid_points(starts - (starts + key.shift_us - origin) % width, ends, width)
        end = edges[-1] + width
    else:
        starts, ends = _split_at_offset_changes(key, starts, ends)
        edges, offsets = _list_grid_points(starts - (_convert_to_wall_clock(key, starts) - origin) % width, ends, width)
        edges[offsets], end = starts, ends[-1]
    labels = compute_time_labels(key, edges)
    is_first = np.concatenate(([True], labels[1:] != labels[:-1]))
    return np.append(edges[is_first], end), labels[is_first]
