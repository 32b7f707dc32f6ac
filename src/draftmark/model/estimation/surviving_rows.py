"""Finds the groups with a matching sampled row that no other version has replaced. See journal/primary-keys.md.

A row and its copy in the replaced table have the same uniform number u. A row that is read with the weight w has
u < 1 / w, and a sample at threshold c has every row with u < c. So if 1 / w <= c, and that sample of the replaced rows
has none with the row's time, the row has no copy there.
"""

import itertools
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.evaluation import plan_measure
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.scattered_rows import MatchedRows, collect_rows, share_row_budget
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Measure
from draftmark.sql.arrays import find_rows
from draftmark.sql.planning.predicate_algebra import ALL_ROWS

_FIRST_ROW_COUNT = 512  # For each cell and synopsis, before a search with the whole budget.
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


class SurvivorSearch:
    """Searches the sample of a table with a time column for rows of `groups`, which are of `aggregation`."""

    def __init__(
        self, view: SynopsisView, replaced: Sequence[StoredSynopsis], aggregation: Aggregation, groups: GroupEstimates
    ) -> None:
        self._view, self._replaced, self._predicate = view, replaced, aggregation.predicate
        self._grouping = grouping = Grouping(view, aggregation.group_keys, compile_conditions(view, self._predicate))
        keys = grouping.build_keys(np.arange(grouping.cell_count))
        self._cells = locate_groups(groups, GroupEstimates(keys, (), grouping.cell_count))

    def find_positive_groups(self, count: Measure, is_searched: np.ndarray, effort: Effort) -> np.ndarray:
        """Return the mask of those searched groups in which the measure `count` is certainly positive."""
        view, is_open = self._view, (is_searched := is_searched & (self._cells >= 0)).copy()
        (filter_, operand), _ = plan_measure(view, count)
        conditions = self._grouping.conditions
        if filter_ != ALL_ROWS:
            conditions = compile_conditions(view, And((self._predicate, filter_)))
        choices = self._grouping.get_choices(conditions)
        budgets = share_row_budget(view, choices, effort)
        for max_row_count, index in itertools.product((_FIRST_ROW_COUNT, np.inf), np.argsort(-budgets)):
            if not is_open.any():
                break
            groups, times = np.divmod(self._cells[is_open], self._grouping.time_group_count)
            groups, positions = np.unique(groups, return_inverse=True)
            grouping = self._grouping.select_groups(self._grouping.group_ids[groups])
            row_budget = min(budgets[index], max_row_count * grouping.cell_count)
            rows = collect_rows(
                grouping, choices[index], conditions, operand, row_budget, view.schema.time_column or ""
            )
            is_found = self._mark_cells(rows, grouping.cell_count)
            is_open[np.flatnonzero(is_open)] = ~is_found[positions * grouping.time_group_count + times]
        return is_searched & ~is_open

    def _mark_cells(self, rows: MatchedRows, cell_count: int) -> np.ndarray:
        is_found = np.zeros(cell_count, np.bool_)
        for stride in _STRIDES:
            indices = stride * np.flatnonzero(~np.isnan(rows.values[::stride]) & ~is_found[rows.cells[::stride]])
            if len(indices):
                may_have_copy = _may_have_copy(rows.ids[indices].view(np.int64), rows.weights[indices], self._replaced)
                is_found[rows.cells[indices[~may_have_copy]]] = True
        return is_found


def locate_groups(groups: GroupEstimates, others: GroupEstimates) -> np.ndarray:
    """Return the index in `others` of each of `groups`, or -1."""
    if not groups.keys:
        return np.full(groups.group_count, others.group_count - 1)
    keys = [pa.concat_arrays([other.cast(own.type), own]) for other, own in zip(others.keys, groups.keys, strict=True)]
    return find_rows(keys, others.group_count, groups.group_count)
