"""Execution of a plan over the aggregations that a source answers at one watermark."""

from dataclasses import dataclass, replace
from functools import partial
from itertools import chain, compress
from typing import cast

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import combine_column
from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    MAX_GROUP_COUNT,
    Aggregation,
    GroupEstimates,
    Interval,
    Predicate,
    RowOrder,
)
from draftmark.sql.arrays import encode_groups, get_null_mask
from draftmark.sql.binding.operators import build_and
from draftmark.sql.evaluation.frame_types import FRAME_TYPES, conform_array
from draftmark.sql.evaluation.frames import (
    Frame,
    LookupTable,
    build_exact_interval,
    concatenate_frames,
    fill_mask,
)
from draftmark.sql.evaluation.row_expressions import encode_expression
from draftmark.sql.evaluation.vectors import require_exact
from draftmark.sql.execution.cell_errors import compute_relative_errors
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.execution.certain_claims import (
    can_answer_without_limits,
    find_claimed_cells,
    remove_limits,
    widen_unproven_cells,
)
from draftmark.sql.execution.generated_rows import generate_rows
from draftmark.sql.execution.group_frames import COUNT_ROWS, build_empty_estimates, build_group_frame
from draftmark.sql.execution.group_ids import prefix_group_ids, request_group_ids
from draftmark.sql.execution.precision import is_number_type
from draftmark.sql.execution.projection import GroupSelector, Projection, compute_miss_rate_share, project_rows
from draftmark.sql.execution.regroup import regroup_frame
from draftmark.sql.execution.result_cells import convert_interval
from draftmark.sql.execution.results import SelectResult, build_table, convert_outputs
from draftmark.sql.execution.row_sources import Recording, RecordingSource, ReplayedSource, RowSource
from draftmark.sql.execution.single_scan import find_single_scan
from draftmark.sql.execution.windows import append_windows
from draftmark.sql.expressions import (
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_invalid_error,
    build_needs_exact_error,
    build_unsupported_error,
    find_calls,
    walk_expression,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.filters import (
    FilterCompiler,
    Prerequisites,
    build_day_aggregation,
    list_calendar_columns,
    list_occupied_days,
)
from draftmark.sql.planning.fixed_point import encode_sortable
from draftmark.sql.planning.grouping import merge_key_case
from draftmark.sql.planning.lookups import resolve_subqueries
from draftmark.sql.planning.plan import (
    MAX_JOINED_ROW_COUNT,
    AggregateScan,
    Concatenation,
    ListedRows,
    PreviewScan,
    Regroup,
    SelectPlan,
    Series,
    Stage,
    StageSource,
    Subquery,
    TableRows,
    WindowScan,
)
from draftmark.sql.planning.predicate_algebra import NO_ROWS

_MIN_SHARE_REDUCTION = 2  # Wider intervals add contenders, so smaller steps of the miss rate could take many runs.


def _mark_possible_nulls(frame: Frame, key_count: int) -> Frame:
    """Return the values that a LEFT JOIN reads, given that some rows of `frame` may not exist."""
    is_likely, is_certain = (fill_mask(mask, frame.row_count) for mask in (frame.is_likely, frame.is_certain))
    columns = frame.columns[:key_count]
    for column in frame.columns[key_count:]:
        may_be_null = ~is_certain & ~(get_null_mask(column.low) & get_null_mask(column.estimate))
        may_be_null |= False if column.may_be_null is None else column.may_be_null
        columns.append(Interval(pc.if_else(is_likely, column.estimate, None), column.low, column.high, may_be_null))
    return Frame(columns, frame.row_count, is_certain=is_certain)


def _load_rows(scan: PreviewScan, rows: pa.Table) -> Frame:
    columns = [
        conform_array(combine_column(rows[name].cast(FRAME_TYPES[sql_type])), sql_type)
        for name, sql_type in zip(scan.columns, scan.column_types, strict=True)
    ]
    return Frame(list(map(build_exact_interval, columns)), rows.num_rows)


def _build_lookup_table(subquery: Subquery, frame: Frame) -> LookupTable:
    if subquery.kind == "scalar" and frame.row_count > 1:
        raise build_invalid_error("a subquery in an expression returned more than one row")
    if frame.row_count > MAX_JOINED_ROW_COUNT:
        message = f"a joined table or subquery has more than {MAX_JOINED_ROW_COUNT:,} rows"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, message)
    keys = [require_exact(column, "a key of a JOIN or of IN") for column in frame.columns[: subquery.key_count]]
    has_key = ~np.any([get_null_mask(key) for key in keys], axis=0)
    _, row_indices = encode_groups(keys, frame.row_count)
    row_indices = row_indices[has_key[row_indices]]
    if subquery.kind == "join" and len(row_indices) < has_key.sum():
        if not (is_certain := fill_mask(frame.is_certain, frame.row_count)).all():
            _build_lookup_table(subquery, frame.take_rows(np.flatnonzero(is_certain)))  # It raises a certain error.
            raise build_needs_exact_error("the estimates do not decide whether a key of a JOIN has several rows")
        index = int(np.setdiff1d(np.flatnonzero(has_key), row_indices)[0])
        example = ", ".join(str(key[index])[:80] for key in keys)
        hint = f"its key {example} has duplicates" if type(subquery.stage.outputs[0]) is not Constant else ""
        raise build_unsupported_error("a JOIN that matches several rows of the joined table or subquery", hint)
    return LookupTable(replace(frame, is_certain=None).take_rows(row_indices), subquery.key_count, not has_key.all())


