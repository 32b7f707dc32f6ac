"""Scores answers against the truth, one row per cell. A cell is one aggregate of one group."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.query import Aggregate, Query
from draftmark.bench.truth import format_group_keys

SIZE_BANDS = ("empty", "<100", "100-10k", "10k-100k", "100k+")
_SIZE_BAND_EDGES = (1, 100, 10_000, 100_000)
# Float sums differ with the order of addition. The tolerance is relative to the sum of magnitudes.
_ROUNDING_TOLERANCE = 1e-9


def score_answer(query_index: int, query: Query, confidence: float, answer: pa.Table, truth: pa.Table) -> pa.Table:
    """Return the cells of `answer`, plus uncovered cells with infinite error for each group that it omits.

    A listed group with no matching row is in the size band "empty"; its COUNT and SUM intervals must include 0.
    An AVG whose true value is NULL is not scored. NaN stands for NULL in `estimate`, `low` and `high`.
    """
    keys = format_group_keys(query, answer)
    missing = _find_missing_groups(query, keys, truth)
    keys = pa.chunked_array([*keys.chunks, *missing.chunks], pa.string())
    statistics = truth.take(pc.index_in(keys, truth["key"]))
    row_counts = _get_statistic(statistics, "row_count")
    is_missing = np.arange(len(keys)) >= len(answer)
    tables = []
    for index, aggregate in enumerate(query.aggregates):
        estimate, low, high = (
            np.append(answer[name].cast(pa.float64(), safe=False).to_numpy(), np.full(len(missing), np.nan))
            for name in (f"value_{index}", f"value_{index}_low", f"value_{index}_high")
        )
        expected, magnitude = compute_true_values(aggregate, statistics)
        columns = {
            "query_index": pa.repeat(pa.scalar(query_index, pa.int32()), len(keys)),
            "query_class": pa.repeat(query.query_class, len(keys)),
            "filter_count": pa.repeat(pa.scalar(query.filter_count, pa.int8()), len(keys)),
            "function": pa.repeat(aggregate.function, len(keys)),
            "column": pa.repeat(aggregate.column or "*", len(keys)),
            "confidence": pa.repeat(confidence, len(keys)),
            "key": keys,
            "row_count": row_counts.astype(np.int64),
            "size_band": pa.array(SIZE_BANDS).take(np.searchsorted(_SIZE_BAND_EDGES, row_counts, side="right")),
            "truth": expected,
            "estimate": estimate,
            "low": low,
            "high": high,
            "is_missing": is_missing,
            **_compute_errors(estimate, low, high, expected, magnitude, is_missing),
        }
        tables.append(pa.table(columns).filter(~np.isnan(expected)))
    return pa.concat_tables(tables)


def compute_true_values(aggregate: Aggregate, statistics: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    """Return the aggregate of the column and of its absolute values. An empty SUM is 0 and an empty AVG is NaN."""
    counts = _get_statistic(statistics, f"count_{aggregate.column}" if aggregate.column else "row_count")
    if aggregate.function == "count":
        return counts, counts
    sums = _get_statistic(statistics, f"sum_{aggregate.column}")
    negative_sums = _get_statistic(statistics, f"negative_sum_{aggregate.column}") if aggregate.is_signed else 0
    magnitudes = np.abs(sums - 2 * negative_sums)
    if aggregate.function == "sum":
        return sums, magnitudes
    divisors = np.where(counts > 0, counts, np.nan)
    return sums / divisors, magnitudes / divisors


def _get_statistic(statistics: pa.Table, name: str) -> np.ndarray:
    return statistics[name].fill_null(0.0).to_numpy()


def _find_missing_groups(query: Query, keys: pa.ChunkedArray, truth: pa.Table) -> pa.ChunkedArray:
    """With LIMIT, a near tie may pick other groups, so the largest absent groups count only if rows are lacking."""
    absent = truth.filter(pc.invert(pc.is_in(truth["key"], keys)))
    if query.limit is not None:
        values, _ = compute_true_values(query.aggregates[0], absent)
        absent = absent.take(np.argsort(-values)[: max(0, query.limit - len(keys))])
    return absent["key"]


def _compute_errors(
    estimate: np.ndarray,
    low: np.ndarray,
    high: np.ndarray,
    expected: np.ndarray,
    magnitude: np.ndarray,
    is_missing: np.ndarray,
) -> dict[str, np.ndarray]:
    # A NULL answer is right where there is nothing to sum; a NULL bound beside an estimate is unbounded.
    is_null = np.isnan(estimate) & np.isnan(low) & np.isnan(high)
    is_wrong_null = is_missing | (is_null & (magnitude > 0))
    low = np.where(is_null, 0, np.where(np.isnan(low), -np.inf, low))
    high = np.where(is_null, 0, np.where(np.isnan(high), np.inf, high))
    tolerance = _ROUNDING_TOLERANCE * magnitude
    error = np.where(is_wrong_null, np.inf, np.abs(np.where(np.isnan(estimate), 0, estimate) - expected))
    error = np.where(error <= tolerance, 0, error)
    return {
        "is_covered": (low - tolerance <= expected) & (expected <= high + tolerance) & ~is_wrong_null,
        "relative_error": _divide(error, np.abs(expected)),
        "magnitude_error": _divide(error, magnitude),
        "half_width": _divide(np.where(is_wrong_null, np.inf, (high - low) / 2), np.abs(expected)),
    }


def _divide(numerators: np.ndarray, denominators: np.ndarray) -> np.ndarray:
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.where(numerators == 0, 0, numerators / denominators)
