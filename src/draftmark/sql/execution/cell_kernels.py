"""The kernels that finish a result. They read Arrow's buffers by address, so one signature serves int64 and float64.

Results are small and the processor's caches cold, so each distinct NumPy or Arrow function costs more than a pass.
"""

from typing import Any

import numpy as np
import pyarrow as pa
from numba import types
from numba.extending import intrinsic, register_jitable

from draftmark.process.kernel_cache import create_kernel_decorator
from draftmark.sql.evaluation.numeric_floats import MAX_SCALE, OPERATION_ERROR, QUOTIENT_DIGIT_COUNT

# The address of the first value, that of the validity bitmap or 0, the bitmap's offset, and 1 for float64 or else 0.
NumberBuffers = tuple[int, int, int, int]
IntervalBuffers = tuple[NumberBuffers, NumberBuffers, NumberBuffers]  # Of the estimate and its bounds.

NO_MASK = np.zeros(0, np.bool_)  # Stands for None, which would need another signature.
NATIVE_TYPE_IDS = frozenset({pa.float64().id, pa.int64().id})

_MAX_UNIT_COUNT = 1e14  # Of the last digit. A float64 holds such a decimal with a margin.
_FLOAT_TYPE_ID = pa.float64().id
_compile_kernel: Any = create_kernel_decorator(error_model="numpy", no_cfunc_wrapper=True, _nrt=False)
_compile_helper: Any = register_jitable(forceinline=True, no_cfunc_wrapper=True, error_model="numpy", _nrt=False)
_compile_intrinsic: Any = intrinsic


def locate_numbers(values: pa.Array) -> NumberBuffers:
    """`values` must be int64 or float64, and the caller must keep it alive."""
    (validity, data), offset, type_id = values.buffers(), values.offset, values.type.id
    assert type_id in NATIVE_TYPE_IDS
    validity_address = validity.address if values.null_count else 0
    return 0 if data is None else data.address + 8 * offset, validity_address, offset, int(type_id == _FLOAT_TYPE_ID)


@_compile_intrinsic
def _load_item(typing_context: Any, address: Any, index: Any, dtype: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_value_type(signature.return_type).as_pointer())
        return builder.load(builder.gep(pointer, [arguments[1]]), align=1)

    return dtype.instance_type(types.int64, types.int64, dtype), generate_code


@_compile_helper
def _is_null(numbers: NumberBuffers, row: int) -> bool:
    bit = numbers[2] + row
    return numbers[1] != 0 and (_load_item(numbers[1], bit >> 3, np.uint8) >> (bit & 7)) & 1 == 0


@_compile_helper
def _load_number(numbers: NumberBuffers, row: int, null_value: float) -> float:
    if _is_null(numbers, row):
        return null_value
    return _load_item(numbers[0], row, np.float64) if numbers[3] else float(_load_item(numbers[0], row, np.int64))


@_compile_helper
def _has_three_nulls(cells: IntervalBuffers, row: int) -> bool:
    return _is_null(cells[0], row) and _is_null(cells[1], row) and _is_null(cells[2], row)


@_compile_helper
def _is_marked(mask: np.ndarray, row: int) -> bool:
    return len(mask) != 0 and mask[row]


@_compile_helper
def _compute_half_width(cells: IntervalBuffers, row: int) -> float:
    """An unbounded interval has an infinite half-width, and a value that is certainly NULL has none."""
    half_width = (_load_number(cells[2], row, np.nan) - _load_number(cells[1], row, np.nan)) / 2
    if abs(half_width) < np.inf:
        return half_width
    return 0.0 if _has_three_nulls(cells, row) else np.inf


@_compile_kernel
def mark_groups(
    estimates: NumberBuffers, lows: NumberBuffers, may_be_empty: np.ndarray, is_likely: np.ndarray, has_rows: np.ndarray
) -> None:
    """Fill the masks of a Frame from the int64 estimates and lower bounds of COUNT(*)."""
    for row in range(len(has_rows)):
        is_likely[row] = _load_item(estimates[0], row, np.int64) > 0
        has_rows[row] = _load_item(lows[0], row, np.int64) > 0
    for row in range(len(may_be_empty)):
        has_rows[row] &= ~may_be_empty[row]


