"""The operators of a query plan."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import product
from math import prod
from typing import NamedTuple

import pyarrow as pa

from draftmark.sql.aggregation import Aggregation, Measure, TopGroups
from draftmark.sql.expressions import (
    INTEGER_TYPES,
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
from draftmark.sql.grouping import KeyCase
from draftmark.sql.measures import MeasureRequest
from draftmark.sql.operators import build_and
from draftmark.sql.predicate_algebra import ALL_ROWS
from draftmark.sql.rewrites import MAX_BRANCH_COUNT
from draftmark.sql.row_expressions import encode_expression
from draftmark.sql.tokens import check_limit

# The metadata tells this column from an output of the same name.
MAY_BE_EMPTY_FIELD = pa.field("may_be_empty", pa.bool_(), metadata={b"draftmark": b"may_be_empty"})

_GROUP_EXISTENCE = -1  # In place of a measure, for an aggregate that depends only on which groups exist.


@dataclass(frozen=True)
class TableRows:
    """The rows of the table that satisfy `condition`, which may refer to the results of `subqueries`."""

    condition: Expression = TRUE
    subqueries: "tuple[tuple[int, Stage], ...]" = ()
    is_ordered: bool = False  # The query or an inlined subquery has ORDER BY, which a preview cannot honor.


def _compile_measure(request: MeasureRequest, compiler: FilterCompiler) -> Measure:
    function, operand, condition, fraction = request
    predicate = ALL_ROWS if condition is TRUE else compiler.compile_condition(condition)
    if type(operand) is TableColumn:
        return Measure(function, operand.name, predicate, fraction)
    return Measure(function, None, predicate, fraction, None if operand is None else encode_expression(operand))


@dataclass
class AggregateScan:
    """Produces a column for each GROUP BY expression, then one for each measure."""

    rows: TableRows
    key_cases: tuple[tuple[KeyCase, ...], ...]
    measures: tuple[MeasureRequest, ...]
    measure_types: tuple[SqlType, ...]
    top_groups: TopGroups | None

    def __post_init__(self) -> None:
        # These run as they are if the scan has no prerequisites. Otherwise, compiling them validates the filters.
        self.static_aggregations = self.compile_aggregations(Prerequisites())

    def compile_aggregations(self, prerequisites: Prerequisites) -> list[tuple[tuple[KeyCase, ...], Aggregation]]:
        """Return an aggregation for each combination of key cases. They cover disjoint rows and groups."""
        check_limit("the number of CASE branches in GROUP BY", prod(map(len, self.key_cases)), MAX_BRANCH_COUNT)
        compiler = FilterCompiler(prerequisites)
        measures = tuple([_compile_measure(request, compiler) for request in self.measures])
        aggregations = []
        for cases in product(*self.key_cases):
            conditions = [case.condition for case in cases if case.condition is not TRUE]
            predicate = compiler.compile_condition(
                build_and(self.rows.condition, *conditions) if conditions else self.rows.condition
            )
            keys = tuple(dict.fromkeys(case.key for case in cases if case.key is not None))
            aggregations.append((cases, Aggregation(predicate, keys, measures, self.top_groups)))
        return aggregations

    def list_conditions(self) -> list[Expression]:
        case_conditions = [case.condition for cases in self.key_cases for case in cases]
        return [self.rows.condition, *case_conditions, *(measure.filter for measure in self.measures)]


@dataclass(frozen=True)
class PreviewScan:
    """Produces `columns` of any `limit` rows."""

    rows: TableRows
    columns: tuple[str, ...]
    column_types: tuple[SqlType, ...]
    limit: int


@dataclass(frozen=True)
class Regroup:
    """Aggregates the result of a subquery. `source` has the keys, then one operand for each of `functions`."""

    source: "Stage"
    key_count: int
    functions: tuple[str, ...]
    result_types: tuple[SqlType, ...]


class SortKey(NamedTuple):
    expression: Expression
    is_descending: bool
    is_nulls_first: bool


@dataclass(frozen=True)
class Stage:
    """Filters, sorts, limits and projects the rows of `source`. Without a source there is one row."""

    source: "AggregateScan | PreviewScan | Regroup | Stage | None"
    outputs: tuple[Expression, ...]
    names: tuple[str, ...] = ()
    condition: Expression = TRUE
    sort_keys: tuple[SortKey, ...] = ()
    limit: int | None = None
    offset: int = 0
    is_grouped: bool = False  # Its rows come from GROUP BY or DISTINCT, here or in a subquery.
    assigns_group_ids: bool = False
    group_ids: tuple[str, ...] | None = None  # With `assigns_group_ids`, the only groups of the source to keep.

    @cached_property
    def output_slot_indices(self) -> frozenset[int]:
        return collect_slot_indices(self.outputs)

    @cached_property
    def hidden_sort_keys(self) -> list[SortKey]:
        """The sort keys that are estimates, but not outputs."""
        keys = [key for key in self.sort_keys if key.expression not in self.outputs]
        return [key for key in keys if self._collect_measures(key.expression)]

    @cached_property
    def _discrete_extremes(self) -> frozenset[int]:
        """The slot indices of the measures that are the MIN or MAX of times or integers."""
        source = self.source.source if isinstance(self.source, Regroup) else self.source
        if not isinstance(source, AggregateScan):
            return source._discrete_extremes if isinstance(source, Stage) else frozenset()
        # A NUMERIC column is aggregated as integers, which "unscale" then divides.
        expressions = (*self.outputs, self.condition, *(key.expression for key in self.sort_keys))
        fractions = collect_slot_indices(
            call for item in expressions for call in find_calls(item, "unscale") if call.parameter
        )
        measures = enumerate(zip(source.measures, source.measure_types, strict=True), len(source.key_cases))
        return frozenset(
            index
            for index, (measure, sql_type) in measures
            if measure.function in ("min", "max") and sql_type in INTEGER_TYPES + TIME_TYPES and index not in fractions
        )

    def has_relative_error(self, expression: Expression) -> bool:
        """Return whether a percentage of `expression` has a meaning. For a group key, a time or an id it has none."""
        measures = self._collect_measures(expression)
        if any(call.parameter for call in find_calls(expression, "unscale")):  # A NUMERIC with a fraction is no id.
            return bool(measures) and expression.type not in TIME_TYPES
        return bool(measures) and expression.type not in TIME_TYPES and measures.isdisjoint(self._discrete_extremes)

    @cached_property
    def output_measures(self) -> list[frozenset[int]]:
        """The slot indices of the measures on which each output's bounds depend. Keys depend on none."""
        return [self._collect_measures(output) for output in self.outputs]

    def _collect_measures(self, expression: Expression) -> frozenset[int]:
        if type(expression) is Call:
            measures = [self._collect_measures(argument) for argument in expression.arguments]
            # The count of "unless_empty" only decides between NULL and a value.
            return (measures[0] or measures[1]) if expression.name == "unless_empty" else frozenset().union(*measures)
        source, index = self.source, expression.index if type(expression) is Slot else None
        if index is None or source is None or isinstance(source, PreviewScan):
            return frozenset()
        if isinstance(source, AggregateScan):
            return frozenset([index] if index >= len(source.key_cases) else [])
        if isinstance(source, Regroup) and index >= source.key_count:
            return source.source.output_measures[index] or frozenset([_GROUP_EXISTENCE])
        return (source if isinstance(source, Stage) else source.source).output_measures[index]


