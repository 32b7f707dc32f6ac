"""Finds out whether a table has rows of a file that no idempotency key records.

The keys of version 0.2.0 expired, and those of 0.3.0 depend on the spelling of partition values. The search is a
semi-join: a scan selects the stored rows that have the file's values in each column, and whole rows are compared here.
"""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.column_values import decode_values, encode_values
from draftmark.catalog.schema import TableSchema
from draftmark.cli.load_inputs import ValidatedFile, find_partition_columns, quote_identifier
from draftmark.client import Client
from draftmark.client.batching import cut_parts
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.hashing import hash_values

_FIRST_TYPE_NAMES = ("TIMESTAMP", "TIMESTAMPTZ", "TEXT", "BIGINT", "DOUBLE PRECISION")  # Those of version 0.2.0.
_MAX_COMPARED_COLUMN_COUNT = 16  # The limit of GROUP BY.
_MAX_COMPARED_TEXT_LENGTH = 200
_MAX_LISTED_VALUE_COUNT = 25_000  # In all IN lists of a statement, which has at most 100,000 tokens.
_MAX_LISTED_LENGTH = 900_000  # Of the 1,000,000 characters of a statement.
_MAX_BATCH_ROW_COUNT = 20_000
_MAX_FETCHED_ROW_COUNT = 500_000  # If the ranges of a part select more stored rows, its batches are searched instead.
_SAMPLE_STRIDE = 1000
_SCAN_TIMEOUT_MS = 600_000
_HASH_MULTIPLIER = 0x2545F4914F6CDD1D


def refuse_stored_rows(client: Client, schema: TableSchema, file: ValidatedFile, may_be_of_first_version: bool) -> None:
    """Raise ALREADY_EXISTS unless the scans of the table find no row of the file."""
    try:
        if not any(each.has_stored_row() for each in _plan_searches(client, schema, file, may_be_of_first_version)):
            return
        cause = "the table has rows that equal some of the file's"
    except DraftmarkError as error:
        if error.code not in (ErrorCode.FORBIDDEN, ErrorCode.TIMEOUT, ErrorCode.LIMIT_EXCEEDED):
            raise
        cause = f"the table cannot be searched for its rows ({error})"
    raise DraftmarkError(
        ErrorCode.ALREADY_EXISTS,
        f"an earlier version may have loaded the file without a lasting record, and {cause}; leave it out, or, if "
        "its rows are new, pass --accept-duplicates",
    )


def _plan_searches(
    client: Client, schema: TableSchema, file: ValidatedFile, may_be_of_first_version: bool
) -> Iterator["_RowSearch"]:
    """Version 0.2.0 sent its batches concurrently, so any row may be the only stored one.

    Version 0.3.0 completed the first part before it sent another. A sample of the other parts finds a load whose first
    part was deleted. The parts of a wide table were smaller than those that are cut here.
    """
    has_first_types = [each.type_name in _FIRST_TYPE_NAMES for each in schema.columns]
    may_be_of_first_version &= any(has_first_types)
    # Without a column of a later type, the search for rows of 0.2.0 also finds those of 0.3.0.
    may_be_respelled = bool(file.partition_values) and not (may_be_of_first_version and all(has_first_types))
    samples = []
    for index, part in enumerate(cut_parts(schema, file.read_rows(schema), is_wide=False)):
        rows = _decode_rows(schema, part)
        if may_be_of_first_version:
            yield _RowSearch(client, schema, file, rows, is_of_first_version=True)
        if may_be_respelled and index == 0:
            yield _RowSearch(client, schema, file, rows, is_of_first_version=False)
        elif may_be_respelled:
            samples.append(rows.take(np.arange(0, rows.num_rows, _SAMPLE_STRIDE)))
    if samples:
        yield _RowSearch(client, schema, file, pa.concat_tables(samples), is_of_first_version=False)


def _decode_rows(schema: TableSchema, part: pa.Table) -> pa.Table:
    """Return the values as clients see them. Those of a part's NUMERIC columns already are."""
    columns = {each.name: part[each.name].combine_chunks() for each in schema.columns}
    for column in (each for each in schema.columns if each.type is not ColumnType.NUMERIC):
        columns[column.name] = decode_values(column, columns[column.name])
    return pa.table(columns)


