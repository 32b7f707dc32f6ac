"""The kernels that finish a result, against NumPy, Arrow and the general evaluator."""

import numpy as np
import pyarrow as pa
import pytest

from draftmark.sql.aggregation import Interval
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frame_types import convert_to_result
from draftmark.sql.evaluation.frames import Frame
from draftmark.sql.execution.cell_errors import compute_relative_errors
from draftmark.sql.execution.cell_kernels import pack_false_bits
from draftmark.sql.execution.scaled_cells import convert_scaled_floats, find_native_column
from draftmark.sql.expressions import Slot, SqlType, create_call


def draw_interval(seed, is_integer):
    """Return sliced arrays with equal bounds, missing bounds and every kind of NULL."""
    random, row_count = np.random.default_rng(seed), 203
    estimates = random.integers(-(10**9), 10**9, row_count) // 10 ** random.integers(0, 9, row_count)
    widths, kinds = random.integers(0, 3, row_count), random.integers(0, 12, row_count)
    masks = np.isin(kinds, (1, 2, 5)), np.isin(kinds, (1, 3, 5)), np.isin(kinds, (1, 3, 5, 6))
    parts = [(estimates + sign * widths) * (1 if is_integer else 0.1) for sign in (0, -1, 1)]
    arrays = [pa.array(part, mask=mask)[3:] for part, mask in zip(parts, masks, strict=True)]
    return Interval(*arrays, np.isin(kinds, (2, 3, 4, 5))[3:])


@pytest.mark.parametrize(
    "call",
    [
        create_call("unscale", (Slot(0, SqlType.WIDE_INTEGER),), SqlType.NUMERIC, 2),
        create_call("unscale", (Slot(0, SqlType.NUMERIC),), SqlType.NUMERIC, 3),
        create_call("cast", (Slot(0, SqlType.DOUBLE),), SqlType.REAL),
    ],
)
def test_rescaled_estimates_equal_those_of_the_evaluator(call):
    for seed in range(10):
        frame = Frame([draw_interval(seed, call.arguments[0].type is SqlType.WIDE_INTEGER)], 200)
        actual, expected = find_native_column(call, frame), evaluate_expression(call, frame)
        assert (actual.estimate, actual.low, actual.high) == (expected.estimate, expected.low, expected.high)
        assert actual.may_be_null.tolist() == expected.may_be_null.tolist()


@pytest.mark.parametrize("parts", [([5], [5], [5]), ([10**17 + 1], [10**17], [10**17 + 2])])
def test_exact_and_long_values_are_left_to_the_evaluator(parts):
    call = create_call("unscale", (Slot(0, SqlType.WIDE_INTEGER),), SqlType.NUMERIC, 2)
    assert find_native_column(call, Frame([Interval(*map(pa.array, parts))], 1)) is None


def test_decimals_equal_those_of_arrow():
    parts, result_type = (
        [pa.array([7.0, 0.07, -0.29, None, np.inf, -np.inf, -999999999.99, 0.0])[1:]],
        pa.decimal128(38, 2),
    )
    assert convert_scaled_floats(parts, result_type) == convert_to_result(parts, SqlType.NUMERIC, result_type)
    assert [convert_scaled_floats([pa.array([value])], result_type) for value in (0.125, 1e15)] == [None, None]


@pytest.mark.parametrize("data_type", [pa.int64(), pa.float64(), pa.decimal128(38, 0), pa.int32()])
def test_relative_errors_of_each_kind_of_cell(data_type):
    rows = [(9, 9, 9), (10, 8, 14), (0, 0, 0), (0, -1, 1), (None,) * 3, (None, 1, 2), (5, None, 9), (5, 5, 5)]
    arrays = [pa.array(part, data_type)[1:] for part in zip(*rows, strict=True)]
    interval, inf = Interval(*arrays, np.arange(7) == 6), np.inf
    assert compute_relative_errors(interval, False).tolist() == [0.3, 0, inf, 0, inf, inf, inf]
    assert compute_relative_errors(interval, False, 1).tolist() == [0.3, 0, 0, 0, inf, inf, inf]
    assert compute_relative_errors(interval, True, 5).tolist() == [inf, 0, inf, 0, inf, inf, inf]


def test_packed_bits_equal_those_of_numpy():
    for row_count in range(40):
        mask, bits = np.random.default_rng(row_count).random(row_count) < 0.5, np.zeros(-(-row_count // 8), np.uint8)
        pack_false_bits(mask, bits)
        assert bits.tolist() == np.packbits(~mask, bitorder="little").tolist()
