"""The ends of a time range among the buckets of a model.

A time *position* is a bucket index plus the share of the whole table's rows in that bucket that come earlier.
"""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_model import Timeline
from draftmark.model.search import count_not_above
from draftmark.model.time_grid import (
    PROFILE_ERROR,
    PROFILE_FIRST,
    PROFILE_LAST,
    PROFILE_ROWS,
    TimeLevels,
    interpolate_share,
)

START, STOP, START_ERROR, STOP_ERROR = range(4)

# A time inside a bucket's range of rows must not count as one of its edges, nor a range's stop as its start.
_MIN_POSITION_SHARE = 1e-4


@compile_helper
def locate_time(timeline: Timeline, levels: TimeLevels, time: float, end: int, positions: np.ndarray) -> float:
    """Fill positions[level, end] and its error for `end` START or STOP. Return the table's rows before `time`."""
    fine = count_not_above(timeline.starts[1:], min(time, 1e300))
    rows, first, last = (
        timeline.profile[PROFILE_ROWS, fine],
        timeline.profile[PROFILE_FIRST, fine],
        timeline.profile[PROFILE_LAST, fine],
    )
    rows_before, error_rows = timeline.cumulative_rows[fine] + rows * (time > last), 0.0
    if first < time <= last:
        share = interpolate_share(time, first, last, timeline.step_us)
        share = min(max(share, _MIN_POSITION_SHARE), 1 - 2 * _MIN_POSITION_SHARE) + _MIN_POSITION_SHARE * (end == STOP)
        rows_before, error_rows = rows_before + rows * share, timeline.profile[PROFILE_ERROR, fine]
    for level in range(len(levels.first_fine)):
        bucket = levels.bucket_of_fine[level, fine]
        low = timeline.cumulative_rows[levels.first_fine[level, bucket]]
        bucket_rows = max(timeline.cumulative_rows[levels.first_fine[level, bucket + 1]] - low, 1)
        positions[level, end] = bucket + (rows_before - low) / bucket_rows
        positions[level, START_ERROR + end] = error_rows / bucket_rows
    return rows_before