class _Executor:
    def __init__(self, source: RowSource, miss_rate_share: float, interval_source: RowSource | None = None) -> None:
        """If `source` returns hard limits, `interval_source` returns the intervals of the same aggregations."""
        self._source, self._miss_rate_share, self._interval_source = source, miss_rate_share, interval_source
        self._unproven_indices: set[int] = set()  # Of the subqueries whose rows only `interval_source` decides.
        self._possibly_empty_indices: set[int] = set()  # Of the series limits that list a group that may be empty.
        self._tables: dict[int, LookupTable] = {}
        self.max_selection_error = 0.0
        self.contender_ratio = 1.0  # The largest product of the ratios of nested stages.
        self.aggregation_count = 0

    async def run_stage(self, stage: Stage, keeps_possible_rows: bool, is_empty: bool = False) -> Projection:
        """With `is_empty`, no row of the result is needed, so the table is not read."""
        source, is_empty = stage.source, is_empty or stage.limit == 0
        sibling_ratio, self.contender_ratio = self.contender_ratio, 1.0
        if stage.subqueries or self._tables:
            stage = await self.run_subqueries(stage, keeps_possible_rows, is_empty)
            if isinstance(source, WindowScan):
                resolve = partial(resolve_subqueries, tables=self._tables, folds_constants=False)
                source = replace(source, calls=tuple(cast(Call, resolve(call)) for call in source.calls))
        if isinstance(source, AggregateScan):
            projection = await self._run_aggregate_scan(source, stage, keeps_possible_rows, is_empty)
        else:
            projection = project_rows(
                stage, await self._load_frame(source, keeps_possible_rows, is_empty), keeps_possible_rows
            )
        if stage.subqueries:
            projection = self._withdraw_subquery_claims(stage, projection)
        self.max_selection_error = max(self.max_selection_error, projection.compute_selection_error())
        self.contender_ratio *= projection.compute_contender_ratio(keeps_possible_rows)
        self.contender_ratio = max(self.contender_ratio, sibling_ratio)
        return projection

    async def run_subqueries(self, stage: Stage, keeps_possible_rows: bool, is_empty: bool) -> Stage:
        """Return `stage` with their results in its expressions."""
        combines_rows = keeps_possible_rows or isinstance(stage.source, WindowScan)
        for subquery in stage.subqueries:
            needs_certain_rows = combines_rows or not subquery.is_series_limit
            try:
                await self._run_subquery(subquery, needs_certain_rows, is_empty)
            except DraftmarkError as error:
                is_optional = subquery.names_groups and not combines_rows and can_answer_without_limits(stage)
                if error.code is not ErrorCode.NEEDS_EXACT or self._interval_source is None or not is_optional:
                    raise
                executor = _Executor(self._interval_source, self._miss_rate_share)
                await executor._run_subquery(subquery, needs_certain_rows, is_empty)
                self._tables[subquery.index] = executor._tables[subquery.index]
                self._unproven_indices.add(subquery.index)
        return stage.replace_expressions(partial(resolve_subqueries, tables=self._tables, folds_constants=False))

    def _withdraw_subquery_claims(self, stage: Stage, projection: Projection) -> Projection:
        """Remove from `projection` what the subqueries of `stage` leave uncertain."""
        indices, frame = {subquery.index for subquery in stage.subqueries}, projection.frame
        if indices & self._unproven_indices:
            frame = remove_limits(stage, frame)
        if indices & self._possibly_empty_indices:
            is_certain, self.max_selection_error = np.zeros(frame.row_count, np.bool_), np.inf
            frame = replace(frame, is_certain=is_certain, has_rows=is_certain)
        return projection if frame is projection.frame else replace(projection, frame=frame, _row_errors=None)

    async def _run_subquery(self, subquery: Subquery, needs_certain_rows: bool, is_empty: bool) -> None:
        frame = await self._load_frame(subquery.stage, needs_certain_rows, is_empty)
        if not needs_certain_rows:
            if frame.has_rows is not None and not frame.has_rows.all():
                self._possibly_empty_indices.add(subquery.index)
        elif frame.is_certain is not None and not frame.is_certain.all():
            if not subquery.allows_uncertain_rows:
                raise build_needs_exact_error("the estimates do not decide which rows a subquery has")
            frame = _mark_possible_nulls(frame, subquery.key_count)
        self._tables[subquery.index] = _build_lookup_table(subquery, frame)

    async def _load_frame(self, source: StageSource, keeps_possible_rows: bool, is_empty: bool) -> Frame:
        if isinstance(source, Stage):
            projection = await self.run_stage(source, keeps_possible_rows, is_empty)
            return projection.include_contenders() if keeps_possible_rows else projection.frame
        if isinstance(source, PreviewScan):
            return await self._run_preview_scan(source, is_empty)
        if isinstance(source, ListedRows | Series):
            return generate_rows(source, partial(resolve_subqueries, tables=self._tables, folds_constants=True))
        if isinstance(source, Regroup):
            return regroup_frame(source, await self._load_frame(source.source, True, is_empty))
        if isinstance(source, WindowScan):
            return await self._run_window_scan(source, keeps_possible_rows, is_empty)
        if isinstance(source, Concatenation):
            frames = []
            for index, branch in enumerate(source.branches):
                frames.append(prefix_group_ids(await self._load_frame(branch, keeps_possible_rows, is_empty), index))
                check_cell_count(sum(frame.row_count for frame in frames), len(branch.outputs))
            return concatenate_frames(frames)
        assert source is None
        return Frame([], 1)

    async def _run_window_scan(self, scan: WindowScan, keeps_possible_rows: bool, is_empty: bool) -> Frame:
        frame, contender_count = append_windows(scan, await self._load_frame(scan.source, True, is_empty))
        self.contender_ratio = max(self.contender_ratio, contender_count)
        if scan.listed_groups is not None:
            listed = await self._load_frame(scan.listed_groups, True, is_empty)
            is_selected = pc.is_in(pa.array(listed.group_ids, pa.string()), pa.array(frame.group_ids, pa.string()))
            return concatenate_frames([frame, listed.take_rows(np.flatnonzero(pc.invert(is_selected)))])
        if keeps_possible_rows:
            return frame
        # Rows that may pass a condition were needed for the bounds, but the estimates decide which are listed.
        _, is_certain, has_rows, is_selected = (fill_mask(mask, frame.row_count) for mask in frame.masks)
        if ((has_rows | ~is_selected) & ~is_certain).any():
            self.max_selection_error = np.inf
        return frame.take_rows(np.flatnonzero(is_selected))

    def _get_source(self, rows: TableRows) -> RowSource:
        return self._source if rows.table_name is None else self._source.get_table_source(rows.table_name)

    async def _aggregate(
        self, rows: TableRows, aggregation: Aggregation, select_groups: GroupSelector, is_empty: bool
    ) -> GroupEstimates:
        if is_empty or aggregation.predicate == NO_ROWS:
            return build_empty_estimates(aggregation)
        if self._miss_rate_share < 1:
            aggregation = msgspec.structs.replace(aggregation, miss_rate_share=self._miss_rate_share)
        self.aggregation_count += 1
        estimates = await self._get_source(rows).aggregate(aggregation, select_groups)
        if estimates.selection_error and select_groups.keeps_possible_rows:
            raise build_needs_exact_error("the estimates do not decide which rows a subquery's LIMIT selects")
        self.max_selection_error = max(self.max_selection_error, estimates.selection_error)
        return estimates

    async def _list_groups(self, rows: TableRows, aggregation: Aggregation) -> GroupEstimates:
        """Return every group that may have a row, without refining any."""
        selector = GroupSelector(Stage(None, (), limit=0), lambda estimates: Frame([], estimates.group_count), False)
        return await self._aggregate(rows, aggregation, selector, False)

    async def _merge_key_cases(self, scan: AggregateScan, prerequisites: Prerequisites) -> None:
        compiler = FilterCompiler(prerequisites, scan.rows.has_subqueries)
        predicate = compiler.compile_condition(prerequisites.resolve_expression(scan.rows.condition))
        for case in chain.from_iterable(scan.resolve_key_cases(prerequisites)):
            if case.mapping and case.key:
                groups = await self._list_groups(scan.rows, Aggregation(predicate, (case.key,), (COUNT_ROWS,)))
                prerequisites.merged_cases[case] = merge_key_case(case, groups.keys[0])

    async def _find_occupied_days(self, rows: TableRows, column: str, prerequisites: Prerequisites) -> np.ndarray:
        condition = prerequisites.resolve_expression(rows.condition)
        conjuncts = condition.arguments if type(condition) is Call and condition.name == "and" else (condition,)
        condition = build_and(*(conjunct for conjunct in conjuncts if not find_calls(conjunct, "field")))
        predicate = FilterCompiler(prerequisites, rows.has_subqueries).compile_condition(condition)
        return list_occupied_days(await self._list_groups(rows, build_day_aggregation(predicate, column)))

    async def _load_prerequisites(self, rows: TableRows, conditions: list[Expression]) -> Prerequisites | None:
        columns = list_calendar_columns(conditions)
        if not columns and not rows.has_subqueries:
            return None
        prerequisites = Prerequisites(self._tables if rows.has_subqueries else {})
        for column in columns:
            prerequisites.occupied_days[column] = await self._find_occupied_days(rows, column, prerequisites)
        return prerequisites

    async def _run_aggregate_scan(
        self, scan: AggregateScan, stage: Stage, keeps_possible_rows: bool, is_empty: bool
    ) -> Projection:
        prerequisites = None if is_empty else await self._load_prerequisites(scan.rows, scan.list_conditions())
        if not is_empty and any(case.mapping for cases in scan.key_cases for case in cases):
            await self._merge_key_cases(scan, prerequisites := prerequisites or Prerequisites())
        aggregations = scan.static_aggregations if prerequisites is None else scan.compile_aggregations(prerequisites)
        requests = [aggregation.mark_existence_tests() if cases else aggregation for cases, aggregation in aggregations]
        if len(aggregations) == 1:
            selector = GroupSelector(stage, partial(build_group_frame, scan, *aggregations[0]), keeps_possible_rows)
            return selector.project_groups(await self._aggregate(scan.rows, requests[0], selector, is_empty))
        # Which groups of one aggregation are listed depends on the other aggregations.
        measure_slots = tuple(Slot(*item) for item in enumerate(scan.measure_types, len(scan.key_cases)))
        frames, group_count = [], 0
        for (cases, aggregation), request in zip(aggregations, requests, strict=True):
            check_budget()
            build_frame = partial(build_group_frame, scan, cases, aggregation)
            selector = GroupSelector(Stage(scan, measure_slots), build_frame, keeps_possible_rows)
            frames.append(build_frame(await self._aggregate(scan.rows, request, selector, is_empty)))
            group_count += frames[-1].row_count
            check_limit("the number of groups", group_count, MAX_GROUP_COUNT)
            check_cell_count(group_count, len(aggregation.measures))
        return project_rows(stage, concatenate_frames(frames), keeps_possible_rows)

    async def compile_preview(self, scan: PreviewScan) -> tuple[Predicate, tuple[RowOrder, ...]]:
        prerequisites = await self._load_prerequisites(scan.rows, [scan.rows.condition]) or Prerequisites()
        condition = prerequisites.resolve_expression(scan.rows.condition)
        order = tuple(
            RowOrder(
                encode_expression(encode_sortable(prerequisites.resolve_expression(key))), is_descending, is_nulls_first
            )
            for key, is_descending, is_nulls_first in scan.sort_keys
        )
        return FilterCompiler(prerequisites, scan.rows.has_subqueries).compile_condition(condition), order

    async def _run_preview_scan(self, scan: PreviewScan, is_empty: bool) -> Frame:
        predicate, order = (NO_ROWS, ()) if is_empty or not scan.limit else await self.compile_preview(scan)
        if predicate == NO_ROWS:
            return Frame([build_exact_interval(pa.array([], FRAME_TYPES[item])) for item in scan.column_types], 0)
        return _load_rows(
            scan, await self._get_source(scan.rows).preview_rows(scan.columns, predicate, scan.limit, order)
        )


