"""The evaluation of one aggregation: its groups, and the passes over the models that its measures need."""

import time
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.groups import COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.cells.intervals import CERTAIN, POSSIBLE, bound_aggregate, find_presence
from draftmark.model.format.model import COUNT, SUM, VALID
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.grouping import Grouping, check_group_count
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.operands import Operand
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.model.query.top_groups import compute_limits, find_contenders, guess_threshold, select_largest
from draftmark.query_budget import ByteScope, charge_bytes
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Aggregation, And, Measure, Predicate, TopGroups
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.planning.predicate_algebra import has_expressions
from draftmark.storage_types import StorageType

NO_FILTER = And()

_MIN_PRUNING_RATIO = 4  # Of the possible groups to the requested ones.
_MAX_PRUNED_SHARE = 0.8  # To copy more of the groups costs more than to bound the others.


class Settings(NamedTuple):
    confidence: float
    widening: float  # The factor of all error terms.
    constants: ErrorConstants


@dataclass
class Pass:
    """The sums of one operand under one filter. Results cover the `listed` groups."""

    operand: Operand
    groups: np.ndarray  # GROUP
    listed: np.ndarray
    is_integer: bool
    known_results: dict[int, np.ndarray] = field(default_factory=dict)  # By aggregate, for all `groups`.

    def bound_aggregate(self, aggregate: int, settings: Settings) -> np.ndarray:
        """Return [(estimate, low, high), group]."""
        if aggregate in self.known_results:
            return np.array(self._select_listed(self.known_results[aggregate]))
        _, unit, minimum, maximum, _ = self.operand
        confidence, widening, constants = settings
        value_range, step = (minimum / unit, maximum / unit), self.is_integer / unit
        result = bound_aggregate(aggregate, self.groups, confidence, widening, value_range, constants, step)
        result = self._select_listed(result)
        return result if aggregate == COUNT_AGGREGATE else np.multiply(result, unit, result)

    def find_certain_groups(self, moment: int) -> np.ndarray:
        return self._select_listed(self.presence[CERTAIN, moment])

    def find_possible_groups(self, moment: int) -> np.ndarray:
        return self._select_listed(self.presence[POSSIBLE, moment])

    def get_moment(self, name: str, moment: int) -> np.ndarray:
        return self.groups[name][:, moment][self.listed]

    def take_groups(self, indices: np.ndarray) -> "Pass":
        results = {aggregate: result.take(indices, 1) for aggregate, result in self.known_results.items()}
        return replace(self, groups=self.groups.take(indices), known_results=results)

    def append_groups(self, other: "Pass") -> "Pass":
        return replace(self, groups=np.concatenate([self.groups, other.groups]), known_results={})

    @LazyProperty
    def presence(self) -> np.ndarray:
        """As `find_presence`, for all `groups`."""
        return find_presence(self.groups)

    def _select_listed(self, values: np.ndarray) -> np.ndarray:
        return values if len(self.listed) == len(self.groups) else values.take(self.listed, -1)


def needs_points(predicate: Predicate, measure: Measure) -> bool:
    return bool(measure.expression) or has_expressions(predicate) or has_expressions(measure.filter)


def uses_expressions(aggregation: Aggregation) -> bool:
    return has_expressions(aggregation.predicate) or any(needs_points(And(), each) for each in aggregation.measures)


