"""The evaluation of an aggregation's measures: one pass for each filter and operand, in batches of groups."""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.concurrency.query_budget import ByteScope, ModelForecast, charge_bytes
from draftmark.errors import DraftmarkError
from draftmark.model.estimation import answers
from draftmark.model.estimation.allocation import NO_RANKING, Effort, Ranking
from draftmark.model.estimation.attained_extremes import narrow_extremes
from draftmark.model.estimation.axes import convert_from_ordinals, count_nulls, list_occupied_bins
from draftmark.model.estimation.cell_state import ROWS, SUM, VALUES
from draftmark.model.estimation.conditions import compile_conditions, merge_ranges
from draftmark.model.estimation.distributions import bound_distribution
from draftmark.model.estimation.grouping import Grouping, check_group_count
from draftmark.model.estimation.intervals import MEAN
from draftmark.model.estimation.operands import can_be_null, choose_operand, is_integer_operand
from draftmark.model.estimation.parts import estimate_cells
from draftmark.model.estimation.sampled_rows import Operand
from draftmark.model.estimation.scattered_rows import collect_values, find_value_limits
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    GroupEstimates,
    Interval,
    Measure,
    Predicate,
    RangeCondition,
    TextCondition,
)
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.expressions import build_needs_exact_error
from draftmark.sql.planning.predicate_algebra import ALL_ROWS

_BATCH_CELL_COUNT = 1 << 16
_BATCH_RANGE_COUNT = 4096
_RANGES_PER_CELL = 16  # So many slices cost as much as a cell.
_RESULT_BYTES = 48  # Of one key or measure of one group.
_TARGETS = {"count": VALUES, "sum": SUM, "avg": MEAN, "stddev": MEAN}

_PassKey = tuple[Predicate, Operand]  # A measure's filter and operand.


def _has_no_null(view: SynopsisView, name: str) -> bool:
    return not any(count_nulls(stored, name) for stored in view.synopses)


def plan_measure(view: SynopsisView, measure: Measure) -> tuple[_PassKey, int | None]:
    """Return the pass that `measure` needs, and the target that it refines."""
    name = measure.column
    if measure.function == "count_distinct":
        raise build_needs_exact_error("the models count the distinct values only of a column whose values they list")
    is_row_count = name and measure.function == "count" and view.get_shared(_has_no_null, name)
    if is_row_count or not (name or measure.expression):
        return (measure.filter, None), ROWS
    if name and measure.function == "count" and not all(name in each.synopsis.measures for each in view.synopses):
        is_text = view.schema.get_column(name).storage_type is StorageType.TEXT
        condition = TextCondition(name, "in", (), True) if is_text else RangeCondition(name, ((None, None),))
        return (And((measure.filter, condition)), None), ROWS
    return (measure.filter, choose_operand(view, measure)), _TARGETS.get(measure.function)


def _find_table_extreme(view: SynopsisView, aggregation: Aggregation, measure: Measure) -> Interval | None:
    """Return the exact value of the MIN or MAX `measure`, if it is of all rows of a column and the synopses have it."""
    name, is_whole = measure.column, aggregation.predicate == measure.filter == ALL_ROWS and not aggregation.group_keys
    if not (name and is_whole) or view.is_category(name):
        return None
    if not all(stored.synopsis.has_attained_extremes for stored in view.synopses):
        return None
    ordinals = np.sort(np.concatenate([list_occupied_bins(stored, name)[0].ravel() for stored in view.synopses]))
    storage_type = view.schema.get_column(name).storage_type
    values = convert_from_ordinals(ordinals, storage_type is StorageType.DOUBLE).tolist() or [None]
    return Interval(*[pa.array([values[-(measure.function == "max")]], ARROW_TYPES[storage_type])] * 3)


