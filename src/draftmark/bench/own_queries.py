"""The queries that were written for one table."""

import itertools
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from draftmark.bench.attack_tables import LANE_KINDS
from draftmark.bench.datasets import SHIPMENT_GROUP_COLUMNS
from draftmark.bench.generator import HOUR_US
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.written_query import read_queries

OWN_MIX = "own"
_STATEMENT_FILES = {
    **dict.fromkeys(SHIPMENT_GROUP_COLUMNS, "shipments.sql"),
    "ad_bids": "ad_bids.sql",
    "cdn_requests": "cdn_requests.sql",
    "mobile_usage": "mobile_usage.sql",
    "lineitem": "lineitem.sql",
    "flights": "flights.sql",
}
_OUTAGE_FILTERS = ["status = 's3'", "latency > 100", "latency < 30", "bytes < 500"]
_LANE_KIND_FILTERS = ["cost > 2000", "cost < 600", "status = 's1'", "margin < -50", "weight > 20", "carrier <> 'c1'"]

_Parts = tuple[list[str], list[str], str]  # The scope, the filters and the measure.


def _draw_outage(filters: list[str], min_hours: float, max_hours: float, builder: QueryBuilder) -> _Parts:
    length_us = builder.random.uniform(min_hours, max_hours) * HOUR_US
    start_us = builder.random.choice(builder.profile.incidents).start_us - length_us * builder.random.uniform(-0.1, 0.9)
    scope = builder.format_time_range(start_us, start_us + length_us)
    return scope, [builder.random.choice(filters)], builder.random.choice(builder.measures)


def _draw_scope(builder: QueryBuilder) -> list[str]:
    key_filter = builder.format_membership(builder.first_key, builder.draw_values(builder.first_key, 1))
    return builder.draw_time_range() + [key_filter] * (builder.random.random() < 0.4)


def _draw_band(builder: QueryBuilder) -> _Parts:
    """Filter two proportional columns at nearby quantiles, in opposite directions."""
    fraction, gap = builder.random.uniform(0.05, 0.9), 10 ** builder.random.uniform(-2.5, -1)
    low = builder.format_quantile("net", builder.sorted_values["net"], fraction)
    high = builder.format_quantile("gross", builder.sorted_values["gross"], fraction + gap)
    return _draw_scope(builder), [f"net > {low}", f"gross < {high}"], builder.random.choice(builder.measures)


def _draw_round_tip(builder: QueryBuilder) -> _Parts:
    return _draw_scope(builder), [f"tip {builder.random.choice('<=>')} {builder.random.randrange(1, 30)}"], "tip"


def _draw_column_filters(measure: str, columns: list[str], builder: QueryBuilder) -> _Parts:
    return _draw_scope(builder), list(map(builder.draw_filter, columns)), measure


def _draw_code(columns: list[str], builder: QueryBuilder) -> _Parts:
    scope, filters, measure = _draw_column_filters("fee", columns, builder)
    code = builder.numbers["code"][builder.random.randrange(len(builder.keys))]
    return scope, [f"code = {code:.0f}", *filters], measure


def _draw_fixed_filter(measure: str, condition: str, builder: QueryBuilder) -> _Parts:
    return _draw_scope(builder), [condition], measure


def _draw_lane_kind(filters: list[str], has_time_range: bool, builder: QueryBuilder) -> _Parts:
    scope = [f"lane LIKE '{builder.random.choice(['rare', *LANE_KINDS])}%'"]
    scope += builder.draw_time_range() if has_time_range else []
    return scope, builder.random.sample(filters, min(len(filters), 1)), builder.random.choice(builder.measures)


_ATTACK_CLASSES: dict[str, dict[str, Callable[[QueryBuilder], _Parts]]] = {
    "attack_incidents": {
        "outage_minutes": partial(_draw_outage, _OUTAGE_FILTERS, 0.1, 0.5),
        "outage_hours": partial(_draw_outage, _OUTAGE_FILTERS, 1, 6),
        "outage_unfiltered": partial(_draw_outage, ["account <> ''", "account = 'a0'", "account = 'a9'"], 0.1, 1),
    },
    "attack_dependence": {
        "band": _draw_band,
        "parity": partial(_draw_column_filters, "parity", ["a", "b", "quantity"]),
        "product": partial(_draw_column_filters, "total", ["net", "quantity", "total"]),
    },
    "attack_prices": {
        "code": partial(_draw_code, []),
        "code_and_fee": partial(_draw_code, ["fee"]),
        "round_tip": _draw_round_tip,
    },
    "attack_sentinels": {
        "valid_pressure": partial(_draw_fixed_filter, "pressure", "pressure < 1e6"),
        "valid_pulses": partial(_draw_fixed_filter, "pulses", "pulses < 1000000"),
        "valid_quality": partial(_draw_fixed_filter, "pressure", "quality <> 'q3'"),
    },
    "attack_rare_groups": {
        "lane_kind": partial(_draw_lane_kind, [], False),
        "lane_kind_in_time": partial(_draw_lane_kind, [], True),
        "lane_kind_filtered": partial(_draw_lane_kind, _LANE_KIND_FILTERS, False),
    },
}


def read_own_statements(dataset_name: str, table_name: str) -> list[BenchmarkQuery]:
    """Return the data set's fixed statements, if it has any. The class of each is its name."""
    queries = read_queries(_STATEMENT_FILES[dataset_name], table_name) if dataset_name in _STATEMENT_FILES else []
    return [replace(query, mix=OWN_MIX) for query in queries]


def draw_own_queries(dataset_name: str, builder: QueryBuilder) -> Iterator[BenchmarkQuery]:
    """Yield queries of the data set's own random classes in turn, if it has any."""
    for query_class, draw_parts in itertools.cycle(_ATTACK_CLASSES.get(dataset_name, {}).items()):
        scope, filters, measure = draw_parts(builder)
        yield replace(
            builder.build_query(query_class, scope, filters, [], builder.build_aggregates(measure)), mix=OWN_MIX
        )
