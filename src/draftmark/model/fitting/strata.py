"""A mutable stratum set, which keeps each stratum in the tier of its resolution."""

from itertools import pairwise

import numpy as np

from draftmark.model.fitting import kernels
from draftmark.model.fitting.grids import MeasureMapping, TierBuilder
from draftmark.model.fitting.kernels import NO_TIER
from draftmark.model.fitting.plan import Resolution, SetPlan
from draftmark.model.stratum_index import StratumNumbering
from draftmark.model.synopsis.parts import NO_BINS, Moment, StratumSet, Tier
from draftmark.model.synopsis.structure import Structure


class SetBuilder:
    """A stratum's id is 0 for the table, the code for one column, and an index into `_pairs` for two columns.

    A stratum enters a tier with its first rows, so the work does not grow with the planned strata that have none.
    """

    def __init__(self, plan: SetPlan, structure: Structure, moments: tuple[Moment, ...]) -> None:
        self.columns, self._plan, self._structure = plan.columns, plan, structure
        self._identity = MeasureMapping(np.arange(len(moments)), np.arange(sum(each.kind == "sum" for each in moments)))
        self._pairs = StratumNumbering(np.zeros((2, 0), np.int32))
        self._planned_resolutions = [*(tier.resolution for tier in plan.tiers), plan.default]
        self._planned_stops = np.cumsum([tier.codes.shape[1] for tier in plan.tiers], dtype=np.int64)
        self._unplanned_count = 0
        self._tiers: list[TierBuilder] = []
        self._locations = np.zeros((0, 2), np.int32)  # [stratum id, (index of its tier, index in that tier)]

    def _find_ids(self, codes: list[np.ndarray], count: int) -> np.ndarray:
        ids = codes[0] if codes else np.zeros(count, np.int32)
        if len(codes) == 2:
            ids = self._pairs.insert_strata(codes)
        if (missing_count := ids.max(initial=-1) + 1 - len(self._locations)) > 0:
            self._locations = np.append(self._locations, np.full((missing_count, 2), NO_TIER, np.int32), axis=0)
        return ids

    def _assign_strata(self, ids: np.ndarray, resolution: Resolution) -> TierBuilder:
        resolutions = [tier.resolution for tier in self._tiers]
        if resolution not in resolutions:
            resolutions.append(resolution)
            self._tiers.append(TierBuilder(resolution, self._structure, *map(len, self._identity)))
        index = resolutions.index(resolution)
        self._locations[ids, 0], self._locations[ids, 1] = index, self._tiers[index].append_strata(ids)
        return self._tiers[index]

    def _assign_new_strata(self, ids: np.ndarray, limit: Resolution | None) -> None:
        """Give the distinct `ids` their planned resolutions, at most `limit`. An unplanned one gets `limit`, if any."""
        positions = self._plan.stratum_index.find_strata(self._list_codes(ids))
        tier_indices = self._planned_stops.searchsorted(positions, "right")
        for index in np.flatnonzero(np.bincount(tier_indices)):
            own_ids, resolution = ids[tier_indices == index], self._planned_resolutions[index]
            if index == len(self._planned_stops):
                self._unplanned_count += len(own_ids)
                resolution = limit or resolution
            self._assign_strata(own_ids, resolution.intersect(limit) if limit else resolution)

    def count_strata(self) -> int:
        """Return the planned strata, and the others that have rows."""
        return self._plan.stratum_index.stratum_count + self._unplanned_count

    def add_rows(self, block: kernels.RowBlock, codes: list[np.ndarray]) -> None:
        ids = self._find_ids(codes, len(block.buckets))
        if len(new_ids := kernels.list_new_strata(ids, self._locations)):
            self._assign_new_strata(new_ids, None)
        sorted_counts = [len(tier.stratum_ids) * (tier.resolution.bin_level != NO_BINS) for tier in self._tiers]
        order, offsets = kernels.sort_rows(block, ids, self._locations, np.array(sorted_counts))
        for tier, (start, stop) in zip(self._tiers, pairwise(offsets.tolist()), strict=True):
            if stop > start:
                tier.add_rows(block, order[start:stop])

    def add_tier(self, tier: Tier, codes: list[np.ndarray], resolution: Resolution, projection: MeasureMapping) -> None:
        """Add `tier`, whose strata have `codes` here. Each gets the coarser of its resolution and `resolution`."""
        ids = self._find_ids(codes, tier.codes.shape[1])
        if len(new_ids := ids[self._locations[ids, 0] == NO_TIER]):
            self._assign_new_strata(new_ids, resolution)
        tier_indices = self._locations[ids, 0]
        for tier_index in np.flatnonzero(np.bincount(tier_indices)):
            sources = np.flatnonzero(tier_indices == tier_index)
            target = self._coarsen_strata(ids[sources], self._tiers[tier_index], resolution)
            target.add_tier(tier, sources, self._get_indices(ids[sources]), projection)

    def _get_indices(self, ids: np.ndarray) -> np.ndarray:
        return self._locations[ids, 1].astype(np.int64)

    def _coarsen_strata(self, ids: np.ndarray, old: TierBuilder, resolution: Resolution) -> TierBuilder:
        """Move the strata `ids` of `old` to a tier that is no finer than `resolution`, and return that tier."""
        if (resolution := resolution.intersect(old.resolution)) == old.resolution:
            return old
        moved = np.intersect1d(self._get_indices(ids), old.list_nonempty_strata())
        moved_ids = old.stratum_ids[moved]
        old.stratum_ids[self._get_indices(ids)] = -1
        new = self._assign_strata(ids, resolution)
        if len(moved):
            tier = old.build_tier(moved, self._list_codes(moved_ids))
            new.add_tier(tier, np.arange(len(moved)), self._get_indices(moved_ids), self._identity)
        return new

    def _list_codes(self, ids: np.ndarray) -> np.ndarray:
        if len(self.columns) < 2:
            return ids.astype(np.int32)[None][: len(self.columns)]
        return self._pairs.list_pair_codes(ids)

    def build_set(self) -> StratumSet:
        """Tiers and strata have the order of the plan. The unplanned ones follow, in order of their first rows."""
        ranks = {resolution: self._planned_resolutions.index(resolution) for resolution in self._planned_resolutions}
        tiers = []
        for tier in sorted(self._tiers, key=lambda tier: ranks.get(tier.resolution, len(self._planned_resolutions))):
            if len(indices := tier.list_nonempty_strata()):
                codes = self._list_codes(tier.stratum_ids[indices])
                # Sorting combined keys is several times faster than a stable argsort.
                keys = self._plan.stratum_index.find_strata(codes) << 32 | np.arange(len(indices))
                order = np.sort(keys) & 0xFFFFFFFF
                tiers.append(tier.build_tier(indices.take(order), codes.take(order, axis=1)))
        return StratumSet(self.columns, tuple(tiers))
