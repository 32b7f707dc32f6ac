"""Filtered sums of measures that are 0 except in rare rows, by keys that have no sums in their bins."""

from functools import cache

import numpy as np
import pytest

from tests.model.awkward_tables import convert_hours, format_hours
from tests.model.local_table import LocalTable
from tests.model.model_helpers import draw_zipf, encode_text, infer_table

ROW_COUNT = 600_000


@cache
def train_table():
    random = np.random.default_rng(2)
    lanes = draw_zipf(random, 1000, ROW_COUNT)
    statuses = random.choice(7, ROW_COUNT, p=[0.6, 0.25, 0.128, 0.002, 0.017, 0.0025, 0.0005])
    weights, claims = random.lognormal(3, 1, ROW_COUNT), (statuses >= 5) * random.lognormal(5 + lanes % 3, 1.1)
    surcharges = (weights > 200) * random.lognormal(3, 1, ROW_COUNT)
    columns = {
        "ts": convert_hours(np.sort(random.uniform(0, 240, ROW_COUNT))),
        "lane": encode_text(lanes),
        "status": encode_text(statuses),
        "weight": weights,
        "surcharge": surcharges,
        "discount": -surcharges * random.uniform(0.5, 1, ROW_COUNT) * (weights < 1000),
        "adjustment": claims * random.choice([-1, 1], ROW_COUNT),
    }
    for index in range(8):
        columns[f"x{index}"] = random.normal(lanes % (index + 2) + columns.get(f"x{index - 1}", 0))
    schema, rows = infer_table(columns, "lane")
    return LocalTable.train(schema, rows, 1)


@pytest.mark.parametrize(
    ("measure", "condition"),
    [
        ("SUM(surcharge)", "weight NOT BETWEEN 30 AND 100"),
        ("AVG(surcharge)", "weight NOT BETWEEN 30 AND 100"),
        ("SUM(surcharge)", f"weight NOT BETWEEN 30 AND 100 AND {format_hours(0, 150)}"),
        ("SUM(surcharge)", "weight NOT BETWEEN 30 AND 100 AND x0 > 0"),
        ("SUM(discount)", "weight NOT BETWEEN 30 AND 100"),
        ("SUM(adjustment)", "status = '5'"),
    ],
)
def test_filter_that_passes_the_nonzero_rows_is_covered(measure, condition):
    train_table().assert_miss_share(f"SELECT lane, {measure} FROM events WHERE {condition} GROUP BY 1", max_share=0.01)
