"""The operators of a query plan."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import product
from math import prod
from typing import Literal, NamedTuple, TypeAlias, TypeVar

import msgspec
import pyarrow as pa

from draftmark.sql.aggregation import Aggregation, Measure, Predicate, TimeBucketKey, TopGroups
from draftmark.sql.binding.operators import build_and
from draftmark.sql.binding.window_functions import RANKING_NAMES
from draftmark.sql.evaluation.frame_types import get_result_type
from draftmark.sql.evaluation.row_expressions import encode_expression
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    FRACTIONAL_TYPES,
    INTEGER_TYPES,
    TIME_TYPES,
    TRUE,
    Call,
    Expression,
    MeasureId,
    Slot,
    SortKey,
    SqlType,
    TableColumn,
    walk_expression,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.filters import FilterCompiler, Prerequisites, list_calendar_columns
from draftmark.sql.planning.grouping import KeyCase, plan_key_cases
from draftmark.sql.planning.measures import MeasureRequest
from draftmark.sql.planning.predicate_algebra import ALL_ROWS, NO_ROWS, combine_predicates
from draftmark.sql.planning.preimages import MAX_DAY_COUNTS
from draftmark.sql.planning.rewrites import MAX_BRANCH_COUNT
from draftmark.sql.time_zones import DAY_US

_PlanT = TypeVar("_PlanT", "AggregateScan", "Stage", "SelectPlan")

# These have a step only if an argument has one. Whether an estimate may be NULL follows from hard limits.
_STEPLESS_NAMES = frozenset(
    {"case", "cast", "and", "or", "not", "is_true", "is_null", "unless_empty", "clamp", "ln", "log"}
)

MAX_JOINED_ROW_COUNT = 1_000_000
# The metadata tells this column from an output of the same name.
MAY_BE_EMPTY_FIELD = pa.field("may_be_empty", pa.bool_(), metadata={b"draftmark": b"may_be_empty"})


@dataclass(frozen=True)
class TableRows:
    """The rows of a table that satisfy `condition` and `predicate`. `table_name` is None for the query's main table."""

    condition: Expression = TRUE
    table_name: str | None = None
    has_subqueries: bool = False  # Whether an expression on these rows may read one.
    predicate: Predicate = ALL_ROWS  # Only in an AggregateScan.


def _compile_measure(request: MeasureRequest, compiler: FilterCompiler, prerequisites: Prerequisites) -> Measure:
    function, operand, condition, fraction, tests_existence = request
    predicate = (
        ALL_ROWS if condition is TRUE else compiler.compile_condition(prerequisites.resolve_expression(condition))
    )
    operand = operand and prerequisites.resolve_expression(operand)
    if type(operand) is TableColumn:
        return Measure(function, operand.name, predicate, fraction)
    return Measure(
        function, None, predicate, fraction, None if operand is None else encode_expression(operand), tests_existence
    )