class Evaluation:
    """`listed` are the groups that may hold a matching row, as indices of [id in `table`, time group]."""

    def __init__(
        self, index: TableIndex, aggregation: Aggregation, settings: Settings, ignores_expressions: bool = False
    ) -> None:
        """With `ignores_expressions`, each ExpressionCondition counts as true, and the caller must apply it."""
        if not ignores_expressions and uses_expressions(aggregation):
            raise build_exact_error("the models do not give this aggregate with a row expression such as a > b")
        start_cpu_s = time.thread_time()
        self.index, self.settings, self._predicate = index, settings, aggregation.predicate
        self._is_selected = aggregation.is_selected
        for measure in aggregation.measures:
            index.check_overflow(measure)
        boxes = index.split_predicate(aggregation.predicate)
        self.grouping = grouping = Grouping(index, aggregation.group_keys, boxes)
        self._plan = FilterPlan(grouping, aggregation.predicate, boxes)
        self._latest_plan: tuple[Predicate, FilterPlan] = NO_FILTER, self._plan
        self._latest_pass: tuple[Predicate, Pass] | None = None
        ids = self._plan.list_ids() if grouping.strides else [np.zeros(1, np.int64)]
        self.table = grouping.number_ids(ids)
        check_group_count(len(self.table.ids) * grouping.time_group_count)
        self.listed = np.zeros(1, np.int64)
        self._plan.expect_operands(self._iterate_operands(aggregation.measures))
        if (top := aggregation.top_groups) and self._can_prune_groups(top, aggregation.measures[top.measure_index]):
            self._find_top_groups(top, aggregation.measures)
        else:
            self._first_pass = self._run_pass(self._plan, self._choose_first_operand(aggregation.measures))
        self.may_be_empty: np.ndarray | None = None
        if aggregation.group_keys:
            self._first_pass.listed = self.listed = self._first_pass.presence[POSSIBLE, COUNT].nonzero()[0]
            self.may_be_empty = ~self._first_pass.find_certain_groups(COUNT)
        check_group_count(len(self.listed), MAX_GROUP_COUNT)
        check_cell_count(len(self.listed), len(aggregation.measures))
        indices, self.time_groups = self.listed, np.zeros(len(self.listed), np.int64)
        if grouping.time_group_count > 1:
            indices = self.listed // grouping.time_group_count  # Unlike np.divmod, this is vectorized.
            self.time_groups = self.listed - indices * grouping.time_group_count
        is_complete = len(indices) == len(self.table.ids) and grouping.time_group_count == 1
        self.ids = self.table.ids if is_complete else self.table.ids.take(indices)
        self.keys = grouping.decode_keys(self.ids, self.time_groups)
        self.setup_cpu_s = time.thread_time() - start_cpu_s

    def get_plan(self, measure_filter: Predicate) -> FilterPlan:
        """Besides those without a filter, only the latest plan and pass are kept."""
        if measure_filter == NO_FILTER:
            return self._plan
        if self._latest_plan[0] != measure_filter:
            self._latest_plan = measure_filter, self._create_plan(measure_filter)
        return self._latest_plan[1]

    def sum_column(self, measure_filter: Predicate, column: str | None) -> Pass:
        """Return a pass over `column`, or for None any pass that counts all matching rows."""
        plan = self.get_plan(measure_filter)
        for own_filter, own_pass in filter(None, ((NO_FILTER, self._first_pass), self._latest_pass)):
            own_column = own_pass.operand.column
            if own_filter == measure_filter and (
                own_column == column or (not column and plan.has_measure(own_column or ""))
            ):
                return own_pass
        if self._latest_pass:
            charge_bytes(-self._latest_pass[1].groups.nbytes, "the groups")
        operand = plan.get_operand(column) if column else Operand()
        self._latest_pass = measure_filter, self._run_pass(plan, operand)
        return self._latest_pass[1]

    def count_values(self, measure_filter: Predicate, column: str | None) -> Pass:
        """Return a pass whose COUNT is that of the values of `column`, or of the rows for None."""
        if column is None or not self.get_plan(measure_filter).matches_null(column):
            return self.sum_column(measure_filter, None)
        with ByteScope():
            return self._run_pass(
                self.get_plan(measure_filter).plan_value_count(column), Operand(column, counts_values=True)
            )

    def is_summed(self, measure: Measure) -> bool:
        """Return whether `measure` comes from a pass over its column. Mixtures have no sums of a group column."""
        return measure.function in ("sum", "avg") and not (
            measure.column in self.index.dictionaries and self.get_plan(measure.filter).mixtures
        )

    def _create_plan(self, measure_filter: Predicate) -> FilterPlan:
        predicate = And((self._predicate, measure_filter))
        return FilterPlan(self.grouping, predicate, self.index.split_predicate(predicate))

    def _iterate_operands(self, measures: tuple[Measure, ...]) -> Iterator[Operand]:
        """Yield the operands of the passes that the `measures` without a filter need."""
        for measure in measures:
            if measure.column and measure.filter == NO_FILTER:
                if self.is_summed(measure):
                    yield self._plan.get_operand(measure.column)
                elif self._plan.matches_null(measure.column):
                    yield Operand(measure.column, counts_values=True)

    def _run_pass(self, plan: FilterPlan, operand: Operand) -> Pass:
        is_integer = not operand.column or self.index.summaries[operand.column].type is not StorageType.DOUBLE
        groups = plan.sum_groups(self.table, operand, self.settings.constants, self._is_selected)
        return Pass(operand, groups, self.listed, is_integer)

    def _choose_first_operand(self, measures: tuple[Measure, ...]) -> Operand:
        """The first pass finds the groups, and also serves a measure if it can."""
        for measure in measures:
            is_candidate = measure.function in ("sum", "avg") and measure.filter == NO_FILTER
            if is_candidate and measure.column and self._plan.has_measure(measure.column):
                return self._plan.get_operand(measure.column)
        return Operand()

    def _can_prune_groups(self, top: TopGroups, measure: Measure) -> bool:
        if not 0 < _MIN_PRUNING_RATIO * top.group_count < len(self.table.ids) or measure.filter != NO_FILTER:
            return False
        has_nulls = bool(measure.column and self.index.summaries[measure.column].null_count)
        if measure.function == "sum":  # Any small group may be NULL, and so come first.
            return self._plan.has_measure(measure.column or "") and not (has_nulls and top.are_nulls_first)
        return measure.function == "count"

    def _extend_first_pass(
        self, ids: np.ndarray, operand: Operand, counted_column: str | None, earlier: Pass | None
    ) -> Pass:
        """Append `ids` to `table` and to the first pass. Return the pass that ranks all its groups.

        That one counts the values of `counted_column`, if there is one. `earlier` is the previous round's result.
        """
        earlier_ids, earlier_first = self.table.ids, self._first_pass if earlier else None
        if earlier or len(ids) < len(earlier_ids):
            self.table = build_id_table([ids], self.grouping.id_count)
        first = self._first_pass = self._run_pass(self._plan, operand)
        ranked = self.count_values(NO_FILTER, counted_column) if counted_column else first
        if earlier and earlier_first:
            self.table = build_id_table([earlier_ids, ids], self.grouping.id_count)
            self._first_pass = earlier_first.append_groups(first)
            ranked = self._first_pass if ranked is first else earlier.append_groups(ranked)
        ranked.listed = np.arange(len(ranked.groups))
        return ranked

    def _find_top_groups(self, top: TopGroups, measures: tuple[Measure, ...]) -> None:
        """Run the first pass on the ids whose hard limit reaches the top groups. Keep only contenders in `table`."""
        measure, all_ids, top_count = measures[top.measure_index], self.table.ids, top.group_count
        operand, is_sum = self._choose_first_operand((measure, *measures)), measure.function == "sum"
        aggregate = SUM_AGGREGATE if is_sum else COUNT_AGGREGATE
        limits, share = compute_limits(self._plan, self.table, operand if is_sum else Operand())
        is_new = limits >= guess_threshold(limits, share, top_count) / self.grouping.time_group_count
        is_new |= 2 * np.count_nonzero(is_new) >= len(limits)  # This avoids the risk of a second round.
        ranked, is_done = None, is_new
        while True:
            ranked = self._extend_first_pass(
                all_ids.compress(is_new), operand, None if is_sum else measure.column, ranked
            )
            result = ranked.bound_aggregate(aggregate, self.settings)
            is_certain = ranked.find_certain_groups(VALID if is_sum else COUNT)
            threshold = select_largest(result[1], is_certain, top_count)
            if not ((limits >= threshold) & ~is_done).any():
                break
            # The next round's bounds differ a little, since groups share evidence.
            is_new = (limits >= threshold - 0.05 * abs(threshold)) & ~is_done
            is_done = is_done | is_new
        ranked.known_results[aggregate] = result
        if threshold > -np.inf:
            # An interval depends on which groups are evaluated with it. A hard limit does not.
            hard_highs = ranked.get_moment("highs", SUM) * operand.unit if is_sum else ranked.get_moment("highs", COUNT)
            result = np.array([*result[:2], np.fmax(result[2], hard_highs)])
            self._keep_ids(find_contenders(result, is_certain, threshold, top_count, self.grouping.time_group_count))

    def _keep_ids(self, indices: np.ndarray) -> None:
        """Reduce `table` and the first pass to the ids at `indices`, unless those are most."""
        if len(indices) < _MAX_PRUNED_SHARE * len(self.table.ids):
            self.table = build_id_table([self.table.ids.take(indices)], self.grouping.id_count)
            time_groups = np.arange(self.grouping.time_group_count)
            groups = np.add.outer(indices * len(time_groups), time_groups).ravel()
            self._first_pass = self._first_pass.take_groups(groups)
