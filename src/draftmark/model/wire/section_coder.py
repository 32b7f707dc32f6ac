"""The kernel that predicts each value of a model file from those before it. One traversal both encodes and decodes."""

from typing import Any

import numpy as np

from draftmark.model.jit import compile_kernel
from draftmark.model.quantize import CDF_SCALE, PREFIX_SCALE
from draftmark.model.spans import cast_span, convert_to_spans
from draftmark.model.wire.residual_coder import (
    EXPECTED_ZERO,
    MAGNITUDE_COUNT,
    Coder,
    code_value,
    compile_exact_helper,
    count_trailing_zeros,
    is_decoding,
)
from draftmark.model.wire.wire_plan import (
    CDFS,
    FLOATS,
    INTEGERS,
    LOOKUPS,
    PREFIXES,
    PREVIOUS,
    PROPORTIONAL,
    TABLES,
    Plan,
)

_FLOAT_MODES, _ROUNDING_ERRORS = TABLES + 1, TABLES + 2  # Kinds of value that are not kinds of section.
CONTEXT_COUNT = (_ROUNDING_ERRORS + 1) * MAGNITUDE_COUNT

_POWERS_OF_TEN = 10.0 ** np.arange(7)
_BINARY_MODE = len(_POWERS_OF_TEN)
_MAX_ROUNDING_ULPS = 256  # A sum of decimals is at most this far from a decimal.
_RATIO_BITS = 8
_RECIPROCALS = (1 << 16) // np.arange(256).clip(1)

# What the predictions of one row of a section carry from item to item.
_STATE_DTYPE = np.dtype(
    [(name, "<i8") for name in ("level", "mode_level", "error_level", "mode", "binary_level", "bits")]
    + [(name, "<i8") for name in ("left_error", "above_error", "planar_error")]
    + [("total", "<f8"), ("reference_total", "<f8")]
)


@compile_exact_helper
def _code_integers(coder: Any, item: Any, section: Any, start: int, state: Any) -> None:
    indices = cast_span(item, section.index_start, np.int32, section.width)
    table = cast_span(item, section.parameter, np.int32, section.table_size)
    value, level, key_offset = np.int64(0), state.level, 0
    shift, words = 64 - 8 * section.item_bytes, cast_span(item, start, np.uint16, section.width * 4)
    for index in range(section.width):
        prediction = value if section.parameter == PREVIOUS else section.parameter
        if section.kind == LOOKUPS:
            # `key_offset` learns the number of the family's first key from the first value.
            prediction = table[min(max(indices[index] - section.index_base, 0), len(table) - 1)] + key_offset
        first_word, value = index * (section.item_bytes >> 1), np.int64(0)
        for word in range((section.item_bytes >> 1) * (not is_decoding(coder))):
            value |= np.int64(words[first_word + word]) << 16 * word
        value, level = code_value(coder, INTEGERS, level, prediction, value << shift >> shift)
        key_offset += value - prediction
        for word in range((section.item_bytes >> 1) * is_decoding(coder)):
            words[first_word + word] = np.uint16(value >> 16 * word)
    state.level = level


@compile_exact_helper
def _scale_to_integer(value: float, scale: float) -> Any:
    return np.int64(np.rint(value * scale)) if abs(value * scale) < 2.0**53 else 0


@compile_exact_helper
def _choose_float_mode(value: float) -> Any:
    """Return the number of decimal places of `value`, or _BINARY_MODE plus its count of trailing zero nibbles."""
    bits = np.float64(value).view(np.int64)
    zero_nibbles = np.int64(count_trailing_zeros(bits | 1 << 52)) >> 2
    for mode in range(_BINARY_MODE):
        digits = _scale_to_integer(value, _POWERS_OF_TEN[mode])
        error = bits - np.float64(digits / _POWERS_OF_TEN[mode]).view(np.int64)
        if -_MAX_ROUNDING_ULPS <= error <= _MAX_ROUNDING_ULPS and (mode <= 2 or zero_nibbles < 9):
            return mode
    return _BINARY_MODE + zero_nibbles


