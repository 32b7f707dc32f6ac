"""The target for the errors of a result, and its numbers as floats."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.sql.arrays import convert_to_numpy, get_null_mask

NATIVE_NUMBER_TYPES = (pa.float64(), pa.int64())


class ErrorTarget(NamedTuple):
    """A cell may meet either. With `is_visible_only`, `max_error` is of the largest magnitude in its column."""

    max_error: float
    max_absolute_error: float = 0.0
    is_visible_only: bool = False


def is_number_type(data_type: pa.DataType) -> bool:
    return pa.types.is_floating(data_type) or pa.types.is_integer(data_type) or pa.types.is_decimal(data_type)


def convert_to_floats(values: pa.Array) -> np.ndarray:
    """Return numbers or timestamps as float64, with NaN for NULL. Values of another type are all NaN."""
    if values.type not in NATIVE_NUMBER_TYPES and not pa.types.is_timestamp(values.type):
        if not is_number_type(values.type):
            return np.full(len(values), np.nan)
        values = values.cast(pa.float64())
    numbers = convert_to_numpy(values).astype(np.float64, copy=False)
    return np.where(get_null_mask(values), np.nan, numbers) if values.null_count else numbers
