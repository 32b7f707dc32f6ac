"""One conjunction in one window: its keys, and a part for each value of the columns that they do not determine."""

import copy
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from itertools import product

import numpy as np

from draftmark.model.cells.auxiliary import add_part
from draftmark.model.cells.constants import ErrorConstants, pack_constants
from draftmark.model.cells.filters import create_conditions
from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.cells.parts import Part, add_exact_cells
from draftmark.model.cells.sampled_patterns import MAX_TESTED_KEY_COUNT
from draftmark.model.cells.time_groups import CUT_VARIANCE, ROWS, TimeGroups, locate_time_groups, select_all_time
from draftmark.model.columns import LOWEST_NUMBER
from draftmark.model.format.bins import RANGE_CUT_COUNT
from draftmark.model.format.model import ARRIVALS, COUNTS, HISTOGRAM, PROFILE, TOTALS
from draftmark.model.pair_totals import count_summed_keys
from draftmark.model.query.conjunctions import ALL_TIME, Restriction
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.incident_errors import IncidentErrors
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.merged_keys import (
    FamilyCells,
    add_groups,
    add_residual_biases,
    count_coarse_rows,
    subtract_other_keys,
)
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_kernel import add_exact_count
from draftmark.model.query.points import Points
from draftmark.model.query.regions import RangeSet
from draftmark.model.query.selection import select_family
from draftmark.model.query.shared_attributes import weigh_shared_families
from draftmark.model.query.single_numbers import add_moved_rows, add_unchecked_biases
from draftmark.model.query.table_index import build_exact_error
from draftmark.model.query.window_filters import WindowFilters
from draftmark.model.query.window_samples import WindowSample, describe_bins, read_bins
from draftmark.model.simd.lanes import allocate_aligned
from draftmark.model.window_model import WindowModel
from draftmark.query_budget import check_budget

_MIN_UNSAMPLED_TIME_SHARE = 0.1
_PERIODIC_EDGE_ERROR = 0.25  # Of the sum of n * s * (1 - s) over the buckets that periodic times cut at the share s.
_MIN_MEASURED_BUCKET_COUNT = 8  # With fewer, the rates of the table divide most of a key's rows in a time range.
_MAX_RARE_SHARE = 0.01  # Of a window's rows.
_MAX_CUT_SHARE = 0.5  # See `_measure_cut_share`.
_MIN_MERGED_KEY_COUNT = 4  # The margins of fewer keys' variances cover an error that they share.
_MIN_SUBTRACTED_SHARE = 0.9  # Of a window's rows. Keys that hold it are estimated as the table less the other keys.
_MAX_COMPARED_CELL_COUNT = 4_000_000  # Of a whole family.
_MAX_SMALL_FAMILY_KEY_COUNT = 256  # A query on one key of a larger family would cost many times as much.
_NO_MASK = np.empty((0, 2), np.uint64)
_NO_KEYS = np.empty(0, np.uint16)


def _has_cut_bins(filters: WindowFilters) -> bool:
    return any(shares @ (1 - shares) for shares in filters.pass_shares.values())


def _measure_cut_share(filters: WindowFilters, column: int, level: int) -> float:
    """Return the failing share of the bins of `level`, averaged over the rows that pass the filter on `column`."""
    mixture = filters.model.mixture
    bins, counts = (
        mixture.structure.encoding.columns[column].levels.map_fine_bins(level),
        mixture.fine_bins[column].counts,
    )
    passing_counts = np.bincount(bins, counts * filters.pass_shares[column])
    return 1 - passing_counts @ (passing_counts / np.bincount(bins, counts).clip(1)) / passing_counts.sum()


