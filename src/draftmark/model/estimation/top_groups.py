"""The largest groups of a count or a sum: skips groups by upper bounds, and selects the values of an identifier."""

from dataclasses import replace

import msgspec
import numpy as np

from draftmark.catalog.storage_types import StorageType
from draftmark.model.estimation.allocation import find_rank_value
from draftmark.model.estimation.answers import concatenate_groups
from draftmark.model.estimation.axes import MAX_DENSE_VALUE_COUNT
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.evaluation import Evaluation
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.intervals import add_distances, shrink_miss_rate
from draftmark.model.estimation.operands import can_be_null, choose_operand, describe_operand
from draftmark.model.estimation.outline_state import RANKING_GUESS, RANKING_LIMIT
from draftmark.model.estimation.outlines import outline_ranking
from draftmark.model.estimation.sampled_rows import Operand, evaluate_listed_rows, list_rows_by_synopsis
from draftmark.model.estimation.scattered_rows import (
    DECODED_ROW_COST,
    collect_rows,
    locate_rows,
    select_base,
    share_row_budget,
)
from draftmark.model.estimation.sources import prepare_pass
from draftmark.model.jit import compile_kernel
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.sql.aggregation import And, ColumnKey, GroupEstimates, Measure, RangeCondition, TopGroups
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.planning.predicate_algebra import ALL_ROWS

_CANDIDATE_FACTOR, _EXTRA_CANDIDATE_COUNT = 3, 20
_MIN_PRUNED_FACTOR = 4  # With fewer groups per candidate, a second round costs more than pruning saves.
_GUESS_SHARE = 0.7  # Of the guess for the last top group. The first round has the groups whose limits reach it.
_LIMIT_MARGIN = 1 + 1e-6  # Covers the rounding of totals. A further 1 covers integer bounds, which round outward.
_MAX_SCREEN_COUNT = 2
_SCREEN_SHARE = 0.2  # Of the last top group's total. It is the screen's bound for a group without sampled rows.
_SCREEN_BUDGET_SHARE = 0.3
_SURVIVING_SHARE = 0.5  # Of an omitted group's guess. A keyed table is folded once a quarter of its rows are replaced.
_MODEL_SHARE = 0.2  # Of the guess of a screened group. It orders those with equal sampled totals.


def _take_largest_cells(grouping: Grouping, values: np.ndarray) -> np.ndarray:
    return values.reshape(len(grouping.group_ids), -1).max(1, initial=0) if grouping.time_axis else values


def _outline_groups(grouping: Grouping, name: str | None) -> tuple[np.ndarray, np.ndarray, float]:
    """Return a limit on the sum of the column `name`, or else on a count, in each cell of a group, and a guess.

    Also guess the share of the sampled rows that pass the filters.
    """
    conditions = grouping.conditions._replace(remainder=())
    choices = grouping.get_choices(grouping.conditions)
    closed = [choice for choice in choices if not choice.open_axes]
    outlines = outline_ranking(request := prepare_pass(grouping, closed, conditions, name, ()))
    for choice in (choice for choice in choices if choice.open_axes):
        base, cells, _ = select_base(grouping, choice)
        request = prepare_pass(base, [choice._replace(open_axes={})], conditions, name, ())
        outlines += outline_ranking(request)[cells]
    limits, guesses = outlines[:, RANKING_LIMIT], outlines[:, RANKING_GUESS]
    pass_rate = request.compiled.table.pass_rates.prod(1).max(initial=0.0)
    return (
        _take_largest_cells(grouping, limits * _LIMIT_MARGIN + 1),
        _take_largest_cells(grouping, guesses.copy()),
        pass_rate,
    )


def _is_rankable(grouping: Grouping, top: TopGroups, measure: Measure, operand: Operand) -> bool:
    """Return whether no group with a small total can come first, as a NULL would."""
    if measure.function != "sum" or not operand:
        return measure.function == "count"
    return not (
        top.are_nulls_first and (measure.filter != ALL_ROWS or can_be_null(grouping, grouping.conditions, operand))
    )


def _find_leaders(groups: GroupEstimates, top: TopGroups) -> tuple[np.ndarray, np.ndarray]:
    """Return the estimates and the lower bounds of the top groups and their ties. An absent one has minus infinity."""
    interval, padding = (
        groups.measures[top.measure_index],
        np.full(max(top.group_count - groups.group_count, 0), -np.inf),
    )
    estimates, lows = (np.fmax(convert_to_floats(each), -np.inf) for each in (interval.estimate, interval.low))
    for is_doubtful in (groups.may_be_empty, interval.may_be_null):
        lows = lows if is_doubtful is None else np.where(is_doubtful, -np.inf, lows)
    estimates, lows = np.append(estimates, padding), np.append(lows, padding)
    is_leader = estimates >= np.partition(estimates, -top.group_count)[-top.group_count]
    return estimates[is_leader], lows[is_leader]


