"""Planning of VALUES lists and of generate_series()."""

from collections.abc import Sequence
from typing import Any

from draftmark.sql.binding.binder import finalize_type
from draftmark.sql.binding.operators import build_arithmetic, build_cast, require_constant, unify_types
from draftmark.sql.binding.time_functions import build_time_arithmetic
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    NUMBER_TYPES,
    TIME_TYPES,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_invalid_error,
    get_scale,
)
from draftmark.sql.planning.plan import ListedRows, Series, Stage


def create_common_slot(index: int, values: Sequence[Expression]) -> Slot:
    """Return the slot of a column that has each of `values`, which have one type."""
    scales: list[Any] = list(map(get_scale, values))
    return Slot(index, values[0].type, None if None in scales else max(scales))


def build_values_stage(rows: Sequence[Sequence[Expression]], time_zone: str) -> Stage:
    if len(set(map(len, rows))) > 1:
        raise build_invalid_error("VALUES lists must all be the same length")
    columns = tuple(
        tuple(map(finalize_type, unify_types(values, "VALUES", time_zone))) for values in zip(*rows, strict=True)
    )
    slots = tuple(create_common_slot(index, values) for index, values in enumerate(columns))
    return Stage(ListedRows(columns), slots, tuple(f"column{index + 1}" for index in range(len(columns))))


def build_series_stage(arguments: Sequence[Expression], time_zone: str) -> Stage:
    types = {argument.type for argument in arguments}
    if len(arguments) == 3 and not types.isdisjoint((*TIME_TYPES, SqlType.INTERVAL)):
        bound_types = {argument.type for argument in arguments[:2]}
        has_time_zone = SqlType.TIMESTAMPTZ in bound_types or SqlType.TIMESTAMP not in bound_types
        sql_type = SqlType.TIMESTAMPTZ if has_time_zone else SqlType.TIMESTAMP
        start, stop = (build_cast(argument, sql_type, time_zone) for argument in arguments[:2])
        step = Constant(require_constant(arguments[2], SqlType.INTERVAL, "step of generate_series()"), SqlType.INTERVAL)
        slot = Slot(0, sql_type)
        successor = build_time_arithmetic("+", slot, step, time_zone)
    elif len(arguments) in (2, 3) and types <= {*NUMBER_TYPES, SqlType.UNKNOWN} - {*FLOAT_TYPES}:
        start, stop, increment, *_ = unify_types((*arguments, Constant(1, SqlType.INTEGER)), "generate_series()")
        slot = create_common_slot(0, (start, increment))
        successor = build_arithmetic("+", slot, increment)
    else:
        names = ", ".join(argument.type for argument in arguments)
        raise build_invalid_error(f"function generate_series({names}) does not exist")
    return Stage(Series(start, stop, successor), (slot,), ("generate_series",))
