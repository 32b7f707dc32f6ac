"""Pools: sampled models whose rows get one ratio estimate per group."""

from collections.abc import Collection, Sequence
from functools import partial
from itertools import count
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import SUM_AGGREGATE
from draftmark.model.columns import NULL_VALUE
from draftmark.model.format.model import VALID
from draftmark.model.query.conjunctions import Restriction
from draftmark.model.query.delta_plans import DeltaPlan
from draftmark.model.query.group_ids import IdTable, build_id_table
from draftmark.model.query.grouping import check_group_count
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import KIND, Pool, add_sample_estimates, add_whole_strata, subtract_from_strata
from draftmark.model.query.point_scan import FIELD_COUNT, SAMPLED, TOTAL
from draftmark.model.query.point_words import SLOT, describe_slot
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.query.window_samples import describe_bins
from draftmark.model.simd.lanes import allocate_aligned
from draftmark.model.weights import COUNT_WEIGHT, NEGATIVE, NOT_NULL, ONE, POSITIVE, ZERO_WEIGHT
from draftmark.query_budget import ByteScope, charge_bytes

_TAIL_VARIANCE_MARGIN = 1.5  # The number of sampled rare rows is skewed.
_TAIL_POINT_COUNT = 10  # A group's own points measure the variance of any values of which it expects more.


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


def _list_max_values(operand: Operand) -> tuple[float, ...]:
    """Return the largest weight of each kind."""
    return 1.0, float(operand.column is not None), operand.maximum / operand.unit, -operand.minimum / operand.unit


class _Sums(NamedTuple):
    kinds: dict[Operand, list[_Kind]]
    cells: np.ndarray  # [flat index of `ids`, time group, slot, field]: of the matching points, if they are needed.
    strata: np.ndarray  # [stratum, 0, slot, field]. Both arrays end with an unused item.


class SamplePool:
    """`key_ids` are those of the selected keys, which determine `key_columns`."""

    def __init__(
        self,
        restriction: Restriction,
        segments: slice,
        key_ids: np.ndarray,
        key_columns: Collection[str],
        is_whole: bool,
    ) -> None:
        self._grouping, self._is_whole = restriction.conjunction.grouping, is_whole
        self._restriction, self._key_columns = restriction, key_columns
        number_strata = partial(build_id_table, [key_ids], self._grouping.id_count)
        self._is_reusable = len(key_columns) == 1  # Combinations of several columns depend on the members of a run.
        if self._is_reusable:
            number_strata = partial(restriction.reuse_result, ("strata", *key_columns), key_columns, number_strata)
        self._strata = self._cells = number_strata()
        self.ids = self._strata.ids[None]  # [combination of the other grouped columns, stratum]
        if restriction.positions.keys() - key_columns:
            offsets = restriction.list_id_offsets(key_columns)
            check_group_count(len(self._strata.ids) * len(offsets))
            self.ids = np.add.outer(offsets, self._strata.ids)
            self._cells = build_id_table([self.ids.ravel()], self._grouping.id_count)
        self._time_groups = np.bincount(restriction.conjunction.sorted_groups[segments]).nonzero()[0]
        self.expected_operands: list[Operand] = []  # If there are any, their sums are computed together and kept.
        self._kept_sums: _Sums | None = None

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        with ByteScope():
            kinds, cells, strata = self._get_sums(operand, needs_points=True)
            indices = self.find_indices(table)
            strata = strata[:-1].reshape(-1, *strata.shape[2:])
            pool = Pool(strata, indices, self._time_groups, np.array(kinds[operand], KIND), self._is_whole)
            if not cells.size:
                add_whole_strata(tuple(pool), operand.counts_values, groups)
                return
            add_sample_estimates(tuple(pool), cells, operand.counts_values, groups)

    def limit_strata(self, operand: Operand) -> np.ndarray:
        """Return each stratum's hard limit on the operand's sum, or on its count if it has no column."""
        with ByteScope():
            kinds, _, strata = self._get_sums(operand, needs_points=False)
        kind, totals = kinds[operand][ONE if operand.column is None else POSITIVE], strata[:-1, 0, :, TOTAL]
        is_exact = kind.has_totals and kind.slot >= 0
        return operand.unit * (totals[:, kind.slot] if is_exact else totals[:, ONE] * kind.max_value)

    def estimate_total(self, operand: Operand) -> float:
        """Return the rough total of all groups, of the count or the sum that `limit_strata` limits."""
        with ByteScope():
            kinds, cells, strata = self._get_sums(operand, needs_points=True)
        kind = kinds[operand][ONE if operand.column is None else POSITIVE]
        sums = (
            strata[:-1, :, kind.slot, TOTAL] if self._is_whole and kind.has_totals else cells[:, :, kind.slot, SAMPLED]
        )
        return operand.unit * sums.sum() * (kind.slot >= 0)

    def find_indices(self, table: IdTable) -> np.ndarray:
        """Return the index in `table` of each of `ids`."""
        find, names = partial(table.find_indices, self._cells.ids), self._key_columns
        indices = (
            self._restriction.reuse_indices(("cells", *names), names, table, find) if self._is_reusable else find()
        )
        return indices.reshape(self.ids.shape)

    def _get_sums(self, operand: Operand, needs_points: bool) -> _Sums:
        if operand not in self.expected_operands:
            return self._compute_sums([operand], needs_points)
        if self._kept_sums is None or operand not in self._kept_sums.kinds:
            self._kept_sums = self._compute_sums(list(dict.fromkeys([operand, *self.expected_operands])), True)
        return self._kept_sums

    def _allocate_sums(self, kinds: dict[Operand, list[_Kind]], slot_count: int, needs_points: bool) -> _Sums:
        cells = _allocate_sums(self._cells, self._grouping.time_group_count * needs_points, slot_count)
        return _Sums(kinds, cells, _allocate_sums(self._strata, 1, slot_count))

    def _compute_sums(self, operands: Sequence[Operand], needs_points: bool) -> _Sums:
        """Return the sums of at least the first of `operands`. Unless it `needs_points`, only totals are filled."""
        raise NotImplementedError