def _get_column_index(plan: SelectPlan, output_index: int) -> int:
    return output_index + 2 * sum(plan.has_bounds[:output_index])


async def _replay_stage(stage: Stage, recording: Recording, uses_limits: bool) -> Frame:
    interval_source = ReplayedSource(recording, False) if uses_limits else None
    executor = _Executor(ReplayedSource(recording, uses_limits), recording.miss_rate_share, interval_source)
    return (await executor.run_stage(stage, keeps_possible_rows=False)).frame


async def _compute_limits(stage: Stage, recording: Recording, frame: Frame) -> Frame:
    """Return the rows of `frame`, which is the result of `stage`, with hard limits as their bounds."""
    group_ids = None
    if not isinstance(stage.source, AggregateScan):  # Wider bounds can add groups, and so change the order.
        group_ids = frame.group_ids
        if group_ids is None:
            group_ids = (await _replay_stage(request_group_ids(stage, None), recording, False)).group_ids
    if group_ids is None:
        limits = await _replay_stage(stage, recording, True)
    else:
        limits = await _replay_stage(request_group_ids(stage, tuple(group_ids)), recording, True)
        indices = pc.index_in(pa.array(group_ids, pa.string()), pa.array(limits.group_ids, pa.string()))
        limits = limits.take_rows(indices.drop_null().to_numpy())
    if limits.row_count != frame.row_count:
        raise build_needs_exact_error("the estimates do not decide which rows the result has")
    return limits


