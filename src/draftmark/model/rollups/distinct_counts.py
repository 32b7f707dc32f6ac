"""COUNT(DISTINCT) from the union of the windows' sketches and the other models' points."""

from statistics import NormalDist

import numpy as np
import pyarrow as pa
from datasketches import hll_sketch, hll_union

from draftmark.model.columns import NULL_VALUE, UNLISTED_TEXT
from draftmark.model.format.rollups import LOG_REGISTER_COUNT, Sketches, update_sketch
from draftmark.model.query.evaluation import NO_FILTER, Evaluation, Settings
from draftmark.model.query.expression_measures import list_point_columns, refuse_expression_errors, select_expressions
from draftmark.model.query.measures import bound_measure
from draftmark.model.query.point_expressions import CERTAIN, POSSIBLE, match_points
from draftmark.model.query.point_measures import index_listed_groups
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.model.rollups.cell_selection import Cells, select_cells
from draftmark.model.rollups.group_union import exclude_mixtures, spread_values, unite_groups
from draftmark.model.window_model import WindowModel
from draftmark.query_budget import check_budget
from draftmark.scan.predicates import collect_columns
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure, Predicate

_MAX_GROUP_COUNT = 2000
_MAX_UNSEEN_SHARE = 0.04  # Of the distinct values. With more rows whose values no model has, a scan answers.
_ERROR_MARGIN = 1.15  # Queries share the errors of the sketches, so coverage at just the stated rate would vary widely.

_Selection = tuple[Sketches, np.ndarray, list[pa.Array]]  # With the indices and group keys of the matching sketches.


def _select_sketches(index: TableIndex, aggregation: Aggregation, name: str) -> dict[WindowModel, _Selection]:
    selections = {}
    for model in (window.model for window in index.windows):
        for sketches in (each for (column, _), each in model.rollups.sketches.items() if column == name):
            cells = Cells(sketches.keys, sketches.time_ranges)
            if selected := select_cells(cells, index.schema.time_column, aggregation.predicate, aggregation.group_keys):
                selections[model] = sketches, *selected
                break
    return selections


def _collect_values(evaluation: Evaluation, predicate: Predicate, name: str) -> tuple[np.ndarray, pa.Array, np.ndarray]:
    """Return the groups and values of the points that certainly match, and each group's bound on its other values."""
    index, condition = evaluation.index, select_expressions(predicate)
    names = sorted({name, *list_point_columns(index, predicate, collect_columns(condition))})
    points, _ = evaluation.get_plan(NO_FILTER).collect_points(evaluation.table, names)
    points = index_listed_groups(evaluation, points, points.columns[name].lows != NULL_VALUE)
    with refuse_expression_errors():
        is_match = match_points(index, condition, points, np.arange(len(points.groups)))
    _, lows, highs, _ = points.columns[name]
    is_text = pa.types.is_string(index.dictionaries.get(name, pa.nulls(0)).type)
    is_known = (points.certain_counts > 0) & (lows == highs) & (not index.summaries[name].is_rounded)
    if is_text:
        is_known &= lows != index.dictionaries[name].index(UNLISTED_TEXT).as_py()
    is_known &= is_match[CERTAIN]
    decided_counts = points.certain_counts * (is_known | ~is_match[POSSIBLE])
    value_counts = bound_measure(evaluation, Measure("count", name)).high.to_numpy()
    unseen_counts = (value_counts - np.bincount(points.groups, decided_counts, len(value_counts))).clip(0)
    points = points.take(is_known.nonzero()[0])
    values = pa.array(points.columns[name].lows.astype(np.int64))
    return points.groups, index.dictionaries[name].take(values) if is_text else values, unseen_counts


def _bound_union(sketches: list[tuple[Sketches, int]], values: pa.Array, settings: Settings) -> tuple[float, ...]:
    """Return the (estimate, low, high) of the distinct values."""
    if not sketches:
        return (len(values.unique()),) * 3
    union, points = hll_union(LOG_REGISTER_COUNT), hll_sketch(LOG_REGISTER_COUNT)
    update_sketch(points, values)
    union.update(points)
    for part, position in sketches:
        check_budget()
        union.update(part.load_sketch(position))
    estimate = union.get_estimate()
    quantile = _ERROR_MARGIN * settings.widening * NormalDist().inv_cdf((1 + settings.confidence) / 2)
    radius = quantile * (union.get_upper_bound(2) - estimate) / 2
    return round(estimate), max(round(estimate - radius), 1), np.ceil(estimate + radius)


def estimate_distinct_counts(index: TableIndex, aggregation: Aggregation, settings: Settings) -> GroupEstimates:
    """The only measure of `aggregation` is a COUNT(DISTINCT) without a filter. A group without values may be absent."""
    name = aggregation.measures[0].column or ""
    selections = _select_sketches(index, aggregation, name)
    counts = Aggregation(aggregation.predicate, aggregation.group_keys, (Measure("count"),))
    evaluation = Evaluation(exclude_mixtures(index, selections), counts, settings, ignores_expressions=True)
    point_groups, values, unseen_counts = _collect_values(evaluation, aggregation.predicate, name)
    parts = [(keys, len(indices)) for _, indices, keys in selections.values()]
    keys, (*sketch_groups, listed_groups) = unite_groups([*parts, (evaluation.keys, len(evaluation.listed))])
    group_count = len(keys[0]) if keys else 1
    if group_count > _MAX_GROUP_COUNT:
        raise build_exact_error(f"sketches answer COUNT(DISTINCT) for at most {_MAX_GROUP_COUNT:,} groups")
    members: list[list[tuple[Sketches, int]]] = [[] for _ in range(group_count)]
    for (sketches, indices, _), groups in zip(selections.values(), sketch_groups, strict=True):
        for group, position in zip(groups.tolist(), indices.tolist(), strict=True):
            members[group].append((sketches, position))
    order = (point_groups := listed_groups[point_groups]).argsort()
    starts, values = point_groups[order].searchsorted(np.arange(group_count + 1)), values.take(order)
    result = np.zeros((3, group_count))
    for group in range(group_count):
        result[:, group] = _bound_union(members[group], values[starts[group] : starts[group + 1]], settings)
    if unseen_counts.sum() > _MAX_UNSEEN_SHARE * result[0].sum():
        raise build_exact_error(f'no sketches of column "{name}" cover just the rows of this COUNT(DISTINCT)')
    result[2] += spread_values(unseen_counts, listed_groups, group_count, 0)
    return GroupEstimates(keys, (Interval(*map(pa.array, result.astype(np.int64))),), group_count)