@dataclass
class AggregateScan:
    """Produces a column for each GROUP BY expression, then one for each measure."""

    rows: TableRows
    keys: tuple[Expression, ...]
    key_cases: tuple[tuple[KeyCase, ...], ...]
    measures: tuple[MeasureRequest, ...]
    measure_types: tuple[SqlType, ...]
    top_groups: TopGroups | None
    is_selected: bool  # As in Aggregation.

    def __post_init__(self) -> None:
        # These run as they are if the scan has no prerequisites. Otherwise, compiling them validates the filters.
        self.static_aggregations = self.compile_aggregations(Prerequisites(is_validation=True))

    @cached_property
    def has_prerequisites(self) -> bool:
        """Whether its aggregations depend on the results of other queries."""
        has_mapping = any(case.mapping for cases in self.key_cases for case in cases)
        return has_mapping or self.rows.has_subqueries or bool(list_calendar_columns(self.list_conditions()))

    def resolve_key_cases(self, prerequisites: Prerequisites) -> tuple[tuple[KeyCase, ...], ...]:
        if not prerequisites.tables:
            return self.key_cases
        return tuple(plan_key_cases(prerequisites.resolve_expression(key)) for key in self.keys)

    def compile_aggregations(self, prerequisites: Prerequisites) -> list[tuple[tuple[KeyCase, ...], Aggregation]]:
        """Return an aggregation for each combination of key cases. They cover disjoint rows and groups."""
        key_cases, condition = (
            self.resolve_key_cases(prerequisites),
            prerequisites.resolve_expression(self.rows.condition),
        )
        if merged := prerequisites.merged_cases:
            key_cases = tuple(
                tuple(each for case in cases for each in merged.get(case, (case,))) for cases in key_cases
            )
        assert prerequisites.is_validation or not any(case.mapping for cases in key_cases for case in cases)
        check_limit("the number of CASE branches in GROUP BY", prod(map(len, key_cases)), MAX_BRANCH_COUNT)
        compiler = FilterCompiler(prerequisites, self.rows.has_subqueries)
        measures = tuple([_compile_measure(request, compiler, prerequisites) for request in self.measures])
        aggregations = []
        for cases in product(*key_cases):
            conditions = [case.condition for case in cases if case.condition is not TRUE]
            predicate = compiler.compile_condition(build_and(condition, *conditions) if conditions else condition)
            if self.rows.predicate is not ALL_ROWS:
                predicate = combine_predicates((self.rows.predicate, predicate), is_conjunction=True)
            keys = tuple(dict.fromkeys(case.key for case in cases if case.key is not None))
            aggregation = Aggregation(predicate, keys, measures, self.top_groups, is_selected=self.is_selected)
            aggregations.append((cases, aggregation))
        return aggregations[:1] + [item for item in aggregations[1:] if item[1].predicate != NO_ROWS]

    def list_conditions(self) -> list[Expression]:
        case_conditions = [case.condition for cases in self.key_cases for case in cases]
        return [self.rows.condition, *case_conditions, *(measure.filter for measure in self.measures)]

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        if (measure_index := index - len(self.keys)) < 0:
            return frozenset()
        function, sql_type = self.measures[measure_index].function, self.measure_types[measure_index]
        is_discrete = function in ("min", "max") and sql_type in INTEGER_TYPES + TIME_TYPES
        return frozenset(
            [MeasureId(id(self), index, is_discrete, function in ("sum", "avg") and sql_type in FLOAT_TYPES)]
        )


@dataclass(frozen=True)
class PreviewScan:
    """Produces `columns` of the first `limit` rows by `sort_keys`, in that order."""

    rows: TableRows
    columns: tuple[str, ...]
    column_types: tuple[SqlType, ...]
    limit: int
    sort_keys: tuple[SortKey, ...]

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        return frozenset()


@dataclass(frozen=True)
class ListedRows:
    """Produces the rows of a VALUES list."""

    columns: tuple[tuple[Expression, ...], ...]

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        return frozenset()


@dataclass(frozen=True)
class Series:
    """Produces the values of generate_series(). `successor` computes the value after the one in Slot 0."""

    start: Expression
    stop: Expression
    successor: Expression

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        return frozenset()


@dataclass(frozen=True)
class Regroup:
    """Aggregates the result of a subquery. `source` has the keys, then one operand for each of `functions`."""

    source: "Stage"
    key_count: int
    functions: tuple[str, ...]
    result_types: tuple[SqlType, ...]
    float_total_indices: frozenset[int] = frozenset()  # The `functions` that add float totals, which may cancel.

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        """An aggregate of exact values still depends on which groups exist."""
        measures = self.source.output_measures[index]
        return measures if measures or index < self.key_count else frozenset([MeasureId(id(self), "existence")])


@dataclass(frozen=True)
class Concatenation:
    """Produces the rows of each of `branches`, for UNION ALL and grouping sets."""

    branches: "tuple[Stage, ...]"

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        """A cell depends on the measures of only one branch."""
        measure_sets = [branch.output_measures[index] for branch in self.branches]
        measures = frozenset().union(*measure_sets)
        flags = any(item.is_discrete for item in measures), any(item.is_float_total for item in measures)
        return frozenset(MeasureId(id(self), (index, rank), *flags) for rank in range(max(map(len, measure_sets))))


