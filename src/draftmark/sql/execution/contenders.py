"""How far the true values could contradict a selection that HAVING, LIMIT and OFFSET made from estimates.

A row's selection error is the largest relative margin by which it could be on the other side of a threshold or of
another row. It is infinite where a margin has no meaning: for group keys, times, NULLs and the existence of a row.
"""

from functools import reduce

import numpy as np
import pyarrow as pa

from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.evaluator import evaluate_vector
from draftmark.sql.evaluation.frames import Frame, fill_mask
from draftmark.sql.evaluation.vectors import Vector, store_vector
from draftmark.sql.execution.cell_errors import compute_relative_errors, locate_interval
from draftmark.sql.execution.cell_kernels import raise_rank_errors
from draftmark.sql.execution.scaled_cells import find_native_column
from draftmark.sql.execution.selection import FilteredFrame
from draftmark.sql.expressions import TRUE, Call, Expression, SortKey
from draftmark.sql.planning.plan import Stage, collect_slot_indices

_COMPARISONS = ("<", "<=", ">", ">=")


def compute_selection_errors(stage: Stage, selection: FilteredFrame, keeps_possible_rows: bool) -> np.ndarray | None:
    """Return the selection error of each row of `selection.frame`, or None if the selection is certain."""
    frame, listed = selection.frame, selection.indices
    is_cut = stage.limit is not None or stage.offset > 0
    if listed is None or not (is_cut or stage.condition != TRUE or stage.hidden_sort_keys) or frame.is_exact:
        return None
    exists = frame.is_certain if keeps_possible_rows else frame.has_rows
    # Parts of a condition are evaluated without the parts that guard them, so no row may raise an error.
    frame = Frame(
        frame.columns, frame.row_count, frame.is_likely, np.zeros(frame.row_count, np.bool_), *frame.masks[2:]
    )
    errors = np.zeros(frame.row_count)
    leading = np.concatenate([selection.skipped_indices, listed]) if stage.offset else listed
    is_omitted = np.ones(frame.row_count, np.bool_) if selection.can_pass is None else selection.can_pass.copy()
    is_omitted[leading] = False
    is_full = len(listed) == stage.limit
    with np.errstate(all="ignore"):
        if selection.can_pass is not None and (is_cut or not keeps_possible_rows):
            is_undecided = selection.can_pass & ~fill_mask(selection.frame.is_certain, frame.row_count)
            # A row that LIMIT has no room for matters only by its rank.
            for outcome in (False,) if is_full else (False, True):
                if len(indices := np.flatnonzero(is_undecided & (is_omitted == outcome))):
                    undecided = frame.take_rows(indices, collect_slot_indices([stage.condition]))
                    errors[indices] = _compute_margins(stage, stage.condition, undecided, outcome)
        if is_full:
            _record_rank_errors(stage, frame, leading, is_omitted, errors)
        if stage.offset:
            is_omitted[listed] = True
            _record_rank_errors(stage, frame, selection.skipped_indices, is_omitted, errors)
    for key in stage.hidden_sort_keys:
        errors[listed] = np.maximum(errors[listed], _compute_order_errors(stage, key, frame, listed))
    # If such a row is absent, every later row moves up, which matters only where a row can cross a cut.
    if exists is not None and (is_full or stage.offset or (is_cut and keeps_possible_rows)):
        errors[leading[~exists[leading]]] = np.inf
    return errors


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
            margins = _divide_excess(larger.high.astype(float) - smaller.low.astype(float), threshold)
    truth = evaluate_vector(condition, frame)
    can_pass, can_fail = truth.high & ~truth.is_always_null, ~truth.low | truth.can_be_null
    can_have_outcome, lacks_margin = (can_pass, ~can_fail) if outcome else (can_fail, ~can_pass | truth.can_be_null)
    return np.where(can_have_outcome, np.where(lacks_margin, np.inf, margins), 0.0)


def _divide_excess(excess: np.ndarray, reference: np.ndarray) -> np.ndarray:
    return np.where(excess > 0, excess / np.abs(reference.astype(float)), 0.0)


def _compute_order_errors(stage: Stage, key: SortKey, frame: Frame, listed: np.ndarray) -> np.ndarray:
    """No column shows the width of `key`, so it counts as a cell of each row whose position it leaves open."""
    frame = frame.take_rows(listed, collect_slot_indices([key.expression]))
    vector, step = evaluate_vector(key.expression, frame), -1 if key.is_descending else 1
    indices = np.flatnonzero(~vector.is_always_null)[::step]
    low, high, is_open = vector.low[indices], vector.high[indices], vector.can_be_null & (len(listed) > 1)
    is_open[indices[1:]] |= low[1:] < np.maximum.accumulate(high)[:-1]
    is_open[indices[:-1]] |= high[:-1] > np.minimum.accumulate(low[::-1])[::-1][1:]
    errors = compute_relative_errors(
        store_vector(vector, key.expression.type), not stage.has_relative_error(key.expression)
    )
    return np.where(is_open, errors, 0.0)


def _record_rank_errors(
    stage: Stage, frame: Frame, ahead: np.ndarray, is_behind: np.ndarray, errors: np.ndarray
) -> None:
    """Raise `errors` on both sides, where a row in `is_behind` could sort before one of the sorted rows `ahead`."""
    behind = is_behind.nonzero()[0]
    for key in stage.sort_keys:
        if not len(ahead) or not len(behind):
            return
        expression, is_relative = key.expression, stage.has_relative_error(key.expression)
        options = key.is_descending, key.is_nulls_first, is_relative
        if is_relative and (column := find_native_column(expression, frame)):
            raise_rank_errors(*locate_interval(column), ahead, behind, *options, errors)
            if key is stage.sort_keys[-1]:
                return
            indices = np.concatenate([ahead, behind])
            values, is_null = convert_to_numpy(column.estimate)[indices], get_null_mask(column.estimate)[indices]
        else:
            indices = np.concatenate([ahead, behind])
            vector = evaluate_vector(expression, frame.take_rows(indices, collect_slot_indices([expression])))
            is_relative &= not isinstance(vector.low[0], str)
            column, key_errors = _convert_to_floats(vector, is_relative), errors[indices]
            sides = np.split(np.arange(len(indices)), [len(ahead)])
            raise_rank_errors(*locate_interval(column), *sides, *options[:2], is_relative, key_errors)
            errors[indices], values, is_null = key_errors, vector.values, vector.is_null
        # The next key orders only the rows that tie with the last one ahead.
        last = len(ahead) - 1
        is_tied = is_null if is_null[last] else ~is_null & (values == values[last])
        ahead, behind = ahead[is_tied[: last + 1]], behind[is_tied[last + 1 :]]


def _convert_to_floats(vector: Vector, is_relative: bool) -> Interval:
    """Without `is_relative` only the order matters, so ranks replace the values, which a float may not hold."""
    parts = np.concatenate([vector.values, vector.low, vector.high])
    parts = parts if is_relative else np.unique(parts, return_inverse=True)[1]
    masks = vector.is_null, vector.is_always_null, vector.is_always_null
    estimate, low, high = (
        pa.array(part, mask=mask) for part, mask in zip(parts.astype(float).reshape(3, -1), masks, strict=True)
    )
    return Interval(estimate, low, high, vector.can_be_null & ~vector.is_always_null)
