"""On an idle gateway, auto returns a wide answer only if mode exact would be later. The clock is simulated."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import MIN_MODEL_TIMEOUT_S
from draftmark.gateway import refinement
from draftmark.gateway.queries import DEFAULT_TIMEOUT_S
from draftmark.gateway.refinement import Refiner
from draftmark.gateway.scan_planner import ModelQuery, ScanPlan
from draftmark.gateway.scanner import ScanJob
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Measure
from draftmark.sql.execution.precision import ErrorTarget

AGGREGATION = Aggregation(And(), (), (Measure("count"),))
WIDE, EXACT = GroupEstimates((), (), 1), GroupEstimates((), (), 1)


@pytest.fixture
def simulate_query(monkeypatch):
    """Return a function that refines a wide answer, and returns whether it became exact, its latency and the scans."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(refinement, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(refinement, "get_deadline", lambda: MIN_MODEL_TIMEOUT_S)
    monkeypatch.setattr(refinement, "replace_groups", lambda *arguments: WIDE)

    def simulate(model_s, scan_s, predicted_s, cost_s=0.1, key_scan_s=None, is_contended=False, is_default=True):
        whole_plan, scan_jobs = ScanPlan(AGGREGATION, cost_s, cost_s, predicted_s), []
        key_plan = key_scan_s and ScanPlan(AGGREGATION, 0.01, 0.01, key_scan_s, keys=["rare"])

        def plan_scan(query, estimates, indices, limits, may_omit_groups):
            return next((plan for plan in (whole_plan, key_plan) if plan and plan.is_within(limits)), None)

        async def execute_plan(scope, plan, job):
            scan_jobs.append(job)
            end_time = clock.now + (scan_s if plan is whole_plan else key_scan_s)
            clock.now = min(end_time, job.deadline)
            if end_time > job.deadline:
                raise TimeoutError
            return EXACT

        planner = Mock(statistics=AsyncMock(), plan_scan=plan_scan, execute_plan=execute_plan)
        planner.plan_whole_scan.return_value = whole_plan
        admission = SimpleNamespace(utilization=0.0, is_contended=lambda: is_contended, is_overloaded=lambda: False)
        selector = SimpleNamespace(find_imprecise_groups=lambda *arguments: (np.arange(1), np.arange(0)))
        scope = SimpleNamespace(schema=TableSchema("t", ()), shard_ids=range(6), row_count=10**7)
        clock.now, job = model_s, ScanJob(DEFAULT_TIMEOUT_S, is_background=False)
        arguments = (ModelQuery(AGGREGATION, None, scope), WIDE, selector, ErrorTarget(0.02), job, is_default)
        estimates, _ = asyncio.run(Refiner(planner, admission, Mock()).refine_groups(*arguments))
        return estimates is EXACT, clock.now, scan_jobs

    return simulate


@pytest.mark.parametrize("cost_s", [0.1, 5.0])  # Within the gateway's budget, and beyond it.
@pytest.mark.parametrize("prediction_error", [0.5, 1, 1.9])
@pytest.mark.parametrize("key_scan_s", [None, 0.02, 0.05])
def test_answer_is_never_both_wide_and_later_than_exact(simulate_query, cost_s, prediction_error, key_scan_s):
    durations_s = (0.005, 0.03, 0.06, 0.1, 0.12, 0.2, 0.28, 0.35, 0.6, 1.0)
    for model_s in durations_s:
        for scan_s in durations_s:
            is_exact, latency_s, _ = simulate_query(model_s, scan_s, prediction_error * scan_s, cost_s, key_scan_s)
            assert is_exact or latency_s < scan_s, (model_s, scan_s)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the decision relies on the predicted duration")
def test_answer_is_not_wide_and_later_than_exact_after_a_pessimistic_prediction(simulate_query):
    is_exact, latency_s, _ = simulate_query(model_s=0.12, scan_s=0.1, predicted_s=0.3)
    assert is_exact or latency_s < 0.1


def test_fast_model_keeps_its_wide_answer(simulate_query):
    assert simulate_query(model_s=0.04, scan_s=0.1, predicted_s=0.1) == (False, 0.04, [])


def test_scan_beyond_the_budget_has_low_priority(simulate_query):
    for cost_s, is_background in ((1.0, False), (5.0, True)):
        _, _, (job,) = simulate_query(model_s=0.1, scan_s=0.1, predicted_s=0.1, cost_s=cost_s)
        assert job.is_background == is_background


@pytest.mark.parametrize(("model_s", "max_latency_s"), [(0.01, DEFAULT_TIMEOUT_S), (0.1, 0.71), (4, 7)])
def test_stalled_scan_leaves_the_models_answer(simulate_query, model_s, max_latency_s):
    is_exact, latency_s, scan_jobs = simulate_query(model_s, scan_s=100, predicted_s=0.01)
    assert not is_exact and latency_s <= max_latency_s and len(scan_jobs) == 1


@pytest.mark.parametrize("options", [{"is_default": False}, {"is_contended": True}])
def test_explicit_timeout_and_contention_keep_the_timeout(simulate_query, options):
    assert simulate_query(model_s=0.2, scan_s=0.15, predicted_s=0.15, **options) == (False, 0.2, [])
    assert simulate_query(model_s=0.15, scan_s=0.2, predicted_s=0.1, **options)[1] <= DEFAULT_TIMEOUT_S
