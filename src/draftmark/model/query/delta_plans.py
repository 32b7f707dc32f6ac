"""One conjunction in one run of point models: the scan of its points, and the keys whose totals calibrate them."""

import math
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.query.conjunctions import ALL_TIME, Restriction
from draftmark.model.query.delta_runs import DeltaRun, RunMember
from draftmark.model.query.group_ids import REJECTED, IdTable
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import add_exact_points
from draftmark.model.query.point_scan import (
    COMPARE_VALUES,
    LOOK_UP_KEY,
    LOOK_UP_TEXT,
    NO_KEY,
    SEARCH_VALUE,
    Scan,
    list_points,
    sum_points,
)
from draftmark.model.query.points import Points, wrap_exact_values
from draftmark.query_budget import check_budget
from draftmark.storage_types import StorageType

_MAX_COMPARED_RANGE_COUNT = 16  # Up to here, a vector comparison per range is faster than a binary search per point.
_MAX_OPTIONAL_COMBINATION_COUNT = 50_000  # To read more costs more than the scan, and few of them have a point.
_GROUP_COST = 8  # Of one possible group, in combinations.


class _ScanBuilder:
    def __init__(self, restriction: Restriction[DeltaRun]) -> None:
        self._restriction, self._schema = restriction, restriction.model.schema
        self._column_indices = restriction.conjunction.grouping.index.column_indices
        self._steps: list[tuple[int, int, int, int, int]] = []
        self._bounds: list[float] = []
        self._digits: list[np.ndarray] = [np.zeros(0, np.int64)]

    def add_category(self, name: str) -> None:
        column, offset = self._column_indices[name], self._add_digits(self._restriction.get_digits(name))
        if name in self._schema.group_columns:
            self._steps.append((LOOK_UP_KEY, column, self._schema.group_columns.index(name), 0, offset))
        else:
            self._steps.append((LOOK_UP_TEXT, column, 0, 0, offset))

    def add_ranges(self, name: str) -> None:
        edges = [edge for pair in self._restriction.ranges[name].ranges for edge in pair]
        if len(edges) <= 2 * _MAX_COMPARED_RANGE_COUNT:
            self._add_value_step(COMPARE_VALUES, name, edges, 0)
        else:
            self._add_value_step(SEARCH_VALUE, name, edges, self._add_digits(np.resize([REJECTED, 0], len(edges) + 1)))

    def add_axis(self, name: str) -> None:
        grouping = self._restriction.conjunction.grouping
        offset = self._add_digits(grouping.axes[name].positions * grouping.strides[name])
        self._add_value_step(SEARCH_VALUE, name, grouping.axes[name].edges[1:-1].tolist(), offset)

    def build_scan(self, time_ranges: np.ndarray, time_groups: np.ndarray) -> Scan:
        return Scan(
            self._restriction.base_id,
            self._column_indices.get(self._schema.time_column or "", -1),
            time_ranges,
            time_groups,
            np.array(sorted(self._steps), np.int64).reshape(-1, 5),
            np.array(self._bounds, np.float64),
            np.concatenate(self._digits) if len(self._digits) > 2 else self._digits[-1],
        )

    def _add_digits(self, digits: np.ndarray) -> int:
        self._digits.append(digits)
        return sum(map(len, self._digits)) - len(digits)

    def _add_value_step(self, kind: int, name: str, edges: list[float], offset: int) -> None:
        start = len(self._bounds)
        self._bounds += edges
        self._steps.append((kind, self._column_indices[name], start, len(self._bounds), offset))


