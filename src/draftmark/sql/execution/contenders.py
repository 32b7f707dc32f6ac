"""Whether the true values could reverse a selection that HAVING, LIMIT and OFFSET made from estimates, and how far.

A row is certainly selected, certainly omitted, or undecided. The error of an undecided row is the largest relative
margin by which it could be on the other side of a threshold or of another row. It is infinite where a margin has no
meaning: for group keys, times, NULLs, ties and the existence of a row.
"""

from functools import reduce
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.sql.aggregation import Interval
from draftmark.sql.evaluation.evaluator import evaluate_vector
from draftmark.sql.evaluation.frames import Frame, is_exact_interval
from draftmark.sql.evaluation.vectors import Vector, load_interval, store_vector
from draftmark.sql.execution.cell_errors import compute_relative_errors, locate_interval
from draftmark.sql.execution.cell_kernels import locate_ties, raise_rank_errors
from draftmark.sql.execution.scaled_cells import find_native_column
from draftmark.sql.execution.selection import FilteredFrame
from draftmark.sql.expressions import TRUE, Call, Expression, SortKey, find_calls
from draftmark.sql.planning.plan import Stage, StageSource, collect_slot_indices, list_steps

_COMPARISONS = ("<", "<=", ">", ">=")
_MIN_CONTINUOUS_STEP_COUNT = 8  # If an interval spans that many steps of a rounding, its errors cancel as without it.
_MAX_EVALUATED_STEP_COUNT = 16  # Nested steps take quadratic time, so beyond this each counts as undecided.


class Contenders(NamedTuple):
    """Each array has a value for each row of a stage's source."""

    is_undecided: np.ndarray  # Every other row is certainly selected if it exists, or certainly omitted.
    errors: np.ndarray  # For max_error. They also cover the order of the listed rows.


def _has_exact_inputs(stage: Stage, frame: Frame) -> bool:
    """Return whether the rows of `frame`, and the subqueries by which `stage` selects them, are all certain."""
    if not frame.is_exact or not (frame.is_certain is None or frame.is_certain.all()):
        return False
    expressions = (stage.condition, *(key.expression for key in stage.sort_keys))
    return all(call.parameter.table.frame.is_exact for each in expressions for call in find_calls(each, "lookup"))


def find_contenders(stage: Stage, selection: FilteredFrame, keeps_possible_rows: bool) -> Contenders | None:
    """Return None if `stage` selects no rows by estimates."""
    frame, listed = selection.frame, selection.indices
    is_cut = stage.limit is not None or stage.offset > 0
    if listed is None or not (is_cut or stage.condition != TRUE or stage.hidden_sort_keys):
        return None
    if _has_exact_inputs(stage, selection.source):
        return None
    exists = frame.is_certain if keeps_possible_rows else frame.has_rows
    # Parts of a condition are evaluated without the parts that guard them, so no row may raise an error.
    frame = Frame(
        frame.columns, frame.row_count, frame.is_likely, np.zeros(frame.row_count, np.bool_), *frame.masks[2:]
    )
    is_undecided, errors = contenders = Contenders(np.zeros(frame.row_count, np.bool_), np.zeros(frame.row_count))
    leading = np.concatenate([selection.skipped_indices, listed]) if stage.offset else listed
    is_omitted = np.ones(frame.row_count, np.bool_) if selection.can_pass is None else selection.can_pass.copy()
    is_omitted[leading] = False
    is_full = len(listed) == stage.limit
    with np.errstate(all="ignore"):
        if selection.can_pass is not None and (is_cut or not keeps_possible_rows):
            can_differ = selection.can_pass & ~selection.must_pass
            # A row that LIMIT has no room for matters only by its rank.
            for outcome in (False,) if is_full else (False, True):
                if len(indices := np.flatnonzero(can_differ & (is_omitted == outcome))):
                    undecided = frame.take_rows(indices, collect_slot_indices([stage.condition]))
                    is_undecided[indices] = True
                    errors[indices] = _compute_margins(stage, stage.condition, undecided, outcome)
        if is_full:
            _compare_ranks(stage, stage.sort_keys, frame, leading, is_omitted.nonzero()[0], contenders)
        if stage.offset:
            is_omitted[listed] = True
            _compare_ranks(
                stage, stage.sort_keys, frame, selection.skipped_indices, is_omitted.nonzero()[0], contenders
            )
    for key in stage.hidden_sort_keys:
        errors[listed] = np.maximum(errors[listed], _compute_order_errors(stage, key, frame, listed))
    # If such a row is absent, every later row moves up, which matters only where a row can cross a cut.
    if exists is not None and (is_full or stage.offset or (is_cut and keeps_possible_rows)):
        indices = leading[~exists[leading]]
        is_undecided[indices], errors[indices] = True, np.inf
    return contenders