@compile_exact_helper
def _code_floats(coder: Any, section: Any, values: Any, references: Any, row: int, state: Any) -> None:
    expected = 0.0
    for index in range(len(values)):
        value = values[index]
        bits, mode = np.float64(value).view(np.int64), 0 if is_decoding(coder) else _choose_float_mode(value)
        mode, state.mode_level = code_value(coder, _FLOAT_MODES, state.mode_level, 0, mode)
        if section.parameter == PROPORTIONAL and row > 0:
            expected = references[index] * state.total / (state.reference_total + 1e-9)
        if 0 <= mode < _BINARY_MODE:
            scale = _POWERS_OF_TEN[mode]
            prediction, digits = _scale_to_integer(expected, scale), _scale_to_integer(value, scale)
            digits, state.level = code_value(coder, FLOATS, state.level, prediction, digits)
            decimal_bits = np.float64(digits / scale).view(np.int64)
            bits, state.error_level = code_value(coder, _ROUNDING_ERRORS, state.error_level, decimal_bits, bits)
        else:
            shift = 4 * (mode - _BINARY_MODE) & 63
            bits, state.binary_level = code_value(coder, FLOATS, state.binary_level, state.bits >> shift, bits >> shift)
            state.bits = bits = bits << shift
        value = np.int64(bits).view(np.float64)
        if is_decoding(coder):
            values[index] = value
        if section.parameter == PREVIOUS:
            expected = value
        elif section.parameter == PROPORTIONAL:
            state.total = 0.75 * state.total + value
            state.reference_total = 0.75 * state.reference_total + references[index]


@compile_exact_helper
def _compute_quantum(total: float, mode: int) -> float:
    """Return the prefix codes per unit of the last of `mode` decimal places, if that is more than 1."""
    quantum = PREFIX_SCALE / (total * _POWERS_OF_TEN[mode]) if 0 <= mode < _BINARY_MODE and total > 0 else 1.0
    return quantum if 1 < quantum <= PREFIX_SCALE else 1.0


@compile_exact_helper
def _choose_prefix_mode(prefixes: Any, total: float) -> int:
    for mode in range(_BINARY_MODE):
        quantum, is_exact = _compute_quantum(total, mode), True
        for index in range(len(prefixes)):
            if abs(np.rint(prefixes[index] / quantum) * quantum - prefixes[index]) > 1:
                is_exact = False
                break
        if is_exact and (quantum > 1 or total * _POWERS_OF_TEN[mode] >= 1 or total == 0):
            return mode
    return _BINARY_MODE


@compile_exact_helper
def _predict_step(remainder: int, references: Any, index: int, scale: float, row: int, previous_step: int) -> int:
    """Predict the next step of a cumulative curve, of which `remainder` is left, from the first row's curve."""
    if row == 0:
        return remainder if index == len(references) - 1 else min(previous_step, remainder)
    before = np.float64(references[index - 1]) if index else 0.0
    return _scale_to_integer(np.float64(remainder), (references[index] - before) / max(scale - before, 1.0))


@compile_exact_helper
def _code_prefixes(coder: Any, prefixes: Any, references: Any, total: float, row: int, state: Any) -> None:
    """Code the sum of each bucket, where the totals of a few decimal values are shorter than their 32-bit shares."""
    mode = 0 if is_decoding(coder) else _choose_prefix_mode(prefixes, total)
    state.mode, state.mode_level = code_value(coder, _FLOAT_MODES, state.mode_level, state.mode, mode)
    quantum = _compute_quantum(total, state.mode)
    end, units, step, level = np.int64(np.rint(PREFIX_SCALE / quantum)) * (total != 0), np.int64(0), 0, state.level
    for index in range(len(prefixes)):
        prefix, before = np.int64(prefixes[index]), units
        step = _predict_step(end - units, references, index, PREFIX_SCALE, row, step)
        is_known = (step == 0 and row > 0) or step == end - units
        units = np.int64(0 if is_decoding(coder) else np.rint(prefix / quantum))
        units, new_level = code_value(coder, PREFIXES, EXPECTED_ZERO if is_known else level, before + step, units)
        step, level = units - before, level if is_known else new_level
        if quantum > 1:
            prefix, _ = code_value(coder, _ROUNDING_ERRORS, EXPECTED_ZERO, _scale_to_integer(units, quantum), prefix)
        if is_decoding(coder):
            prefixes[index] = np.uint32(prefix if quantum > 1 else units)
    state.level = level


@compile_exact_helper
def _code_cdf(coder: Any, codes: Any, references: Any, row: int, state: Any) -> None:
    code, step, level = np.int64(0), 0, state.level
    for index in range(len(codes)):
        before, step = code, _predict_step(CDF_SCALE - code, references, index, CDF_SCALE, row, step)
        is_known = index == 0 or (step == 0 and row > 0) or step == CDF_SCALE - code
        code = np.int64(codes[index])
        code, new_level = code_value(coder, CDFS, EXPECTED_ZERO if is_known else level, before + step, code)
        step, level = code - before, level if is_known else new_level
        if is_decoding(coder):
            codes[index] = np.uint16(code)
    state.level = level


