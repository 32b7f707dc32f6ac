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
from draftmark.model.estimation.conditions import Conditions, compile_conditions
from draftmark.model.estimation.evaluation import plan_measure
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.sampled_rows import Operand, evaluate_listed_rows, list_rows_by_synopsis
from draftmark.model.estimation.scattered_rows import locate_rows, select_base, share_row_budget
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.priorities import FRACTIONS, LEVELS_PER_OCTAVE, MAX_LEVEL
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Measure
from draftmark.sql.arrays import find_rows
from draftmark.sql.planning.predicate_algebra import ALL_ROWS

_EXTRA_LEVEL_COUNT = 2 * LEVELS_PER_OCTAVE  # A row with large values has a smaller weight than its level's.
_FIRST_ROW_COUNT = 32  # For each cell and synopsis, before a search with the whole budget.
_STRIDES = (16, 1)  # A large group needs only a few of its rows.


def _may_have_copy(times: np.ndarray, weights: np.ndarray, replaced: Sequence[StoredSynopsis]) -> np.ndarray:
    may_have_copy = np.zeros(len(times), np.bool_)
    for stored in replaced:
        start, end = stored.time_range
        is_covered = weights * FRACTIONS[stored.level] > 1 - 1e-9  # Unrounded, it is a ratio of small integers.
        may_have_copy |= ~is_covered & (start <= times) & (times <= end)
        if len(sampled := stored.rows.times):
            may_have_copy |= sampled.take(sampled.searchsorted(times), mode="clip") == times
    return may_have_copy


def _find_min_level(stored: StoredSynopsis, replaced: Sequence[StoredSynopsis]) -> int:
    """Return a level of `stored` at which most rows have the weight that `_may_have_copy` needs to exclude a copy."""
    start, end = stored.time_range
    levels = [each.level for each in replaced if each.time_range[0] <= end and start <= each.time_range[1]]
    excess = max([0, *(level + _EXTRA_LEVEL_COUNT - stored.level for level in levels if level)])
    return min(stored.level + excess + -excess % LEVELS_PER_OCTAVE, MAX_LEVEL)  # Reading rounds down to an octave.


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
        budgets, is_exhausted = share_row_budget(view, choices, effort), np.zeros(len(choices), np.bool_)
        for max_row_count, index in itertools.product((_FIRST_ROW_COUNT, np.inf), np.argsort(-budgets)):
            if not len(open_indices := np.flatnonzero(is_open)):
                break
            if is_exhausted[index]:
                continue
            cells = self._cells[open_indices]
            row_budget = min(budgets[index], max_row_count * len(cells))
            is_found, is_exhausted[index] = self._search_synopsis(
                choices[index], cells, conditions, operand, row_budget
            )
            is_open[open_indices] = ~is_found
        return is_searched & ~is_open

    def _search_synopsis(
        self, choice: StratumChoice, cells: np.ndarray, conditions: Conditions, operand: Operand, row_budget: float
    ) -> tuple[np.ndarray, bool]:
        """Return the mask of the `cells` with a surviving row, and whether a larger budget would read no more rows."""
        view, index, grouping = self._view, choice.synopsis_index, self._grouping
        group_ids = grouping.group_ids[np.unique(cells // grouping.time_group_count)]
        searched = grouping.select_groups(group_ids)
        base = select_base(searched, choice)[0] if choice.open_axes else searched
        if not len(selected := np.flatnonzero(base.find_groups(choice.group_ids) >= 0)):
            return np.zeros(len(cells), np.bool_), True
        choice = choice._replace(strata=choice.strata[selected], group_ids=choice.group_ids[selected])
        min_level = _find_min_level(view.synopses[index], self._replaced)
        (listed,) = list_rows_by_synopsis(view, [choice], conditions, [row_budget], [min_level])
        listed, values = evaluate_listed_rows(view, index, listed, conditions, operand)
        row_cells = locate_rows(grouping, index, listed.rows, listed.indices)
        is_open = np.zeros(grouping.cell_count, np.bool_)
        is_open[cells] = True
        rows = np.flatnonzero((row_cells >= 0) & ~np.isnan(values))
        for stride in _STRIDES:
            rows = rows[is_open[row_cells[rows]]]
            if len(tested := rows[::stride]):
                times = listed.rows.decode_times(listed.indices[tested])
                is_open[row_cells[tested[~_may_have_copy(times, listed.weights[tested], self._replaced)]]] = False
        return ~is_open[cells], listed.scales.max() * FRACTIONS[min_level] <= 1


def locate_groups(groups: GroupEstimates, others: GroupEstimates) -> np.ndarray:
    """Return the index in `others` of each of `groups`, or -1."""
    if not groups.keys:
        return np.full(groups.group_count, others.group_count - 1)
    keys = [pa.concat_arrays([other.cast(own.type), own]) for other, own in zip(others.keys, groups.keys, strict=True)]
    return find_rows(keys, others.group_count, groups.group_count)
