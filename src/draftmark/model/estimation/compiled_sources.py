"""Compiles the conditions of sources into a SourceTable."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.filters import (
    FILTER,
    MAX_COMPARED_RANGE_COUNT,
    STEPS,
    classify_fine_bins,
    fill_code_ranges,
    fill_level_steps,
    fill_uniform_steps,
    list_code_ranges,
)
from draftmark.model.estimation.packed_columns import Encoding
from draftmark.model.estimation.source_table import (
    COLUMN,
    SOURCE,
    SourceTable,
    describe_code_maps,
    describe_filtered_column,
    describe_set,
    get_bins,
    get_code_maps,
    get_set,
)
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_callee, compile_helper, compile_kernel
from draftmark.model.vectors import GATHER_PADDING_BYTES, get_address, view_array

PASSING_STATE = 2  # In `RemainderFilter.states`.

# A condition has the address of a COLUMN, or 0 if every row passes. It has either a ValueSet, or the addresses of a
# category's mask and code maps.
_COLUMN, _SYNOPSIS, _RANGES, _RANGE_COUNT, _HAS_NULL, _MASK, _CODE_MAPS = range(7)
_NO_CONDITION = (0,) * 7


class RemainderFilter(NamedTuple):
    states: np.ndarray  # uint8 [row of SampleRows]
    pass_rate: float


class Source(NamedTuple):
    synopsis_index: int
    stored: StoredSynopsis
    columns: tuple[str, ...]
    strata: np.ndarray  # As in Selection.
    groups: np.ndarray
    conditions: Conditions
    value: ValueColumn
    owner: object = None  # Of `value.address`, unless that is in the store.
    remainder: RemainderFilter | None = None
    # Computes the items of `value` and `remainder` that are about to be read, from their indices in SampleRows.
    fill_buffers: Callable[[np.ndarray], None] | None = None


class CompiledSources(NamedTuple):
    sources: list[Source]
    table: SourceTable  # It has a record for each of `sources`.
    owners: object

    def select_sources(self, indices: list[int]) -> "CompiledSources":
        if len(indices) == len(self.sources):
            return self
        table = self.table._replace(sources=self.table.sources.take(indices))
        return CompiledSources([self.sources[index] for index in indices], table, self)


NO_SOURCES = CompiledSources(
    [],
    SourceTable(
        np.empty(0, SOURCE),
        np.empty((0, 0), FILTER),
        np.empty((0, 2), np.uint64),
        np.empty((0, 0, 0), STEPS),
        np.empty((0, 0)),
    ),
    None,
)


@compile_helper
def _count_codes(condition: np.ndarray) -> int:
    return len(get_code_maps(condition[_CODE_MAPS], condition[_SYNOPSIS])[0])


@compile_callee
def _fill_category_mask(condition: np.ndarray, mask: np.ndarray) -> None:
    for code, value in enumerate(get_code_maps(condition[_CODE_MAPS], condition[_SYNOPSIS])[0]):
        mask[code] = view_array(condition[_MASK] + value, np.bool_, (1,))[0]


@compile_kernel
def _compile_conditions(
    sources: np.ndarray, conditions: np.ndarray, control_count: int
) -> tuple[SourceTable, np.ndarray, np.ndarray]:
    """Also return whether a row of each source may pass, and the masks that the table refers to.

    The first of its code ranges is that of PASSING_STATE.
    """
    range_count, mask_size, level_count = 1, GATHER_PADDING_BYTES, 0
    for index in range(len(sources)):
        level_count = max(level_count, get_set(sources[index]).first_bin_counts[1])
        for condition in conditions[index]:
            code_count = _count_codes(condition) if condition[_MASK] else 0
            range_count, mask_size = range_count + condition[_RANGE_COUNT] + code_count // 2 + 3, mask_size + code_count
    columns, pass_rates = np.zeros(conditions.shape[:2], FILTER), np.ones(conditions.shape[:2])
    steps, masks = np.empty((len(sources), control_count, level_count), STEPS), np.empty(mask_size, np.bool_)
    code_ranges, may_pass = np.empty((range_count, 2), np.uint64), np.ones(len(sources), np.bool_)
    code_ranges[0], range_count, mask_size = PASSING_STATE, 1, 0
    for index in range(len(sources)):
        spans = get_set(sources[index])
        bin_counts = view_array(spans.first_bin_counts[0], np.int64, (spans.first_bin_counts[1],))
        for position, condition in enumerate(conditions[index]):
            levels = view_array(spans.used_levels[0], np.int64, (spans.used_levels[1] * (position < control_count),))
            if not condition[_COLUMN]:
                for level in levels:
                    fill_uniform_steps(bin_counts[level], 1.0, True, steps[index, position, level])
                continue
            column, mask = view_array(condition[_COLUMN], COLUMN, (1,))[0], masks[:0]
            ranges = view_array(condition[_RANGES], np.int64, (condition[_RANGE_COUNT], 2))
            has_null = condition[_HAS_NULL] != 0
            if condition[_MASK]:
                mask = masks[mask_size : mask_size + _count_codes(condition)]
                mask_size += len(mask)
                _fill_category_mask(condition, mask)
                ranges, has_null = list_code_ranges(mask), mask[0]
            bins, encoding = (
                get_bins(column),
                Encoding(column.offset, column.max_code, column.is_double, column.divisor),
            )
            counts, row_count = classify_fine_bins(bins, ranges, has_null, column.is_double), bins.row_counts.sum()
            pass_rates[index, position] = rate = counts[:, 0].sum() / row_count
            is_certain = counts[:, 1].sum() == row_count
            may_pass[index] &= counts[:, 2].sum() > 0 or not column.is_listed
            for level in levels:
                level_steps = steps[index, position, level]
                if not (len(bins.level_bins) and fill_level_steps(bins, counts, encoding, level, level_steps)):
                    fill_uniform_steps(bin_counts[level], rate, is_certain, level_steps)
            if not (is_certain and column.is_listed):
                record, count = (
                    columns[index, position],
                    fill_code_ranges(encoding, ranges, has_null, code_ranges[range_count:]),
                )
                record.address, record.width, record.first_range, record.range_count = (
                    column.address,
                    column.width,
                    range_count,
                    count,
                )
                record.table_address = (
                    np.int64(mask.ctypes.data) if len(mask) and count > MAX_COMPARED_RANGE_COUNT else 0
                )
                record.low, record.high = code_ranges[range_count, 0], code_ranges[range_count, 1]
                range_count += count
    return SourceTable(sources, columns, code_ranges, steps, pass_rates), may_pass, masks


def _describe_condition(view: SynopsisView, conditions: Conditions, name: str) -> tuple[int, ...]:
    """Return the fields from _RANGES on, or none."""
    if (values := conditions.numbers.get(name)) is not None:
        return get_address(values.ranges), len(values.ranges), values.has_null, 0, 0
    if (mask := conditions.code_masks.get(name)) is not None:
        return 0, 0, 0, get_address(mask), view.get_shared(describe_code_maps, name).address
    return ()


def compile_sources(
    view: SynopsisView, sources: Sequence[Source], names: Sequence[str], control_count: int
) -> CompiledSources:
    """Omit the sources in which no row passes. The first `control_count` of the columns `names` are controls."""
    kept, records, rows, described, previous = list[Source](), [], list[int](), [], None
    filter_count = len(names) + any([source.remainder for source in sources])
    for source in sources:
        index, stored, columns, strata, groups, conditions, value = source[:7]
        own_names = stored.column_names
        if not own_names.issuperset(names) and any(map(conditions.excludes_null, set(names) - own_names)):
            continue
        if conditions is not previous:
            described, previous = [(name, _describe_condition(view, conditions, name)) for name in names], conditions
        for name, fields in described:
            if fields and name in own_names and name not in columns:
                rows += stored.get_shared(describe_filtered_column, name).address, index, *fields
            else:
                rows += _NO_CONDITION
        rows += _NO_CONDITION * (filter_count - len(names))
        selection = get_address(strata), get_address(groups), len(strata)
        records.append((stored.get_shared(describe_set, columns).address, len(kept), *selection, *value))
        kept.append(source)
    matrix = np.array(rows, np.int64).reshape(len(kept), filter_count, len(_NO_CONDITION))
    table, may_pass, masks = _compile_conditions(np.array(records, SOURCE), matrix, control_count)
    for index, source in enumerate(kept):
        if source.remainder:
            table.columns[index, -1] = get_address(source.remainder.states), 1, 0, 1, 0, PASSING_STATE, PASSING_STATE
            table.pass_rates[index, -1] = source.remainder.pass_rate
    return CompiledSources(kept, table, masks).select_sources(may_pass.nonzero()[0].tolist())