class DeltaPlan:
    def __init__(self, restriction: Restriction[DeltaRun]) -> None:
        self.restriction, self.run = restriction, restriction.model
        self._grouping, self._group_columns = restriction.conjunction.grouping, self.run.schema.group_columns
        self._categories = (restriction.codes.keys() | restriction.positions.keys()) - self._grouping.axes.keys()
        # A group column with one accepted value, whose key is compared instead of looked up.
        self._compared_column = next(
            (name for name in self._group_columns if len(restriction.codes.get(name, ())) == 1), ""
        )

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
    def has_key_sums(self) -> bool:
        """Whether the run, or each of its members, has the sums of all points for the keys of `family`."""
        return len(self.key_columns) < 2 and (bool(self.run.key_sums) or self.run.has_member_sums)

    @property
    def filters_only_keys(self) -> bool:
        """Whether the keys of `family` decide every condition and grouping other than those on time."""
        restriction = self.restriction
        return not restriction.ranges and {*restriction.codes, *restriction.positions}.issubset(self.key_columns)

    @LazyProperty
    def matches(self) -> list[tuple[RunMember, np.ndarray, np.ndarray, np.ndarray]]:
        """Each member with matching points, those points, their ids and their time groups."""
        matches = []
        for member, key in self._iterate_members(self._categories):
            points, ids, time_groups = list_points(member.source, self._scan, key)
            matches += [(member, points, ids, time_groups)] if len(points) else []
        return matches

    def sum_matches(self, table: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        summed = self._describe_sum(operand, kinds)
        for member, key in self._iterate_members(self._categories):
            sum_points(member.source, self._scan, key, tuple(table), summed, sums)

    def sum_key_points(self, strata: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        """Add all points of the keys of `family` that pass."""
        scan = self._start_scan(self.key_columns).build_scan(ALL_TIME.ranges, ALL_TIME.groups)
        summed = self._describe_sum(operand, kinds)
        for member, key in self._iterate_members(self.key_columns):
            sum_points(member.source, scan, key, tuple(strata), summed, sums)

    def add_exact_rows(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        for member, points, ids, time_groups in self.matches:
            indices, values = table.find_indices(ids), self._read_values(member, operand.column, points) / operand.unit
            if operand.counts_values:
                indices[values == NULL_VALUE], values = len(table.ids), np.zeros(len(values))
            add_exact_points(indices, time_groups, values, groups)

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Iterator[Points]:
        for member, points, ids, time_groups in self.matches:
            groups = table.find_indices(ids) * np.int64(self._grouping.time_group_count) + time_groups
            multiplicities = member.model.multiplicities.take(points).astype(np.float64)
            columns = {name: wrap_exact_values(self._read_values(member, name, points)) for name in names}
            yield Points(groups, multiplicities, multiplicities * (multiplicities - 1), np.ones(len(points)), columns)

    @LazyProperty
    def _scan(self) -> Scan:
        restriction, builder = self.restriction, self._start_scan(self._categories)
        for name in restriction.ranges:
            builder.add_ranges(name)
        for name in restriction.positions.keys() - self._categories:
            builder.add_axis(name)
        conjunction, segments = restriction.conjunction, restriction.segments
        return builder.build_scan(conjunction.sorted_ranges[segments], conjunction.sorted_groups[segments])

    def _are_combinations_cheap(self, names: list[str]) -> bool:
        """Without them, every product of the grouped values is a possible group."""
        member, positions = self.run.members[0], self.restriction.positions
        codes = self.restriction.translate_codes(names, member.code_maps)
        key_count = member.model.key_tables[-1].count_candidates(codes)[0] * len(self.run.members)
        product = math.prod(len(positions[name]) for name in names if name in positions)
        return key_count <= max(_MAX_OPTIONAL_COMBINATION_COUNT, _GROUP_COST * product)

    def _start_scan(self, names: Collection[str]) -> _ScanBuilder:
        builder = _ScanBuilder(self.restriction)
        for name in self._categories.intersection(names) - {self._compared_column}:
            builder.add_category(name)
        return builder

    def _iterate_members(self, names: Collection[str]) -> Iterator[tuple[RunMember, tuple[int, int]]]:
        """Yield the members that a scan of the categories `names` reads, each with the key that it compares."""
        name = self._compared_column
        for member in self.run.members:
            check_budget()
            if name not in names:
                yield member, NO_KEY
                continue
            shared_code = self.restriction.code_maps[name].codes.item(self.restriction.codes[name].item(0))
            if (code := int(member.code_maps[name].find_indices(shared_code))) >= 0:
                row = self._group_columns.index(name)
                yield member, (row, member.model.keys.family_starts[row + 1] + code)

    def _describe_sum(self, operand: Operand, kinds: np.ndarray) -> tuple[int, float, np.ndarray]:
        column = self._find_column(operand.column)
        return column, 1 / operand.unit, kinds if column >= 0 else kinds[:1]

    def _read_values(self, member: RunMember, name: str | None, points: np.ndarray) -> np.ndarray:
        """A text is read as its shared code."""
        if name is None or (column := self._find_column(name)) < 0:
            return np.full(len(points), NULL_VALUE)
        model, values = member.model, member.model.values[column].take(points)
        if model.summaries[column].type is not StorageType.TEXT:
            return values
        if name in self._group_columns:
            row = self._group_columns.index(name)
            codes = model.point_keys[row].take(points) - model.keys.family_starts[row + 1]
        else:
            codes = np.maximum(values, 0).astype(np.int64)
        return np.where(values == NULL_VALUE, values, member.code_maps[name].codes.take(codes))

    def _find_column(self, name: str | None) -> int:
        index = self._grouping.index.column_indices.get(name or "", -1)
        return index if index < len(self.run.summaries) else -1