@dataclass(frozen=True)
class WindowScan:
    """Produces the rows of `source`, with one more column for each of the "window" `calls`."""

    source: "Stage"
    calls: tuple[Call, ...]
    listed_groups: "Stage | None" = None  # Those of `group_ids`, with NULL for `calls`, in case `source` omits some.
    float_total_indices: frozenset[int] = frozenset()  # The `calls` that add float totals, which may cancel.

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        """The estimates of other rows can miss when the row's own do not, so they count as further measures."""
        if index < len(self.source.outputs):
            return self.source.output_measures[index]
        call = self.calls[index - len(self.source.outputs)]
        measures, name = collect_measures(call, self.source), call.parameter.name
        if not measures and name in ("count", "sum") and self.source.is_grouped:
            return frozenset([MeasureId(id(self), "existence")])
        is_rank = name in RANKING_NAMES
        return frozenset(
            MeasureId(id(self), (index, item), item.is_discrete or is_rank, item.is_float_total and not is_rank)
            for item in measures
        )


@dataclass(frozen=True)
class Subquery:
    """A subquery that expressions read. The first `key_count` outputs of `stage` are the keys of its lookups."""

    index: int
    kind: Literal["join", "scalar", "in"]
    stage: "Stage"
    key_count: int
    # It has a LIMIT and decides only which groups the query lists, as LIMIT does, and none of their values.
    is_series_limit: bool
    # A LEFT JOIN reads only its estimates, so a row that may not exist just makes them possibly NULL.
    allows_uncertain_rows: bool = False
    # It has a LIMIT and its keys name the query's groups, as in "top N and others". The intervals may decide its rows.
    names_groups: bool = False


StageSource: TypeAlias = (
    "AggregateScan | PreviewScan | ListedRows | Series | Regroup | Concatenation | WindowScan | Stage | None"
)


@dataclass(frozen=True)
class Stage:
    """Filters, sorts, limits and projects the rows of `source`. Without a source there is one row."""

    source: StageSource
    outputs: tuple[Expression, ...]
    names: tuple[str, ...] = ()
    condition: Expression = TRUE
    sort_keys: tuple[SortKey, ...] = ()
    limit: int | None = None
    offset: int = 0
    is_grouped: bool = False  # Its rows come from GROUP BY or DISTINCT, here or in a subquery.
    assigns_group_ids: bool = False
    group_ids: tuple[str, ...] | None = None  # With `assigns_group_ids`, the only groups of the source to keep.
    subqueries: tuple[Subquery, ...] = ()  # These run first, in order.
    sum_indices: frozenset[int] = frozenset()  # The outputs that are the SUM of this SELECT.

    def is_sum(self, index: int) -> bool:
        """Return whether an output is a SUM, also if it only selects that of a subquery."""
        output, source = self.outputs[index], self.source
        if type(output) is Slot and isinstance(source, Stage | Concatenation):
            return all(each.is_sum(output.index) for each in self._list_source_stages())
        return index in self.sum_indices

    @cached_property
    def output_slot_indices(self) -> frozenset[int]:
        return collect_slot_indices(self.outputs)

    @cached_property
    def hidden_sort_keys(self) -> list[SortKey]:
        """The sort keys that are estimates, but not outputs."""
        keys = [key for key in self.sort_keys if key.expression not in self.outputs]
        return [key for key in keys if collect_measures(key.expression, self.source)]

    @cached_property
    def selects_by_estimates(self) -> bool:
        sort_keys = self.sort_keys if self.limit is not None or self.offset else ()
        expressions = (self.condition, *(key.expression for key in sort_keys))
        return any(collect_measures(each, self.source) for each in expressions) or any(
            stage.selects_by_estimates for stage in self._list_source_stages()
        )

    @cached_property
    def can_lose_width(self) -> bool:
        """Whether intervals that have a width can give equal bounds, a certain NULL or the rows of a subquery."""
        return (
            isinstance(self.source, Regroup | WindowScan)
            or any(stage.can_lose_width for stage in self._list_source_stages())
            or any(
                each.stage.can_lose_width or (each.stage.selects_by_estimates and not each.is_series_limit)
                for each in self.subqueries
            )
            or any(_can_lose_width(output, self.source) for output in self.outputs)
        )

    def _list_source_stages(self) -> tuple["Stage", ...]:
        if isinstance(self.source, Concatenation):
            return self.source.branches
        return (self.source,) if isinstance(self.source, Stage) else ()

    def find_time_bucket_us(self) -> int | None:
        """Return the nominal width of the time bucket that the rows are grouped by, if there is exactly one."""
        source = self.source
        if isinstance(source, WindowScan):
            return source.source.find_time_bucket_us()
        if isinstance(source, Regroup):  # A key that is computed from the subquery's bucket may be wider.
            outer_keys, subquery = source.source.outputs[: source.key_count], source.source.source
            is_unchanged = all(isinstance(key, Slot) for key in outer_keys if key.type in TIME_TYPES)
            return subquery.find_time_bucket_us() if is_unchanged and isinstance(subquery, Stage) else None
        widths = {stage.find_time_bucket_us() for stage in self._list_source_stages()}
        if isinstance(source, AggregateScan):
            keys = [case.key for cases in source.key_cases for case in cases if isinstance(case.key, TimeBucketKey)]
            widths = set(map(_get_bucket_width_us, keys))
        widths -= {None, 1}  # The values of a timestamp column are buckets of a microsecond.
        return widths.pop() if len(widths) == 1 else None

    def has_relative_error(self, expression: Expression) -> bool:
        """Return whether a percentage of `expression` has a meaning. For a group key, a time or an id it has none."""
        measures = collect_measures(expression, self.source)
        return bool(measures) and expression.type not in TIME_TYPES and not any(item.is_discrete for item in measures)

    @cached_property
    def has_relative_errors(self) -> tuple[bool, ...]:
        return tuple(map(self.has_relative_error, self.outputs))

    @cached_property
    def evaluates_only_slots(self) -> bool:
        """Whether its cost is at most that of sorting its source."""
        expressions = (*self.outputs, *(key.expression for key in self.sort_keys))
        return self.condition == TRUE and all(type(expression) is Slot for expression in expressions)

    @cached_property
    def output_measures(self) -> list[frozenset[MeasureId]]:
        """The measures on which each output's bounds depend. Keys depend on none."""
        return [collect_measures(output, self.source) for output in self.outputs]

    def get_column_measures(self, index: int) -> frozenset[MeasureId]:
        return self.output_measures[index]

    def replace_expressions(self, convert: Callable[[Expression], Expression]) -> "Stage":
        outputs = tuple(map(convert, self.outputs))
        sort_keys = tuple([key._replace(expression=convert(key.expression)) for key in self.sort_keys])
        return replace(self, outputs=outputs, sort_keys=sort_keys, condition=convert(self.condition))


