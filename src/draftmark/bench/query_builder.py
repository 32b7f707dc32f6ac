"""Draws the parts of benchmark queries, with literals taken from a sample of the data set."""

import copy
import random
from collections import Counter
from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import DAY_US, RowGenerator
from draftmark.bench.query import ADDITIVE_FUNCTIONS, Aggregate, BenchmarkQuery, Function, format_literal
from draftmark.bench.truth import convert_to_floats
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.storage_types import StorageType

MAX_DIMENSION_CARDINALITY = 1000
_SAMPLE_ROW_COUNT = 200_000
_MIN_KEY_SAMPLE_COUNT = 5
_EPOCH = datetime(1970, 1, 1)
_NEWEST_ROW_COUNT = 1000
_FILTER_COUNT_PERCENTAGES = (20, 32, 24, 12, 7, 5)


def format_timestamp(time_us: float) -> str:
    return f"TIMESTAMP '{_EPOCH + timedelta(microseconds=int(time_us) // 1000 * 1000)}'"


class QueryBuilder:
    """Serves any table with at least one measure. The sample covers the first `row_count` rows, by default all."""

    def __init__(self, generator: RowGenerator, seed: int, row_count: int | None = None) -> None:
        self.random = random.Random(seed)
        self.schema = generator.schema
        self.profile = generator.profile
        self.time_column = self.schema.time_column
        self.time_bucket = self.format_time_bucket(self.profile.time_bucket_unit)
        self.sample = generator.sample_rows(_SAMPLE_ROW_COUNT, row_count)
        # The sampled values of each column: objects for a category, and otherwise floats with NaN for NULL.
        self.categories: dict[str, list[Any]] = {}
        self.numbers: dict[str, np.ndarray] = {}
        category_names = (*self.schema.group_columns, *self.profile.identifier_columns)
        for column, values in zip(self.schema.columns, self.sample.columns, strict=True):
            if column.storage_type is StorageType.TEXT:
                self.categories[column.name] = values.cast(pa.string()).to_numpy().tolist()
            elif column.name in category_names:
                self.categories[column.name] = values.to_pylist()
            else:
                self.numbers[column.name] = convert_to_floats(values) / 10**column.scale
        # The distinct non-NULL values of each category, most frequent first.
        self.distinct_values = {
            name: [value for value, _ in Counter(values).most_common() if value is not None]
            for name, values in self.categories.items()
        }
        self.sorted_values = {
            name: np.sort(values[~np.isnan(values)])
            for name, values in self.numbers.items()
            if np.isfinite(values).any()
        }
        self.range_columns = [name for name in self.sorted_values if name != self.time_column]
        self.measures = [
            name
            for name in self.range_columns
            if self.schema.get_column(name).storage_type is not StorageType.TIMESTAMP
        ]
        other_names = [name for name in self.categories if name not in self.schema.group_columns]
        self.identifiers = [name for name in other_names if len(self.distinct_values[name]) > MAX_DIMENSION_CARDINALITY]
        self.dimensions = [name for name in other_names if name not in self.identifiers and self.distinct_values[name]]
        self.grouping_columns = [*self.schema.group_columns, *self.dimensions]
        # A table with fewer than two group columns is grouped by its first dimensions instead.
        self.first_key, self.second_key = (self.grouping_columns * 2)[:2]
        self.keys = self.categories[self.first_key]
        self._key_rows: dict[str | int, list[int]] = {}
        for row, key in enumerate(self.keys):
            self._key_rows.setdefault(key, []).append(row)
        self.times_us = self.numbers[self.time_column] if self.time_column else np.zeros(1)
        # The quantile skips the few late events that precede the nominal start.
        self.start_us, self.end_us = int(np.quantile(self.times_us, 0.002)), int(self.times_us.max())
        self.has_time_of_day = bool((self.times_us % DAY_US).any())
        self._generator = generator
        self._used_conditions: set[tuple[str, ...]] = set()

    def fork_builder(self, seed: str) -> "QueryBuilder":
        """Return a builder with the same sample, whose queries depend only on `seed`."""
        builder = copy.copy(self)
        builder.random, builder._used_conditions = random.Random(seed), set()
        return builder

    def follow_stream(self, row_count: int) -> None:
        """End the time ranges of further queries at the newest of the first `row_count` rows."""
        if self.time_column:
            rows = self._generator.generate_rows(np.arange(max(0, row_count - _NEWEST_ROW_COUNT), row_count))
            self.end_us = int(convert_to_floats(rows[self.time_column]).max())

    def build_query(
        self,
        query_class: str,
        scope: Sequence[str],
        filters: Sequence[str],
        group_by: Sequence[str],
        aggregates: Sequence[Aggregate],
        limit: int | None = None,
    ) -> BenchmarkQuery:
        """`scope` has the time range and drill-down keys. No two queries of one builder have equal conditions."""
        conditions = (*scope, *filters)
        while conditions in self._used_conditions:
            conditions = (*scope, *filters, self._draw_tautology())
        self._used_conditions.add(conditions)
        return BenchmarkQuery(
            query_class, self.schema.name, tuple(aggregates), conditions, tuple(group_by), limit, len(filters)
        )

    def _draw_tautology(self) -> str:
        if self.time_column:
            return f"{self.time_column} >= {format_timestamp(self.start_us - self.random.uniform(30, 400) * DAY_US)}"
        return f"({self.measures[0]} IS NULL OR {self.measures[0]} > {-self.random.randrange(10**12, 10**13)})"

    def build_aggregate(self, function: Function, column: str) -> Aggregate:
        return Aggregate(function, column, bool(self.sorted_values[column][0] < 0))

    def build_aggregates(self, column: str) -> list[Aggregate]:
        """Return COUNT(*), and the SUM and AVG of `column`."""
        return [Aggregate("count"), self.build_aggregate("sum", column), self.build_aggregate("avg", column)]

    def draw_aggregates(self, first_functions: Sequence[Function] = ADDITIVE_FUNCTIONS) -> list[Aggregate]:
        """Return one to three aggregates with distinct functions. One COUNT in five is of a column."""
        first_function = self.random.choice(first_functions)
        other_functions = [function for function in ADDITIVE_FUNCTIONS if function != first_function]
        other_count = self.random.choices((0, 1, 2), (50, 35, 15))[0]
        return [
            Aggregate("count")
            if function == "count" and self.random.random() < 0.8
            else self.build_aggregate(function, self.random.choice(self.measures))
            for function in (first_function, *self.random.sample(other_functions, other_count))
        ]

    def format_time_bucket(self, unit: str) -> list[str]:
        return [f"date_trunc('{unit}', {self.time_column})"] if self.time_column else []

    def format_time_range(self, start_us: float, end_us: float | None) -> list[str]:
        return [
            f"{self.time_column} {operator} {self.format_value(self.time_column, bound_us)}"
            for operator, bound_us in ((">=", start_us), ("<", end_us))
            if self.time_column and bound_us is not None
        ]

    def draw_duration(self, min_us: float, max_us: float) -> float:
        """Return a log-uniform duration."""
        return min_us * (max_us / min_us) ** self.random.random()

    def draw_short_time_range(self, min_us: float, max_us: float) -> list[str]:
        length_us = self.draw_duration(min_us, max_us)
        start_us = self.random.uniform(self.start_us, self.end_us - length_us)
        return self.format_time_range(start_us, start_us + length_us)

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

    def draw_filters(
        self, key: str | int | None = None, group_by: Sequence[str] = (), filter_count: int | None = None
    ) -> list[str]:
        """Return `filter_count` filters, by default 0 to 5, on distinct columns outside `group_by`.

        60% are on numbers and times, 25% on dimensions and 15% on group columns. Literals suit the rows of `key`.
        """
        if filter_count is None:
            filter_count = self.random.choices(range(6), _FILTER_COUNT_PERCENTAGES)[0]
        excluded = {*group_by, self.first_key if key is not None else None}
        weights = {
            name: share / len(names)
            for names, share in ((self.range_columns, 60), (self.dimensions, 25), (self.schema.group_columns, 15))
            for name in names
            if name not in excluded
        }
        filters: list[str] = []
        while weights and len(filters) < filter_count:
            (column,) = self.random.choices(list(weights), list(weights.values()))
            del weights[column]
            filters.append(self.draw_filter(column, key))
        return filters

    def draw_filter(self, column: str, key: str | int | None = None) -> str:
        if column in self.numbers:
            return self.draw_range_filter(column, key)
        if column in self.dimensions and self.random.random() < 0.5:
            return self.draw_dimension_filter(column)
        return self.format_membership(column, self.draw_values(column, self.random.choice((1, 1, 3)), key))

    def draw_values(self, column: str, max_count: int, key: str | int | None = None) -> list[Any]:
        """Return distinct non-NULL values of a category, in proportion to their frequency in the rows of `key`."""
        rows = range(len(self.keys)) if key is None else self._key_rows.get(key, range(len(self.keys)))
        values = dict.fromkeys(self.categories[column][row] for row in self.random.choices(rows, k=max_count))
        return [value for value in values if value is not None] or self.distinct_values[column][:1]

    def draw_dimension_filter(self, column: str) -> str:
        """Return a filter on uniformly drawn values, which favors rare ones."""
        values = self.distinct_values[column]
        kind = self.random.random()
        if kind < 0.15 and len(values) > 2:
            return self.format_membership(column, self.random.sample(values, 2))
        return f"{column} {'<>' if kind > 0.85 else '='} {format_literal(self.random.choice(values))}"

    def draw_range_filter(self, column: str, key: str | int | None = None) -> str:
        """Return a one- or two-sided range that 10% to 80% of the non-NULL values pass."""
        values = self.sorted_values[column]
        if key in self._key_rows:
            key_values = np.sort(self.numbers[column][self._key_rows[key][:: 1 + len(self._key_rows[key]) // 100]])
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

    def format_value(self, column: str, value: float, is_exact: bool = False) -> str:
        """Return a literal of the column's type. A double is rounded to four decimals, unless `is_exact`."""
        definition = self.schema.get_column(column)
        if definition.type is ColumnType.DATE:
            return f"DATE '{(_EPOCH + timedelta(microseconds=value)).date()}'"
        if definition.storage_type is StorageType.TIMESTAMP:
            return format_timestamp(value)
        if definition.storage_type is StorageType.DOUBLE:
            return np.format_float_scientific(value, trim="0") if is_exact else format_literal(float(value))
        return format_literal(round(float(value), definition.scale or None))

    def format_membership(self, column: str, values: Sequence[Any]) -> str:
        if len(values) == 1:
            return f"{column} = {format_literal(values[0])}"
        return f"{column} IN ({', '.join(map(format_literal, values))})"
