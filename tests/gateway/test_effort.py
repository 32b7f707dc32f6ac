"""Under load, queries read fewer sampled rows."""

import asyncio
import math
from types import SimpleNamespace

import pytest
from prometheus_client import generate_latest

from draftmark.gateway import effort
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.effort import FULL_EFFORT, MAX_CONTENDED_BUDGET, MIN_SAMPLED_ROW_BUDGET, EffortController
from draftmark.model.estimation.model_set import ModelSet

ADMIN = User("draftmark", "admin")


def simulate_load(monkeypatch, query_rates, slowdown=1.0, is_contended=True, other_core_count=0.0):
    """Return the budget after each phase of 10 s. A query costs 1 ms, and 2 ns a sampled row. The host has 2 cores."""
    clock = SimpleNamespace(now_s=0.0, cpu_s=0.0)
    monkeypatch.setattr(effort, "time", SimpleNamespace(monotonic=lambda: clock.now_s, thread_time=lambda: clock.cpu_s))
    monkeypatch.setattr(
        effort,
        "read_host_times_s",
        lambda: (max((2 - other_core_count) * clock.now_s - clock.cpu_s, 0), 2 * clock.now_s),
    )
    controller, budgets = EffortController(), []
    for rate in query_rates:
        end_s = clock.now_s + 10
        while clock.now_s < end_s:
            cost_s = 1e-3 + 2e-9 * controller.limit_effort(FULL_EFFORT, is_contended, True).sampled_row_budget
            controller.record_inline_query(cost_s, slowdown * cost_s)
            clock.cpu_s += cost_s
            clock.now_s += max(1 / rate, slowdown * cost_s)
        budgets.append(controller.sampled_row_budget)
    return budgets


def test_budget_follows_the_load(monkeypatch):
    full = FULL_EFFORT.sampled_row_budget
    expected = [MAX_CONTENDED_BUDGET, 3e6, MIN_SAMPLED_ROW_BUDGET, MAX_CONTENDED_BUDGET]
    assert simulate_load(monkeypatch, [5, 100, 2000, 5]) == pytest.approx(expected, rel=0.05)
    assert simulate_load(monkeypatch, [50], slowdown=2) == pytest.approx([3e6], rel=0.05)
    assert simulate_load(monkeypatch, [2000], is_contended=False) == [full]


@pytest.mark.parametrize(("other_core_count", "expected"), [(0.9, 6.5e6), (1.2, 4.5e6), (2, 2.5e6)])
def test_budget_leaves_idle_cores_on_a_busy_host(monkeypatch, other_core_count, expected):
    budgets = simulate_load(monkeypatch, [50] * 4, other_core_count=other_core_count)
    assert budgets[-1] == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize(
    ("template", "options", "expected"),
    [
        ("SELECT SUM(cost) FROM {}", {}, [(0.02, 30_000, 10)]),
        ("SELECT SUM(cost) FROM {}", {"max_error": 0.0, "timeout_ms": 9000}, [(0, 2e7, math.inf)]),
        ("SELECT SUM(cost) / SUM(weight) FROM {}", {}, [(0.01, 30_000, 10)]),
        ("SELECT COUNT(*) FROM (SELECT lane FROM {} GROUP BY lane) q", {}, [(0.02, 30_000, math.inf)]),
        (
            "SELECT lane, SUM(cost) FROM {} GROUP BY lane",
            {"allow_wide": False},
            [(0.02, 30_000, 10), (0.02, 2e7, math.inf)],
        ),
    ],
)
def test_only_ordinary_queries_get_the_reduced_effort(
    open_gateway, shipments_table, monkeypatch, template, options, expected
):
    estimate_groups, efforts = ModelSet.estimate_groups, []

    def record_effort(model_set, aggregation, confidence, widening, effort):
        efforts.append((effort.max_error, effort.sampled_row_budget, effort.max_contender_count))
        return estimate_groups(model_set, aggregation, confidence, widening, effort)

    async def run():
        async with open_gateway() as gateway:
            monkeypatch.setattr(ModelSet, "estimate_groups", record_effort)
            monkeypatch.setattr(QueryAdmission, "is_contended", lambda _: True)
            monkeypatch.setattr(effort, "_INTERVAL_S", math.inf)
            monkeypatch.setattr("draftmark.gateway.queries.check_answer", lambda *_: None)
            gateway._engines.model_executor.effort_controller.sampled_row_budget = 30_000
            sql = template.format(f"{shipments_table} WHERE weight > 100")
            await gateway.execute_statement(QueryRequest(sql, "model", **options), ADMIN)
            return generate_latest(gateway.metrics.registry).decode()

    assert "draftmark_sampled_row_budget 30000.0" in asyncio.run(run())
    assert list(dict.fromkeys(efforts)) == expected
