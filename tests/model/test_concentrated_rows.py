"""Intervals cover if a few keys hold all the rows that pass a filter, or all the values of a measure."""

from functools import cache

import numpy as np
import pytest

from draftmark.model.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition, TextCondition
from tests.model.model_helpers import draw_zipf, encode_text, infer_table, list_misses, train_model

ROW_COUNT = 1_500_000


def train_table(columns, host_count):
    schema, rows = infer_table(columns, "lane", "carrier")
    return ModelSet(schema, [train_model(schema, rows, host_count)]), rows


@cache
def build_charter_table(host_count):
    """30 of 6,000 lanes, with 30 to 120 rows each, are charters."""
    random = np.random.default_rng(1)
    lanes = draw_zipf(random, 6000, ROW_COUNT)
    is_charter = (lanes >= 1500) & (lanes % 150 == 0)
    modes = np.where(is_charter & (random.random(ROW_COUNT) < 0.9), 3, random.integers(0, 3, ROW_COUNT))
    columns = {
        "lane": encode_text(lanes),
        "carrier": encode_text(draw_zipf(random, 40, ROW_COUNT)),
        "mode": encode_text(modes),
        "cost": np.where(is_charter, 60_000, 200) * random.lognormal(0, 0.3, ROW_COUNT),
        "weight": random.lognormal(4, 0.8, ROW_COUNT),
    }
    return train_table(columns, host_count)


@pytest.mark.parametrize("host_count", [1, 36])
@pytest.mark.parametrize(
    "predicate", [TextCondition("mode", "in", ("3",)), RangeCondition("cost", ((1e4, None),))], ids=["text", "range"]
)
def test_rare_lanes_that_hold_all_passing_rows_are_covered(predicate, host_count):
    aggregation = Aggregation(predicate, (ColumnKey("lane"),), (Measure("count", None), Measure("sum", "weight")))
    misses, cell_count = list_misses(*build_charter_table(host_count), aggregation)
    assert cell_count == 60 and len(misses) <= 0.05 * cell_count
