"""Compiles the conditions of sources into a SourceTable."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.filters import (
    FILTER,
    MAX_COMPARED_RANGE_COUNT,
    STEPS,
    classify_fine_bins,
    convert_to_number,
    fill_code_ranges,
    fill_level_steps,
    fill_uniform_steps,
    list_code_ranges,
)
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL, Encoding
from draftmark.model.estimation.source_table import (
    ABSENT_COLUMN,
    COLUMN,
    SOURCE,
    UNSAMPLED_COLUMN,
    Description,
    SourceTable,
    describe_code_maps,
    describe_filtered_columns,
    get_bins,
    get_code_maps,
    get_set,
)
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_callee, compile_helper, compile_kernel
from draftmark.model.vectors import GATHER_PADDING_BYTES, get_address, view_array
from draftmark.sql.expressions import build_needs_exact_error

PASSING_STATE = 2  # In `RemainderFilter.states`.

# A condition has the address of `describe_filtered_columns`, or 0 if every row passes. It has either a ValueSet, or the
# addresses of a category's mask and code maps.
_COLUMNS, _RANGES, _RANGE_COUNT, _HAS_NULL, _MASK, _CODE_MAPS = range(6)
_NO_CONDITION = (0,) * 6
_TEMPLATE, _SET, _STRATA, _GROUPS, _STRATUM_COUNT, _CONDITIONS = range(6)  # The fields of a listed source.
_MAX_EXCLUDED_FACTOR = 1e6  # A filter that excludes values so much larger leaves only rounding in the grids' sums.


class RemainderFilter(NamedTuple):
    states: np.ndarray  # uint8 [row of SampleRows]
    pass_rate: float


class CompiledSources(NamedTuple):
    table: SourceTable
    tier_count: int  # Of all sources, like the next.
    stratum_count: int
    min_match: float  # The limits of the value in the matching rows of all sources.
    max_match: float
    max_magnitude: float  # Of the value in any of their rows.
    owners: object


_NO_FILTERS = np.empty((0, 0), FILTER), np.empty((0, 2), np.uint64), np.empty((0, 0, 0), STEPS), np.empty((0, 0))
NO_SOURCES = CompiledSources(SourceTable(np.empty(0, SOURCE), *_NO_FILTERS), 0, 0, np.inf, -np.inf, 0.0, None)


def create_template(
    synopsis_index: int, value: ValueColumn, is_computed: bool = False, remainder: RemainderFilter | None = None
) -> np.ndarray:
    """Return one SOURCE without its set, strata and filters. `value` may lack what a condition on its column tells."""
    states = (get_address(remainder.states), remainder.pass_rate) if remainder else (0, 0.0)
    return np.array([(0, 0, 0, 0, 0, synopsis_index, is_computed, *states, *value)], SOURCE)


@compile_kernel
def narrow_limits(minimum: float, maximum: float, is_integer: bool, ranges: np.ndarray) -> tuple[float, float, bool]:
    """Return the limits of a column's values in `ranges`, and whether the grids' sums have no digits of those."""
    low, high = np.inf, -np.inf
    if len(ranges):
        first, last = ranges[0, 0], ranges[-1, 1]
        low = minimum if first == MIN_ORDINAL else max(minimum, convert_to_number(first, not is_integer))
        high = maximum if last == MAX_ORDINAL else min(maximum, convert_to_number(last, not is_integer))
    return low, high, 0 < _MAX_EXCLUDED_FACTOR * max(-low, high) < max(-minimum, maximum)


@compile_helper
def _find_column(condition: np.ndarray, source: Any) -> int:
    """Return the address of the COLUMN that `condition` filters, or ABSENT_COLUMN if the strata decide it."""
    if not condition[_COLUMNS]:
        return ABSENT_COLUMN
    address = view_array(condition[_COLUMNS] + 8 * source.synopsis_index, np.int64, (1,))[0]
    decided = get_set(source).column_addresses
    return ABSENT_COLUMN if address == decided[0] or address == decided[1] else address


@compile_helper
def _excludes_absent_column(condition: np.ndarray, source: Any) -> bool:
    """Such a column is NULL in all rows."""
    if not condition[_COLUMNS] or view_array(condition[_COLUMNS] + 8 * source.synopsis_index, np.int64, (1,))[0]:
        return False
    return not (view_array(condition[_MASK], np.bool_, (1,))[0] if condition[_MASK] else condition[_HAS_NULL] != 0)


@compile_callee
def _fill_sources(rows: np.ndarray, conditions: np.ndarray, sources: np.ndarray) -> tuple[int, int, int, int]:
    """Return the numbers of `sources`, of their code ranges, of their masks' items and of bin levels.

    If a sample lacks a filtered column, the first is that condition's position, inverted. `filter_index` gets the index
    in `conditions`.
    """
    count, range_count, mask_size, level_count = 0, 1, GATHER_PADDING_BYTES, 0
    for row in rows:
        sources[count] = view_array(row[_TEMPLATE], SOURCE, (1,))[0]
        source, is_excluded = sources[count], False
        source.set_address, source.filter_index, source.stratum_count = row[_SET], row[_CONDITIONS], row[_STRATUM_COUNT]
        source.strata_address, source.groups_address = row[_STRATA], row[_GROUPS]
        for condition in conditions[source.filter_index]:
            is_excluded |= _excludes_absent_column(condition, source)
        if is_excluded:
            continue
        count, level_count = count + 1, max(level_count, get_set(source).first_bin_counts[1])
        for position, condition in enumerate(conditions[source.filter_index]):
            address = _find_column(condition, source)
            if address == UNSAMPLED_COLUMN:
                return ~position, 0, 0, 0
            code_count = 0
            if address and condition[_MASK]:
                code_count = len(get_code_maps(condition[_CODE_MAPS], source.synopsis_index)[0])
            range_count, mask_size = range_count + condition[_RANGE_COUNT] + code_count // 2 + 3, mask_size + code_count
    return count, range_count, mask_size, level_count


@compile_kernel
def _compile_sources(
    rows: np.ndarray, conditions: np.ndarray, filter_count: int, control_count: int, value_position: int
) -> tuple:
    """Return the first result of `_fill_sources`, the fields of a SourceTable, and the other fields of CompiledSources.

    `value_position` is that of the value's column among the conditions, or -1. The first code range is PASSING_STATE.
    """
    sources = np.empty(len(rows), SOURCE)
    status, range_count, mask_size, level_count = _fill_sources(rows, conditions, sources)
    shape, count, tier_count, stratum_count = (max(status, 0), filter_count), 0, 0, 0
    columns, pass_rates = np.zeros(shape, FILTER), np.ones(shape)
    steps, masks = np.empty((shape[0], control_count, level_count), STEPS), np.empty(mask_size, np.bool_)
    code_ranges, low, high, magnitude = np.empty((range_count + 1, 2), np.uint64), np.inf, -np.inf, 0.0
    code_ranges[0, 0], code_ranges[0, 1], range_count, mask_size = PASSING_STATE, PASSING_STATE, 1, 0
    for index, source in enumerate(sources[: shape[0]]):
        spans, own_conditions, may_pass = get_set(source), conditions[source.filter_index], True
        bin_counts = view_array(spans.first_bin_counts[0], np.int64, (spans.first_bin_counts[1],))
        for position, condition in enumerate(own_conditions):
            levels = view_array(spans.used_levels[0], np.int64, (spans.used_levels[1] * (position < control_count),))
            address = _find_column(condition, source)
            if not address:
                for level in levels:
                    fill_uniform_steps(bin_counts[level], 1.0, True, steps[index, position, level])
                continue
            column, mask = view_array(address, COLUMN, (1,))[0], masks[:0]
            ranges, has_null = (
                view_array(condition[_RANGES], np.int64, (condition[_RANGE_COUNT], 2)),
                condition[_HAS_NULL] != 0,
            )
            if condition[_MASK]:
                code_map = get_code_maps(condition[_CODE_MAPS], source.synopsis_index)[0]
                mask, mask_size = masks[mask_size : mask_size + len(code_map)], mask_size + len(code_map)
                for code, value in enumerate(code_map):
                    mask[code] = view_array(condition[_MASK] + value, np.bool_, (1,))[0]
                ranges, has_null = list_code_ranges(mask), mask[0]
            bins = get_bins(column)
            encoding = Encoding(column.offset, column.max_code, column.is_double, column.divisor)
            counts = classify_fine_bins(bins, ranges, has_null, column.is_double)
            row_count = estimated = certain = possible = 0.0
            for fine_bin, own_count in enumerate(bins.row_counts):
                row_count, estimated = row_count + own_count, estimated + counts[fine_bin, 0]
                certain, possible = certain + counts[fine_bin, 1], possible + counts[fine_bin, 2]
            pass_rates[index, position], is_certain = estimated / row_count, certain == row_count
            may_pass &= possible > 0 or not column.is_listed
            for level in levels:
                level_steps = steps[index, position, level]
                if not (len(bins.level_bins) and fill_level_steps(bins, counts, encoding, level, level_steps)):
                    fill_uniform_steps(bin_counts[level], pass_rates[index, position], is_certain, level_steps)
            if not (is_certain and column.is_listed):
                record = columns[index, position]
                record.address, record.width, record.first_range = column.address, column.width, range_count
                record.range_count = fill_code_ranges(encoding, ranges, has_null, code_ranges[range_count:])
                if len(mask) and record.range_count > MAX_COMPARED_RANGE_COUNT:
                    record.table_address = mask.ctypes.data
                record.low, record.high = code_ranges[range_count, 0], code_ranges[range_count, 1]
                range_count += record.range_count
        if source.states_address:
            record, pass_rates[index, -1] = columns[index, -1], source.pass_rate
            record.address, record.width, record.range_count = source.states_address, 1, 1
            record.low = record.high = PASSING_STATE
        if value_position >= 0 and own_conditions[value_position, _RANGES]:
            condition = own_conditions[value_position]
            source.min_match, source.max_match, is_rounded_away = narrow_limits(
                source.minimum,
                source.maximum,
                source.is_integer,
                view_array(condition[_RANGES], np.int64, (condition[_RANGE_COUNT], 2)),
            )
            source.measure = -1 if is_rounded_away else source.measure
            source.may_be_null &= condition[_HAS_NULL] != 0
        if may_pass:
            tier_count, stratum_count = tier_count + spans.tiers[1], stratum_count + source.stratum_count
            low, high = min(low, source.min_match), max(high, source.max_match)
            magnitude, source.filter_index = max(magnitude, -source.minimum, source.maximum), index
            sources[count] = source
            count += 1
    table = sources[:count], columns, code_ranges, steps, pass_rates
    return status, table, (tier_count, stratum_count, low, high, magnitude), masks


class SourceList:
    """Collects the sources of a pass. They filter the columns `names`, and possibly a remainder."""

    def __init__(self, view: SynopsisView, names: Sequence[str]) -> None:
        self._view, self._names, self._conditions_index = view, names, -1
        self._conditions: Conditions | None = None
        self._rows: list[int] = []
        self._condition_fields: list[int] = []
        self._owners: list[object] = []

    def _add_conditions(self, conditions: Conditions) -> None:
        view, fields = self._view, self._condition_fields
        for name in self._names:
            if (values := conditions.numbers.get(name)) is not None:
                own_fields = get_address(values.ranges), len(values.ranges), values.has_null, 0, 0
            elif (mask := conditions.code_masks.get(name)) is not None:
                own_fields = 0, 0, False, get_address(mask), view.get_shared(describe_code_maps, name).address
            else:
                fields += _NO_CONDITION
                continue
            fields += view.get_shared(describe_filtered_columns, name).address, *own_fields
        self._conditions, self._conditions_index = conditions, self._conditions_index + 1
        self._owners.append(conditions)

    def add_source(
        self,
        template: np.ndarray,
        stored_set: Description,
        strata: np.ndarray,
        groups: np.ndarray,
        conditions: Conditions,
    ) -> None:
        """`template` is from `create_template`, and `strata` and `groups` are as in Selection."""
        if conditions is not self._conditions:
            self._add_conditions(conditions)
        self._owners += template, strata, groups
        self._rows += (
            get_address(template),
            stored_set.address,
            get_address(strata),
            get_address(groups),
            len(strata),
            self._conditions_index,
        )

    def compile(
        self, control_count: int = 0, value_name: object = None, has_remainder: bool = False
    ) -> CompiledSources:
        """Omit the sources in which no row passes. The first `control_count` of `names` are controls."""
        names, rows = self._names, np.array(self._rows, np.int64).reshape(-1, _CONDITIONS + 1)
        shape = self._conditions_index + 1, len(names), len(_NO_CONDITION)
        status, table, summary, masks = _compile_sources(
            rows,
            np.array(self._condition_fields, np.int64).reshape(shape),
            len(names) + has_remainder,
            control_count,
            names.index(value_name) if value_name in names else -1,
        )
        if status < 0:
            raise build_needs_exact_error(f'the models do not have the values of column "{names[~status]}"')
        return CompiledSources(SourceTable(*table), *summary, (self._owners, masks))  # type: ignore[call-arg]
