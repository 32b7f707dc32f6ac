"""Outliers: the few rows of a window that are kept as exact points instead of entering its mixture.

One sentinel or mistyped value would otherwise dominate the sums and variances of its keys, and widen every filtered
sum of its column.
"""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from draftmark.model.training.row_encoding import read_numbers
from draftmark.model.training.summaries import Summary

# An outlier's magnitude exceeds a ratio times the quantile that leaves out a share of the nonzero values. The second
# rule finds frequent sentinels.
_RATIOS_AND_TAIL_SHARES = ((100.0, 0.001), (1e5, 0.025))
_MIN_TAIL_SAMPLE_SIZE = 8
_MAX_TAIL_VALUE_COUNT = 10_000_000  # Over all columns of the rows in one column's tail.
_MAX_OUTLIER_SHARE = 0.25  # Of the rows, if every column had a full tail of outliers.


def choose_outlier_limits(summary: Summary) -> dict[str, float]:
    """Return the largest magnitude that the mixture accepts in each measure. It is 0 if nearly all values are."""
    limits = {}
    measures = {
        name: array
        for name, array in summary.sample_columns.items()
        if name not in summary.categories and not pa.types.is_timestamp(array.type)
    }
    max_row_share = _MAX_TAIL_VALUE_COUNT / len(summary.sample_columns) / summary.row_count
    for name, array in measures.items():
        magnitudes = np.sort(np.abs(read_numbers(array)[0].astype(np.float64)))
        nonzero_count = np.count_nonzero(magnitudes)
        max_tail_size = len(array) * min(max_row_share, _MAX_OUTLIER_SHARE / len(measures))
        limits[name] = min(
            ratio * float(magnitudes[-1 - int(min(max(share * nonzero_count, _MIN_TAIL_SAMPLE_SIZE), max_tail_size))])
            for ratio, share in _RATIOS_AND_TAIL_SHARES
        )
    return limits


def find_outliers(rows: pa.RecordBatch | pa.Table, limits: dict[str, float]) -> np.ndarray:
    """Return the mask of the `rows` that exceed `limits`."""
    is_outlier = np.zeros(len(rows), np.bool_)
    for name, limit in limits.items():
        values = (rows[name].fill_null(0) if rows[name].null_count else rows[name]).to_numpy()
        if max(float(values.max(initial=0)), -float(values.min(initial=0))) > limit:
            is_outlier |= np.abs(values.astype(np.float64)) > limit
    return is_outlier


def remove_outliers(
    chunks: Iterable[pa.Table], limits: dict[str, float], removed: list[pa.Table]
) -> Iterator[pa.Table]:
    """Yield `chunks` without the rows that exceed `limits`, and append those to `removed`."""
    for chunk in chunks:
        if (is_outlier := find_outliers(chunk, limits)).any():
            # Decoding releases the chunk's dictionaries, which can be as large as the chunk.
            fields = [field.with_type(getattr(field.type, "value_type", field.type)) for field in chunk.schema]
            removed.append(chunk.filter(is_outlier).cast(pa.schema(fields)))
            chunk = chunk.filter(~is_outlier)
        yield chunk
