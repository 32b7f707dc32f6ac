"""The real planner, refiner and auditor on a simulated table of 60 TB."""

import asyncio
from functools import cache
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from benchmarks.scans_at_scale import SHARD_COUNT, SimulatedTable, is_refined
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import ClusterSettings
from draftmark.gateway import audit_budget, auditor, shared_read
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.scan_costs import ScanLimits

pytestmark = pytest.mark.anyio
TOPOLOGY = SimpleNamespace(settings=ClusterSettings(), shards=range(SHARD_COUNT))


@pytest.fixture(autouse=True)
def accept_every_audit(monkeypatch):
    monkeypatch.setattr(audit_budget, "_PREFERRED_SHARD_COST_S", 60.0)


@cache
def get_table(placement):
    return SimulatedTable(940_000_000_000, placement)


async def answer_drill_down(table, condition="TRUE"):
    lane = table.generator.dictionaries["lane"][-1]
    return await table.answer_query(f"SELECT AVG(cost_usd) FROM shipments WHERE lane = '{lane}' AND {condition}")


def create_context(name, coordinator):
    return SimpleNamespace(process_name=name, coordinator=coordinator, topology=TOPOLOGY)


async def test_time_ranges_and_placement_lower_the_cost_of_a_drill_down():
    async def plan_scan(placement, condition):
        table = get_table(placement)
        return table.create_planner().plan_whole_scan((await answer_drill_down(table, condition)).query, ScanLimits())

    is_recent = "event_time >= '2027-01-07'"
    everywhere, history = await plan_scan("arrival", "TRUE"), await plan_scan("key", "TRUE")
    recent = await plan_scan("key", is_recent)
    assert everywhere.cost_s == pytest.approx(SHARD_COUNT * history.cost_s, rel=0.5) and everywhere.duration_s < 1
    assert recent.cost_s < history.cost_s / 2 and recent.duration_s < min(recent.cost_s / 2, 0.1)


@pytest.mark.parametrize("placement", ["key", "arrival"])
async def test_a_drill_down_is_refined_within_a_raised_timeout(placement):
    table = get_table(placement)
    assert await is_refined(table, await answer_drill_down(table), 10.0, False)


async def test_gateways_share_the_budget_of_costly_audits(monkeypatch):
    clock, coordinator = SimpleNamespace(time=lambda: now_s), MemoryCoordinator()
    monkeypatch.setattr(audit_budget, "time", clock)
    budgets = [audit_budget.SharedAuditBudget(create_context(name, coordinator)) for name in ("a", "b")]
    counts = [0, 0]
    for now_s in range(10_000):
        for index, budget in enumerate(budgets):
            is_stopped = index == 0 and now_s >= 5000
            counts[index] += not is_stopped and await budget.reserve_cost(1000.0)
    assert counts == [13, 12]  # One every 400 s, at 2.5 cores.


async def test_one_gateway_of_a_host_audits_until_its_lease_expires(monkeypatch):
    monkeypatch.setattr(auditor, "MIN_INTERVAL_S", 0)
    monkeypatch.setattr(auditor, "_SHARD_INTERVAL_S", 0)
    monkeypatch.setattr(auditor.Auditor, "_audit_answer", audit_answer := AsyncMock(return_value="audited"))
    table, lease, state = get_table("arrival"), shared_read.SharedLease(), SimpleNamespace(pid=1, now_s=100.0)
    monkeypatch.setattr(shared_read, "os", SimpleNamespace(getpid=lambda: state.pid))
    monkeypatch.setattr(shared_read, "time", SimpleNamespace(monotonic=lambda: state.now_s))
    answer = await table.answer_query("SELECT service, SUM(cost_usd) FROM shipments GROUP BY 1")
    instance = auditor.Auditor(
        create_context("a", MemoryCoordinator()), table.create_planner(), GatewayMetrics(), lease
    )
    task, audited_steps = asyncio.create_task(instance.run_audits()), []
    for step, (state.pid, state.now_s) in enumerate([(1, 100), (2, 104), (1, 104), (2, 108), (2, 110), (1, 111)]):
        audit_answer.reset_mock()
        for _ in range(20):
            instance.offer_answer(answer)
            await asyncio.sleep(0)
        audited_steps += [step] * audit_answer.called
    task.cancel()
    assert audited_steps == [0, 2, 4]


@pytest.mark.parametrize(
    ("max_shard_cost_s", "expected"), [(60.0, {"audited": 1, "no_budget": 2}), (1.0, {"too_costly": 3})]
)
async def test_skipped_audits_are_counted(monkeypatch, max_shard_cost_s, expected):
    monkeypatch.setattr(auditor, "MAX_SHARD_COST_S", max_shard_cost_s)
    monkeypatch.setattr(auditor, "MIN_INTERVAL_S", 0)
    monkeypatch.setattr(auditor, "_SHARD_INTERVAL_S", 0)
    monkeypatch.setattr(audit_budget.SharedAuditBudget, "record_cost", AsyncMock())  # Simulated scans take no time.
    table, metrics = get_table("arrival"), GatewayMetrics()
    answer = await table.answer_query("SELECT service, SUM(cost_usd) FROM shipments GROUP BY 1")
    instance = auditor.Auditor(create_context("a", MemoryCoordinator()), table.create_planner(), metrics)
    task, counts = asyncio.create_task(instance.run_audits()), {}
    while sum(counts.values()) < 3:
        instance.offer_answer(answer)
        await asyncio.sleep(0.01)
        samples = [sample for sample in metrics.audits.collect()[0].samples if sample.name.endswith("_total")]
        counts = {sample.labels["outcome"]: sample.value for sample in samples if sample.value}
    task.cancel()
    assert counts == expected
