"""Draws the parts of benchmark queries, with literals taken from a sample of the data set."""

import random
from collections import Counter
from collections.abc import Sequence
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import HOUR_US, RowGenerator
from draftmark.bench.query import Aggregate, Function, Query
from draftmark.column_types import ColumnType

_SAMPLE_ROW_COUNT = 200_000
_MIN_KEY_SAMPLE_COUNT = 5
_EPOCH = datetime(1970, 1, 1)
_FUNCTIONS: tuple[Function, ...] = ("count", "sum", "avg")


def format_literal(value: str | float) -> str:
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return str(value) if isinstance(value, int) else np.format_float_positional(value, 4, trim="0")


def format_timestamp(time_us: float) -> str:
    return f"TIMESTAMP '{_EPOCH + timedelta(microseconds=int(time_us) // 1000 * 1000)}'"


class QueryBuilder:
    def __init__(self, generator: RowGenerator, seed: int, row_count: int | None = None) -> None:
        self.random = random.Random(seed)
        self.schema = generator.schema
        self.profile = generator.profile
        self.time_column = str(self.schema.time_column)
        self.first_key, self.second_key = self.schema.group_columns
        self.time_bucket = f"date_trunc('{self.profile.time_bucket_unit}', {self.time_column})"
        self.sample = generator.sample_rows(_SAMPLE_ROW_COUNT, row_count)
        self.times_us = self.sample[self.time_column].cast(pa.int64()).to_numpy()
        # The quantile skips the few late events that precede the nominal start.
        self.start_us, self.end_us = int(np.quantile(self.times_us, 0.002)), int(self.times_us.max())
        self.keys = self.sample[self.first_key].to_numpy().tolist()
        self._key_rows: dict[str | int, list[int]] = {}
        for row, key in enumerate(self.keys):
            self._key_rows.setdefault(key, []).append(row)
        columns = [column for column in self.schema.columns if column.name not in self.schema.group_columns]
        # The values of each text column, most frequent first.
        self.text_values = {
            column.name: [value for value, _ in Counter(self.sample[column.name].to_numpy()).most_common()]
            for column in columns
            if column.type is ColumnType.TEXT
        }
        self._integer_columns = {column.name for column in columns if column.type is ColumnType.BIGINT}
        self.measures = [column.name for column in columns if column.type in (ColumnType.BIGINT, ColumnType.DOUBLE)]
        self._values = {name: self.sample[name].to_numpy().astype(np.float64) for name in self.measures}
        self.sorted_values = {name: np.sort(values[~np.isnan(values)]) for name, values in self._values.items()}
        self._used_conditions: set[tuple[str, ...]] = set()

    def build_query(
        self,
        query_class: str,
        scope: Sequence[str],
        filters: Sequence[str],
        group_by: Sequence[str],
        aggregates: Sequence[Aggregate],
        limit: int | None = None,
    ) -> Query:
        """`scope` has the time range and drill-down keys. No two queries of one builder have equal conditions."""
        conditions = (*scope, *filters)
        while conditions in self._used_conditions:
            before_all_rows_us = self.start_us - self.random.uniform(30, 400) * 24 * HOUR_US
            conditions = (*scope, *filters, f"{self.time_column} >= {format_timestamp(before_all_rows_us)}")
        self._used_conditions.add(conditions)
        return Query(query_class, self.schema.name, tuple(aggregates), conditions, tuple(group_by), limit, len(filters))

    def build_aggregate(self, function: Function, column: str) -> Aggregate:
        return Aggregate(function, column, bool(self.sorted_values[column][0] < 0))

    def draw_aggregates(self, first_functions: Sequence[Function] = _FUNCTIONS) -> list[Aggregate]:
        """Return one to three aggregates with distinct functions. One COUNT in five is of a column."""
        first_function = self.random.choice(first_functions)
        other_functions = [function for function in _FUNCTIONS if function != first_function]
        other_count = self.random.choices((0, 1, 2), (50, 35, 15))[0]
        return [
            Aggregate("count")
            if function == "count" and self.random.random() < 0.8
            else self.build_aggregate(function, self.random.choice(self.measures))
            for function in (first_function, *self.random.sample(other_functions, other_count))
        ]

    def format_time_range(self, start_us: float, end_us: float | None) -> list[str]:
        upper_bound = [] if end_us is None else [f"{self.time_column} < {format_timestamp(end_us)}"]
        return [f"{self.time_column} >= {format_timestamp(start_us)}", *upper_bound]

    def draw_time_range(self) -> list[str]:
        """80% are unaligned ranges, log-uniform from 1/42 of the duration to all of it, and mostly recent."""
        if self.random.random() < 0.2:
            return []
        duration_us = self.end_us - self.start_us
        length_us = duration_us * 42 ** -self.random.random()
        if self.random.random() < 0.3:
            return self.format_time_range(self.end_us - length_us, None)
        end_us = self.end_us - (duration_us - length_us) * self.random.random() ** 2
        return self.format_time_range(end_us - length_us, end_us)

    def draw_filters(self, key: str | int | None = None) -> list[str]:
        """Return 0 to 3 filters on distinct columns, a quarter of them on text. Literals suit the rows of `key`."""
        filter_count = self.random.choices((0, 1, 2, 3), (25, 40, 25, 10))[0]
        text_count = min(sum(self.random.random() < 0.25 for _ in range(filter_count)), len(self.text_values))
        return [
            *(
                self.draw_range_filter(name, key)
                for name in self.random.sample(self.measures, filter_count - text_count)
            ),
            *(self.draw_text_filter(name) for name in self.random.sample(list(self.text_values), text_count)),
        ]

    def draw_text_filter(self, column: str) -> str:
        values = self.text_values[column]
        kind = self.random.random()
        if kind < 0.15 and len(values) > 2:
            return self.format_membership(column, self.random.sample(values, 2))
        return f"{column} {'<>' if kind > 0.85 else '='} {format_literal(self.random.choice(values))}"

    def draw_range_filter(self, column: str, key: str | int | None = None) -> str:
        """Return a one- or two-sided range that 10% to 80% of the non-NULL values pass."""
        values = self.sorted_values[column]
        if key in self._key_rows:
            key_values = np.sort(self._values[column][self._key_rows[key][:: 1 + len(self._key_rows[key]) // 100]])
            key_values = key_values[~np.isnan(key_values)]
            values = key_values if len(key_values) >= _MIN_KEY_SAMPLE_COUNT else values
        selectivity = self.random.uniform(0.1, 0.8)
        kind = self.random.random()
        if kind < 0.25:
            return f"{column} <= {self.format_quantile(column, values, selectivity)}"
        if kind < 0.5:
            return f"{column} >= {self.format_quantile(column, values, 1 - selectivity)}"
        return self.format_quantile_range(column, values, self.random.uniform(0, 1 - selectivity), selectivity)

    def format_quantile_range(self, column: str, values: np.ndarray, fraction: float, selectivity: float) -> str:
        low = self.format_quantile(column, values, fraction)
        return f"{column} BETWEEN {low} AND {self.format_quantile(column, values, fraction + selectivity)}"

    def format_quantile(self, column: str, values: np.ndarray, fraction: float) -> str:
        position = fraction * (len(values) - 1)
        index = min(int(position), len(values) - 2)
        return self.format_value(column, values[index] + (position - index) * (values[index + 1] - values[index]))

    def format_value(self, column: str, value: float) -> str:
        return format_literal(round(value) if column in self._integer_columns else float(value))

    def format_membership(self, column: str, values: Sequence[str | int]) -> str:
        if len(values) == 1:
            return f"{column} = {format_literal(values[0])}"
        return f"{column} IN ({', '.join(map(format_literal, values))})"
