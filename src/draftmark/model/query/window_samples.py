"""The rows of a window's sample that may match a conjunction, and their groups."""

from collections.abc import Collection, Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from draftmark.model.cells.filters import concatenate_columns
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, SUM_AGGREGATE, ScaledMeasure
from draftmark.model.cells.row_masks import PASSING
from draftmark.model.cells.time_groups import TimeSegments
from draftmark.model.columns import NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.integer_values import convert_to_floats
from draftmark.model.query.conjunctions import Restriction
from draftmark.model.query.group_ids import IdTable, add_digits, map_digits
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.operands import Operand
from draftmark.model.query.point_scan import sum_values
from draftmark.model.query.points import Points, PointValues, spread_fractions, wrap_exact_values
from draftmark.model.query.sampled_rows import (
    RowDigits,
    RowSelection,
    SampledRows,
    add_sampled_rows,
    add_selected_rows,
    list_sampled_rows,
    sum_bin_biases,
    sum_some_rows,
)
from draftmark.model.query.window_filters import WindowFilters
from draftmark.model.window_model import WindowModel

_CANCELLED_SHARE = 1e-13  # Of the mean square. A smaller variance is lost in the rounding of the sums.
_CUT_BIN_BIAS = 0.3  # The standard deviation, per row in a cut bin.
_UNRESOLVED_BIN_BIAS = 0.55  # The same if all those rows may pass, or all may fail.
_ALMOST_CERTAIN = np.float32(0.999)
_NO_DIGITS = concatenate_columns({}, np.int64)


@np.errstate(all="ignore")  # Empty bins have no values, and the squares of the largest doubles overflow.
def describe_bins(model: WindowModel, name: str) -> PointValues:
    """Return the values in each fine bin of an encoded column of numbers."""
    if name in model.dictionaries:
        values = model.dictionaries[name]
        numbers = convert_to_floats(values.fill_null(0).to_numpy())
        return wrap_exact_values(np.where(values.is_valid().to_numpy(zero_copy_only=False), numbers, NULL_VALUE))
    bins, unit = model.number_bins[name], model.mixture.structure.encoding.measure_units.get(name, 1.0)
    counts, is_null = np.maximum(bins.counts, 1), bins.counts == 0
    is_null[0] = True
    lows, highs = np.where(is_null, NULL_VALUE, bins.minima), np.where(is_null, NULL_VALUE, bins.maxima)
    squares = bins.squares / counts
    deviations = unit * np.sqrt(np.maximum(np.abs(squares - (bins.sums / counts) ** 2), _CANCELLED_SHARE * squares))
    has_sums = name in model.mixture.structure.encoding.measure_units
    means = np.fmin(np.fmax(unit * (bins.sums / counts), lows), highs) if has_sums else lows / 2 + highs / 2
    return PointValues(means, lows, highs, np.where(is_null, 0, np.fmin(deviations, highs / 2 - lows / 2)))


def read_bins(restriction: Restriction[WindowModel], name: str, bins: np.ndarray) -> PointValues:
    """Return the values in the fine `bins` of any encoded column."""
    if name in restriction.code_maps and pa.types.is_string(restriction.model.dictionaries[name].type):
        codes = restriction.code_maps[name].codes.take(bins)
        return wrap_exact_values(np.where(codes == NULL_CODE, NULL_VALUE, codes))
    return describe_bins(restriction.model, name).take(bins)