@_compile_kernel
def pack_false_bits(mask: np.ndarray, bits: np.ndarray) -> None:
    """Write the Arrow bitmap of the complement of the contiguous `mask` to the zeroed `bits`."""
    word_count = len(mask) >> 3
    for index in range(word_count):
        word = _load_item(mask.ctypes.data, index, np.int64) ^ 0x0101010101010101
        bits[index] = (word * 0x0102040810204080) >> 56
    for row in range(8 * word_count, len(mask)):
        bits[word_count] |= (not mask[row]) << (row & 7)


@_compile_kernel
def has_misleading_cell(cells: IntervalBuffers, may_be_null: np.ndarray, allows_equal_bounds: bool) -> bool:
    """Return whether a cell in `may_be_null` has three NULLs, or may have a value with equal bounds."""
    for row in range(len(may_be_null)):
        if may_be_null[row]:
            is_narrow = _load_number(cells[1], row, np.nan) == _load_number(cells[2], row, np.nan)
            if _has_three_nulls(cells, row) or (is_narrow and not allows_equal_bounds and not _is_null(cells[0], row)):
                return True
    return False


@_compile_helper
def _raise_errors(cells: IntervalBuffers, max_absolute_error: float, errors: np.ndarray) -> None:
    for row in range(len(errors)):
        half_width = _compute_half_width(cells, row)
        ratio = half_width / abs(_load_number(cells[0], row, 0.0))
        ratio = ratio if half_width > max_absolute_error else 0.0
        is_unknown = (half_width == np.inf) | (_is_null(cells[0], row) and not _has_three_nulls(cells, row))
        ratio = np.inf if is_unknown else ratio
        errors[row] = ratio if ratio > errors[row] else errors[row]


@_compile_helper
def _fix_layout(cells: IntervalBuffers, is_float: int) -> IntervalBuffers:
    """Return `cells` with constants for their type and lack of NULLs, so that a loop over them is vectorized."""
    zero, is_float = np.int64(0), np.int64(is_float)  # type: ignore[assignment]
    return (cells[0][0], zero, zero, is_float), (cells[1][0], zero, zero, is_float), (cells[2][0], zero, zero, is_float)  # type: ignore[return-value]


@_compile_kernel
def raise_relative_errors(
    cells: IntervalBuffers, may_be_null: np.ndarray, max_absolute_error: float, errors: np.ndarray
) -> float:
    """Raise each of the contiguous `errors` to the relative error of its cell, and return the largest."""
    if cells[0][1] or cells[1][1] or cells[2][1] or not cells[0][3] == cells[1][3] == cells[2][3]:
        _raise_errors(cells, max_absolute_error, errors)
    elif cells[0][3]:
        _raise_errors(_fix_layout(cells, 1), max_absolute_error, errors)
    else:
        _raise_errors(_fix_layout(cells, 0), max_absolute_error, errors)
    for row in range(len(may_be_null)):
        errors[row] = np.inf if may_be_null[row] else errors[row]
    bits, max_bits = errors.view(np.int64), np.int64(0)  # They sort as the floats do, and their maximum vectorizes.
    for row in range(len(bits)):
        max_bits = max(max_bits, bits[row])
    return np.int64(max_bits).view(np.float64)  # type: ignore[return-value]


@_compile_kernel
def mark_visible_errors(
    cells: IntervalBuffers,
    has_magnitude: bool,
    max_error: float,
    max_absolute_error: float,
    is_wide: np.ndarray,
    is_blank: np.ndarray,
) -> None:
    scale = limit = 0.0
    if has_magnitude:
        for row in range(len(is_wide)):
            magnitude = abs(_load_number(cells[0], row, 0.0))
            scale = magnitude if magnitude > scale else scale
        limit = max(max_error * scale if scale else 0.0, max_absolute_error)
    for row in range(len(is_wide)):
        half_width = _compute_half_width(cells, row)
        is_small = (_load_number(cells[1], row, np.nan) <= limit) & (_load_number(cells[2], row, np.nan) >= -limit)
        hides_value = _is_null(cells[0], row) and not (is_small or _has_three_nulls(cells, row))
        is_wide[row] = (half_width > limit) | (half_width == np.inf) | (has_magnitude & hides_value)
        is_blank[row] = _is_null(cells[0], row) | (has_magnitude & is_small)


