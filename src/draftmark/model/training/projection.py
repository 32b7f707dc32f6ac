"""Converts the sums of a checkpoint to the plan of its extension, without loss but for the joined time buckets."""

from collections.abc import Iterator
from dataclasses import replace
from typing import cast

import numpy as np

from draftmark.model.format.model import PROFILE
from draftmark.model.simd.lanes import compile_kernel
from draftmark.model.training.blocks import Block, BlockId, BlockLayout
from draftmark.model.training.checkpoint import Checkpoint
from draftmark.model.training.density_sums import DensitySums
from draftmark.model.training.plan import Plan
from draftmark.model.training.reports import Report
from draftmark.model.training.row_encoding import RowEncoder
from draftmark.model.training.time_extension import EarlierTimes


class Projection:
    def __init__(self, checkpoint: Checkpoint, totals: Report, source: Plan, target: Plan) -> None:
        self._checkpoint, self._totals, self._source, self._target = checkpoint, totals, source, target
        self._encoding = target.structure.encoding
        self._times = EarlierTimes(source.structure.encoding, totals.statistics[-1])
        self.rounding_ratio = source.rounding_ratio
        names = [tuple(family.key_codes) for family in source.families]
        # For each family of `target`: its index in `source`, and the new position of each earlier key.
        self._family_indices = [names.index(tuple(family.key_codes)) for family in target.families]
        self._key_positions = [
            family.locate_keys(self._encoding, source.families[index])
            for family, index in zip(target.families, self._family_indices, strict=True)
        ]

    def project_totals(self) -> Report:
        statistics, earlier_statistics = RowEncoder(self._encoding).statistics, self._totals.statistics
        all_positions = [np.arange(len(bins.counts)) for bins in earlier_statistics[:-1]]
        all_positions.append(self._times.map_buckets(-1, self._encoding, -1))
        operations: tuple[np.ufunc, ...] = np.add, np.minimum, np.maximum, np.add, np.add
        for bins, earlier_bins, positions in zip(statistics, earlier_statistics, all_positions, strict=True):
            for operation, values, earlier_values in zip(operations, bins, earlier_bins, strict=True):
                operation.at(values, positions[: len(earlier_values)], earlier_values)
        all_totals = [np.zeros((self._encoding.weight_count, each.exact_key_count)) for each in self._target.families]
        for totals, index, positions in zip(all_totals, self._family_indices, self._key_positions, strict=True):
            earlier_totals = self._totals.exact_totals[index]
            totals[:, positions[: earlier_totals.shape[1]]] = earlier_totals
        return replace(self._totals, statistics=statistics, exact_totals=all_totals)

    def project_blocks(self) -> Iterator[tuple[BlockId, Block]]:
        layout = BlockLayout(self._target, np.zeros(len(self._encoding.time_bounds) + 1))
        for block_id, block in layout.allocate_blocks():
            if isinstance(block, DensitySums):
                earlier = cast(DensitySums, self._checkpoint.read_block(block_id))
                level, new_level = (plan.structure.component_time_level for plan in (self._source, self._target))
                buckets = self._times.map_buckets(level, self._encoding, new_level)
                np.add.at(block.time_counts.T, buckets, earlier.time_counts.T)
                block.histograms[:], block.products[:] = earlier.histograms, earlier.products
            else:
                self._fill_tier(*block_id, block)
            yield block_id, block

    def _fill_tier(self, family_index: int, tier_index: int, block: Block) -> None:
        source_index = self._family_indices[family_index]
        earlier_tier = self._source.families[source_index].tiers[tier_index]
        tier = self._target.families[family_index].tiers[tier_index]
        keys = self._key_positions[family_index][earlier_tier["first_key"] :][: earlier_tier["key_count"]]
        keys = keys - tier["first_key"]
        for grid, earlier_sums in enumerate(self._checkpoint.read_block((source_index, tier_index))):
            sums = block[grid]
            if grid >= PROFILE:
                sums[keys] = earlier_sums
            elif sums.size:
                level, new_level = earlier_tier["time_levels"][grid], tier["time_levels"][grid]
                source = earlier_sums.astype(sums.dtype).reshape(*earlier_sums.shape[:2], -1)
                buckets = self._times.map_buckets(level, self._encoding, new_level)
                _add_buckets(source, keys, buckets, sums.reshape(*sums.shape[:2], -1))


@compile_kernel
def _add_buckets(source: np.ndarray, keys: np.ndarray, buckets: np.ndarray, target: np.ndarray) -> None:
    for key, bucket in np.ndindex(source.shape[:2]):
        values = target[keys[key], buckets[bucket]]
        for index in range(len(values)):
            values[index] += source[key, bucket, index]
