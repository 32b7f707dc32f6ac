"""Query classes that target the known weak points of density and regression models."""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from draftmark.bench.generator import HOUR_US, MINUTE_US, SECOND_US
from draftmark.bench.query import Aggregate, BenchmarkQuery, format_literal
from draftmark.bench.query_builder import QueryBuilder, format_timestamp


def draw_stress_queries(builder: QueryBuilder) -> Iterator[BenchmarkQuery]:
    """Yield queries of every stress class that applies to the table, in turn."""
    for draw_query in itertools.cycle(_StressMix(builder).draw_functions):
        yield draw_query()


class _StressMix:
    def __init__(self, builder: QueryBuilder) -> None:
        self._builder = builder
        self._random = builder.random
        self._point_masses: list[tuple[str, float]] = []
        for column in builder.measures:
            values = builder.sorted_values[column]
            distinct_values, counts = np.unique(values, return_counts=True)
            top_indices = np.argsort(-counts)[:3]
            self._point_masses += [
                (column, distinct_values[index]) for index in top_indices if counts[index] > 0.003 * len(values)
            ]
        key_counts = Counter(builder.keys)
        self._rare_keys = [key for key, _ in key_counts.most_common()[-1 - len(key_counts) // 4 :]]
        first_rows = {key: row for row, key in reversed(list(enumerate(builder.keys)))}
        # The score is about the number of rows that the key would have had before its first one at a constant rate.
        scores = {key: key_counts[key] * row / (len(builder.keys) - row + 2000) for key, row in first_rows.items()}
        self._new_keys = sorted(scores, key=scores.__getitem__)[-1 - len(scores) // 500 :]
        self._signed_columns = [name for name in builder.measures if np.quantile(builder.sorted_values[name], 0.05) < 0]
        self._nullable_columns = [name for name in builder.measures if builder.sample[name].null_count]
        prerequisites = {
            self.draw_three_way: builder.profile.three_way_interactions,
            self.draw_tariff_step: builder.profile.steps,
            self.draw_narrow_range: True,
            self.draw_far_tail: True,
            self.draw_point_mass: self._point_masses,
            self.draw_equality: True,
            self.draw_signed_sum: self._signed_columns,
            self.draw_nulls: self._nullable_columns,
            self.draw_rare_text: builder.dimensions,
            self.draw_disjunction: True,
            self.draw_many_filters: True,
            self.draw_key_filter: len(builder.grouping_columns) > 1,
            self.draw_excluded_keys: True,
            self.draw_identifiers: builder.identifiers,
            self.draw_rare_groups: True,
            self.draw_new_groups: True,
            self.draw_pair_groups: True,
            self.draw_late_events: builder.time_column,
            self.draw_time_only: builder.time_column,
            self.draw_short_range: builder.has_time_of_day,
            self.draw_by_minute: builder.has_time_of_day,
            self.draw_last_seconds: builder.has_time_of_day,
            self.draw_last_minutes: builder.has_time_of_day,
            self.draw_short_incident: builder.profile.incidents,
            self.draw_top_winners: True,
            self.draw_extremes: True,
            self.draw_deviation: True,
            self.draw_percentile: True,
        }
        self.draw_functions = [function for function, prerequisite in prerequisites.items() if prerequisite]

    def _build_query(
        self,
        query_class: str,
        filters: Sequence[str],
        measure: str | None = None,
        scope: Sequence[str] | None = None,
        group_by: Sequence[str] | None = None,
    ) -> BenchmarkQuery:
        """Ask for SUM and AVG, half the time with COUNT. The defaults are a random measure, time range and grouping."""
        builder = self._builder
        measure = measure or self._random.choice(builder.measures)
        aggregates = builder.build_aggregates(measure)
        if query_class == "nulls":
            aggregates[0] = builder.build_aggregate("count", measure)
        aggregates = aggregates[self._random.randrange(2) :]
        if group_by is None:
            other_column = self._random.choice([builder.second_key, self._random.choice(builder.grouping_columns)])
            group_by = self._random.choice([[], [builder.first_key], [other_column], builder.time_bucket])
        scope = builder.draw_time_range() if scope is None else scope
        return builder.build_query(query_class, scope, filters, group_by, aggregates)

    def _format_near(self, column: str, value: float, low_factor: float, high_factor: float) -> str:
        return self._builder.format_value(column, value * self._random.uniform(low_factor, high_factor))

    def draw_three_way(self) -> BenchmarkQuery:
        interaction = self._random.choice(self._builder.profile.three_way_interactions)
        filters = [
            f"{column} {'>=' if self._random.random() < 0.75 else '<'} {self._format_near(column, value, 0.9, 1.1)}"
            for column, value in interaction.thresholds
        ]
        if len(filters) < 3 and self._random.random() < 0.5:
            filters.append(self._builder.draw_range_filter(interaction.measure))
        return self._build_query("three_way", filters, interaction.measure)

    def draw_tariff_step(self) -> BenchmarkQuery:
        step = self._random.choice(self._builder.profile.steps)
        column, value = step.thresholds[0]
        low_factors, high_factors = self._random.choice([((0.85, 0.95), (0.99, 1)), ((1, 1.01), (1.05, 1.15))])
        low, high = self._format_near(column, value, *low_factors), self._format_near(column, value, *high_factors)
        return self._build_query("tariff_step", [f"{column} >= {low} AND {column} < {high}"], step.measure)

    def draw_narrow_range(self) -> BenchmarkQuery:
        column = self._random.choice(self._builder.measures)
        fraction, selectivity = self._random.uniform(0, 0.98), 0.02 * 20 ** -self._random.random()
        values = self._builder.sorted_values[column]
        return self._build_query(
            "narrow_range", [self._builder.format_quantile_range(column, values, fraction, selectivity)]
        )

    def draw_far_tail(self) -> BenchmarkQuery:
        column = self._random.choice(self._builder.measures)
        fraction = 10 ** self._random.uniform(-4, -2)
        operator, fraction = (">=", 1 - fraction) if self._random.random() < 0.8 else ("<=", fraction)
        bound = self._builder.format_quantile(column, self._builder.sorted_values[column], fraction)
        return self._build_query("far_tail", [f"{column} {operator} {bound}"], column)

    def draw_point_mass(self) -> BenchmarkQuery:
        column, value = self._random.choice(self._point_masses)
        operator = self._random.choice(["=", "=", "<>", "<", "<=", ">", ">="])
        literal = self._builder.format_value(column, value, is_exact=True)
        return self._build_query("point_mass", [f"{column} {operator} {literal}"])

    def draw_equality(self) -> BenchmarkQuery:
        column = self._random.choice(self._builder.measures)
        values = self._builder.sorted_values[column]
        literal = self._builder.format_value(column, values[self._random.randrange(len(values))], is_exact=True)
        return self._build_query("equality", [f"{column} = {literal}"])

    def draw_signed_sum(self) -> BenchmarkQuery:
        return self._build_query("signed_sum", self._builder.draw_filters(), self._random.choice(self._signed_columns))

    def draw_nulls(self) -> BenchmarkQuery:
        builder = self._builder
        column = self._random.choice(self._nullable_columns)
        if self._random.random() < 0.4:
            return self._build_query("nulls", builder.draw_filters(), column)
        condition = self._random.choice(
            [f"{column} IS NULL", f"{column} IS NOT NULL", f"NOT ({builder.draw_range_filter(column)})"]
        )
        return self._build_query("nulls", [condition, *builder.draw_filters()[:1]])

    def draw_rare_text(self) -> BenchmarkQuery:
        builder = self._builder
        column = self._random.choice(builder.dimensions)
        values = builder.distinct_values[column]
        value = self._random.choice(values[len(values) // 2 :])
        range_filters = [builder.draw_range_filter(self._random.choice(builder.measures))][: self._random.randrange(2)]
        return self._build_query("rare_text", [builder.format_membership(column, [value]), *range_filters])

    def draw_disjunction(self) -> BenchmarkQuery:
        builder = self._builder
        operands = [builder.draw_range_filter(column) for column in self._random.choices(builder.measures, k=2)]
        if self._random.random() < 0.3:
            operands[1] = builder.draw_filter(self._random.choice(builder.grouping_columns))
        operator = self._random.choice([" OR ", " OR ", " OR NOT "])
        return self._build_query("disjunction", [f"({operator.join(operands)})", *builder.draw_filters()[:1]])

    def draw_many_filters(self) -> BenchmarkQuery:
        return self._build_query("many_filters", self._builder.draw_filters(filter_count=self._random.randint(3, 5)))

    def draw_key_filter(self) -> BenchmarkQuery:
        """Filter on some of the group columns, and group by another column."""
        builder, columns = self._builder, self._builder.schema.group_columns
        grouped = self._random.choice(columns if len(columns) > 1 else builder.dimensions)
        others = [column for column in columns or builder.dimensions if column != grouped]
        filters = list(map(builder.draw_filter, self._random.sample(others, self._random.randint(1, len(others)))))
        return self._build_query("key_filter", filters, group_by=[grouped])

    def draw_excluded_keys(self) -> BenchmarkQuery:
        """Exclude the frequent keys, so that the answer sums the shared error of many small ones."""
        builder = self._builder
        literals = ", ".join(map(format_literal, builder.draw_values(builder.first_key, 30)))
        filters = builder.draw_filters(group_by=[builder.first_key])[:2]
        return self._build_query("excluded_keys", [f"{builder.first_key} NOT IN ({literals})", *filters], group_by=[])

    def draw_identifiers(self) -> BenchmarkQuery:
        """Rank or select the values of a high-cardinality column that is not a group column."""
        builder, column = self._builder, self._random.choice(self._builder.identifiers)
        # Nearly unique values have no ranking, and their truth would have millions of groups.
        if self._random.random() < 0.9 or 2 * len(builder.distinct_values[column]) > len(builder.keys):
            return self._build_query("identifiers", [builder.draw_filter(column)], group_by=[])
        aggregates = builder.draw_aggregates(("count", "sum"))
        return builder.build_query("identifiers", builder.draw_time_range(), [], [column], aggregates, 20)

    def draw_late_events(self) -> BenchmarkQuery:
        """Select the oldest event times, which in the freight data only late events have."""
        builder = self._builder
        end_us = np.quantile(builder.times_us, self._random.uniform(0.0001, 0.0003))
        scope = [f"{builder.time_column} < {format_timestamp(end_us)}"]
        return self._build_query("late_events", builder.draw_filters()[:1], scope=scope)

    def _draw_key_query(self, query_class: str, candidates: Sequence[str | int]) -> BenchmarkQuery:
        builder = self._builder
        keys = self._random.sample(candidates, min(20, len(candidates)))
        scope = [*builder.draw_time_range(), builder.format_membership(builder.first_key, keys)]
        return self._build_query(query_class, builder.draw_filters(), scope=scope, group_by=[builder.first_key])

    def draw_rare_groups(self) -> BenchmarkQuery:
        return self._draw_key_query("rare_groups", self._rare_keys)

    def draw_new_groups(self) -> BenchmarkQuery:
        return self._draw_key_query("new_groups", self._new_keys)

    def draw_pair_groups(self) -> BenchmarkQuery:
        builder = self._builder
        keys = list(dict.fromkeys(self._random.sample(builder.keys, 50)))
        scope = [*builder.draw_time_range(), builder.format_membership(builder.first_key, keys)]
        other_key = self._random.choice([builder.second_key] * 2 + builder.grouping_columns[1:4] + builder.time_bucket)
        group_by = list(dict.fromkeys([builder.first_key, other_key]))
        return self._build_query("pair_groups", builder.draw_filters(), scope=scope, group_by=group_by)

    def draw_time_only(self) -> BenchmarkQuery:
        builder = self._builder
        duration_us = max(1, builder.end_us - builder.start_us)
        scope = builder.draw_short_time_range(duration_us / 5000, duration_us / 2)
        return self._build_query("time_only", [], scope=scope, group_by=[])

    def draw_short_range(self) -> BenchmarkQuery:
        scope = self._builder.draw_short_time_range(6 * MINUTE_US, 12 * HOUR_US)
        return self._build_query("short_range", self._builder.draw_filters(filter_count=1), scope=scope, group_by=[])

    def draw_by_minute(self) -> BenchmarkQuery:
        builder = self._builder
        scope, group_by = builder.draw_short_time_range(HOUR_US, 6 * HOUR_US), builder.format_time_bucket("minute")
        return self._build_query("by_minute", builder.draw_filters()[1:2], scope=scope, group_by=group_by)

    def _draw_newest_rows(self, query_class: str, unit_us: int) -> BenchmarkQuery:
        builder = self._builder
        scope = builder.format_time_range(builder.end_us - self._random.uniform(2, 60) * unit_us, None)
        return self._build_query(query_class, builder.draw_filters()[:1], scope=scope)

    def draw_last_seconds(self) -> BenchmarkQuery:
        return self._draw_newest_rows("last_seconds", SECOND_US)

    def draw_last_minutes(self) -> BenchmarkQuery:
        return self._draw_newest_rows("last_minutes", MINUTE_US)

    def draw_short_incident(self) -> BenchmarkQuery:
        builder = self._builder
        incidents = sorted(builder.profile.incidents, key=lambda incident: incident.end_us - incident.start_us)
        incident = self._random.choice(incidents[: 1 + len(incidents) // 4])
        start_us = incident.start_us + self._random.uniform(-3, 3) * MINUTE_US
        end_us = incident.end_us + self._random.uniform(-3, 3) * MINUTE_US
        scope = [
            *builder.format_time_range(start_us, end_us),
            builder.format_membership(builder.first_key, incident.keys),
        ]
        return self._build_query("short_incident", builder.draw_filters(), scope=scope, group_by=[builder.first_key])

    def draw_top_winners(self) -> BenchmarkQuery:
        """Top-10 over a short time range selects the groups whose estimates err upward."""
        builder = self._builder
        duration_us = max(1, builder.end_us - builder.start_us)
        scope = builder.draw_short_time_range(0.003 * duration_us, 0.02 * duration_us)
        group_by = [self._random.choice([builder.first_key, builder.second_key])]
        return builder.build_query(
            "top_winners", scope, builder.draw_filters(), group_by, builder.draw_aggregates(), 10
        )

    def _draw_other_aggregates(self, query_class: str, *templates: str) -> BenchmarkQuery:
        builder, column = self._builder, self._random.choice(self._builder.measures)
        aggregates = [Aggregate("other", template.format(column)) for template in templates]
        return builder.build_query(query_class, builder.draw_time_range(), builder.draw_filters()[:2], [], aggregates)

    def draw_extremes(self) -> BenchmarkQuery:
        return self._draw_other_aggregates("extremes", "MIN({})", "MAX({})")

    def draw_deviation(self) -> BenchmarkQuery:
        return self._draw_other_aggregates("deviation", "STDDEV({})")

    def draw_percentile(self) -> BenchmarkQuery:
        fraction = self._random.choice((0.5, 0.9, 0.99))
        # DuckDB would round a percentile of decimals to their scale.
        template = f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY {{}}::double precision)"
        return self._draw_other_aggregates("percentile", template)
