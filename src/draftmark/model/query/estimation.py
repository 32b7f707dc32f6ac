"""Answers an aggregation from a model: the entry point of queries."""

from collections import defaultdict

import numpy as np
import pyarrow as pa

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, GROUP, SUM_AGGREGATE, ScaledMeasure
from draftmark.model.cells.intervals import bound_aggregate, find_certain_groups
from draftmark.model.cells.parts import add_cells
from draftmark.model.cells.sampled_rows import add_sampled_rows, select_sampled_rows
from draftmark.model.format.model import COUNT, Model
from draftmark.model.lookup import MAX_DENSE_ID_COUNT, find_indices
from draftmark.model.query.grouping import Conjunction, Grouping, refuse_query
from draftmark.model.regions import intersect_boxes
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Interval, Measure, Predicate, RangeCondition

_AGGREGATES = {"count": COUNT_AGGREGATE, "sum": SUM_AGGREGATE, "avg": AVG_AGGREGATE}
_MAX_FILTER_COUNT = 9
_MAX_CANDIDATE_GROUP_COUNT = 4_000_000


class Estimator:
    def __init__(self, model: Model, constants: ErrorConstants | None = None) -> None:
        self.model = model
        self._constants = constants or ErrorConstants()

    def estimate_groups(self, aggregation: Aggregation, confidence: float) -> GroupEstimates:
        grouping = Grouping(self.model, aggregation.group_keys, aggregation.predicate)
        conjunctions = {And(): [grouping.plan_conjunction(box) for box in grouping.boxes]}
        group_ids = _list_group_ids(grouping, conjunctions[And()])
        if len(group_ids) * grouping.time_group_count > _MAX_CANDIDATE_GROUP_COUNT:
            raise refuse_query(f"the query has over {_MAX_CANDIDATE_GROUP_COUNT:,} possible groups")
        intervals: dict[Measure, Interval] = {}
        listed = may_be_empty = None
        for (predicate, column), measures in self._plan_passes(aggregation.measures).items():
            if predicate not in conjunctions:
                boxes = [intersect_boxes(a, b) for a in grouping.boxes for b in grouping.split_predicate(predicate)]
                conjunctions[predicate] = [grouping.plan_conjunction(box) for box in boxes if box is not None]
            unit, value_range = self._describe_measure(column)
            groups = self._sum_groups(grouping, conjunctions[predicate], ScaledMeasure(column, unit), group_ids)
            if listed is None:
                listed = np.flatnonzero(groups["highs"][:, COUNT]) if aggregation.group_keys else np.arange(1)
                may_be_empty = ~find_certain_groups(groups, COUNT).take(listed)
            for measure in measures:
                aggregate = _AGGREGATES[measure.function]
                values = bound_aggregate(aggregate, groups, confidence, 1.0, value_range, self._constants)
                values = values.take(listed, 1)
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
        self, grouping: Grouping, conjunctions: list[Conjunction], measure: ScaledMeasure, group_ids: np.ndarray
    ) -> np.ndarray:
        """Return each group's GROUP."""
        model, constants = self.model, self._constants
        # The last row collects the groups that are not listed.
        groups = np.zeros((len(group_ids) + 1, grouping.time_group_count), GROUP)
        for item in conjunctions:
            for part in item.parts:
                key_groups = find_indices(part.group_ids, group_ids, grouping.id_count)
                cells = part.family, part.keys, part.pass_shares, item.time_groups
                add_cells(model, *cells, measure, key_groups, groups, constants)
            sampled = select_sampled_rows(model, item.pass_shares, item.segments, item.lag_mask)
            row_ids = np.zeros(len(sampled.rows), np.int64)
            for name, size in grouping.sizes.items():
                row_ids = row_ids * size + model.sample.columns[name].take(sampled.rows)
            add_sampled_rows(model, sampled, find_indices(row_ids, group_ids, grouping.id_count), measure, groups)
        return groups[:-1].ravel()


def _list_group_ids(grouping: Grouping, conjunctions: list[Conjunction]) -> np.ndarray:
    ids = np.concatenate(
        [np.arange(0 if grouping.sizes else 1), *(part.group_ids for item in conjunctions for part in item.parts)]
    )
    return np.unique(ids) if grouping.id_count > MAX_DENSE_ID_COUNT else np.flatnonzero(np.bincount(ids))