def _needs_proof(plan: SelectPlan, outputs: list[list[pa.Array]]) -> bool:
    """Return whether the result may have a certain claim that rests on intervals."""
    stage, scan = plan.stage, plan.stage.source
    if not isinstance(scan, AggregateScan):
        return True
    if any(each.kind == "scalar" or each.stage.can_lose_width for each in stage.subqueries):
        return True
    has_extremes = any(measure.function in ("min", "max") for measure in scan.measures)
    if stage.subqueries and (stage.is_grouped or has_extremes or not all(plan.has_bounds)):
        return True
    return any(find_claimed_cells(cells).any() for cells in compress(outputs, plan.has_bounds))


async def _withdraw_unproven_claims(
    plan: SelectPlan, recording: Recording, frame: Frame, outputs: list[list[pa.Array]], max_absolute_error: float
) -> tuple[np.ndarray, float, dict[int, np.ndarray]]:
    """Widen cells of `outputs`. Return the groups that certainly have rows, the largest error and `decided_masks`."""
    limits = await _compute_limits(plan.stage, recording, frame)
    has_rows = fill_mask(frame.has_rows, frame.row_count)
    is_marked = has_rows & ~fill_mask(limits.has_rows, frame.row_count)
    max_error, decided_masks = np.inf if is_marked.any() else 0.0, {}
    for index in np.flatnonzero(plan.has_bounds).tolist():
        check_budget()
        sql_type, result_type, _, is_sum = plan.output_formats[index]
        hard_cells = convert_interval(limits.columns[index], sql_type, result_type, is_sum)
        if cells := widen_unproven_cells(outputs[index], hard_cells, limits.columns[index], is_marked):
            if is_number_type(cells[0].type):
                is_decided = find_claimed_cells(outputs[index]) & ~is_marked
                is_decided &= ~np.any([get_null_mask(values) for values in cells], axis=0)
                decided_masks[_get_column_index(plan, index) + 1] = is_decided
            outputs[index], requires_exact = cells, not plan.stage.has_relative_error(plan.stage.outputs[index])
            errors = compute_relative_errors(Interval(cells[0], cells[1], cells[2]), requires_exact, max_absolute_error)
            max_error = errors.max(initial=max_error)
    return has_rows & ~is_marked, max_error, decided_masks


