"""The warm-up must reach every signature, or a request would wait seconds for the compiler."""

import subprocess
import sys
from pathlib import Path

_SCRIPT = """
import itertools
from numba.core.dispatcher import Dispatcher
from tests.model.model_helpers import SCHEMA, generate_rows
from tests.model.model_sets import STATE_NAMES, build_model_set, sample_model
from draftmark.cluster.kernels import compile_all_kernels
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.catalog.schema import TableSchema
from draftmark.sql.aggregation import *

def refuse_compilation(kernel, *arguments):
    raise AssertionError(f"{kernel} needs the new signature {[kernel.typeof_pyval(each) for each in arguments]}")

all_rows = generate_rows(1, 12_000)
compile_all_kernels()
Dispatcher._compile_for_args = refuse_compilation
column_sets, states = (all_rows.column_names, ["weight"], ["status"], ["ts", "lane"]), itertools.cycle(STATE_NAMES[:3])
for names, group_count, has_time, row_count in itertools.product(column_sets, range(4), (True, False), (10, 12_000)):
    group_columns = tuple(name for name in ("lane", "depot", "pieces")[:group_count] if name in names)
    columns = tuple(map(SCHEMA.get_column, names))
    time_column = "ts" if has_time and "ts" in names else None
    schema = TableSchema("t", columns, time_column=time_column, group_columns=group_columns)
    rows = all_rows.select(names).slice(0, row_count)
    models = [*build_model_set(schema, rows, next(states)).models, sample_model(schema, rows, 0.3)]
    model_set = ModelSet(schema, unpack_arrays(bytearray(pack_arrays(models)), list[StoredSynopsis], True)[0])
    functions = ("sum", "avg", "max", "percentile", "stddev") if "weight" in names else ()
    measures = (Measure("count"), *(Measure(function, "weight") for function in functions))
    predicates = (And(()), RangeCondition("weight", ((50.0, None),))) if "weight" in names else (And(()),)
    key_lists = [(), group_columns[:1], group_columns, group_columns[1:], [name for name in names if name == "status"]]
    for predicate, key_names in itertools.product(predicates, key_lists):
        keys = tuple(map(ColumnKey, key_names))
        model_set.estimate_groups(Aggregation(predicate, keys, measures), 0.95)
        model_set.estimate_groups(Aggregation(predicate, keys, measures[:1]), 0.95, effort=Effort(1, 50_000, 100, 0))
        model_set.estimate_groups(Aggregation(predicate, keys, measures[:2], TopGroups(0, 2) if keys else None), 0.95)
    if time_column and "weight" in names:
        conditions = predicates[1], RangeCondition("pieces", ((2, None),))
        for predicate in (And(conditions), Or(conditions)):
            model_set.estimate_groups(Aggregation(predicate, (TimeFieldKey("ts", "hour"),), measures), 0.95)
            model_set.estimate_groups(Aggregation(predicate, (NumericBucketKey("weight", 1),), measures[:2]), 0.95)
"""


def test_no_schema_compiles_a_kernel_after_the_warmup():
    result = subprocess.run(
        [sys.executable, "-c", _SCRIPT], cwd=Path(__file__).parents[2], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr[-3000:]
