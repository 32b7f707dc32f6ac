"""The top values of an identifier, which the sample selects among values that the models cannot list."""

from contextlib import suppress

import numpy as np
import pytest

from draftmark.errors import DraftmarkError
from tests.model.local_table import LocalTable
from tests.model.model_helpers import draw_zipf, infer_table
from tests.model.test_certain_claims import assert_needs_exact

ROW_COUNT, DRAW_COUNT = 200_000, 12
SQL = "SELECT user_id, COUNT(*) AS n FROM events WHERE x < 0.5 GROUP BY 1"


@pytest.mark.parametrize("leader_count", [3, 20, 60, 400])
def test_top_identifier_among_equal_leaders_is_covered_or_refused(leader_count):
    random = np.random.default_rng(0)
    is_leader = random.random(ROW_COUNT) < 0.4
    user_ids = np.where(
        is_leader, random.integers(0, leader_count, ROW_COUNT) * 997, random.integers(0, 10**6, ROW_COUNT)
    )
    schema, rows = infer_table({"user_id": user_ids, "x": random.random(ROW_COUNT)})
    expected, coverage = np.bincount(user_ids[rows["x"].to_numpy() < 0.5]), []
    for seed in range(DRAW_COUNT):
        table = LocalTable.build_in_state("settled", schema, rows, seed=seed)
        with suppress(DraftmarkError):
            (row,) = table.answer_from_models(f"{SQL} ORDER BY 2 DESC LIMIT 1").table.to_pylist()
            coverage.append(row["n_low"] <= expected[row["user_id"]] <= row["n_high"])
    assert coverage.count(False) <= 1 and (leader_count > 20 or len(coverage) == DRAW_COUNT)


def test_top_identifiers_report_a_leader_that_the_sample_omits():
    """A small divisor makes customer 100,001 the second largest, and raises the probability of none of its rows."""
    sql = "SELECT customer, SUM(amount / divisor) AS v FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 5"
    omission_count = 0
    for seed in range(8):
        random = np.random.default_rng(seed)
        customers = random.permutation(200_000)[10 * draw_zipf(random, 20_000, 400_000)]
        amounts, divisors, indices = random.lognormal(5.5, 0.7, 400_000), np.ones(400_000), random.choice(400_000, 576)
        customers[indices], amounts[indices], divisors[indices] = 100_001, 250, 0.05
        schema, rows = infer_table({"customer": customers, "amount": amounts, "divisor": divisors})
        table = LocalTable.build_in_state("settled", schema, rows)
        assert 100_001 in table.answer_from_rows(sql).table["customer"].to_pylist()
        if 100_001 not in (result := table.answer_from_models(sql)).table["customer"].to_pylist():
            assert result.max_relative_error > 0.2
            assert_needs_exact(table, f"SELECT SUM(v) FROM ({sql}) q")
            omission_count += 1
    assert omission_count
