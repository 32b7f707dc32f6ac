"""The search for the groups that may be the largest, which stops integrating a group once it cannot be one of them.

A group's bound is the upper end of the interval of its integrated tasks, plus a hard limit for each other task: first
the keys' totals, then those of the time buckets that the query touches. A group is dropped once enough others have a
lower bound above that. The kept groups have the intervals of a full evaluation.
"""

from collections.abc import Sequence

import numpy as np

from draftmark.model.leaves.leaf_threads import integrate_leaf_tasks
from draftmark.model.query.integration import Integrator
from draftmark.model.query.intervals import Operand, Scales, bound_sums, count_certain_rows
from draftmark.model.query.top_limits import Term, add_by_group, create_term
from draftmark.model.regions import Box
from draftmark.model.weights import Weight

_FIRST_ROUND_FACTOR = 2  # The first round has this many groups per requested one.
_ROUND_GROWTH = 4
_MIN_SCREENED_GROUPS = 200  # With fewer groups, another kernel call costs more than its tighter limits save.
_MAX_SCREENED_COVERAGE = 0.7  # If the time range holds more of a model's rows, its totals are nearly as tight.
_BOUND_MARGIN = 1 + 1e-6  # Covers the rounding of totals, and that of subtracting limits from their sum.


class TopGroupSearch:
    """Ranks by the sum of `operand`, and needs an integrator with group slots.

    `partials` is complete only for the groups in `is_complete`.
    """

    def __init__(
        self, integrator: Integrator, boxes: Sequence[Box], weights: Sequence[Weight], operand: Operand, scales: Scales
    ) -> None:
        group_count = integrator.key_groups.group_count
        self._slots, self._operand, self._scales = integrator.slots, operand, scales
        self.partials, tasks = integrator.integrate_point_models(boxes, weights)
        self.is_complete = np.zeros(group_count, np.bool_)
        self._terms = [create_term(task, integrator.key_groups, operand.positive) for task in tasks]
        self._terms.sort(key=lambda term: -term.covered_rows)
        self._pending_limits = np.zeros(group_count)  # The sum over the terms that are not integrated.
        for term in self._terms:
            add_by_group(term.groups, term.limits, _BOUND_MARGIN, self._pending_limits)
        self._threshold = -np.inf

    def find_top_groups(self, top_count: int) -> None:
        """Complete the `top_count` largest groups. Growing rounds take the groups in descending order of bounds."""
        groups, round_size = np.arange(len(self.is_complete)), _FIRST_ROUND_FACTOR * top_count
        bounds = self._bound_groups(groups)
        while len(groups) > round_size * (_ROUND_GROWTH if self._threshold > 0 else 1):
            groups = groups[np.argpartition(bounds[groups], -round_size)]
            self._run_round(groups[-round_size:])
            self._update_threshold(top_count)
            groups = groups[:-round_size]
            groups, round_size = groups[~(bounds[groups] < self._threshold)], _ROUND_GROWTH * round_size
        if len(groups):
            self._run_round(groups)

    def _bound_groups(self, groups: np.ndarray) -> np.ndarray:
        return self._pending_limits[groups] + bound_sums(self.partials, groups, self._operand, self._scales)[2]

    def _run_round(self, groups: np.ndarray) -> None:
        """Integrate `groups` term by term, and drop each as soon as its bound is below the threshold."""
        is_candidate = np.zeros_like(self.is_complete)
        is_candidate[groups] = True
        if self._threshold <= 0:
            self._integrate_terms([term.select_groups(is_candidate) for term in self._terms])
        else:
            terms = list(self._terms)
            uncovered_rows = [term.task.model.row_count - term.covered_rows for term in terms]
            for index in sorted(range(len(terms)), key=lambda index: -uncovered_rows[index]):
                is_loose = terms[index].covered_rows < _MAX_SCREENED_COVERAGE * terms[index].task.model.row_count
                if is_loose and len(groups) > _MIN_SCREENED_GROUPS:
                    terms[index] = self._tighten_limits(terms[index].select_groups(is_candidate))
                    groups = self._drop_groups(groups, is_candidate)
            for term in terms:
                if len(groups):
                    term = term.select_groups(is_candidate)
                    self._integrate_terms([term])
                    add_by_group(term.groups, term.limits, -1.0, self._pending_limits)
                    groups = self._drop_groups(groups, is_candidate)
        self.is_complete[groups] = True

    def _tighten_limits(self, term: Term) -> Term:
        limits = term.limit_by_time(self._operand.positive)
        add_by_group(term.groups, term.limits - limits, -1.0, self._pending_limits)
        return Term(term.task, term.covered_rows, term.keys, term.groups, limits)

    def _drop_groups(self, groups: np.ndarray, is_candidate: np.ndarray) -> np.ndarray:
        """Return the `groups` that can still reach the threshold, and clear `is_candidate` for the others."""
        is_dropped = self._bound_groups(groups) < self._threshold
        is_candidate[groups[is_dropped]] = False
        return groups[~is_dropped]

    def _integrate_terms(self, terms: Sequence[Term]) -> None:
        integrate_leaf_tasks([term.build_task() for term in terms if len(term.keys)], self._slots, self.partials)

    def _update_threshold(self, top_count: int) -> None:
        """Set the threshold to a value that `top_count` complete groups exceed, if that value is positive."""
        groups = self.is_complete.nonzero()[0]
        groups = groups[count_certain_rows(self.partials, groups, 0, self._scales) > 0]
        if len(groups) >= top_count:
            lows = bound_sums(self.partials, groups, self._operand, self._scales)[1]
            threshold = np.partition(lows, -top_count)[-top_count] - 1  # The margin keeps ties after rounding.
            self._threshold = threshold if threshold > 0 else -np.inf