@_compile_helper
def _is_always_null(cells: IntervalBuffers, may_be_null: np.ndarray, row: int) -> bool:
    return _has_three_nulls(cells, row) and not _is_marked(may_be_null, row)


@_compile_helper
def _load_reach(cells: IntervalBuffers, may_be_null: np.ndarray, row: int, is_upward: bool) -> float:
    """Return the upper bound, or else the negated lower bound. A value that is always NULL reaches nothing."""
    if _is_always_null(cells, may_be_null, row):
        return -np.inf
    return _load_number(cells[2], row, np.inf) if is_upward else -_load_number(cells[1], row, -np.inf)


@_compile_kernel
def raise_rank_errors(
    cells: IntervalBuffers,
    may_be_null: np.ndarray,
    ahead: np.ndarray,
    behind: np.ndarray,
    is_descending: bool,
    is_nulls_first: bool,
    is_relative: bool,
    is_undecided: np.ndarray,
    errors: np.ndarray,
) -> None:
    """Mark both sides and raise their `errors`, where a row `behind` could sort before a row `ahead` by `cells`."""
    ahead_reach = behind_reach = -np.inf
    for row in ahead:
        ahead_reach = max(ahead_reach, _load_reach(cells, may_be_null, row, not is_descending))
    for row in behind:
        behind_reach = max(behind_reach, _load_reach(cells, may_be_null, row, is_descending))
    min_magnitude, max_error = np.inf, 0.0
    for row in ahead:
        excess = behind_reach + _load_reach(cells, may_be_null, row, not is_descending)
        if excess > 0:
            magnitude = abs(_load_number(cells[0], row, 0.0))
            error = excess / magnitude if is_relative else np.inf
            errors[row], max_error = max(errors[row], error), max(max_error, error)
            is_undecided[row], min_magnitude = True, min(min_magnitude, magnitude)
    for row in behind:
        excess = ahead_reach + _load_reach(cells, may_be_null, row, is_descending)
        if excess > 0:
            is_undecided[row] = True
            errors[row] = max(errors[row], min(excess / min_magnitude, max_error) if is_relative else np.inf)
    if not (cells[0][1] or len(may_be_null)):
        return
    # A NULL on the side where NULLs do not belong changes places with any value on the other side.
    null_side, value_side = (ahead, behind) if is_nulls_first else (behind, ahead)
    has_value = has_misplaced_null = False
    for row in null_side:
        if not _is_always_null(cells, may_be_null, row):
            has_value = True
            break
    for row in value_side:
        if has_value and (_is_null(cells[0], row) or _is_marked(may_be_null, row)):
            is_undecided[row], errors[row], has_misplaced_null = True, np.inf, True
    for row in null_side[: len(null_side) * has_misplaced_null]:
        if not _is_always_null(cells, may_be_null, row):
            is_undecided[row], errors[row] = True, np.inf if _is_null(cells[0], row) else errors[row]


@_compile_helper
def _load_position(
    cells: IntervalBuffers, may_be_null: np.ndarray, row: int, order: tuple[bool, bool], is_latest: bool
) -> float:
    """Return the earliest or the latest position of a row in `order`, which is (is_descending, is_nulls_first)."""
    is_descending, is_nulls_first = order
    can_be_null = _is_null(cells[0], row) or _is_marked(may_be_null, row)
    if _is_always_null(cells, may_be_null, row) or (can_be_null and is_nulls_first != is_latest):
        return -np.inf if is_nulls_first else np.inf
    reach = _load_reach(cells, may_be_null, row, is_latest != is_descending)
    return reach if is_latest else -reach


@_compile_kernel
def locate_ties(
    cells: IntervalBuffers,
    may_be_null: np.ndarray,
    ahead: np.ndarray,
    behind: np.ndarray,
    is_descending: bool,
    is_nulls_first: bool,
    ahead_ties: np.ndarray,
    behind_ties: np.ndarray,
) -> int:
    """Give each row the number of a tie that it could have with the other side, or 0. Return the number of ties.

    They are at the latest position ahead and at the earliest behind. The rows of any other tie are undecided anyway.
    """
    order, latest, earliest = (is_descending, is_nulls_first), -np.inf, np.inf
    for row in ahead:
        latest = max(latest, _load_position(cells, may_be_null, row, order, True))
    for row in behind:
        earliest = min(earliest, _load_position(cells, may_be_null, row, order, False))
    if latest < earliest:
        return 0
    for rows, ties, is_latest in ((ahead, ahead_ties, True), (behind, behind_ties, False)):
        for index, row in enumerate(rows):
            position = _load_position(cells, may_be_null, row, order, is_latest)
            ties[index] = 1 if position == latest else 2 * (position == earliest)
    return 1 + (latest != earliest)


