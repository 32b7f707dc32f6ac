"""Finds out whether a table has rows of a file that no idempotency key records, as after a load by version 0.2.0."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from draftmark.cli.load_inputs import ValidatedFile, find_partition_columns, quote_identifier
from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.schema import TableSchema

_SAMPLE_ROW_COUNT = 8
_MAX_COMPARED_COLUMN_COUNT = 16
_MAX_COMPARED_TEXT_LENGTH = 200
_COMPARED_TYPE_NAMES = ("TIMESTAMP", "TIMESTAMPTZ", "TEXT", "BIGINT", "DOUBLE PRECISION")  # Those of version 0.2.0.
_SCAN_TIMEOUT_MS = 600_000


def refuse_stored_rows(client: Client, schema: TableSchema, file: ValidatedFile) -> None:
    """Raise ALREADY_EXISTS unless the table has none of a sample of the file's rows, which includes the first."""
    row_conditions = (_format_condition(schema, row) for row in _sample_rows(schema, file))
    condition = " OR ".join(filter(None, row_conditions)) or "TRUE"
    sql = f"SELECT COUNT(*) FROM {quote_identifier(schema.name)} WHERE {condition}"
    try:
        if not client.query(sql, mode="exact", timeout_ms=_SCAN_TIMEOUT_MS).table[0][0].as_py():
            return
        cause = "the table has rows that equal some of the file's"
    except DraftmarkError as error:
        if error.code not in (ErrorCode.FORBIDDEN, ErrorCode.TIMEOUT):
            raise
        cause = f"the table cannot be searched for its rows ({error})"
    raise DraftmarkError(
        ErrorCode.ALREADY_EXISTS,
        f"version 0.2.0 may have loaded the file, and {cause}; leave it out, or, if it was never loaded, "
        "load it alone with a --load-id",
    )


def _sample_rows(schema: TableSchema, file: ValidatedFile) -> Iterator[dict[str, Any]]:
    """Omit the columns of directory names, which version 0.2.0 did not read."""
    partition_names = find_partition_columns(schema, file.file.path)
    names = [
        column.name
        for column in sorted(schema.columns, key=lambda column: column.name != schema.time_column)
        if column.type_name in _COMPARED_TYPE_NAMES and column.name not in partition_names
    ]
    indices = np.unique(np.linspace(0, file.row_count - 1, _SAMPLE_ROW_COUNT, dtype=np.int64))
    for rows in file.read_rows(schema):
        for row in rows.take(indices[(indices >= 0) & (indices < rows.num_rows)]).to_pylist():
            yield {name: row[name] for name in names if not _may_be_read_differently(row[name], file)}
        indices -= rows.num_rows


def _may_be_read_differently(value: object, file: ValidatedFile) -> bool:
    """Version 0.2.0 applied NULL markers and padding within quotes, could drop the LF of a CRLF, and kept all bytes."""
    return isinstance(value, str) and (
        value == file.file.notation.null or value != value.strip() or "\r\n" in value or value.startswith("\\x")
    )


def _format_condition(schema: TableSchema, row: dict[str, Any]) -> str:
    terms = []
    for name, value in row.items():
        if value is not None and len(text := str(value)) <= _MAX_COMPARED_TEXT_LENGTH:
            literal = text.replace("'", "''") + "+00" * schema.get_column(name).has_time_zone
            terms.append(f"{quote_identifier(name)} = '{literal}'")
    return " AND ".join(terms[:_MAX_COMPARED_COLUMN_COUNT])
