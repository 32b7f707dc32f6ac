"""Answers a SELECT of constants with the planner, so that an expression has one value with and without a table."""

import re
from datetime import UTC, datetime

from draftmark.catalog.ticks import convert_to_microseconds
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.protocols.postgres.catalog.messages import CatalogRequest, CatalogResponse
from draftmark.protocols.postgres.data_rows import describe_field
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frame_types import convert_to_result
from draftmark.sql.evaluation.frames import Frame
from draftmark.sql.parsing.parser import parse_uncached_statement
from draftmark.sql.parsing.statements import Select
from draftmark.sql.planning.plan import Stage
from draftmark.sql.planning.planner import plan_select

_MAX_SQL_LENGTH = 10_000  # Bounds the work, which runs in the gateway.
# Input that PostgreSQL accepts and that no column can hold.
SPECIAL_VALUE = re.compile(r"'(?:nan|[-+]?inf(?:inity)?|epoch)'", re.IGNORECASE)


def answer_constant_query(request: CatalogRequest) -> CatalogResponse | None:
    """Return None if the query needs a catalog table, or a function or type that only the catalog database has."""
    if len(request.sql) > _MAX_SQL_LENGTH or SPECIAL_VALUE.search(request.sql):
        return None
    try:
        statement = parse_uncached_statement(request.sql)
        if not isinstance(statement, Select) or statement.query.source:
            return None
        plan = plan_select(
            statement, None, convert_to_microseconds(request.now or datetime.now(UTC)), request.time_zone
        )
        if plan.stage != Stage(None, plan.stage.outputs, plan.stage.names):
            return None
        columns, row = [], []
        for output, field in zip(plan.stage.outputs, plan.result_schema, strict=True):
            (values,) = convert_to_result([evaluate_expression(output, Frame([], 1)).estimate], output.type, field.type)
            columns.append(describe_field(field.with_type(values.type)))
            row.append(values[0].as_py())
        return CatalogResponse(columns, [row])
    except DraftmarkError as error:
        if error.code is ErrorCode.INVALID_REQUEST and not request.is_description:
            raise PostgresError(SqlState.DATA_EXCEPTION, error.message) from None
        return None
