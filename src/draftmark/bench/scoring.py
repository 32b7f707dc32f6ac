"""Scores answers against the truth, one row per cell. A cell is one aggregate of one group."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.truth import compute_true_values, convert_to_floats, format_group_keys

SIZE_BANDS = ("empty", "<100", "100-10k", "10k-100k", "100k+")
MAX_ERROR = 0.02
_SIZE_BAND_EDGES = (1, 100, 10_000, 100_000)
_LARGE_GROUP_ROW_COUNT = 10_000
_GROSS_HALF_WIDTH_COUNT = 3
# Float sums differ with the order of addition. The tolerance is relative to the sum of magnitudes.
_ROUNDING_TOLERANCE = 1e-9
_REAL_TOLERANCE = 2.0**-23  # SUM of a REAL column is rounded to float32, but is a double in DuckDB.

Columns = dict[str, np.ndarray]


def score_answer(
    query_index: int,
    query: BenchmarkQuery,
    confidence: float,
    answer: pa.Table | None,
    truth: pa.Table,
    max_stratum_size: int | None = None,
) -> pa.Table:
    """Return the cells of `answer`, plus cells with infinite error for each group that it omits.

    `answer` is None if the query was refused. NaN stands for NULL in `truth`, `estimate`, `low` and `high`. With
    `max_stratum_size`, only that many cells of each size band and outcome are kept, and each represents `cell_count`
    cells: shares stay exact, and medians become approximate.
    """
    listed_keys, intervals, is_marked = _read_answer(query, answer)
    absent_keys = _find_absent_groups(query, listed_keys, truth, is_refused=answer is None)
    keys = pa.chunked_array([*listed_keys.chunks, *absent_keys.chunks], pa.string())
    statistics = truth.take(pc.index_in(keys, truth["key"]))
    group_row_counts = np.nan_to_num(convert_to_floats(statistics["row_count"]))
    is_absent = np.arange(len(keys)) >= len(listed_keys)
    groups = {
        "is_refused": is_absent & (answer is None),
        "is_missing": is_absent & (answer is not None),
        "is_marked": np.append(is_marked, np.zeros(len(absent_keys), bool)),
        "is_empty_group": (group_row_counts == 0) & bool(query.group_by),
        "is_large_group": (group_row_counts >= _LARGE_GROUP_ROW_COUNT) & bool(query.group_by),
    }
    intervals = [np.append(interval, np.full((3, len(absent_keys)), np.nan), axis=1) for interval in intervals]
    is_proven = np.zeros(len(keys), bool)
    for aggregate, (_, low, _) in zip(query.aggregates, intervals, strict=True):
        is_proven |= (aggregate.function == "count") & (low > 0)
    groups["is_wrongly_marked"] = groups["is_marked"] & (groups["is_large_group"] | is_proven)
    tolerance = _REAL_TOLERANCE if answer and pa.float32() in answer.schema.types else _ROUNDING_TOLERANCE
    parts = [groups | _score_aggregate(query, *item, statistics, groups, tolerance) for item in enumerate(intervals)]
    cells = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    indices, cell_counts = _sample_strata(cells, max_stratum_size)
    cells = {name: values[indices] for name, values in cells.items()}
    labels = {
        "query_index": pa.scalar(query_index, pa.int32()),
        "mix": pa.scalar(query.mix, pa.string()),
        "query_class": pa.scalar(query.query_class, pa.string()),
        "filter_count": pa.scalar(query.filter_count, pa.int8()),
        "confidence": pa.scalar(confidence, pa.float64()),
    }
    return pa.table(
        {
            **{name: pa.repeat(value, len(indices)) for name, value in labels.items()},
            "function": _take_labels([item.function for item in query.aggregates], cells["value_index"]),
            "column": _take_labels([item.column or "*" for item in query.aggregates], cells["value_index"]),
            "key": keys.take(indices % max(1, len(keys))),
            "cell_count": cell_counts,
            **cells,
            "size_band": _take_labels(list(SIZE_BANDS), cells["size_band"]),
        }
    )


def _take_labels(labels: list[str], indices: np.ndarray) -> pa.Array:
    return pa.array(labels, pa.string()).take(indices)


def _read_answer(
    query: BenchmarkQuery, answer: pa.Table | None
) -> tuple[pa.ChunkedArray, list[np.ndarray], np.ndarray]:
    """Return the keys, each aggregate's (estimate, low, high), and `may_be_empty`. Absent bounds have zero width."""
    if answer is None:
        return pa.chunked_array([], pa.string()), [np.empty((3, 0))] * len(query.aggregates), np.empty(0, bool)
    names, key_count = answer.column_names, len(query.group_by)
    bound_names = {name + suffix for name in names for suffix in ("_low", "_high")}
    outputs = [name for name in names if name not in bound_names]
    intervals = [
        np.stack(
            [convert_to_floats(answer[name + end if name + end in names else name]) for end in ("", "_low", "_high")]
        )
        for name in outputs[key_count : key_count + len(query.aggregates)]
    ]
    is_marked = answer["may_be_empty"].to_numpy() if "may_be_empty" in names else np.zeros(len(answer), bool)
    return format_group_keys(answer.select(outputs[:key_count])), intervals, is_marked


