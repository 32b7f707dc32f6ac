"""NUMERIC values without width follow decimal arithmetic, among any number of groups and next to estimates."""

from functools import cache

import numpy as np
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.model_set import ModelSet
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_sets import sample_model

BRANCH_COUNT = 600
GAP = "(SUM(total) - SUM(base) - SUM(fuel))"
BRANCHES = "(SELECT branch, SUM(total) AS total, SUM(base) AS base, SUM(fuel) AS fuel FROM invoices GROUP BY 1) q"
OUTPUTS = [
    "SUM(total) <> SUM(base) + SUM(fuel)",
    "SUM(total - base - fuel) > 0",
    f"{GAP} IN (0, 10)",
    f"ceil({GAP}), floor({GAP} * 100), 1 / nullif({GAP}, 0)",
    "SUM(base) * 0.07 = SUM(fuel)",
    "SUM(fuel) / SUM(base) = 0.07, SUM(fuel) / SUM(base) * 100 > 7",
    "round(SUM(fuel) / 2, 2), (SUM(fuel) * 50)::bigint",
    "MAX(total) - MAX(base) >= MAX(fuel)",
    "SUM(SUM(total)) OVER w - SUM(SUM(base)) OVER w = SUM(SUM(fuel)) OVER w + 10",
]
LONG_OUTPUTS = [
    "SUM(total) * SUM(base) * SUM(fuel)",
    "SUM(total) + 100000000000000000 - 100000000000000000",
    "CASE WHEN COUNT(*) > 0 THEN 9999999999999999.99 ELSE SUM(total) END",
    "SUM(SUM(total) * 1.00000001) OVER w",
]


@cache
def build_table(has_estimates):
    """The last branch has sampled rows if `has_estimates`. The first invoice's total is too high by 10."""
    branches = np.append(np.arange(3000) % BRANCH_COUNT, np.full(2000, BRANCH_COUNT))
    dollars = np.random.default_rng(1).integers(1, 5000, len(branches))
    schema, rows = create_rows(
        "CREATE TABLE invoices (branch INT, base NUMERIC(12, 2), fuel NUMERIC(12, 2), total NUMERIC(12, 2), odd INT)"
        " WITH (group_columns = 'branch')",
        *(branches, 100 * dollars, 7 * dollars, 107 * dollars + 1000 * (np.arange(len(branches)) == 0)),
        dollars % 2 * (branches == BRANCH_COUNT),
    )
    models = [sample_model(schema, rows[:3000], 1.0), sample_model(schema, rows[3000:], 0.1 if has_estimates else 1.0)]
    return LocalTable(schema, rows, ModelSet(schema, models))


def list_known_rows(has_estimates, sql):
    """Return the answers of the models and of a scan, without the last group."""
    table, sql = build_table(has_estimates), sql.replace("FROM invoices", "FROM invoices WHERE odd = 0")
    return [answer(sql).table.to_pylist()[:-1] for answer in (table.answer_from_models, table.answer_from_rows)]


def select_outputs(outputs):
    return f"SELECT branch, {outputs} AS value FROM invoices GROUP BY 1 WINDOW w AS (ORDER BY branch) ORDER BY 1"


@pytest.mark.parametrize("has_estimates", [False, True])
@pytest.mark.parametrize(
    "sql",
    [
        *map(select_outputs, OUTPUTS),
        f"SELECT branch / 100, SUM(total) = SUM(base) + SUM(fuel) FROM {BRANCHES} GROUP BY 1 ORDER BY 1",
        f"SELECT branch / 100, COUNT(*) FILTER (WHERE total > base + fuel) FROM {BRANCHES} GROUP BY 1 ORDER BY 1",
    ],
)
def test_known_values_give_the_exact_result(has_estimates, sql):
    actual, expected = list_known_rows(has_estimates, sql)
    assert actual == expected


def test_having_lists_only_the_group_that_does_not_reconcile():
    result = build_table(False).answer_from_models(f"SELECT branch FROM invoices GROUP BY 1 HAVING {OUTPUTS[0]}")
    assert result.table["branch"].to_pylist() == [0] and result.max_relative_error == 0


@pytest.mark.parametrize("output", LONG_OUTPUTS)
def test_result_with_more_digits_than_a_float_is_exact_or_has_a_width(output):
    build_table(False).assert_exact_answer(select_outputs(output))
    for actual, expected in zip(*list_known_rows(True, select_outputs(output)), strict=True):
        assert actual["value_low"] <= expected["value"] <= actual["value_high"]


@pytest.mark.parametrize("output", ["SUM(fuel) % 0.07", f"{GAP} % 0.1"])
def test_remainder_is_exact_or_refused(output):
    build_table(False).assert_exact_answer(select_outputs(output))
    with pytest.raises(DraftmarkError) as error:
        list_known_rows(True, select_outputs(output))
    assert error.value.code is ErrorCode.NEEDS_EXACT
