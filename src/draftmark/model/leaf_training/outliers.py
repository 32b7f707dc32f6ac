"""Outliers: the few rows of a window that are kept as exact points instead of entering its leaves.

One sentinel or mistyped value would otherwise dominate the totals and variances of its keys, and widen every
filtered sum of its column.
"""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.columns import NULL_VALUE
from draftmark.model.keys import KeySet, merge_key_sets
from draftmark.model.leaf_training.sketch import Sketch, get_numeric_indices
from draftmark.model.point_model import PointModel
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

# An outlier's magnitude exceeds _OUTLIER_RATIO times the quantile that leaves out _TAIL_SHARE of the non-zero values,
# or _MIN_TAIL_QUANTILES of the sketch's. That share therefore also bounds the number of points per column, so it is
# lowered in a window for which it exceeds _MAX_TAIL_ROW_COUNT.
_OUTLIER_RATIO = 100.0
_TAIL_SHARE = 0.001
_MIN_TAIL_QUANTILES = 8
_MAX_TAIL_ROW_COUNT = 1_000_000
_MIN_QUANTILE_COUNT = 200


def choose_outlier_limits(schema: TableSchema, sketch: Sketch) -> dict[str, float]:
    """Return the largest magnitude that leaves accept, for each column that has outliers."""
    limits = {}
    for position, index in enumerate(get_numeric_indices(schema)):
        summary = sketch.summaries[index]
        values = sketch.quantiles[: sketch.quantile_starts[1], position]
        magnitudes = np.sort(np.abs(values[(values > NULL_VALUE) & (values != 0)]))
        is_measure = summary.type is not StorageType.TIMESTAMP and summary.name not in schema.group_columns
        if is_measure and len(magnitudes) >= _MIN_QUANTILE_COUNT:
            tail_count = max(_MIN_TAIL_QUANTILES, int(_TAIL_SHARE * len(magnitudes)))
            tail_count = min(tail_count, _MAX_TAIL_ROW_COUNT * len(values) // int(sketch.row_counts[0]))
            limit = _OUTLIER_RATIO * float(magnitudes[-1 - tail_count])
            if max(summary.maximum, -summary.minimum) > limit:
                limits[summary.name] = limit
    return limits


def clip_sketch(schema: TableSchema, sketch: Sketch, limits: dict[str, float]) -> Sketch:
    """Return `sketch` with its value ranges and quantiles cut to `limits`. Its counts still include the outliers."""
    if not limits:
        return sketch
    summaries = list(sketch.summaries)
    extremes, quantiles = sketch.extremes.copy(), sketch.quantiles.copy()
    for position, index in enumerate(get_numeric_indices(schema)):
        if (limit := limits.get(summaries[index].name)) is not None:
            minimum, maximum = max(summaries[index].minimum, -limit), min(summaries[index].maximum, limit)
            summaries[index] = msgspec.structs.replace(summaries[index], minimum=minimum, maximum=maximum)
            for values in (extremes[:, :, position], quantiles[:, position]):
                np.clip(values, -limit, limit, out=values, where=np.isfinite(values))
    return replace(sketch, summaries=summaries, extremes=extremes, quantiles=quantiles)


def remove_outliers(
    chunks: Iterable[pa.Table], limits: dict[str, float], removed: list[pa.Table]
) -> Iterator[pa.Table]:
    """Yield `chunks` without the rows that exceed `limits`, and append those to `removed`."""
    for chunk in chunks:
        is_outlier = np.zeros(chunk.num_rows, np.bool_)
        for name, limit in limits.items():
            magnitudes = pc.abs(chunk[name].cast(pa.float64(), safe=False))
            is_outlier |= pc.greater(magnitudes, limit).fill_null(False).to_numpy()
        if is_outlier.any():
            removed.append(chunk.filter(is_outlier))
            chunk = chunk.filter(~is_outlier)
        yield chunk


def count_outliers(schema: TableSchema, keys: KeySet, outliers: PointModel) -> np.ndarray:
    """Return the number of `outliers` in each of `keys`, which include all their keys."""
    _, (_, key_map) = merge_key_sets(schema, [keys, outliers.keys])
    counts = np.bincount(key_map[outliers.point_keys].ravel(), minlength=keys.key_count)
    counts[0] = outliers.row_count
    return counts
