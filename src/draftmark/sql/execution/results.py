"""Builds the result table of a query from the frame of its outermost stage."""

from dataclasses import dataclass
from itertools import chain

import numpy as np
import pyarrow as pa

from draftmark.sql.evaluation.frame_types import convert_to_result
from draftmark.sql.evaluation.frames import Frame
from draftmark.sql.execution.cell_kernels import pack_false_bits
from draftmark.sql.execution.result_cells import convert_interval
from draftmark.sql.planning.plan import MAY_BE_EMPTY_FIELD, SelectPlan

_FLAG_TYPE = MAY_BE_EMPTY_FIELD.type
_DECIMAL_TYPES = (pa.Decimal128Array, pa.Decimal256Array)


@dataclass(slots=True)
class SelectResult:
    """`max_relative_error` is the largest relative error of a cell in `table`, or of a selection in any stage."""

    table: pa.Table
    max_relative_error: float
    selection_error: float  # The same for the selections alone.
    group_ids: list[str] | None
    # By the index of a _low column: the numbers that the intervals decide, and that have width only for lack of proof.
    decided_masks: dict[int, np.ndarray]


def convert_outputs(plan: SelectPlan, frame: Frame) -> list[list[pa.Array]]:
    """Return the result's columns for each output."""
    return [
        convert_interval(column, sql_type, result_type, is_sum)
        if has_bounds
        else convert_to_result([column.estimate], sql_type, result_type)
        for column, (sql_type, result_type, has_bounds, is_sum) in zip(frame.columns, plan.output_formats, strict=True)
    ]


def build_table(
    plan: SelectPlan, outputs: list[list[pa.Array]], has_rows: np.ndarray | None, row_count: int
) -> pa.Table:
    arrays, schema = list(chain.from_iterable(outputs)), plan.result_schema
    if plan.stage.is_grouped:
        bits = np.zeros((row_count + 7) // 8, np.uint8)
        if has_rows is not None:
            assert len(has_rows) == row_count
            pack_false_bits(np.ascontiguousarray(has_rows), bits)
        arrays.append(pa.Array.from_buffers(_FLAG_TYPE, row_count, [None, pa.py_buffer(bits)]))
    for cells, output_format in zip(outputs, plan.output_formats, strict=True):
        if type(cells[0]) in _DECIMAL_TYPES and cells[0].type != output_format.result_type:
            schema = pa.schema([field.with_type(values.type) for field, values in zip(schema, arrays, strict=True)])
            break
    return pa.Table.from_arrays(arrays, schema=schema)