@compile_kernel
def _add_totals(indices: np.ndarray, weights: np.ndarray, values: np.ndarray, sums: np.ndarray) -> None:
    """Add to `sums[(total, variance), index]`, unless the index is negative or the value is NaN."""
    for row, index in enumerate(indices):
        if index >= 0 and not np.isnan(values[row]):
            addend = weights[row] * values[row]
            sums[0, index] += addend
            sums[1, index] += addend * addend * (1 - 1 / weights[row])


def _bound_totals(evaluation: Evaluation, top: TopGroups, sums: np.ndarray, max_weighted: float) -> np.ndarray:
    """Return upper bounds from the `sums` of `_add_totals`. Those of all top groups hold together at one miss rate."""
    add_distances(_compute_joint_quantile(evaluation, top) ** 2, sums[1], max_weighted, highs := sums[0].copy())
    return highs


def _compute_joint_quantile(evaluation: Evaluation, top: TopGroups) -> float:
    return shrink_miss_rate(evaluation.quantile, 1 / top.group_count)


@np.errstate(all="ignore")
def _screen_groups(
    evaluation: Evaluation, grouping: Grouping, top: TopGroups, name: str | None, threshold: float, row_budget: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return upper bounds and estimates by group, from as few sampled rows as `threshold` needs.

    It reads the rows of all groups together, so its cost does not depend on their number.
    """
    view, conditions, sums, max_weighted = grouping.view, grouping.conditions, np.zeros((2, grouping.cell_count)), 0.0
    if (measure_filter := evaluation.aggregation.measures[top.measure_index].filter) != ALL_ROWS:
        conditions = compile_conditions(view, And((evaluation.aggregation.predicate, measure_filter)))
    choices = Grouping(view, (), conditions).get_choices(conditions)
    row_counts = [view.synopses[choice.synopsis_index].row_count for choice in choices]
    row_budgets = [row_budget * row_count / sum(row_counts) for row_count in row_counts]
    operands = [describe_operand(view, choice.synopsis_index, conditions, name) for choice in choices]
    magnitudes = [max(min(each.max_scaled_positive, each.max_match), 0.0) if name else 1.0 for each in operands]
    quantile = _compute_joint_quantile(evaluation, top)
    fractions = quantile**2 * np.array(magnitudes) / max(_SCREEN_SHARE * threshold, 1e-300)
    min_levels = (fractions[:, None] <= FRACTIONS[1:]).sum(1).tolist()
    samples = list_rows_by_synopsis(view, choices, conditions, row_budgets, min_levels)
    for (index, *_), magnitude, sample in zip(choices, magnitudes, samples, strict=True):
        listed, values = evaluate_listed_rows(view, index, sample, conditions, name)
        _add_totals(locate_rows(grouping, index, listed.rows, listed.indices), listed.weights, values, sums)
        max_weighted = max(max_weighted, magnitude * listed.scales.max())
    highs = _bound_totals(evaluation, top, sums, max_weighted)
    return _take_largest_cells(grouping, highs * _LIMIT_MARGIN + 1), _take_largest_cells(grouping, sums[0])


def _estimate_likely_leaders(
    evaluation: Evaluation,
    grouping: Grouping,
    top: TopGroups,
    limits: np.ndarray,
    guesses: np.ndarray,
    contender_count: int,
) -> GroupEstimates | None:
    """Omit all but the groups with the largest `guesses`, and allow for that selection in the intervals.

    Return None if those guesses were of rows that a primary key has replaced.
    """
    count, quantile = _CANDIDATE_FACTOR * top.group_count, evaluation.quantile
    others, candidates = np.split(guesses.argpartition(-count), [-count])
    evaluation.quantile = shrink_miss_rate(quantile, count / contender_count)
    groups = evaluation.estimate_groups(grouping.select_groups(grouping.group_ids[np.sort(candidates)]))
    if evaluation.subtracts_copies and _find_leaders(groups, top)[0].min() < _SURVIVING_SHARE * guesses[others].max():
        evaluation.quantile = quantile
        return None
    return replace(groups, selection_error=_compute_selection_error(groups, top, limits[others].max()))


def _compute_selection_error(groups: GroupEstimates, top: TopGroups, other_high: float) -> float:
    estimates, lows = _find_leaders(groups, top)
    return float(((other_high - lows) / np.abs(estimates)).max(initial=0)) if estimates.min() > 0 else np.inf


def estimate_top_groups(evaluation: Evaluation, grouping: Grouping, top: TopGroups) -> GroupEstimates:
    """Return all groups whose upper bound reaches the lower bound of a top group, if the effort allows."""
    measure = evaluation.aggregation.measures[top.measure_index]
    operand = choose_operand(evaluation.view, measure) if measure.function == "sum" else None
    count = _CANDIDATE_FACTOR * top.group_count + _EXTRA_CANDIDATE_COUNT
    is_prunable = top.group_count and _MIN_PRUNED_FACTOR * count < len(grouping.group_ids)
    if not (is_prunable and isinstance(operand, str | None) and _is_rankable(grouping, top, measure, operand)):
        return evaluation.estimate_groups(grouping)
    limits, guesses, pass_rate = _outline_groups(grouping, operand)
    row_budget = evaluation.effort.sampled_row_budget * _SCREEN_BUDGET_SHARE / (1 + DECODED_ROW_COST * pass_rate)
    threshold, previous_threshold = find_rank_value(guesses, top.group_count), np.inf
    # Dependent filters can make the guess far too high, so that the first sample is too small.
    for _ in range(_MAX_SCREEN_COUNT):
        if np.count_nonzero(limits >= _GUESS_SHARE * threshold) <= 2 * count or threshold >= previous_threshold / 2:
            break
        highs, totals = _screen_groups(evaluation, grouping, top, operand, threshold, row_budget)
        limits, guesses = np.fmin(limits, highs), totals + _MODEL_SHARE * (guesses - totals)
        threshold, previous_threshold = find_rank_value(totals, top.group_count), threshold
    is_new, parts = ~(limits < min(_GUESS_SHARE * threshold, find_rank_value(limits, top.group_count))), []
    is_done, max_contender_count = is_new, max(evaluation.effort.max_contender_count, count)
    while is_new.any():
        if (contender_count := int(np.count_nonzero(is_done))) > max_contender_count:
            likely = _estimate_likely_leaders(evaluation, grouping, top, limits, guesses, contender_count)
            if likely is not None:
                return likely
            max_contender_count = np.inf
        parts.append(evaluation.estimate_groups(grouping.select_groups(grouping.group_ids[is_new])))
        groups = concatenate_groups(parts)
        is_new = ~(is_done | (limits < _find_leaders(groups, top)[1].min()))
        is_done = is_done | is_new
    return groups


def estimate_frequent_values(evaluation: Evaluation, top: TopGroups) -> GroupEstimates | None:
    """Return the values of an integer key with the largest sampled totals, unless others may lead too."""
    view, aggregation, measure = (
        evaluation.view,
        evaluation.aggregation,
        evaluation.aggregation.measures[top.measure_index],
    )
    name, count = aggregation.group_keys[0].column, _CANDIDATE_FACTOR * top.group_count + _EXTRA_CANDIDATE_COUNT
    is_identifier = view.schema.get_column(name).storage_type is StorageType.BIGINT and not view.is_category(name)
    if aggregation.group_keys != (ColumnKey(name),) or not (
        is_identifier and top.group_count and count < MAX_DENSE_VALUE_COUNT
    ):
        return None
    conditions = compile_conditions(view, And((aggregation.predicate, measure.filter)))
    table, operand = Grouping(view, (), conditions), choose_operand(view, measure)
    if not (_is_rankable(table, top, measure, operand) and (choices := table.get_choices(conditions))):
        return None
    budgets = share_row_budget(view, choices, evaluation.effort)
    parts = [collect_rows(table, c, conditions, operand, b, name) for c, b in zip(choices, budgets, strict=True)]
    weights, values, ids = (
        np.concatenate(each) for each in zip(*((p.weights, p.values, p.ids) for p in parts), strict=True)
    )
    ids, indices = np.unique(ids, return_inverse=True)
    max_weighted = max(part.max_weighted[0, 2 * (measure.function == "sum")] for part in parts)
    sums = np.zeros((2, len(ids) + 1))
    _add_totals(indices, weights, values if measure.function == "sum" else 1.0 - np.isnan(values), sums)
    totals, highs = sums[0], _bound_totals(evaluation, top, sums, max_weighted)
    others, candidates = np.split(totals[:-1].argsort(), [max(len(ids) - count, 0)])
    other_high = highs[others].max(initial=highs[-1])  # The last stands for the values without sampled rows.
    is_repeated = aggregation.miss_rate_share < 1  # It passed at the full miss rate. `selection_error` has the rest.
    if len(candidates) < top.group_count or (other_high >= totals[candidates[-top.group_count]] and not is_repeated):
        return None
    ranges = tuple((value, value + 1) for value in np.sort(ids[candidates]).tolist())
    predicate = And((aggregation.predicate, RangeCondition(name, ranges, matches_null=True)))
    selected = Evaluation(
        view, msgspec.structs.replace(aggregation, predicate=predicate), evaluation.quantile, evaluation.effort
    )
    groups = selected.estimate_groups(Grouping(view, aggregation.group_keys, compile_conditions(view, predicate)))
    return replace(groups, is_scan_preferred=True, selection_error=_compute_selection_error(groups, top, other_high))