async def _run_root_stage(stage: Stage, source: RowSource) -> tuple[Projection, Recording, float]:
    """Repeat `stage` with wider intervals until they allow for its selections. Also return the selection error."""
    share = 1.0
    while True:
        recording = Recording(miss_rate_share=share)
        executor = _Executor(RecordingSource(source, recording) if stage.can_lose_width else source, share)
        try:
            projection = await executor.run_stage(stage, keeps_possible_rows=False)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST or recording.has_certain_bounds:
                raise
            limit_executor = _Executor(ReplayedSource(recording, True), share)
            await limit_executor.run_stage(stage, keeps_possible_rows=False)  # It raises an error that is certain.
            message = f"the estimates give an error that the rows may not ({error.message})"
            raise build_needs_exact_error(message) from None
        is_adjusted_by_source = isinstance(stage.source, AggregateScan) and executor.aggregation_count == 1
        needed_share = compute_miss_rate_share(executor.contender_ratio)
        if is_adjusted_by_source or needed_share >= share:
            return projection, recording, executor.max_selection_error
        share = min(needed_share, share / _MIN_SHARE_REDUCTION)


@dataclass(frozen=True)
class ResolvedExport:
    """A query of plain rows whose subqueries have run. The caller reads, sorts and limits the rows."""

    plan: SelectPlan
    stage: Stage
    scan: PreviewScan
    predicate: Predicate
    order: tuple[RowOrder, ...]

    def measure_added_texts(self) -> int:
        """Return the most bytes that constants and subqueries can add to the texts of one row."""
        size_bytes = 0
        for node in chain.from_iterable(map(walk_expression, self.stage.outputs)):
            if node.type is SqlType.TEXT and type(node) is Constant:
                size_bytes += pa.scalar(node.value or "").as_buffer().size
            elif node.type is SqlType.TEXT and type(node) is Call and node.name == "lookup":
                texts = node.parameter.table.frame.columns[node.parameter.output_index].estimate
                texts = texts.dictionary if pa.types.is_dictionary(texts.type) else texts
                size_bytes += pc.max(pc.binary_length(texts)).as_py() or 0
        return size_bytes

    def project_rows(self, rows: pa.Table) -> pa.Table:
        frame = project_rows(Stage(self.scan, self.stage.outputs), _load_rows(self.scan, rows), False).frame
        arrays, schema = list(chain.from_iterable(convert_outputs(self.plan, frame))), self.plan.result_schema
        for values, field in zip(arrays, schema, strict=True):
            if values.type != field.type:  # The client already has the types.
                raise build_invalid_error(f'a value of column "{field.name}" is out of the range of {field.type}')
        return pa.Table.from_arrays(arrays, schema=schema)


