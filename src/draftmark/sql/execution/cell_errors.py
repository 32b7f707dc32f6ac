"""The relative error of each cell, which is compared with max_error."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import Interval
from draftmark.sql.evaluation.frames import is_exact_interval
from draftmark.sql.execution.cell_kernels import (
    NATIVE_TYPE_IDS,
    NO_MASK,
    IntervalBuffers,
    locate_numbers,
    raise_relative_errors,
)
from draftmark.sql.execution.precision import is_number_type


def is_native_interval(interval: Interval) -> bool:
    """Return whether the kernels can read `interval` as it is."""
    return NATIVE_TYPE_IDS.issuperset((interval.estimate.type.id, interval.low.type.id, interval.high.type.id))


def locate_interval(interval: Interval) -> tuple[IntervalBuffers, np.ndarray]:
    """Return the kernels' arguments for a native `interval`, which the caller must keep alive."""
    cells = locate_numbers(interval.estimate), locate_numbers(interval.low), locate_numbers(interval.high)
    return cells, NO_MASK if interval.may_be_null is None else interval.may_be_null


def convert_to_native(interval: Interval, requires_exact: bool) -> Interval:
    """Keep the NULLs and widths. With `requires_exact`, and for values other than numbers, any width is infinite."""
    if not requires_exact and is_native_interval(interval):
        return interval
    parts = [interval.estimate, interval.low, interval.high]
    if requires_exact or not is_number_type(interval.low.type):
        widths = pc.if_else(pc.equal(interval.low, interval.high).fill_null(False), 0.0, np.inf)
        parts = [
            pc.if_else(part.is_valid(), value, None) for part, value in zip(parts, (0.0, 0.0, widths), strict=True)
        ]
    estimate, low, high = (part.cast(pa.float64(), safe=False) for part in parts)
    return Interval(estimate, low, high, interval.may_be_null)


def raise_row_errors(interval: Interval, requires_exact: bool, max_absolute_error: float, errors: np.ndarray) -> float:
    """Raise `errors` to each half-width relative to its estimate, unless that is at most `max_absolute_error`.

    The error is infinite if the value may or may not be NULL. Return the largest of `errors`.
    """
    assert len(errors) == len(interval.estimate) >= (0 if interval.may_be_null is None else len(interval.may_be_null))
    native = convert_to_native(interval, requires_exact)
    return raise_relative_errors(*locate_interval(native), float(max_absolute_error), errors)


def compute_relative_errors(interval: Interval, requires_exact: bool, max_absolute_error: float = 0.0) -> np.ndarray:
    errors = np.zeros(len(interval.estimate))
    if not is_exact_interval(interval):
        raise_row_errors(interval, requires_exact, max_absolute_error, errors)
    return errors
