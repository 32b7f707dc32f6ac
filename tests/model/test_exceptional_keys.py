"""Keys whose own stored sums contradict the table's rates, or are too coarse for the answer."""

import numpy as np
import pyarrow as pa

from draftmark.bench.accuracy import score_models
from draftmark.bench.datasets import create_generator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.truth import compute_truths
from draftmark.bench.written_query import parse_query
from tests.model.awkward_tables import convert_hours, format_hours
from tests.model.event_tables import build_events
from tests.model.model_helpers import encode_text
from tests.model.redraws import FIRST_DRAW, MISS_RATE, assert_mean_at_most

ROW_COUNT = 1_000_000


def create_table(random, lanes, **columns):
    times = convert_hours(np.sort(random.uniform(0, 240, ROW_COUNT)))
    return build_events("settled", {"ts": times, "lane": lanes} | columns, ["lane"])


def test_count_of_rare_nulls_under_a_second_filter():
    random = np.random.default_rng(1)
    lanes = random.integers(0, 10, ROW_COUNT)
    columns = {
        f"x{index}": pa.array(random.lognormal(2 + lanes % 3, 0.8), mask=random.random(ROW_COUNT) < share)
        for index, share in enumerate((0.004, 0.007, 0.01, 0.02))
    }
    statuses = encode_text(random.choice(3, ROW_COUNT, p=[0.6, 0.35, 0.05]))
    table = create_table(random, lanes, status=statuses, **columns)
    table.assert_coverage(
        *(f"SELECT COUNT(*), lane FROM events WHERE {name} IS NULL AND status = '0' GROUP BY 2" for name in columns)
    )


def test_few_rare_keys_have_all_passing_rows():
    random = np.random.default_rng(1)
    lanes = (9000 * random.random(ROW_COUNT) ** 3).astype(np.int64)
    costs = np.where((lanes >= 3000) & (lanes % 200 == 0), 3000, 200) * random.lognormal(0, 0.3, ROW_COUNT)
    table = create_table(random, lanes, cost=costs, weight=random.random(ROW_COUNT))
    for aggregate in ("COUNT(*)", "SUM(cost)", "SUM(weight)"):
        table.assert_coverage(f"SELECT {aggregate}, lane FROM events WHERE cost > 1000 GROUP BY 2")


def test_measure_that_is_constant_in_each_key_under_a_rare_filter():
    """Rare long lanes have the largest refunds, so the table's mean distance changes steeply within the first bin."""
    random = np.random.default_rng(1)
    lanes = (1000 * random.random(ROW_COUNT) ** 4).astype(np.int64)
    distances = random.lognormal(6, 0.5, 1000)[lanes] * np.where((lanes > 100) & (lanes % 5 == 0), 20, 1)
    signs = np.where(random.random(ROW_COUNT) < 0.004, -1, 1)
    columns = {f"x{index}": random.random(ROW_COUNT) for index in range(8)}
    revenues = signs * distances * random.lognormal(0, 1, ROW_COUNT)
    table = create_table(random, lanes, distance=distances, revenue=revenues, **columns)
    table.assert_coverage("SELECT AVG(distance), lane FROM events WHERE revenue < 0 AND lane < 30 GROUP BY 2")


def assert_coverage(generator, host_count, statements):
    name = generator.schema.name
    queries = [parse_query("case", name, sql.replace("events", name)) for sql in statements]
    truths = list(compute_truths(generator, queries, 1))

    def measure_draw(draw):
        model_set = build_models(generator, ModelState("settled", host_count, FIRST_DRAW + draw), 1).open_model_set()
        return 1 - score_models(generator.schema, model_set, queries, truths).cells["is_covered"].to_numpy().mean()

    assert_mean_at_most(MISS_RATE, measure_draw)


def test_hours_of_one_key_around_its_incident():
    sql = """SELECT date_trunc('hour', event_time), AVG(delay_minutes) FROM events
        WHERE carrier = 'C03' AND event_time >= '2026-12-10' AND event_time < '2026-12-11' GROUP BY 1"""
    assert_coverage(create_generator("shipments_4", 4177, 2_500_000, "key"), 1, [sql])


def test_daily_cycle_within_the_finest_time_bins():
    statements = [f"SELECT AVG(delay) AS mean FROM events WHERE {format_hours(240 * index, 84)}" for index in range(30)]
    assert_coverage(create_generator("attack_year", 1, ROW_COUNT, "key"), 64, statements)