def _get_bucket_width_us(key: TimeBucketKey) -> int:
    """A truncation of truncated times is as wide as the wider of the two."""
    buckets = [step for step in (key, *key.steps) if isinstance(step, TimeBucketKey)]
    return max(bucket.width_us or MAX_DAY_COUNTS[bucket.unit] * DAY_US for bucket in buckets)


def collect_measures(expression: Expression, source: StageSource) -> frozenset[MeasureId]:
    """Return the measures on which the bounds of `expression`, over the columns of `source`, depend."""
    if type(expression) is not Call:
        return source.get_column_measures(expression.index) if source and type(expression) is Slot else frozenset()
    measures = [collect_measures(argument, source) for argument in expression.arguments]
    if expression.name == "unless_empty":  # Its count only decides between NULL and a value.
        return measures[0] or measures[1]
    if expression.name == "unscale" and expression.parameter:  # A NUMERIC with a fraction is no id.
        return frozenset([measure._replace(is_discrete=False) for measure in measures[0]])
    return expression.parameter.measures if expression.name == "lookup" else frozenset().union(*measures)


def _is_continuous(call: Call) -> bool:
    return call.name in ("+", "add_totals", "-", "*", "unscale", "sqrt", "lookup") or (
        call.name in ("/", "cast") and call.type in FRACTIONAL_TYPES
    )


def list_steps(expression: Expression, source: StageSource) -> list[Call]:
    """Return the calls in `expression` that compare or round estimates, whose errors do not cancel over many rows."""
    return [
        node
        for node in dict.fromkeys(walk_expression(expression))
        if type(node) is Call
        and node.name not in _STEPLESS_NAMES
        and not _is_continuous(node)
        and collect_measures(node, source)
    ]


def _can_lose_width(expression: Expression, source: StageSource) -> bool:
    if type(expression) is not Call:
        return False
    if _is_continuous(expression):
        return any(_can_lose_width(argument, source) for argument in expression.arguments)
    return bool(collect_measures(expression, source))


