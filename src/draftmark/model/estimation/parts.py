"""Runs one pass over all synopses. The parts of each become filters, or else its sampled rows are scattered."""

from collections.abc import Collection

import numpy as np

from draftmark.model.estimation.allocation import Effort, Ranking
from draftmark.model.estimation.cell_state import SUM, add_cells
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.outlines import run_outlined_pass
from draftmark.model.estimation.passes import PassResult, run_pass
from draftmark.model.estimation.sampled_rows import Operand
from draftmark.model.estimation.scattered_rows import DECODED_ROW_COST, scatter_rows, share_row_budget
from draftmark.model.estimation.sources import has_bins, has_whole_strata, prepare_pass
from draftmark.model.estimation.stratum_choice import MAX_FILTERED_PART_COUNT
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import RowExpression


def _is_scattered(view: SynopsisView, choice: StratumChoice, conditions: Conditions) -> bool:
    """A filter for each part pays if bins predict a few parts, or if they resolve all."""
    stored = view.synopses[choice.synopsis_index]
    if choice.part_count == 1:
        return False
    if not all(has_bins(stored, axis.name) for axis in choice.open_axes):
        return True
    (axis, row_counts), *others = choice.open_axes.items()
    bins, level = stored.bins[axis.name], stored.get_stored_set(()).grids.tiers["bin_level"][0]
    is_alone = not (others or choice.columns or conditions.code_masks or conditions.numbers.keys() - {axis.name})
    is_resolved = is_alone and not conditions.remainder and row_counts.sum() <= stored.row_count
    is_resolved = is_resolved and level >= 0 and bins.level_bins[level, -1] >= bins.level_bins[-1, -1]
    return choice.part_count > MAX_FILTERED_PART_COUNT and not is_resolved


def estimate_cells(
    grouping: Grouping,
    conditions: Conditions,
    operand: Operand,
    targets: Collection[int],
    quantile: float,
    effort: Effort,
    ranking: Ranking,
) -> PassResult:
    filtered, unpredicted = grouping.get_choices(conditions), None
    scattered = [choice for choice in filtered if choice.open_axes and _is_scattered(grouping.view, choice, conditions)]
    if scattered:
        indices = {choice.synopsis_index for choice in scattered}
        filtered = [choice for choice in filtered if choice.synopsis_index not in indices]
    request = prepare_pass(grouping, filtered, conditions, operand, targets)
    for choice, row_budget in zip(
        scattered, share_row_budget(grouping.view, scattered, effort) if scattered else (), strict=True
    ):
        cells, residuals = scatter_rows(grouping, choice, conditions, operand, row_budget)
        if unpredicted:
            add_cells(cells, unpredicted[0])
            for name in ("totals", "variances", "covariance", "matches"):
                residuals[name] += unpredicted[1][name]
            residuals["max_weighted"] = np.maximum(residuals["max_weighted"], unpredicted[1]["max_weighted"])
        unpredicted = cells, residuals
    if conditions.remainder or isinstance(operand, RowExpression):
        effort = effort._replace(sampled_row_budget=effort.sampled_row_budget / DECODED_ROW_COST)
    if unpredicted:
        return run_pass(request._replace(unpredicted=unpredicted), quantile, effort, ranking)
    if max(targets, default=0) >= SUM and all(has_whole_strata(grouping, each, conditions) for each in filtered):
        return run_pass(request, quantile, effort, ranking)  # Outlines would select every cell with a rounded sum.
    return run_outlined_pass(request, quantile, effort, ranking)
