"""Plans, builds and merges all rollups of a window."""

from dataclasses import dataclass

import numpy as np

from draftmark.model.batches import Batch
from draftmark.model.format.rollups import NO_DIMENSION, CubeLayout, Rollups, SketchId
from draftmark.model.training.cube_builder import CubeBuilder
from draftmark.model.training.cubes import merge_cubes, plan_cubes
from draftmark.model.training.rollup_dimensions import list_bucket_starts
from draftmark.model.training.sizing import WindowLimits
from draftmark.model.training.sketches import (
    SketchBuilder,
    SketchLayout,
    count_affordable_buckets,
    merge_sketches,
    plan_keyed_sketches,
    plan_sketches,
)
from draftmark.model.training.summaries import Summary
from draftmark.schema import TableSchema

_SKETCH_BUDGET_SHARE = 0.018
# A sketch's size does not follow its rows, so a small window gets a larger share, up to these bytes.
_SMALL_WINDOW_SKETCH_SHARE, _SETTLED_SKETCH_BYTES, _BACKGROUND_SKETCH_BYTES = 0.08, 2_400_000, 100_000
_MAX_KEYED_SKETCH_SHARE = 0.03  # Of the budget. They come in addition, and take at most as many bytes as the others.
_SKETCH_TRAFFIC_SHARE = 0.3  # Of the limit on a host's exact totals.


@dataclass(frozen=True)
class RollupPlan:
    cubes: CubeLayout | None
    sketches: dict[SketchId, SketchLayout]
    max_bucket_count: int | None = None  # Of a column's sketches, once those of an extended window are added.

    @property
    def size_bytes(self) -> int:
        return sum(layout.size_bytes for layout in (self.cubes, *self.sketches.values()) if layout)


def _compute_sketch_bytes(limits: WindowLimits, budget_bytes: float) -> tuple[float, float]:
    """Return the limits on the sketches of a window with `budget_bytes`, and on those of one host's report."""
    floor_bytes = _SETTLED_SKETCH_BYTES if limits.is_settled else _BACKGROUND_SKETCH_BYTES
    max_bytes = max(_SKETCH_BUDGET_SHARE * budget_bytes, min(floor_bytes, _SMALL_WINDOW_SKETCH_SHARE * budget_bytes))
    return max_bytes, min(max_bytes, _SKETCH_TRAFFIC_SHARE * limits.max_exact_total_bytes)


def plan_rollups(schema: TableSchema, summary: Summary, limits: WindowLimits) -> RollupPlan:
    """Only a settled window has cubes, or sketches of other columns than identifiers, which spares ingest."""
    _, report_bytes = _compute_sketch_bytes(limits, limits.budget_bytes)
    sketches = plan_sketches(schema, summary, report_bytes, limits.is_settled)
    if not limits.is_settled:
        return RollupPlan(None, sketches)
    keyed_bytes = min(report_bytes, _MAX_KEYED_SKETCH_SHARE * limits.budget_bytes)
    sketches |= plan_keyed_sketches(schema, summary, [name for name, _ in sketches], keyed_bytes)
    return RollupPlan(plan_cubes(schema, summary, limits.bin_budget_bytes), sketches)


def extend_rollup_plan(base: RollupPlan, times: np.ndarray, limits: WindowLimits, budget_bytes: float) -> RollupPlan:
    """Plan the rollups of added rows, which have the sampled `times` and `limits`, in a window with `budget_bytes`."""
    if not (sketch_ids := [each for each in base.sketches if each[1] == NO_DIMENSION]):
        return base
    max_bucket_count, report_bucket_count = (
        count_affordable_buckets(each, len(sketch_ids)) for each in _compute_sketch_bytes(limits, budget_bytes)
    )
    layout = SketchLayout(list_bucket_starts(times, report_bucket_count), {})
    return RollupPlan(base.cubes, dict.fromkeys(sketch_ids, layout), max_bucket_count)


class RollupBuilder:
    def __init__(self, plan: RollupPlan) -> None:
        self._cubes = CubeBuilder(plan.cubes) if plan.cubes else None
        self._builders = {each: SketchBuilder(each[0], layout) for each, layout in plan.sketches.items()}

    def add_batch(self, batch: Batch) -> None:
        if self._cubes:
            self._cubes.add_batch(batch)
        for builder in self._builders.values():
            builder.add_batch(batch)

    def build_rollups(self) -> Rollups:
        cubes = self._cubes.build_cubes() if self._cubes else None
        return Rollups(cubes, {each: builder.build_sketches() for each, builder in self._builders.items()})


def merge_rollups(first: Rollups, second: Rollups, plan: RollupPlan) -> Rollups:
    """Return the rollups of `plan` for the union of two disjoint sets of rows."""
    sketches = {
        each: merge_sketches(first.sketches[each], second.sketches[each], layout, plan.max_bucket_count)
        for each, layout in plan.sketches.items()
    }
    return Rollups(merge_cubes(first.cubes, second.cubes) if first.cubes and second.cubes else None, sketches)
