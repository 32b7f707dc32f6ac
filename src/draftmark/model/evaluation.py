"""The evaluation of one aggregation: its groups, and the partial results of each measure."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.integration import Integrator
from draftmark.model.partials import LIMIT_HIGH
from draftmark.model.regions import Box
from draftmark.model.table_index import TableIndex
from draftmark.model.top_groups import TopGroupSearch
from draftmark.model.weights import COUNT_WEIGHT, ZERO_WEIGHT, Weight
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Aggregation, And, ColumnKey, Predicate

# The limit on key groups times cells, whether or not they occur.
_MAX_CANDIDATE_GROUPS = 50_000_000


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


class Evaluation:
    """`slots` are the groups that may hold a matching row; `keys` and `integrals` describe them."""

    def __init__(self, index: TableIndex, aggregation: Aggregation) -> None:
        measure_weights = [index.list_weights(measure) for measure in aggregation.measures]
        weight_lists: dict[Predicate, list[Weight]] = {And(): [COUNT_WEIGHT]}
        for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True):
            weights = weight_lists.setdefault(measure.filter, [COUNT_WEIGHT])
            weights += [weight for weight in dict.fromkeys(own_weights) if weight and weight not in weights]
        positions = [
            _find_positions(own_weights, weight_lists[measure.filter])
            for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True)
        ]
        box_lists = {each: index.split_predicate(And((aggregation.predicate, each))) for each in weight_lists}
        cell_space = index.build_cell_space(aggregation.group_keys, box_lists[And()])
        grouped = [name for name in index.dictionaries if ColumnKey(name) in aggregation.group_keys]
        all_boxes = [box for boxes in box_lists.values() for box in boxes]
        key_groups = index.get_key_groups(grouped, all_boxes)
        _check_group_count(key_groups.group_count * cell_space.cell_count, _MAX_CANDIDATE_GROUPS)
        self.integrator = integrator = Integrator(index, key_groups, cell_space)

        top, is_complete = aggregation.top_groups, None
        is_prunable = len(weight_lists) == 1 and integrator.has_group_slots
        if top and is_prunable and 0 < 4 * top.group_count < key_groups.group_count:
            positive, negative, count = positions[top.measure_index]
            function = aggregation.measures[top.measure_index].function
            if positive != ZERO_WEIGHT and function in ("count", "sum"):
                search = TopGroupSearch(integrator, all_boxes, weight_lists[And()], positive, negative)
                search.find_top_groups(top.group_count)
                if function == "sum" and count > 0:
                    search.find_null_groups(count)
                top_partials, is_complete = search.partials, search.is_complete
        partials = {
            each: integrator.integrate_boxes(box_lists[each], weights) if is_complete is None else top_partials
            for each, weights in weight_lists.items()
        }
        self.integrals = [
            Integral(box_lists[measure.filter], partials[measure.filter], *own_positions)
            for measure, own_positions in zip(aggregation.measures, positions, strict=True)
        ]

        slot_count, group_of_slot = integrator.slots.slot_count[0], integrator.slots.group_of_slot
        _check_group_count(slot_count, MAX_GROUP_COUNT)
        is_listed = partials[And()][:slot_count, 0, LIMIT_HIGH] > 0.5
        if is_complete is not None:
            is_listed &= is_complete
        self.slots = is_listed.nonzero()[0] if aggregation.group_keys else np.zeros(1, np.int64)
        groups, cells = np.divmod(group_of_slot[self.slots], cell_space.cell_count)
        self.keys = tuple(
            key_groups.get_labels(key.column, groups) if key.column in grouped else cell_space.get_labels(key, cells)
            for key in aggregation.group_keys
        )