@_compile_helper
def _scale_number(value: float, divisor: float) -> float:
    return value / divisor if divisor else np.float64(np.float32(value))


@_compile_kernel
def scale_cells(
    cells: IntervalBuffers,
    may_be_null: np.ndarray,
    divisor: float,
    is_quotient: bool,
    values: np.ndarray,
    validity: np.ndarray,
    is_doubtful: np.ndarray,
) -> bool:
    """Divide `cells` by `divisor`, or round them to float32 if it is 0, as the evaluator does.

    Fill the `values` of the three parts, the zeroed `validity` of the estimate and of the bounds, and the new mask of
    possible NULLs. Return False if the evaluator would use decimals, because no cell has a width or one is too long.
    """
    has_width = False
    for row in range(len(is_doubtful)):
        estimate = _load_number(cells[0], row, 0.0)
        low, high = _load_number(cells[1], row, -np.inf), _load_number(cells[2], row, np.inf)
        for value in (estimate, low if low > -np.inf else 0.0, high if high < np.inf else 0.0):
            if not abs(value) < _MAX_UNIT_COUNT:
                return False
        estimate, low, high = (
            _scale_number(estimate, divisor),
            _scale_number(low, divisor),
            _scale_number(high, divisor),
        )
        if is_quotient and low == high:  # See `restore_digits`.
            factor = 10.0 ** min(max(QUOTIENT_DIGIT_COUNT - np.ceil(np.log10(abs(low))), 0.0), MAX_SCALE)
            rounded = np.rint(low * factor) / factor
            if abs(rounded - low) <= OPERATION_ERROR * abs(low):
                estimate = low = high = rounded
        has_estimate, has_bounds = not _is_null(cells[0], row), not _is_always_null(cells, may_be_null, row)
        values[0, row], values[1, row], values[2, row] = estimate, low, high
        validity[0, row >> 3] |= has_estimate << (row & 7)
        validity[1, row >> 3] |= has_bounds << (row & 7)
        is_doubtful[row] = has_bounds and (_is_marked(may_be_null, row) or not has_estimate)
        has_width |= has_bounds and low != high
    return has_width


@_compile_kernel
def write_decimals(numbers: NumberBuffers, factor: float, words: np.ndarray, validity: np.ndarray) -> bool:
    """Write `numbers` times `factor` as int128, with NULL for infinity. Return False unless all are near an integer."""
    for row in range(len(words)):
        value = _load_number(numbers, row, np.inf)
        is_valid = abs(value) < np.inf
        units = np.rint(value * factor) if is_valid else 0.0
        if is_valid and not (abs(units) < _MAX_UNIT_COUNT and abs(value * factor - units) < 0.25):
            return False
        words[row, 0], words[row, 1] = int(units), int(units) >> 63
        validity[row >> 3] |= is_valid << (row & 7)
    return True


def compile_cell_kernels() -> None:
    values, mask, errors, rows = pa.array([1]), np.ones(1, np.bool_), np.zeros(1), np.arange(1)
    cells = (numbers := locate_numbers(values), numbers, numbers)
    mark_groups(numbers, numbers, NO_MASK, mask, mask)
    pack_false_bits(mask, np.zeros(1, np.uint8))
    has_misleading_cell(cells, mask, False)
    raise_relative_errors(cells, mask, 0.0, errors)
    mark_visible_errors(cells, True, 0.0, 0.0, mask, mask)
    raise_rank_errors(cells, mask, rows, rows, True, True, True, mask, errors)
    locate_ties(cells, mask, rows, rows, True, True, np.empty(1, np.uint8), np.empty(1, np.uint8))
    scale_cells(cells, mask, 1.0, False, np.empty((3, 1)), np.zeros((2, 1), np.uint8), mask)
    write_decimals(numbers, 1.0, np.empty((1, 2), np.int64), np.zeros(1, np.uint8))
