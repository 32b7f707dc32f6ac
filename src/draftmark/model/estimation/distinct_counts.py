"""COUNT(DISTINCT) from the union of sketches, and from the sampled values of the rows that no sketch covers."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
from datasketches import hll_sketch, hll_union

from draftmark.catalog.storage_types import StorageType
from draftmark.concurrency.query_budget import check_budget
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.conditions import compile_conditions, intersect_ranges
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.intervals import solve_distance
from draftmark.model.estimation.scattered_rows import collect_rows
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.sketches import (
    LOG_REGISTER_COUNT,
    NO_KEY_COLUMN,
    SketchCell,
    SketchSet,
    add_cells,
    update_sketch,
)
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Interval, RangeCondition, TextCondition
from draftmark.sql.expressions import build_needs_exact_error

_MAX_GROUP_COUNT = 5000
_MAX_BOUND_RATIO = 2  # Of the sum of the upper bounds to that of the lower ones. With more, a scan answers.
_VALUE_COST = 100  # Of adding a sampled value to a sketch, in rows of the budget.


@dataclass
class _Evidence:
    """What is known of the values of one group."""

    inside: list[SketchCell] = field(default_factory=list)  # All their rows are in the group.
    cut: list[SketchCell] = field(default_factory=list)  # Some of their rows may be.
    removed: list[SketchCell] = field(default_factory=list)
    sampled: list[pa.Array] = field(default_factory=list)
    unsampled_count: float = 0.0  # An estimate for the synopses without a set,
    variance: float = 0.0  # its variance,
    max_weight: float = 0.0  # and the largest weight that one of their rows can have.


def _choose_set(grouping: Grouping, index: int, name: str) -> SketchSet | None:
    """Return a set of the synopsis `index` whose cells the query tells apart only by their keys and times."""
    view, conditions = grouping.view, grouping.conditions
    key_columns = {*conditions.code_masks, *(axis.name for axis in grouping.strides)}
    if conditions.remainder or conditions.numbers or not all(map(view.is_category, key_columns)):
        return None
    stored = view.synopses[index]  # A complete sample has every value.
    sets = [each for each in stored.synopsis.sketch_sets if each.column == name and stored.level]
    return next((each for each in sets if {each.key_column} - {NO_KEY_COLUMN} == key_columns), None)


def _find_key_groups(grouping: Grouping, sketches: SketchSet) -> np.ndarray:
    """Return the group of the key of each cell, or -1 if the query excludes that key."""
    if not (name := sketches.key_column):
        return np.zeros(len(sketches.cells), np.int64)
    keys = pa.chunked_array(grouping.view.get_dictionary(name).parts).to_pylist()
    codes_by_key = {key: code for code, key in enumerate(keys)}
    codes = np.array([codes_by_key.get(cell.key, -1) for cell in sketches.cells], np.int64)
    groups = grouping.find_groups(codes * bool(grouping.strides))
    mask = grouping.conditions.code_masks.get(name)
    return np.where((codes >= 0) & (True if mask is None else mask[codes]), groups, -1)


def _add_sketches(grouping: Grouping, sketches: SketchSet, evidence: dict[int, _Evidence]) -> None:
    if grouping.time_axis:
        ranges, time_groups = grouping.time_axis.subranges, grouping.time_axis.positions - 1
    else:
        ranges = grouping.conditions.time_ranges - [0, 1]
        time_groups = np.zeros(len(ranges), np.int64)
    for cell, key_group in zip(sketches.cells, _find_key_groups(grouping, sketches).tolist(), strict=True):
        check_budget()
        overlaps, indices = intersect_ranges(np.array([[cell.first_time, cell.last_time]]), ranges)
        is_inside = bool(cell.content) and overlaps.tolist() == [[cell.first_time, cell.last_time]]
        groups = [key_group] * (key_group >= 0) if cell.content else range(len(grouping.group_ids))
        for time_group in set(time_groups[indices].tolist()):
            for group in groups:
                own = evidence[group * grouping.time_group_count + time_group]
                (own.removed if cell.is_removed else own.inside if is_inside else own.cut).append(cell)


def _add_sampled_values(
    grouping: Grouping, choice: StratumChoice, name: str, row_budget: float, evidence: dict[int, _Evidence]
) -> None:
    view, stored = grouping.view, grouping.view.synopses[choice.synopsis_index]
    is_text = view.schema.get_column(name).storage_type is StorageType.TEXT
    has_value = TextCondition(name, "in", (), True) if is_text else RangeCondition(name, ((None, None),))
    conditions = compile_conditions(view, And((grouping.conditions.predicate, has_value)))
    rows = collect_rows(grouping, choice, conditions, None, row_budget if stored.level else np.inf, name)
    order = rows.cells.argsort()
    values = stored.synopsis.dictionaries[name].take(rows.ids[order] + 1) if is_text else pa.array(rows.ids[order])
    starts, weights = rows.cells[order].searchsorted(np.arange(grouping.cell_count + 1)), rows.weights[order]
    for cell in np.flatnonzero(np.diff(starts) + rows.max_weighted[:, 0]).tolist():
        own, own_weights = evidence[cell], weights[starts[cell] : starts[cell + 1]]
        own.sampled.append(values[starts[cell] : starts[cell + 1]])
        own.unsampled_count += (own_weights - 1).sum()
        own.variance += own_weights @ (own_weights - 1)
        own.max_weight = max(own.max_weight, rows.max_weighted[cell, 0])


def _bound_union(union: hll_union, quantile: float) -> np.ndarray:
    """Return the (estimate, low, high) of the distinct values of `union`."""
    estimate = union.get_estimate()
    radius = quantile * (union.get_upper_bound(2) - estimate) / 2
    return np.array([estimate, estimate - radius, np.ceil(estimate + radius)])


def _count_values(cells: list[SketchCell], is_known: bool) -> int:
    return sum(cell.value_count for cell in cells if bool(cell.content) == is_known)


def _bound_distinct_count(evidence: _Evidence, quantile: float) -> tuple[float, float, float]:
    """Each unknown value may be a further distinct one, and each removed value may have had no other row."""
    sampled = pa.chunked_array(evidence.sampled).unique() if evidence.sampled else pa.array([], pa.int64())
    estimate = low = high = float(len(sampled))
    union = hll_union(LOG_REGISTER_COUNT)
    if evidence.inside or evidence.cut:
        update_sketch(sketch := hll_sketch(LOG_REGISTER_COUNT), sampled)
        union.update(sketch)
    if evidence.inside:
        estimate, low, high = _bound_union(add_cells(union, evidence.inside), quantile)
    # The estimate assumes that unknown values repeat as often as known ones, and that half of the others count.
    distinct_share = estimate / max(_count_values(evidence.inside, True) + sum(map(len, evidence.sampled)), 1)
    if cut_count := _count_values(evidence.cut, True):
        outer_estimate, _, outer_high = _bound_union(add_cells(union, evidence.cut), quantile)
        estimate, high = (estimate + outer_estimate) / 2, min(outer_high, high + cut_count)
    if evidence.removed:
        known_high = _bound_union(add_cells(hll_union(LOG_REGISTER_COUNT), evidence.removed), quantile)[2]
        removed_count = min(known_high, _count_values(evidence.removed, True)) + _count_values(evidence.removed, False)
        estimate, low = estimate - removed_count / 2, low - removed_count
    unknown_count = evidence.unsampled_count + _count_values(evidence.cut, False)
    high = np.ceil(high + unknown_count + solve_distance(quantile**2, evidence.variance, evidence.max_weight, 0.0))
    low = min(max(round(low), len(sampled), int(bool(evidence.inside) and not evidence.removed)), high)
    return min(max(round(estimate + distinct_share * unknown_count), low), high), low, high


def estimate_distinct_counts(
    view: SynopsisView, aggregation: Aggregation, quantile: float, effort: Effort
) -> GroupEstimates:
    """The only measure of `aggregation` is a COUNT(DISTINCT) without a filter. A group without values may be absent."""
    name = aggregation.measures[0].column or ""
    grouping = Grouping(view, aggregation.group_keys, conditions := compile_conditions(view, aggregation.predicate))
    if grouping.cell_count > _MAX_GROUP_COUNT:
        raise build_needs_exact_error(f"sketches answer COUNT(DISTINCT) for at most {_MAX_GROUP_COUNT:,} groups")
    choices = [c for c in grouping.get_choices(conditions) if name in view.synopses[c.synopsis_index].column_names]
    evidence = defaultdict[int, _Evidence](_Evidence, {} if aggregation.group_keys else {0: _Evidence()})
    for choice in choices:
        if sketches := _choose_set(grouping, choice.synopsis_index, name):
            _add_sketches(grouping, sketches, evidence)
        else:
            _add_sampled_values(grouping, choice, name, effort.sampled_row_budget / _VALUE_COST, evidence)
    counts = np.zeros((3, len(evidence)), np.int64)
    for index, own in enumerate(evidence.values()):
        check_budget()
        counts[:, index] = _bound_distinct_count(own, quantile)
    if counts[2].sum() > _MAX_BOUND_RATIO * counts[1].sum():
        raise build_needs_exact_error(
            f'no sketches of the distinct values of column "{name}" cover just the rows of this COUNT(DISTINCT)'
        )
    keys = grouping.build_keys(np.array(list(evidence), np.int64))
    return GroupEstimates(keys, (Interval(*map(pa.array, counts)),), len(evidence))
