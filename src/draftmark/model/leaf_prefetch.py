"""The cache lines of a record that one query reads. They depend on the tier, not on the key."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.joints import get_pair_index
from draftmark.model.leaf_view import Leaf
from draftmark.model.shapes import Workspace, get_table_size, locate_table
from draftmark.model.tiers import BUCKETS_TIER, CATEGORICAL, FIRST_SHAPED_TIER
from draftmark.model.time_mass import START, STOP, get_period_range

_LINE_BYTES = 64
_MAX_SECTION_BYTES = 256  # The hardware prefetcher follows a longer section.
MAX_OFFSET_COUNT = 127


@compile_helper
def _add_section(plan: np.ndarray, start: int, size: int) -> None:
    """Append offsets that touch each line of a section, whatever the record's alignment. plan[0] is their count."""
    offset, last = start, start + min(size, _MAX_SECTION_BYTES) - 1
    while plan[0] < MAX_OFFSET_COUNT:
        plan[0] += 1
        plan[plan[0]] = min(offset, last)
        if offset >= last or size <= 8:
            break
        offset += _LINE_BYTES


@compile_helper
def _plan_shape(leaf: Leaf, weight: int, work: Workspace, plan: np.ndarray) -> None:
    offsets = leaf.offsets
    first, last = get_period_range(work.positions, offsets.window_level)
    for index in range(1, len(work.dimensions)):
        feature = leaf.features[work.dimensions[index].feature]
        if weight == 0:
            _add_section(plan, offsets.drifts + first * feature.drift_stride, feature.drift_stride)
            _add_section(plan, feature.drifts + last * feature.drift_stride, 2)
            if feature.kind != CATEGORICAL:
                _add_section(plan, feature.knots, 8 * feature.bin_count + 8)
                _add_section(plan, feature.bin_shapes, 2 * feature.bin_count)
        _add_section(plan, feature.cdfs + weight * feature.cdf_stride, 2 * feature.bin_count + 2)
        if feature.window_cell_count > 0:
            start = feature.windows + weight * feature.window_stride + first * feature.window_cell_count
            _add_section(plan, start, (last + 1 - first) * feature.window_cell_count)
            if weight == 0:
                _add_section(plan, feature.window_edges, 1)
        for earlier in range(1, index if get_table_size(leaf.pair_starts) and weight < offsets.pair_weights else 0):
            pair = get_pair_index(work.dimensions[earlier].feature, feature.number, len(leaf.features))
            start = locate_table(leaf.pair_starts, pair, weight, offsets.pair_weights, offsets.pair_level)
            _add_section(plan, offsets.pairs + start, leaf.pair_starts[pair + 1] - leaf.pair_starts[pair])
            if weight == 0:
                _add_section(plan, offsets.pair_drifts + pair, 1)
                _add_section(plan, feature.pair_edges, 1)


@compile_helper
def plan_prefetch(leaf: Leaf, tier: int, weights: np.ndarray, work: Workspace, plan: np.ndarray) -> None:
    """Fill plan[1:] with byte offsets in a record of `tier`, and plan[0] with their count."""
    offsets, positions = leaf.offsets, work.positions[leaf.offsets.bucket_level]
    first, last = int(positions[START]), int(positions[STOP])
    plan[0] = 0
    _add_section(plan, offsets.totals, offsets.prefixes - offsets.totals)
    if tier < BUCKETS_TIER:
        return
    _add_section(plan, offsets.bucket_misfits + first, 1)
    if last - first > _LINE_BYTES // 4:
        _add_section(plan, offsets.bucket_misfits + last, 1)
    for index in range(len(weights)):
        if weights[index] > 0 or index == 0:
            start = offsets.prefixes + (4 * weights[index] << offsets.bucket_level)
            if last - first > _LINE_BYTES // 4:
                _add_section(plan, start + 4 * first - 8, 16)
                _add_section(plan, start + 4 * last - 8, 16)
            else:
                _add_section(plan, start + 4 * first - 8, 4 * (last - first) + 16)
            if tier >= FIRST_SHAPED_TIER:
                _plan_shape(leaf, weights[index], work, plan)
