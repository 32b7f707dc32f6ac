"""Random queries over any table. Literals come from random rows, so that filters land where the rows are."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import TypeVar

import numpy as np
import pyarrow as pa

from draftmark.column_types import ColumnType
from draftmark.schema import TableSchema

_Item = TypeVar("_Item")

START_TIME = datetime(2027, 3, 1)


@dataclass(frozen=True)
class Query:
    measures: tuple[str, ...]
    conditions: tuple[str, ...] = ()
    keys: tuple[str, ...] = ()
    suffix: str = ""  # ORDER BY and LIMIT. The truth omits it, and only the listed groups are scored.

    def format_sql(self, *extra_measures: str) -> str:
        columns = [f"{key} AS k{index}" for index, key in enumerate(self.keys)]
        columns += [f"{measure} AS m{index}" for index, measure in enumerate(self.measures)]
        sql = f"SELECT {', '.join([*columns, *extra_measures])} FROM events"
        if self.conditions:
            sql += " WHERE " + " AND ".join(f"({condition})" for condition in self.conditions)
        return sql + (f" GROUP BY {', '.join(self.keys)}" if self.keys else "")


def format_literal(value: object) -> str:
    return f"TIMESTAMP '{value}'" if isinstance(value, datetime) else repr(value)


def format_time_range(first_hour: float, hour_count: float) -> str:
    start, stop = (START_TIME + timedelta(hours=hours) for hours in (first_hour, first_hour + hour_count))
    return f"ts >= {format_literal(start)} AND ts < {format_literal(stop)}"


class Sampler:
    """Draws the parts of queries for one table."""

    def __init__(self, schema: TableSchema, rows: pa.Table, duration_hours: float, seed: int) -> None:
        self.schema = schema
        self.duration_hours = duration_hours
        self.random = np.random.default_rng(seed)
        self.features = [name for name in rows.column_names if name not in (schema.time_column, *schema.group_columns)]
        numeric_types = (ColumnType.DOUBLE, ColumnType.BIGINT)
        self.numbers = [name for name in self.features if schema.get_column(name).type in numeric_types]
        self.texts = [name for name in self.features if schema.get_column(name).type is ColumnType.TEXT]
        sample = rows.take(self.random.integers(rows.num_rows, size=20_000))
        self._values = {name: sorted(sample[name].drop_null().to_pylist()) for name in rows.column_names}

    def choose_item(self, items: Sequence[_Item]) -> _Item:
        return items[self.draw_integer(0, len(items))]

    def draw_integer(self, low: int, high: int) -> int:
        return int(self.random.integers(low, high))

    def choose_features(self, count: int) -> list[str]:
        return self.random.permutation(self.features)[:count].tolist()

    def get_quantile(self, column: str, level: float) -> str:
        values = self._values[column]
        return format_literal(values[min(int(level * len(values)), len(values) - 1)])

    def draw_measures(self, column: str | None = None) -> tuple[str, ...]:
        column = column or self.choose_item(self.numbers)
        return "COUNT(*)", f"SUM({column})", f"AVG({column})"

    def draw_equality(self, column: str) -> str:
        return f"{column} = {self.get_quantile(column, self.random.random())}"

    def draw_range(self, column: str, min_share: float, max_share: float) -> str:
        share = np.exp(self.random.uniform(np.log(min_share), np.log(max_share)))
        low = self.random.uniform(0, 1 - share)
        return f"{column} BETWEEN {self.get_quantile(column, low)} AND {self.get_quantile(column, low + share)}"

    def draw_filter(self, column: str) -> str:
        if column in self.texts:
            return self.draw_equality(column)
        if self.random.random() < 0.4:
            return self.draw_range(column, 0.1, 0.8)
        operator = self.choose_item(["<", "<=", ">", ">="])
        return f"{column} {operator} {self.get_quantile(column, self.random.uniform(0.05, 0.95))}"

    def draw_filters(self, count: int) -> tuple[str, ...]:
        return tuple(self.draw_filter(column) for column in self.choose_features(count))

    def draw_time_range(self, min_hours: float = 6, max_hours: float = 200) -> tuple[str, ...]:
        hour_count = np.exp(self.random.uniform(np.log(min_hours), np.log(max_hours)))
        first_hour = self.random.uniform(0, self.duration_hours - hour_count)
        return (format_time_range(first_hour, hour_count),) if self.schema.time_column else ()

    def draw_context(self) -> tuple[str, ...]:
        """Return no condition, a time range, one key, or both."""
        conditions = self.draw_time_range() if self.random.random() < 0.5 else ()
        return conditions + (self.draw_key_filter() if self.random.random() < 0.4 else ())

    def draw_key_filter(self) -> tuple[str, ...]:
        return tuple(self.draw_equality(column) for column in self.draw_keys())

    def draw_key_exclusion(self) -> tuple[str, ...]:
        """Exclude the frequent keys, so that the answer sums the shared misfit of many small leaves."""
        return tuple(
            f"{column} NOT IN ({', '.join(self.get_quantile(column, level) for level in self.random.random(30))})"
            for column in self.draw_keys()
        )

    def draw_hour_of_day_keys(self) -> tuple[str, ...]:
        return ("extract(hour from ts)",) if self.schema.time_column else ()

    def draw_keys(self, count: int = 1) -> tuple[str, ...]:
        return tuple(self.random.permutation(self.schema.group_columns)[:count].tolist())

    def draw_time_keys(self, unit: str) -> tuple[str, ...]:
        return (f"date_trunc('{unit}', ts)",) if self.schema.time_column else ()


QueryFactory = Callable[[Sampler], Query]


def _filter_by(draw_condition: Callable[[Sampler], str]) -> QueryFactory:
    return lambda s: Query(s.draw_measures(), (draw_condition(s), *s.draw_context()))


def _filter_columns(count: int) -> QueryFactory:
    return lambda s: Query(s.draw_measures(), s.draw_filters(count) + s.draw_context())


def _draw_tail(s: Sampler) -> str:
    column, share = s.choose_item(s.numbers), 10 ** s.random.uniform(-3.5, -1.5)
    operator, level = s.choose_item([(">", 1 - share), ("<", share)])
    return f"{column} {operator} {s.get_quantile(column, level)}"


def _aggregate_with(*templates: str) -> QueryFactory:
    def draw_query(s: Sampler) -> Query:
        column = s.choose_item(s.numbers)
        measures = tuple(template.format(column) for template in templates)
        return Query(measures, s.draw_filters(s.draw_integer(0, 2)) + s.draw_context())

    return draw_query


COMMON_CLASSES: dict[str, QueryFactory] = {
    "time": lambda s: Query(s.draw_measures(), s.draw_time_range(0.05, 100) + s.draw_context()[1:]),
    "one_filter": _filter_columns(1),
    "two_filters": _filter_columns(2),
    "three_filters": _filter_columns(3),
    "five_filters": _filter_columns(5),
    "narrow_range": _filter_by(lambda s: s.draw_range(s.choose_item(s.numbers), 1e-4, 0.02)),
    "equality": _filter_by(lambda s: s.draw_equality(s.choose_item(s.features))),
    "tail": _filter_by(_draw_tail),
    "or_not": _filter_by(lambda s: " OR NOT ".join(f"({each})" for each in s.draw_filters(s.draw_integer(2, 4)))),
    "short_filtered": lambda s: Query(s.draw_measures(), s.draw_time_range(0.1, 4) + s.draw_filters(1)),
    "many_keys": lambda s: Query(
        s.draw_measures(), s.draw_key_exclusion() + s.draw_time_range(1) + s.draw_filters(s.draw_integer(0, 3))
    ),
    "by_key": lambda s: Query(s.draw_measures(), s.draw_time_range() + s.draw_filters(1), s.draw_keys()),
    "by_two_keys": lambda s: Query(s.draw_measures(), s.draw_time_range() + s.draw_filters(1), s.draw_keys(2)),
    "by_text": lambda s: Query(s.draw_measures(), s.draw_context() + s.draw_filters(1), tuple(s.texts[:1])),
    "by_hour": lambda s: Query(s.draw_measures(), s.draw_time_range() + s.draw_filters(1), s.draw_time_keys("hour")),
    "by_hour_of_day": lambda s: Query(
        s.draw_measures(), s.draw_key_filter() + s.draw_filters(s.draw_integer(0, 2)), s.draw_hour_of_day_keys()
    ),
    "key_hours": lambda s: Query(s.draw_measures(), s.draw_key_filter() + s.draw_time_range(1, 12)),
    "by_minute": lambda s: Query(s.draw_measures(), s.draw_time_range(1, 6), s.draw_time_keys("minute")),
    "top_groups": lambda s: Query(
        s.draw_measures(),
        s.draw_time_range(1, 50) + s.draw_filters(1),
        s.draw_keys(),
        f" ORDER BY m{s.draw_integer(0, 3)} DESC NULLS LAST LIMIT 5",
    ),
    "extremes": _aggregate_with("MIN({})", "MAX({})"),
    "deviation": _aggregate_with("STDDEV({})"),
    "percentile": _aggregate_with(*(f"percentile_cont({p}) WITHIN GROUP (ORDER BY {{}})" for p in (0.5, 0.99))),
}
