"""Sizes of samples, grids, windows and plans, as pure functions."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.synopsis_format import Precision
from draftmark.model.fitting.coarsening import coarsen_grids
from draftmark.model.fitting.columns import read_arrays, read_measures
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.messages import SharedPlan, share_plan
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.planning import create_plan
from draftmark.model.fitting.resolutions import Budget, count_strata
from draftmark.model.fitting.sampling import calibrate_sizes, choose_level
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.sketch_planning import get_sketch_file_share
from draftmark.model.synopsis.parts import Synopsis

_MAX_OUTSIDE_SHARE = 0.1
_MIN_GRID_VALUE_BYTES = 1.2
_MAX_WINDOW_COUNT = 48  # With more, consecutive windows share their buckets, and their sum has the values of one.


def create_shared_plan(
    counting_plan: Plan, pilot: pa.Table, counts: Synopsis, budget: Budget, row_count: int, settings: FittingSettings
) -> SharedPlan:
    """Return the plan for `budget`, whose sizes use the whole sample budget of a table with `row_count` rows."""
    schema, shared = (
        counts.schema,
        share_plan(create_plan(counting_plan, pilot, counts, budget, settings), pilot, counts),
    )
    if budget.window_row_count:
        shared = shared._replace(
            min_grid_row_bytes=_estimate_min_grid_bytes(shared.plan, counts, budget.window_row_count)
        )
    names = tuple(moment.column for moment in shared.plan.moments if moment.kind == "sum")
    measures = read_measures(read_arrays(schema, pilot), names, len(pilot))
    rate = _choose_sample_rate(schema, shared, row_count, settings)
    size_function = calibrate_sizes(shared.plan.size_function, measures, rate)
    return shared._replace(plan=replace(shared.plan, size_function=size_function))


def _estimate_min_grid_bytes(plan: Plan, counts: Synopsis, window_row_count: int) -> float:
    """Return `SharedPlan.min_grid_row_bytes`, from the expected number of strata with rows in a window."""
    defaults, value_count = {each.columns: each.default for each in plan.stratum_sets}, 0.0
    for stratum_set in counts.stratum_sets:
        if resolution := defaults.get(stratum_set.columns):
            expected_rows = count_strata(stratum_set).row_counts * (window_row_count / max(counts.row_count, 1))
            moment_count = len(plan.moments) if resolution.has_sums else 1
            extreme_count = 2 * len(counts.measures) * resolution.has_extremes
            value_count += (moment_count + extreme_count) * -np.expm1(-expected_rows).sum()
    return float(_MIN_GRID_VALUE_BYTES * value_count / window_row_count)


def _choose_sample_rate(schema: TableSchema, shared: SharedPlan, row_count: int, settings: FittingSettings) -> float:
    other_share = settings.grid_share + settings.lossless_file_share + get_sketch_file_share(shared.plan, settings)
    row_bytes = (settings.file_share - other_share) * schema.raw_row_bytes
    affordable_rate = max(row_bytes - shared.min_grid_row_bytes, row_bytes / 2) / shared.sampled_row_bytes
    row_count = max(row_count, 1)
    max_rate = max(settings.small_table_sample_count / row_count, settings.large_table_sample_rate)
    return max(settings.exact_row_count / row_count, min(affordable_rate, max_rate))


def choose_sample_level(schema: TableSchema, shared: SharedPlan, row_count: int, settings: FittingSettings) -> int:
    """Return the level of new samples of a table that has `row_count` rows, including theirs."""
    return choose_level(shared.plan.size_function.code_shares, _choose_sample_rate(schema, shared, row_count, settings))


def get_file_precision(settings: FittingSettings) -> Precision:
    """Return the precision of the files of windows. Deltas are lossless."""
    return Precision(settings.full_totals_precision, settings.full_bins_precision, settings.lossless_file_share)


def choose_precision(host_count: int, settings: FittingSettings) -> Precision:
    """Return the precision of window reports."""
    if host_count <= settings.max_full_host_count:
        return get_file_precision(settings)._replace(lossless_share=settings.full_lossless_report_share)
    return Precision(settings.totals_precision, settings.bins_precision, settings.lossless_report_share)


def choose_settled_budget(schema: TableSchema, row_count: int, settings: FittingSettings) -> Budget:
    """Return the budget of one window that holds all `row_count` rows."""
    value_count = settings.grid_share * schema.raw_row_bytes * row_count / settings.file_value_bytes
    return Budget(min(value_count, settings.max_value_count), duration=1)


def choose_window_row_count(planned_row_count: int, reporter_count: int, settings: FittingSettings) -> int:
    """Return the rows at which a window closes, if the table had `planned_row_count` when the plan was made."""
    row_count = planned_row_count // settings.window_divisor
    return min(max(row_count, settings.min_report_row_count * reporter_count), settings.max_window_row_count)


def choose_streaming_budget(
    schema: TableSchema,
    row_count: int,
    window_row_count: int,
    host_count: int,
    reporter_count: int,
    settings: FittingSettings,
) -> Budget:
    """Return the budget of a plan for the rows that follow the table's first `row_count`."""
    growth = max(settings.plan_growth_factor - 1, window_row_count / row_count)
    window_count = min(growth * row_count / window_row_count, _MAX_WINDOW_COUNT)
    value_count = min(
        settings.grid_share * schema.raw_row_bytes * (growth * row_count / window_count) / settings.file_value_bytes,
        settings.report_share
        * schema.raw_row_bytes
        * window_row_count
        / (reporter_count * settings.report_value_bytes),
        settings.max_value_count / window_count,
    )
    # Listing a pair for every reporter pays if each of them would otherwise name it at least once.
    is_full = host_count <= settings.max_full_host_count
    return Budget(value_count, growth, window_count, is_full, reporter_count / growth, window_row_count)


def is_plan_expired(
    shared: SharedPlan, planned_row_count: int, row_count: int, last_window: Synopsis, settings: FittingSettings
) -> bool:
    """Return whether the table has outgrown the plan, or the times of `last_window` have left its core ranges."""
    if row_count >= settings.plan_growth_factor * planned_row_count:
        return True
    edges = shared.plan.time_axis.edges
    outside_count = sum(
        tier.totals.values[edges.searchsorted(tier.totals.starts, "right") % 2 == 0, :, 0, 0].sum()
        for tier in last_window.stratum_sets[0].tiers
    )
    return bool(len(edges) and outside_count > _MAX_OUTSIDE_SHARE * last_window.row_count)


def combine_old_plans(plan_synopses: Sequence[Synopsis], settings: FittingSettings) -> list[Synopsis]:
    """Return what a gateway holds beside the deltas, given the sum of the windows of each plan, oldest first."""
    old_count = len(plan_synopses) - settings.max_live_plan_count + 1
    if old_count < 2:
        return list(plan_synopses)
    merged = merge_synopses(reversed(plan_synopses[:old_count]))
    budget = choose_settled_budget(merged.schema, merged.row_count, settings)
    return [coarsen_grids(merged, budget.value_count, settings), *plan_synopses[old_count:]]