def collect_slot_indices(expressions: Iterable[Expression]) -> frozenset[int]:
    return frozenset(node.index for item in expressions for node in walk_expression(item) if type(node) is Slot)


def has_unique_rows(stage: Stage, expressions: list[Expression]) -> bool:
    """Return whether `expressions`, over the source of `stage`, include all of its group keys."""
    indices = {expression.index for expression in expressions if type(expression) is Slot}
    source = stage.source
    if isinstance(source, Stage):
        return has_unique_rows(source, [source.outputs[index] for index in indices])
    if isinstance(source, AggregateScan):
        return indices.issuperset(range(len(source.key_cases)))
    return source is None or (isinstance(source, Regroup) and indices.issuperset(range(source.key_count)))


def find_may_be_empty_index(result_schema: pa.Schema) -> int | None:
    index = len(result_schema) - 1
    return index if index >= 0 and result_schema.field(index).equals(MAY_BE_EMPTY_FIELD, check_metadata=True) else None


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

    @property
    def result_schema(self) -> pa.Schema:
        return self.output_schema.append(MAY_BE_EMPTY_FIELD) if self.stage.is_grouped else self.output_schema

    def replace_condition(self, condition: Expression) -> "SelectPlan":
        """Return the plan with another WHERE clause. The query must aggregate the table, without subqueries."""
        scan = self.stage.source
        assert isinstance(scan, AggregateScan)
        scan = AggregateScan(TableRows(condition), scan.key_cases, scan.measures, scan.measure_types, scan.top_groups)
        aggregations = tuple([aggregation for _, aggregation in scan.static_aggregations])
        return replace(self, stage=replace(self.stage, source=scan), aggregations=aggregations)

    def adjust_confidence(self, confidence: float) -> float:
        """Return the confidence that each measure needs for every output's interval to hold at `confidence`.

        An output that combines k measures is within its bounds if all k are, so each may miss with 1/k of the
        probability (Bonferroni's inequality). That holds however their errors are correlated.
        """
        return confidence if self.joint_measure_count <= 1 else 1 - (1 - confidence) / self.joint_measure_count
