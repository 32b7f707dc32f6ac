"""A predicate as a set of values for each column, ranges of time, and a remainder that only sampled rows decide."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.catalog.storage_types import StorageType
from draftmark.errors import DraftmarkError
from draftmark.model.estimation.filters import ValueSet, convert_ranges
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.vectors import view_array
from draftmark.scan.predicates import collect_columns, list_conjuncts, match_rows, match_values
from draftmark.sql.aggregation import And, ExpressionCondition, Predicate, RangeCondition, TextCondition
from draftmark.sql.planning.predicate_algebra import NO_ROWS, combine_predicates, has_expressions

_MAX_COMPARED_TEXT_COUNT = 8  # With more texts in a list, Arrow's hash table is faster than a pass for each.


class Conditions(NamedTuple):
    time_ranges: np.ndarray  # int64 [range, (start, end)]: sorted, disjoint and half-open
    numbers: dict[str, ValueSet]
    code_masks: dict[str, np.ndarray]  # By category, over the view's dictionary.
    hull: And  # The first three fields as a predicate, which raises no error.
    remainder: tuple[Predicate, ...]  # The conjuncts that `hull` does not imply. They may raise errors outside it.

    @property
    def predicate(self) -> And:
        return And((*self.hull.operands, *self.remainder))

    def excludes_null(self, name: str) -> bool:
        if name in self.code_masks:
            return not self.code_masks[name][0]
        return name in self.numbers and not self.numbers[name].has_null


@compile_kernel
def _intersect_ranges(first: np.ndarray, second: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    starts, stops = np.searchsorted(second[:, 1], first[:, 0]), np.searchsorted(second[:, 0], first[:, 1], "right")
    count = 0
    for own_index in range(len(first)):
        count += max(stops[own_index] - starts[own_index], 0)
    overlaps, indices, count = np.empty((count, 2), np.int64), np.empty(count, np.int64), 0
    for own_index in range(len(first)):
        for index in range(starts[own_index], stops[own_index]):
            overlaps[count, 0] = max(first[own_index, 0], second[index, 0])
            overlaps[count, 1] = min(first[own_index, 1], second[index, 1])
            indices[count], count = index, count + 1
    return overlaps, indices


def intersect_ranges(first: np.ndarray, second: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the overlaps of two lists of sorted, disjoint, closed ranges, and the index in `second` of each."""
    # The copies give the kernel one signature for all layouts.
    return _intersect_ranges(np.array(first, np.int64, order="C"), np.array(second, np.int64, order="C"))  # type: ignore[no-any-return]


def merge_ranges(ranges: np.ndarray) -> np.ndarray:
    """Return the union of closed ranges as sorted ones with gaps between them."""
    lows, highs = np.sort(ranges, 0).T
    is_gap = (lows[1:] > highs[:-1]) & (lows[1:] - 1 != highs[:-1])
    return np.column_stack([lows[np.append(True, is_gap)[: len(lows)]], highs[np.append(is_gap, True)[: len(lows)]]])


def _find_hulls(predicate: Predicate) -> dict[str, Predicate]:
    """Return conditions on single columns that `predicate` implies."""
    if isinstance(predicate, RangeCondition | TextCondition | ExpressionCondition):
        return {} if isinstance(predicate, ExpressionCondition) else {predicate.column: predicate}
    parts, is_conjunction = list(map(_find_hulls, predicate.operands)), isinstance(predicate, And)
    return {
        name: combine_predicates([part[name] for part in parts if name in part], is_conjunction)
        for name in dict.fromkeys(name for part in parts for name in part)
        if is_conjunction or all(name in part for part in parts)
    }


def _locate_texts(view: SynopsisView, name: str, part_index: int) -> tuple[int, int]:
    """Return the addresses of the offsets and of the bytes of one part of a dictionary, after the NULL."""
    _, offsets, content = (values := view.get_dictionary(name).parts[part_index]).buffers()
    return offsets.address + 4 * (values.offset + (part_index == 0)), content.address if content else 0


