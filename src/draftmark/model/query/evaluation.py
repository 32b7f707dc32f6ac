"""The evaluation of one aggregation: its groups, and the partial results of each measure."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.partials import LIMIT_HIGH
from draftmark.model.query.group_slots import has_group_slots
from draftmark.model.query.integration import Integrator
from draftmark.model.query.table_index import TableIndex
from draftmark.model.query.top_groups import TopGroupSearch
from draftmark.model.regions import Box
from draftmark.model.weights import COUNT_WEIGHT, ZERO_WEIGHT, Weight
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Aggregation, And, ColumnKey, Predicate
from draftmark.sql.cell_limit import check_cell_count

# The limit on key groups times cells, whether or not they occur.
_MAX_CANDIDATE_GROUPS = 50_000_000
_NO_FILTER = And()


@dataclass(frozen=True)
class Integral:
    """A measure's partial results, with the positions in them of its positive part, negative part and count."""

    boxes: list[Box]
    partials: np.ndarray
    positive: int
    negative: int
    count: int


def _check_group_count(group_count: int, limit: int) -> None:
    if group_count > limit:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"the result may have more than {MAX_GROUP_COUNT:,} groups; use coarser groups or narrower filters",
        )


def _find_positions(requested: Sequence[Weight | None], weights: list[Weight]) -> list[int]:
    return [ZERO_WEIGHT if weight is None else weights.index(weight) for weight in requested]


def _search_top_groups(
    integrator: Integrator,
    aggregation: Aggregation,
    boxes: list[Box],
    weights: list[Weight],
    positions: list[list[int]],
) -> TopGroupSearch | None:
    """Return the finished search, or None if the aggregation needs all its groups."""
    top = aggregation.top_groups
    if not (top and 0 < 4 * top.group_count < integrator.key_groups.group_count and has_group_slots(integrator.slots)):
        return None
    (positive, negative, count), function = (
        positions[top.measure_index],
        aggregation.measures[top.measure_index].function,
    )
    if positive == ZERO_WEIGHT or function not in ("count", "sum"):
        return None
    search = TopGroupSearch(integrator, boxes, weights, positive, negative)
    search.find_top_groups(top.group_count)
    if function == "sum" and count > 0 and top.are_nulls_first:
        search.find_null_groups(count)
    return search


class Evaluation:
    """`slots` are the groups that may hold a matching row; `keys` and `integrals` describe them."""

    def __init__(self, index: TableIndex, aggregation: Aggregation) -> None:
        measure_weights = [index.list_weights(measure) for measure in aggregation.measures]
        weight_lists: dict[Predicate, list[Weight]] = {_NO_FILTER: [COUNT_WEIGHT]}
        for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True):
            weights = weight_lists.setdefault(measure.filter, [COUNT_WEIGHT])
            weights += [weight for weight in dict.fromkeys(own_weights) if weight and weight not in weights]
        positions = [
            _find_positions(own_weights, weight_lists[measure.filter])
            for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True)
        ]
        box_lists = {each: index.split_predicate(And((aggregation.predicate, each))) for each in weight_lists}
        cell_space = index.build_cell_space(aggregation.group_keys, box_lists[_NO_FILTER])
        grouped = [name for name in index.dictionaries if ColumnKey(name) in aggregation.group_keys]
        all_boxes = [box for boxes in box_lists.values() for box in boxes]
        key_groups = index.get_key_groups(grouped, all_boxes)
        _check_group_count(key_groups.group_count * cell_space.cell_count, _MAX_CANDIDATE_GROUPS)
        self.integrator = integrator = Integrator(index, key_groups, cell_space)

        boxes, weights, search = box_lists[_NO_FILTER], weight_lists.pop(_NO_FILTER), None
        if not weight_lists:
            search = _search_top_groups(integrator, aggregation, boxes, weights, positions)
        partials: dict[Predicate, np.ndarray] = {
            _NO_FILTER: search.partials if search else integrator.integrate_boxes(boxes, weights)
        }
        slot_count = int(integrator.slots.slot_count[0])
        _check_group_count(slot_count, MAX_GROUP_COUNT)
        if not aggregation.group_keys:
            self.slots = np.zeros(1, np.int64)
        else:
            slots = search.is_complete.nonzero()[0] if search else np.arange(slot_count)
            self.slots = slots[partials[_NO_FILTER][:, 0, LIMIT_HIGH][slots] > 0.5]
        check_cell_count(len(self.slots), len(aggregation.measures))
        for each, weights in weight_lists.items():
            partials[each] = integrator.integrate_boxes(box_lists[each], weights)
        _check_group_count(int(integrator.slots.slot_count[0]), MAX_GROUP_COUNT)
        self.integrals = [
            Integral(box_lists[measure.filter], partials[measure.filter], *own_positions)
            for measure, own_positions in zip(aggregation.measures, positions, strict=True)
        ]

        groups = cells = integrator.slots.group_of_slot[self.slots]
        if grouped and len(grouped) < len(aggregation.group_keys):
            groups, cells = np.divmod(groups, cell_space.cell_count)
        self.keys = tuple(
            key_groups.get_labels(key.column, groups) if key.column in grouped else cell_space.get_labels(key, cells)
            for key in aggregation.group_keys
        )
