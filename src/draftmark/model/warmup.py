"""Compilation of every model kernel ahead of the first request."""

import numpy as np
import pyarrow as pa

from draftmark.column_types import ColumnType
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.window_training import train_window
from draftmark.schema import Column, TableSchema
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition, TopGroups


def compile_kernels() -> None:
    """Compile each kernel, or load it from numba's cache, by fitting and querying a small table."""
    column_types = {
        "time": ColumnType.TIMESTAMP,
        "a": ColumnType.BIGINT,
        "b": ColumnType.BIGINT,
        "x": ColumnType.DOUBLE,
        "label": ColumnType.TEXT,
    }
    columns = tuple(Column(name, column_type) for name, column_type in column_types.items())
    schema = TableSchema("warmup", columns, time_column="time", group_columns=("a", "b"))
    numbers = np.arange(256)
    arrays = [numbers, numbers % 8, numbers % 3, numbers / 7, (numbers % 5).astype(str)]
    chunks = [pa.table(arrays, names=list(column_types)).cast(schema.to_arrow())]
    deltas = [merge_deltas(schema, [build_delta(schema, chunks, sample_rate, 0)]) for sample_rate in (0.5, 1.0)]
    model_set = ModelSet(schema, [open_model(model) for model in (train_window(schema, [chunks]), *deltas)])
    measures = (Measure("sum", "x"), Measure("avg", "x"))
    for group_keys in ((), (ColumnKey("a"),), (ColumnKey("a"), ColumnKey("b"))):
        aggregation = Aggregation(RangeCondition("x", ((1.0, None),)), group_keys, measures, TopGroups(0, 1))
        model_set.estimate_groups(aggregation, 0.95)