def _find_uncertain_rows(vector: Vector) -> np.ndarray:
    return (vector.can_be_null | (vector.low != vector.high)) & ~vector.is_always_null


def _find_undecided_rows(step: Call, frame: Frame) -> np.ndarray:
    vector = evaluate_vector(step, frame)
    is_undecided = _find_uncertain_rows(vector)
    if step.name in ("round", "floor", "ceil"):
        widths = vector.high.astype(float) - vector.low.astype(float)
        is_undecided &= widths < _MIN_CONTINUOUS_STEP_COUNT * 10.0 ** -np.clip(step.parameter or 0, -300, 300)
    return is_undecided


def count_undecided_steps(
    expression: Expression, source: StageSource, values: Interval, frame: Frame, indices: np.ndarray | None = None
) -> int:
    """Count the `values` of `expression` in which a comparison or a rounding of estimates may be undecided.

    They belong to the rows of `frame` at `indices`, or to all of its rows.
    """
    if is_exact_interval(values) or not (steps := list_steps(expression, source)):
        return 0
    rows = np.flatnonzero(_find_uncertain_rows(load_interval(values, expression.type)))
    if not len(rows) or len(steps) > _MAX_EVALUATED_STEP_COUNT:
        return len(rows)
    frame = frame.take_rows(rows if indices is None else indices[rows], collect_slot_indices([expression]))
    # A step is evaluated without the conditions that guard it, so no row may raise an error.
    frame = Frame(frame.columns, len(rows), is_certain=np.zeros(len(rows), np.bool_))
    with np.errstate(all="ignore"):
        return int(np.count_nonzero(reduce(np.logical_or, (_find_undecided_rows(step, frame) for step in steps))))


def _compute_margins(stage: Stage, condition: Expression, frame: Frame, outcome: bool) -> np.ndarray:
    """Return the relative margin by which each row could pass `condition`, or could fail it if `outcome` is false."""
    name, arguments = (condition.name, condition.arguments) if type(condition) is Call else ("", ())
    is_negated = name == "not"
    if is_negated and type(arguments[0]) is Call:
        name, arguments = arguments[0].name, arguments[0].arguments
    margins: np.ndarray | float = np.inf
    if name in ("and", "or"):
        combine = np.minimum if (name == "and") == (outcome != is_negated) else np.maximum
        margins = reduce(combine, [_compute_margins(stage, item, frame, outcome != is_negated) for item in arguments])
    elif name in _COMPARISONS and stage.has_relative_error(condition):
        left, right = (evaluate_vector(argument, frame) for argument in arguments)
        if not isinstance(next(iter(left.values), 0), str):
            larger, smaller = (left, right) if name.startswith(">") == (outcome != is_negated) else (right, left)
            threshold = left.values if left.is_exact else right.values
            excess = larger.high.astype(float) - smaller.low.astype(float)
            # A bound that equals the threshold is mostly a hard limit, which the true values of many rows attain.
            margins = np.where(excess > 0, excess / np.abs(threshold.astype(float)), np.inf)
    truth = evaluate_vector(condition, frame)
    can_pass, can_fail = truth.high & ~truth.is_always_null, ~truth.low | truth.can_be_null
    can_have_outcome, lacks_margin = (can_pass, ~can_fail) if outcome else (can_fail, ~can_pass | truth.can_be_null)
    return np.where(can_have_outcome, np.where(lacks_margin, np.inf, margins), 0.0)


