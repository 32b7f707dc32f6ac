"""Statement results, and how an answer's intervals, watermark and status reach a PostgreSQL client."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.gateway.api import QueryResult
from draftmark.protocols.postgres.backend import encode_report
from draftmark.protocols.postgres.data_rows import describe_field
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.types import Oid, ResultColumn
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import get_null_mask
from draftmark.sql.execution.certain_claims import move_numbers
from draftmark.sql.execution.precision import compute_half_widths, convert_to_floats
from draftmark.sql.planning.plan import find_may_be_empty_index

_ANSWER_COLUMNS = {"confidence": Oid.FLOAT8, "watermark": Oid.TEXT, "status": Oid.TEXT, "max_error_met": Oid.BOOL}
_ADVICE = (
    "raise draftmark.timeout_ms or draftmark.max_error, set draftmark.mode = 'exact', or set "
    "draftmark.answer_columns = on"
)
_MAX_NOTICE_ROW_COUNT = 20
_MAX_HIDDEN_ERROR = 0.1  # Relative to the largest magnitude in the column, which sets the scale of a chart.


@dataclass
class Result:
    """`rows` lacks the last `len(constants)` columns. A statement that returns no rows has no columns."""

    tag: str
    columns: Sequence[ResultColumn] = ()
    rows: pa.Table | Sequence[Sequence[Any]] = ()
    constants: Sequence[Any] = ()
    notices: list[bytes] = field(default_factory=list)


def describe_answer(schema: pa.Schema, bound_indices: Sequence[int], has_answer_columns: bool) -> list[ResultColumn]:
    columns = [describe_field(field) for field in schema]
    if has_answer_columns:
        # A client that reads by name would take the answer's status for the table's, or refuse the repeated name.
        names = set(schema.names)
        return columns + [
            ResultColumn(f"answer_{name}" if name in names else name, oid) for name, oid in _ANSWER_COLUMNS.items()
        ]
    return [columns[index] for index in _list_output_indices(schema, bound_indices)]


def _list_output_indices(schema: pa.Schema, bound_indices: Sequence[int]) -> list[int]:
    hidden_indices = {*bound_indices, find_may_be_empty_index(schema)}
    return [index for index in range(len(schema)) if index not in hidden_indices]


def convert_answer(answer: QueryResult, has_answer_columns: bool) -> Result:
    table = answer.table
    if has_answer_columns:
        columns = describe_answer(table.schema, (), True)
        constants = (answer.confidence, answer.watermark, answer.status, answer.max_error_met)
        result = Result("SELECT", columns, table, constants)
        # Without a row, the columns cannot state the watermark or the status.
        if table.num_rows == 0 or answer.status != "complete" or answer.retained_since:
            result.notices.append(_encode_notice(answer))
        return result
    if answer.status != "complete":
        raise PostgresError(
            SqlState.NOT_IN_PREREQUISITE_STATE,
            f"the answer is {answer.status} at watermark {answer.watermark}, and draftmark.answer_columns is off; "
            "retry later, or turn it on to receive the answer with its status",
        )
    answer = _narrow_decided_cells(answer)
    _check_widths(answer)
    values = table.select(_list_output_indices(table.schema, answer.bound_indices))
    notice = _encode_notice(answer, _describe_intervals(answer))
    return Result("SELECT", describe_answer(values.schema, (), False), values, notices=[notice])


def _narrow_decided_cells(answer: QueryResult) -> QueryResult:
    """Hidden bounds need not have their column's type, so each cell in `decided_masks` gets a float's least width."""
    table = answer.table
    for index, is_decided in answer.decided_masks.items():
        estimates, *bounds = map(convert_to_floats, _get_cells(table, index))
        for offset, direction in enumerate((-1, 1)):
            values = np.where(is_decided, move_numbers(pa.array(estimates), direction), bounds[offset])
            name = table.column_names[index + offset]
            table = table.set_column(index + offset, name, pa.array(values, mask=np.isnan(values)))
    return replace(answer, table=table)


def _check_widths(answer: QueryResult) -> None:
    """Refuse estimates that would mislead without their bounds. A value that is not a number must be exact."""
    if answer.max_error_met:
        return
    flag_index = find_may_be_empty_index(answer.table.schema)
    may_be_empty = np.False_ if flag_index is None else answer.table.column(flag_index).to_numpy()
    for index in answer.bound_indices[::2]:
        estimate, low, high = _get_cells(answer.table, index)
        half_widths = compute_half_widths(Interval(estimate, low, high))
        magnitudes = np.nan_to_num(np.abs(convert_to_floats(estimate)))
        limits = np.maximum(answer.max_error * magnitudes, _MAX_HIDDEN_ERROR * magnitudes.max(initial=0.0))
        # A value that is as near to 0 as the accepted error reads as no rows.
        may_be_empty = may_be_empty & ~((convert_to_floats(low) <= limits) & (convert_to_floats(high) >= -limits))
        may_be_empty &= ~get_null_mask(estimate)
        is_decided = answer.decided_masks.get(index, np.False_)  # Even the least width exceeds a limit of 0.
        if (is_wide := (half_widths > limits) & ~is_decided).any():
            row_index = int(is_wide.argmax())
            raise PostgresError(
                SqlState.NOT_IN_PREREQUISITE_STATE,
                f'the estimate {estimate[row_index]} in column "{answer.table.column_names[index - 1]}" has the '
                f"interval [{low[row_index]}, {high[row_index]}], which is too wide to hide; {_ADVICE}",
            )
    if may_be_empty.any():
        message = f"the result lists groups that may have no row, and no aggregate shows that; {_ADVICE}"
        raise PostgresError(SqlState.NOT_IN_PREREQUISITE_STATE, message)


def _get_cells(table: pa.Table, low_index: int) -> list[pa.Array]:
    """Return the estimates, lows and highs of one output."""
    return [table.column(low_index + offset).combine_chunks() for offset in (-1, 0, 1)]


def _encode_notice(answer: QueryResult, detail: str = "") -> bytes:
    message = f"confidence {answer.confidence}, watermark {answer.watermark}, status {answer.status}"
    if answer.lagging_shards:
        message += f", lagging_shards {json.dumps(answer.lagging_shards)}"
    if answer.retained_since:
        message += f", retained_since {answer.retained_since}"
    if not answer.max_error_met:
        message += ", max_error not met"
    if answer.status == "complete":
        return encode_report("NOTICE", SqlState.SUCCESS, message, detail)
    return encode_report("WARNING", SqlState.WARNING, message, detail)


def _describe_intervals(answer: QueryResult) -> str:
    output_indices = _list_output_indices(answer.table.schema, answer.bound_indices)
    hidden_indices = sorted(set(range(answer.table.num_columns)).difference(output_indices))
    bounds = answer.table.slice(0, _MAX_NOTICE_ROW_COUNT).select(hidden_indices)
    lines = [f"{name}: {column.to_pylist()}" for name, column in zip(bounds.column_names, bounds.columns, strict=True)]
    if lines and answer.table.num_rows > _MAX_NOTICE_ROW_COUNT:
        lines.append(f"These are the bounds of the first {_MAX_NOTICE_ROW_COUNT} of {answer.table.num_rows} rows.")
        for index in answer.bound_indices[::2]:
            estimates, *bounds = map(convert_to_floats, _get_cells(answer.table[_MAX_NOTICE_ROW_COUNT:], index))
            distance = np.fmax.reduce(np.abs(np.array(bounds) - estimates), None, initial=0.0)
            name = answer.table.column_names[index - 1]
            lines.append(f"In the other rows, {name} is within {distance:.17g} of its estimate.")
    return "\n".join(lines)
