"""Application of one stage to the rows of its source, and the errors of the result."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval
from draftmark.sql.evaluation.evaluator import check_concatenation_bytes
from draftmark.sql.evaluation.frames import Frame, fill_mask, is_exact_interval
from draftmark.sql.execution.cell_errors import compute_relative_errors, raise_row_errors
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.execution.contenders import Contenders, count_undecided_steps, find_contenders
from draftmark.sql.execution.group_ids import assign_group_ids
from draftmark.sql.execution.precision import ErrorTarget
from draftmark.sql.execution.scaled_cells import evaluate_column
from draftmark.sql.execution.selection import FilteredFrame, select_rows
from draftmark.sql.execution.visible_errors import classify_cells
from draftmark.sql.expressions import build_needs_exact_error
from draftmark.sql.planning.plan import Stage, collect_measures

# Each side of an interval misses at a quarter of the stated rate. A cut gathers one side's misses from all contenders.
_MAX_CONTENDER_RATIO = 3


def compute_miss_rate_share(contender_ratio: float) -> float:
    """Return the share of the stated miss rate that each interval may have, if the listed ones are to keep that rate.

    Among similar groups, a selection lists those whose errors favor them, so it gathers the misses of all. The rate
    therefore shrinks with the listed share of the contenders (the false coverage rate of Benjamini and Yekutieli).
    """
    return min(_MAX_CONTENDER_RATIO / contender_ratio, 1.0)


@dataclass(slots=True)
class Projection:
    """`frame` has the outputs of the source's rows at `indices`."""

    stage: Stage
    frame: Frame
    contenders: Contenders | None
    selection: FilteredFrame
    _row_errors: tuple[float, np.ndarray, float] | None = None  # A max_absolute_error, the errors and their maximum.

    @property
    def indices(self) -> np.ndarray:
        return np.arange(self.frame.row_count) if self.selection.indices is None else self.selection.indices

    def _list_estimated_columns(self) -> list[tuple[Interval, bool]]:
        """Return each column that has a width, and whether any width counts as infinite."""
        pairs = zip(self.frame.columns, self.stage.has_relative_errors, strict=True)
        return [(column, not is_relative) for column, is_relative in pairs if not is_exact_interval(column)]

    def _compute_cell_errors(self, max_absolute_error: float) -> tuple[np.ndarray, float]:
        """Return the largest relative error of a cell in each row of `frame`, and in all."""
        if self._row_errors is None or self._row_errors[0] != max_absolute_error:
            errors, max_error = np.zeros(self.frame.row_count), 0.0
            for column, requires_exact in self._list_estimated_columns():
                max_error = raise_row_errors(column, requires_exact, max_absolute_error, errors)
            self._row_errors = max_absolute_error, errors, max_error
        return self._row_errors[1:]

    def compute_max_error(self, max_absolute_error: float) -> float:
        """The error of a group that may be empty is infinite."""
        if self.frame.has_rows is not None and np.count_nonzero(self.frame.has_rows) < self.frame.row_count:
            return np.inf
        return self._compute_cell_errors(max_absolute_error)[1]

    def find_wide_rows(self, target: ErrorTarget) -> np.ndarray:
        """Return the mask of the rows of `frame` that miss `target`."""
        if not target.is_visible_only:
            is_wide = self._compute_cell_errors(target.max_absolute_error)[0] > target.max_error
            return is_wide if self.frame.has_rows is None else is_wide | ~self.frame.has_rows
        is_wide = np.zeros(self.frame.row_count, np.bool_)
        may_be_empty = ~fill_mask(self.frame.has_rows, self.frame.row_count)
        for column, requires_exact in self._list_estimated_columns():
            has_wide_cell, is_blank = classify_cells(column, target, requires_exact)
            is_wide |= has_wide_cell
            may_be_empty &= ~is_blank
        return is_wide | may_be_empty

    def compute_selection_error(self) -> float:
        return 0.0 if self.contenders is None else float(self.contenders.errors.max(initial=0))

    def compute_contender_ratio(self, keeps_possible_rows: bool) -> float:
        """Return the number of intervals whose misses one cell of the result can gather.

        For a listed row, that is the number of rows that the stage might select, per row that it selects.
        """
        listed, ratio = self.indices, 1.0
        if self.contenders is not None and len(listed):
            is_undecided = self.contenders.is_undecided
            ratio += int(np.count_nonzero(is_undecided) - np.count_nonzero(is_undecided[listed])) / len(listed)
        return max(ratio, 1 + self._count_undecided_tests()) if keeps_possible_rows else ratio

    def _count_undecided_tests(self) -> int:
        """Count the rows that are near a threshold. Any of them that misses it can falsify a later aggregate."""
        stage, selection, counts = self.stage, self.selection, [0]
        if selection.can_pass is not None and collect_measures(stage.condition, stage.source):
            has_rows = fill_mask(selection.frame.has_rows, selection.frame.row_count)
            counts.append(int(np.count_nonzero(selection.can_pass & ~selection.must_pass & has_rows)))
        counts += [
            count_undecided_steps(output, stage.source, column, selection.frame, selection.indices)
            for output, column in zip(stage.outputs, self.frame.columns, strict=True)
        ]
        return max(counts)

    def include_contenders(self) -> Frame:
        """Return `frame` with every row that LIMIT and OFFSET might select, for an operator that combines rows."""
        stage, source = self.stage, self.selection.frame
        is_cut = stage.offset > 0 or (len(self.indices) == stage.limit and stage.limit < source.row_count)
        if self.contenders is None or not is_cut or not (is_undecided := self.contenders.is_undecided).any():
            return self.frame
        if not fill_mask(source.is_certain, source.row_count)[
            np.append(self.selection.skipped_indices, self.indices)
        ].all():
            raise build_needs_exact_error("the estimates do not decide which rows a subquery's LIMIT or OFFSET selects")
        indices = np.concatenate([self.indices, np.setdiff1d(np.flatnonzero(is_undecided), self.indices)])
        frame = source.take_rows(indices, stage.output_slot_indices)
        is_selected = np.arange(len(indices)) < len(self.indices)
        frame = replace(frame, is_likely=is_selected, is_certain=~is_undecided[indices], is_selected=is_selected)
        return _evaluate_outputs(stage, frame)


