"""The columns by which rollups divide rows: those with few values, and time buckets."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.training.categories import encode_category
from draftmark.model.training.row_encoding import read_numbers

MAX_DIMENSION_SIZE = 64
MAX_BUCKET_COUNT = 400

_HOUR_US = 3_600_000_000
_MAX_HOURLY_BUCKET_COUNT = 49


def choose_bucket_width(first_us: int, last_us: int, max_count: int) -> int:
    """Return an hour, or a power of two of days, so that each width is a multiple of the smaller ones."""
    if last_us // _HOUR_US - first_us // _HOUR_US < min(max_count, _MAX_HOURLY_BUCKET_COUNT):
        return _HOUR_US
    width_us = 24 * _HOUR_US
    while (last_us - first_us) // width_us >= max_count:
        width_us *= 2
    return width_us


def list_bucket_starts(times: np.ndarray, max_count: int = MAX_BUCKET_COUNT) -> pa.Array:
    """Return the time dimension of the sampled `times`. Its first and last buckets are open-ended."""
    first_us, last_us = map(int, np.quantile(times, [0.0005, 0.9995], method="nearest") if len(times) else (0, 0))
    width_us = choose_bucket_width(first_us, last_us, max_count)
    return pa.array(np.arange(first_us // width_us, last_us // width_us + 1) * width_us, pa.timestamp("us"))


def encode_dimension(array: pa.Array, values: pa.Array) -> np.ndarray:
    """Return the index in `values` of each item of `array`, or -1."""
    if pa.types.is_timestamp(values.type):
        starts = read_numbers(values)[0]
        width_us = starts[1] - starts[0] if len(starts) > 1 else 1
        return ((read_numbers(array)[0] - starts[0]) // width_us).clip(0, len(starts) - 1)
    if pa.types.is_dictionary(array.type):
        return encode_category(array, values)
    return pc.index_in(array, values).fill_null(-1).to_numpy()
