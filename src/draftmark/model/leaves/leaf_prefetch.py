"""The cache lines of a record that one query reads. They depend on the tier, not on the key."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, get_table_size, locate_cdf, locate_prefixes, locate_table
from draftmark.model.leaves.joints import get_pair_index, get_triple_index
from draftmark.model.leaves.leaf_items import LeafQuery
from draftmark.model.leaves.periods import WINDOWS
from draftmark.model.leaves.prefetch_queue import PrefetchQueue, add_section
from draftmark.model.leaves.time_positions import START, STOP
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.tiers import BUCKETS_TIER, CATEGORICAL, FIRST_SHAPED_TIER
from draftmark.model.vector_memory import get_lanes
from draftmark.model.weights import ZERO_WEIGHT


@compile_helper
def _get_period_range(positions: np.ndarray, level: int) -> tuple[int, int]:
    """Return the first period of `level` that a range touches, and the number of them."""
    first = int(positions[level, START])
    return first, max(1, int(np.ceil(positions[level, STOP])) - first)


@compile_helper
def _add_epochs(
    queue: PrefetchQueue, start: int, starts: np.ndarray, table: int, level: int, positions: np.ndarray
) -> None:
    size, (first, count) = starts[table + 1] - starts[table], _get_period_range(positions, level)
    add_section(queue, start + first * size, count * size)


@compile_helper
def _plan_joints(leaves: Leaves, weight: int, dimension_count: int, positions: np.ndarray, work: Workspace) -> None:
    offsets, queue, feature_count = leaves.offsets, work.prefetch_queue, len(leaves.features)
    has_own_pairs = get_table_size(leaves.pair_starts) > 0 and weight < offsets.pair_weights
    for second in range(2, dimension_count if has_own_pairs else 0):
        for first in range(1, second):
            row, column = work.dimensions[first].feature, work.dimensions[second].feature
            pair = get_pair_index(row, column, feature_count)
            start = locate_table(leaves.pair_starts, pair, weight, offsets.pair_level)
            _add_epochs(queue, offsets.pairs + start, leaves.pair_starts, pair, offsets.pair_level, positions)
            add_section(queue, offsets.pair_drifts + 2 * pair, 2)
            add_section(queue, offsets.modalities + row, column + 1 - row)
            add_section(queue, leaves.features[row].pair_edges, 8)
            add_section(queue, leaves.features[column].pair_edges, 8)
    if dimension_count == 4 and get_table_size(leaves.triple_starts) and weight < offsets.triple_weights:
        dimensions = work.dimensions
        triple = get_triple_index(dimensions[1].feature, dimensions[2].feature, dimensions[3].feature, feature_count)
        start = locate_table(leaves.triple_starts, triple, weight, offsets.triple_level)
        _add_epochs(queue, offsets.triples + start, leaves.triple_starts, triple, offsets.triple_level, positions)


@compile_helper
def _plan_marginals(
    leaves: Leaves, weight: int, dimension_count: int, is_whole: bool, positions: np.ndarray, work: Workspace
) -> None:
    offsets, queue = leaves.offsets, work.prefetch_queue
    first, count = _get_period_range(positions, offsets.window_level)
    for index in range(1, dimension_count):
        feature = leaves.features[work.dimensions[index].feature]
        if weight == 0 and feature.kind != CATEGORICAL:
            add_section(queue, feature.knots, 8 * feature.bin_count + 8)
            add_section(queue, feature.bin_shapes, 2 * feature.bin_count)
        add_section(queue, locate_cdf(feature, weight) - 2, 2 * feature.bin_count + 8)
        if is_whole:
            continue
        cell_count = feature.window_cell_count
        if cell_count > 0:
            start = feature.windows + weight * feature.window_stride + max(first - 1, 0) * cell_count
            add_section(queue, feature.window_edges, cell_count + 1)
            add_section(queue, start, min(count + 2, 1 << offsets.window_level) * cell_count)
        for end in range(2 * (weight == 0 and index == 1)):
            add_section(
                queue, offsets.drifts + (first + end * (count - 1)) * feature.drift_stride, feature.drift_stride
            )


@compile_helper
def plan_prefetch(leaves: Leaves, tier: int, query: LeafQuery, positions: np.ndarray, work: Workspace) -> None:
    """List the sections of a record of `tier` that are read for the time range at positions[level, (START, STOP)]."""
    offsets, queue, dimension_count = leaves.offsets, work.prefetch_queue, len(query.region.columns)
    first, count = _get_period_range(positions, offsets.bucket_level)
    start, stop = positions[offsets.bucket_level, START], positions[offsets.bucket_level, STOP]
    is_whole, is_shaped = start == 0 and stop == 1 << offsets.bucket_level, tier >= FIRST_SHAPED_TIER
    for index in range(len(query.weights)):
        weight = query.weights[index]
        if weight == ZERO_WEIGHT:
            continue
        add_section(queue, offsets.totals + 8 * weight, 8)
        if tier < BUCKETS_TIER:
            continue
        add_section(queue, offsets.dispersions + 8 * weight, 8)
        for end in range(0 if is_whole else 2):
            bucket = first + end * (count - 1)
            add_section(queue, locate_prefixes(leaves, weight) + 4 * bucket - 8, 16)
            add_section(queue, offsets.bucket_misfits + bucket, 1)
        if is_shaped and dimension_count > 1:
            if not is_whole and offsets.window_level > 0:
                buckets = work.periods.buckets[WINDOWS]
                low = int(get_lanes(buckets, 0)[0])
                high = int(get_lanes(buckets, work.periods.step_counts[WINDOWS] + 2)[0])
                add_section(queue, locate_prefixes(leaves, weight) + 4 * low - 4, 4 * (high - low) + 8)
            _plan_marginals(leaves, weight, dimension_count, is_whole, positions, work)
            _plan_joints(leaves, weight, dimension_count, positions, work)
