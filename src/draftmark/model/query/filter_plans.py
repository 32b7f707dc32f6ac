"""One predicate in all models: which of them can match it, and how each adds its rows to the groups."""

import copy
import math
from collections.abc import Iterable, Sequence
from itertools import chain, islice

import numpy as np

from draftmark.model.cells.assumed_keys import add_assumed_groups, add_sampling_errors
from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.groups import GROUP
from draftmark.model.columns import NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.integer_values import bound_rounding
from draftmark.model.query.conjunctions import Conjunction
from draftmark.model.query.delta_plans import DeltaPlan, plan_run
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.grouping import Grouping, check_group_count
from draftmark.model.query.key_excesses import add_excess_errors
from draftmark.model.query.operands import Operand
from draftmark.model.query.points import Points, concatenate_points
from draftmark.model.query.pools import DeltaPool, SamplePool, WindowPool
from draftmark.model.query.regions import ALL_NUMBERS, Box, RangeSet, intersect_boxes
from draftmark.model.query.table_index import build_exact_error
from draftmark.model.query.thinning import thin_samples
from draftmark.model.query.unsummed_keys import add_assumed_keys, widen_to_limits
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.simd.lanes import TINY, allocate_aligned
from draftmark.query_budget import MAX_QUERY_BYTES, ByteScope, charge_bytes, check_budget
from draftmark.sql.aggregation import Predicate
from draftmark.storage_types import StorageType

# A mixture's work doubles with each filter, and each part is a call. Past these limits, windows use only their samples.
_MAX_FILTER_COUNT = 8
_MAX_PART_COUNT = 1024
_MAX_UNIT_RATIO = 2.0**400  # Of a column's largest value to the unit, so that no sum of squares overflows.
_MAX_KEPT_CELL_COUNT, _MAX_KEPT_COLUMN_COUNT = 50_000, 4
_POINT_BYTES = 200  # For each column of a collected point, with the copies that an aggregate makes.
_MAX_POINT_SHARE = 0.9  # Of a query's memory. Past it a scan, which streams its rows, can still answer.


