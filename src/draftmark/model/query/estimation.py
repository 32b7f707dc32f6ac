"""Answers an aggregation from a model: the entry point of queries."""

import math
from collections import defaultdict
from statistics import NormalDist

import numpy as np
import pyarrow as pa

from draftmark.model.cells.calibration import calibrate_keys
from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.evidence import CERTAIN, add_sampled_rows, append_digits, multiply_shares, select_rows
from draftmark.model.cells.filters import prepare_filters
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, GROUP, SUM_AGGREGATE
from draftmark.model.cells.integration import Integral, integrate_splits, integrate_time_groups
from draftmark.model.cells.intervals import bound_aggregate
from draftmark.model.cells.marginals import Request
from draftmark.model.cells.scaling import scale_keys
from draftmark.model.cells.time_groups import CUT_VARIANCE, LAG_RISK, LAG_VARIANCE, ROWS
from draftmark.model.format.model import MOMENT_COUNT, Model
from draftmark.model.lookup import MAX_DENSE_ID_COUNT, find_indices
from draftmark.model.query.grouping import Conjunction, Grouping, Part, refuse_query
from draftmark.model.regions import intersect_boxes
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Interval, Measure, Predicate, RangeCondition

_AGGREGATES = {"count": COUNT_AGGREGATE, "sum": SUM_AGGREGATE, "avg": AVG_AGGREGATE}
_MAX_FILTER_COUNT = 9
_MAX_CANDIDATE_GROUP_COUNT = 4_000_000
_MAX_TARGETED_CELL_COUNT = 8
_MEASURE_IMPORTANCE = 0.2
_OUTER_VALUES = np.array([*range(MOMENT_COUNT), *range(-MOMENT_COUNT, 0)])  # The empty and the full subset.


