"""The grids without bins of one key, as numbers, or of LANE_COUNT keys of one tier, as vectors."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.grid_access import locate_values
from draftmark.model.cells.groups import Triple
from draftmark.model.cells.request import Request
from draftmark.model.format.model import ARRIVALS, SUM, TOTALS, VALID
from draftmark.model.simd.lanes import LANE_COUNT, Record, compile_inline, decode_float16
from draftmark.model.simd.vector_memory import gather_vector, transpose_rows
from draftmark.model.simd.vectors import convert_like

MAX_GATHERED_BUCKET_COUNT = 256
SCRATCH_SHAPE = 4, MAX_GATHERED_BUCKET_COUNT + LANE_COUNT

_NEIGHBOR_COUNT = 2  # On each side of a cut bucket, that its error terms read.


class KeyGrids(NamedTuple):
    """If `is_exact`, only `row_count` and `exact_totals` are valid. Otherwise all fields but `exact_totals` are."""

    is_exact: bool  # Whether the request covers all time, and the family has the exact totals of the key.
    row_count: float
    exact_totals: Triple  # [moment]
    arrival_variance: float  # This and the next are as in Marginals.
    rounding_deviation: float
    arrivals: np.ndarray  # [bucket]
    totals: tuple[np.ndarray, np.ndarray, np.ndarray]  # [moment][bucket]


@compile_inline
def find_span(request: Request, tier: Record, grid: int) -> tuple[int, int]:
    """Return the range of the buckets of `grid` that the query touches, with their neighbors."""
    spans, level = request.time_groups.spans, tier.time_levels[grid]
    return max(spans[level, 0] - _NEIGHBOR_COUNT, 0), min(spans[level, 1] + _NEIGHBOR_COUNT, tier.bucket_counts[grid])


@compile_inline
def _locate_arrival_variance(request: Request, tier_index: int, key: int) -> int:
    index = len(request.marginals.tiers) + key
    return index if index < len(request.marginals.arrival_variances) else tier_index


@compile_inline
def read_key_grids(request: Request, tier_index: int, key: int) -> KeyGrids:
    marginals, weights, exact = request.marginals, request.filters.weights, request.exact_totals
    tier, values, index = marginals.tiers[tier_index], marginals.totals, np.uint64(key)
    is_exact, exact_totals = request.time_groups.is_whole and key < exact.shape[1], (0.0, 0.0, 0.0)
    variance = deviation = 0.0
    if is_exact:
        exact_totals = exact[0, index], exact[np.uint64(weights[VALID]), index], exact[np.uint64(weights[SUM]), index]
    else:
        variance = np.float64(marginals.arrival_variances[_locate_arrival_variance(request, tier_index, key)])
        deviation = np.float64(decode_float16(marginals.rounding_deviations[index, np.uint64(weights[SUM])]))
    arrivals = values[locate_values(tier, ARRIVALS, key, 0, 0) :][: tier.bucket_counts[ARRIVALS]]
    totals = (
        values[locate_values(tier, TOTALS, key, 0, 0) :][: tier.bucket_counts[TOTALS]],
        values[locate_values(tier, TOTALS, key, weights[VALID], 0) :][: tier.bucket_counts[TOTALS]],
        values[locate_values(tier, TOTALS, key, weights[SUM], 0) :][: tier.bucket_counts[TOTALS]],
    )
    return KeyGrids(
        is_exact, np.float64(marginals.row_counts[index]), exact_totals, variance, deviation, arrivals, totals
    )


@compile_inline
def gather_key_grids(
    request: Request, tier_index: int, keys: np.ndarray, indices: np.ndarray, scratch: np.ndarray
) -> KeyGrids:
    """The tier has at most MAX_GATHERED_BUCKET_COUNT buckets. `indices[lane]` is scratch space.

    The result's arrays are views of the vectors `scratch`, which have SCRATCH_SHAPE.
    """
    marginals, weights, exact = request.marginals, request.filters.weights, request.exact_totals
    tier, row_count = marginals.tiers[tier_index], gather_vector(marginals.row_counts, 0, 1, keys, 0)
    size, zero = tier.bucket_counts[TOTALS], convert_like(0.0, row_count)
    arrivals, totals = (
        scratch[3][: tier.bucket_counts[ARRIVALS]],
        (scratch[0][:size], scratch[1][:size], scratch[2][:size]),
    )
    is_exact = request.time_groups.is_whole and tier.first_key < exact.shape[1]
    if is_exact:
        valid_count = gather_vector(exact, weights[VALID] * exact.shape[1], 1, keys, 0)
        total = gather_vector(exact, weights[SUM] * exact.shape[1], 1, keys, 0)
        exact_totals = gather_vector(exact, 0, 1, keys, 0), valid_count, total
        return KeyGrids(is_exact, row_count, exact_totals, zero, zero, arrivals, totals)
    span = np.int64(0), size
    if not request.time_groups.is_whole:
        span, own_span = find_span(request, tier, np.int64(TOTALS)), find_span(request, tier, np.int64(ARRIVALS))
        transpose_rows(marginals.totals, locate_values(tier, ARRIVALS, 0, 0, 0), keys, own_span, arrivals)
    for moment, weight in enumerate(weights):
        transpose_rows(marginals.totals, locate_values(tier, TOTALS, 0, weight, 0), keys, span, scratch[moment][:size])
    for lane, key in enumerate(keys):
        indices[lane] = _locate_arrival_variance(request, tier_index, key)
    variance, deviations = gather_vector(marginals.arrival_variances, 0, 1, indices, 0), marginals.rounding_deviations
    deviation = gather_vector(deviations, weights[SUM], deviations.shape[1], keys, 0)
    return KeyGrids(is_exact, row_count, (zero, zero, zero), variance, deviation, arrivals, totals)