def _compute_order_errors(stage: Stage, key: SortKey, frame: Frame, listed: np.ndarray) -> np.ndarray:
    """No column shows the width of `key`, so it counts as a cell of each row whose position it leaves open."""
    frame = frame.take_rows(listed, collect_slot_indices([key.expression]))
    vector, step = evaluate_vector(key.expression, frame), -1 if key.is_descending else 1
    indices = np.flatnonzero(~vector.is_always_null)[::step]
    low, high, is_open = vector.low[indices], vector.high[indices], vector.can_be_null & (len(listed) > 1)
    can_precede = np.less if key is stage.sort_keys[-1] else np.less_equal  # The next key orders ties.
    is_open[indices[1:]] |= can_precede(low[1:], np.maximum.accumulate(high)[:-1])
    is_open[indices[:-1]] |= can_precede(np.minimum.accumulate(low[::-1])[::-1][1:], high[:-1])
    errors = compute_relative_errors(
        store_vector(vector, key.expression.type), not stage.has_relative_error(key.expression)
    )
    return np.where(is_open, errors, 0.0)


def _compare_ranks(
    stage: Stage, keys: tuple[SortKey, ...], frame: Frame, ahead: np.ndarray, behind: np.ndarray, contenders: Contenders
) -> None:
    """Update `contenders` on both sides, where one of the rows `behind` could sort before one of the rows `ahead`."""
    if not (keys and len(ahead) and len(behind)):
        return
    (expression, is_descending, is_nulls_first), indices = keys[0], None
    is_relative = stage.has_relative_error(expression)
    if is_relative and (column := find_native_column(expression, frame)):
        sides, updated = [ahead, behind], contenders
    else:
        indices = np.concatenate([ahead, behind])
        vector = evaluate_vector(expression, frame.take_rows(indices, collect_slot_indices([expression])))
        is_relative &= not isinstance(vector.low[0], str)
        column, sides = _convert_to_floats(vector, is_relative), np.split(np.arange(len(indices)), [len(ahead)])
        updated = Contenders(contenders.is_undecided[indices], contenders.errors[indices])
    arguments = (*locate_interval(column), *sides, is_descending, is_nulls_first)
    raise_rank_errors(*arguments, is_relative, *updated)
    if indices is not None:
        contenders.is_undecided[indices], contenders.errors[indices] = updated
    if len(keys) == 1:  # SQL leaves the order of ties open, so either order is correct.
        return
    ahead_ties, behind_ties = np.empty(len(ahead), np.uint8), np.empty(len(behind), np.uint8)
    for tie in range(1, locate_ties(*arguments, ahead_ties, behind_ties) + 1):
        _compare_ranks(stage, keys[1:], frame, ahead[ahead_ties == tie], behind[behind_ties == tie], contenders)


def _convert_to_floats(vector: Vector, is_relative: bool) -> Interval:
    """Without `is_relative` only the order matters, so ranks replace the values, which a float may not hold."""
    parts = np.concatenate([vector.values, vector.low, vector.high])
    parts = parts if is_relative else np.unique(parts, return_inverse=True)[1]
    masks = vector.is_null, vector.is_always_null, vector.is_always_null
    estimate, low, high = (
        pa.array(part, mask=mask) for part, mask in zip(parts.astype(float).reshape(3, -1), masks, strict=True)
    )
    return Interval(estimate, low, high, vector.can_be_null & ~vector.is_always_null)
