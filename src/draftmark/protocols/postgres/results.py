"""Statement results, and how an answer's intervals, watermark and status reach a PostgreSQL client."""

import json
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.gateway.api import QueryResult, StreamedResult
from draftmark.protocols.postgres.backend import encode_report
from draftmark.protocols.postgres.data_rows import describe_field
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.types import Oid, ResultColumn
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.planning.plan import find_may_be_empty_index

_ANSWER_COLUMNS = {"confidence": Oid.FLOAT8, "watermark": Oid.TEXT, "status": Oid.TEXT, "max_error_met": Oid.BOOL}
_MAX_NOTICE_ROW_COUNT = 20


@dataclass
class Result:
    """`rows` lacks the last `len(constants)` columns. A statement that returns no rows has no columns."""

    tag: str
    columns: Sequence[ResultColumn] = ()
    rows: pa.Table | Sequence[Sequence[Any]] = ()
    constants: Sequence[Any] = ()
    notices: list[bytes] = field(default_factory=list)
    more_rows: AsyncIterator[pa.Table] | None = None  # Of a streamed result.
    is_interrupted: bool = False

    def adopt_columns(self, columns: Sequence[ResultColumn]) -> bool:
        """Return whether the rows can be sent as `columns`. A NUMERIC parameter of over 38 digits becomes a double."""
        if not self.columns or columns == self.columns:
            return True
        is_compatible = len(columns) == len(self.columns) and all(
            actual == described or (actual, described.oid) == (ResultColumn(described.name, Oid.FLOAT8), Oid.NUMERIC)
            for actual, described in zip(self.columns, columns, strict=True)
        )
        self.columns = columns if is_compatible else self.columns
        return is_compatible

    async def load_more_rows(self) -> bool:
        """Replace `rows` with the next ones. Return False, and free the rows, if there are none."""
        if self.is_interrupted:
            raise PostgresError(SqlState.NOT_IN_PREREQUISITE_STATE, "the portal cannot be run after its error")
        self.is_interrupted = True
        rows = None if self.more_rows is None else await anext(self.more_rows, None)
        self.rows, self.is_interrupted = () if rows is None else rows, False
        return rows is not None


def describe_answer(schema: pa.Schema, bound_indices: Sequence[int], has_answer_columns: bool) -> list[ResultColumn]:
    return list(_describe_encoded(schema.serialize().to_pybytes(), tuple(bound_indices), has_answer_columns))


@lru_cache(128)
def _describe_encoded(
    encoded_schema: bytes, bound_indices: tuple[int, ...], has_answer_columns: bool
) -> list[ResultColumn]:
    """The hash of a pa.Schema takes as long as this function, and omits the metadata."""
    schema = pa.ipc.read_schema(pa.py_buffer(encoded_schema))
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
    table, more_rows = answer.table, answer.more_rows if isinstance(answer, StreamedResult) else None
    if has_answer_columns:
        columns = describe_answer(table.schema, (), True)
        constants = (answer.confidence, answer.watermark, answer.status, answer.max_error_met)
        result = Result("SELECT", columns, table, constants, more_rows=more_rows)
        # Without a row, the columns cannot state the watermark or the status.
        if table.num_rows == 0 or answer.status != "complete" or answer.retained_since:
            result.notices.append(_encode_notice(answer))
        return result
    indices = _list_output_indices(table.schema, answer.bound_indices)
    notice = _encode_notice(answer, _describe_intervals(answer))
    if more_rows is not None:
        more_rows = (rows.select(indices) async for rows in more_rows)
    columns = describe_answer(table.schema, answer.bound_indices, False)
    return Result("SELECT", columns, table.select(indices), notices=[notice], more_rows=more_rows)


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
            description = _describe_distance(*_get_cells(answer.table[_MAX_NOTICE_ROW_COUNT:], index))
            lines.append(f"In the other rows, {answer.table.column_names[index - 1]} {description}.")
    return "\n".join(lines)


def _describe_distance(estimates: pa.Array, lows: pa.Array, highs: pa.Array) -> str:
    """A cell that may be NULL, is unbounded, or is an undecided boolean or text has no distance to its bounds."""
    is_null = estimates.is_null().to_numpy(zero_copy_only=False)
    is_open = np.zeros(len(estimates), np.bool_)
    for bounds in (lows, highs):
        is_equal = pc.equal(bounds, estimates).fill_null(False).to_numpy(zero_copy_only=False)
        is_open |= ~is_equal & ~(is_null & bounds.is_null().to_numpy(zero_copy_only=False))
    values, *limits = (convert_to_floats(each.filter(is_open)) for each in (estimates, lows, highs))
    with np.errstate(invalid="ignore"):
        distances = np.abs(np.array(limits) - values).max(axis=0)
    distance = distances[np.isfinite(distances)].max(initial=0.0)
    if undecided_count := np.count_nonzero(~np.isfinite(distances)):
        return f"is undecided in {undecided_count} rows, and elsewhere at most {distance:.17g} from its estimate"
    return f"is within {distance:.17g} of its estimate"
