"""Pools: sampled models whose rows get one ratio estimate per group."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from draftmark.model.query.delta_plans import DeltaPlan
from draftmark.model.query.group_ids import IdTable, build_id_table
from draftmark.model.query.grouping import check_group_count
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import Pool, add_sample_estimates, add_totals
from draftmark.model.query.point_scan import SUMS_SHAPE
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.weights import NEGATIVE, NOT_NULL, ONE, POSITIVE, ZERO_WEIGHT
from draftmark.query_budget import ByteScope, charge_bytes


def _allocate_sums(table: IdTable, time_group_count: int) -> np.ndarray:
    sums = np.zeros((len(table.ids) + 1, time_group_count, SUMS_SHAPE[0] * SUMS_SHAPE[1]))
    charge_bytes(sums.nbytes, "the groups")  # No page of them has been touched yet.
    return sums


def _unite_arrays(arrays: Sequence[np.ndarray]) -> np.ndarray:
    return np.array(sorted(set().union(*(array.tolist() for array in arrays))), np.int64)


class SamplePool:
    """The plans' keys determine the same digits of the ids."""

    def __init__(self, plans: Sequence[DeltaPlan | WindowPlan], is_whole: bool) -> None:
        self._conjunction, self._is_whole = plans[0].restriction.conjunction, is_whole
        self._strata = build_id_table([plan.selected_keys[1] for plan in plans], self._conjunction.grouping.id_count)
        offsets = _unite_arrays([plan.restriction.list_id_offsets(plan.key_table) for plan in plans])
        check_group_count(len(self._strata.ids) * len(offsets))
        self.ids = np.add.outer(self._strata.ids, offsets)  # [stratum, combination of the other grouped columns]
        self._time_groups = _unite_arrays(
            [self._conjunction.sorted_groups[plan.restriction.segments] for plan in plans]
        )

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        limits = max(operand.maximum, 0.0) / operand.unit, max(-operand.minimum, 0.0) / operand.unit
        max_values = np.array([1.0, operand.column is not None, *limits])
        totals, has_totals, contributions = self.sum_totals(operand)
        with ByteScope():
            sums, stratum_sums = _allocate_sums(table, groups.shape[1]), _allocate_sums(self._strata, 1)
            if not (self._is_whole and all(has_totals)):
                self._sum_points(operand, table, sums, stratum_sums)
            pool = Pool(
                totals,
                stratum_sums.reshape(-1, *SUMS_SHAPE),
                table.find_indices(self.ids.ravel()).reshape(self.ids.shape),
                self._time_groups,
                np.array(has_totals),
                np.minimum(contributions, contributions[ONE] * max_values),
                max_values,
                self._is_whole,
            )
            prior_shares = np.zeros((self.ids.shape[1], len(self._time_groups), len(max_values)))
            count_kind = NOT_NULL if operand.counts_values else ONE
            add_sample_estimates(pool, sums.reshape(*groups.shape, *SUMS_SHAPE), count_kind, prior_shares, groups)

    def sum_totals(self, operand: Operand) -> tuple[np.ndarray, list[bool], list[float]]:
        """Return the `totals`, `has_totals` and `max_contributions` of a Pool."""
        raise NotImplementedError

    def _sum_points(self, operand: Operand, table: IdTable, sums: np.ndarray, stratum_sums: np.ndarray) -> None:
        raise NotImplementedError


class DeltaPool(SamplePool):
    def __init__(self, plans: Sequence[DeltaPlan]) -> None:
        super().__init__(plans, plans[0].matches_whole_keys)
        self._plans = plans
        self._key_strata = [self._strata.find_indices(plan.selected_keys[1]) for plan in plans]

    def sum_totals(self, operand: Operand) -> tuple[np.ndarray, list[bool], list[float]]:
        totals, has_totals, contributions = np.zeros((len(self.ids), 4)), [True] * 4, [0.0] * 4
        column = self._conjunction.grouping.index.column_indices.get(operand.column or "", 0)
        is_used = True, operand.column is not None, operand.maximum > 0, operand.minimum < 0
        weights = [(column * (kind != ONE), kind) for kind in range(4) if is_used[kind]]
        for plan, strata in zip(self._plans, self._key_strata, strict=True):
            for (_, kind), index in zip(weights, plan.model.weights.find_indices(weights).tolist(), strict=True):
                if index != ZERO_WEIGHT:
                    contributions[kind] = max(contributions[kind], plan.model.grains.item(index))
                    if (source := plan.get_key_totals(index)) is None:
                        has_totals[kind] = False
                    else:
                        add_totals(source, plan.selected_keys[0], strata, kind, totals)
        for kind in (POSITIVE, NEGATIVE):
            totals[:, kind] /= operand.unit
            contributions[kind] /= operand.unit
        return totals, has_totals, contributions

    def _sum_points(self, operand: Operand, table: IdTable, sums: np.ndarray, stratum_sums: np.ndarray) -> None:
        for plan in self._plans:
            plan.add_points(plan.scan, table, operand, sums)
            plan.add_points(plan.key_scan, self._strata, operand, stratum_sums)


class WindowPool(SamplePool):
    """A window's sample, for a conjunction with too many filters or parts for its mixture."""

    def __init__(self, plan: WindowPlan) -> None:
        super().__init__([plan], is_whole=False)
        self._plan = plan

    def sum_totals(self, operand: Operand) -> tuple[np.ndarray, list[bool], list[float]]:
        (keys, ids), totals = self._plan.selected_keys, np.zeros((len(self.ids), 4))
        totals[:, ONE] = np.bincount(self._strata.find_indices(ids), self._plan.key_table.row_counts.take(keys))
        multiplicity = 1 / self._plan.model.mixture.sample.rate
        return totals, [True, False, False, False], [multiplicity, multiplicity, np.inf, np.inf]

    def _sum_points(self, operand: Operand, table: IdTable, sums: np.ndarray, stratum_sums: np.ndarray) -> None:
        self._plan.sample.add_points(table, operand, sums)
        self._plan.select_key_sample().add_points(self._strata, operand, stratum_sums)


def pool_deltas(plans: Sequence[DeltaPlan]) -> list[DeltaPool]:
    """Pool the deltas whose totals are the answer by their group, and all others of one conjunction together."""
    pools = defaultdict(list)
    for plan in plans:
        restriction, whole_group = plan.restriction, None
        if plan.matches_whole_keys:
            whole_group = restriction.first_time_group
        if len(plan.selected_keys[0]):
            pools[whole_group, *plan.key_table.key_codes, None, *restriction.positions].append(plan)
    return list(map(DeltaPool, pools.values()))
