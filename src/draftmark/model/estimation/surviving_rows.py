"""Finds the groups with a matching sampled row that no other version has replaced. See journal/primary-keys.md.

A row and its copy in the replaced table have the same uniform number u. A row that is read with the weight w has
u < 1 / w, and a sample at threshold c has every row with u < c. So if 1 / w <= c, and that sample of the replaced rows
has none with the row's time, the row has no copy there.
"""

from collections.abc import Sequence

import numpy as np

from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.evaluation import _plan_measure
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.scattered_rows import collect_rows, share_row_budget
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Measure

_MAX_CELL_COUNT = 1 << 18
_STRIDES = (256, 16, 1)  # A large group needs only a few of its rows.


def _may_have_copy(times: np.ndarray, weights: np.ndarray, replaced: Sequence[StoredSynopsis]) -> np.ndarray:
    may_have_copy = np.zeros(len(times), np.bool_)
    for stored in replaced:
        start, end = stored.time_range
        is_covered = weights * FRACTIONS[stored.level] > 1 - 1e-9  # Unrounded, it is a ratio of small integers.
        may_have_copy |= ~is_covered & (start <= times) & (times <= end)
        if len(sampled := stored.rows.times):
            may_have_copy |= sampled.take(sampled.searchsorted(times), mode="clip") == times
    return may_have_copy


def find_surviving_groups(
    view: SynopsisView, replaced: Sequence[StoredSynopsis], aggregation: Aggregation, count: Measure, effort: Effort
) -> GroupEstimates:
    """Return the keys of groups in which the measure `count` is certainly positive. The table has a time column."""
    grouping = Grouping(view, aggregation.group_keys, compile_conditions(view, aggregation.predicate))
    (filter_, operand), _ = _plan_measure(view, count)
    conditions = compile_conditions(view, And((aggregation.predicate, filter_)))
    choices = grouping.get_choices(conditions) if grouping.cell_count <= _MAX_CELL_COUNT else []
    is_found = np.zeros(grouping.cell_count, np.bool_)
    for choice, row_budget in zip(choices, share_row_budget(view, choices, effort), strict=True):
        rows = collect_rows(grouping, choice, conditions, operand, row_budget, view.schema.time_column or "")
        for stride in _STRIDES:
            indices = stride * np.flatnonzero(~np.isnan(rows.values[::stride]) & ~is_found[rows.cells[::stride]])
            may_have_copy = _may_have_copy(rows.ids[indices].view(np.int64), rows.weights[indices], replaced)
            is_found[rows.cells[indices[~may_have_copy]]] = True
        if is_found.all():
            break
    cells = np.flatnonzero(is_found)
    return GroupEstimates(grouping.build_keys(cells), (), len(cells))
