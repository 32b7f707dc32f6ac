"""One conjunction in one run of point models: the scan of its points, and the keys whose totals calibrate them."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.query.conjunctions import ALL_TIME, Conjunction, Restriction
from draftmark.model.query.delta_runs import DeltaRun
from draftmark.model.query.group_ids import REJECTED, IdTable
from draftmark.model.query.key_sums import TABLE_CODES, add_key_sums
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import add_exact_points
from draftmark.model.query.point_scan import (
    COMPARE_CODES,
    COMPARE_VALUES,
    LOOK_UP_CODE,
    READ_MULTIPLICITIES,
    READ_VALUES,
    READ_WORDS,
    SEARCH_VALUE,
    TOTAL,
    Scan,
    list_points,
    read_points,
    sum_points,
)
from draftmark.model.query.points import Points, wrap_exact_values
from draftmark.model.query.regions import RangeSet
from draftmark.model.query.table_index import IndexedModel
from draftmark.query_budget import check_budget
from draftmark.storage_types import StorageType

_MAX_COMPARED_RANGE_COUNT = 16  # Up to here, a vector comparison per range is faster than a lookup per point.
_MAX_OPTIONAL_COMBINATION_COUNT = 50_000  # To read more costs more than the scan, and few of them have a point.
_MIN_SAVED_POINT_COUNT = 20_000  # Subtracting the excluded points weakens the lower hard limits a little.
_GROUP_COST = 8  # Of one possible group, in combinations.
_MAX_MEMBER_KEY_COUNT = 20_000  # Of keys times members. Past it, a plan of most of a run uses the whole run's sums.


class _Matches(NamedTuple):
    stops: np.ndarray  # [member]: the end of its items in the other arrays.
    points: np.ndarray
    ids: np.ndarray
    time_groups: np.ndarray


class _ScanBuilder:
    def __init__(self, restriction: Restriction[DeltaRun], categories: Collection[str]) -> None:
        self._restriction, self._schema = restriction, restriction.model.schema
        self._column_indices = restriction.conjunction.grouping.index.column_indices
        self._steps: list[tuple[int, int, int, int, int]] = []
        self._bounds: list[float] = []
        self._digits: list[np.ndarray] = [np.zeros(0, np.int64)]
        self._has_total_lookup = False  # Whether a step of LOOK_UP_CODE rejects no point that comparisons pass.
        for name in categories:
            self._add_category(name)

    def add_ranges(self, name: str) -> None:
        row, edges = (
            self._column_indices[name],
            [edge for pair in self._restriction.ranges[name].ranges for edge in pair],
        )
        if len(edges) <= 2 * _MAX_COMPARED_RANGE_COUNT:
            self._add_step(COMPARE_VALUES, row, edges)
        else:
            self._add_step(SEARCH_VALUE, row, edges, np.resize([REJECTED, 0], len(edges) + 1))

    def add_axis(self, name: str) -> None:
        grouping = self._restriction.conjunction.grouping
        digits = grouping.axes[name].positions * grouping.strides[name]
        self._add_step(SEARCH_VALUE, self._column_indices[name], grouping.axes[name].edges[1:-1].tolist(), digits)

    def build_scan(self, time_ranges: np.ndarray, time_groups: np.ndarray) -> tuple:
        """Return the fields of a Scan, since numba is slow to dispatch on a named tuple."""
        scan = Scan(
            self._restriction.base_id,
            self._column_indices.get(self._schema.time_column or "", -1),
            time_ranges,
            time_groups,
            np.array(sorted(self._steps), np.int64).reshape(-1, 5),
            np.array(self._bounds, np.float64),
            np.concatenate(self._digits) if len(self._digits) > 2 else self._digits[-1],
            len(self._digits) == 2 and self._has_total_lookup,
        )
        return tuple(scan)

    def _add_category(self, name: str) -> None:
        restriction, row = self._restriction, self._restriction.model.code_rows[name]
        is_rejecting = False
        if name in restriction.codes:
            padded = np.concatenate(([False], restriction.conjunction.masks[name], [False]))
            if len(edges := (padded[1:] != padded[:-1]).nonzero()[0]) <= 2 * _MAX_COMPARED_RANGE_COUNT:
                self._add_step(COMPARE_CODES, row, edges.tolist())
            else:
                is_rejecting = True
        if is_rejecting or name in restriction.positions:
            self._has_total_lookup |= not is_rejecting
            self._add_step(LOOK_UP_CODE, row, [], restriction.get_digits(name))

    def _add_step(self, kind: int, row: int, edges: list[float], digits: np.ndarray | None = None) -> None:
        start = len(self._bounds)
        self._bounds += edges
        self._steps.append((kind, row, start, len(self._bounds), sum(map(len, self._digits))))
        self._digits += [] if digits is None else [digits]


class DeltaPlan:
    """`members` are the indices of the models of the run that the plan covers. `segments` overlap their times."""

    def __init__(
        self, restriction: Restriction[DeltaRun], members: np.ndarray, segments: slice, is_whole: bool
    ) -> None:
        self.restriction, self.run, self.members, self.segments = restriction, restriction.model, members, segments
        self.is_whole = is_whole  # Whether all rows of the selected keys match, and are in one time group.
        self._grouping, self._group_columns = restriction.conjunction.grouping, self.run.schema.group_columns
        self._categories = (restriction.codes.keys() | restriction.positions.keys()) - self._grouping.axes.keys()
        self._sources = self.run.sources.take(members)

    @LazyProperty
    def family(self) -> int:
        """The family whose keys come closest to the groups: the table, a group column, or last the combinations."""
        restriction, names = self.restriction, [name for name in self._group_columns if name in self._categories]
        if len(names) > 1 and self.run.has_combinations and self._are_combinations_cheap(names):
            return len(self._group_columns) + 1

        def estimate_stratum_share(name: str) -> float:
            code_count = 1 if name in restriction.positions else len(restriction.codes[name])
            return code_count / len(restriction.code_maps[name].codes)

        return self._group_columns.index(min(names, key=estimate_stratum_share)) + 1 if names else 0

    @property
    def key_columns(self) -> tuple[str, ...]:
        family, names = self.family, self._group_columns
        return names if family > len(names) else names[max(family - 1, 0) : family]

    @property
    def filters_only_keys(self) -> bool:
        """Whether the keys of `family` decide every condition and grouping other than those on time."""
        restriction = self.restriction
        return not restriction.ranges and {*restriction.codes, *restriction.positions}.issubset(self.key_columns)

    @property
    def prefers_run_sums(self) -> bool:
        """Whether the other members' rows should join the strata, which widens intervals a little but saves time."""
        if (
            self.family not in self.run.key_sums
            or 2 * self.run.row_counts.take(self.members).sum() <= self.run.row_count
        ):
            return False
        return len(self.selected_keys[0]) * len(self.members) > _MAX_MEMBER_KEY_COUNT

    @property
    def excludes_few_points(self) -> bool:
        """Whether each group is a stratum within one time range, which holds most points, so the others are cheaper."""
        if self._grouping.time_group_count > 1 or self.segments.stop - self.segments.start > 1 or self.is_whole:
            return False
        if not (self.filters_only_keys and len(self.key_columns) < 2 and self.run.has_member_sums[self.family]):
            return False
        low, high = self.restriction.conjunction.sorted_ranges[self.segments.start].tolist()
        times = self.run.median_times_us.take(self.members)
        saved_counts = np.where((low <= times) & (times < high), 1, -1) * self._sources["point_count"]
        return saved_counts.sum() > _MIN_SAVED_POINT_COUNT

    @LazyProperty
    def selected_keys(self) -> tuple[np.ndarray, np.ndarray]:
        """The ids of the keys of `family` that pass, and their shared codes, or for combinations their row counts."""
        restriction, names = self.restriction, self.key_columns
        if not names:
            return np.array([restriction.base_id]), TABLE_CODES
        if len(names) == 1:
            return restriction.reuse_result(("keys", names), names, lambda: self._select_codes(names[0]))
        all_ids, row_counts = [], []
        for member in self.members.tolist():
            table = self.run.models[member].key_tables[0]
            keys, ids = restriction.select_keys(table, self.run.members[member].code_maps)
            all_ids.append(ids)
            row_counts.append(table.row_counts.take(keys))
        return np.concatenate(all_ids), np.concatenate(row_counts)

    @LazyProperty
    def max_contributions(self) -> list[float]:
        """The most that one point adds to each weight of a sampled run."""
        return self.run.max_contributions.take(self.members, 0).max(0).tolist()

    @LazyProperty
    def matches(self) -> _Matches:
        check_budget()
        return _Matches(*list_points(self._sources, self._scan))

    def get_values(self, name: str) -> RangeSet:
        """Return the numbers that the matching rows can have in a numeric or timestamp column."""
        if (column := self._find_column(name)) < 0:
            return RangeSet([])
        summaries = [self.run.models[member].summaries[column] for member in self.members.tolist()]
        minimum, maximum = min([each.minimum for each in summaries]), max([each.maximum for each in summaries])
        return self.restriction.get_values(name) & RangeSet([(minimum, math.nextafter(maximum, math.inf))])

    def select_members(self, members: np.ndarray, segments: slice, is_whole: bool = False) -> "DeltaPlan":
        plan = DeltaPlan(self.restriction, members, segments, is_whole)
        plan.family = self.family
        return plan

    def sum_matches(self, table: IdTable, slots: np.ndarray, sums: np.ndarray) -> None:
        check_budget()
        sum_points(self._sources, self._scan, tuple(table), slots, sums)

    def sum_excluded_points(self, table: IdTable, slots: np.ndarray, sums: np.ndarray) -> None:
        """Sum the points of the selected keys that lie outside the only segment."""
        edges = ALL_TIME.ranges.repeat(2)
        edges[1:3] = self.restriction.conjunction.sorted_ranges[self.segments.start]
        scan = _ScanBuilder(self.restriction, self._categories).build_scan(edges.reshape(2, 2), np.zeros(2, np.int64))
        sum_points(self._sources, scan, tuple(table), slots, sums)

    def sum_strata(self, strata: IdTable, slots: np.ndarray, needs_points: bool, sums: np.ndarray) -> None:
        """Fill sums[stratum, 0, slot, field] from the selected keys: only TOTAL, unless it `needs_points`."""
        run, family, (ids, codes) = self.run, self.family, self.selected_keys
        is_combined, indices = len(self.key_columns) > 1, strata.find_indices(ids)
        has_sums = needs_points and not is_combined and run.has_member_sums[family]
        if needs_points and not has_sums:
            builder = _ScanBuilder(self.restriction, self._categories.intersection(self.key_columns))
            sum_points(self._sources, builder.build_scan(ALL_TIME.ranges, ALL_TIME.groups), tuple(strata), slots, sums)
            sums[..., TOTAL] = 0
        if is_combined:
            sums[:, 0, 0, TOTAL] = np.bincount(indices, codes, len(sums))
            return
        weights = run.weights.find_indices([slot[:2] for slot in slots.tolist()])
        if family in run.key_sums and len(self.members) == len(run.members):
            sources, weights = run.key_sums[family].sources, weights.reshape(1, -1)
        else:
            sources = (run.member_sums if has_sums else run.totals)[family].take(self.members)
            weights = run.weight_indices.take(self.members, 0).take(weights, 1)
        add_key_sums(sources, weights, slots["scale"].copy(), codes, indices, sums.reshape(len(sums), len(slots), -1))

    def add_exact_rows(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        indices, values = table.find_indices(self.matches.ids), self._read_values(operand.column) / operand.unit
        if operand.counts_values:
            indices[values == NULL_VALUE], values = len(table.ids), np.zeros(len(values))
        add_exact_points(indices, self.matches.time_groups, values, groups)

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Points:
        stops, points, ids, time_groups = self.matches
        groups = table.find_indices(ids) * np.int64(self._grouping.time_group_count) + time_groups
        multiplicities = read_points(self._sources, stops, points, READ_MULTIPLICITIES, 0)
        columns = {name: wrap_exact_values(self._read_values(name)) for name in names}
        return Points(groups, multiplicities, multiplicities * (multiplicities - 1), np.ones(len(points)), columns)

    @LazyProperty
    def _scan(self) -> tuple:
        restriction, builder = self.restriction, _ScanBuilder(self.restriction, self._categories)
        for name in restriction.ranges:
            builder.add_ranges(name)
        for name in restriction.positions.keys() - self._categories:
            builder.add_axis(name)
        conjunction = restriction.conjunction
        return builder.build_scan(conjunction.sorted_ranges[self.segments], conjunction.sorted_groups[self.segments])

    def _select_codes(self, name: str) -> tuple[np.ndarray, np.ndarray]:
        codes = self.restriction.list_positions(name)
        return self.restriction.get_digits(name).take(codes) + self.restriction.base_id, codes

    def _are_combinations_cheap(self, names: list[str]) -> bool:
        """Without them, every product of the grouped values is a possible group."""
        member, positions = self.members.item(0), self.restriction.positions
        codes = self.restriction.translate_codes(names, self.run.members[member].code_maps)
        key_count = self.run.models[member].key_tables[0].count_candidates(codes)[0] * len(self.members)
        product = math.prod(len(positions[name]) for name in names if name in positions)
        return key_count <= max(_MAX_OPTIONAL_COMBINATION_COUNT, _GROUP_COST * product)

    def _read_values(self, name: str | None) -> np.ndarray:
        """Return the values of the matches. A text is read as its shared code."""
        stops, points, *_ = self.matches
        if (column := self._find_column(name)) < 0:
            return np.full(len(points), NULL_VALUE)
        if self.run.summaries[column].type is not StorageType.TEXT:
            return read_points(self._sources, stops, points, READ_VALUES, column)
        codes = read_points(self._sources, stops, points, READ_WORDS, column)
        return np.where(codes == NULL_CODE, NULL_VALUE, codes)

    def _find_column(self, name: str | None) -> int:
        index = self._grouping.index.column_indices.get(name or "", -1)
        return index if index < len(self.run.summaries) else -1


def plan_run(conjunction: Conjunction, indexed: IndexedModel[DeltaRun]) -> list[DeltaPlan]:
    """Return a plan of the members whose totals are the answer for each time group, and one of the other members."""
    if (restriction := conjunction.restrict_to(indexed)) is None:
        return []
    run, all_members = indexed.model, np.arange(len(indexed.model.members))
    if restriction.covers_time:
        plan = DeltaPlan(restriction, all_members, restriction.segments, False)
        plan.is_whole = not run.is_exact and plan.filters_only_keys
        return [plan]
    (lows, highs), first_us, last_us = conjunction.sorted_ranges.T, run.first_times_us, run.last_times_us
    starts, stops = highs.searchsorted(first_us, "right"), lows.searchsorted(last_us, "right")
    if not len(members := (starts < stops).nonzero()[0]):
        return []

    def find_segments(members: np.ndarray) -> slice:
        return slice(min(starts.take(members).tolist()), max(stops.take(members).tolist()))

    plan = DeltaPlan(restriction, members, find_segments(members), False)
    if run.is_exact:
        return [plan]
    if plan.filters_only_keys:
        is_whole = (lows.take(starts, mode="clip") <= first_us) & (last_us < highs.take(starts, mode="clip"))
        whole_groups = np.where(is_whole, conjunction.sorted_groups.take(starts, mode="clip"), -1).take(members)
        parts = {group: members[whole_groups == group] for group in set(whole_groups.tolist())}
        if max(parts) >= 0:
            return [plan.select_members(part, find_segments(part), group >= 0) for group, part in parts.items()]
    is_widened = len(members) < len(all_members) and plan.prefers_run_sums
    return [plan.select_members(all_members, plan.segments) if is_widened else plan]
