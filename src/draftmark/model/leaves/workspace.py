"""The scratch arrays of the leaf kernel."""

import operator
import threading
from typing import NamedTuple

import numpy as np

from draftmark.model.descriptors import Descriptor
from draftmark.model.leaves.cells import MAX_CELL_COUNT
from draftmark.model.leaves.joints import PairSummary
from draftmark.model.leaves.leaf_items import ItemLists, allocate_item_lists
from draftmark.model.leaves.marginals import CUT_FIELD_COUNT, ODDS_OF_CODE
from draftmark.model.leaves.periods import Edge, Periods, allocate_periods
from draftmark.model.leaves.prefetch_queue import PrefetchQueue, allocate_prefetch_queue
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.spans import allocate_vectors
from draftmark.model.tiers import RESOLUTIONS
from draftmark.model.vectors import LANE_COUNT

LENDER_FIELD_COUNT = 3  # A Shape's share and its two limits.

# A dimension's feature, the ranges first to last of the cell being integrated, and whether their cuts are located.
_DIMENSION_DTYPE = np.dtype([(name, np.int64) for name in ("feature", "first", "last", "is_located")])
# A text feature has up to 3 more cells than a numeric one, and NULL has its own.
_MAX_TABLE_SIZE = max(max((each.pair_cells + 4) ** 2, (each.triple_cells + 3) ** 3) for each in RESOLUTIONS)


class Capacity(NamedTuple):
    dimension_count: int
    run_length: int  # The most consecutive ranges of one feature that belong to one cell.
    weight_count: int
    lender_value_count: int


class Workspace(NamedTuple):
    """All arrays from `positions` on hold vectors."""

    lists: ItemLists
    periods: Periods
    odds_of_code: np.ndarray
    dimensions: np.ndarray  # _DIMENSION_DTYPE; 0 is time, which has no entry of its own
    active: np.ndarray  # The dimensions that exclude some rows, in the lanes being joined.
    summary_weights: np.ndarray  # [dimension, later dimension]: the weight of each of `summaries`, or -1
    is_mixed: np.ndarray  # [position in the query's weights, dimension]: whether its `windows` belong to this batch
    prefetch_queue: PrefetchQueue
    slots: np.ndarray  # [lane]
    lender_shapes: np.ndarray  # Flat [lender, combination of runs, weight, field].
    positions: np.ndarray  # [(START, STOP, START_ERROR, STOP_ERROR)] among the tier's buckets
    lane_values: np.ndarray  # Passes numbers between scalar and vector code.
    masses: np.ndarray  # [weight, field of TimeMass]
    edges: np.ndarray  # [weight, (first, last window), field of Edge]
    windows: np.ndarray  # [weight, dimension, (unresolved share, rounding, then the share of each cell)]
    cuts: np.ndarray  # [dimension, cut of the current run, field]
    marginals: np.ndarray  # [dimension, (share, variance, misfit, role)]
    cells: np.ndarray  # [position in `active`, row of a cell array, cell]
    summaries: np.ndarray  # [dimension, later dimension, field of PairSummary]
    pairs: np.ndarray  # [one of the first three positions in `active`, a later position, field of Joint]
    table: np.ndarray
    squares: np.ndarray


_USUAL_CAPACITY = Capacity(8, 64, 16, 1 << 14)
_thread_state = threading.local()


def _allocate_workspace(capacity: Capacity) -> Workspace:
    dimension_count = capacity.dimension_count
    return Workspace(
        allocate_item_lists(),
        allocate_periods(),
        ODDS_OF_CODE,
        np.empty(dimension_count, _DIMENSION_DTYPE),
        np.empty(dimension_count, np.int64),
        np.empty((dimension_count, dimension_count), np.int64),
        np.empty((capacity.weight_count, dimension_count), np.bool_),
        allocate_prefetch_queue(),
        np.empty(LANE_COUNT, np.int64),
        np.empty(capacity.lender_value_count),
        allocate_vectors(4),
        allocate_vectors(LANE_COUNT),
        allocate_vectors(capacity.weight_count, len(TimeMass._fields)),
        allocate_vectors(capacity.weight_count, 2, len(Edge._fields)),
        allocate_vectors(capacity.weight_count, dimension_count, 2 + MAX_CELL_COUNT),
        allocate_vectors(dimension_count, 2 * capacity.run_length, CUT_FIELD_COUNT),
        allocate_vectors(dimension_count, 4),
        allocate_vectors(dimension_count, 4, MAX_CELL_COUNT),
        allocate_vectors(dimension_count, dimension_count, len(PairSummary._fields)),
        allocate_vectors(3, dimension_count, 4),
        allocate_vectors(_MAX_TABLE_SIZE),
        allocate_vectors(_MAX_TABLE_SIZE),
    )


def get_workspace(capacity: Capacity) -> Descriptor:
    """Return the calling thread's Workspace, or a new one if that has less than `capacity`."""
    if any(map(operator.gt, capacity, _USUAL_CAPACITY)):
        return Descriptor(_allocate_workspace(Capacity(*map(max, capacity, _USUAL_CAPACITY))))
    if not hasattr(_thread_state, "workspace"):
        _thread_state.workspace = Descriptor(_allocate_workspace(_USUAL_CAPACITY))
    return _thread_state.workspace
