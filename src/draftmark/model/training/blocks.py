"""The additive parameters of a window, as a sequence of blocks that are summed, coded and merged one at a time."""

import math
import threading
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import create_time_grid
from draftmark.model.format.model import TOTALS
from draftmark.model.lookup import gather_values
from draftmark.model.simd.lanes import Record
from draftmark.model.training.budget import count_grid_values
from draftmark.model.training.density_sums import (
    DensitySums,
    add_density_rows,
    allocate_density_sums,
    coarsen_bins,
    exchange_density_sums,
)
from draftmark.model.training.packed_rows import RowBuffer
from draftmark.model.training.plan import Plan
from draftmark.model.training.range_coder import Coder
from draftmark.model.training.row_encoding import sort_rows
from draftmark.model.training.tier_exchange import exchange_tier_counts, exchange_tier_sums
from draftmark.model.training.tier_sums import Geometry, TierSums, add_tier_rows, allocate_tier_sums, create_slot_maps

DENSITY_FAMILY = -1
BlockId = tuple[int, int]  # (family, tier), or (DENSITY_FAMILY, tree).
Block = DensitySums | TierSums

_SLICES_PER_PARTITION = 3
_MAX_SLICE_VALUE_COUNT = 1 << 18  # The sums of a slice stay in the cache while it is decoded and added.


class BlockSlice(NamedTuple):
    """The unit of coding: a range of one tier's keys, or all components of one tree."""

    block_id: BlockId
    start: int
    stop: int
    partition: int

    def select_sums(self, block: Block) -> Block:
        return type(block)(*(sums[self.start : self.stop] for sums in block))


def list_block_ids(plan: Plan) -> list[BlockId]:
    block_ids = [(DENSITY_FAMILY, index) for index in range(len(plan.structure.trees))]
    for family_index, family in enumerate(plan.families):
        tier_indices = np.flatnonzero(family.tiers["bucket_counts"][:, TOTALS]).tolist()
        block_ids += [(family_index, index) for index in tier_indices]
    return block_ids


def list_slices(plan: Plan) -> list[BlockSlice]:
    """Return the slices of all blocks. Partitions are ranges of them that take similar times to decode."""
    block_ids, slices, position = list_block_ids(plan), [], 0.0
    value_counts = {index: count_grid_values(family.tiers).sum(1) for index, family in enumerate(plan.families)}
    component_counts = np.array([len(tree.split_nodes) + 1 for tree in plan.structure.trees])
    value_counts[DENSITY_FAMILY] = component_counts * plan.structure.layout.starts[-1]
    sizes = [int(value_counts[family_index][index]) for family_index, index in block_ids]
    costs = [_estimate_cost(plan, *item) for item in zip(block_ids, sizes, strict=True)]
    partition_cost = sum(costs) / plan.partition_count
    for block_id, size, cost in zip(block_ids, sizes, costs, strict=True):
        key_count = _count_keys(plan, block_id)
        slice_count = 1 + int(max(size / _MAX_SLICE_VALUE_COUNT, _SLICES_PER_PARTITION * cost / partition_cost))
        slice_count = 1 if block_id[0] == DENSITY_FAMILY else max(min(slice_count, key_count), 1)
        for index in range(slice_count):
            start, stop = key_count * index // slice_count, key_count * (index + 1) // slice_count
            partition = int((position + cost * (index + 0.5) / slice_count) / partition_cost)
            slices.append(BlockSlice(block_id, start, stop, min(partition, plan.partition_count - 1)))
        position += cost
    return slices


def _estimate_cost(plan: Plan, block_id: BlockId, value_count: int) -> float:
    """A value takes longer to decode the more rows it has: from 40 ns in small keys to 140 ns in the largest."""
    family_index, index = (0, 0) if block_id[0] == DENSITY_FAMILY else block_id
    sizes = plan.families[family_index].sizes
    row_count = float(sizes.mean_row_counts[index] * sizes.key_counts[index])
    # Hosts must agree on the result. Square roots round the same on every platform, unlike powers.
    return 1 + math.sqrt(value_count * math.sqrt(value_count * row_count))


def _count_keys(plan: Plan, block_id: BlockId) -> int:
    family_index, index = block_id
    if family_index == DENSITY_FAMILY:
        return len(plan.structure.trees[index].split_nodes) + 1
    return int(plan.families[family_index].tiers["key_count"][index])


def _slice_tier(plan: Plan, block_slice: BlockSlice) -> Record:
    family_index, index = block_slice.block_id
    tier = plan.families[family_index].tiers[index].copy()
    tier["first_key"] += block_slice.start
    tier["key_count"] = block_slice.stop - block_slice.start
    return tier


def allocate_slice(plan: Plan, block_slice: BlockSlice) -> Block:
    structure, (family_index, index) = plan.structure, block_slice.block_id
    if family_index == DENSITY_FAMILY:
        return allocate_density_sums(structure, structure.trees[index])
    return allocate_tier_sums(_slice_tier(plan, block_slice), len(structure.trees))