class _RowSearch:
    """Searches the table for `rows` of a file, as version 0.2.0 or a later one stored them."""

    def __init__(
        self, client: Client, schema: TableSchema, file: ValidatedFile, rows: pa.Table, is_of_first_version: bool
    ) -> None:
        self._client, self._schema, self._null_marker = client, schema, file.file.notation.null or ""
        self._fixed_conditions: list[str] = []
        partition_names, compared_names = find_partition_columns(schema, file.file.path), []
        for column in schema.columns:
            values = rows[column.name]
            if is_of_first_version and column.type_name not in _FIRST_TYPE_NAMES:  # The column was added later.
                self._fixed_conditions.append(f"{quote_identifier(column.name)} IS NULL")
            elif column.name in partition_names:  # Version 0.2.0 did not read directory names.
                matches_null = is_of_first_version or values.null_count > 0
                self._fixed_conditions.append(_format_condition(column.name, _format_range(values), matches_null))
            elif _is_comparable(values):
                compared_names.append(column.name)
        self._rows = rows.select(compared_names)

    def has_stored_row(self) -> bool:
        candidate_count = self._scan_table("COUNT(*)", self._format_filter(self._rows, 0))[0][0].as_py()
        if not (candidate_count and self._rows.num_columns):
            return candidate_count > 0
        names = sorted(self._rows.column_names, key=lambda name: -pc.count_distinct(self._rows[name]).as_py())
        rows = self._rows.select(names[:_MAX_COMPARED_COLUMN_COUNT])
        if candidate_count <= _MAX_FETCHED_ROW_COUNT:
            return self._search_rows(rows)
        key_length = pc.max(pc.utf8_length(rows[0])).as_py() if rows[0].type == pa.string() else 32
        row_count, rows = min(_MAX_BATCH_ROW_COUNT, _MAX_LISTED_LENGTH // (key_length + 4)), _sort_rows(rows)
        return any(self._search_rows(rows.slice(start, row_count)) for start in range(0, rows.num_rows, row_count))

    def _search_rows(self, rows: pa.Table) -> bool:
        """Bisect `rows` while their candidates exceed the limit of a result."""
        names = ", ".join(map(quote_identifier, rows.column_names))
        condition = self._format_filter(rows, _MAX_LISTED_VALUE_COUNT)
        try:
            candidates = self._scan_table(f"{names}, COUNT(*)", f"{condition} GROUP BY {names}")
        except DraftmarkError as error:
            if error.code is not ErrorCode.LIMIT_EXCEEDED or rows.num_rows == 1:
                raise
            rows, middle = _sort_rows(rows), rows.num_rows // 2
            return self._search_rows(rows.slice(0, middle)) or self._search_rows(rows.slice(middle))
        if not candidates.num_rows:
            return False
        candidates = candidates.select(range(rows.num_columns)).rename_columns(rows.column_names)
        return bool(np.isin(self._hash_rows(candidates), self._hash_rows(rows)).any())

    def _scan_table(self, outputs: str, clauses: str) -> pa.Table:
        sql = f"SELECT {outputs} FROM {quote_identifier(self._schema.name)} WHERE {clauses}"
        return self._client.query(sql, mode="exact", timeout_ms=_SCAN_TIMEOUT_MS).table

    def _format_filter(self, rows: pa.Table, max_listed_count: int) -> str:
        """Return a condition that each stored copy of `rows` satisfies: IN lists while they fit, and else ranges."""
        conditions = list(self._fixed_conditions)
        free_count, free_length = max_listed_count, _MAX_LISTED_LENGTH
        for name in rows.column_names:
            values = pc.unique(rows[name]) if free_count or rows[name].type == pa.string() else rows[name]
            if values.type == pa.string():
                texts = self._normalize_texts(values)
                is_missing = pc.equal(texts, "")
                if pc.any(pc.and_not(pc.not_equal(texts, values), is_missing)).as_py():
                    continue  # The stored form of a padded value is unknown.
                if pc.any(is_missing).as_py():
                    values = pc.unique(pa.concat_arrays([values, pa.array([None, "", self._null_marker])]))
            test = _format_range(values)
            if test and len(values) <= free_count:
                literals = ",".join(map(_format_literal, values.drop_null().to_pylist()))
                if len(literals) <= free_length:
                    test = f"IN ({literals})"
                    free_count, free_length = free_count - len(values), free_length - len(literals)
            conditions.append(_format_condition(name, test, values.null_count > 0))
        return " AND ".join(conditions) or "TRUE"

    def _normalize_texts(self, values: pa.Array) -> pa.Array:
        """Version 0.2.0 applied NULL markers and padding within quotes, and could drop the LF of a CRLF."""
        texts = pc.utf8_trim_whitespace(pc.replace_substring(values.fill_null(""), "\r\n", "\r"))
        return pc.if_else(pc.equal(texts, self._null_marker), "", texts)

    def _hash_rows(self, rows: pa.Table) -> np.ndarray:
        hashes = np.zeros(rows.num_rows, np.int64)
        for column in map(self._schema.get_column, rows.column_names):
            values = rows[column.name].combine_chunks().cast(column.arrow_type)
            if values.type == pa.string():
                values = self._normalize_texts(values)
            values = encode_values(column, values)
            if pa.types.is_floating(values.type):
                values = pc.add(values, 0.0)  # Grouping turns -0 into 0.
            hashes = hashes * _HASH_MULTIPLIER + hash_values(values)
        return hashes


def _is_comparable(values: pa.ChunkedArray) -> bool:
    """A column without values may be excluded from this load. Version 0.2.0 did not escape binary values."""
    if values.null_count == len(values):
        return False
    if values.type != pa.string():
        return True
    is_long = pc.greater(pc.utf8_length(values), _MAX_COMPARED_TEXT_LENGTH)
    return not pc.any(pc.or_(is_long, pc.starts_with(values, "\\x"))).as_py()


def _sort_rows(rows: pa.Table) -> pa.Table:
    return rows.take(pc.sort_indices(rows, [(index, "ascending") for index in range(rows.num_columns)]))


def _format_literal(value: object) -> str:
    return "'" + str(value).replace("'", "''") + "'"


def _format_range(values: pa.Array | pa.ChunkedArray) -> str:
    """Return "" if all `values` are NULL."""
    if values.null_count == len(values):
        return ""
    return f"BETWEEN {' AND '.join(map(_format_literal, pc.min_max(values).as_py().values()))}"


def _format_condition(column_name: str, test: str, matches_null: bool) -> str:
    """Without parentheses, a gateway parses a long list faster."""
    terms = [f"{quote_identifier(column_name)} {each}" for each in (test, "IS NULL" * matches_null) if each]
    return terms[0] if len(terms) == 1 else f"({' OR '.join(terms)})"
