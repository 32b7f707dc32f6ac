"""Execution of a plan over the aggregations that a source answers at one watermark."""

from dataclasses import dataclass
from functools import partial
from typing import Protocol

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.query_budget import check_budget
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
from draftmark.sql.frame_types import FRAME_TYPES, conform_array, convert_to_result
from draftmark.sql.frames import (
    Frame,
    build_exact_interval,
    concatenate_frames,
    conform_interval,
    fill_mask,
)
from draftmark.sql.grouping import KeyCase
from draftmark.sql.operators import build_and
from draftmark.sql.plan import AggregateScan, PreviewScan, Regroup, SelectPlan, Stage, TableRows
from draftmark.sql.predicate_algebra import NO_ROWS
from draftmark.sql.projection import GroupSelector, Projection, project_rows
from draftmark.sql.regroup import regroup_frame
from draftmark.sql.tokens import check_limit

MAX_JOINED_ROW_COUNT = 50_000

_COUNT_ROWS = Measure("count")


class RowSource(Protocol):
    """One table at one watermark."""

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates: ...

    async def preview_rows(self, columns: tuple[str, ...], predicate: Predicate, limit: int) -> pa.Table: ...


@dataclass(frozen=True)
class SelectResult:
    """`max_relative_error` is the largest relative error of a cell in `table`, or of a selection in any stage."""

    table: pa.Table
    max_relative_error: float
    group_ids: list[str] | None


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
        self.max_selection_error = 0.0

    async def run_stage(self, stage: Stage, keeps_possible_rows: bool, is_empty: bool = False) -> Projection:
        """With `is_empty`, no row of the result is needed, so the table is not read."""
        source, is_empty = stage.source, is_empty or stage.limit == 0
        if isinstance(source, AggregateScan):
            projection = await self._run_aggregate_scan(source, stage, keeps_possible_rows, is_empty)
        else:
            projection = project_rows(
                stage, await self._load_frame(source, keeps_possible_rows, is_empty), keeps_possible_rows
            )
        if projection.selection_errors is not None:
            self.max_selection_error = projection.selection_errors.max(initial=self.max_selection_error)
        return projection

    async def _load_frame(
        self, source: PreviewScan | Regroup | Stage | None, keeps_possible_rows: bool, is_empty: bool
    ) -> Frame:
        if isinstance(source, PreviewScan):
            return await self._run_preview_scan(source, is_empty)
        if isinstance(source, Regroup):
            return regroup_frame(source, (await self.run_stage(source.source, True, is_empty)).frame)
        return Frame([], 1) if source is None else (await self.run_stage(source, keeps_possible_rows, is_empty)).frame

    async def _aggregate(
        self, aggregation: Aggregation, select_groups: GroupSelector, is_empty: bool
    ) -> GroupEstimates:
        if is_empty or aggregation.predicate == NO_ROWS:
            return _build_empty_estimates(aggregation)
        return await self._source.aggregate(aggregation, select_groups)

    async def _find_occupied_days(self, rows: TableRows, column: str, prerequisites: Prerequisites) -> np.ndarray:
        """A source lists every bucket that may hold a row, so no row has its `column` on another day."""
        condition = rows.condition
        conjuncts = condition.arguments if type(condition) is Call and condition.name == "and" else (condition,)
        condition = build_and(*(conjunct for conjunct in conjuncts if not find_calls(conjunct, "field")))
        predicate = FilterCompiler(prerequisites).compile_condition(condition)
        aggregation = Aggregation(predicate, (TimeBucketKey(column, "day"),), (_COUNT_ROWS,))
        selector = GroupSelector(Stage(None, (), limit=0), lambda estimates: Frame([], estimates.group_count), False)
        days = (await self._aggregate(aggregation, selector, False)).keys[0].drop_null()
        return np.sort(convert_to_numpy(conform_array(days, SqlType.TIMESTAMP)))

    async def _load_prerequisites(self, rows: TableRows, conditions: list[Expression]) -> Prerequisites | None:
        fields = [call for condition in conditions if condition is not TRUE for call in find_calls(condition, "field")]
        if not fields and not rows.subqueries:
            return None
        prerequisites = Prerequisites()
        for index, stage in rows.subqueries:
            frame = (await self.run_stage(stage, keeps_possible_rows=stage.limit is None)).frame
            if stage.limit is None and frame.is_certain is not None and not frame.is_certain.all():
                message = "the estimates do not decide which rows the joined subquery has; use mode 'exact'"
                raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
            check_limit("the row count of a joined subquery", frame.row_count, MAX_JOINED_ROW_COUNT)
            prerequisites.subquery_columns[index] = [column.estimate.to_pylist() for column in frame.columns]
        nodes = [node for call in fields for node in walk_expression(call)]
        for column in sorted({node.name for node in nodes if type(node) is TableColumn and node.type in TIME_TYPES}):
            prerequisites.occupied_days[column] = await self._find_occupied_days(rows, column, prerequisites)
        return prerequisites

    async def _run_aggregate_scan(
        self, scan: AggregateScan, stage: Stage, keeps_possible_rows: bool, is_empty: bool
    ) -> Projection:
        prerequisites = None if is_empty else await self._load_prerequisites(scan.rows, scan.list_conditions())
        aggregations = scan.static_aggregations if prerequisites is None else scan.compile_aggregations(prerequisites)
        if len(aggregations) == 1:
            selector = GroupSelector(stage, partial(_build_frame, scan, *aggregations[0]), keeps_possible_rows)
            return selector.project_groups(await self._aggregate(aggregations[0][1], selector, is_empty))
        # Which groups of one aggregation are listed depends on the other aggregations.
        measure_slots = tuple(Slot(*item) for item in enumerate(scan.measure_types, len(scan.key_cases)))
        frames, group_count = [], 0
        for cases, aggregation in aggregations:
            check_budget()
            build_frame = partial(_build_frame, scan, cases, aggregation)
            selector = GroupSelector(Stage(scan, measure_slots), build_frame, keeps_possible_rows)
            frames.append(build_frame(await self._aggregate(aggregation, selector, is_empty)))
            group_count += frames[-1].row_count
            check_limit("the number of groups", group_count, MAX_GROUP_COUNT)
            check_cell_count(group_count, len(aggregation.measures))
        return project_rows(stage, concatenate_frames(frames), keeps_possible_rows)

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


async def execute_select(plan: SelectPlan, source: RowSource) -> SelectResult:
    executor = _Executor(source)
    projection = await executor.run_stage(plan.stage, keeps_possible_rows=False)
    frame = projection.frame
    arrays: list[pa.Array] = []
    for column, output, has_bounds in zip(frame.columns, plan.stage.outputs, plan.has_bounds, strict=True):
        parts = [column.estimate, column.low, column.high] if has_bounds else [column.estimate]
        arrays += convert_to_result(parts, output.type, plan.result_schema.field(len(arrays)).type)
    if plan.stage.is_grouped:
        bits = np.packbits(~fill_mask(frame.has_rows, frame.row_count), bitorder="little")
        arrays.append(pa.Array.from_buffers(pa.bool_(), frame.row_count, [None, pa.py_buffer(bits)]))
    schema = plan.result_schema
    if any(pa.types.is_decimal(values.type) for values in arrays):
        schema = pa.schema([field.with_type(values.type) for field, values in zip(schema, arrays, strict=True)])
    max_relative_error = float(projection.row_errors.max(initial=executor.max_selection_error))
    group_ids = None if frame.group_ids is None else frame.group_ids.tolist()
    return SelectResult(pa.Table.from_arrays(arrays, schema=schema), max_relative_error, group_ids)
