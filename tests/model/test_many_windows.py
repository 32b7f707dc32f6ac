"""An error that every window repeats must not average out in the interval of their sum."""

import numpy as np

from draftmark.model.estimation.model_set import ModelSet
from tests.model.local_table import LocalTable
from tests.model.model_helpers import infer_table
from tests.model.model_sets import train_model

KEY_COUNT, WINDOW_COUNT, WINDOW_ROW_COUNT = 20_000, 25, 100_000


def test_small_keys_are_covered_over_many_windows():
    random, row_count = np.random.default_rng(1), WINDOW_COUNT * WINDOW_ROW_COUNT
    lanes = random.integers(0, KEY_COUNT, row_count)
    distances = random.normal(1000, 100, KEY_COUNT)[lanes] + random.normal(0, 10, row_count)
    schema, rows = infer_table({"lane": lanes, "distance": distances}, "lane")
    parts = [rows.slice(start, WINDOW_ROW_COUNT) for start in range(0, row_count, WINDOW_ROW_COUNT)]
    table = LocalTable.fit(
        schema, rows, lambda draw: ModelSet(schema, [train_model(schema, part, 500, 20_000, draw) for part in parts])
    )
    table.assert_miss_share("SELECT lane, SUM(distance), AVG(distance) FROM events GROUP BY 1")
