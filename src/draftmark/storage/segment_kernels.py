"""Kernels that filter and decode the selected rows of one column of a segment.

Row group g starts at data[positions[g]] and has sizes[g] rows. Of those, rows[g, :counts[g]] are selected. If all are,
`rows` is not read.
"""

import numpy as np
from numpy import int64, uint64

from draftmark.kernel_cache import create_kernel_decorator
from draftmark.storage.block_kernels import read_values, unscale_doubles


@create_kernel_decorator()
def compute_ordinal(bits: int) -> int:
    """Map the bits of a double to an integer that compares as the double does. Both zeros map to 0."""
    return np.iinfo(np.int64).min - bits if bits < 0 else bits


@create_kernel_decorator()
def filter_rows(
    data: np.ndarray,
    positions: np.ndarray,
    sizes: np.ndarray,
    counts: np.ndarray,
    rows: np.ndarray,
    groups: np.ndarray,
    is_double: bool,
    low: int,
    high: int,
    lookup: np.ndarray,
    matches_null: bool,
) -> None:
    """In `groups`, keep the rows whose value or ordinal is in [low, high] and, if given, has lookup[value - low]."""
    all_values, all_flags = np.empty(rows.shape[1], np.int64), np.empty(rows.shape[1], np.uint8)
    span = uint64(high) - uint64(low)
    for group in groups:
        values, flags, selected = all_values[: sizes[group]], all_flags[: sizes[group]], rows[group]
        _, scale = read_values(data, positions[group], values, flags)
        if scale:
            unscale_doubles(values, scale)
        for row in range(len(values) if is_double else 0):
            values[row] = compute_ordinal(values[row])
        if len(lookup):
            for row in range(len(values)):
                is_listed = lookup[min(uint64(values[row] - low), span + uint64(1))]
                flags[row] = (flags[row] & is_listed) | ((flags[row] ^ 1) & matches_null)
        else:
            for row in range(len(values)):
                flags[row] = (uint64(values[row]) - uint64(low) <= span) if flags[row] else matches_null
        count = uint64(0)
        if counts[group] == len(values):
            for row in range(len(values)):
                selected[count] = row
                count += flags[row]
        else:
            for index in range(counts[group]):
                selected_row = selected[index]
                selected[count] = selected_row
                count += flags[selected_row]
        counts[group] = count


@create_kernel_decorator()
def decode_rows(
    data: np.ndarray,
    positions: np.ndarray,
    sizes: np.ndarray,
    counts: np.ndarray,
    rows: np.ndarray,
    groups: np.ndarray,
    numbers: np.ndarray,
    indices: np.ndarray,
    first_index: int,
    is_valid: np.ndarray,
) -> None:
    """Fill `numbers` or, less `first_index`, the int32 `indices`, and `is_valid`. An unused output is empty."""
    all_values, all_flags = np.empty(rows.shape[1], np.int64), np.empty(rows.shape[1], np.uint8)
    start = int64(0)
    for group in groups:
        selected, stop, is_whole = rows[group], start + counts[group], counts[group] == sizes[group]
        output = numbers[start:stop] if len(numbers) else all_values[: counts[group]]
        values, flags = output if is_whole else all_values[: sizes[group]], all_flags[: sizes[group]]
        output_flags, output_indices = is_valid[start:stop], indices[start:stop]
        scale = read_values(data, positions[group], values, output_flags if is_whole and len(is_valid) else flags)[1]
        if not is_whole:
            for index in range(len(output)):
                output[index] = values[selected[index]]
            for index in range(len(output_flags)):
                output_flags[index] = flags[selected[index]]
        if scale:
            unscale_doubles(output, scale)
        for index in range(len(output_indices)):
            output_indices[index] = max(output[index] - first_index, 0)
        start = stop
