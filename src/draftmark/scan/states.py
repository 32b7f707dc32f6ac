"""Mergeable states of aggregates: arrays with one entry per group."""

from collections.abc import Callable
from functools import reduce
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.kernels import NO_MASK, add_by_group, count_by_group, view_read_only
from draftmark.sql.arrays import WIDE_INTEGER_TYPE, convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.vectors import build_exact_vector, store_vector
from draftmark.sql.expressions import SqlType

# An integer sum is high * 2^40 + low. With at most 2^22 addends at a time, low cannot overflow, and high holds any sum
# of 2^40 rows.
_LOW_BIT_COUNT = 40
_LOW_MASK = (1 << _LOW_BIT_COUNT) - 1
# A sum of 128-bit integers is a list of limbs, the least significant first. Only the last has a sign.
_LIMB_BIT_COUNT, _LIMB_COUNT = 32, 4
_MIN_DECIMAL_AVERAGE = 1e9  # From here on, a float64 has fewer than 7 fractional digits.
_AVERAGE_TYPE = pa.decimal128(38, 19)
_MIN_INTERLEAVED_GROUP_SIZE = 32  # The mean number of inputs at which four totals per group are faster than one.


class Groups(NamedTuple):
    """The group index of each input. Sums and counts omit the inputs that a non-empty `mask` excludes."""

    codes: np.ndarray
    group_count: int
    mask: np.ndarray = NO_MASK

    def add_values(self, values: np.ndarray) -> np.ndarray:
        if self.group_count == 1 and not len(self.mask):
            return values.sum(keepdims=True)
        return self._reduce_inputs(add_by_group, values.dtype, values)

    def filter_inputs(self, mask: np.ndarray | None) -> "Groups":
        return self if mask is None else Groups(self.codes.take(np.flatnonzero(mask)), self.group_count)

    def count_inputs(self) -> np.ndarray:
        if self.group_count == 1:
            return np.array([np.count_nonzero(self.mask) if len(self.mask) else len(self.codes)])
        return self._reduce_inputs(count_by_group, np.dtype(np.int64))

    def _reduce_inputs(self, kernel: Callable[..., None], dtype: np.dtype, *values: np.ndarray) -> np.ndarray:
        is_interleaved = self.group_count * _MIN_INTERLEAVED_GROUP_SIZE <= len(self.codes)
        totals = np.zeros((self.group_count + 1, 4 if is_interleaved else 1), dtype)
        kernel(*map(view_read_only, (self.codes, self.mask, *values)), totals)
        return reduce(np.add, totals[1:].T)


def _add_integers(groups: Groups, high: np.ndarray | None, low: np.ndarray) -> list[np.ndarray]:
    low_totals = groups.add_values(low)
    carries = low_totals >> _LOW_BIT_COUNT
    return [carries if high is None else groups.add_values(high) + carries, low_totals & _LOW_MASK]


def _add_limbs(groups: Groups, limbs: list[np.ndarray]) -> list[np.ndarray]:
    totals = [groups.add_values(limb.astype(np.int64, copy=False)) for limb in limbs]
    for index in range(_LIMB_COUNT - 1):
        totals[index + 1] += totals[index] >> _LIMB_BIT_COUNT
        totals[index] &= (1 << _LIMB_BIT_COUNT) - 1
    return totals


def _split_limbs(values: pa.Array) -> list[np.ndarray]:
    words = np.frombuffer(values.buffers()[1], np.uint32, _LIMB_COUNT * (values.offset + len(values)))
    *limbs, last_limb = words.reshape(-1, _LIMB_COUNT)[values.offset :].T
    return [*limbs, last_limb.view(np.int32)]