class DeltaPool(SamplePool):
    def __init__(self, plan: DeltaPlan) -> None:
        super().__init__(plan.restriction, plan.segments, plan.selected_keys[0], plan.key_columns, plan.is_whole)
        self._plan = plan

    def _describe_kinds(self, operand: Operand, slots: dict[tuple, int]) -> list[_Kind]:
        """Add the SLOT of each kind that needs one to `slots`, with its index."""
        run, column = self._plan.run, self._grouping.index.column_indices.get(operand.column or "", 0)
        has_totals = self._plan.family == 0 or (len(self._plan.key_columns) == 1 and run.has_key_totals)
        weights, kinds = [COUNT_WEIGHT, (column, NOT_NULL), (column, POSITIVE), (column, NEGATIVE)], []
        indices = run.weights.find_indices(weights).tolist()
        for weight, index, max_value in zip(weights, indices, _list_max_values(operand), strict=True):
            if max_value <= 0 or index == ZERO_WEIGHT:
                kinds.append(_ZERO_KIND)
                continue
            contribution = self._plan.max_contributions[index]
            if len(kinds) >= POSITIVE:
                contribution = min(contribution / operand.unit, kinds[ONE].max_contribution * max_value)
            slot = slots.setdefault(describe_slot(run.schema, weight, operand.unit), len(slots)) if index else 0
            kinds.append(_Kind(slot, has_totals or not index, contribution, max_value))
        return kinds

    def _compute_sums(self, operands: Sequence[Operand], needs_points: bool) -> _Sums:
        slot_indices: dict[tuple, int] = {describe_slot(self._plan.run.schema, COUNT_WEIGHT): 0}
        operands = sorted(operands, key=lambda operand: operand.column or "")
        kinds = {operand: self._describe_kinds(operand, slot_indices) for operand in operands}
        needs_points &= not (self._is_whole and all(kind.has_totals for each in kinds.values() for kind in each))
        slots, sums = np.array(list(slot_indices), SLOT), self._allocate_sums(kinds, len(slot_indices), needs_points)
        self._plan.sum_strata(self._strata, slots, needs_points, sums.strata)
        if needs_points and self._plan.excludes_few_points:
            self._plan.sum_excluded_points(self._cells, slots, sums.cells)
            subtract_from_strata(sums.strata.reshape(-1, FIELD_COUNT), sums.cells.reshape(-1, FIELD_COUNT))
        elif needs_points:
            self._plan.sum_matches(self._cells, slots, sums.cells)
        return sums


