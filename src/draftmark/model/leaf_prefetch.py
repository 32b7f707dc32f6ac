"""The cache lines of a record that one query reads. They depend on the tier, not on the key."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.joints import get_pair_index
from draftmark.model.leaf_items import LeafQuery
from draftmark.model.leaf_view import Leaves, get_table_size, locate_table
from draftmark.model.spans import prefetch_item
from draftmark.model.tiers import BUCKETS_TIER, CATEGORICAL, FIRST_SHAPED_TIER
from draftmark.model.time_positions import START, STOP
from draftmark.model.workspace import MAX_PREFETCH_COUNT, Workspace

_LINE_BYTES = 64
_MAX_SECTION_BYTES = 256  # The hardware prefetcher follows a longer section.


@compile_helper
def _add_section(plan: np.ndarray, start: int, size: int) -> None:
    """Append offsets that touch each line of a section, whatever the record's alignment. plan[0] is their count."""
    offset, last = start, start + min(size, _MAX_SECTION_BYTES) - 1
    while plan[0] < MAX_PREFETCH_COUNT:
        plan[0] += 1
        plan[plan[0]] = min(offset, last)
        if offset >= last or size <= 8:
            break
        offset += _LINE_BYTES


@compile_helper
def _plan_shape(leaves: Leaves, weight: int, dimension_count: int, positions: np.ndarray, work: Workspace) -> None:
    offsets, plan = leaves.offsets, work.prefetch_plan
    first = int(positions[offsets.window_level, START])
    last = max(first, int(np.ceil(positions[offsets.window_level, STOP])) - 1)
    for index in range(1, dimension_count):
        feature = leaves.features[work.dimensions[index].feature]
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
        for earlier in range(1, index if get_table_size(leaves.pair_starts) and weight < offsets.pair_weights else 0):
            pair = get_pair_index(work.dimensions[earlier].feature, feature.number, len(leaves.features))
            start = locate_table(leaves.pair_starts, pair, weight, offsets.pair_weights, offsets.pair_level)
            _add_section(plan, offsets.pairs + start, leaves.pair_starts[pair + 1] - leaves.pair_starts[pair])
            if weight == 0:
                _add_section(plan, offsets.pair_drifts + pair, 1)
                _add_section(plan, feature.pair_edges, 1)


@compile_helper
def plan_prefetch(leaves: Leaves, tier: int, query: LeafQuery, positions: np.ndarray, work: Workspace) -> None:
    """Fill work.prefetch_plan for a record of `tier`, and the time range at positions[level, (START, STOP)]."""
    offsets, weights, plan = leaves.offsets, query.weights, work.prefetch_plan
    first, last = int(positions[offsets.bucket_level, START]), int(positions[offsets.bucket_level, STOP])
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
                _plan_shape(leaves, weights[index], len(query.region.columns), positions, work)


@compile_helper
def prefetch_records(records: np.ndarray, items: np.ndarray, plan: np.ndarray) -> None:
    for item in range(len(items)):
        record = records[items[item].record_start :]
        for index in range(1, plan[0] + 1):
            prefetch_item(record, plan[index])
