"""The rows of VALUES lists and of generate_series()."""

from collections.abc import Callable, Sequence
from decimal import Decimal, localcontext
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.concurrency.query_budget import check_budget
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Interval
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frame_types import FRAME_TYPES
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.evaluation.vectors import build_exact_vector, list_values, require_exact, store_vector
from draftmark.sql.expressions import Call, Constant, Expression, Slot, SqlType, build_invalid_error
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.plan import ListedRows, Series

_ROW_COUNT_DESCRIPTION = "the row count of generate_series()"


def _evaluate_value(expression: Expression, columns: Sequence[Interval] = ()) -> Any:
    if type(expression) is Constant:
        return expression.value
    interval = evaluate_expression(expression, Frame(list(columns), 1))
    return list_values(require_exact(interval, "a value of VALUES or generate_series()"), expression.type)[0]


def build_column(values: Sequence[Any], sql_type: SqlType) -> Interval:
    """`values` are as a Constant of `sql_type` holds them."""
    if sql_type not in (SqlType.NUMERIC, SqlType.WIDE_INTEGER):
        return build_exact_interval(pa.array(values, FRAME_TYPES[sql_type]))
    zero = Decimal(0) if sql_type is SqlType.NUMERIC else 0
    numbers = np.array([zero if value is None else value for value in values], dtype=object)
    return store_vector(build_exact_vector(numbers, np.array([value is None for value in values], np.bool_)), sql_type)


def _list_series_values(start: Any, stop: Any, successor: Expression) -> Sequence[Any]:
    def find_next_value(value: Any) -> Any:
        return _evaluate_value(successor, [build_column([value], successor.type)])

    if start is None or stop is None or type(successor) is Constant:
        return []
    is_uniform = type(successor) is Call and successor.name == "+" and type(successor.arguments[0]) is Slot
    step = _evaluate_value(successor.arguments[1]) if is_uniform else find_next_value(start) - start  # type: ignore[union-attr]
    if step == 0:
        raise build_invalid_error("the step of generate_series() must not be 0")
    if step is None or (stop - start) * step < 0:
        return []
    check_limit(_ROW_COUNT_DESCRIPTION, row_count := int((stop - start) // step) + 1, MAX_GROUP_COUNT)
    if is_uniform:
        return [start + index * step for index in range(row_count)]
    values = [start]  # Months and local days vary in length.
    while (stop - (value := find_next_value(values[-1]))) * step >= 0:
        check_limit(_ROW_COUNT_DESCRIPTION, len(values) + 1, MAX_GROUP_COUNT)
        values.append(value)
    return values


def generate_rows(source: ListedRows | Series, resolve: Callable[[Expression], Expression]) -> Frame:
    """`resolve` inserts the results of subqueries."""
    check_budget()
    if isinstance(source, ListedRows):
        columns = [
            build_column([_evaluate_value(resolve(value)) for value in values], values[0].type)
            for values in source.columns
        ]
        return Frame(columns, len(source.columns[0]))
    start, stop = (_evaluate_value(resolve(bound)) for bound in (source.start, source.stop))
    with localcontext(DECIMAL_CONTEXT):
        values = _list_series_values(start, stop, resolve(source.successor))
    return Frame([build_column(values, source.start.type)], len(values))
