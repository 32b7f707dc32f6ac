"""Scatters sampled rows to their cells, where a filter for each part would cost too much.

Such rows have the prediction 0, since any other would oblige each cell to read the rows of all parts.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.axes import NumberAxis
from draftmark.model.estimation.cell_state import (
    HIGH,
    LOW,
    RESIDUALS,
    ROWS,
    SUM,
    VALUES,
    ValueColumn,
    create_cells,
)
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.intervals import CENTER
from draftmark.model.estimation.operands import describe_operand
from draftmark.model.estimation.passes import run_pass
from draftmark.model.estimation.sample_layout import SampleRows
from draftmark.model.estimation.sampled_rows import (
    Operand,
    decode_rows,
    evaluate_listed_rows,
    list_rows,
    require_columns,
)
from draftmark.model.estimation.sources import prepare_pass
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_kernel
from draftmark.sql.arrays import convert_to_numpy

DECODED_ROW_COST = 6  # In rows of the budget, which kernels read without decoding them.
_BASE_EFFORT = Effort(0.05, 1e5)
_MAX_MODEL_FACTOR = 1000  # A larger model would cost the digits of the total from which it is subtracted.


class MatchedRows(NamedTuple):
    cells: np.ndarray
    weights: np.ndarray
    values: np.ndarray  # NaN for NULL
    max_weighted: np.ndarray  # [cell, (1, negative part, positive part)], as in RESIDUALS.
    ids: np.ndarray = np.empty(0, np.int64)  # The values of a further column, if the caller names one.


def select_base(grouping: Grouping, choice: StratumChoice) -> tuple[Grouping, np.ndarray, np.ndarray]:
    """Return the grouping without the open axes of `choice`, and each cell's index in it and part."""
    cells, time_count = np.arange(grouping.cell_count), grouping.time_group_count
    offsets = np.zeros(len(grouping.group_ids), np.int64)
    for axis in choice.open_axes:
        offsets += grouping.get_positions(axis, cells[::time_count]) * grouping.strides[axis]
    group_ids, groups = np.unique(grouping.group_ids - offsets, return_inverse=True)
    parts = np.unique(offsets, return_inverse=True)[1].repeat(time_count)
    return grouping.select_groups(group_ids), groups.repeat(time_count) * time_count + cells % time_count, parts


def locate_rows(grouping: Grouping, index: int, rows: SampleRows, indices: np.ndarray) -> np.ndarray:
    """Return the cells of passing rows of the synopsis `index`. They are negative for groups that are not listed."""
    require_columns(stored := grouping.view.synopses[index], grouping.axes)
    axes = [(axis, stride) for axis, stride in grouping.strides.items() if axis.name in stored.column_names]
    digits = [axis.find_positions(index, rows, indices) * stride for axis, stride in axes]
    group_ids = sum(digits[1:], digits[0]) if digits else np.zeros(len(indices), np.int64)
    groups = grouping.find_groups(group_ids)
    if not grouping.time_axis:
        return groups
    return groups * grouping.time_group_count + grouping.time_axis.find_positions(index, rows, indices) - 1