def _evaluate_outputs(stage: Stage, frame: Frame) -> Frame:
    check_cell_count(frame.row_count, len(stage.outputs))
    check_concatenation_bytes(stage.outputs, frame)
    columns = [evaluate_column(output, frame) for output in stage.outputs]
    return Frame(columns, frame.row_count, *frame.masks, frame.group_ids)


def project_rows(stage: Stage, frame: Frame, keeps_possible_rows: bool) -> Projection:
    if stage.assigns_group_ids:
        frame = assign_group_ids(stage, frame)
    selection = select_rows(stage, frame, keeps_possible_rows)
    if selection.indices is None:
        return Projection(stage, _evaluate_outputs(stage, selection.frame), None, selection)
    frame = selection.frame.take_rows(selection.indices, stage.output_slot_indices, are_distinct=True)
    contenders = find_contenders(stage, selection, keeps_possible_rows)
    return Projection(stage, _evaluate_outputs(stage, frame), contenders, selection)


class GroupSelector:
    """Tells a source how the query uses the groups of one aggregation."""

    def __init__(self, stage: Stage, build_frame: Callable[[GroupEstimates], Frame], keeps_possible_rows: bool) -> None:
        self._stage = stage
        self._build_frame = build_frame
        self.keeps_possible_rows = keeps_possible_rows
        self._last: tuple[GroupEstimates, Projection] | None = None

    def __call__(self, estimates: GroupEstimates) -> np.ndarray:
        """Return the indices of the groups that the query lists."""
        indices = select_rows(self._stage, self._build_frame(estimates), self.keeps_possible_rows).indices
        return np.arange(estimates.group_count) if indices is None else indices

    def project_groups(self, estimates: GroupEstimates) -> Projection:
        """The last result is kept, since the executor usually gets the estimates that the source has just checked."""
        if self._last is None or self._last[0] is not estimates:
            self._last = estimates, project_rows(self._stage, self._build_frame(estimates), self.keeps_possible_rows)
        return self._last[1]

    def adjust_for_selection(self, aggregation: Aggregation, estimates: GroupEstimates) -> Aggregation | None:
        """Return the aggregation to estimate instead, unless the listed groups of `estimates` keep the stated rate.

        A source calls this before it refines any group. The executor allows for the selections of other stages.
        """
        if not aggregation.is_selected:
            return None
        try:
            projection = self.project_groups(estimates)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            return None  # The executor gets the same error, and checks that it is certain.
        share = compute_miss_rate_share(projection.compute_contender_ratio(self.keeps_possible_rows))
        is_smaller = share < aggregation.miss_rate_share
        return msgspec.structs.replace(aggregation, miss_rate_share=share) if is_smaller else None

    def find_inexact_groups(self, estimates: GroupEstimates) -> tuple[np.ndarray, np.ndarray]:
        """As `find_imprecise_groups`, but also return each group whose hard limits may prevent a proof."""
        listed, contenders = self.find_imprecise_groups(estimates, 0.0)
        is_inexact = np.zeros(estimates.group_count, np.bool_)
        for interval in estimates.measures:
            is_inexact |= compute_relative_errors(interval, True) > 0
        if self._last is not None and self._last[0] is estimates:  # The projection raised no error.
            indices = self._last[1].indices
            listed = np.union1d(listed, indices[is_inexact[indices]])
        is_inexact[listed] = is_inexact[contenders] = False
        return listed, np.concatenate([contenders, np.flatnonzero(is_inexact)])

    def find_imprecise_groups(
        self,
        estimates: GroupEstimates,
        max_error: float,
        max_absolute_error: float = 0.0,
        is_visible_only: bool = False,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the groups that make the result miss an ErrorTarget: the listed, and the others, worst first."""
        try:
            projection = self.project_groups(estimates)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            return np.arange(0), np.arange(0)  # The executor gets the same error, and checks that it is certain.
        listed = projection.indices
        is_wide = projection.find_wide_rows(ErrorTarget(max_error, max_absolute_error, is_visible_only))
        if projection.contenders is None:
            return listed[is_wide], listed[:0]
        is_contender = projection.contenders.errors > max_error
        is_wide |= is_contender[listed]
        is_contender[listed] = False
        contenders = np.flatnonzero(is_contender)
        return listed[is_wide], contenders[np.argsort(-projection.contenders.errors[contenders])]