class Evaluation:
    subtracts_copies = False  # Whether the estimates omit replaced rows, which `view` still has.

    def __init__(self, view: SynopsisView, aggregation: Aggregation, quantile: float, effort: Effort) -> None:
        self.view, self.aggregation, self.quantile, self.read_row_count = view, aggregation, quantile, 0.0
        self._known: dict[Measure, Interval] = {}
        planned, columns = [], {}
        for measure in aggregation.measures:
            if measure.function in ("min", "max") and (found := _find_table_extreme(view, aggregation, measure)):
                self._known[measure] = found
                continue
            (filter_, operand), target = plan_measure(view, measure)
            planned.append((measure, filter_, operand, target))
            if isinstance(operand, str):
                columns[filter_] = operand
        passes: dict[_PassKey, dict[Measure, int | None]] = {}
        for measure, filter_, operand, target in planned:  # Any pass over a column with the same filter counts rows.
            passes.setdefault((filter_, operand or columns.get(filter_)), {})[measure] = target
        if aggregation.group_keys and all(filter_ != ALL_ROWS for filter_, _ in passes):
            passes[ALL_ROWS, None] = {}
        top, self._ranking = aggregation.top_groups, NO_RANKING
        ranked = aggregation.measures[top.measure_index] if top else None
        # The first pass lists the groups, and if possible ranks them.
        self._passes, self.effort = list(passes.items()), effort
        if len(passes) > 1:
            self._passes.sort(key=lambda item: (item[0][0] != ALL_ROWS, ranked not in item[1]))
            self.effort = effort._replace(sampled_row_budget=effort.sampled_row_budget / len(passes))
        if top and ranked and self._passes and ranked.function in ("count", "sum") and ranked in self._passes[0][1]:
            self._ranking = Ranking(self._passes[0][1][ranked] or ROWS, top.group_count)

    def estimate_groups(self, grouping: Grouping) -> GroupEstimates:
        """Return those groups of `grouping` that may have a row."""
        range_count = len(grouping.time_axis.subranges if grouping.time_axis else grouping.conditions.time_ranges)
        if grouping.time_group_count > 1 and range_count > _BATCH_RANGE_COUNT:
            return self._estimate_time_batches(grouping)
        group_size = max(grouping.time_group_count, range_count // _RANGES_PER_CELL, 1)
        group_ids, step = grouping.group_ids, max(_BATCH_CELL_COUNT // group_size, 1)
        starts, parts, measure_count = range(0, len(group_ids), step), [], len(self.aggregation.measures)
        description = f"{measure_count} aggregates of {grouping.cell_count:,} groups"
        forecast = ModelForecast(len(starts) * len(self._passes), description)
        if len(starts) <= 1:
            return self._estimate_batch(grouping, self.effort, forecast)
        effort = self.effort._replace(sampled_row_budget=self.effort.sampled_row_budget / len(starts))
        for start in starts:
            parts.append(
                self._estimate_batch(grouping.select_groups(group_ids[start : start + step]), effort, forecast)
            )
            check_group_count(group_count := sum(part.group_count for part in parts))
            check_cell_count(group_count, measure_count)
        return answers.concatenate_groups(parts)

    def _estimate_time_batches(self, grouping: Grouping) -> GroupEstimates:
        """Each range of time takes about 2 KB for every tier of every synopsis."""
        axis, parts, measure_count = grouping.time_axis, [], len(self.aggregation.measures)
        assert axis is not None
        if measure_count > 1:
            try:
                check_cell_count(grouping.cell_count, measure_count)
            except DraftmarkError:  # Counting the groups first refuses the query sooner.
                counting = replace(self.aggregation, measures=(Measure("count"),), top_groups=None)
                counts = Evaluation(self.view, counting, self.quantile, self.effort).estimate_groups(grouping)
                check_cell_count(counts.group_count, measure_count)
        step = max(_BATCH_RANGE_COUNT * grouping.time_group_count // len(axis.subranges), 1)
        order = ((axis.positions - 1) // step).argsort(kind="stable")
        batches = np.split(axis.subranges[order], np.flatnonzero(np.diff((axis.positions[order] - 1) // step)) + 1)
        forecast = ModelForecast(len(batches), f"{measure_count} aggregates of {grouping.cell_count:,} groups")
        budget = self.effort.sampled_row_budget * max(len(self._passes), 1) / len(batches)
        for subranges in batches:
            ranges = tuple((low, high + 1) for low, high in merge_ranges(subranges).tolist())
            predicate = And((self.aggregation.predicate, RangeCondition(axis.name, ranges)))
            aggregation = replace(self.aggregation, predicate=predicate, top_groups=None)
            evaluation = Evaluation(
                self.view, aggregation, self.quantile, self.effort._replace(sampled_row_budget=budget)
            )
            batch = Grouping(self.view, aggregation.group_keys, compile_conditions(self.view, predicate))
            parts.append(
                evaluation.estimate_groups(batch.select_groups(np.intersect1d(batch.group_ids, grouping.group_ids)))
            )
            self.read_row_count += evaluation.read_row_count
            check_group_count(group_count := sum(part.group_count for part in parts))
            check_cell_count(group_count, measure_count)
            forecast.finish_step()
        return answers.concatenate_groups(parts)

    def _estimate_batch(self, grouping: Grouping, effort: Effort, forecast: ModelForecast) -> GroupEstimates:
        aggregation, intervals, limits = self.aggregation, dict(self._known), {}
        listed, may_be_empty, ranking = np.zeros(1, np.int64), None, self._ranking
        for (filter_, operand), targets in self._passes:
            conditions = grouping.conditions
            if filter_ != ALL_ROWS:
                conditions = compile_conditions(self.view, And((aggregation.predicate, filter_)))
            with ByteScope():
                refined = {target for target in targets.values() if target is not None}
                result, read_row_count, ranking = estimate_cells(
                    grouping, conditions, operand, refined, self.quantile, effort, ranking
                )
                self.read_row_count += read_row_count
                is_never_null = bool(aggregation.group_keys and operand) and filter_ == ALL_ROWS
                is_never_null = is_never_null and not can_be_null(grouping, conditions, operand)
                if aggregation.group_keys and may_be_empty is None:
                    listed, may_be_empty = answers.list_groups(result.count_limits, VALUES if is_never_null else ROWS)
                    check_cell_count(len(listed), len(aggregation.measures))
                rows = None
                for measure, target in targets.items():
                    if not operand or measure.function == "count":
                        intervals[measure] = answers.build_count(result, listed, target or ROWS, may_be_empty)
                    else:
                        if measure.function in ("sum", "avg"):
                            values = answers.take_target(result.intervals, listed, _TARGETS[measure.function])
                        else:
                            rows = rows or collect_values(grouping, conditions, operand, effort)
                            extremes = find_value_limits(grouping, operand, result.extremes)
                            values = bound_distribution(measure, rows, extremes, result, self.quantile)
                            values = narrow_extremes(grouping, conditions, measure, values).take(listed, 1)
                        flags = is_integer_operand(self.view, operand), is_never_null
                        intervals[measure] = answers.build_value(result, listed, values, measure.function, *flags)
                    if aggregation.needs_limits and measure.function != "stddev":
                        limits[measure] = answers.get_limits(result, listed, measure.function, target or ROWS)
            forecast.finish_step()
        column_count = len(aggregation.group_keys) + len(aggregation.measures)
        charge_bytes(_RESULT_BYTES * len(listed) * column_count, "the groups")
        ordered = tuple(intervals[measure] for measure in aggregation.measures)
        return GroupEstimates(grouping.build_keys(listed), ordered, len(listed), may_be_empty, limits=limits)
