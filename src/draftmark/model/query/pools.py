"""Pools: sampled models whose rows get one ratio estimate per group."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import count
from typing import NamedTuple

import numpy as np

from draftmark.model.key_tables import KeyTable
from draftmark.model.query.delta_plans import DeltaPlan
from draftmark.model.query.delta_runs import RunMember
from draftmark.model.query.group_ids import IdTable, build_id_table
from draftmark.model.query.grouping import check_group_count
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import KIND, Pool, add_key_sums, add_sample_estimates, add_totals
from draftmark.model.query.point_scan import FIELD_COUNT, TOTAL
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.simd.lanes import allocate_aligned
from draftmark.model.weights import NEGATIVE, ONE, POSITIVE, ZERO_WEIGHT, Weight
from draftmark.query_budget import ByteScope, charge_bytes


class _Kind(NamedTuple):
    """As KIND."""

    slot: int
    has_totals: bool
    max_contribution: float
    max_value: float


_ZERO_KIND = _Kind(-1, True, 0.0, 0.0)


def _allocate_sums(table: IdTable, time_group_count: int, slot_count: int) -> np.ndarray:
    sums = allocate_aligned((len(table.ids) + 1, time_group_count, slot_count, FIELD_COUNT))
    charge_bytes(sums.nbytes, "the groups")  # No page of them has been touched yet.
    return sums


def _unite_arrays(arrays: Sequence[np.ndarray]) -> np.ndarray:
    return np.array(sorted(set().union(*(array.tolist() for array in arrays))), np.int64)


def _list_max_values(operand: Operand) -> tuple[float, ...]:
    """Return the largest weight of each kind."""
    return 1.0, float(operand.column is not None), operand.maximum / operand.unit, -operand.minimum / operand.unit


def _list_summed_kinds(kinds: Sequence[_Kind]) -> np.ndarray:
    """Return the kind of each slot."""
    return np.array([ONE, *(kind for kind, each in enumerate(kinds) if each.slot > 0)])


class SamplePool:
    """`key_ids` are those of the selected keys, which determine the same `key_columns` in all plans."""

    def __init__(
        self,
        plans: Sequence[DeltaPlan | WindowPlan],
        key_ids: list[np.ndarray],
        key_columns: Collection[str],
        is_whole: bool,
    ) -> None:
        self._conjunction, self._is_whole = plans[0].restriction.conjunction, is_whole
        self._strata = build_id_table(key_ids, self._conjunction.grouping.id_count)
        offsets = _unite_arrays([plan.restriction.list_id_offsets(key_columns) for plan in plans])
        check_group_count(len(self._strata.ids) * len(offsets))
        self.ids = np.add.outer(offsets, self._strata.ids)  # [combination of the other grouped columns, stratum]
        self._time_groups = _unite_arrays(
            [self._conjunction.sorted_groups[plan.restriction.segments] for plan in plans]
        )

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        kinds = self._describe_kinds(operand)
        summed_kinds = _list_summed_kinds(kinds)
        needs_points = not (self._is_whole and all(kind.has_totals for kind in kinds))
        with ByteScope():
            sums = _allocate_sums(table, groups.shape[1], len(summed_kinds))
            if needs_points:
                self._sum_matches(table, operand, summed_kinds, sums)
            strata = self._sum_strata(operand, summed_kinds, needs_points)
            indices = table.find_indices(self.ids.ravel()).reshape(self.ids.shape)
            pool = Pool(strata, indices, self._time_groups, np.array(kinds, KIND), self._is_whole)
            priors = np.zeros((len(self.ids), len(self._time_groups), len(summed_kinds), FIELD_COUNT))
            add_sample_estimates(pool, sums, operand.counts_values, priors, groups)

    def limit_strata(self, operand: Operand) -> np.ndarray:
        """Return each stratum's hard limit on the operand's sum, or on its count if it has no column."""
        kinds = self._describe_kinds(operand)
        kind = kinds[ONE if operand.column is None else POSITIVE]
        with ByteScope():
            totals = self._sum_strata(operand, _list_summed_kinds(kinds), needs_points=False)[:, :, TOTAL]
        is_exact = kind.has_totals and kind.slot >= 0
        return operand.unit * (totals[:, kind.slot] if is_exact else totals[:, ONE] * kind.max_value)

    def _describe_kinds(self, operand: Operand) -> list[_Kind]:
        raise NotImplementedError

    def _sum_matches(self, table: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        raise NotImplementedError

    def _sum_strata(self, operand: Operand, kinds: np.ndarray, needs_points: bool) -> np.ndarray:
        """Return [stratum, index in `kinds`, field]."""
        raise NotImplementedError


class _KeySelection(NamedTuple):
    plan: DeltaPlan
    member: RunMember | None  # None for the summed keys of the whole run.
    table: KeyTable
    keys: np.ndarray
    ids: np.ndarray


def _select_keys(plan: DeltaPlan) -> list[_KeySelection]:
    run, restriction = plan.run, plan.restriction
    if plan.family < len(run.key_tables):
        table = run.key_tables[plan.family]
        return [_KeySelection(plan, None, table, *restriction.select_keys(table))]
    pairs = [(member, member.model.key_tables[plan.family]) for member in run.members]
    return [
        _KeySelection(plan, member, table, *restriction.select_keys(table, member.code_maps)) for member, table in pairs
    ]


class DeltaPool(SamplePool):
    def __init__(self, plans: Sequence[DeltaPlan], is_whole: bool) -> None:
        self._plans, self._selections = plans, [selection for plan in plans for selection in _select_keys(plan)]
        super().__init__(plans, [selection.ids for selection in self._selections], plans[0].key_columns, is_whole)
        self._key_strata = [self._strata.find_indices(selection.ids) for selection in self._selections]

    def _list_weights(self, operand: Operand, kinds: Sequence[int]) -> list[Weight]:
        column = self._conjunction.grouping.index.column_indices.get(operand.column or "", 0)
        return [(column * (kind != ONE), kind) for kind in kinds]

    def _describe_kinds(self, operand: Operand) -> list[_Kind]:
        runs, family = [plan.run for plan in self._plans], self._plans[0].family
        has_totals = family == 0 or (len(self._plans[0].key_columns) == 1 and all(run.has_key_totals for run in runs))
        weights, kinds, slot_count = self._list_weights(operand, range(NEGATIVE + 1)), [], 1
        all_indices = zip(*(run.weights.find_indices(weights).tolist() for run in runs), strict=True)
        for max_value, indices in zip(_list_max_values(operand), all_indices, strict=True):
            if max_value <= 0 or max(indices) == ZERO_WEIGHT:
                kinds.append(_ZERO_KIND)
                continue
            pairs = zip(runs, indices, strict=True)
            contribution = max(run.max_contributions[index] for run, index in pairs if index != ZERO_WEIGHT)
            if len(kinds) >= POSITIVE:
                contribution = min(contribution / operand.unit, kinds[ONE].max_contribution * max_value)
            is_count = not any(indices)
            kinds.append(_Kind(0 if is_count else slot_count, has_totals or is_count, contribution, max_value))
            slot_count += not is_count
        return kinds

    def _sum_matches(self, table: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        for plan in self._plans:
            plan.sum_matches(table, operand, kinds, sums)

    def _sum_strata(self, operand: Operand, kinds: np.ndarray, needs_points: bool) -> np.ndarray:
        sums, weights = _allocate_sums(self._strata, 1, len(kinds)), self._list_weights(operand, kinds.tolist())
        strata = sums[:-1].reshape(-1, len(kinds), FIELD_COUNT)
        for plan in self._plans:
            if needs_points and not plan.has_key_sums:
                plan.sum_key_points(self._strata, operand, kinds, sums)
                strata[:, :, TOTAL] = 0
        for (plan, member, table, keys, _), indices in zip(self._selections, self._key_strata, strict=True):
            for slot, weight in enumerate(
                (member.model if member else plan.run).weights.find_indices(weights).tolist()
            ):
                scale = 1 / operand.unit if weights[slot][1] >= POSITIVE else 1.0
                if weight == ZERO_WEIGHT or (weight and len(table.key_codes) > 1):
                    continue
                if member is None:
                    add_key_sums(plan.run.key_sums[plan.family][weight], keys, indices, scale, slot, strata)
                    continue
                first_key = member.model.keys.family_starts[plan.family]
                if plan.has_key_sums and member.key_sums is not None:
                    add_key_sums(member.key_sums[weight, first_key:], keys, indices, scale, slot, strata)
                else:
                    totals = member.model.totals[weight, first_key:] if weight else table.row_counts
                    add_totals(totals, keys, indices, scale, slot, strata)
        return strata


class WindowPool(SamplePool):
    """A window's sample, for a conjunction with too many filters or parts for its mixture."""

    def __init__(self, plan: WindowPlan) -> None:
        super().__init__([plan], [plan.key_ids], plan.key_table.attributes, is_whole=False)
        self._plan = plan

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        super().add_estimates(table, operand, groups)
        self._plan.sample.add_bin_biases(table, operand, groups)

    def _describe_kinds(self, operand: Operand) -> list[_Kind]:
        multiplicity, slots = 1 / self._plan.model.mixture.sample.rate, count()
        return [
            _Kind(next(slots), kind == ONE, multiplicity * max_value, max_value) if max_value > 0 else _ZERO_KIND
            for kind, max_value in enumerate(_list_max_values(operand))
        ]

    def _sum_matches(self, table: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        self._plan.sample.sum_points(table, operand, kinds, sums)

    def _sum_strata(self, operand: Operand, kinds: np.ndarray, needs_points: bool) -> np.ndarray:
        plan, sums = self._plan, _allocate_sums(self._strata, 1, len(kinds))
        if needs_points:
            plan.select_key_sample().sum_points(self._strata, operand, kinds, sums)
        row_counts, exact_counts = plan.key_table.row_counts.astype(np.float64), plan.family.exact_totals[0]
        row_counts[: len(exact_counts)] = exact_counts
        sums[:-1, 0, ONE, TOTAL] = np.bincount(self._strata.find_indices(plan.key_ids), row_counts.take(plan.keys))
        return sums[:-1].reshape(-1, len(kinds), FIELD_COUNT)


def pool_deltas(plans: Sequence[DeltaPlan]) -> list[DeltaPool]:
    """Pool the deltas whose totals are the answer by their group, and all others of one conjunction together."""
    pools = defaultdict(list)
    for plan in plans:
        restriction = plan.restriction
        whole_group = restriction.first_time_group if restriction.covers_time and plan.filters_only_keys else None
        pools[whole_group, plan.key_columns, *restriction.positions].append(plan)
    return [DeltaPool(members, is_whole=key[0] is not None) for key, members in pools.items()]
