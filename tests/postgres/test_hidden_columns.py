"""The answers that draftmark.answer_columns = off may return without their bounds."""

import math
from dataclasses import replace
from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from draftmark.gateway.api import QueryResult
from draftmark.protocols.postgres.errors import PostgresError
from draftmark.protocols.postgres.results import convert_answer, describe_answer
from draftmark.sql.planning.plan import MAY_BE_EMPTY_FIELD


def create_answer(triples, max_error=0.02):
    table = pa.table(list(map(list, zip(*triples, strict=True))), names=["x", "x_low", "x_high"])
    table = table.append_column(MAY_BE_EMPTY_FIELD, [[False] * len(triples)])
    return QueryResult(table, "", 0.95, max_error_met=False, bound_indices=(1, 2), max_error=max_error)


@pytest.mark.parametrize(
    ("triples", "max_error"),
    [
        ([(100, 90, 110)], 0.02),
        ([(-1000, -1000, -1000), (1, 0, 150), (None, None, None)], 0.02),
        ([(100, 70, 130)], 0.3),
        ([(datetime(2027, 1, 5),) * 3], 0.02),
    ],
)
def test_narrow_answer_has_only_its_outputs(triples, max_error):
    answer = create_answer(triples, max_error)
    result = convert_answer(answer, False)
    assert result.rows.column_names == ["x"]
    assert result.columns == describe_answer(answer.table.schema, answer.bound_indices, False)


@pytest.mark.parametrize(
    "triples",
    [
        [(100, 89, 111)],
        [(Decimal("1.00"), Decimal("0.50"), Decimal("1.50"))],
        [(1000, 1000, 1000), (1, 0, None)],
        [(1000.0, 1000.0, 1000.0), (None, -math.inf, math.inf)],
        [(datetime(2027, 1, 5), datetime(2027, 1, 2), datetime(2027, 1, 5))],
    ],
)
def test_wide_answer_is_refused(triples):
    with pytest.raises(PostgresError, match=r'column "x".*draftmark\.timeout_ms.*draftmark\.answer_columns'):
        convert_answer(create_answer(triples), False)


def test_group_that_may_be_empty_needs_an_aggregate_that_may_be_zero():
    def create_marked_answer(triple):
        answer = create_answer([(1000, 1000, 1000), triple])
        return replace(answer, table=answer.table.set_column(3, MAY_BE_EMPTY_FIELD, [[False, True]]))

    assert convert_answer(create_marked_answer((3, 0, 9)), False).rows.num_rows == 2
    with pytest.raises(PostgresError, match="may have no row"):
        convert_answer(create_marked_answer((900, 890, 910)), False)


def test_notice_bounds_the_rows_that_it_does_not_list():
    (notice,) = convert_answer(create_answer([(100, 99, 101)] * 20 + [(50, 48, 57), (None,) * 3]), False).notices
    assert b"In the other rows, x is within 7 of its estimate." in notice


def test_distinct_values_that_may_not_exist_are_refused():
    def create_distinct_answer(flags):
        table = pa.table({"x": [1, 2]}).append_column(MAY_BE_EMPTY_FIELD, [flags])
        return QueryResult(table, "", 0.95, max_error_met=False)

    assert convert_answer(create_distinct_answer([False, False]), False).rows.column_names == ["x"]
    with pytest.raises(PostgresError, match=r"may have no row.*draftmark\.mode"):
        convert_answer(create_distinct_answer([False, True]), False)
