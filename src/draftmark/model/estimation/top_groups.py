"""The largest groups of a count or a sum: skips groups by hard limits, and selects the values of an identifier."""

from dataclasses import replace

import msgspec
import numpy as np

from draftmark.model.estimation.answers import concatenate_groups
from draftmark.model.estimation.axes import MAX_DENSE_VALUE_COUNT
from draftmark.model.estimation.cell_state import MAX_ROWS, MAX_SUM, MODEL_ROWS, MODEL_SUM
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.evaluation import Evaluation
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.intervals import solve_distance
from draftmark.model.estimation.operands import can_be_null, choose_operand
from draftmark.model.estimation.passes import outline_cells
from draftmark.model.estimation.sampled_rows import Operand
from draftmark.model.estimation.scattered_rows import collect_rows, select_base, share_row_budget
from draftmark.model.estimation.sources import prepare_pass
from draftmark.sql.aggregation import And, ColumnKey, GroupEstimates, Measure, RangeCondition, TopGroups
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.planning.predicate_algebra import ALL_ROWS
from draftmark.storage_types import StorageType

_CANDIDATE_FACTOR, _EXTRA_CANDIDATE_COUNT = 3, 20
_MIN_PRUNED_FACTOR = 4  # With fewer groups per candidate, a second round costs more than pruning saves.
_GUESS_SHARE = 0.5  # Of the models' value of the last top group. The first round has the groups whose limits reach it.
_LIMIT_MARGIN = 1 + 1e-6  # Covers the rounding of totals.


def _outline_groups(grouping: Grouping, name: str | None) -> tuple[np.ndarray, np.ndarray]:
    """Return a limit on the sum of the column `name`, or else on a count, in each cell of a group, and a guess."""
    conditions = grouping.conditions._replace(remainder=())
    choices = grouping.get_choices(grouping.conditions)
    closed = [choice for choice in choices if not choice.open_axes]
    outlines = outline_cells(prepare_pass(grouping, closed, conditions, name, ()))
    for choice in (choice for choice in choices if choice.open_axes):
        base, cells, _ = select_base(grouping, choice)
        outlines += outline_cells(prepare_pass(base, [choice._replace(open_axes={})], conditions, name, ()))[cells]
    limits, guesses = outlines[:, MAX_SUM if name else MAX_ROWS], outlines[:, MODEL_SUM if name else MODEL_ROWS]
    if grouping.time_axis:
        limits, guesses = (each.reshape(len(grouping.group_ids), -1).max(1, initial=0) for each in (limits, guesses))
    return limits * _LIMIT_MARGIN + 1, guesses  # Integer bounds round outward.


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


def estimate_top_groups(evaluation: Evaluation, grouping: Grouping, top: TopGroups) -> GroupEstimates:
    """Return all groups whose hard limit reaches the lower bound of a top group."""
    measure = evaluation.aggregation.measures[top.measure_index]
    operand = choose_operand(evaluation.view, measure) if measure.function == "sum" else None
    count = _CANDIDATE_FACTOR * top.group_count + _EXTRA_CANDIDATE_COUNT
    is_prunable = top.group_count and _MIN_PRUNED_FACTOR * count < len(grouping.group_ids)
    if not (is_prunable and isinstance(operand, str | None) and _is_rankable(grouping, top, measure, operand)):
        return evaluation.estimate_groups(grouping)
    (limits, guesses), parts = _outline_groups(grouping, operand), list[GroupEstimates]()
    threshold = _GUESS_SHARE * np.partition(guesses, -top.group_count)[-top.group_count]
    if not (is_new := ~(limits < threshold) & (threshold > 0)).any():
        is_new = ~(limits < np.partition(limits, -count)[-count])
    is_done = is_new
    while is_new.any():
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
    addends = weights * (np.nan_to_num(values) if measure.function == "sum" else ~np.isnan(values))
    ids, indices = np.unique(ids, return_inverse=True)
    totals, variances = np.bincount(indices, addends), np.bincount(indices, addends**2 * (1 - 1 / weights))
    others, candidates = np.split(totals.argsort(), [max(len(ids) - count, 0)])
    max_weighted = max(part.max_weighted[0, 2 * (measure.function == "sum")] for part in parts)
    # The upper bound of any other value, with or without sampled rows.
    distance = solve_distance(evaluation.quantile**2, variances[others].max(initial=0), max_weighted, 0.0)
    other_high = totals[others].max(initial=0) + distance
    if len(candidates) < top.group_count or other_high >= totals[candidates[-top.group_count]]:
        return None
    ranges = tuple((value, value + 1) for value in np.sort(ids[candidates]).tolist())
    predicate = And((aggregation.predicate, RangeCondition(name, ranges, matches_null=True)))
    selected = Evaluation(
        view, msgspec.structs.replace(aggregation, predicate=predicate), evaluation.quantile, evaluation.effort
    )
    groups = selected.estimate_groups(Grouping(view, aggregation.group_keys, compile_conditions(view, predicate)))
    estimates, lows = _find_leaders(groups, top)
    selection_error = ((other_high - lows) / np.abs(estimates)).max(initial=0) if estimates.min() > 0 else np.inf
    return replace(groups, is_scan_preferred=True, selection_error=float(selection_error))