class WindowSample:
    def __init__(
        self,
        restriction: Restriction[WindowModel],
        filters: WindowFilters,
        segments: TimeSegments,
        grouped_columns: Collection[str],
    ) -> None:
        self._model, self._sample = restriction.model, restriction.model.mixture.sample
        self._time_group_count, self._code_maps = segments.group_count, restriction.code_maps
        self._restriction, self._grouped_columns = restriction, grouped_columns
        bounds = self._sample.times.searchsorted(segments.ranges)
        self._selection = RowSelection(*filters.resolve_rows(bounds), bounds, segments.groups)
        axes = restriction.conjunction.grouping.axes
        self._bin_digits = {name: self._map_bins(name) for name in grouped_columns if name in axes}
        # Listing the ids of a numeric axis that cuts a bin changes the weights of `selected`.
        self._ids = None if all(map(len, self._bin_digits.values())) else self._list_ids()

    def _map_bins(self, name: str) -> np.ndarray:
        """Return the digit of each fine bin of a numeric axis, or none unless each bin lies in one bucket."""
        if name not in self._model.number_bins:
            return np.empty(0, np.int64)
        grouping, bins = self._restriction.conjunction.grouping, describe_bins(self._model, name)
        first, last = grouping.axes[name].edges.searchsorted([bins.lows, bins.highs], "right") - 1
        return (
            grouping.axes[name].positions.take(first if np.array_equal(first, last) else first[:0])
            * grouping.strides[name]
        )

    @LazyProperty
    def selected(self) -> SampledRows:
        return list_sampled_rows(self._model.packed_mixture, self._selection)

    def _list_ids(self) -> np.ndarray:
        """Return the digits of the grouped columns for each of the `selected` rows."""
        restriction = self._restriction
        ids, grouping = np.full(len(self.selected.rows), restriction.base_id), restriction.conjunction.grouping
        for name in self._grouped_columns:
            if axis := grouping.axes.get(name):
                values = self.read_values(name)
                ids += grouping.strides[name] * axis.find_positions(self._spread_values(values))
                is_cut = axis.edges.searchsorted(values.lows, "right") != axis.edges.searchsorted(values.highs, "right")
                self.selected.weights[is_cut] *= _ALMOST_CERTAIN
            else:
                digits, codes = restriction.get_digits(name), restriction.code_maps[name].codes
                add_digits(ids, digits, codes, self._sample.columns[name], self.selected.rows)
        return ids

    def add_evidence(
        self, table: IdTable, measure: ScaledMeasure, groups: np.ndarray, key_mask: np.ndarray | None = None
    ) -> None:
        """Add the rows to the sample's fields of the GROUP array `groups[index in table, time group]`.

        `key_mask`, from WindowModel.mark_sampled_keys, restricts them.
        """
        model = self._model.packed_mixture
        if self._ids is not None:
            items = [*self.selected[:2], self._find_groups(table)]
            if key_mask is not None:
                is_kept = np.unpackbits(key_mask.view(np.uint8), bitorder="little").take(self.selected.rows)
                items = [each.compress(is_kept) for each in items]
            add_sampled_rows(model, *items, measure, groups)
            return
        selection = self._selection if key_mask is None else self._select_keys(key_mask)
        add_selected_rows(model, selection, self._row_digits, table, measure, groups)

    def _select_keys(self, key_mask: np.ndarray) -> RowSelection:
        mask = self._selection.mask.copy()
        mask[:, PASSING] &= key_mask
        return self._selection._replace(mask=mask)

    def measure_bin_biases(self, measure: ScaledMeasure, key_mask: np.ndarray) -> tuple[float, ...]:
        """Return the result of `sum_bin_biases` for the rows in `key_mask`."""
        return sum_bin_biases(self._model.packed_mixture, self._select_keys(key_mask), measure)

    def estimate_total(self, measure: ScaledMeasure) -> float:
        """Return the rough count of all groups, or the sum of the positive values of `measure`."""
        return sum_some_rows(self._model.packed_mixture, self._selection, measure)

    @LazyProperty
    def _row_digits(self) -> RowDigits:
        return self._restriction.reuse_result(("row digits", *self._grouped_columns), (), self._map_row_digits)

    def _map_row_digits(self) -> RowDigits:
        indices, restriction = self._model.mixture.structure.encoding.column_indices, self._restriction
        digits = {
            indices[name]: self._bin_digits[name]
            if name in self._bin_digits
            else map_digits(restriction.get_digits(name), self._code_maps[name].codes)
            for name in self._grouped_columns
        }
        return RowDigits(restriction.base_id, *(concatenate_columns(digits, np.int64) if digits else _NO_DIGITS))

    def read_values(self, name: str | None) -> PointValues:
        encoding, rows = self._model.mixture.structure.encoding, self.selected.rows
        if name in self._sample.exact_values:
            values = convert_to_floats(self._sample.read_exact_values(name, rows))
            return wrap_exact_values(np.where(self._sample.columns[name].take(rows), values, NULL_VALUE))
        if name in encoding.column_indices:
            return read_bins(self._restriction, name, self._sample.columns[name].take(rows))
        if name and name == encoding.time_column:
            return wrap_exact_values(convert_to_floats(self._sample.times.take(rows)))
        return wrap_exact_values(np.full(len(rows), NULL_VALUE))

    def sum_points(self, table: IdTable, operand: Operand, kinds: np.ndarray, sums: np.ndarray) -> None:
        """Add to sums[index in `table`, time group, index in `kinds`, field]."""
        values, sums = self.read_values(operand.column).means / operand.unit, sums.reshape(-1, *sums.shape[2:])
        sum_values(self._find_groups(table), values, 1 / self._sample.rate, self.selected.weights, kinds, sums)

    def add_bin_biases(self, table: IdTable, operand: Operand, groups: np.ndarray, is_unresolved: bool) -> None:
        """Add the error of dividing the bins that a filter or a group's edge cuts, which no sample size reduces.

        If the conjunction `is_unresolved`, any subset of the rows in those bins may be the one that matches.
        """
        weights, biases = self.selected.weights, groups.reshape(-1)["biases"]
        if not (is_cut := weights < 1).any():
            return
        sum_by_group = partial(np.bincount, indices := self._find_groups(table), minlength=len(biases))
        values = self.read_values(operand.column).means
        is_valid = values != NULL_VALUE
        values = np.where(is_valid, values / operand.unit, 0) * (not operand.counts_values)
        row_biases = is_cut * ((_UNRESOLVED_BIN_BIAS if is_unresolved else _CUT_BIN_BIAS) / self._sample.rate)
        biases[:, COUNT_AGGREGATE] += sum_by_group(row_biases)
        biases[:, SUM_AGGREGATE] += sum_by_group(row_biases * np.abs(values))
        if is_unresolved:
            # The average moves by at most the cut rows' residuals, divided by the rows that certainly match.
            counts = sum_by_group(weights * is_valid)
            means = sum_by_group(weights * values) / np.maximum(counts, 1e-9)
            residuals = sum_by_group(row_biases * is_valid * np.abs(values - means.take(indices)))
            biases[:, AVG_AGGREGATE] += residuals * np.maximum(counts / sum_by_group(is_valid & ~is_cut).clip(1), 1)

    def collect_points(self, table: IdTable, names: Sequence[str]) -> Points:
        groups, weights, multiplicity = self._find_groups(table), self.selected.weights, 1 / self._sample.rate
        row_counts = weights * np.float64(multiplicity)
        counts = row_counts, row_counts * (multiplicity - weights), (weights == 1).astype(np.float64)
        if len(names) == 1 and names[0] in self._model.number_bins and names[0] not in self._sample.exact_values:
            values = describe_bins(self._model, names[0])
            if len(table.ids) * self._time_group_count * len(values.means) < len(groups):
                items = groups * len(values.means) + self._sample.columns[names[0]].take(self.selected.rows)
                sums = [np.bincount(items, addends) for addends in counts]
                groups, bins = np.divmod(items := sums[0].nonzero()[0], len(values.means))
                return Points._make([groups, *(each.take(items) for each in sums), {names[0]: values.take(bins)}])
        return Points(groups, *counts, {name: self.read_values(name) for name in names})

    def _find_groups(self, table: IdTable) -> np.ndarray:
        ids = self._list_ids() if self._ids is None else self._ids
        return table.find_indices(ids) * np.int64(self._time_group_count) + self.selected.time_groups

    def _spread_values(self, values: PointValues) -> np.ndarray:
        """Return values that are evenly distributed within each bin."""
        fractions = spread_fractions(self.selected.rows)
        return (values.lows * (1 - fractions) + values.highs * fractions).clip(values.lows, values.highs)