def collect_slot_indices(expressions: Iterable[Expression]) -> frozenset[int]:
    return frozenset(node.index for item in expressions for node in walk_expression(item) if type(node) is Slot)


def _copy_with_properties(value: _PlanT, **changes: object) -> _PlanT:
    """Like `replace`, but keep the cached properties, which must not depend on `changes`."""
    copy = object.__new__(type(value))
    object.__setattr__(copy, "__dict__", value.__dict__ | changes)
    return copy


def find_may_be_empty_index(result_schema: pa.Schema) -> int | None:
    index = len(result_schema) - 1
    return index if index >= 0 and result_schema.field(index).equals(MAY_BE_EMPTY_FIELD, check_metadata=True) else None


class OutputFormat(NamedTuple):
    sql_type: SqlType
    result_type: pa.DataType
    has_bounds: bool
    is_sum: bool


@dataclass(frozen=True)
class SelectPlan:
    """`has_bounds[i]` says whether output i of `stage` is followed by its _low and _high columns.

    `aggregations` describes the scans for EXPLAIN, with placeholders for filters that depend on other results.
    """

    stage: Stage
    has_bounds: tuple[bool, ...]
    output_schema: pa.Schema
    bound_indices: tuple[int, ...]
    aggregations: tuple[Aggregation, ...]
    joint_measure_count: int
    reads_clock: bool
    adds_float_totals: bool = False  # Whether a result can have the width of their rounding, unlike in mode exact.

    @cached_property
    def result_schema(self) -> pa.Schema:
        return self.output_schema.append(MAY_BE_EMPTY_FIELD) if self.stage.is_grouped else self.output_schema

    @cached_property
    def output_formats(self) -> list[OutputFormat]:
        stage = self.stage
        return [
            OutputFormat(output.type, get_result_type(output), has_bounds, has_bounds and stage.is_sum(index))
            for index, (output, has_bounds) in enumerate(zip(stage.outputs, self.has_bounds, strict=True))
        ]

    @cached_property
    def _shared_stage(self) -> Stage:
        """`stage`, after computing the properties of both that the plans of one template share."""
        stage = self.stage
        _ = self.result_schema, stage.output_slot_indices, stage.hidden_sort_keys, stage.can_lose_width
        _ = self.output_formats, stage.has_relative_errors, stage.evaluates_only_slots
        return stage

    def replace_condition(self, condition: Expression, reads_clock: bool) -> "SelectPlan":
        """Return the plan with another WHERE clause. It must aggregate the table, without subqueries or now()."""
        scan = self.stage.source
        assert isinstance(scan, AggregateScan)
        fields = scan.keys, scan.key_cases, scan.measures, scan.measure_types, scan.top_groups, scan.is_selected
        return self._replace_scan(AggregateScan(TableRows(condition), *fields), reads_clock)

    def replace_predicate(self, predicate: Predicate) -> "SelectPlan":
        """As `replace_condition`. The scan must have no prerequisites, and its keys no conditions."""
        scan = self.stage.source
        assert isinstance(scan, AggregateScan)
        ((cases, aggregation),) = scan.static_aggregations
        aggregations = [(cases, msgspec.structs.replace(aggregation, predicate=predicate))]
        rows = TableRows(TRUE, None, False, predicate)
        return self._replace_scan(_copy_with_properties(scan, rows=rows, static_aggregations=aggregations), False)

    def _replace_scan(self, scan: AggregateScan, reads_clock: bool) -> "SelectPlan":
        aggregations = tuple([aggregation for _, aggregation in scan.static_aggregations])
        stage = _copy_with_properties(self._shared_stage, source=scan)
        return _copy_with_properties(self, stage=stage, aggregations=aggregations, reads_clock=reads_clock)

    def adjust_confidence(self, confidence: float) -> float:
        """Return the confidence that each measure needs for every output's interval to hold at `confidence`.

        An output that combines k measures is within its bounds if all k are, so each may miss with 1/k of the
        probability (Bonferroni's inequality). That holds however their errors are correlated.
        """
        return confidence if self.joint_measure_count <= 1 else 1 - (1 - confidence) / self.joint_measure_count
