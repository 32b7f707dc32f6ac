"""Narrows MIN and MAX with the extremes of strata whose rows all belong to one cell."""

import numpy as np

from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.operands import describe_columns
from draftmark.model.estimation.stored_grids import ABSENT
from draftmark.sql.aggregation import Measure

_MAX_EXACT_INTEGER = 2.0**53


def _find_time_group(grouping: Grouping, conditions: Conditions, choice: StratumChoice) -> int | None:
    """Return the group of time that has all rows of the synopsis of `choice`, if there is one."""
    start, end = grouping.view.synopses[choice.synopsis_index].time_range
    ranges, groups, _ = grouping.divide_ranges(conditions)
    indices = np.flatnonzero((ranges[:, 0] <= start) & (end <= ranges[:, 1]))
    return int(groups[indices[0]]) if len(indices) else None


def _list_extremes(grouping: Grouping, choice: StratumChoice, name: str, side: int) -> np.ndarray:
    """Return the extreme of each stratum of `choice`, or NaN if no row is known to have it."""
    stored = grouping.view.synopses[choice.synopsis_index]
    value = grouping.view.get_shared(describe_columns, name)[choice.synopsis_index]
    extremes, grids = (
        np.full(len(stored.stratum_row_counts[choice.columns]), np.nan),
        stored.get_stored_set(choice.columns).grids,
    )
    for tier in grids.tiers if value.measure >= 0 and choice.columns in stored.synopsis.attained_sets else ():
        if tier["extreme_offset"] != ABSENT:
            own = grids.get_part(tier, tier["extreme_offset"], 2 * value.measure + side + 1)[-1]
            extremes[tier["first_stratum"] : tier["first_stratum"] + len(own)] = own
    is_exact = np.abs(extremes) < (_MAX_EXACT_INTEGER if value.is_integer else np.inf)
    return np.where(is_exact, extremes, np.nan).take(choice.strata)


def narrow_extremes(grouping: Grouping, conditions: Conditions, measure: Measure, values: np.ndarray) -> np.ndarray:
    """Return `values`, which is [(estimate, low, high), cell] of `measure`, with the extremes that rows attain."""
    name, side = measure.column, int(measure.function == "max")
    if measure.function not in ("min", "max") or not name or grouping.view.is_category(name):
        return values
    if conditions.remainder or conditions.numbers:
        return values
    select_extreme, attained = (np.fmin, np.fmax)[side], np.full(grouping.cell_count, np.nan)
    for choice in grouping.get_choices(conditions):
        time_group, groups = _find_time_group(grouping, conditions, choice), grouping.find_groups(choice.group_ids)
        if time_group is not None and not choice.open_axes and conditions.code_masks.keys() <= set(choice.columns):
            cells = groups[groups >= 0] * grouping.time_group_count + time_group
            select_extreme.at(attained, cells, _list_extremes(grouping, choice, name, side)[groups >= 0])
    values = select_extreme(values, attained)
    values[0] = np.where(np.isnan(attained), values[0], values[2 - side])  # The extreme among the known rows.
    return values
