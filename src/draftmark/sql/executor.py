"""Execution of a plan over the aggregations that a source answers at one watermark."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    MAX_GROUP_COUNT,
    Aggregation,
    GroupEstimates,
    Interval,
    Measure,
    Predicate,
    TimeBucketKey,
)
from draftmark.sql.arrays import convert_to_numpy
from draftmark.sql.cell_limit import check_cell_count
from draftmark.sql.evaluator import evaluate_expression
from draftmark.sql.expressions import (
    TIME_TYPES,
    TRUE,
    Call,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    find_calls,
    walk_expression,
)
from draftmark.sql.filters import FilterCompiler, Prerequisites
from draftmark.sql.frames import (
    FRAME_TYPES,
    Frame,
    build_exact_interval,
    concatenate_frames,
    conform_array,
    conform_interval,
    convert_to_result,
    fill_mask,
    is_exact_interval,
    unify_integer_widths,
)
from draftmark.sql.grouping import KeyCase
from draftmark.sql.operators import build_and
from draftmark.sql.plan import AggregateScan, PreviewScan, Regroup, SelectPlan, Stage, TableRows
from draftmark.sql.predicate_algebra import NO_ROWS
from draftmark.sql.regroup import regroup_frame
from draftmark.sql.selection import select_rows
from draftmark.sql.time_zones import DAY_US
from draftmark.sql.tokens import check_limit

GroupSelector = Callable[[GroupEstimates], np.ndarray]

MAX_JOINED_ROW_COUNT = 50_000

_COUNT_ROWS = Measure("count")


class RowSource(Protocol):
    """One table at one watermark."""

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        """`select_groups` returns the indices of the groups that the query would keep."""
        ...

    async def preview_rows(self, columns: tuple[str, ...], predicate: Predicate, limit: int) -> pa.Table: ...


@dataclass(frozen=True)
class SelectResult:
    """`max_relative_error` is the largest half-width of an interval in `table`, relative to its estimate."""

    table: pa.Table
    max_relative_error: float


def _select_all_groups(estimates: GroupEstimates) -> np.ndarray:
    return np.arange(estimates.group_count)


def _build_empty_estimates(aggregation: Aggregation) -> GroupEstimates:
    group_count = 0 if aggregation.group_keys else 1
    values = [[0 if measure.function == "count" else None] * group_count for measure in aggregation.measures]
    measures = tuple(build_exact_interval(pa.array(value)) for value in values)
    return GroupEstimates((pa.array([]),) * len(aggregation.group_keys), measures, group_count)


def _evaluate_key(case: KeyCase, aggregation: Aggregation, estimates: GroupEstimates) -> Interval:
    if case.key is None:
        return evaluate_expression(case.value, Frame([], estimates.group_count))
    label_type = next(node.type for node in walk_expression(case.value) if type(node) is Slot)
    labels = conform_array(estimates.keys[aggregation.group_keys.index(case.key)], label_type)
    return evaluate_expression(case.value, Frame([build_exact_interval(labels)], estimates.group_count))


def _build_frame(
    scan: AggregateScan, cases: tuple[KeyCase, ...], aggregation: Aggregation, estimates: GroupEstimates
) -> Frame:
    keys = [_evaluate_key(case, aggregation, estimates) for case in cases]
    measures = list(map(conform_interval, estimates.measures, scan.measure_types))
    if not cases:
        return Frame(measures, estimates.group_count)
    has_rows = None if estimates.may_be_empty is None else ~estimates.may_be_empty
    if _COUNT_ROWS not in aggregation.measures:
        return Frame([*keys, *measures], estimates.group_count, None, has_rows, has_rows)
    counts = measures[aggregation.measures.index(_COUNT_ROWS)]
    has_rows = fill_mask(has_rows, estimates.group_count) & (convert_to_numpy(counts.low) > 0)
    frame = Frame([*keys, *measures], estimates.group_count, convert_to_numpy(counts.estimate) > 0, has_rows, has_rows)
    if not aggregation.group_keys and counts.high[0].as_py() == 0:  # A constant key forms a group only if it has rows.
        return frame.take_rows(np.arange(0), frozenset(range(len(frame.columns))))
    return frame


class _Executor:
    def __init__(self, source: RowSource) -> None:
        self._source = source

    async def run_stage(self, stage: Stage, keeps_possible_rows: bool, is_empty: bool = False) -> Frame:
        """With `is_empty`, no row of the result is needed, so the table is not read."""
        source, is_empty = stage.source, is_empty or stage.limit == 0
        if isinstance(source, AggregateScan):
            frame = await self._run_aggregate_scan(source, stage, keeps_possible_rows, is_empty)
        elif isinstance(source, PreviewScan):
            frame = await self._run_preview_scan(source, is_empty)
        elif isinstance(source, Regroup):
            frame = regroup_frame(source, await self.run_stage(source.source, True, is_empty))
        else:
            frame = Frame([], 1) if source is None else await self.run_stage(source, keeps_possible_rows, is_empty)
        frame, indices = select_rows(stage, frame, keeps_possible_rows)
        if indices is not None:
            frame = frame.take_rows(indices, stage.output_slot_indices)
        check_cell_count(frame.row_count, len(stage.outputs))
        columns = [evaluate_expression(output, frame) for output in stage.outputs]
        return Frame(columns, frame.row_count, *frame.masks)

    async def _aggregate(
        self, aggregation: Aggregation, select_groups: GroupSelector, is_empty: bool
    ) -> GroupEstimates:
        if is_empty or aggregation.predicate == NO_ROWS:
            return _build_empty_estimates(aggregation)
        return await self._source.aggregate(aggregation, select_groups)

    async def _find_time_range(self, rows: TableRows, column: str, prerequisites: Prerequisites) -> tuple[int, int]:
        """Bound a timestamp column. A source lists every bucket that may hold a row, so the bounds are certain."""
        condition = rows.condition
        conjuncts = condition.arguments if type(condition) is Call and condition.name == "and" else (condition,)
        condition = build_and(*(conjunct for conjunct in conjuncts if not find_calls(conjunct, "field")))
        predicate = FilterCompiler(prerequisites).compile_condition(condition)
        aggregation = Aggregation(predicate, (TimeBucketKey(column, "day"),), (_COUNT_ROWS,))
        days = (await self._aggregate(aggregation, lambda estimates: np.arange(0), False)).keys[0].drop_null()
        starts = convert_to_numpy(conform_array(days, SqlType.TIMESTAMP))
        return (int(starts.min()), int(starts.max()) + DAY_US) if len(starts) else (0, 0)

    async def _load_prerequisites(self, rows: TableRows, conditions: list[Expression]) -> Prerequisites | None:
        fields = [call for condition in conditions if condition is not TRUE for call in find_calls(condition, "field")]
        if not fields and not rows.subqueries:
            return None
        prerequisites = Prerequisites()
        for index, stage in rows.subqueries:
            frame = await self.run_stage(stage, keeps_possible_rows=stage.limit is None)
            if stage.limit is None and frame.is_certain is not None and not frame.is_certain.all():
                message = "the estimates do not decide which rows the joined subquery has; use mode 'exact'"
                raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
            check_limit("the row count of a joined subquery", frame.row_count, MAX_JOINED_ROW_COUNT)
            prerequisites.subquery_columns[index] = [column.estimate.to_pylist() for column in frame.columns]
        nodes = [node for call in fields for node in walk_expression(call)]
        for column in sorted({node.name for node in nodes if type(node) is TableColumn and node.type in TIME_TYPES}):
            prerequisites.time_ranges[column] = await self._find_time_range(rows, column, prerequisites)
        return prerequisites

    async def _run_aggregate_scan(
        self, scan: AggregateScan, stage: Stage, keeps_possible_rows: bool, is_empty: bool
    ) -> Frame:
        prerequisites = None if is_empty else await self._load_prerequisites(scan.rows, scan.list_conditions())
        aggregations = scan.static_aggregations if prerequisites is None else scan.compile_aggregations(prerequisites)

        def select_groups(estimates: GroupEstimates) -> np.ndarray:
            indices = select_rows(stage, _build_frame(scan, *aggregations[0], estimates), keeps_possible_rows)[1]
            return _select_all_groups(estimates) if indices is None else indices

        frames, group_count = [], 0
        for cases, aggregation in aggregations:
            selector = select_groups if len(aggregations) == 1 else _select_all_groups
            frames.append(
                _build_frame(scan, cases, aggregation, await self._aggregate(aggregation, selector, is_empty))
            )
            group_count += frames[-1].row_count
            check_limit("the number of groups", group_count, MAX_GROUP_COUNT)
            check_cell_count(group_count, len(aggregation.measures))
        return concatenate_frames(frames)

    async def _run_preview_scan(self, scan: PreviewScan, is_empty: bool) -> Frame:
        predicate: Predicate = NO_ROWS
        if scan.limit and not is_empty:
            prerequisites = await self._load_prerequisites(scan.rows, [scan.rows.condition])
            predicate = FilterCompiler(prerequisites or Prerequisites()).compile_condition(scan.rows.condition)
        if predicate == NO_ROWS:
            return Frame([build_exact_interval(pa.array([], FRAME_TYPES[item])) for item in scan.column_types], 0)
        table = (await self._source.preview_rows(scan.columns, predicate, scan.limit)).slice(0, scan.limit)
        columns = [
            conform_array(table[name].cast(FRAME_TYPES[sql_type]).combine_chunks(), sql_type)
            for name, sql_type in zip(scan.columns, scan.column_types, strict=True)
        ]
        return Frame(list(map(build_exact_interval, columns)), table.num_rows)


def _compute_max_relative_error(interval: Interval, sql_type: SqlType) -> float:
    if is_exact_interval(interval) or len(interval.estimate) == 0:
        return 0.0
    if sql_type in (SqlType.TEXT, SqlType.BOOLEAN):
        return 0.0 if interval.low.equals(interval.high) else math.inf
    parts = [interval.estimate, interval.low, interval.high]
    if any(null_counts := [part.null_count for part in parts]):
        if len(set(null_counts)) > 1:
            return math.inf
        parts = [part.drop_null() for part in parts]
    if sql_type is SqlType.WIDE_INTEGER:
        parts = [part.cast(pa.float64()) if pa.types.is_decimal(part.type) else part for part in parts]
    estimates, low, high = map(convert_to_numpy, parts)
    with np.errstate(all="ignore"):  # An exact zero gives NaN, which fmax skips.
        return float(np.fmax.reduce(np.abs((high - low) / estimates), initial=0.0)) / 2


async def execute_select(plan: SelectPlan, source: RowSource) -> SelectResult:
    frame = await _Executor(source).run_stage(plan.stage, keeps_possible_rows=False)
    arrays: list[pa.Array] = []
    is_existence_certain = frame.is_certain is None or any(plan.has_bounds) or frame.is_certain.all()
    max_relative_error = 0.0 if is_existence_certain else math.inf
    for column, output, has_bounds in zip(frame.columns, plan.stage.outputs, plan.has_bounds, strict=True):
        parts = unify_integer_widths([column.estimate, column.low, column.high]) if has_bounds else [column.estimate]
        arrays += [convert_to_result(part, output.type) for part in parts]
        max_relative_error = max(max_relative_error, _compute_max_relative_error(column, output.type))
    if plan.stage.is_grouped:
        arrays.append(pa.array(~fill_mask(frame.has_rows, frame.row_count)))
    schema = plan.result_schema
    if any(output.type is SqlType.WIDE_INTEGER for output in plan.stage.outputs):
        schema = pa.schema([field.with_type(values.type) for field, values in zip(schema, arrays, strict=True)])
    return SelectResult(pa.Table.from_arrays(arrays, schema=schema), max_relative_error)