@compile_exact_helper
def _code_table(coder: Any, codes: Any, references: Any, row: int, ratios: Any, state: Any) -> None:
    """Predict a cell's ratio to the count from the neighboring cells that have predicted best so far."""
    left = diagonal = 1 << _RATIO_BITS
    column, level = 0, state.level
    left_error, above_error, planar_error = state.left_error, state.above_error, state.planar_error
    for index in range(len(codes)):
        reference = np.int64(references[index]) if row else 128
        above, diagonal = (ratios[column], diagonal) if index >= len(ratios) else (left, left)
        planar = max(left + above - diagonal, 0)
        ratio = left if left_error < above_error else above
        ratio = planar if planar_error < min(left_error, above_error) else ratio
        prediction = min((ratio * reference + (1 << _RATIO_BITS - 1)) >> _RATIO_BITS, 255)
        code = np.int64(codes[index])
        code, new_level = code_value(coder, TABLES, level if reference else EXPECTED_ZERO, prediction, code)
        if is_decoding(coder):
            codes[index] = np.uint8(code)
        if reference:
            ratio, level = (code * _RECIPROCALS[np.uint64(reference)] + 255) >> (16 - _RATIO_BITS), new_level
            left_error += abs(left - ratio) * reference - (left_error >> 5)
            above_error += abs(above - ratio) * reference - (above_error >> 5)
            planar_error += abs(planar - ratio) * reference - (planar_error >> 5)
        left, diagonal, ratios[column] = ratio, above, ratio
        column = column + 1 if column + 1 < len(ratios) else 0
    state.level = level
    state.left_error, state.above_error, state.planar_error = left_error, above_error, planar_error


@compile_exact_helper
def _code_row(coder: Any, item: Any, section: Any, row: int, ratios: Any, state: Any) -> None:
    first, start, width = section.start, section.start + row * section.row_stride, section.width
    if section.kind == TABLES:
        codes, references = cast_span(item, start, np.uint8, width), cast_span(item, first, np.uint8, width)
        _code_table(coder, codes, references, row, ratios[0 : section.parameter], state)
    elif section.kind == CDFS:
        _code_cdf(coder, cast_span(item, start, np.uint16, width), cast_span(item, first, np.uint16, width), row, state)
    elif section.kind == PREFIXES:
        prefixes, counts = cast_span(item, start, np.uint32, width), cast_span(item, first, np.uint32, width)
        _code_prefixes(
            coder, prefixes, counts, cast_span(item, section.parameter, np.float64, row + 1)[row], row, state
        )
    elif section.kind == FLOATS:
        values, totals = cast_span(item, start, np.float64, width), cast_span(item, first, np.float64, width)
        _code_floats(coder, section, values, totals, row, state)
    else:
        _code_integers(coder, item, section, start, state)


@compile_kernel
def _code_items(
    coder_arrays: Coder, plan: Plan, content: np.ndarray, remainder: np.ndarray, states: np.ndarray, scratch: np.ndarray
) -> None:
    coder, data, ratios = convert_to_spans((coder_arrays, content, scratch))
    position = 0
    for layout in plan.item_layouts:
        item, state_index = data[position : len(data)], plan.state_starts[layout]
        for index in range(plan.section_starts[layout], plan.section_starts[layout + 1]):
            section = plan.sections[index]
            for row in range(section.row_count):
                _code_row(coder, item, section, row, ratios, states[state_index + row])
                start = position + section.start + row * section.row_stride
                for offset in range(start, start + section.width * section.item_bytes * (not is_decoding(coder))):
                    remainder[np.uint64(offset)] = 0
            state_index += section.row_count
        position += plan.layout_bytes[layout]


def code_plan(coder: Coder, plan: Plan, content: np.ndarray, remainder: np.ndarray) -> None:
    """Encode the sections of `content` and zero them in its copy `remainder`, or decode them into `content`."""
    max_axis_length = plan.sections["parameter"].max(where=plan.sections["kind"] == TABLES, initial=1)
    states = np.zeros(plan.state_starts[-1], _STATE_DTYPE)
    _code_items(coder, plan, content, remainder, states, np.zeros(max_axis_length, np.int64))
