"""The partial results of a batch of keys, from their masses in a time range and their shapes."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaves.shapes import Shape
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.partials import GRAIN, Partial, limit_partial
from draftmark.model.vector_memory import add_floats, get_lanes, store_tuple, transpose_vectors
from draftmark.model.vectors import LANE_COUNT, Vector, broadcast_value, select_value

_MIN_RELATIVE_WEIGHT = 0.25  # The rows near a cut may weigh more than the mean of the passing rows suggests.


@compile_helper
def measure_unfiltered(mass: TimeMass) -> Partial:
    grain, misfit = select_value(mass.variance > 0, mass.dispersion, 0.0), mass.misfit + mass.hidden_mass
    return Partial(mass.estimate, mass.variance, misfit, misfit, mass.low, mass.high, grain)


@compile_helper
def _get_limits(mass: TimeMass, shape: Shape) -> tuple[Vector, Vector]:
    return max(0.0, mass.low - shape.excluded_limit), min(mass.high, shape.included_limit)


@compile_helper
def measure_shaped(mass: TimeMass, shape: Shape, count_share: Vector) -> Partial:
    """The limits of `shape` are masses, and `count_share` is the share of the query's first weight."""
    # The rows that decide the error weigh like the passing rows where those are few, and vice versa.
    share, is_mixed = shape.share, min(count_share, 1 - count_share) >= 1e-6
    relative_weight = select_value(is_mixed, share * (1 - share) / (count_share * (1 - count_share)), 1.0)
    dispersion = mass.dispersion * max(relative_weight, _MIN_RELATIVE_WEIGHT)
    variance = mass.variance * share * min(share * max(relative_weight, 1.0), 1.0)
    variance += mass.estimate * shape.variance * dispersion
    misfit = mass.misfit * min(share + shape.up, 1.0) + mass.hidden_mass * max(relative_weight, 1.0)
    down, up = mass.estimate * shape.down + misfit, mass.estimate * shape.up + misfit
    (low, high), grain = _get_limits(mass, shape), select_value(variance > 0, dispersion, 0.0)
    return Partial(mass.estimate * share, variance, down, up, low, high, grain)


@compile_helper
def measure_borrowed(mass: TimeMass, shape: Shape) -> Partial:
    """A borrowed `shape`, whose limits are masses, gives the estimate, but only hard limits bound it."""
    (low, high), zero = _get_limits(mass, shape), broadcast_value(0.0)
    filtered = Partial(mass.estimate * shape.share, zero, high, high, low, high, zero)
    return select_value(shape.excluded_limit > 0, filtered, measure_unfiltered(mass))


@compile_helper
def add_lane_partials(partial: Partial, index: int, work: Workspace, partials: np.ndarray) -> None:
    """Add each lane of `partial` to partials[work.slots[lane], index], unless that slot is negative."""
    store_tuple(work.lane_values, transpose_vectors(limit_partial(*partial)))
    for lane in range(LANE_COUNT):
        if work.slots[lane] >= 0:
            target, addend = partials[work.slots[lane], index], get_lanes(work.lane_values, lane)
            add_floats(target, addend, GRAIN)
            target[GRAIN] = max(target[GRAIN], addend[GRAIN])
