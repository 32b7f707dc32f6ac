"""The whole table's arrivals within the finest time buckets, from which a model's time profile follows."""

from typing import NamedTuple

import numpy as np

from draftmark.model.columns import get_time_index
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_training.layout import Layout
from draftmark.model.search import count_not_above
from draftmark.model.time_grid import interpolate_share

_SLICE_COUNT = 32


class Arrivals(NamedTuple):
    """Each bucket is divided into _SLICE_COUNT slices of equal duration."""

    starts: np.ndarray  # [bucket + 1]
    slice_widths: np.ndarray  # [bucket]
    slice_counts: np.ndarray  # int64 [bucket, slice]
    extremes: np.ndarray  # [(first time, negated last time), bucket]


def allocate_arrivals(layout: Layout) -> Arrivals:
    starts, bucket_count = np.append(np.sort(layout.time_splits), np.inf), len(layout.time_splits)
    last_time = layout.summaries[get_time_index(layout.schema)].maximum if layout.schema.time_column else 0.0
    widths = np.ceil(np.diff(np.minimum(starts, max(last_time, starts[0]) + 1)) / _SLICE_COUNT).clip(1)
    return Arrivals(
        starts, widths, np.zeros((bucket_count, _SLICE_COUNT), np.int64), np.full((2, bucket_count), np.inf)
    )


@compile_helper
def replace_times_by_buckets(times: np.ndarray, arrivals: Arrivals) -> None:
    """Also add `times` to `arrivals`."""
    starts, slice_widths, slice_counts, extremes = arrivals
    bucket = 0
    for row in range(len(times)):
        time = times[row]
        if not starts[bucket] <= time < starts[bucket + 1]:  # Most rows are in the bucket of the previous one.
            bucket = count_not_above(starts[1:-1], time)
        times[row] = bucket
        slice_counts[bucket, int(min(max((time - starts[bucket]) / slice_widths[bucket], 0), _SLICE_COUNT - 1))] += 1
        extremes[0, bucket], extremes[1, bucket] = min(extremes[0, bucket], time), min(extremes[1, bucket], -time)


def build_time_profile(arrivals: Arrivals, step_us: int) -> np.ndarray:
    """Return [field of the profile, bucket]. Its error holds wherever a bucket is cut, however bursty the arrivals."""
    row_counts, first, last = arrivals.slice_counts.sum(1), arrivals.extremes[0], -arrivals.extremes[1]
    errors, buckets = np.zeros(len(row_counts)), np.flatnonzero(first < last)[:, None]
    edges = arrivals.starts[buckets] + arrivals.slice_widths[buckets] * np.arange(_SLICE_COUNT + 1)
    expected = row_counts[buckets] * interpolate_share(edges, first[buckets], last[buckets], step_us).clip(0, 1)
    actual = np.pad(arrivals.slice_counts[buckets[:, 0]].cumsum(1), ((0, 0), (1, 0)))
    inner_errors = np.maximum(actual[:, 1:] - expected[:, :-1], expected[:, 1:] - actual[:, :-1])
    is_divisible = np.diff(np.ceil(edges / step_us)) > 1  # A slice with one possible time is cut only at its edges.
    errors[buckets[:, 0]] = np.where(is_divisible, inner_errors, np.abs(actual - expected)[:, 1:]).max(1)
    return np.array([row_counts, first, last, errors])