class WindowPool(SamplePool):
    """A window's sample, for a conjunction that its mixture does not resolve or cannot afford."""

    def __init__(self, plan: WindowPlan) -> None:
        super().__init__(plan.restriction, plan.restriction.segments, plan.key_ids, plan.key_table.attributes, False)
        self._plan = plan

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        name = None if operand.counts_values else operand.column
        previous = (groups["sums"][..., VALID].copy(), groups["variances"].copy()) if name else None
        super().add_estimates(table, operand, groups)
        if name and previous:  # Rare values have unusual sums, and a group's sampled rows may include none of them.
            counts, variances = groups["sums"][..., VALID] - previous[0], groups["variances"] - previous[1]
            shortfalls = (self._measure_tail_variances(name, operand.unit, counts)[..., None] - variances).clip(0)
            for field in ("variances", "independent_variances"):
                groups[field][..., SUM_AGGREGATE:] += shortfalls[..., SUM_AGGREGATE:]
        self._plan.sample.add_bin_biases(table, operand, groups, bool(self._plan.unresolved_columns))

    def _measure_tail_variances(self, name: str, unit: float, value_counts: np.ndarray) -> np.ndarray:
        """Return the sampling variance that the column's most extreme values give to sums of `value_counts` values.

        It comes from the exact bins that pass the column's own filter.
        """
        mixture = self._plan.model.mixture
        if (column := mixture.structure.encoding.column_indices.get(name)) is None:
            return np.zeros_like(value_counts)
        means, _, _, deviations = describe_bins(self._plan.model, name)
        counts = mixture.fine_bins[column].counts * self._plan.filters.pass_shares.get(column, 1)
        if not len(bins := np.flatnonzero(counts * (means != NULL_VALUE))):
            return np.zeros_like(value_counts)
        offsets = means[bins] / unit - np.average(means[bins] / unit, weights=counts[bins])
        squares, rate = offsets**2 + (deviations[bins] / unit) ** 2, mixture.sample.rate
        order = (-squares).argsort()
        shares = counts[bins[order]] / counts[bins].sum()
        tail_shares = _TAIL_POINT_COUNT / (rate * value_counts).clip(1)
        variances = np.interp(
            tail_shares, np.append(0, shares.cumsum()), np.append(0, (shares * squares[order]).cumsum())
        )
        return _TAIL_VARIANCE_MARGIN * (1 / rate - 1) * value_counts * variances

    def _compute_sums(self, operands: Sequence[Operand], needs_points: bool) -> _Sums:
        plan, operand, slots = self._plan, operands[0], count()
        multiplicity = 1 / plan.model.mixture.sample.rate
        kinds = [
            _Kind(next(slots), kind == ONE, multiplicity * max_value, max_value) if max_value > 0 else _ZERO_KIND
            for kind, max_value in enumerate(_list_max_values(operand))
        ]
        summed_kinds = np.array([kind for kind, each in enumerate(kinds) if each.slot >= 0])
        sums = self._allocate_sums({operand: kinds}, len(summed_kinds), needs_points)
        if needs_points:
            plan.sample.sum_points(self._cells, operand, summed_kinds, sums.cells)
            plan.select_key_sample().sum_points(self._strata, operand, summed_kinds, sums.strata)
        row_counts, exact_counts = plan.key_table.row_counts.astype(np.float64), plan.family.exact_totals[0]
        row_counts[: len(exact_counts)] = exact_counts
        indices = self._strata.find_indices(plan.key_ids)
        sums.strata[:-1, 0, ONE, TOTAL] = np.bincount(indices, row_counts.take(plan.keys))
        return sums