class FilterPlan:
    def __init__(self, grouping: Grouping, predicate: Predicate, boxes: list[Box]) -> None:
        self.boxes, self._grouping, self._index = boxes, grouping, grouping.index
        self.windows: list[WindowPlan] = []
        self.deltas: list[DeltaPlan] = []
        # Each of those belongs to one of these. A mixture's plan may be a copy with a smaller sample.
        self.mixtures: list[WindowPlan] = []
        self.pools: list[SamplePool] = []
        self.exact_deltas: list[DeltaPlan] = []
        self._part_count = 0
        self._operands: dict[str, Operand] = {}
        self._index.check_listed_texts(predicate, grouping.strides)
        for box in boxes:
            check_budget()
            conjunction = Conjunction(grouping, box)
            self._plan_deltas(conjunction)
            self._plan_windows(conjunction)

    def plan_value_count(self, name: str) -> "FilterPlan":
        """Return a plan that serves only to count the values of the column `name`. It shares this one's deltas."""
        plan = copy.copy(self)
        plan.windows, plan.mixtures, plan._part_count = [], [], 0
        plan.pools = [pool for pool in self.pools if isinstance(pool, DeltaPool)]
        for box in self.boxes if self.windows else ():
            check_budget()
            if window_box := intersect_boxes(box, self._exclude_null(name)):
                plan._plan_windows(Conjunction(self._grouping, window_box))
        return plan

    def list_ids(self) -> list[np.ndarray]:
        """Return the ids of all groups that may have a row."""
        ids = [plan.list_ids().ravel() for plan in self.mixtures] + [pool.ids.ravel() for pool in self.pools]
        return ids + self.list_exact_ids()

    def list_exact_ids(self) -> list[np.ndarray]:
        return [plan.matches.ids for plan in self.exact_deltas]

    def find_value_range(self, name: str, includes_exact_rows: bool = True) -> tuple[float, float]:
        """Return limits on the matching values of a numeric or timestamp column, or (0, 0) if there are none."""
        deltas = [plan for plan in self.deltas if includes_exact_rows or not plan.run.is_exact]
        ranges = [pair for plan in self.windows for pair in (plan.restriction.get_values(name) & ALL_NUMBERS).ranges]
        ranges += [pair for plan in deltas for pair in plan.get_values(name).ranges]
        if not ranges:
            return 0.0, 0.0
        maximum = math.nextafter(max(high for _, high in ranges), -math.inf)
        is_integer = self._index.summaries[name].type is not StorageType.DOUBLE
        return min(ranges)[0], float(math.floor(maximum)) if is_integer else maximum

    def expect_operands(self, operands: Iterable[Operand]) -> None:
        """Make each pool sum the first `operands` in one scan and keep the sums, if they are small."""
        if 0 < sum(pool.ids.size for pool in self.pools) * self._grouping.time_group_count <= _MAX_KEPT_CELL_COUNT:
            expected_operands = [Operand(), *islice(dict.fromkeys(operands), _MAX_KEPT_COLUMN_COUNT)]
            for pool in self.pools:
                pool.expected_operands = expected_operands

    def get_operand(self, name: str) -> Operand:
        if name not in self._operands:
            self._operands[name] = self._create_operand(name)
        return self._operands[name]

    def _create_operand(self, name: str) -> Operand:
        (minimum, maximum), summary = self.find_value_range(name), self._index.summaries[name]
        units = (plan.model.mixture.structure.encoding.measure_units.get(name) for plan in self.windows)
        if summary.type is not StorageType.DOUBLE:
            minimum, maximum = minimum - bound_rounding(minimum), maximum + bound_rounding(maximum)
        unit = next(filter(None, units), max(maximum, -minimum) or 1.0)
        unit = max(unit, max(summary.maximum, -summary.minimum) / _MAX_UNIT_RATIO, 1e-290)
        return Operand(name, math.ldexp(0.5, math.frexp(unit)[1]), minimum, maximum)

    def matches_null(self, name: str) -> bool:
        """Return whether a matching row may be NULL in the column."""
        return self._index.summaries[name].null_count > 0 and not all(
            isinstance(values := box.get(name), RangeSet) and values.ranges[0][0] > NULL_VALUE for box in self.boxes
        )

    def has_measure(self, name: str) -> bool:
        """Return whether every mixture has sums of the column, so that a pass over it also counts all rows."""
        return all(plan.has_sums(name) for plan in self.mixtures)

    def sum_groups(
        self, table: IdTable, operand: Operand, constants: ErrorConstants, is_selected: bool = False
    ) -> np.ndarray:
        """Return the GROUP of each id in `table` and time group, flattened. `is_selected` is as in Aggregation."""
        groups, first_assumed_keys = self._allocate_groups(table), {}
        for window in self.mixtures:
            check_budget()
            if operand.column is None or operand.counts_values or window.has_sums(operand.column):
                if not constants.evidence or (first_key := window.find_first_assumed_key(operand)) is None:
                    window.add_estimates(table, operand, groups, constants)
                    continue
                first_assumed_keys[window] = first_key
                if window.keys[0] < first_key:
                    window.add_estimates(table, operand, groups, constants, (0, first_key))
        for pool in self.pools:
            check_budget()
            pool.add_estimates(table, operand, groups)
        for delta in self.exact_deltas:
            delta.add_exact_rows(table, operand, groups)
        if first_assumed_keys:
            self._add_assumed_keys(first_assumed_keys, table, operand, groups, constants, is_selected)
        if constants.evidence:
            add_excess_errors(self.mixtures, table, operand, groups)
        rates = [float(window.model.mixture.sample.rate) for window in self.mixtures if window.has_unlocated_rows()]
        if rates and constants.evidence:
            add_sampling_errors(groups[:-1].reshape(-1), 1 / min(rates))
        return groups[:-1].reshape(-1)

    def _add_assumed_keys(
        self,
        first_keys: dict[WindowPlan, int],
        table: IdTable,
        operand: Operand,
        groups: np.ndarray,
        constants: ErrorConstants,
        is_selected: bool,
    ) -> None:
        """Add each window's keys from its item of `first_keys` on. The samples of all windows test them together."""
        with ByteScope():
            assumed, sums = self._allocate_groups(table), np.zeros(4)
            for window, first_key in first_keys.items():
                check_budget()
                add_assumed_keys(window, first_key, table, operand, assumed, constants)
                sums += window.measure_bin_biases(operand, first_key)
            max_weight = 1 / min(float(window.model.mixture.sample.rate) for window in first_keys)
            limits = float(operand.minimum / operand.unit), float(operand.maximum / operand.unit)
            biases = tuple((sums[1::2] / (sums[::2] + TINY)).tolist())
            add_assumed_groups(assumed[:-1].reshape(-1), max_weight, biases, limits, groups[:-1].reshape(-1))
            if is_selected and operand.column and not operand.counts_values:
                widen_to_limits(first_keys, table, assumed, max_weight, groups)

    def collect_points(self, table: IdTable, names: Sequence[str]) -> tuple[Points, float]:
        """Return the matching points, and the most rows that a point can stand for, or 0 if all rows are points."""
        for name in (name for plan in self.windows for name in plan.unresolved_columns):
            raise build_exact_error(f'models do not tell apart the values that the query selects of column "{name}"')
        parts = []
        window_parts = (plan.collect_points(table, names) for plan in self.windows)
        for part in chain(window_parts, (plan.collect_points(table, names) for plan in self.deltas)):
            parts.append(part)
            if _POINT_BYTES * len(names) * sum(len(each.groups) for each in parts) > _MAX_POINT_SHARE * MAX_QUERY_BYTES:
                raise build_exact_error("the sampled rows that this query reads from the models do not fit in memory")
            charge_bytes(_POINT_BYTES * len(names) * len(part.groups), "the sampled rows")
        multiplicities = [1 / plan.model.mixture.sample.rate for plan in self.windows if not plan.has_exact_bins(names)]
        multiplicities += [plan.max_contributions[0] for plan in self.deltas if not plan.run.is_exact]
        return concatenate_points(parts, names), max(multiplicities, default=0.0)

    def _allocate_groups(self, table: IdTable) -> np.ndarray:
        """The last row collects the ids that `table` lacks."""
        groups = allocate_aligned((len(table.ids) + 1, self._grouping.time_group_count), GROUP)
        charge_bytes(groups.nbytes, "the groups")  # No page of them has been touched yet.
        return groups

    def _exclude_null(self, name: str) -> Box:
        dictionary = self._index.dictionaries.get(name)
        return {name: ALL_NUMBERS if dictionary is None else np.arange(len(dictionary)) != NULL_CODE}

    def _plan_deltas(self, conjunction: Conjunction) -> None:
        plans = [plan for run in self._index.delta_runs for plan in plan_run(conjunction, run)]
        exact_plans = [plan for plan in plans if plan.run.is_exact and len(plan.matches.ids)]
        sampled_plans = [plan for plan in plans if not plan.run.is_exact]
        self.deltas += exact_plans + sampled_plans
        self.exact_deltas += exact_plans
        self.pools += map(DeltaPool, sampled_plans)

    def _plan_windows(self, conjunction: Conjunction) -> None:
        mixtures = []
        for window in self._index.windows:
            restriction = conjunction.restrict_to(window)
            if restriction and (key_count := len((plan := WindowPlan(restriction)).keys)):
                check_group_count(key_count * plan.part_count, 16 * 2**20)
                self.windows.append(plan)
                is_affordable = plan.part_count == 1 or self._part_count + plan.part_count <= _MAX_PART_COUNT
                if is_affordable and len(plan.filtered_columns) <= _MAX_FILTER_COUNT and not plan.needs_sample:
                    mixtures.append(plan)
                    self._part_count += plan.part_count
                else:
                    self.pools.append(WindowPool(plan))
        self.mixtures += thin_samples(mixtures, self._grouping.time_group_count)
