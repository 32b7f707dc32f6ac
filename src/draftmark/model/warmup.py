"""Compilation of the kernels that lay out and query synopses, ahead of the first request."""

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_synopsis, encode_synopsis
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.coarsening import coarsen_grids, thin_sample
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import fit_table
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    NumericBucketKey,
    Or,
    RangeCondition,
    RowExpression,
    TextCondition,
    TimeFieldKey,
    TopGroups,
)

_ROW_COUNT = 4096
_SAMPLE_LEVEL = 8


def _create_model_set() -> ModelSet:
    """The numeric columns have codes of every width. Two synopses reach the kernels that add scattered rows."""
    numbers = np.arange(_ROW_COUNT)
    columns = {
        "time": (ColumnType.TIMESTAMP, numbers * 1_000_000),
        "a": (ColumnType.BIGINT, numbers % 8),
        "b": (ColumnType.BIGINT, numbers % 3),
        "x": (ColumnType.DOUBLE, numbers * 37 % 1001 / 7),
        "y": (ColumnType.BIGINT, numbers % 11),
        "z": (ColumnType.BIGINT, numbers % 997),
        "z_id": (ColumnType.BIGINT, numbers * 1000),
        "label": (ColumnType.TEXT, (numbers % 5).astype(str)),
    }
    schema = TableSchema(
        "warmup",
        tuple(Column(name, column_type) for name, (column_type, _) in columns.items()),
        time_column="time",
        group_columns=("a", "b"),
    )
    rows = pa.table({name: values for name, (_, values) in columns.items()}).cast(schema.to_arrow())
    synopsis = decode_synopsis(encode_synopsis(fit_table(schema, [lambda: [rows]], _ROW_COUNT, 0), LOSSLESS, 0))
    stored = StoredSynopsis(thin_sample(coarsen_grids(synopsis, _ROW_COUNT, FittingSettings()), _SAMPLE_LEVEL))
    return ModelSet(schema, [unpack_arrays(bytearray(pack_arrays(stored)), StoredSynopsis, is_writable=True)[0]] * 2)


def compile_model_kernels() -> None:
    """Compile each kernel, or load it from numba's cache, by fitting and querying a small table."""
    model_set, above = _create_model_set(), RangeCondition("x", ((1.1, None),))
    filters = above, TextCondition("label", "in", ("1", "2")), RangeCondition("time", ((9_000_000, None),))
    sums = Measure("count"), Measure("sum", "x"), Measure("avg", "y")
    others = Measure("percentile", "x"), Measure("max", "z"), Measure("stddev", "x"), Measure("sum", "a")
    expression = Measure("sum", expression=RowExpression("column", "double precision", "x"))
    aggregations = [
        *(Aggregation(And(filters), keys, sums) for keys in ((), (ColumnKey("a"),), (TimeFieldKey("time", "minute"),))),
        Aggregation(And(), (ColumnKey("a"), ColumnKey("b")), sums, TopGroups(0, 1), needs_limits=True),
        Aggregation(above, (NumericBucketKey("z", 1),), sums, TopGroups(0, 1)),
        Aggregation(Or((above, RangeCondition("y", ((3, None),)))), (ColumnKey("a"),), (*others, expression)),
    ]
    for aggregation in aggregations:
        model_set.estimate_groups(aggregation, 0.95)
    model_set.estimate_groups(aggregations[1], 0.95, effort=Effort(sampled_row_budget=1.0))  # It outlines the cells.