def _split_floats(values: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return 128-bit integers as floats, and the errors of that rounding."""
    low, *limbs = _split_limbs(values)
    high = ((limbs[2] * 2.0**_LIMB_BIT_COUNT + limbs[1]) * 2.0**_LIMB_BIT_COUNT + limbs[0]) * 2.0**_LIMB_BIT_COUNT
    return high + low, high - (high + low) + low


def _find_extremes(function: str, groups: Groups, values: pa.Array) -> pa.Array:
    codes = groups.codes
    if values.null_count:
        codes, values = codes[~get_null_mask(values)], values.drop_null()
    is_empty = np.bincount(codes, minlength=groups.group_count) == 0
    if len(values) == 0:
        return pa.nulls(groups.group_count, pa.string() if pa.types.is_dictionary(values.type) else values.type)
    if pa.types.is_dictionary(values.type) or pa.types.is_string(values.type):
        encoded = values.dictionary_encode()
        order = pc.array_sort_indices(encoded.dictionary)
        ranks = pa.array(np.argsort(convert_to_numpy(order))[convert_to_numpy(encoded.indices)])
        return encoded.dictionary.take(order).take(_find_extremes(function, Groups(codes, groups.group_count), ranks))
    if pa.types.is_decimal(values.type):
        rows = pa.table({"code": codes, "value": values})
        table = rows.group_by("code", use_threads=False).aggregate([("value", function)])
        indices = pc.index_in(pa.array(np.arange(groups.group_count)), table["code"].combine_chunks())
        return table[f"value_{function}"].combine_chunks().take(indices)
    numbers = convert_to_numpy(values)
    extremes = np.full(groups.group_count, numbers.max() if function == "min" else numbers.min())
    (np.minimum if function == "min" else np.maximum).at(extremes, codes, numbers)
    return pa.array(extremes, mask=is_empty).view(values.type)


def _choose_pivots(groups: Groups, values: np.ndarray) -> np.ndarray:
    """Return any one value of each group. Distances from it keep the digits that the values' magnitude would absorb."""
    pivots = np.zeros(groups.group_count, dtype=values.dtype)
    pivots[groups.codes] = values
    return pivots


def _subtract_pivots(values: np.ndarray, pivots: np.ndarray) -> np.ndarray:
    if values.dtype.kind == "f":
        return values - pivots
    high = (values >> _LOW_BIT_COUNT) - (pivots >> _LOW_BIT_COUNT)  # The whole difference could overflow.
    return high * float(1 << _LOW_BIT_COUNT) + ((values & _LOW_MASK) - (pivots & _LOW_MASK))


def build_state(function: str, groups: Groups, counts: np.ndarray, values: pa.Array) -> list[pa.Array]:
    """Return the state of `values`, which have no NULLs; `counts` is their number in each group."""
    if function in ("min", "max"):
        return [_find_extremes(function, groups, values)]
    residuals: np.ndarray | float = 0.0
    if not pa.types.is_decimal(values.type):
        numbers = convert_to_numpy(values)
    elif function == "stddev":
        numbers, residuals = _split_floats(values)
    else:
        return [pa.array(part) for part in (counts, *_add_limbs(groups, _split_limbs(values)))]
    if function == "stddev":
        pivots = _choose_pivots(groups, numbers)
        distances = _subtract_pivots(numbers, pivots[groups.codes]) + residuals
        means = groups.add_values(distances) / np.maximum(counts, 1)
        parts = [pivots, means, groups.add_values(np.square(distances - means[groups.codes]))]
    elif numbers.dtype.kind == "f":
        parts = [groups.add_values(numbers)]
    elif numbers.min(initial=0) >= -_LOW_MASK and numbers.max(initial=0) <= _LOW_MASK:
        parts = _add_integers(groups, None, numbers)
    else:
        parts = _add_integers(groups, numbers >> _LOW_BIT_COUNT, numbers & _LOW_MASK)
    return [pa.array(part) for part in (counts, *parts)]


def merge_states(function: str, groups: Groups, state: list[pa.Array]) -> list[pa.Array]:
    if function in ("min", "max"):
        return [_find_extremes(function, groups, state[0])]
    counts, *parts = map(convert_to_numpy, state)
    total_counts = groups.add_values(counts)
    if function == "stddev":
        # Chan's formula: add the squared deviations within the parts to those between them.
        has_rows = counts > 0
        pivots = _choose_pivots(Groups(groups.codes[has_rows], groups.group_count), parts[0][has_rows])
        distances = np.where(has_rows, _subtract_pivots(parts[0], pivots[groups.codes]) + parts[1], 0.0)
        means = groups.add_values(counts * distances) / np.maximum(total_counts, 1)
        parts = [pivots, means, groups.add_values(parts[2] + counts * np.square(distances - means[groups.codes]))]
    elif len(parts) == _LIMB_COUNT:
        parts = _add_limbs(groups, parts)
    else:
        parts = _add_integers(groups, *parts) if len(parts) == 2 else list(map(groups.add_values, parts))
    return [pa.array(part) for part in (total_counts, *parts)]


def _combine_integer_parts(high: np.ndarray, low: np.ndarray, is_null: np.ndarray) -> pa.Array:
    low_words = (high << _LOW_BIT_COUNT) | low
    high_words = high >> (64 - _LOW_BIT_COUNT)
    if (high_words == low_words >> 63).all():
        return pa.array(low_words, mask=is_null)
    words = pa.py_buffer(np.column_stack((low_words, high_words)))
    return pc.if_else(pa.array(is_null), None, pa.Array.from_buffers(WIDE_INTEGER_TYPE, len(low), [None, words]))


def _divide_exactly(totals: pa.Array, counts: np.ndarray) -> pa.Array:
    divisors = pa.array(np.maximum(counts, 1)).cast(pa.decimal256(19, 0))
    quotients = pc.divide(totals.cast(pa.decimal256(38, 0)), divisors)
    return pc.round(quotients, _AVERAGE_TYPE.scale, "half_towards_infinity").cast(_AVERAGE_TYPE)


def _finish_limbs(function: str, limbs: list[np.ndarray], counts: np.ndarray) -> pa.Array:
    totals = np.sum([limb.astype(object) << (_LIMB_BIT_COUNT * index) for index, limb in enumerate(limbs)], axis=0)
    if function == "avg":
        averages = (totals / np.maximum(counts, 1)).astype(np.float64)
        if not _MIN_DECIMAL_AVERAGE <= np.abs(averages).max(initial=0) < 2.0**63:
            return pa.array(averages, mask=counts == 0)
    sums = store_vector(build_exact_vector(totals, counts == 0), SqlType.WIDE_INTEGER).estimate
    return sums if function == "sum" else _divide_exactly(sums, counts)


def finish_state(function: str, state: list[pa.Array]) -> pa.Array:
    """A SUM of BIGINT is int64, or decimal128 if the sum of any group needs it. A large AVG is decimal128 too."""
    if function in ("count", "min", "max"):
        return state[0]
    counts, *parts = map(convert_to_numpy, state)
    if len(parts) == _LIMB_COUNT:
        return _finish_limbs(function, parts, counts)
    if function == "stddev":
        values = np.sqrt(parts[2] / np.maximum(counts - 1, 1))
    elif len(parts) == 2 and function == "sum":
        return _combine_integer_parts(parts[0], parts[1], counts == 0)
    else:
        totals = parts[0] if len(parts) == 1 else parts[0] * float(1 << _LOW_BIT_COUNT) + parts[1]
        values = totals if function == "sum" else totals / np.maximum(counts, 1)
        if len(parts) == 2 and np.abs(values).max(initial=0) >= _MIN_DECIMAL_AVERAGE:
            return _divide_exactly(_combine_integer_parts(parts[0], parts[1], counts == 0), counts)
    if not np.isfinite(values).all():
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{function}() is out of range for type double precision")
    return pa.array(values, mask=counts < (2 if function == "stddev" else 1))


def compute_percentiles(groups: Groups, values: np.ndarray, counts: np.ndarray, fraction: float) -> pa.Array:
    """Interpolate as percentile_cont does, where `values[i]` occurs `counts[i]` times in its group."""
    totals = groups.add_values(counts)
    if len(values) == 0:
        return pa.nulls(groups.group_count, pa.float64())
    # One sort of packed (group, rank of the value) pairs is several times faster than np.lexsort.
    order = np.argsort(values)
    order = order[np.sort(groups.codes[order] << 32 | np.arange(len(order))) & 0xFFFFFFFF]
    sorted_values, end_ranks = values[order].astype(np.float64), np.cumsum(counts[order])
    positions = fraction * np.maximum(totals - 1, 0)
    lower, upper = (
        sorted_values.take(
            np.searchsorted(end_ranks, np.cumsum(totals) - totals + ranks.astype(np.int64), "right"), mode="clip"
        )
        for ranks in (np.floor(positions), np.ceil(positions))
    )
    return pa.array(lower + (upper - lower) * (positions - np.floor(positions)), mask=totals == 0)


def select_percentiles(
    groups: Groups, values: pa.Array, counts: np.ndarray, fraction: float, is_descending: bool
) -> pa.Array:
    """Select as percentile_disc does, where `values[i]` occurs `counts[i]` times in its group."""
    sort_keys = [("code", "ascending"), ("value", "descending" if is_descending else "ascending")]
    order = pc.sort_indices(pa.table({"code": groups.codes, "value": values}), sort_keys=sort_keys)
    totals = groups.add_values(counts)
    ranks = np.cumsum(totals) - totals + np.maximum(np.ceil(fraction * totals), 1).astype(np.int64)
    positions = np.cumsum(counts[convert_to_numpy(order)]).searchsorted(ranks)
    return values.take(order.take(pa.array(positions, mask=totals == 0)))
