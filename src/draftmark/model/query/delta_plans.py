"""One conjunction in one point model: the scan of its points, and the keys whose totals calibrate them."""

import math
from collections.abc import Collection, Sequence
from functools import cached_property

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.key_tables import KeyTable
from draftmark.model.point_model import PointModel
from draftmark.model.query.conjunctions import ALL_TIME, Restriction
from draftmark.model.query.group_ids import REJECTED, IdTable
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import add_exact_points
from draftmark.model.query.point_scan import (
    COMPARE_KEYS,
    COMPARE_VALUES,
    LOOK_UP_KEY,
    LOOK_UP_TEXT,
    SEARCH_VALUE,
    Scan,
    list_points,
    sum_points,
)
from draftmark.model.query.points import Points, wrap_exact_values
from draftmark.query_budget import check_budget

_MAX_COMPARED_RANGE_COUNT = 16  # Up to here, a vector comparison per range is faster than a binary search per point.
_MAX_OPTIONAL_COMBINATION_COUNT = 16_384  # To read more costs more than the scan, and few of them have a point.


class _ScanBuilder:
    def __init__(self, restriction: Restriction[PointModel]) -> None:
        self._restriction = restriction
        self._column_indices = restriction.conjunction.grouping.index.column_indices
        self._steps: list[tuple[int, int, int, int, int]] = []
        self._bounds: list[float] = []
        self._digits: list[np.ndarray] = [np.zeros(0, np.int64)]

    def add_category(self, name: str) -> None:
        restriction, model = self._restriction, self._restriction.model
        digits = restriction.get_digits(name).take(restriction.code_maps[name].codes)
        if name not in model.schema.group_columns:
            self._steps.append((LOOK_UP_TEXT, self._column_indices[name], len(digits) - 1, 0, self._add_digits(digits)))
            return
        row = model.schema.group_columns.index(name)
        first_key = model.keys.family_starts[row + 1]
        if (codes := restriction.codes.get(name)) is not None and len(codes) == 1:
            self._steps.append((COMPARE_KEYS, row, first_key + codes[0], first_key + codes[0] + 1, 0))
        else:
            self._steps.append((LOOK_UP_KEY, row, 0, 0, self._add_digits(digits) - first_key))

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
        model = self._restriction.model
        return Scan(
            model.values,
            model.point_keys,
            self._column_indices.get(model.schema.time_column or "", -1),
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
    def __init__(self, restriction: Restriction[PointModel]) -> None:
        self.restriction, self.model = restriction, restriction.model
        self._grouping = restriction.conjunction.grouping
        self._categories = (restriction.codes.keys() | restriction.positions.keys()) - self._grouping.axes.keys()

    @cached_property
    def scan(self) -> Scan:
        restriction, builder = self.restriction, self._start_scan(self._categories)
        for name in restriction.ranges:
            builder.add_ranges(name)
        for name in restriction.positions.keys() - self._categories:
            builder.add_axis(name)
        conjunction, segments = restriction.conjunction, restriction.segments
        return builder.build_scan(conjunction.sorted_ranges[segments], conjunction.sorted_groups[segments])

    @cached_property
    def key_scan(self) -> Scan:
        """Selects all points of the keys of `family` that pass."""
        builder = self._start_scan(self.key_table.key_codes)
        return builder.build_scan(ALL_TIME.ranges, ALL_TIME.groups)

    @cached_property
    def family(self) -> int:
        """The family whose keys come closest to the groups."""
        restriction, tables, group_columns = self.restriction, self.model.key_tables, self.model.schema.group_columns
        names = [name for name in group_columns if name in self._categories]
        if len(names) > 1 and len(tables[-1].key_codes) > 1:
            is_needed = sum(name in restriction.positions for name in names) > 1
            if is_needed or tables[-1].count_candidates(restriction.codes)[0] <= _MAX_OPTIONAL_COMBINATION_COUNT:
                return len(tables) - 1

        def count_stratum_rows(name: str) -> float:
            row_counts, codes = tables[group_columns.index(name) + 1].row_counts, restriction.codes.get(name)
            row_count = self.model.row_count if codes is None else row_counts.take(codes).sum()
            return row_count / len(restriction.positions.get(name, [0]))

        if not names:
            return 0
        return group_columns.index(min(names, key=count_stratum_rows) if len(names) > 1 else names[0]) + 1

    @property
    def matches_whole_keys(self) -> bool:
        """Whether each key of `family` has no matching row, or all its rows in one group."""
        restriction, key_columns = self.restriction, self.key_table.key_codes.keys()
        names = restriction.codes.keys() | restriction.positions.keys() | restriction.ranges.keys()
        return restriction.covers_time and names <= key_columns

    @cached_property
    def key_table(self) -> KeyTable:
        return self.model.key_tables[self.family]

    @cached_property
    def selected_keys(self) -> tuple[np.ndarray, np.ndarray]:
        return self.restriction.select_keys(self.key_table)

    @cached_property
    def matches(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The matching points, their ids and their time groups."""
        check_budget()
        return list_points(self.scan, self.restriction.base_id)

    def get_key_totals(self, weight: int) -> np.ndarray | None:
        """Return the exact total of a stored weight for each key of `family`, or None if the model lacks it."""
        if weight == 0:
            return self.key_table.row_counts
        totals = self.model.totals[weight, self.model.keys.family_starts[self.family] :]
        return totals if len(totals) and not math.isnan(totals[0]) else None

    def add_points(self, scan: Scan, table: IdTable, operand: Operand, sums: np.ndarray) -> None:
        check_budget()
        source = self._find_column(operand.column), 1 / operand.unit, self.model.multiplicities
        sum_points(scan, self.restriction.base_id, tuple(table), source, sums)

    def add_exact_rows(self, table: IdTable, operand: Operand, groups: np.ndarray) -> None:
        points, ids, time_groups = self.matches
        if len(points):
            indices, values = table.find_indices(ids), self._read_values(operand.column, points) / operand.unit
            if operand.counts_values:
                indices[values == NULL_VALUE], values = len(table.ids), np.zeros(len(values))
            add_exact_points(indices, time_groups, values, groups)

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Points:
        points, ids, time_groups = self.matches
        groups = table.find_indices(ids) * np.int64(self._grouping.time_group_count) + time_groups
        multiplicities = self.model.multiplicities.take(points).astype(np.float64)
        columns = {name: wrap_exact_values(self._read_values(name, points)) for name in names}
        return Points(groups, multiplicities, multiplicities * (multiplicities - 1), np.ones(len(points)), columns)

    def _read_values(self, name: str | None, points: np.ndarray) -> np.ndarray:
        index = self._find_column(name)
        return self.model.values[index].take(points) if index >= 0 else np.full(len(points), NULL_VALUE)

    def _find_column(self, name: str | None) -> int:
        index = self._grouping.index.column_indices.get(name or "", -1)
        return index if index < len(self.model.summaries) else -1

    def _start_scan(self, names: Collection[str]) -> _ScanBuilder:
        builder = _ScanBuilder(self.restriction)
        for name in self._categories.intersection(names):
            builder.add_category(name)
        return builder
