"""One conjunction in one window: its keys, and a part for each value of the columns that they do not determine."""

from collections.abc import Collection, Iterator, Sequence
from itertools import product

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import compute_range_shares
from draftmark.model.cells.groups import ScaledMeasure
from draftmark.model.cells.parts import add_cells
from draftmark.model.cells.sampled_rows import add_sampled_rows
from draftmark.model.cells.time_groups import TimeGroups, locate_time_groups, select_all_time
from draftmark.model.columns import LOWEST_NUMBER
from draftmark.model.query.conjunctions import ALL_TIME, Restriction
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import add_exact_count
from draftmark.model.query.points import Points
from draftmark.model.query.regions import RangeSet
from draftmark.model.query.selection import select_family
from draftmark.model.query.window_samples import WindowFilters, WindowSample, describe_bins
from draftmark.model.window_model import WindowModel
from draftmark.query_budget import check_budget

_NO_FILTERS = WindowFilters({}, (), None)


def _has_cut_bins(filters: WindowFilters) -> bool:
    return any(shares @ (1 - shares) for shares in filters.pass_shares.values())


class WindowPlan:
    def __init__(self, restriction: Restriction[WindowModel]) -> None:
        self.restriction, self.model = restriction, restriction.model
        self._encoding = self.model.mixture.structure.encoding
        family, self.keys, self.key_ids, self.part_count = select_family(restriction)
        self.family, self.key_table = self.model.mixture.families[family], self.model.key_tables[family]
        names = restriction.codes.keys() | restriction.ranges.keys() | restriction.positions.keys()
        self.filtered_columns = names - self.key_table.attributes.keys()
        self.matches_whole_keys = restriction.covers_time and not self.filtered_columns

    @LazyProperty
    def sample(self) -> WindowSample:
        restriction, filters = self.restriction, self._add_conditions(self._filters, self.key_table.attributes)
        return WindowSample(restriction, filters, restriction.conjunction.segments, restriction.positions)

    def select_key_sample(self) -> WindowSample:
        """Return all sampled rows of the selected keys."""
        names = self.key_table.attributes
        grouped_columns = self.restriction.positions.keys() & names.keys()
        return WindowSample(self.restriction, self._add_conditions(_NO_FILTERS, names), ALL_TIME, grouped_columns)

    def list_ids(self) -> np.ndarray:
        """Return [part, key]."""
        if self.part_count == 1:
            return self.key_ids[None]
        return np.add.outer(self.restriction.list_id_offsets(self.key_table.attributes), self.key_ids)

    def add_estimates(self, table: IdTable, operand: Operand, groups: np.ndarray, constants: ErrorConstants) -> None:
        mixture, ids = self.model.mixture, self.key_ids
        measure = ScaledMeasure(None if operand.counts_values else operand.column, operand.unit)
        if measure.column is None and self._add_bin_counts(table, groups):
            return
        uses_sample = False
        for offset, filters in self._iterate_parts():
            keys, indices = self.keys, table.find_indices(ids + offset if offset else ids)
            if len(listed := (indices < len(table.ids)).nonzero()[0]) < len(keys):
                keys, indices = keys.take(listed), indices.take(listed)
            uses_sample |= self._add_part(keys, filters, measure, indices, groups, constants)
        if uses_sample:
            add_sampled_rows(mixture, self.sample.selected, table.find_indices(self.sample.ids), measure, groups)

    def _add_bin_counts(self, table: IdTable, groups: np.ndarray) -> bool:
        """Add exact counts and return True, if each part is a set of whole fine bins of one column."""
        if self.key_table.key_codes or len(self.filtered_columns) != 1 or not self.restriction.covers_time:
            return False
        row_counts = {}
        for offset, filters in self._iterate_parts():
            if filters.lagged_columns or _has_cut_bins(filters):
                return False
            ((column, shares),) = filters.pass_shares.items()
            row_counts[self.restriction.base_id + offset] = self.model.mixture.fine_bins[column].counts @ shares
        indices = table.find_indices(np.array(list(row_counts))) * groups.shape[1] + self.restriction.first_time_group
        for index, row_count in zip(indices.tolist(), row_counts.values(), strict=True):
            add_exact_count(row_count, index, groups.reshape(-1))
        return True

    def _add_part(
        self,
        keys: np.ndarray,
        filters: WindowFilters,
        measure: ScaledMeasure,
        indices: np.ndarray,
        groups: np.ndarray,
        constants: ErrorConstants,
    ) -> bool:
        mixture = self.model.mixture
        if self.restriction.covers_time and filters.lag_mask is None:
            time_groups = select_all_time(mixture)
            if groups.shape[1] > 1:
                indices, groups = indices * groups.shape[1] + self.restriction.first_time_group, groups.reshape(-1, 1)
        else:
            time_groups = (
                self._time_groups if filters.lag_mask is self._filters.lag_mask else self._locate_times(filters)
            )
        return add_cells(
            mixture, self.family, keys, filters.pass_shares, time_groups, measure, indices, groups, constants
        )

    def has_sums(self, name: str) -> bool:
        """Return whether the mixture sums the column, and a matching row may have a value in it."""
        return name in self._encoding.measure_units and self.restriction.get_values(name).ranges[-1][1] > LOWEST_NUMBER

    def has_exact_bins(self, names: Sequence[str]) -> bool:
        """Return whether the matching rows are in one group, and are whole fine bins of the only one of `names`."""
        restriction = self.restriction
        return (
            len(names) == 1
            and names[0] in self._encoding.column_indices
            and restriction.covers_time
            and not (restriction.positions or restriction.codes or restriction.ranges.keys() - names)
            and not _has_cut_bins(self._filters)
        )

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Points:
        if not self.has_exact_bins(names):
            return self.sample.collect_points(table, names)
        restriction, conjunction = self.restriction, self.restriction.conjunction
        column = self._encoding.column_indices[names[0]]
        counts = self.model.mixture.fine_bins[column].counts * self._filters.pass_shares.get(column, 1)
        bins = counts.nonzero()[0]
        group = table.find_indices(np.array([restriction.base_id]))[0] * conjunction.grouping.time_group_count
        groups = np.full(len(bins), group + restriction.first_time_group)
        columns = {names[0]: describe_bins(self.model, names[0]).take(bins)}
        return Points(groups, counts.take(bins), np.zeros(len(bins)), counts.take(bins), columns)

    @LazyProperty
    def _filters(self) -> WindowFilters:
        """The conditions that the keys do not resolve."""
        return self._add_conditions(_NO_FILTERS, self.filtered_columns)

    @LazyProperty
    def _time_groups(self) -> TimeGroups:
        return self._locate_times(self._filters)

    def _locate_times(self, filters: WindowFilters) -> TimeGroups:
        segments = self.restriction.conjunction.segments
        return locate_time_groups(self.model.mixture, segments, filters.lag_mask, filters.lagged_columns)

    def _iterate_parts(self) -> Iterator[tuple[int, WindowFilters]]:
        """Yield each part's digits and filters."""
        restriction, grouping = self.restriction, self.restriction.conjunction.grouping
        names = [name for name in restriction.positions if name in self.filtered_columns]
        for positions in product(*(restriction.positions[name].tolist() for name in names)):
            check_budget()
            offset, filters = 0, self._filters
            for name, position in zip(names, positions, strict=True):
                offset += position * grouping.strides[name]
                if axis := grouping.axes.get(name):
                    filters = self._add_ranges(filters, name, axis.get_values(position) & restriction.get_values(name))
                else:
                    filters = self._add_codes(filters, name, restriction.code_maps[name].find_indices(position))
            yield offset, filters

    def _add_conditions(self, filters: WindowFilters, names: Collection[str]) -> WindowFilters:
        for name, codes in self.restriction.codes.items():
            filters = self._add_codes(filters, name, codes) if name in names else filters
        for name, values in self.restriction.ranges.items():
            filters = self._add_ranges(filters, name, values) if name in names else filters
        return filters

    def _add_codes(self, filters: WindowFilters, name: str, codes: np.ndarray) -> WindowFilters:
        shares = np.zeros(len(self.model.dictionaries[name]), np.float32)
        shares[codes] = 1
        return WindowFilters(filters.pass_shares | {self._encoding.column_indices[name]: shares}, *filters[1:])

    def _add_ranges(self, filters: WindowFilters, name: str, values: RangeSet) -> WindowFilters:
        ranges = np.array(values.ranges, np.float64)
        if name in self._encoding.column_indices:
            shares = compute_range_shares(self.model.number_bins[name], ranges)
            return WindowFilters(filters.pass_shares | {self._encoding.column_indices[name]: shares}, *filters[1:])
        column = self.model.mixture.sample.columns[name]
        if len(ranges) == 1:
            mask = (column >= ranges[0, 0]) & (column < ranges[0, 1])
        else:
            mask = ranges.ravel().searchsorted(column, "right") % 2 == 1
        names = tuple(dict.fromkeys((*filters.lagged_columns, name)))
        return WindowFilters(filters.pass_shares, names, mask if filters.lag_mask is None else mask & filters.lag_mask)
