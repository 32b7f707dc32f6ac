"""Integration of boxes over a list of models, into partial results per group and weight."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.axes import CellSpace
from draftmark.model.base_model import Model
from draftmark.model.key_groups import KeyGroups
from draftmark.model.leaf_model import LeafModel
from draftmark.model.leaf_threads import integrate_leaf_tasks
from draftmark.model.partials import allocate_partials, allocate_slots
from draftmark.model.point_integration import integrate_points
from draftmark.model.point_model import PointModel
from draftmark.model.regions import Box
from draftmark.model.tasks import Task, list_possible_ranges
from draftmark.model.weights import Weight


class Integrator:
    """Integrates the boxes of one query. All its results share `slots`."""

    def __init__(
        self, models: Sequence[Model], key_groups: KeyGroups, cell_space: CellSpace, group_columns: Sequence[str]
    ) -> None:
        self._models = models
        self._cell_space = cell_space
        self._group_columns = group_columns
        self.key_groups = key_groups
        self.slots = allocate_slots(key_groups.group_count, cell_space.cell_count)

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
        for box in boxes:
            tasks = self._list_tasks(box, weights)
            leaf_tasks += [task for task in tasks if isinstance(task.model, LeafModel)]
            point_tasks = [task for task in tasks if isinstance(task.model, PointModel)]
            integrate_points(point_tasks, self.key_groups, self.slots, partials)
        return partials, leaf_tasks

    def _list_tasks(self, box: Box, weights: Sequence[Weight]) -> list[Task]:
        """Return a task for each model that has selected keys and rows in the box's time span."""
        shared_masks = self.key_groups.masks
        masks = {
            name: box[name] for name in self._group_columns if name in box and box[name] is not shared_masks.get(name)
        }
        feature_box = {name: values for name, values in box.items() if name not in self._group_columns}
        regions = self._cell_space.build_regions(feature_box, self._models)
        return [
            Task(model, region, selection.restrict(masks), model.weights.find_indices(weights))
            for model, region, selection in zip(self._models, regions, self.key_groups.selections, strict=True)
            if region is not None and len(selection.keys) and list_possible_ranges(model, region, 0)[0]
        ]