@compile_hot_kernel
def _mark_text(offsets_address: int, content_address: int, text: bytes, is_match: bool, mask: np.ndarray) -> None:
    """Set the item of `mask` for `text` to `is_match`, if the dictionary has it."""
    offsets = view_array(offsets_address, np.int32, (len(mask) + 1,))
    for code in range(len(mask)):
        if offsets[code + 1] - offsets[code] == len(text):
            value, length = view_array(content_address + offsets[code], np.uint8, (len(text),)), 0
            while length < len(text) and value[np.uint64(length)] == text[length]:
                length += 1
            if length == len(text):
                mask[code] = is_match
                return


def _match_dictionary(view: SynopsisView, name: str, condition: Predicate) -> np.ndarray:
    if len(parts := view.get_dictionary(name).parts) == 1:
        return _match_part(view, name, condition, 0, parts[0])
    return np.concatenate([_match_part(view, name, condition, *item) for item in enumerate(parts)])


def _match_part(view: SynopsisView, name: str, condition: Predicate, part_index: int, values: pa.Array) -> np.ndarray:
    if not isinstance(condition, RangeCondition | TextCondition):
        return match_rows(condition, pa.table({name: values}))
    mask, null_count = np.empty(len(values), np.bool_), int(part_index == 0)
    if (
        isinstance(condition, TextCondition)
        and condition.operator == "in"
        and len(condition.operands) <= _MAX_COMPARED_TEXT_COUNT
    ):
        mask.fill(condition.is_negated)
        addresses = view.get_shared(_locate_texts, name, part_index)
        for text in condition.operands:
            _mark_text(*addresses, text.encode(), not condition.is_negated, mask[null_count:])
    else:  # Arrow is much slower with a NULL, which has the first code.
        mask[null_count:] = match_values(condition, values.slice(null_count))
    if null_count:
        mask[0] = condition.matches_null
    return mask


def _split_conjunct(view: SynopsisView, conjunct: Predicate) -> tuple[dict[str, Predicate], bool]:
    """Return the conditions that grids can use, by column, and whether they are equivalent to `conjunct`."""
    if isinstance(conjunct, (RangeCondition, TextCondition)):
        is_usable = type(conjunct) is RangeCondition or view.is_category(conjunct.column)
        if is_usable and conjunct.column not in view.unlisted_columns:
            return {conjunct.column: conjunct}, True
    names = collect_columns(conjunct)
    if len(names) == 1 and (name := names.pop()) not in view.unlisted_columns:
        with suppress(DraftmarkError):  # Other conjuncts may exclude the values for which it raises an error.
            if view.is_category(name) and (
                not has_expressions(conjunct) or len(_match_dictionary(view, name, conjunct))
            ):
                return {name: conjunct}, True
    return {name: each for name, each in _find_hulls(conjunct).items() if name not in view.unlisted_columns}, False


def compile_conditions(view: SynopsisView, predicate: Predicate) -> Conditions:
    numbers: dict[str, ValueSet] = {}
    code_masks: dict[str, np.ndarray] = {}
    hull: list[Predicate] = []
    remainder: list[Predicate] = []
    for conjunct in list_conjuncts(predicate):
        conditions, is_equivalent = _split_conjunct(view, conjunct)
        if not is_equivalent:
            remainder.append(conjunct)
        for name, condition in conditions.items():
            hull.append(condition)
            if view.is_category(name):
                mask = _match_dictionary(view, name, condition)
                code_masks[name] = mask & code_masks[name] if name in code_masks else mask
            elif isinstance(condition, RangeCondition):
                values = convert_ranges(condition, view.schema.get_column(name).storage_type is StorageType.DOUBLE)
                if earlier := numbers.get(name):
                    ranges, _ = intersect_ranges(earlier.ranges, values.ranges)
                    values = ValueSet(ranges, earlier.has_null and values.has_null)
                numbers[name] = values
    times = numbers.pop(view.schema.time_column or "", None)
    pairs = [] if NO_ROWS in (*hull, *remainder) else times.ranges.tolist() if times else [(MIN_ORDINAL, MAX_ORDINAL)]
    last = MAX_ORDINAL - 1
    ranges = np.array([(min(low, last), min(high, last) + 1) for low, high in pairs], np.int64).reshape(-1, 2)
    return Conditions(ranges, numbers, code_masks, And(tuple(hull)), tuple(sorted(remainder, key=has_expressions)))