async def resolve_export(plan: SelectPlan, source: RowSource) -> ResolvedExport:
    executor, scan = _Executor(source, 1.0), plan.stage.source
    assert isinstance(scan, PreviewScan)
    stage = await executor.run_subqueries(plan.stage, keeps_possible_rows=False, is_empty=False)
    return ResolvedExport(plan, stage, scan, *await executor.compile_preview(scan))


async def execute_select(plan: SelectPlan, source: RowSource, max_absolute_error: float = 0.0) -> SelectResult:
    """A cell with a half-width of at most `max_absolute_error` counts as having no relative error."""
    if scan := find_single_scan(plan):
        return scan.build_result(await source.aggregate(scan.aggregation, scan.selector), max_absolute_error)
    projection, recording, selection_error = await _run_root_stage(plan.stage, source)
    frame, has_rows = projection.frame, projection.frame.has_rows
    outputs = convert_outputs(plan, frame)
    max_relative_error = np.maximum(projection.compute_max_error(max_absolute_error), selection_error)
    decided_masks: dict[int, np.ndarray] = {}
    if not recording.has_certain_bounds and _needs_proof(plan, outputs):
        try:
            has_rows, max_cell_error, decided_masks = await _withdraw_unproven_claims(
                plan, recording, frame, outputs, max_absolute_error
            )
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            raise build_needs_exact_error(f"the hard limits of the estimates give an error ({error.message})") from None
        max_relative_error = np.maximum(max_relative_error, max_cell_error)
    group_ids = None if frame.group_ids is None else frame.group_ids.tolist()
    table = build_table(plan, outputs, has_rows, frame.row_count)
    return SelectResult(table, float(max_relative_error), float(selection_error), group_ids, decided_masks)
