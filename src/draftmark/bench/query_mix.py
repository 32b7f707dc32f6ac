"""The query mixes. In class names, "lane" is a data set's first group column and "carrier" its second."""

from collections.abc import Callable

from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Query
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.stress_mix import draw_stress_queries

_CLASS_PERCENTAGES = {
    "lane": 10,
    "top_lanes": 20,
    "carrier": 25,
    "hour": 25,
    "total": 10,
    "drill_down": 7,
    "incident": 3,
}
_TOP_LANE_COUNT = 100


def draw_standard_queries(builder: QueryBuilder, query_count: int) -> list[Query]:
    """Return the analysts' mix. Each run of 100 queries has the exact class shares."""
    class_names = [name for name, percentage in _CLASS_PERCENTAGES.items() for _ in range(percentage)]
    queries: list[Query] = []
    while len(queries) < query_count:
        builder.random.shuffle(class_names)
        queries += [_draw_query(builder, name) for name in class_names[: query_count - len(queries)]]
    return queries


def _draw_query(builder: QueryBuilder, query_class: str) -> Query:
    if query_class == "incident":
        return _draw_incident_query(builder)
    scope = builder.draw_time_range()
    if query_class == "top_lanes":
        aggregates = builder.draw_aggregates(("count", "sum"))
        return builder.build_query(
            query_class, scope, builder.draw_filters(), [builder.first_key], aggregates, _TOP_LANE_COUNT
        )
    key = None
    if query_class == "drill_down":
        key = builder.random.choice(builder.keys)
        scope.append(builder.format_membership(builder.first_key, [key]))
        group_by = builder.random.choices(([], [builder.time_bucket], [builder.second_key]), (2, 2, 1))[0]
    elif query_class == "hour":
        is_hour_of_day = builder.random.random() < 0.2
        group_by = [f"extract(hour from {builder.time_column})" if is_hour_of_day else builder.time_bucket]
    else:
        group_by = {"lane": [builder.first_key], "carrier": [builder.second_key], "total": []}[query_class]
    return builder.build_query(query_class, scope, builder.draw_filters(key), group_by, builder.draw_aggregates())


def _draw_incident_query(builder: QueryBuilder) -> Query:
    incident = builder.random.choice(builder.profile.incidents)
    keys = [builder.random.choice(incident.keys)] if builder.random.random() < 0.5 else list(incident.keys)
    duration_us = incident.end_us - incident.start_us
    start_us = incident.start_us + duration_us * builder.random.uniform(-0.5, 0.3)
    end_us = incident.end_us + duration_us * builder.random.uniform(-0.3, 0.5)
    scope = [*builder.format_time_range(start_us, end_us), builder.format_membership(builder.first_key, keys)]
    group_by = [builder.first_key] if len(keys) > 1 else []
    return builder.build_query("incident", scope, builder.draw_filters(keys[0]), group_by, builder.draw_aggregates())


QUERY_MIXES: dict[str, Callable[[QueryBuilder, int], list[Query]]] = {
    "standard": draw_standard_queries,
    "stress": draw_stress_queries,
}


def generate_queries(generator: RowGenerator, mix: str, query_count: int, seed: int) -> list[Query]:
    return QUERY_MIXES[mix](QueryBuilder(generator, seed), query_count)
