"""The kernels replace divisions by multiplications, and compare doubles by their bits."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.packing.block_kernels import DECIMAL_SCALES, unscale_doubles
from draftmark.packing.packed_rows import NO_CELL_CODES
from draftmark.packing.segment_kernels import MAX_CELL_SPAN, encode_cells
from draftmark.scan.kernels import view_read_only
from draftmark.sql.aggregation import RangeCondition
from draftmark.storage.segment_writer import write_segment


@pytest.mark.parametrize("scale", DECIMAL_SCALES)
def test_unscaled_doubles_have_the_bits_of_a_division(scale):
    generator = np.random.default_rng(scale)
    drawn = generator.integers(-(2**53), 2**53, 2_000_000) >> generator.integers(0, 53, 2_000_000)
    values = np.concatenate([np.arange(-100_000, 100_000), 2**53 - np.arange(100_000), drawn])
    expected = (values / scale).view(np.int64)
    unscale_doubles(values, scale)
    assert np.array_equal(values, expected)


@pytest.mark.parametrize("step", [3, 49, 999_983, 60_000_000, 3_600_000_000, 604_800_000_000, 2**49 + 1])
def test_cells_are_exact_at_their_edges(step):
    cell_count, origin = min(MAX_CELL_SPAN // step, 2**31 - 1), -(10**15)
    cells = np.append(np.random.default_rng(1).integers(1, cell_count + 1, 100_000), cell_count)
    distances = np.concatenate([cells * step - 1, cells * step])
    codes = np.empty(len(distances), np.int32)
    encode_cells(view_read_only(origin + distances), origin, step, NO_CELL_CODES, codes)
    assert np.array_equal(codes, distances // step)


def test_ranges_of_unscaled_doubles_hold_on_both_sides_of_zero(tmp_path):
    bounds = [-1.7e308, -1 / 3, -5e-324, -0.0, 0.0, 5e-324, 1 / 3, 1.7e308]
    values = np.array(bounds * 10)
    schema = TableSchema("t", (Column("value", ColumnType.DOUBLE),))
    segment = write_segment(tmp_path, schema, lambda _: pa.array(values), np.ones(len(values), int))
    for low, high in itertools.product([None, *bounds], repeat=2):
        expected = values[(values >= (-np.inf if low is None else low)) & (values < (np.inf if high is None else high))]
        chunks = segment.read_rows(schema, 0, 1, ["value"], RangeCondition("value", ((low, high),)), [])
        assert [value for chunk in chunks for value in chunk["value"].to_pylist()] == expected.tolist(), (low, high)