class BlockLayout:
    """The blocks of a plan. `time_counts` has one host's rows in each fine time bin, which predict its blocks."""

    def __init__(self, plan: Plan, time_counts: np.ndarray) -> None:
        self._plan = plan
        trees, encoding = plan.structure.trees, plan.structure.encoding
        self._grid = create_time_grid(encoding.time_levels, time_counts)
        split_nodes = np.full((len(trees), max(len(tree.split_nodes) for tree in trees)), -1)
        for nodes, tree in zip(split_nodes, trees, strict=True):
            nodes[: len(tree.split_nodes)] = tree.split_nodes
        self._geometries = [
            Geometry(self._grid, encoding.bin_parents, family.slot_starts, split_nodes) for family in plan.families
        ]

    def allocate_blocks(self) -> Iterator[tuple[BlockId, Block]]:
        for block_id in list_block_ids(self._plan):
            yield block_id, allocate_slice(self._plan, BlockSlice(block_id, 0, _count_keys(self._plan, block_id), 0))

    def sum_slices(self, buffer: RowBuffer) -> Iterator[tuple[BlockSlice, Block]]:
        """Yield every slice with the sums of the rows in `buffer`, whose `bins` it overwrites.

        One tier can be most of the model, and its float64 sums take four times the stored bytes.
        """
        plan, structure, rows, row_count = self._plan, self._plan.structure, buffer.records, buffer.row_count
        bins, slices = buffer.bins[:row_count], defaultdict(list)
        for block_slice in list_slices(plan):
            slices[block_slice.block_id[0]].append(block_slice)
        coarsen_bins(structure.layout, self._grid.parents[structure.component_time_level], bins)
        for index, block_slice in enumerate(slices[DENSITY_FAMILY]):
            block = allocate_slice(plan, block_slice)
            components = np.cumsum(structure.trees[index].children == 0, dtype=np.int32) - 1
            gather_values(components, buffer.leaves[index, :row_count], labels := np.empty(row_count, np.int32))
            add_density_rows(structure.layout, bins, *sort_rows(labels, components[-1] + 1), block)
            yield block_slice, block
        for family_index, (family, geometry) in enumerate(zip(plan.families, self._geometries, strict=True)):
            order, starts = sort_rows(buffer.keys[family_index, :row_count], family.host_key_count + 1)
            for block_slice in slices[family_index]:
                sums = allocate_tier_sums(tier := _slice_tier(plan, block_slice), len(structure.trees))
                add_tier_rows(tier, geometry, rows, order, starts, sums)
                yield block_slice, sums

    def exchange_slice(self, coder: Coder, block_slice: BlockSlice, block: Block) -> None:
        """Encode or decode in place `block`, the sums of `block_slice`. The sender's then equal the receiver's."""
        plan, grid, (family_index, index) = self._plan, self._grid, block_slice.block_id
        if isinstance(block, DensitySums):
            structure, level = plan.structure, plan.structure.component_time_level
            counts = grid.row_counts[grid.starts[level] : grid.starts[level + 1]]
            exchange_density_sums(coder, structure.layout, structure.trees[index], counts, plan.rounding_ratio, block)
            return
        family, geometry = plan.families[family_index], self._geometries[family_index]
        tier = _slice_tier(plan, block_slice)
        host_share = grid.row_counts[0] / plan.families[0].sizes.mean_row_counts[0]
        expected_row_count = host_share * family.sizes.mean_row_counts[index]
        exchange_tier_counts(
            coder, tier, geometry, create_slot_maps(tier, geometry), plan.predictions, expected_row_count, block
        )
        predictors = family.key_moments, plan.predictions
        exchange_tier_sums(coder, tier, family.slot_starts, *predictors, plan.rounding_ratio, block)


class BlockTotals:
    """Thread-safe running sums of blocks. They are float32 where that keeps every row count exact."""

    def __init__(self, plan: Plan) -> None:
        self.blocks: dict[BlockId, Block] = {}
        self._plan = plan
        self._locks: dict[BlockId, threading.Lock] = defaultdict(threading.Lock)

    def add_block(self, block_id: BlockId, block: Block) -> None:
        with self._locks[block_id]:
            if block_id in self.blocks:
                add_to_block(self.blocks[block_id], block)
            else:
                dtype = self._choose_dtype(block_id)
                self.blocks[block_id] = type(block)(*(sums.astype(dtype, copy=False) for sums in block))

    def add_slice(self, block_slice: BlockSlice, block: Block) -> None:
        block_id = block_slice.block_id
        with self._locks[block_id]:
            if block_id not in self.blocks:
                key_count, dtype = _count_keys(self._plan, block_id), self._choose_dtype(block_id)
                self.blocks[block_id] = type(block)(*(np.zeros((key_count, *sums.shape[1:]), dtype) for sums in block))
            add_to_block(block_slice.select_sums(self.blocks[block_id]), block)

    def _choose_dtype(self, block_id: BlockId) -> type:
        family_index, index = (0, 0) if block_id[0] == DENSITY_FAMILY else block_id
        family = self._plan.families[family_index]
        return np.float32 if family.tiers["first_key"][index] >= family.large_key_count else np.float64


def add_to_block(target: Block, addend: Block) -> None:
    for totals, sums in zip(target, addend, strict=True):
        totals += sums
