"""The errors that would show in a chart of the estimates alone, whose scale is each column's largest magnitude."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa

from draftmark.arrays.table_sizes import combine_column
from draftmark.sql.aggregation import Interval
from draftmark.sql.execution.cell_errors import convert_to_native, locate_interval
from draftmark.sql.execution.cell_kernels import mark_visible_errors
from draftmark.sql.execution.precision import ErrorTarget, is_number_type
from draftmark.sql.planning.plan import find_may_be_empty_index


def classify_cells(interval: Interval, target: ErrorTarget, requires_exact: bool) -> tuple[np.ndarray, np.ndarray]:
    """Return the masks of the cells that are visibly wide, and of those that look like a group without rows."""
    has_magnitude = not requires_exact and is_number_type(interval.estimate.type)
    native, (is_wide, is_blank) = (
        convert_to_native(interval, requires_exact),
        np.empty((2, len(interval.low)), np.bool_),
    )
    limits = float(target.max_error), float(target.max_absolute_error)
    mark_visible_errors(locate_interval(native)[0], has_magnitude, *limits, is_wide, is_blank)
    return is_wide, is_blank


def describe_visible_error(
    table: pa.Table,
    bound_indices: Sequence[int],
    decided_masks: Mapping[int, np.ndarray],
    selection_error: float,
    target: ErrorTarget,
) -> str | None:
    """Return the first visible error of a result, or None. The arguments are those of SelectResult and its plan."""
    flag_index = find_may_be_empty_index(table.schema)
    may_be_empty = np.False_ if flag_index is None else table.column(flag_index).to_numpy()
    for index in bound_indices[::2]:
        estimate, low, high = (combine_column(table.column(index + offset)) for offset in (-1, 0, 1))
        is_wide, is_blank = classify_cells(Interval(estimate, low, high), target, requires_exact=False)
        may_be_empty = may_be_empty & ~is_blank
        if (is_wide := is_wide & ~decided_masks.get(index, np.False_)).any():
            row_index = int(is_wide.argmax())
            return (
                f'the estimate {estimate[row_index]} in column "{table.column_names[index - 1]}" has the interval '
                f"[{low[row_index]}, {high[row_index]}]"
            )
    if may_be_empty.any():
        return "the result lists groups that may have no row, and no aggregate shows that"
    if selection_error > target.max_error:
        return "the estimates do not decide which groups HAVING, ORDER BY and LIMIT select"
    return None