class Estimator:
    def __init__(self, model: Model, constants: ErrorConstants | None = None) -> None:
        self.model = model
        self._constants = constants or ErrorConstants()
        self._misfits = np.array([tree.misfits for tree in model.structure.trees])

    def estimate_groups(self, aggregation: Aggregation, confidence: float) -> GroupEstimates:
        grouping = Grouping(self.model, aggregation.group_keys, aggregation.predicate)
        conjunctions = {And(): [grouping.plan_conjunction(box) for box in grouping.boxes]}
        group_ids = _list_group_ids(grouping, conjunctions[And()])
        if len(group_ids) * grouping.time_group_count > _MAX_CANDIDATE_GROUP_COUNT:
            raise refuse_query(f"the query has over {_MAX_CANDIDATE_GROUP_COUNT:,} possible groups")
        # Biases have heavier tails than noise, so the width grows faster than a normal quantile.
        quantile = 1.96 * (NormalDist().inv_cdf((1 + confidence) / 2) / 1.96) ** 1.5
        intervals: dict[Measure, Interval] = {}
        listed = may_be_empty = None
        for (predicate, column), measures in self._plan_passes(aggregation.measures).items():
            if predicate not in conjunctions:
                boxes = [intersect_boxes(a, b) for a in grouping.boxes for b in grouping.split_predicate(predicate)]
                conjunctions[predicate] = [grouping.plan_conjunction(box) for box in boxes if box is not None]
            groups, variances, observed = self._sum_groups(grouping, conjunctions[predicate], column, group_ids)
            if listed is None:
                listed = np.flatnonzero(groups["max_count"]) if aggregation.group_keys else np.arange(1)
                may_be_empty = (groups["min_count"] + observed[:, CERTAIN]).take(listed) == 0
            rate = self.model.sample.rate * self._constants.evidence
            unit, value_range = self._describe_measure(column)
            for measure in measures:
                aggregate = _AGGREGATES[measure.function]
                values = bound_aggregate(aggregate, groups, variances, observed, rate, quantile, value_range).take(
                    listed, 1
                )
                if aggregate == COUNT_AGGREGATE:
                    values[1] *= ~may_be_empty
                    values = np.rint(values).astype(np.int64)
                intervals[measure] = Interval(*map(pa.array, values if aggregate == COUNT_AGGREGATE else values * unit))
        indices, time_groups = np.divmod(listed, grouping.time_group_count)
        keys = grouping.decode_keys(group_ids.take(indices), time_groups)
        return GroupEstimates(keys, tuple(intervals[item] for item in aggregation.measures), len(listed), may_be_empty)

    def _plan_passes(self, measures: tuple[Measure, ...]) -> dict[tuple[Predicate, str | None], list[Measure]]:
        """Group the measures by their filter and column. The first pass has no filter, and so finds the groups."""
        passes: dict[tuple[Predicate, str | None], list[Measure]] = defaultdict(list)
        for measure in sorted(measures, key=lambda item: item.function == "count"):
            predicate, column = measure.filter, measure.column
            if measure.function not in _AGGREGATES or column not in (
                None,
                *self.model.structure.encoding.measure_units,
            ):
                raise refuse_query(f"the model does not answer {measure.function.upper()}({column})")
            if measure.function == "count":
                predicate = And((predicate, RangeCondition(column, ((None, None),)))) if column else predicate
                column = next((name for other, name in passes if other == predicate), None)
            passes[predicate, column].append(measure)
        first = next((key for key in passes if key[0] == And()), (And(), None))
        return {first: []} | passes

    def _describe_measure(self, column: str | None) -> tuple[float, tuple[float, float]]:
        """Return the measure's unit, and its range in that unit."""
        if column is None:
            return 1.0, (1.0, 1.0)
        encoding = self.model.structure.encoding
        unit, bins = encoding.measure_units[column], self.model.fine_bins[encoding.column_indices[column]]
        return unit, (bins.minima[1:].min() / unit, bins.maxima[1:].max() / unit)

    def _sum_groups(
        self, grouping: Grouping, conjunctions: list[Conjunction], column: str | None, group_ids: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return each group's GROUP, the relative variance of its count, and the moments of its sampled rows."""
        shape = len(group_ids) + 1, grouping.time_group_count  # The last row collects the groups that are not listed.
        groups, observed, variances = np.zeros(shape, GROUP), np.zeros((*shape, CERTAIN + 1)), np.zeros(shape[1])
        for conjunction in conjunctions:
            for part in conjunction.parts:
                key_groups = find_indices(part.group_ids, group_ids, grouping.id_count)
                variances = np.maximum(variances, self._add_part(conjunction, part, column, key_groups, groups))
            self._add_sample(grouping, conjunction, column, group_ids, observed)
        return groups[:-1].ravel(), np.tile(variances, len(group_ids)), observed[:-1].reshape(-1, CERTAIN + 1)

    def _add_part(
        self, conjunction: Conjunction, part: Part, column: str | None, key_groups: np.ndarray, groups: np.ndarray
    ) -> np.ndarray:
        """Add the part's cells to `groups`. Return the relative variance of each time group, from cut fine bins."""
        model, constants, family, time_groups = self.model, self._constants, part.family, conjunction.time_groups
        prepared, has_interaction = prepare_filters(model, column, part.pass_shares), len(part.pass_shares) > 1
        columns = prepared.filters.columns[column is None :]
        is_targeted = len(part.keys) <= _MAX_TARGETED_CELL_COUNT and groups.shape[1] == 1
        request = Request(
            family.marginals,
            model.time_grid,
            prepared.filters,
            time_groups,
            constants,
            model.cluster_sizes,
            model.rounding_ratio,
            is_targeted,
        )
        importances = np.zeros(len(model.fine_bins))
        importances[columns], importances[prepared.filters.columns[1:]] = _MEASURE_IMPORTANCE, 1
        misfits = self._misfits @ importances @ importances

        def integrate_tree(tree: int) -> Integral:
            density, level = model.densities[tree], model.structure.component_time_level
            values = integrate_splits(density, model.structure.layout, *prepared.factors)
            if has_interaction:  # Otherwise the marginals determine the answer, and the mixture only its variance.
                time_values = integrate_time_groups(density, model.time_grid, level, time_groups, values)
            else:
                time_values = values[:1].astype(np.float64).repeat(groups.shape[1] + 1, 0)
            return Integral(family.component_weights[tree], values, time_values, misfits[tree])

        trees = misfits.argsort(kind="stable")
        first = integrate_tree(trees[0])
        dependence = min(math.hypot(*family.dependence[columns]), 1.0)
        outer_values = first.split_values.take(_OUTER_VALUES, 1)
        pass_counts = scale_keys(request, part.keys, first.weights, outer_values, dependence, key_groups, groups)
        if len(large := np.flatnonzero(pass_counts >= 0)):
            integrals = first, integrate_tree(trees[1]) if has_interaction else first
            calibrate_keys(
                request, part.keys[large], pass_counts[large], integrals, 1 + has_interaction, key_groups[large], groups
            )
        sums = time_groups.sums
        variances = constants.time_bin**2 * sums[:, CUT_VARIANCE]
        if conjunction.lagged_columns:
            used = [*columns, *(model.structure.encoding.column_indices[name] for name in family.key_codes)]
            dependence = math.hypot(
                *(value for name in conjunction.lagged_columns for value in model.lag_dependence[name][used])
            )
            variances += (constants.lag * min(dependence, 1) * sums[:, LAG_RISK]) ** 2
            variances += constants.noise**2 * (sums[:, LAG_VARIANCE] + 1 / model.sample.rate) / model.sample.rate
        return variances / (sums[:, ROWS] + 1e-9) ** 2 + constants.fine_bin**2 * prepared.fine_bin_variance

    def _add_sample(
        self,
        grouping: Grouping,
        conjunction: Conjunction,
        column: str | None,
        group_ids: np.ndarray,
        observed: np.ndarray,
    ) -> None:
        sample, encoding = self.model.sample, self.model.structure.encoding
        bounds = np.searchsorted(sample.times, conjunction.segments.ranges)
        if not len(bounds):
            return
        span = slice(bounds.min(), bounds.max())
        weights = (
            np.ones(span.stop - span.start, np.float32)
            if conjunction.lag_mask is None
            else conjunction.lag_mask[span].astype(np.float32)
        )
        for index, shares in conjunction.pass_shares.items():
            multiply_shares(weights, sample.columns[encoding.columns[index].name][span], shares)
        rows, time_groups = select_rows(weights, bounds - span.start, conjunction.segments.groups)
        row_ids = np.zeros(len(rows), np.int64)
        for name, size in grouping.sizes.items():
            append_digits(row_ids, size, sample.columns[name][span], rows)
        measure = (
            (None, None)
            if column is None
            else (sample.columns[column][span], self.model.fine_bins[encoding.column_indices[column]])
        )
        add_sampled_rows(
            rows, weights, *measure, find_indices(row_ids, group_ids, grouping.id_count), time_groups, observed
        )


def _list_group_ids(grouping: Grouping, conjunctions: list[Conjunction]) -> np.ndarray:
    ids = np.concatenate(
        [np.arange(0 if grouping.sizes else 1), *(part.group_ids for item in conjunctions for part in item.parts)]
    )
    return np.unique(ids) if grouping.id_count > MAX_DENSE_ID_COUNT else np.flatnonzero(np.bincount(ids))
