"""Single queries keep their coverage over redraws of the sample, with a tight budget and early stopping.

The table is fixed, and has kinds of structure that no grid resolves. Each query aims at one of them.
"""

import math
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.estimation.allocation import Effort
from draftmark.model.fitting.settings import FittingSettings
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    RangeCondition,
    TextCondition,
    TimeBucketKey,
    TimeFieldKey,
)
from tests.model.model_helpers import HOUR_US, START_US, compute_truth, draw_zipf, encode_text, infer_table, list_groups
from tests.model.model_sets import build_model_set

ROW_COUNT = 200_000
DRAW_COUNT = 100
CONFIDENCE = 0.95
SETTINGS = FittingSettings(pilot_row_count=20_000, file_share=0.12, grid_share=0.03)
EFFORTS = {
    "stopped": Effort(0.1, 30_000),  # Most cells stop early.
    "budgeted": Effort(0.02, 3000),  # Cells compete for rows.
    "priced": Effort(0.02, 30_000).reduce_budget(3000),  # That of a busy gateway.
    "unlimited": Effort(0, 1e9),
}


def create_table():
    random = np.random.default_rng(1)
    hours, lanes = np.sort(random.uniform(0, 72, ROW_COUNT)), draw_zipf(random, 12, ROW_COUNT)
    hours -= 12 * random.random(ROW_COUNT) * (random.random(ROW_COUNT) < 0.02)
    hours = np.where(lanes == 7, hours // 24 * 24 + 6.5, hours)  # One departure a day.
    weights = random.lognormal(3, 1, ROW_COUNT)
    distances = np.where(lanes == 2, 20 * weights, random.lognormal(6, 1, ROW_COUNT))  # Dependent in one lane.
    costs = 40 + 0.5 * weights + 200 * ((weights > 30.1) & (weights < 30.4)) + 10 * random.standard_t(1.5, ROW_COUNT)
    costs = np.where(
        random.random(ROW_COUNT) < 0.0006, 9999, costs * np.where(random.random(ROW_COUNT) < 0.002, -20, 1)
    )
    is_timeout, is_incident = random.random(ROW_COUNT) < 0.001, (hours > 30.2) & (hours < 30.5) & (lanes == 0)
    latencies = np.where(is_timeout, 5000, random.gamma(4, 6, ROW_COUNT) + 15 * is_incident)
    is_broken = random.random(ROW_COUNT) < 0.002  # These rows fail three filters that all others pass.
    columns = {
        "ts": pa.array(
            (START_US // (24 * HOUR_US) * 24 * HOUR_US + hours * HOUR_US).astype(np.int64), pa.timestamp("us")
        ),
        "lane": encode_text(lanes),
        "status": encode_text(draw_zipf(random, 4, ROW_COUNT)),
        "code": np.where(is_timeout, 504, 200),
        "weight": weights,
        "distance": distances,
        "cost": pa.array(costs.round(2), mask=random.random(ROW_COUNT) < 0.05),
        "latency": latencies,
        **{f"check_{index}": np.where(is_broken, -1, random.integers(0, 9, ROW_COUNT)) for index in range(3)},
    }
    return infer_table(columns, "lane")


def select_range(column, low=None, high=None):
    return RangeCondition(column, ((low, high),))


def select_hours(first, last):
    return select_range(
        "ts", *(START_US // (24 * HOUR_US) * 24 * HOUR_US + int(each * HOUR_US) for each in (first, last))
    )


def create_query(column, keys, *conditions):
    return Aggregation(
        And(conditions), keys, (Measure("count"), *(Measure(each, column) for each in ("count", "sum", "avg")))
    )


BY_LANE, BY_DAY = (ColumnKey("lane"),), (TimeBucketKey("ts", "day"),)
QUERIES = {
    "excluded_extremes": create_query("cost", BY_LANE, select_range("cost", 0.0, 1000.0)),
    "trimmed_tails": create_query("cost", (), select_range("cost", -500.0, 500.0)),
    "excluded_timeouts": create_query("latency", BY_DAY, select_range("code", None, 500)),
    "interaction": create_query("cost", BY_LANE, select_range("weight", 25.0), select_range("distance", None, 480.0)),
    "tariff_step": create_query("cost", (), select_range("weight", 30.0, 30.5)),
    "incident": create_query("latency", (), select_hours(30.2, 30.5), TextCondition("lane", "in", ("0",))),
    "timetable": create_query("weight", (TimeFieldKey("ts", "hour"),), TextCondition("lane", "in", ("7",))),
    "joint_failures": create_query("weight", (), *(select_range(f"check_{index}", 0) for index in range(3))),
    "cut_buckets": create_query(
        "cost", (ColumnKey("status"),), select_hours(10.3, 66.1), select_range("latency", 20.0)
    ),
    "newest_rows": create_query("distance", BY_LANE, select_hours(61.7, 80)),
    "time_only": create_query("cost", (), select_hours(3.33, 70.07)),
}


def compute_tail_probability(miss_count):
    """Return the probability of at least `miss_count` misses in a cell that has just the stated coverage."""
    counts = range(miss_count, DRAW_COUNT + 1)
    return sum(math.comb(DRAW_COUNT, k) * (1 - CONFIDENCE) ** k * CONFIDENCE ** (DRAW_COUNT - k) for k in counts)


@pytest.mark.parametrize("host_count", [3, 500])
@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_each_query_covers_over_redraws(state, host_count):
    schema, rows = create_table()
    truths = {name: compute_truth(schema, rows, query) for name, query in QUERIES.items()}
    miss_counts, read_row_counts = Counter(), Counter()
    for seed in range(DRAW_COUNT):
        model_set = build_model_set(schema, rows, state, seed, SETTINGS, host_count)
        for effort_name, effort in EFFORTS.items():
            for name, query in QUERIES.items():
                groups = list_groups(model_set.estimate_groups(query, CONFIDENCE, effort=effort))
                read_row_counts[effort_name] += model_set.diagnostics["read_rows"]
                for key, values in truths[name].items():
                    for index, (value, (_, low, high)) in enumerate(zip(values, groups[key], strict=True)):
                        tolerance = 1e-9 * abs(value)
                        miss_counts[effort_name, name, index, key] += not low - tolerance <= value <= high + tolerance
    assert max(read_row_counts["stopped"], read_row_counts["budgeted"]) < 0.8 * read_row_counts["unlimited"]
    for effort_name, name in {cell[:2] for cell in miss_counts}:
        own_counts = [count for cell, count in miss_counts.items() if cell[:2] == (effort_name, name)]
        assert np.mean(own_counts) <= (1 - CONFIDENCE) * DRAW_COUNT, (effort_name, name)
    worst_cell, worst_count = miss_counts.most_common(1)[0]
    assert compute_tail_probability(worst_count) > 0.05 / len(QUERIES), worst_cell
