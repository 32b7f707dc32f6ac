"""Answers from cubes the measures for which a mixture has only its sample: products, comparisons and extremes.

Windows with suitable cubes contribute exact values. The other models estimate their own rows.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.query.evaluation import uses_expressions
from draftmark.model.query.measures import round_to_integers
from draftmark.model.query.table_index import IndexedModel, TableIndex
from draftmark.model.rollups.cube_measures import CellStates, CubeReader, is_null_test
from draftmark.model.rollups.group_union import exclude_mixtures, spread_values, unite_groups
from draftmark.model.window_model import WindowModel
from draftmark.query_budget import check_budget
from draftmark.scan.predicates import list_conjuncts
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure
from draftmark.sql.arrays import find_rows
from draftmark.sql.evaluation.frames import take_interval
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.storage_types import StorageType

_COUNT_ROWS = Measure("count")
_ROUNDING_SHARE = 1e-11  # Of the sum of the terms' magnitudes.
_MAX_CANCELLATION_RATIO = 1000  # A sum that is no smaller than its terms by this ratio is as precise as a scan's.

IndexEstimator = Callable[[TableIndex, Aggregation], GroupEstimates]
_WindowStates = dict[IndexedModel[WindowModel], dict[Measure, CellStates]]  # A model can occur twice in a view.


class _ExactPart(NamedTuple):
    """CellStates by group."""

    counts: np.ndarray
    values: np.ndarray
    magnitudes: np.ndarray


def _gains_from_cubes(measure: Measure) -> bool:
    """A test for NULL comes from SUM(a - b), whose terms' errors would not cancel as their values do."""
    if measure.function in ("min", "max"):
        return True
    return measure.filter != _COUNT_ROWS.filter and any(map(is_null_test, list_conjuncts(measure.filter)))


def _read_windows(index: TableIndex, aggregation: Aggregation) -> _WindowStates:
    """Return the windows that determine the same measures as the largest one that determines any, and COUNT(*)."""
    windows: _WindowStates = {}
    measures = list(dict.fromkeys((_COUNT_ROWS, *aggregation.measures)))
    # The parts are combined as floats, which would round an extreme of the other models.
    measures = [each for each in measures if not (each.column and index.summaries[each.column].is_rounded)]
    for window in index.windows:
        model = window.model
        if not model.rollups.cubes:
            continue
        reader, states = CubeReader(model, model.rollups.cubes, aggregation.group_keys), {}
        for measure in measures:
            check_budget()
            if own_states := reader.read_measure(aggregation.predicate, measure):
                states[measure] = own_states
            elif windows or measure == _COUNT_ROWS:
                break
        else:
            if len(states) > 1 or _COUNT_ROWS in aggregation.measures:
                windows[window], measures = states, list(states)
    return windows


def _sum_cells(function: str, states: Sequence[CellStates], groups: np.ndarray, group_count: int) -> _ExactPart:
    counts, values, magnitudes = (np.concatenate(arrays) for arrays in list(zip(*states, strict=True))[1:])
    part = _ExactPart(*(np.bincount(groups, each, group_count).astype(float) for each in (counts, values, magnitudes)))
    if function in ("min", "max"):
        part.values[:] = np.nan
        (np.fmin if function == "min" else np.fmax).at(part.values, groups[counts], values[counts])
    return part


def _list_remainder_measures(measure: Measure) -> tuple[Measure, ...]:
    count = Measure("count", measure.column, measure.filter, expression=measure.expression)
    return (measure, count) if measure.function == "avg" else (measure,)


