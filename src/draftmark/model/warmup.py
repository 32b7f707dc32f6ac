"""Compilation of every model kernel ahead of the first request."""

import numpy as np
import pyarrow as pa

from draftmark.column_types import ColumnType
from draftmark.model.cells.assumed_keys import add_assumed_groups
from draftmark.model.cells.auxiliary import add_blended_cells, move_to_front
from draftmark.model.cells.constants import DEFAULT_CONSTANTS, pack_constants
from draftmark.model.cells.filters import create_conditions
from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.query.conjunctions import ALL_TIME
from draftmark.model.query.group_ids import add_digits
from draftmark.model.query.point_kernel import subtract_from_strata
from draftmark.model.query.sampled_rows import RowSelection, sum_bin_biases
from draftmark.model.training.window_training import train_window
from draftmark.model.window_model import open_window_model
from draftmark.schema import Column, TableSchema
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    NumericBucketKey,
    RangeCondition,
    TextCondition,
    TimeFieldKey,
    TopGroups,
)


def compile_kernels() -> None:
    """Compile each kernel, or load it from numba's cache, by fitting and querying a small table."""
    column_types = {
        "time": ColumnType.TIMESTAMP,
        "a": ColumnType.BIGINT,
        "b": ColumnType.BIGINT,
        "x": ColumnType.DOUBLE,
        "y_id": ColumnType.BIGINT,
        "label": ColumnType.TEXT,
    }
    columns = tuple(Column(name, column_type) for name, column_type in column_types.items())
    schema = TableSchema("warmup", columns, time_column="time", group_columns=("a", "b"))
    numbers = np.arange(256)
    arrays = [numbers * 1_000_000, numbers % 8, numbers % 3, numbers / 7, numbers % 11, (numbers % 5).astype(str)]
    chunks = [pa.table(arrays, names=list(column_types)).cast(schema.to_arrow())]
    deltas = [merge_deltas(schema, [build_delta(schema, chunks, sample_rate, 0)]) for sample_rate in (0.5, 1.0)]
    window = open_window_model(train_window(schema, [chunks]))
    model_set = ModelSet(schema, [window, *map(open_model, deltas)])
    measures = Measure("sum", "x"), Measure("count", None, RangeCondition("x", ((0.0, 1e-9),)))
    filters = (
        RangeCondition("x", ((1.1, None),)),
        TextCondition("label", "in", ("1", "2")),
        RangeCondition("y_id", ((3, None),)),
    )
    predicates = (
        And(),
        filters[0],
        And((filters[0], filters[2])),
        And((*filters, RangeCondition("time", ((9_000_000, None),)))),
        RangeCondition("a", ((1, 2),)),
    )
    column_keys = (), (ColumnKey("a"),), (ColumnKey("a"), ColumnKey("b"))
    for group_keys in (*column_keys, (NumericBucketKey("x", 0.03),), (TimeFieldKey("time", "minute"),)):
        for predicate in predicates:
            model_set.estimate_groups(Aggregation(predicate, group_keys, measures, TopGroups(0, 1)), 0.95)
    _compile_code_types()
    cells = np.zeros((0, 0), GROUP)
    # Only large cells need the next two.
    add_blended_cells(cells, cells, False, pack_constants(DEFAULT_CONSTANTS), np.zeros(0, np.int32), cells)
    move_to_front(create_conditions(dict.fromkeys((0, 1), np.ones(1, np.float32))), 1)
    add_assumed_groups(cells.reshape(-1), 1.0, (0.0, 0.0), (0.0, 0.0), cells.reshape(-1))  # Only for small keys.
    selection = RowSelection(
        np.zeros((0, 2), np.uint64), create_conditions({}), np.zeros((0, 2), np.int64), ALL_TIME.groups
    )
    sum_bin_biases(window.packed_mixture, selection, ScaledMeasure())
    subtract_from_strata(np.zeros((0, 0)), np.zeros((0, 0)))  # Only large deltas need it.
    # The parallel compilation skips kernels, and so fails at this query, which needs their results.
    model_set.estimate_groups(Aggregation(filters[0], (), (Measure("percentile", "x"), Measure("max", "x"))), 0.95)


def _compile_code_types() -> None:
    """Models store codes in the smallest type that holds them."""
    for dtype in (np.uint8, np.uint16, np.uint32, np.int32):
        codes = np.frombuffer(b"", dtype)
        for indices in (np.zeros(0, np.int64), np.zeros(0, np.uint32)):
            add_digits(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.int32), codes, indices)