class WindowPlan:
    def __init__(self, restriction: Restriction[WindowModel]) -> None:
        self.restriction, self.model = restriction, restriction.model
        self._encoding, self._unthinned_mixture = self.model.mixture.structure.encoding, self.model.packed_mixture
        self.family_index, self.keys, self.key_ids, self.part_count, self.is_biased = select_family(restriction)
        self.family = self.model.mixture.families[self.family_index]
        self.key_table = self.model.key_tables[self.family_index]
        names = restriction.codes.keys() | restriction.ranges.keys() | restriction.positions.keys()
        self.filtered_columns = names - self.key_table.attributes.keys()
        self.matches_whole_keys = restriction.covers_time and not self.filtered_columns

    @LazyProperty
    def sample(self) -> WindowSample:
        restriction, filters = self.restriction, self.filters
        if not restriction.codes.keys().isdisjoint(self.key_table.attributes):
            filters = self._create_filters(self.key_table.attributes, filters)
        return WindowSample(restriction, filters, restriction.conjunction.segments, restriction.positions)

    @property
    def needs_sample(self) -> bool:
        """Whether the conjunction selects scattered or unusual values or times, for which the bins are too coarse."""
        return self.is_biased or bool(self._scattered_columns) or self._has_scattered_times()

    def _has_scattered_times(self) -> bool:
        """Return whether periodic times cut so many buckets of even the largest key that the sample is more precise."""
        restriction, mixture = self.restriction, self.model.mixture
        groups = restriction.conjunction.sorted_groups[restriction.segments]
        if len(groups) <= RANGE_CUT_COUNT or np.bincount(groups).max() <= RANGE_CUT_COUNT:
            return False
        tiers, times, grid = self.family.marginals.tiers, self._time_groups, mixture.time_grid
        if self.family_index == 0 and not times.sums[:, CUT_VARIANCE].any():  # The fine bins have the exact counts.
            return False
        level = max(tiers["time_levels"][tiers["first_key"].searchsorted(self.keys[0], "right") - 1, TOTALS], 0)
        entries = slice(times.starts[level, 0], times.starts[level, -1])
        shares, row_counts = times.shares[entries], grid.row_counts[grid.starts[level] :].take(times.buckets[entries])
        variances = times.sums[:, ROWS] * np.abs(1 - times.sums[:, ROWS] / grid.row_counts[0]) / mixture.sample.rate
        error = _PERIODIC_EDGE_ERROR * row_counts @ (shares * (1 - shares)) + np.sqrt(times.sums[:, CUT_VARIANCE]).sum()
        return error > np.sqrt(variances).sum()

    @property
    def unresolved_columns(self) -> list[str]:
        """The columns with scattered conditions that the sample has no exact values of."""
        return [name for name in self._scattered_columns if name not in self.model.mixture.sample.exact_values]

    @LazyProperty
    def _scattered_columns(self) -> list[str]:
        """Those whose filter or periodic grouping cuts many fine bins, as a list of keys or a weekday does."""
        names = self.filters.list_scattered_columns()
        for name, axis in self.restriction.conjunction.grouping.axes.items():
            if name in self.restriction.positions and len(axis.positions) > RANGE_CUT_COUNT * axis.size:
                bins = describe_bins(self.model, name)
                first, last = axis.edges.searchsorted([bins.lows, bins.highs], "right")
                if np.count_nonzero(first != last) > RANGE_CUT_COUNT:
                    if name not in self.model.mixture.sample.exact_values:
                        raise build_exact_error(f'the bins of column "{name}" are too wide for this grouping')
                    names.append(name)
        return names

    def replace_model(self, model: WindowModel) -> "WindowPlan":
        """Return this plan on one of its window's `thinned_models`. No sampled row may have been read yet."""
        plan, restriction, filters = copy.copy(self), copy.copy(self.restriction), copy.copy(self.filters)
        plan.model = restriction.model = filters.model = model
        plan.restriction, plan.filters = restriction, filters
        return plan

    def select_key_sample(self) -> WindowSample:
        """Return all sampled rows of the selected keys."""
        names = self.key_table.attributes
        grouped_columns = self.restriction.positions.keys() & names.keys()
        return WindowSample(self.restriction, self._create_filters(names), ALL_TIME, grouped_columns)

    def list_ids(self) -> np.ndarray:
        """Return [part, key]."""
        if self.part_count == 1:
            return self.key_ids[None]
        return np.add.outer(self.restriction.list_id_offsets(self.key_table.attributes), self.key_ids)

    def find_indices(self, table: IdTable) -> np.ndarray:
        """Return the indices of `list_ids` in `table`, which has them all."""
        if self.part_count == 1:
            return self._select_listed(table, 0)[1].reshape(1, len(self.keys))
        return table.find_indices(self.list_ids().ravel()).reshape(self.part_count, -1)

    def scale_measure(self, operand: Operand) -> ScaledMeasure:
        if not (name := operand.column) or operand.counts_values:
            return ScaledMeasure()
        return ScaledMeasure(self._encoding.column_indices[name], self._encoding.measure_units[name] / operand.unit)

    def find_first_assumed_key(self, operand: Operand) -> int | None:
        """Return the key from which on the family has no sums that answer the query, if such a key is selected."""
        if self._subtracts_other_keys(self.scale_measure(operand)):
            return None
        tiers = self.family.marginals.tiers
        bucket_counts, has_measure = tiers["bucket_counts"], self.scale_measure(operand).column >= 0
        is_measured, key_count = bucket_counts[:, PROFILE] > 0, 0
        row_count = self.model.mixture.time_grid.row_counts.item(0)
        if self.part_count == 1 and all(count >= row_count for count in self.filters.pass_counts.values()):
            if not self._time_groups.is_whole:
                is_measured |= bucket_counts[:, TOTALS if has_measure else ARRIVALS] >= _MIN_MEASURED_BUCKET_COUNT
            elif has_measure:
                is_measured, key_count = bucket_counts[:, TOTALS] > 0, self.family.exact_totals.shape[1]
            else:
                return None
        key_count = max(key_count, int(tiers["key_count"] @ np.logical_and.accumulate(is_measured)))
        return key_count if key_count <= self.keys[-1] else None

    def has_unlocated_rows(self) -> bool:
        """Return whether the matching rows are rare and may cluster, and the largest key's bins cannot locate them."""
        tiers, filters, is_whole = self.family.marginals.tiers, self.filters, self._time_groups.is_whole
        if is_whole and self.family_index == 0 and self.part_count == 1:
            return False
        max_count = _MAX_RARE_SHARE * self.model.mixture.time_grid.row_counts.item(0)
        has_axis = not self.restriction.positions.keys().isdisjoint(self.restriction.conjunction.grouping.axes)
        others = [*self.key_table.key_codes, *[None] * (has_axis or not is_whole)]
        if None in others:  # A value may cluster in time through its keys.
            others += [name for name in self.model.schema.group_columns if self.model.has_clusters(name, None)]
        rare_columns = [
            column
            for column, count in filters.pass_counts.items()
            if 0 < count < max_count
            and any(self.model.has_clusters(self._encoding.columns[column].name, other) for other in others)
        ]
        if has_axis:
            is_rare = self.key_table.row_counts.take(self.keys).sum() < max_count
            return bool(rare_columns) or (
                is_rare and any(self.model.has_clusters(name, None) for name in self.key_table.key_codes)
            )
        if not rare_columns:
            return False
        levels = tiers["bin_levels"][tiers["first_key"].searchsorted(self.keys[0], "right") - 1]
        level = max(levels[HISTOGRAM if is_whole else COUNTS], 0)
        return any(_measure_cut_share(filters, column, level) > _MAX_CUT_SHARE for column in rare_columns)

    def add_estimates(
        self,
        table: IdTable,
        operand: Operand,
        groups: np.ndarray,
        constants: ErrorConstants,
        key_range: tuple[int, int] | None = None,
        uses_sample: bool = False,
    ) -> None:
        """Add the selected keys, or those in the half-open `key_range`. `uses_sample` forces their sampled rows."""
        measure = self.scale_measure(operand)
        if measure.column < 0 and self._add_bin_counts(table, groups):
            return
        for offset, filters in self._iterate_parts():
            keys, indices = self._select_listed(table, offset)
            positions = slice(*keys.searchsorted(key_range)) if key_range else slice(None)
            uses_sample |= self._add_part(keys, positions, filters, measure, indices, groups, constants, uses_sample)
        if uses_sample:
            key_mask = self.model.mark_sampled_keys(self.family_index, *key_range) if key_range else None
            self.sample.add_evidence(table, measure, groups, key_mask)

    def measure_bin_biases(self, operand: Operand, first_key: int) -> tuple[float, ...]:
        """Return the result of `sum_bin_biases` for the sampled rows of the keys from `first_key` on."""
        key_mask = self.model.mark_sampled_keys(self.family_index, first_key, len(self.key_table.row_counts))
        return self.sample.measure_bin_biases(self.scale_measure(operand), key_mask)

    def _select_listed(self, table: IdTable, offset: int) -> tuple[np.ndarray, np.ndarray]:
        select = partial(table.select_listed, self.keys, self.key_ids, offset)
        if self.part_count > 1 or len(self.key_table.key_codes) > 1:
            return select()
        return self.restriction.reuse_indices(("listed", self.key_table), self.key_table.attributes, table, select)

    def _add_bin_counts(self, table: IdTable, groups: np.ndarray) -> bool:
        """Add exact counts and return True, if each part is a set of whole fine bins of one column."""
        if self.key_table.key_codes or len(self.filtered_columns) != 1 or not self.restriction.covers_time:
            return False
        row_counts = {}
        for offset, filters in self._iterate_parts():
            if _has_cut_bins(filters):
                return False
            (row_counts[self.restriction.base_id + offset],) = filters.pass_counts.values()
        indices = table.find_indices(np.array(list(row_counts))) * groups.shape[1] + self.restriction.first_time_group
        for index, row_count in zip(indices.tolist(), row_counts.values(), strict=True):
            add_exact_count(row_count, index, groups.reshape(-1))
        return True

    def _add_part(
        self,
        keys: np.ndarray,
        positions: slice,
        filters: WindowFilters,
        measure: ScaledMeasure,
        indices: np.ndarray,
        groups: np.ndarray,
        constants: ErrorConstants,
        uses_sample: bool,
    ) -> bool:
        """Add `keys[positions]`. Return whether the sampled rows must be added too."""
        other_count, keys, indices = len(keys) - len(keys[positions]), keys[positions], indices[positions]
        model, pass_counts, row_count = (
            self.model.packed_mixture,
            filters.pass_counts,
            self.model.mixture.time_grid.row_counts.item(0),
        )
        if not (len(keys) and all(pass_counts.values())):
            return True
        time_groups = self._time_groups
        if time_groups.is_whole and groups.shape[1] > 1:
            indices, groups = indices * groups.shape[1] + self.restriction.first_time_group, groups.reshape(-1, 1)
        # Without a filter, only the buckets at the ends of a time group are uncertain.
        uses_sample |= bool(pass_counts) or len(self.family.key_codes) + (groups.shape[1] > 1) > 1
        uses_sample |= self.part_count > 1  # The sampled rows of all parts are added together, so all must expect them.
        if not (uses_sample or time_groups.is_whole):
            is_short = time_groups.sums[:, ROWS].max().item() <= _MIN_UNSAMPLED_TIME_SHARE * row_count
            uses_sample = time_groups.is_periodic or is_short
        columns = [column for column, pass_count in pass_counts.items() if pass_count < row_count]
        columns.sort(key=measure.column.__ne__)
        conditions, mask = filters.conditions, filters.mask if columns else _NO_MASK
        if columns != list(pass_counts):
            conditions = create_conditions({column: filters.pass_shares[column] for column in columns})
        sample_weight, segments = uses_sample / self.model.mixture.sample.rate, self.restriction.conjunction.segments
        is_tested = len(columns) > 1 and self.family_index > 0 and keys[0] < MAX_TESTED_KEY_COUNT
        part = Part(
            self.family_index,
            keys,
            indices,
            conditions,
            mask,
            time_groups,
            (segments.ranges, segments.groups),
            sample_weight,
            self._shared_weights,
            self.model.find_sampled_keys(self.family_index, MAX_TESTED_KEY_COUNT) if is_tested else _NO_KEYS,
            other_count,
        )
        if time_groups.is_whole and not columns:
            stop = keys.searchsorted(self.family.exact_totals.shape[1])
            add_exact_cells(model, part._replace(keys=keys[:stop]), measure, groups)
            part = part._replace(keys=keys[stop:], key_groups=indices[stop:])
        if subtracts_other_keys := self._subtracts_other_keys(measure):
            cells = self._estimate_family(part, measure, constants)
            subtract_other_keys(cells, self._selected_share, constants)
            add_groups(cells.selected, groups[indices[0]])
        elif len(part.keys):
            add_part(model, part, measure, pack_constants(constants), groups)
            if positions.start in (None, 0):  # The sample tests the assumed keys that follow.
                self._add_residual_biases(part, measure, constants, groups)
        has_all_keys = uses_sample and (self.family_index == 0 or subtracts_other_keys)
        if measure.column >= 0 and not time_groups.is_whole and (columns or has_all_keys):
            name, shares = self._encoding.columns[measure.column].name, filters.pass_shares
            errors = IncidentErrors(self.model, part, name, measure.scale, {each: shares[each] for each in columns})
            if errors.excesses.any():
                errors.add_biases(self._table_time_groups, constants.sum_drift, groups)
                if has_all_keys and measure.column not in columns:
                    errors.add_squares(groups[indices[0]])
        if columns and self.part_count == 1 and not time_groups.is_whole and self.restriction.ranges:
            self._add_value_drifts(part, constants, groups)
        if filters.repeated_double_bins:
            add_unchecked_biases(self.model, filters.repeated_double_bins, measure.column, groups)
        return uses_sample

    def _add_value_drifts(self, part: Part, constants: ErrorConstants, groups: np.ndarray) -> None:
        if self._value_drifts.any():
            row_counts = np.bincount(part.key_groups, self.key_table.row_counts.take(part.keys), len(groups))
            deviations = constants.value_times * np.outer(row_counts / self.model.row_count, self._value_drifts)
            add_moved_rows(deviations, groups)

    @LazyProperty
    def _value_drifts(self) -> np.ndarray:
        tiers = self.family.marginals.tiers
        level = max(tiers["bin_levels"][tiers["first_key"].searchsorted(self.keys[0], "right") - 1, COUNTS], 0)
        return self.filters.measure_value_drifts(level, self.restriction.conjunction.segments)

    @LazyProperty
    def _selected_share(self) -> float:
        row_counts = self.key_table.row_counts
        return float(row_counts.take(self.keys).sum(dtype=np.float64) / row_counts.sum(dtype=np.float64))

    def _compares_single_keys(self, measure: ScaledMeasure) -> bool:
        """Return whether the keys divide their sums by the table's bins of all time, and are few enough to compare."""
        is_small = len(self.key_table.row_counts) <= _MAX_SMALL_FAMILY_KEY_COUNT
        return is_small and measure.column >= 0 and bool(self.filtered_columns)

    def _count_coarse_rows(self, measure: ScaledMeasure) -> np.ndarray | None:
        """As `count_coarse_rows`, or None if the keys are not compared with the table."""
        names = self.key_table.key_codes.keys()
        merges_keys = len(self.keys) >= _MIN_MERGED_KEY_COUNT and not names <= self.restriction.positions.keys()
        if len(names) != 1 or not (merges_keys or self._compares_single_keys(measure)) or self._time_groups.is_whole:
            return None
        has_measure, has_filters = measure.column >= 0, bool(self.filtered_columns)
        return count_coarse_rows(self.model.mixture, self.family_index, self._time_groups, has_measure, has_filters)

    def _subtracts_other_keys(self, measure: ScaledMeasure) -> bool:
        return (
            self.restriction.positions.keys().isdisjoint(self.key_table.attributes)
            and (row_counts := self._count_coarse_rows(measure)) is not None
            and self._selected_share >= _MIN_SUBTRACTED_SHARE
            and int(np.count_nonzero(row_counts.take(self.keys))) >= _MIN_MERGED_KEY_COUNT
            and (measure.column < 0 or self._selects_all_unsummed_keys())
        )

    def _selects_all_unsummed_keys(self) -> bool:
        first_key = count_summed_keys(self.family)
        return len(self.keys) - int(self.keys.searchsorted(first_key)) == len(self.key_table.row_counts) - first_key

    def _add_residual_biases(
        self, part: Part, measure: ScaledMeasure, constants: ErrorConstants, groups: np.ndarray
    ) -> None:
        row_counts = self._count_coarse_rows(measure)
        if row_counts is None or len(row_counts) * groups.shape[1] > _MAX_COMPARED_CELL_COUNT:
            return
        own_counts = row_counts.take(part.keys)
        min_key_count = 1 if self._compares_single_keys(measure) else _MIN_MERGED_KEY_COUNT
        indices = np.flatnonzero(np.bincount(part.key_groups, own_counts > 0) >= min_key_count)
        if len(indices):
            shares = np.bincount(part.key_groups, own_counts).take(indices) / row_counts.sum()
            add_residual_biases(self._estimate_family(part, measure, constants), indices, shares, constants, groups)

    def _estimate_family(self, part: Part, measure: ScaledMeasure, constants: ErrorConstants) -> FamilyCells:
        """Estimate the keys of `part` together, the family's other keys, and the table."""
        cells = allocate_aligned((len(FamilyCells._fields), 1, len(part.time_groups.sums)), GROUP)
        other_keys = np.delete(np.arange(len(self.key_table.row_counts), dtype=part.keys.dtype), part.keys)
        table_part = part._replace(
            family=0,
            keys=np.zeros(1, part.keys.dtype),
            time_groups=self._table_time_groups,
            shared_weights=part.shared_weights[:0],
            sampled_keys=_NO_KEYS,
        )
        for own, groups in zip((part, part._replace(keys=other_keys), table_part), cells, strict=True):
            check_budget()
            if len(own.keys):
                own = own._replace(key_groups=np.zeros(len(own.keys), part.key_groups.dtype), other_key_count=0)
                add_part(self.model.packed_mixture, own, measure, pack_constants(constants), groups)
        return FamilyCells(*cells[:, 0])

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
            and not _has_cut_bins(self.filters)
        )

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Points:
        if not self.has_exact_bins(names):
            return self.sample.collect_points(table, names)
        restriction, conjunction = self.restriction, self.restriction.conjunction
        column = self._encoding.column_indices[names[0]]
        counts = self.model.mixture.fine_bins[column].counts * self.filters.pass_shares.get(column, 1)
        bins = counts.nonzero()[0]
        group = table.find_indices(np.array([restriction.base_id]))[0] * conjunction.grouping.time_group_count
        groups = np.full(len(bins), group + restriction.first_time_group)
        columns = {names[0]: read_bins(restriction, names[0], bins)}
        return Points(groups, counts.take(bins), np.zeros(len(bins)), counts.take(bins), columns)

    @LazyProperty
    def filters(self) -> WindowFilters:
        """The conditions that the keys do not resolve."""
        return self._create_filters(self.filtered_columns)

    @LazyProperty
    def _shared_weights(self) -> np.ndarray:
        return weigh_shared_families(self.restriction, self.family_index)

    @LazyProperty
    def _time_groups(self) -> TimeGroups:
        return self._locate_time_groups(self.family_index)

    @LazyProperty
    def _table_time_groups(self) -> TimeGroups:
        return self._locate_time_groups(0) if self.family_index else self._time_groups

    def _locate_time_groups(self, family: int) -> TimeGroups:
        model, segments = self._unthinned_mixture, self.restriction.conjunction.segments
        if self.restriction.covers_time:
            return select_all_time(model)
        return locate_time_groups(model, family, segments.ranges, segments.groups, segments.group_count)

    def _iterate_parts(self) -> Iterator[tuple[int, WindowFilters]]:
        """Yield each part's digits and filters."""
        if self.part_count == 1:
            yield 0, self.filters
            return
        restriction, grouping = self.restriction, self.restriction.conjunction.grouping
        names = [name for name in restriction.positions if name in self.filtered_columns]
        for positions in product(*(restriction.positions[name].tolist() for name in names)):
            check_budget()
            offset = 0
            values: dict[str, np.ndarray | RangeSet] = {}
            for name, position in zip(names, positions, strict=True):
                offset += position * grouping.strides[name]
                if axis := grouping.axes.get(name):
                    values[name] = axis.get_values(position) & restriction.get_values(name)
                else:
                    values[name] = restriction.code_maps[name].find_indices(np.array([position]))
            yield offset, WindowFilters(self.model, values, self.filters)

    def _create_filters(self, names: Collection[str], parent: WindowFilters | None = None) -> WindowFilters:
        values = self.restriction.codes | self.restriction.ranges
        return WindowFilters(self.model, {name: values[name] for name in values if name in names}, parent)
