"""Integration of boxes over a list of models, into partial results per group and weight."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.axes import CellSpace
from draftmark.model.key_groups import KeyGroups
from draftmark.model.leaf_model import LeafModel
from draftmark.model.leaves.leaf_threads import integrate_leaf_tasks
from draftmark.model.partials import allocate_partials
from draftmark.model.point_model import PointModel
from draftmark.model.query.group_slots import allocate_query_slots
from draftmark.model.query.point_integration import integrate_points
from draftmark.model.query.table_index import TableIndex
from draftmark.model.regions import Box
from draftmark.model.tasks import RangeFinder, Task
from draftmark.model.weights import Weight
from draftmark.query_budget import charge_bytes, check_budget


class Integrator:
    """Integrates the boxes of one query. All its results share `slots`."""

    def __init__(self, index: TableIndex, key_groups: KeyGroups, cell_space: CellSpace) -> None:
        self._index = index
        self._cell_space = cell_space
        self.key_groups = key_groups
        self.slots = allocate_query_slots(key_groups.group_count, cell_space.cell_count)
        charge_bytes(self.slots.slot_of_group.nbytes, "the groups")

    def integrate_boxes(self, boxes: Sequence[Box], weights: Sequence[Weight]) -> np.ndarray:
        """Return partials[slot, weight, field]. The first of `weights` is the count."""
        partials, leaf_tasks = self.integrate_point_models(boxes, weights)
        integrate_leaf_tasks(leaf_tasks, self.slots, partials)
        return partials

    def integrate_point_models(
        self, boxes: Sequence[Box], weights: Sequence[Weight]
    ) -> tuple[np.ndarray, list[Task[LeafModel]]]:
        """Return the partials of all point models, and the tasks of the other models."""
        partials, leaf_tasks = allocate_partials(self.slots, len(weights)), []
        charge_bytes(partials.nbytes, "the groups")  # No page of them has been touched yet.
        for box in boxes:
            check_budget()
            tasks = self._list_tasks(box, weights)
            leaf_tasks += [task for task in tasks if isinstance(task.model, LeafModel)]
            point_tasks = [task for task in tasks if isinstance(task.model, PointModel)]
            integrate_points(point_tasks, weights, self.key_groups, self.slots, partials)
        return partials, leaf_tasks

    def _list_tasks(self, box: Box, weights: Sequence[Weight]) -> list[Task]:
        """Return a task for each model that has selected keys and rows in the box's time span."""
        index, shared_masks, group_columns = self._index, self.key_groups.masks, self._index.dictionaries
        masks = {name: box[name] for name in group_columns if name in box and box[name] is not shared_masks.get(name)}
        feature_box = {name: values for name, values in box.items() if name not in group_columns}
        regions = self._cell_space.build_regions(feature_box, index.layout_models)
        layouts = [
            None if region is None else (region, RangeFinder(region), model.weights.find_indices(weights))
            for model, region in zip(index.layout_models, regions, strict=True)
        ]
        tasks = []
        for model, layout_index, selection in zip(index.models, index.layouts, self.key_groups.selections, strict=True):
            if layout := layouts[layout_index]:
                region, finder, stored_weights = layout
                if finder.find_ranges(model, 0) and len((selection := selection.restrict(masks)).keys):
                    tasks.append(Task(model, region, selection, stored_weights))
        return tasks
