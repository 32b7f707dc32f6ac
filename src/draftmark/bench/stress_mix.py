"""Query classes that target the known weak points of density and regression models."""

import itertools
from collections import Counter
from collections.abc import Sequence

import numpy as np

from draftmark.bench.generator import MINUTE_US
from draftmark.bench.query import Aggregate, Query
from draftmark.bench.query_builder import QueryBuilder, format_timestamp

_SECOND_US = 1_000_000


def draw_stress_queries(builder: QueryBuilder, query_count: int) -> list[Query]:
    """Return queries of every stress class in turn."""
    mix = _StressMix(builder)
    draw_functions = itertools.cycle(
        [
            mix.draw_three_way,
            mix.draw_tariff_step,
            mix.draw_narrow_range,
            mix.draw_far_tail,
            mix.draw_point_mass,
            mix.draw_signed_sum,
            mix.draw_nulls,
            mix.draw_rare_text,
            mix.draw_disjunction,
            mix.draw_late_events,
            mix.draw_rare_groups,
            mix.draw_new_groups,
            mix.draw_pair_groups,
            mix.draw_last_seconds,
            mix.draw_short_incident,
            mix.draw_top_winners,
        ]
    )
    return [next(draw_functions)() for _ in range(query_count)]


class _StressMix:
    def __init__(self, builder: QueryBuilder) -> None:
        self._builder = builder
        self._random = builder.random
        self._point_masses: list[tuple[str, float]] = []
        for column, values in builder.sorted_values.items():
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

    def _build_query(
        self,
        query_class: str,
        filters: Sequence[str],
        measure: str | None = None,
        scope: Sequence[str] | None = None,
        group_by: Sequence[str] | None = None,
    ) -> Query:
        """Ask for COUNT, SUM and AVG. The defaults are a random measure, time range and grouping."""
        builder = self._builder
        measure = measure or self._random.choice(builder.measures)
        count = builder.build_aggregate("count", measure) if query_class == "nulls" else Aggregate("count")
        aggregates = [count, builder.build_aggregate("sum", measure), builder.build_aggregate("avg", measure)]
        if group_by is None:
            group_by = self._random.choice([[], [builder.first_key], [builder.second_key], [builder.time_bucket]])
        scope = builder.draw_time_range() if scope is None else scope
        return builder.build_query(query_class, scope, filters, group_by, aggregates)

    def _format_near(self, column: str, value: float, low_factor: float, high_factor: float) -> str:
        return self._builder.format_value(column, value * self._random.uniform(low_factor, high_factor))

    def draw_three_way(self) -> Query:
        interaction = self._random.choice(self._builder.profile.three_way_interactions)
        filters = [
            f"{column} {'>=' if self._random.random() < 0.75 else '<'} {self._format_near(column, value, 0.9, 1.1)}"
            for column, value in interaction.thresholds
        ]
        if len(filters) < 3 and self._random.random() < 0.5:
            filters.append(self._builder.draw_range_filter(interaction.measure))
        return self._build_query("three_way", filters, interaction.measure)

    def draw_tariff_step(self) -> Query:
        step = self._random.choice(self._builder.profile.steps)
        column, value = step.thresholds[0]
        low_factors, high_factors = self._random.choice([((0.85, 0.95), (0.99, 1)), ((1, 1.01), (1.05, 1.15))])
        low, high = self._format_near(column, value, *low_factors), self._format_near(column, value, *high_factors)
        return self._build_query("tariff_step", [f"{column} >= {low} AND {column} < {high}"], step.measure)

    def draw_narrow_range(self) -> Query:
        column = self._random.choice(self._builder.measures)
        fraction, selectivity = self._random.uniform(0, 0.98), 0.02 * 20 ** -self._random.random()
        values = self._builder.sorted_values[column]
        return self._build_query(
            "narrow_range", [self._builder.format_quantile_range(column, values, fraction, selectivity)]
        )

    def draw_far_tail(self) -> Query:
        column = self._random.choice(self._builder.measures)
        fraction = 10 ** self._random.uniform(-4, -2)
        operator, fraction = (">=", 1 - fraction) if self._random.random() < 0.8 else ("<=", fraction)
        bound = self._builder.format_quantile(column, self._builder.sorted_values[column], fraction)
        return self._build_query("far_tail", [f"{column} {operator} {bound}"], column)

    def draw_point_mass(self) -> Query:
        column, value = self._random.choice(self._point_masses)
        operator = self._random.choice(["=", "=", "<>", "<", "<=", ">", ">="])
        return self._build_query("point_mass", [f"{column} {operator} {self._builder.format_value(column, value)}"])

    def draw_signed_sum(self) -> Query:
        columns = [column for column, values in self._builder.sorted_values.items() if values[len(values) // 20] < 0]
        return self._build_query("signed_sum", self._builder.draw_filters(), self._random.choice(columns))

    def draw_nulls(self) -> Query:
        builder = self._builder
        column = self._random.choice([name for name in builder.measures if builder.sample[name].null_count])
        if self._random.random() < 0.4:
            return self._build_query("nulls", builder.draw_filters(), column)
        condition = self._random.choice(
            [f"{column} IS NULL", f"{column} IS NOT NULL", f"NOT ({builder.draw_range_filter(column)})"]
        )
        return self._build_query("nulls", [condition, *builder.draw_filters()[:1]])

    def draw_rare_text(self) -> Query:
        builder = self._builder
        column = self._random.choice(list(builder.text_values))
        values = builder.text_values[column]
        value = self._random.choice(values[len(values) // 2 :])
        range_filters = [builder.draw_range_filter(self._random.choice(builder.measures))][: self._random.randrange(2)]
        return self._build_query("rare_text", [builder.format_membership(column, [value]), *range_filters])

    def draw_disjunction(self) -> Query:
        builder = self._builder
        operands = [builder.draw_range_filter(column) for column in self._random.choices(builder.measures, k=2)]
        if self._random.random() < 0.3:
            operands[1] = builder.draw_text_filter(self._random.choice(list(builder.text_values)))
        return self._build_query("disjunction", [f"({' OR '.join(operands)})", *builder.draw_filters()[:1]])

    def draw_late_events(self) -> Query:
        """Select the oldest event times, which in the freight data only late events have."""
        builder = self._builder
        end_us = np.quantile(builder.times_us, self._random.uniform(0.0001, 0.0003))
        scope = [f"{builder.time_column} < {format_timestamp(end_us)}"]
        return self._build_query("late_events", builder.draw_filters()[:1], scope=scope)

    def _draw_key_query(self, query_class: str, candidates: Sequence[str | int]) -> Query:
        builder = self._builder
        keys = self._random.sample(candidates, min(20, len(candidates)))
        scope = [*builder.draw_time_range(), builder.format_membership(builder.first_key, keys)]
        return self._build_query(query_class, builder.draw_filters(), scope=scope, group_by=[builder.first_key])

    def draw_rare_groups(self) -> Query:
        return self._draw_key_query("rare_groups", self._rare_keys)

    def draw_new_groups(self) -> Query:
        return self._draw_key_query("new_groups", self._new_keys)

    def draw_pair_groups(self) -> Query:
        builder = self._builder
        keys = list(dict.fromkeys(self._random.sample(builder.keys, 50)))
        scope = [*builder.draw_time_range(), builder.format_membership(builder.first_key, keys)]
        group_by = [builder.first_key, self._random.choice([builder.second_key] * 3 + [builder.time_bucket])]
        return self._build_query("pair_groups", builder.draw_filters(), scope=scope, group_by=group_by)

    def draw_last_seconds(self) -> Query:
        builder = self._builder
        scope = builder.format_time_range(builder.end_us - self._random.uniform(2, 60) * _SECOND_US, None)
        return self._build_query("last_seconds", builder.draw_filters()[:1], scope=scope)

    def draw_short_incident(self) -> Query:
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

    def draw_top_winners(self) -> Query:
        """Top-10 over a short time range selects the groups whose estimates err upward."""
        builder = self._builder
        length_us = (builder.end_us - builder.start_us) * self._random.uniform(0.003, 0.02)
        start_us = self._random.uniform(builder.start_us, builder.end_us - length_us)
        scope = builder.format_time_range(start_us, start_us + length_us)
        group_by = [self._random.choice([builder.first_key, builder.second_key])]
        return builder.build_query(
            "top_winners", scope, builder.draw_filters(), group_by, builder.draw_aggregates(), 10
        )