def _find_absent_groups(
    query: BenchmarkQuery, keys: pa.ChunkedArray, truth: pa.Table, is_refused: bool
) -> pa.ChunkedArray:
    """A near tie may change the groups that HAVING and LIMIT select, so only a list shorter than LIMIT lacks any."""
    if query.has_having_clause and not is_refused:
        return keys[:0]
    absent = truth.select(["key", "row_count"]).filter(pc.invert(pc.is_in(truth["key"], keys)))
    if query.limit is not None:
        absent_count = max(0, query.limit - len(keys))
        absent = absent.sort_by([("row_count", "descending")])[:absent_count] if absent_count else absent[:0]
    return absent["key"]


def _score_aggregate(
    query: BenchmarkQuery,
    index: int,
    interval: np.ndarray,
    statistics: pa.Table,
    groups: Columns,
    relative_tolerance: float,
) -> Columns:
    function = query.aggregates[index].function
    expected, magnitude, row_counts = compute_true_values(query, index, statistics)
    estimate, low, high = interval
    is_absent = groups["is_missing"] | groups["is_refused"]
    # A NULL answer is right where there is nothing to aggregate; a NULL bound beside an estimate is unbounded.
    is_null = np.isnan(interval).all(axis=0)
    is_undefined = np.isnan(expected)
    is_unanswered = is_absent | (is_null & ~is_undefined & ((magnitude > 0) | (function != "sum")))
    low = np.where(is_null, 0, np.where(np.isnan(low), -np.inf, low))
    high = np.where(is_null, 0, np.where(np.isnan(high), np.inf, high))
    tolerance = relative_tolerance * magnitude
    center = np.where(np.isnan(estimate), 0, estimate)
    error = np.where(is_unanswered, np.inf, np.abs(center - expected))
    error = np.where(error <= tolerance, 0, error)
    half_width = np.where(is_unanswered, np.inf, (high - low) / 2)
    is_covered = (low - tolerance <= expected) & (expected <= high + tolerance)
    distance = np.where(is_unanswered, np.inf, np.maximum(center - low, high - center))
    has_cancellation = magnitude > (1 + 1e-6) * np.abs(expected)
    scale = np.maximum(np.abs(center), np.where(has_cancellation, magnitude, 0))
    # An interval cannot contain NULL, so only a value that claims to be exact contradicts it.
    is_covered = np.where(is_undefined, np.isnan(estimate) | (low < high), is_covered)
    # Except for COUNT, the aggregates of a marked group describe it only if it has rows.
    is_covered_if_empty = groups["is_marked"] & (is_covered | (function != "count"))
    is_covered = np.where(groups["is_empty_group"], is_covered_if_empty, is_covered) & ~is_unanswered
    is_far = (error > MAX_ERROR * magnitude) & (error > _GROSS_HALF_WIDTH_COUNT * half_width)
    row_counts = np.where(is_undefined & ~is_absent, 0, row_counts).astype(np.int64)
    return {
        "value_index": np.full(len(expected), index, np.int8),
        "row_count": row_counts,
        "size_band": np.searchsorted(_SIZE_BAND_EDGES, row_counts, side="right"),
        "truth": expected,
        **dict(zip(("estimate", "low", "high"), interval, strict=True)),
        "relative_error": _divide(error, np.abs(expected)),
        "magnitude_error": _divide(error, magnitude),
        "half_width": _divide(half_width, magnitude),
        "is_covered": is_covered,
        "is_accurate": error <= MAX_ERROR * magnitude,
        "is_accurate_to_truth": error <= MAX_ERROR * np.abs(expected),
        "is_certified": distance <= MAX_ERROR * scale,
        "is_gross_miss": ~is_covered & (is_far | is_unanswered) & ~groups["is_refused"],
        "is_zero_width_miss": ~is_covered & (half_width == 0) & ~groups["is_empty_group"],
    }


def _divide(numerators: np.ndarray, denominators: np.ndarray) -> np.ndarray:
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.where(numerators == 0, 0, numerators / denominators)


def _sample_strata(cells: Columns, max_stratum_size: int | None) -> tuple[np.ndarray, np.ndarray]:
    """Return the indices and weights of cells at evenly spaced ranks of error within each stratum."""
    strata = cells["value_index"].astype(np.int64) * len(SIZE_BANDS) + cells["size_band"]
    if max_stratum_size is None or len(strata) <= max_stratum_size:
        return np.arange(len(strata)), np.ones(len(strata), np.int64)
    for values in cells.values():
        if values.dtype == bool:
            strata = 2 * strata + values
    order = np.lexsort((cells["magnitude_error"], strata))
    _, starts, sizes = np.unique(strata[order], return_index=True, return_counts=True)
    edges = np.unique(starts[:, None] + sizes[:, None] * np.arange(max_stratum_size + 1) // max_stratum_size)
    return order[(edges[:-1] + edges[1:]) // 2], np.diff(edges)
