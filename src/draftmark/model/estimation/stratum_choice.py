"""Chooses the stratum set through which a pass reads each synopsis, and its strata that pass the conditions."""

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.source_table import (
    SET,
    describe_code_maps,
    describe_set,
    get_code_maps,
    get_stratum_index,
)
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_callee, compile_helper, compile_kernel
from draftmark.model.vectors import get_address, view_array

MAX_FILTERED_PART_COUNT = 16  # Up to this many parts, each is a filter on all rows of the strata.

_MAX_SLICE_COUNT = 50_000  # Beyond it, conditions on categories are filters instead of selecting strata.
_STRATA_PER_DOUBLING = 50  # A group of this many strata costs as much as one stratum of twice the rows.
_DECIDED_FACTOR = 0.01  # The preference for a set that leaves no filter to the sample.
_MAX_CACHED_LIST_COUNT = 256  # Of candidates, for each view.
# The fields of a category that a query groups or filters. Its mask's address and its stride are 0 if it has none.
_CODE_MAPS, _MASK, _VALUE_COUNT, _STRIDE = range(4)
# The fields of a candidate set. It ends with the indices of its two columns among the categories, or -1.
_SYNOPSIS, _SET, _ROW_COUNT, _START_TIME, _END_TIME, _COLUMNS = range(6)


class _Candidates(NamedTuple):
    fields: np.ndarray  # int64 [candidate, field], by synopsis.
    keys: list[tuple[int, tuple[str, ...]]]  # The index of the synopsis, and the columns.


def _list_candidates(synopses: Sequence[StoredSynopsis], names: tuple[str, ...]) -> _Candidates:
    rows, keys, usable = [], [], set(names)
    for index, stored in enumerate(synopses):
        for columns in filter(usable.issuperset, stored.stratum_sets):
            address, positions = stored.get_shared(describe_set, columns).address, [*map(names.index, columns), -1, -1]
            rows.append((index, address, stored.row_count, *stored.time_range, *positions[:2]))
            keys.append((index, columns))
    return _Candidates(np.array(rows, np.int64).reshape(-1, _COLUMNS + 2), keys)


def _create_candidate_cache(view: SynopsisView) -> Callable[[tuple[str, ...]], _Candidates]:
    return functools.lru_cache(_MAX_CACHED_LIST_COUNT)(functools.partial(_list_candidates, view.synopses))


@compile_helper
def _get_record(candidate: np.ndarray) -> Any:
    return view_array(candidate[_SET], SET, (1,))[0]


@compile_helper
def _count_values(category: np.ndarray, synopsis_index: int, passing_values: np.ndarray) -> int:
    """Return the number of passing values in the synopsis, or -1 if it lacks the column."""
    code_map, own_codes = get_code_maps(category[_CODE_MAPS], synopsis_index)
    count = len(code_map) * (category[_MASK] == 0)
    for value in passing_values:
        count += value < len(own_codes) and own_codes[np.uint64(value)] > 0
    return count if len(code_map) else -1


@compile_helper
def _count_parts_and_groups(
    candidate: np.ndarray, categories: np.ndarray, value_counts: np.ndarray
) -> tuple[float, float, bool, bool]:
    """Also return whether all columns of the set are grouped, and whether it leaves a category to a filter."""
    part_count, group_count, is_grouped, has_filter = 1.0, 1.0, True, False
    for index, category in enumerate(categories):
        if index == candidate[_COLUMNS] or index == candidate[_COLUMNS + 1]:
            group_count *= value_counts[index] if category[_STRIDE] else 1
            is_grouped &= category[_STRIDE] != 0
        elif value_counts[index] >= 0:
            part_count *= value_counts[index] + 1 if category[_STRIDE] else 1
            has_filter |= category[_MASK] != 0
    return part_count, group_count, is_grouped, has_filter