def _combine_parts(function: str, exact: _ExactPart, remainder: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """Return [(estimate, low, high), group]. `remainder` has that shape, as have its value `counts` for an average."""
    if function in ("min", "max"):
        return (np.fmin if function == "min" else np.fmax)(exact.values, remainder)
    is_rounded = exact.magnitudes > np.minimum(_MAX_CANCELLATION_RATIO * np.abs(exact.values), 2.0**53)
    sums = exact.values + np.outer([0, -1, 1], _ROUNDING_SHARE * exact.magnitudes * is_rounded)
    values = np.nan_to_num(remainder)
    if function == "avg":
        means = np.array([(sums + count * values) / (exact.counts + count) for count in np.nan_to_num(counts)])
        result = np.array([means[0, 0], means[:, 1].min(0), means[:, 2].max(0)])
    else:
        result = values + (exact.counts if function == "count" else sums)
    return np.where((exact.counts > 0) | (function == "count"), result, remainder)


def _build_interval(
    index: TableIndex, measure: Measure, exact: _ExactPart, parts: Sequence[np.ndarray], is_doubtful: np.ndarray
) -> Interval:
    """`parts` are the other models' results for `_list_remainder_measures`. Where `is_doubtful`, they may be NULL."""
    remainder = np.where(np.isnan(parts[0]), parts[0][[1, 0, 0]], parts[0])
    result = _combine_parts(measure.function, exact, remainder, parts[-1])
    alone = _combine_parts(measure.function, exact, *np.full((2, *remainder.shape), np.nan))
    result[0] = np.where(np.isnan(parts[0][0]), alone[0], result[0])
    result[1:] = np.where(is_doubtful, [np.fmin(result[1], alone[1]), np.fmax(result[2], alone[2])], result[1:])
    may_be_null = is_doubtful & (exact.counts == 0) & (measure.function != "count") & ~np.isnan(result[1])
    is_null, result = np.isnan(result), np.nan_to_num(result)
    is_null[1:] |= may_be_null & ~is_null[0] & (result[1] == result[2])  # Zero width would mean exact.
    is_integer = measure.column and index.summaries[measure.column].type is StorageType.BIGINT
    if measure.function == "count" or (is_integer and measure.function != "avg" and (np.abs(result) < 2.0**63).all()):
        round_to_integers(result)
        result = result.astype(np.int64)
    estimate, low, high = (pa.array(values, mask=mask) for values, mask in zip(result, is_null, strict=True))
    return Interval(estimate, low, high, may_be_null)


@np.errstate(all="ignore")  # NaN stands for NULL.
def _answer_measures(
    index: TableIndex, aggregation: Aggregation, estimate: IndexEstimator
) -> tuple[list[Measure], GroupEstimates] | None:
    """Return the measures that cubes determine, and their groups."""
    if not (windows := _read_windows(index, aggregation)):
        return None
    measures = list(next(iter(windows.values())))
    requests = tuple(dict.fromkeys(each for measure in measures for each in _list_remainder_measures(measure)))
    remainder = exclude_mixtures(index, [window.model for window in windows])
    rest = estimate(remainder, Aggregation(aggregation.predicate, aggregation.group_keys, requests))
    all_states = [[window[measure] for window in windows.values()] for measure in measures]
    cell_parts = [(each.keys, len(each.counts)) for states in all_states for each in states]
    keys, (*cell_groups, rest_groups) = unite_groups([*cell_parts, (rest.keys, rest.group_count)])
    group_count, intervals = len(keys[0]) if keys else 1, []
    may_be_empty = np.zeros(rest.group_count, np.bool_) if rest.may_be_empty is None else rest.may_be_empty
    for position, (measure, states) in enumerate(zip(measures, all_states, strict=True)):
        groups = np.concatenate(cell_groups[position * len(windows) :][: len(windows)])
        own = [rest.measures[requests.index(each)] for each in _list_remainder_measures(measure)]
        parts = [np.array([*map(convert_to_floats, (each.estimate, each.low, each.high))]) for each in own]
        parts = [spread_values(part, rest_groups, group_count, np.nan) for part in parts]
        is_doubtful = may_be_empty if own[0].may_be_null is None else may_be_empty | own[0].may_be_null
        is_doubtful = spread_values(is_doubtful, rest_groups, group_count, False)
        exact = _sum_cells(measure.function, states, groups, group_count)
        intervals.append(_build_interval(index, measure, exact, parts, is_doubtful))
    if not keys:
        return measures, GroupEstimates(keys, tuple(intervals), 1)
    listed = pa.array(intervals[0].high.to_numpy().nonzero()[0])
    keys, intervals = tuple(key.take(listed) for key in keys), [take_interval(each, listed) for each in intervals]
    return measures, GroupEstimates(keys, tuple(intervals), len(listed), intervals[0].low.to_numpy() == 0)


def estimate_with_cubes(index: TableIndex, aggregation: Aggregation, estimate: IndexEstimator) -> GroupEstimates:
    """`estimate` answers whatever the cubes do not."""
    answer = None
    if uses_expressions(aggregation) or any(map(_gains_from_cubes, aggregation.measures)):
        try:
            answer = _answer_measures(index, aggregation, estimate)
        except DraftmarkError as error:  # The other models may have too few points by themselves.
            if error.code not in (ErrorCode.NEEDS_EXACT, ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED):
                raise
    if not answer:
        return estimate(index, aggregation)
    measures, groups = answer
    intervals = dict(zip(measures, groups.measures, strict=True))
    if others := tuple(each for each in aggregation.measures if each not in intervals):
        request = Aggregation(
            aggregation.predicate, aggregation.group_keys, others, is_selected=aggregation.is_selected
        )
        estimates = estimate(index, request)
        keys = [pa.concat_arrays(pair) for pair in zip(estimates.keys, groups.keys, strict=True)]
        indices = find_rows(keys, estimates.group_count, groups.group_count)
        if (indices < 0).any():
            return estimate(index, aggregation)
        intervals |= {
            each: take_interval(interval, pa.array(indices))
            for each, interval in zip(others, estimates.measures, strict=True)
        }
    results = tuple(intervals[measure] for measure in aggregation.measures)
    return GroupEstimates(groups.keys, results, groups.group_count, groups.may_be_empty)
