"""COPY ... TO STDOUT over HTTP. The body has the lines that a PostgreSQL client would get."""

import re
from functools import partial

from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryResult
from draftmark.gateway.long_statements import run_sql_work
from draftmark.protocols.postgres.copy import Copy, CopyEncoder, parse_copy
from draftmark.protocols.postgres.data_rows import describe_field
from draftmark.protocols.postgres.errors import PostgresError
from draftmark.protocols.postgres.results import Result
from draftmark.protocols.postgres.statements import split_statements
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.tokens import MAX_SQL_LENGTH, check_limit
from draftmark.sql.time_zones import load_time_zone, normalize_time_zone

_COPY_PATTERN = re.compile(r"\s*copy\b", re.IGNORECASE)


async def find_copy(sql: str, user_name: str) -> Copy | None:
    if not _COPY_PATTERN.match(sql):
        return None
    check_limit("the SQL text's length", len(sql), MAX_SQL_LENGTH)
    with QueryBudget(user_name):
        return await run_sql_work(partial(_parse_http_copy, sql), len(sql))


def _parse_http_copy(sql: str) -> Copy:
    try:
        statement, *others = split_statements(sql)
        copy = parse_copy(statement.bind_parameters([]))
    except PostgresError as error:
        raise DraftmarkError(ErrorCode.UNSUPPORTED, error.message) from None
    if others:
        raise build_unsupported_error("a second statement in one request")
    if copy.format == "binary":
        raise build_unsupported_error("FORMAT binary over HTTP", "send the SELECT, and accept an Arrow stream")
    return copy


def create_copy_encoder(copy: Copy, result: QueryResult, time_zone: str) -> CopyEncoder:
    columns = list(map(describe_field, result.table.schema))
    return CopyEncoder(
        copy, Result("COPY", columns), load_time_zone(normalize_time_zone(time_zone)), has_messages=False
    )


def create_copy_headers(copy: Copy, result: QueryResult) -> bytes:
    return (
        f"Content-Type: text/{'csv' if copy.format == 'csv' else 'plain'}; charset=utf-8\r\n"
        f"Draftmark-Watermark: {result.watermark}\r\nDraftmark-Status: {result.status}\r\n"
    ).encode()