@compile_callee
def _mark_strata(
    candidate: np.ndarray, categories: np.ndarray, column: int, values: np.ndarray, bits: np.ndarray
) -> int:
    """Return the number of strata in which the set's `column` has one of `values`. Set their `bits`, if any."""
    index, count = get_stratum_index(_get_record(candidate))[0], 0
    own_codes = get_code_maps(categories[candidate[_COLUMNS + column], _CODE_MAPS], candidate[_SYNOPSIS])[1]
    for value in values:
        code = own_codes[np.uint64(value)] - 1 if value < len(own_codes) else -1
        if code >= 0:
            start, stop = index.starts[column, code], index.starts[column, code + 1]
            count += stop - start
            for position in range(start, stop * (len(bits) > 0)):
                stratum = index.strata[column, np.uint64(position)]
                bits[np.uint64(stratum >> 6)] |= 1 << (stratum & 63)
    return count


@compile_callee
def _list_marked_strata(
    candidate: np.ndarray, categories: np.ndarray, column: int, bits: np.ndarray, strata: np.ndarray
) -> tuple[int, float]:
    """Fill `strata` with those of `bits` in which the set's `column` passes. Return their number and row count."""
    (index, row_counts), category = get_stratum_index(_get_record(candidate)), categories[candidate[_COLUMNS + column]]
    (code_map, _), count, row_count = get_code_maps(category[_CODE_MAPS], candidate[_SYNOPSIS]), 0, 0.0
    codes, mask = index.codes[column], view_array(category[_MASK], np.bool_, (category[_VALUE_COUNT],))
    for word_index, word in enumerate(bits):
        while word:
            strata[np.uint64(count)] = stratum = 64 * word_index + trailing_zeros(word)  # type: ignore[call-arg]
            count += len(mask) == 0 or mask[np.uint64(code_map[np.uint32(codes[np.uint64(stratum)])])]
            word &= word - 1
    for stratum in strata[:count]:
        row_count += row_counts[np.uint32(stratum)]
    return count, row_count


