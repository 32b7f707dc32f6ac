"""The ends of a time range among the buckets of a model.

A time *position* is a bucket index plus the share of the whole table's rows in that bucket that come earlier.
"""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_model import Timeline
from draftmark.model.partials import bound_cut_error
from draftmark.model.search import count_not_above
from draftmark.model.time_grid import PROFILE_FIRST, PROFILE_LAST, PROFILE_ROWS, TimeLevels

START, STOP, START_ERROR, STOP_ERROR = range(4)

_MIN_POSITION_SHARE = 1e-6  # A time inside a bucket's range of rows must not count as one of its edges.
_DENSITY_NEIGHBORS = 2  # The finest buckets on each side whose density shows how uneven the table's arrivals are.
_DENSITY_NOISE_SIGMAS = 2.0  # A density step within this many Poisson deviations is noise.
_DENSITY_STEP_ROUGHNESS = 0.5  # About half of the step to a neighbor falls within the bucket.
_MAX_DENSITY_STEP = 4.0  # Beyond this step, bound_cut_error already allows any split of the bucket.


@compile_helper
def _get_density(timeline: Timeline, bucket: int) -> float:
    profile = timeline.profile
    return profile[PROFILE_ROWS, bucket] / max(
        profile[PROFILE_LAST, bucket] - profile[PROFILE_FIRST, bucket] + timeline.step_us, 1.0
    )


@compile_helper
def _measure_table_roughness(timeline: Timeline, bucket: int) -> float:
    bucket_count = len(timeline.starts)
    roughness = 1.0 if bucket_count == 1 else 0.0
    noise = _DENSITY_NOISE_SIGMAS / np.sqrt(timeline.profile[PROFILE_ROWS, bucket])
    for neighbor in range(max(bucket - _DENSITY_NEIGHBORS, 0), min(bucket + _DENSITY_NEIGHBORS + 1, bucket_count)):
        step = abs(_get_density(timeline, neighbor) / _get_density(timeline, bucket) - 1) - noise
        roughness = max(roughness, _DENSITY_STEP_ROUGHNESS * min(step, _MAX_DENSITY_STEP))
    return roughness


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
        share = np.ceil((time - first) / timeline.step_us) * timeline.step_us / (last - first + timeline.step_us)
        share = min(max(share, _MIN_POSITION_SHARE), 1 - _MIN_POSITION_SHARE)
        rows_before += rows * share
        roughness = _measure_table_roughness(timeline, fine)
        # Where neighboring buckets differ much, arrivals come in bursts, and one can lie on either side of the cut.
        error_rows = rows * (bound_cut_error(share * (1 - share), roughness) + 1.5 * roughness * roughness)
    for level in range(len(levels.first_fine)):
        bucket = levels.bucket_of_fine[level, fine]
        low = timeline.cumulative_rows[levels.first_fine[level, bucket]]
        bucket_rows = max(timeline.cumulative_rows[levels.first_fine[level, bucket + 1]] - low, 1)
        positions[level, end] = bucket + (rows_before - low) / bucket_rows
        positions[level, START_ERROR + end] = error_rows / bucket_rows
    return rows_before
