"""The additive parameters of a window, as a sequence of blocks that are summed, coded and merged one at a time."""

import threading
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from draftmark.model.format.bins import create_time_grid
from draftmark.model.format.model import TOTALS
from draftmark.model.training.budget import count_grid_values
from draftmark.model.training.density_sums import (
    DensitySums,
    add_density_rows,
    allocate_density_sums,
    exchange_density_sums,
)
from draftmark.model.training.packed_rows import pack_rows
from draftmark.model.training.plan import Plan
from draftmark.model.training.range_coder import Coder
from draftmark.model.training.row_encoding import EncodedRows, sort_rows
from draftmark.model.training.tier_exchange import exchange_tier_counts, exchange_tier_sums
from draftmark.model.training.tier_sums import Geometry, TierSums, add_tier_rows, allocate_tier_sums, create_slot_maps

DENSITY_FAMILY = -1
BlockId = tuple[int, int]  # (family, tier), or (DENSITY_FAMILY, tree).
Block = DensitySums | TierSums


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

    def list_block_ids(self) -> list[BlockId]:
        block_ids = [(DENSITY_FAMILY, index) for index in range(len(self._plan.structure.trees))]
        for family_index, family in enumerate(self._plan.families):
            tier_indices = np.flatnonzero(family.tiers["bucket_counts"][:, TOTALS]).tolist()
            block_ids += [(family_index, index) for index in tier_indices]
        return block_ids

    def partition_blocks(self) -> dict[BlockId, int]:
        """Return each block's partition. Partitions are ranges of blocks with similar numbers of values."""
        structure, block_ids = self._plan.structure, self.list_block_ids()
        value_counts = {
            index: count_grid_values(family.tiers).sum(1) for index, family in enumerate(self._plan.families)
        }
        component_counts = np.array([len(tree.split_nodes) + 1 for tree in structure.trees])
        value_counts[DENSITY_FAMILY] = component_counts * structure.layout.starts[-1]
        sizes = np.array([value_counts[family_index][index] for family_index, index in block_ids], np.int64)
        partitions = (sizes.cumsum() - sizes) * self._plan.partition_count // (sizes.sum() + 1)
        return dict(zip(block_ids, partitions.tolist(), strict=True))

    def allocate_block(self, block_id: BlockId) -> Block:
        structure, (family_index, index) = self._plan.structure, block_id
        if family_index == DENSITY_FAMILY:
            return allocate_density_sums(structure, structure.trees[index])
        return allocate_tier_sums(self._plan.families[family_index].tiers[index], len(structure.trees))

    def allocate_blocks(self, family_index: int | None = None) -> Iterator[tuple[BlockId, Block]]:
        """Yield the zeroed blocks of one family, or of all."""
        for block_id in self.list_block_ids():
            if family_index in (None, block_id[0]):
                yield block_id, self.allocate_block(block_id)

    def sum_blocks(self, parts: list[EncodedRows], keys: list[np.ndarray]) -> Iterator[tuple[BlockId, Block]]:
        """Yield every block with the sums of `parts`, which it clears. `keys` is [part][family, row]."""
        if not parts:
            yield from self.allocate_blocks()
            return
        structure = self._plan.structure
        rows, time_order, leaves = pack_rows(structure, parts)
        time_buckets = self._grid.parents[structure.component_time_level]
        for (_, index), block in self.allocate_blocks(DENSITY_FAMILY):
            components = np.cumsum(structure.trees[index].children == 0, dtype=np.int32) - 1
            order, starts = sort_rows(components.take(leaves[index]), components[-1] + 1, time_order)
            add_density_rows(structure.layout, rows, time_buckets, order, starts, block)
            yield (DENSITY_FAMILY, index), block
        for family_index, (family, geometry) in enumerate(zip(self._plan.families, self._geometries, strict=True)):
            row_keys = np.concatenate([part_keys[family_index] for part_keys in keys])
            order, starts = sort_rows(row_keys, family.host_key_count + 1, time_order)
            for (_, index), block in self.allocate_blocks(family_index):
                tier = family.tiers[index]
                add_tier_rows(tier, geometry, create_slot_maps(tier, geometry), rows, order, starts, block)
                yield (family_index, index), block

    def exchange_block(self, coder: Coder, block_id: BlockId, block: Block) -> None:
        """Encode or decode `block` in place. Afterwards, the sender's equals the receiver's."""
        plan, grid, (family_index, index) = self._plan, self._grid, block_id
        if isinstance(block, DensitySums):
            structure, level = plan.structure, plan.structure.component_time_level
            counts = grid.row_counts[grid.starts[level] : grid.starts[level + 1]]
            exchange_density_sums(coder, structure.layout, structure.trees[index], counts, plan.rounding_ratio, block)
            return
        family, geometry = plan.families[family_index], self._geometries[family_index]
        tier, host_share = family.tiers[index], grid.row_counts[0] / plan.families[0].sizes.mean_row_counts[0]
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
        family_index, index = (0, 0) if block_id[0] == DENSITY_FAMILY else block_id
        family = self._plan.families[family_index]
        is_small = family.tiers["first_key"][index] >= family.large_key_count
        with self._locks[block_id]:
            if block_id in self.blocks:
                add_to_block(self.blocks[block_id], block)
            else:
                self.blocks[block_id] = type(block)(*(sums.astype(np.float32) for sums in block)) if is_small else block


def add_to_block(target: Block, addend: Block) -> None:
    for totals, sums in zip(target, addend, strict=True):
        totals += sums