@compile_kernel
def _choose_sets(
    candidates: np.ndarray, categories: np.ndarray, start_time: int, end_time: int, range_count: int, has_numbers: bool
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return [choice, (candidate, first stratum, end of its strata)], and the strata and group ids of all choices.

    A set without a masked column has all of its strata, which this does not list.
    """
    passing = [np.flatnonzero(view_array(each[_MASK], np.bool_, (each[_VALUE_COUNT],))) for each in categories]
    value_counts, choices = np.empty(len(categories), np.int64), np.zeros((len(candidates), 3), np.int64)
    selections, best, no_strata = [], (np.inf, np.inf), np.empty(0, np.int32)
    for candidate_index, candidate in enumerate(candidates):
        if end_time <= candidate[_START_TIME] or candidate[_END_TIME] <= start_time:
            continue
        columns, row_count = candidate[_COLUMNS:], 1.0 * candidate[_ROW_COUNT]
        if columns[0] < 0:  # The first set of a synopsis.
            best = np.inf, np.inf
            selections.append(no_strata)
            for index, category in enumerate(categories):
                value_counts[index] = _count_values(category, candidate[_SYNOPSIS], passing[index])
        count = stratum_count = _get_record(candidate).stratum_row_counts[1]
        lookup_column, mask_count = -1, 0  # The masked column that leaves the fewest strata.
        for column, index in enumerate(columns):
            if index >= 0 and categories[index, _MASK]:
                own_count = _mark_strata(candidate, categories, column, passing[index], value_counts[:0])
                lookup_column = column if own_count <= count else lookup_column
                count, mask_count = min(count, own_count), mask_count + 1
        part_count, group_count, is_grouped, has_filter = _count_parts_and_groups(candidate, categories, value_counts)
        rank = max(part_count, MAX_FILTERED_PART_COUNT)
        factor = part_count * (1.0 if has_numbers or has_filter else _DECIDED_FACTOR)
        is_excessive = mask_count < 2 and not is_grouped and count * range_count > _MAX_SLICE_COUNT
        if (rank, factor * row_count * count * is_excessive) >= best:
            continue
        strata, cost = no_strata, row_count
        if mask_count:
            bits, strata = np.zeros(stratum_count // 64 + 1, np.int64), np.empty(count + 1, np.int32)
            _mark_strata(candidate, categories, lookup_column, passing[columns[lookup_column]], bits)
            count, cost = _list_marked_strata(
                candidate, categories, (1 - lookup_column) * (columns[1] >= 0), bits, strata
            )
        if not is_grouped:
            cost *= 1 + (count / max(min(count, group_count), 1) - 1) / _STRATA_PER_DOUBLING
            cost += row_count * count * (count * range_count > _MAX_SLICE_COUNT)
        if (rank, cost * factor) < best:
            best, selections[-1], choice = (rank, cost * factor), strata, choices[len(selections) - 1]
            choice[0], choice[2] = candidate_index, count if mask_count else 0
    choices, count = choices[: len(selections)], 0
    for choice in choices:
        choice[1], choice[2], count = count, count + choice[2], count + choice[2]
    strata, group_ids = np.empty(count, np.int32), np.empty(count, np.int64)
    for position, (index, start, stop) in enumerate(choices):
        _fill_choice(candidates[index], categories, selections[position], strata[start:stop], group_ids[start:stop])
    return choices, strata, group_ids


@compile_callee
def _fill_choice(
    candidate: np.ndarray, categories: np.ndarray, selection: np.ndarray, strata: np.ndarray, group_ids: np.ndarray
) -> None:
    for item in range(len(strata)):
        strata[item], group_ids[item] = selection[item], 0
    for position, codes in enumerate(get_stratum_index(_get_record(candidate))[0].codes):
        category = categories[candidate[_COLUMNS + position]]
        code_map, stride = get_code_maps(category[_CODE_MAPS], candidate[_SYNOPSIS])[0], category[_STRIDE]
        for item in range(len(strata) if stride else 0):
            group_ids[item] += code_map[np.uint32(codes[np.uint32(strata[item])])] * stride


def _list_all_strata(
    view: SynopsisView, index: int, columns: tuple[str, ...], strides: tuple[int, ...]
) -> tuple[np.ndarray, np.ndarray]:
    codes = view.synopses[index].stratum_codes[columns]
    group_ids = np.zeros(codes.shape[1], np.int64)
    for name, own_codes, stride in zip(columns, codes, strides, strict=True):
        group_ids += view.get_dictionary(name).code_maps[index].take(own_codes) * stride
    return np.arange(len(group_ids), dtype=np.int32), group_ids


def choose_strata(
    view: SynopsisView, conditions: Conditions, strides: Mapping[str, int], range_count: int
) -> Iterator[tuple[int, tuple[str, ...], np.ndarray, np.ndarray]]:
    """For each synopsis in the time ranges, yield its index, the columns of a set, and its strata and their group ids.

    `strides` are those of the grouped categories. A set leaves a part for each combination of those that it lacks.
    Prefer the set with the fewest rows times parts, among those with at most MAX_FILTERED_PART_COUNT parts or else the
    fewest parts.
    """
    masks, times = conditions.code_masks, conditions.time_ranges
    names = tuple(sorted({*strides, *masks}))
    categories: list[int] = []
    for name in names:
        mask_span = (get_address(masks[name]), len(masks[name])) if name in masks else (0, 0)
        categories += view.get_shared(describe_code_maps, name).address, *mask_span, strides.get(name, 0)
    fields, keys = view.get_shared(_create_candidate_cache)(names)
    time_range = (times.item(0), times.item(-1)) if len(times) and range_count else (0, -(2**63))
    matrix = np.array(categories, np.int64).reshape(-1, _STRIDE + 1)
    choices, strata, ids = _choose_sets(fields, matrix, *time_range, range_count, bool(conditions.numbers))
    previous_columns = None
    for candidate, start, stop in choices.tolist():
        index, columns = keys[candidate]
        if columns != previous_columns:
            previous_columns, is_masked = columns, not masks.keys().isdisjoint(columns)
            own_strides = tuple([strides.get(name, 0) for name in columns])
        if is_masked:
            yield index, columns, strata[start:stop], ids[start:stop]
        elif own_strides in ((), (1,)):  # Other strides can depend on literals, and would fill the memory.
            yield index, columns, *view.get_shared(_list_all_strata, index, columns, own_strides)
        else:
            yield index, columns, *_list_all_strata(view, index, columns, own_strides)
