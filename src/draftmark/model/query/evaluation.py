"""The evaluation of one aggregation: its groups, and the partial results of each measure."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.partials import LIMIT_HIGH
from draftmark.model.query.group_slots import has_group_slots
from draftmark.model.query.integration import Integrator
from draftmark.model.query.intervals import Operand, Scales, count_certain_rows
from draftmark.model.query.table_index import TableIndex
from draftmark.model.query.top_groups import TopGroupSearch
from draftmark.model.regions import Box
from draftmark.model.weights import COUNT_WEIGHT, ZERO_WEIGHT, Weight
from draftmark.query_budget import ModelForecast
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Aggregation, And, ColumnKey, Measure, Predicate
from draftmark.sql.cell_limit import check_cell_count
from draftmark.storage_types import StorageType

# The limit on key groups times cells, whether or not they occur.
_MAX_CANDIDATE_GROUPS = 50_000_000
_NO_FILTER = And()


@dataclass(frozen=True)
class Integral:
    """A measure's partial results."""

    boxes: list[Box]
    partials: np.ndarray
    operand: Operand


def _check_group_count(group_count: int, limit: int) -> None:
    if group_count > limit:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"the result may have more than {MAX_GROUP_COUNT:,} groups; use coarser groups or narrower filters",
        )


def _build_operand(
    index: TableIndex, measure: Measure, requested: Sequence[Weight | None], weights: list[Weight], boxes: list[Box]
) -> Operand:
    positive, negative, non_null = (ZERO_WEIGHT if weight is None else weights.index(weight) for weight in requested)
    if measure.function == "count" or measure.column is None:
        return Operand(positive, negative, non_null, is_integer=True)
    is_integer = index.summaries[measure.column].type is not StorageType.DOUBLE
    return Operand(positive, negative, non_null, is_integer, *index.get_value_range(measure.column, boxes))


def _can_prune_groups(integrator: Integrator, aggregation: Aggregation, operands: list[Operand]) -> bool:
    top = aggregation.top_groups
    if not (top and 0 < 4 * top.group_count < integrator.key_groups.group_count and has_group_slots(integrator.slots)):
        return False
    operand, function = operands[top.measure_index], aggregation.measures[top.measure_index].function
    if function == "sum" and operand.non_null > 0 and top.are_nulls_first:
        return False  # Any small group may be NULL, and so come first.
    return operand.positive != ZERO_WEIGHT and function in ("count", "sum")


class Evaluation:
    """`slots` are the groups that may hold a matching row; `keys`, `may_be_empty` and `integrals` describe them."""

    def __init__(self, index: TableIndex, aggregation: Aggregation, scales: Scales) -> None:
        index.check_aggregation(aggregation)
        measure_weights = [index.list_weights(measure) for measure in aggregation.measures]
        weight_lists: dict[Predicate, list[Weight]] = {_NO_FILTER: [COUNT_WEIGHT]}
        for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True):
            weights = weight_lists.setdefault(measure.filter, [COUNT_WEIGHT])
            weights += [weight for weight in dict.fromkeys(own_weights) if weight and weight not in weights]
        box_lists = {each: index.split_predicate(And((aggregation.predicate, each))) for each in weight_lists}
        operands = [
            _build_operand(index, measure, own_weights, weight_lists[measure.filter], box_lists[measure.filter])
            for measure, own_weights in zip(aggregation.measures, measure_weights, strict=True)
        ]
        cell_space = index.build_cell_space(aggregation.group_keys, box_lists[_NO_FILTER])
        grouped = [name for name in index.dictionaries if ColumnKey(name) in aggregation.group_keys]
        all_boxes = [box for boxes in box_lists.values() for box in boxes]
        key_groups = index.get_key_groups(grouped, all_boxes)
        _check_group_count(key_groups.group_count * cell_space.cell_count, _MAX_CANDIDATE_GROUPS)
        self.integrator = integrator = Integrator(index, key_groups, cell_space)

        boxes, weights, search = box_lists[_NO_FILTER], weight_lists.pop(_NO_FILTER), None
        if (
            (top := aggregation.top_groups)
            and not weight_lists
            and _can_prune_groups(integrator, aggregation, operands)
        ):
            search = TopGroupSearch(integrator, boxes, weights, operands[top.measure_index], scales)
            search.find_top_groups(top.group_count)
        partials: dict[Predicate, np.ndarray] = {
            _NO_FILTER: search.partials if search else integrator.integrate_boxes(boxes, weights)
        }
        slot_count = int(integrator.slots.slot_count[0])
        _check_group_count(slot_count, MAX_GROUP_COUNT)
        self.may_be_empty: np.ndarray | None = None
        if not aggregation.group_keys:
            self.slots = np.zeros(1, np.int64)
        else:
            slots = search.is_complete.nonzero()[0] if search else np.arange(slot_count)
            self.slots = slots[partials[_NO_FILTER][:, 0, LIMIT_HIGH][slots] > 0.5]
            self.may_be_empty = count_certain_rows(partials[_NO_FILTER], self.slots, 0, scales) < 1
        check_cell_count(len(self.slots), len(aggregation.measures))
        forecast = ModelForecast(len(weight_lists), f"{len(weight_lists)} filtered aggregates")
        for each, weights in weight_lists.items():
            partials[each] = integrator.integrate_boxes(box_lists[each], weights)
            forecast.finish_step()
        _check_group_count(int(integrator.slots.slot_count[0]), MAX_GROUP_COUNT)
        self.integrals = [
            Integral(box_lists[measure.filter], partials[measure.filter], operand)
            for measure, operand in zip(aggregation.measures, operands, strict=True)
        ]

        groups = cells = integrator.slots.group_of_slot[self.slots]
        if grouped and len(grouped) < len(aggregation.group_keys):
            groups, cells = np.divmod(groups, cell_space.cell_count)
        self.keys = tuple(
            key_groups.get_labels(key.column, groups) if key.column in grouped else cell_space.get_labels(key, cells)
            for key in aggregation.group_keys
        )
