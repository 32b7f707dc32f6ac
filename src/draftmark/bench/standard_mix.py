"""The analysts' query mixes. In class names, "lane" is a table's first group column and "carrier" its second."""

from collections.abc import Iterator, Sequence

from draftmark.bench.generator import MINUTE_US, SECOND_US
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder

_TOP_LANE_COUNT = 100


class StandardMix:
    def __init__(self, builder: QueryBuilder) -> None:
        self._builder = builder
        self._random = builder.random

    def _get_class_percentages(self) -> dict[str, int]:
        grouped = {"lane": 10, "top_lanes": 18, "carrier": 20, "other_column": 10, "hour": 20}
        return grouped | {"total": 8, "drill_down": 6, "incident": 3, "newest": 5}

    def _draw_filters(self, key: str | int | None, group_by: Sequence[str]) -> list[str]:
        return self._builder.draw_filters(key, group_by)

    def draw_queries(self) -> Iterator[BenchmarkQuery]:
        """Each run of 100 queries has the exact class shares, except for the classes that the table cannot have."""
        builder = self._builder
        prerequisites = {
            "incident": builder.profile.incidents,
            "other_column": builder.grouping_columns[2:],
            "hour": builder.time_column,
            "newest": builder.time_column,
        }
        percentages = self._get_class_percentages()
        class_names = [name for name in percentages if prerequisites.get(name, True) for _ in range(percentages[name])]
        while True:
            self._random.shuffle(class_names)
            yield from map(self._draw_query, class_names)

    def _draw_query(self, query_class: str) -> BenchmarkQuery:
        builder = self._builder
        if query_class == "incident":
            return self._draw_incident_query()
        scope, key, group_by = builder.draw_time_range(), None, [builder.first_key]
        if query_class == "top_lanes":
            aggregates = builder.draw_aggregates(("count", "sum"))
            filters = self._draw_filters(key, group_by)
            return builder.build_query(query_class, scope, filters, group_by, aggregates, _TOP_LANE_COUNT)
        if query_class == "drill_down":
            key = self._random.choice(builder.keys)
            scope.append(builder.format_membership(builder.first_key, [key]))
            group_by = self._random.choices(([], builder.time_bucket, [builder.second_key]), (2, 2, 1))[0]
        elif query_class == "hour":
            is_hour_of_day = self._random.random() < 0.2 and builder.has_time_of_day
            group_by = [f"extract(hour from {builder.time_column})"] if is_hour_of_day else builder.time_bucket
        elif query_class == "newest":
            scope = builder.format_time_range(
                builder.end_us - builder.draw_duration(5 * SECOND_US, 60 * MINUTE_US), None
            )
            group_by = self._random.choice([[], [builder.second_key]])
        elif query_class == "other_column":
            group_by = [self._random.choice(builder.grouping_columns[2:])]
        else:
            group_by = {"lane": [builder.first_key], "carrier": [builder.second_key], "total": []}[query_class]
        filters = self._draw_filters(key, group_by)
        return builder.build_query(query_class, scope, filters, group_by, builder.draw_aggregates())

    def _draw_incident_query(self) -> BenchmarkQuery:
        builder = self._builder
        incident = self._random.choice(builder.profile.incidents)
        keys = [self._random.choice(incident.keys)] if self._random.random() < 0.5 else list(incident.keys)
        duration_us = incident.end_us - incident.start_us
        start_us = incident.start_us + duration_us * self._random.uniform(-0.5, 0.3)
        end_us = incident.end_us + duration_us * self._random.uniform(-0.3, 0.5)
        scope = [*builder.format_time_range(start_us, end_us), builder.format_membership(builder.first_key, keys)]
        group_by = [builder.first_key] if len(keys) > 1 else []
        filters = self._draw_filters(keys[0], group_by)
        return builder.build_query("incident", scope, filters, group_by, builder.draw_aggregates())


class BasicMix(StandardMix):
    """The standard mix of version 0.2.0: two groupings, and up to three filters, none on a group column."""

    def _get_class_percentages(self) -> dict[str, int]:
        return {"lane": 10, "top_lanes": 20, "carrier": 25, "hour": 25, "total": 10, "drill_down": 7, "incident": 3}

    def _draw_filters(self, key: str | int | None, group_by: Sequence[str]) -> list[str]:
        builder = self._builder
        filter_count = self._random.choices((0, 1, 2, 3), (25, 40, 25, 10))[0]
        text_count = min(sum(self._random.random() < 0.25 for _ in range(filter_count)), len(builder.dimensions))
        measures = self._random.sample(builder.measures, min(filter_count - text_count, len(builder.measures)))
        filters = [builder.draw_range_filter(name, key) for name in measures]
        return [*filters, *map(builder.draw_dimension_filter, self._random.sample(builder.dimensions, text_count))]
