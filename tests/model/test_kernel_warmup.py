"""The warm-up must reach every signature, or a request would wait seconds for the compiler."""

import subprocess
import sys
from pathlib import Path

_SCRIPT = """
import itertools
import numpy as np
from numba.core.dispatcher import Dispatcher
from tests.model.model_helpers import SCHEMA, generate_rows, sample_model, train_model
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.warmup import compile_kernels
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TimeFieldKey

def refuse_compilation(kernel, *arguments):
    raise AssertionError(f"{kernel} needs the new signature {[kernel.typeof_pyval(each) for each in arguments]}")

compile_kernels()
Dispatcher._compile_for_args = refuse_compilation
all_rows = generate_rows(1, 3000)
column_sets = (all_rows.column_names, ["weight"], ["status"], ["ts", "lane"])
for names, group_count, has_time, row_count in itertools.product(column_sets, range(4), (True, False), (1, 3000)):
    group_columns = tuple(name for name in ("lane", "depot", "pieces")[:group_count] if name in names)
    columns = tuple(map(SCHEMA.get_column, names))
    time_column = "ts" if has_time and "ts" in names else None
    schema = TableSchema("t", columns, time_column=time_column, group_columns=group_columns)
    rows = all_rows.select(names).slice(0, row_count)
    models = [train_model(schema, rows, 2), sample_model(schema, rows, 0.3), sample_model(schema, rows, 1.0)]
    model_set = ModelSet(schema, [*models, open_model(merge_deltas(schema, [build_delta(schema, [], 0.5, 0)]))])
    measures = (Measure("sum", "weight"), Measure("avg", "weight")) if "weight" in names else (Measure("count", None),)
    predicates = (And(()), RangeCondition("weight", ((50.0, None),))) if "weight" in names else (And(()),)
    key_lists = [(), group_columns[:1], group_columns, group_columns[1:], [name for name in names if name == "status"]]
    for predicate, key_names in itertools.product(predicates, key_lists):
        model_set.estimate_groups(Aggregation(predicate, tuple(map(ColumnKey, key_names)), measures), 0.95)
    if time_column and "weight" in names:
        predicate = And((predicates[1], RangeCondition("pieces", ((2, None),))))
        model_set.estimate_groups(Aggregation(predicate, (TimeFieldKey("ts", "hour"),), measures), 0.95)
        model_set.estimate_groups(Aggregation(predicate, (), (Measure("count", None),)), 0.95)
"""


def test_no_schema_compiles_a_kernel_after_the_warmup():
    result = subprocess.run(
        [sys.executable, "-c", _SCRIPT], cwd=Path(__file__).parents[2], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr[-3000:]
