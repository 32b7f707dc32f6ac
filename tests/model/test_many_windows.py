"""An error that every window repeats must not average out in the interval of their sum."""

import numpy as np
import pytest

from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training import sizing
from draftmark.model.training.window_training import train_window
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from tests.model.model_helpers import infer_table, list_misses

KEY_COUNT, WINDOW_COUNT, WINDOW_ROW_COUNT = 20_000, 25, 100_000


@pytest.fixture
def many_host_limits(monkeypatch):
    """Small keys get no exact totals, and few sampled rows."""
    monkeypatch.setattr(sizing, "MAX_PRECISE_HOST_COUNT", 0)
    monkeypatch.setattr(sizing, "_MIN_SAMPLE_SIZE", 300)


def test_keys_without_totals_are_covered_over_many_windows(many_host_limits):
    random, row_count = np.random.default_rng(1), WINDOW_COUNT * WINDOW_ROW_COUNT
    lanes = random.integers(0, KEY_COUNT, row_count)
    distances = random.normal(1000, 100, KEY_COUNT)[lanes] + random.normal(0, 10, row_count)
    schema, rows = infer_table({"lane": lanes, "distance": distances}, "lane")
    starts = range(0, row_count, WINDOW_ROW_COUNT)
    models = [open_model(train_window(schema, [[rows.slice(start, WINDOW_ROW_COUNT)]], 20_000)) for start in starts]
    aggregation = Aggregation(And(), (ColumnKey("lane"),), (Measure("sum", "distance"), Measure("avg", "distance")))
    misses, cell_count = list_misses(ModelSet(schema, models), rows, aggregation)
    assert len(misses) / cell_count < 0.05
