"""The vector operations of kernels agree with NumPy, and descriptors preserve their arrays."""

import math
from typing import NamedTuple

import numpy as np
from numba import njit

from draftmark.model.descriptors import Descriptor, load_descriptor
from draftmark.model.spans import allocate_vectors, convert_to_spans
from draftmark.model.vector_memory import gather_floats, gather_words, store_tuple, transpose_vectors
from draftmark.model.vectors import LANE_COUNT, find_first_lane, find_maximum, pack_mask, select_value, unpack_bits


class Table(NamedTuple):
    values: np.ndarray
    scale: float


def create_vectors(rows):
    vectors = allocate_vectors(len(rows))
    vectors["lanes"] = rows
    return vectors


def test_arithmetic_matches_numpy():
    @njit
    def compute_results(input_array, output_array):
        inputs, outputs = convert_to_spans((input_array, output_array))
        a, b = inputs[0], inputs[1]
        store_tuple(outputs, (2 - a / b, math.floor(a) * (a < b), min(a, b), select_value(~(a >= b), abs(a), 7)))
        return pack_mask(a > 0), find_first_lane(a > 0), find_maximum(a)

    a, b = np.arange(LANE_COUNT) * 1.5 - 2.25, np.where(np.arange(LANE_COUNT) == 3, np.nan, 4.0)
    outputs = allocate_vectors(4)
    assert compute_results(create_vectors([a, b]), outputs) == ((1 << LANE_COUNT) - 4, 2, a.max())
    expected = [2 - a / b, np.floor(a) * (a < b), np.fmin(a, b), np.where(a >= b, 7, np.abs(a))]
    np.testing.assert_array_equal(outputs["lanes"], expected)


def test_gathers_read_unaligned_words_and_own_lanes():
    @njit(fastmath=True)
    def gather_values(byte_array, input_array, output_array):
        data, inputs, outputs = convert_to_spans((byte_array, input_array, output_array))
        words = gather_words(data[3:], inputs[0] - 3)
        store_tuple(
            outputs, (unpack_bits(words, 8, 8) * 0.1, unpack_bits(words, 32, 32), gather_floats(inputs, inputs[1]))
        )

    data = np.random.default_rng(1).integers(0, 256, 8 * LANE_COUNT, np.uint8)
    offsets, indices = 5 * np.arange(LANE_COUNT), np.arange(LANE_COUNT) % 3
    rows, outputs = np.array([offsets, indices, -offsets]), allocate_vectors(3)
    gather_values(data, create_vectors(rows), outputs)
    integers = [int.from_bytes(data[offset + 4 : offset + 8].tobytes(), "little") for offset in offsets]
    expected = [data[offsets + 1] * 0.1, integers, rows[indices, np.arange(LANE_COUNT)]]
    np.testing.assert_array_equal(outputs["lanes"], expected)


def test_transposition_pads_with_zeros():
    @njit
    def transpose_rows(input_array, output_array):
        inputs, outputs = convert_to_spans((input_array, output_array))
        store_tuple(outputs, transpose_vectors((inputs[0], inputs[1], inputs[2], inputs[3], inputs[4])))

    rows, outputs = np.arange(LANE_COUNT**2).reshape(LANE_COUNT, -1), allocate_vectors(LANE_COUNT)
    rows[5:] = 0
    transpose_rows(create_vectors(rows), outputs)
    np.testing.assert_array_equal(outputs["lanes"], rows.T)


def test_descriptor_shares_its_arrays():
    @njit
    def scale_last_value(descriptor):
        table, column = load_descriptor(descriptor)
        table.values[len(table.values) - 1, column] *= table.scale

    values = np.ones((3, 5))
    scale_last_value(Descriptor((Table(values, 2.5), 4)))
    assert values[2, 4] == 2.5 and values.sum() == 16.5
