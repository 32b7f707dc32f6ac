"""Query shapes on the events, whose literals are drawn for each query. Output `n` is a group's row count."""

import numpy as np

from benchmarks.repeated_queries.events import DAY_COUNT, EVENT_TYPES, SERVICES, START_TIME

_ON_TIME_RATE = "AVG(CASE WHEN delay_minutes <= 0 THEN 1.0 ELSE 0 END)"
# The group key, the aggregate and the filter of each shape.
SHAPES = {
    "pair": ("carrier", "AVG(weight_kg)", "event_type = '{event_type}'"),
    "pair_by_day": ("event_time::date", "SUM(weight_kg)", "carrier = '{carrier}' AND service = '{service}'"),
    "large_pair": ("lane", "SUM(weight_kg)", "service = '{service}'"),
    "rate": ("carrier", _ON_TIME_RATE, "event_type = 'delivered'"),
    "product": ("carrier", "SUM(weight_kg * weight_kg)", "service = '{service}'"),
    "comparison": ("carrier", "COUNT(*) FILTER (WHERE event_time <= promised_time)", "event_type = '{event_type}'"),
    "three_categories": ("carrier", "SUM(weight_kg)", "event_type = '{event_type}' AND service = '{service}'"),
    "range": ("carrier", "SUM(weight_kg)", "weight_kg > {weight}"),
    "range_and_category": ("carrier", "AVG(weight_kg)", "weight_kg > {weight} AND service = '{service}'"),
    "two_ranges": ("carrier", "SUM(cost_usd)", "weight_kg > {weight} AND delay_minutes < {delay}"),
}


def draw_query(shape, random):
    """Half of the time ranges start and end at midnight."""
    key, aggregate, condition = SHAPES[shape]
    condition = condition.format(
        event_type=random.choice(EVENT_TYPES),
        carrier=f"C{random.integers(10):02d}",
        service=random.choice(SERVICES),
        weight=random.integers(20, 400),
        delay=random.integers(-200, 100),
    )
    length_s, step_s = int(86400 * random.uniform(3, DAY_COUNT)), random.choice([1, 86400])
    start_s = random.integers(86400 * DAY_COUNT - length_s + 1)
    start, end = START_TIME + np.array([start_s, start_s + length_s]) // step_s * step_s
    condition += f" AND event_time >= '{start}' AND event_time < '{end}'"
    return f"SELECT {key} AS key, COUNT(*) AS n, {aggregate} AS value FROM events WHERE {condition} GROUP BY 1"