def collect_rows(
    grouping: Grouping,
    choice: StratumChoice,
    conditions: Conditions,
    operand: Operand,
    row_budget: float,
    id_column: str = "",
) -> MatchedRows:
    """Return the passing sampled rows of the listed groups, in one synopsis.

    A NULL in `id_column` is arbitrary, and a text has its index in the synopsis's dictionary without NULL.
    """
    view, index, (base, base_cells, _) = grouping.view, choice.synopsis_index, select_base(grouping, choice)
    is_listed = (base_groups := base.find_groups(choice.group_ids)) >= 0
    scales = np.zeros(len(base.group_ids))
    if not is_listed.any():
        return MatchedRows(np.empty(0, np.int64), np.empty(0), np.empty(0), np.zeros((grouping.cell_count, 3)))
    choice = choice._replace(strata=choice.strata[is_listed], group_ids=choice.group_ids[is_listed])
    listed = list_rows(view, choice, conditions, row_budget)
    (rows, indices, weights, stratum_scales), values = evaluate_listed_rows(view, index, listed, conditions, operand)
    kept = ((cells := locate_rows(grouping, index, rows, indices)) >= 0).nonzero()[0]
    np.maximum.at(scales, base_groups[is_listed], stratum_scales)
    value, scales = describe_operand(view, index, conditions, operand), scales[base_cells // base.time_group_count]
    scales *= _limit_parts(grouping, choice) > 0
    matched = MatchedRows(cells[kept], weights[kept], values[kept], np.outer(scales, _list_magnitudes(value)))
    if not id_column:
        return matched
    ids = decode_rows(view, index, rows, {id_column}, indices[kept])[0].chunk(0)
    return matched._replace(ids=convert_to_numpy(ids.indices if pa.types.is_dictionary(ids.type) else ids))


def _list_magnitudes(value: ValueColumn) -> np.ndarray:
    extremes = np.array([1, -value.min_match, value.max_match])
    return extremes.clip(0, [1, value.max_scaled_negative, value.max_scaled_positive])


def _limit_parts(grouping: Grouping, choice: StratumChoice) -> np.ndarray:
    cells, limits = np.arange(grouping.cell_count), np.full(grouping.cell_count, np.inf)
    for axis, row_counts in choice.open_axes.items():
        np.minimum(limits, row_counts.take(grouping.get_positions(axis, cells)), out=limits)
    return limits


def find_value_limits(grouping: Grouping, operand: Operand, extremes: np.ndarray) -> np.ndarray:
    """Narrow `extremes` [cell, (LOW, HIGH)] if `operand` is a grouped column."""
    name = operand if operand is None or isinstance(operand, str) else operand.name == "column" and operand.parameter
    if not isinstance(name, str) or not isinstance(axis := grouping.axes.get(name), NumberAxis):
        return extremes
    low, high = axis.find_limits().take(grouping.get_positions(axis, np.arange(grouping.cell_count)), 1)
    return np.column_stack([np.maximum(extremes[:, LOW], low), np.minimum(extremes[:, HIGH], high)])


@compile_kernel
def _add_rows(cells: np.ndarray, weights: np.ndarray, values: np.ndarray, residuals: np.ndarray) -> None:
    for row, cell in enumerate(cells):
        sums, weight, has_value = residuals[cell], weights[row], not np.isnan(values[row])
        value = values[row] if has_value else 0.0
        for target, addend in enumerate((1.0, np.float64(has_value), value)):
            sums.totals[target] += weight * addend
            sums.variances[target] += weight * (weight - 1) * addend * addend
        sums.covariance += weight * (weight - 1) * value
        sums.matches[ROWS] += 1
        sums.matches[VALUES] += has_value


@np.errstate(all="ignore")
def sum_rows(matched: MatchedRows, count_limits: np.ndarray, extremes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return `PassRequest.unpredicted`, given limits [cell, ROWS or VALUES, (LOW, HIGH)] of the counts and values."""
    cells, residuals = create_cells(len(extremes)), np.zeros(len(extremes), RESIDUALS)
    _add_rows(matched.cells, matched.weights, matched.values, residuals)
    limits, is_complete = cells["limits"], matched.max_weighted[:, 0] == 0
    limits[:, :SUM] = count_limits
    limits[:, VALUES] *= extremes[:, LOW, None] <= extremes[:, HIGH, None]
    limits[is_complete] = residuals["totals"][is_complete, :, None]
    has_values = limits[:, VALUES, HIGH] > 0
    is_open = has_values & ~is_complete
    cells["extremes"][has_values] = cells["scanned_extremes"][has_values] = extremes[has_values]
    products = extremes[is_open, :, None] * limits[is_open, VALUES, None]
    limits[is_open, SUM] = np.column_stack([products.min((1, 2)), products.max((1, 2))])
    magnitudes = np.column_stack([limits[:, ROWS, HIGH] > 0, (cells["extremes"] * [-1, 1]).clip(0)])
    residuals["max_weighted"][:, 1] = np.minimum(matched.max_weighted, magnitudes * matched.max_weighted[:, :1])
    return cells, residuals


def _move_to_models(cells: np.ndarray, residuals: np.ndarray, base_totals: np.ndarray, parts: np.ndarray) -> None:
    """Model a cell as its base times the share of its part. That affects the estimate, and not the interval."""
    totals, max_weighted = residuals["totals"], residuals["max_weighted"][:, 1]
    for target in range(SUM + 1):
        models = base_totals[:, target] * (max_weighted[:, 0] > 0)
        models *= (np.bincount(parts, totals[:, target]) / np.bincount(parts, models)).take(parts)
        is_near = np.abs(models) <= _MAX_MODEL_FACTOR * (np.abs(totals[:, target]) + max_weighted.max(1))
        cells["resolved"][:, target] = np.where(is_near & (max_weighted[:, 0] > 0), models, totals[:, target])
    totals -= cells["resolved"][:, : SUM + 1]


@np.errstate(all="ignore")
def scatter_rows(
    grouping: Grouping, choice: StratumChoice, conditions: Conditions, operand: Operand, row_budget: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return `PassRequest.unpredicted` for one synopsis. A pass without its open axes gives the hard limits."""
    base, base_cells, parts = select_base(grouping, choice)
    result = run_pass(
        prepare_pass(base, [choice._replace(open_axes={})], conditions, operand, ()), 1.0, _BASE_EFFORT
    ).cells
    count_limits = np.zeros((grouping.cell_count, 2, 2))
    max_counts = result.count_limits[base_cells, :, HIGH]
    count_limits[:, :, HIGH] = np.minimum(max_counts, _limit_parts(grouping, choice)[:, None])
    extremes = find_value_limits(grouping, operand, result.extremes[base_cells])
    cells, residuals = sum_rows(collect_rows(grouping, choice, conditions, operand, row_budget), count_limits, extremes)
    _move_to_models(cells, residuals, result.intervals[base_cells, :, CENTER], parts)
    return cells, residuals


def share_row_budget(view: SynopsisView, choices: Sequence[StratumChoice], effort: Effort) -> np.ndarray:
    row_counts = np.array([view.synopses[choice.synopsis_index].row_count for choice in choices])
    return effort.sampled_row_budget / DECODED_ROW_COST * row_counts / max(row_counts.sum(), 1)


def collect_values(grouping: Grouping, conditions: Conditions, operand: Operand, effort: Effort) -> MatchedRows:
    """Return the passing sampled rows of all synopses in which `operand` is not NULL."""
    parts = [MatchedRows(np.empty(0, np.int64), np.empty(0), np.empty(0), np.zeros((grouping.cell_count, 3)))]
    choices = grouping.get_choices(conditions)
    for choice, row_budget in zip(choices, share_row_budget(grouping.view, choices, effort), strict=True):
        parts.append(collect_rows(grouping, choice, conditions, operand, row_budget))
    cells, weights, values = (np.concatenate([part[field] for part in parts]) for field in range(3))  # type: ignore[misc]
    kept = (~np.isnan(values)).nonzero()[0]
    return MatchedRows(cells[kept], weights[kept], values[kept], np.max([part.max_weighted for part in parts], 0))
