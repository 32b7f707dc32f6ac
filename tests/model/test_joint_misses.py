"""A cell whose bounds rest on a test of many groups must keep the stated miss rate, although some group misses."""

from functools import cache

import numpy as np
import pytest

from tests.model.local_table import LocalTable, create_rows

LANE_COUNT, ROW_COUNT, SEED_COUNT = 1000, 800_000, 4
COUNTS = "(SELECT lane, COUNT(*) AS n FROM events WHERE x > 1 AND y < 0.5 GROUP BY 1) counts"
EXACT_FIRST = "CASE WHEN lane = 0 THEN 200 ELSE n END"


@cache
def build_lanes(seed):
    """Exactly 200 rows of each lane have x > 1 and y < 0.5."""
    order = np.random.default_rng(0).permutation(ROW_COUNT)
    rows = create_rows(
        "CREATE TABLE events (ts TIMESTAMP, lane INTEGER, x FLOAT8, y FLOAT8) "
        "WITH (time_column = 'ts', group_columns = 'lane')",
        np.arange(ROW_COUNT) * 10**6,
        order % LANE_COUNT,
        0.5 + order // LANE_COUNT % 2,
        0.25 + order // (2 * LANE_COUNT) % 2 / 2,
    )
    return LocalTable.build_in_state("settled", *rows, seed=seed)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (f"SELECT COUNT(*) FILTER (WHERE n > 200) AS v FROM {COUNTS}", 0),
        (f"SELECT SUM(CASE WHEN n <= 200 THEN 1 ELSE 0 END) AS v FROM {COUNTS}", LANE_COUNT),
        (f"SELECT SUM(CASE WHEN n > 200 THEN 1 ELSE 0 END) OVER () AS v FROM {COUNTS}", 0),
        (f"SELECT rank() OVER (ORDER BY {EXACT_FIRST} DESC) AS v FROM {COUNTS} ORDER BY lane LIMIT 1", 1),
    ],
)
def test_cell_over_many_groups_at_a_threshold_is_covered(sql, expected):
    rows = [build_lanes(seed).answer_from_models(sql).table.to_pylist()[0] for seed in range(SEED_COUNT)]
    assert sum(row["v_low"] <= expected <= row["v_high"] for row in rows) >= SEED_COUNT - 1
