"""The columns of a result. They have no mask of possible NULLs, so their bounds must not suggest a certain value."""

from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import get_null_mask
from draftmark.sql.evaluation.frame_types import convert_to_result
from draftmark.sql.execution.cell_errors import is_native_interval, locate_interval
from draftmark.sql.execution.cell_kernels import has_misleading_cell
from draftmark.sql.execution.precision import is_number_type
from draftmark.sql.execution.scaled_cells import convert_scaled_floats
from draftmark.sql.expressions import SqlType


def get_type_limits(data_type: pa.DataType) -> tuple[Any, Any]:
    if pa.types.is_floating(data_type):
        return -np.inf, np.inf
    if pa.types.is_decimal(data_type):
        digits = f"{'9' * data_type.precision}e{-data_type.scale}"
        return Decimal(f"-{digits}"), Decimal(digits)
    return -(2 ** (data_type.bit_width - 1)), 2 ** (data_type.bit_width - 1) - 1


def convert_interval(interval: Interval, sql_type: SqlType, result_type: pa.DataType, is_sum: bool) -> list[pa.Array]:
    """Return the estimate and its bounds.

    Zero width reads as exact, so a value that may be NULL instead loses such bounds, unless it `is_sum`. Three NULLs
    read as a certain NULL, so an unbounded value without an estimate gets the limits of its type.
    """
    parts = [interval.estimate, interval.low, interval.high]
    cells = convert_scaled_floats(parts, result_type) if type(result_type) is pa.Decimal128Type else None
    cells = cells or convert_to_result(parts, sql_type, result_type)
    if interval.may_be_null is None:
        return cells
    estimate, *bounds = cells
    converted = Interval(estimate, bounds[0], bounds[1], interval.may_be_null)
    if not (
        has_misleading_cell(*locate_interval(converted), is_sum)
        if is_native_interval(converted)
        else interval.may_be_null.any()
    ):
        return cells
    is_null = get_null_mask(estimate)
    is_unknown = interval.may_be_null & is_null & np.logical_and(*map(get_null_mask, bounds))
    if is_unknown.any() and is_number_type(estimate.type):
        limits = pa.array(get_type_limits(estimate.type), estimate.type)
        bounds = [pc.if_else(is_unknown, limit, bound) for limit, bound in zip(limits, bounds, strict=True)]
    if not is_sum:
        is_misleading = pc.and_(interval.may_be_null & ~is_null, pc.equal(*bounds).fill_null(False))
        bounds = [pc.if_else(is_misleading, None, bound) for bound in bounds]
    return [estimate, *bounds]
