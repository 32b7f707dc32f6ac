"""A formula gives the same results in the lanes of a vector as for numbers."""

import math

import numba
import numpy as np
import pytest

from draftmark.model.simd.lanes import LANE_COUNT, compile_inline
from draftmark.model.simd.reductions import sum_float16
from draftmark.model.simd.rows import transpose_matrix
from draftmark.model.simd.vector_memory import load_records, store_vector
from draftmark.model.simd.vectors import allocate_vectors, read_lane, select_values, write_lane


@compile_inline
def evaluate_formula(values, results):
    total = 0.0
    for index in range(len(values)):
        total += max(values[index], 0.1, values[0]) ** 2 * (index > 0) - 2 / min(1, abs(values[index]))
        results[index] = select_values(values[index] >= 0.3, math.sqrt(abs(total)), 1 if index else total)
        results[index] *= 1 + (values[index] < 0) + (values[index] == values[0])


@numba.njit
def evaluate_both_ways(values, expected, actual):
    inputs, outputs = allocate_vectors(values[0]), allocate_vectors(values[0])
    for lane in range(LANE_COUNT):
        evaluate_formula(values[lane], expected[lane])
        write_lane(values[lane], lane, inputs)
    evaluate_formula(inputs, outputs)
    for lane in range(LANE_COUNT):
        read_lane(outputs, lane, actual[lane])


def test_lanes_equal_numbers():
    values = np.random.default_rng(1).normal(size=(LANE_COUNT, 5))
    expected, actual = np.empty((2, *values.shape))
    evaluate_both_ways(values, expected, actual)
    assert actual == pytest.approx(expected, rel=1e-12)


@numba.njit
def swap_fields(records):
    vectors = allocate_vectors(records[:1])
    for lane in range(LANE_COUNT):
        write_lane(records[lane : lane + 1], lane, vectors)
    item = vectors[0]
    item.single, item.pair[1] = item.pair[1], item.single
    for lane in range(LANE_COUNT):
        read_lane(vectors, lane, records[lane : lane + 1])


def test_records_of_vectors_keep_their_fields():
    values = np.arange(3.0 * LANE_COUNT).reshape(-1, 3)
    records = values.copy().view([("pair", "f8", 2), ("single", "f8")]).ravel()
    swap_fields(records)
    assert np.array_equal(records.view(np.float64).reshape(-1, 3), values[:, [0, 2, 1]])


def test_float16_sums_read_only_their_range():
    values, sum_range = (
        np.arange(70, dtype=np.float16),
        numba.njit(lambda bits, first, stop: sum_float16(bits, first, stop)),
    )
    for first, stop in [(0, 0), (3, 4), (5, 21), (1, 18), (0, 70), (69, 70)]:
        assert sum_range(values.view(np.uint16), first, stop) == sum(range(first, stop))


@numba.njit
def subtract_fields(records, differences):
    for first in range(0, len(records), LANE_COUNT):
        item = load_records(records, first)
        store_vector(item.fields[6] - item.fields[1], differences, first)


@pytest.mark.parametrize("record_count", [1, 8, 21])
def test_loaded_records_keep_their_order_and_stores_stay_in_bounds(record_count):
    values, differences = np.random.default_rng(2).random((record_count, 8)), np.zeros(record_count + LANE_COUNT)
    subtract_fields(values.view([("fields", "f8", 8)]).ravel(), differences[:record_count])
    assert np.array_equal(differences, [*(values[:, 6] - values[:, 1]), *[0] * LANE_COUNT])


def test_matrices_of_any_width_are_transposed():
    transpose = numba.njit(lambda source, target: transpose_matrix(source, target))
    for shape in [(4, 1), (4, 35), (8, 16), (16, 47), (64, 33)]:
        source, target = np.random.default_rng(3).random(shape, np.float32), np.empty(shape[::-1], np.float32)
        transpose(source, target)
        assert np.array_equal(target, source.T)
