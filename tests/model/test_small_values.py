"""Filters that select the small values of a column that spans many orders of magnitude."""

import numpy as np
import pytest

from tests.model.awkward_tables import convert_hours
from tests.model.event_tables import build_events
from tests.model.model_helpers import encode_text

ROW_COUNT = 1_000_000


@pytest.mark.parametrize("max_weight", [1.5e4, 1e12])
def test_sums_of_the_smallest_values(max_weight):
    random = np.random.default_rng(1)
    kinds = random.choice(3, ROW_COUNT, p=[0.6, 0.3, 0.1])
    columns = {
        "ts": convert_hours(np.sort(random.uniform(0, 240, ROW_COUNT))),
        "carrier": random.integers(0, 10, ROW_COUNT),
        "kind": encode_text(kinds),
        "weight": np.geomspace(3, max_weight, 3)[kinds] * random.lognormal(0, np.array([0.9, 0.8, 0.25])[kinds]),
    }
    table = build_events("settled", columns, ["carrier"])
    for condition in ("weight < 0.5", "weight < 1", "weight < 5", "kind = '0'"):
        table.assert_coverage(
            *(
                f"SELECT {function}(weight), {key} FROM events WHERE {condition} GROUP BY 2"
                for function in ("SUM", "AVG")
                for key in ("carrier", "date_trunc('day', ts)")
            )
        )
