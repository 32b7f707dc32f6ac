"""A gateway without spare CPU neither refines answers nor attracts forwarded queries."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from draftmark.gateway import effort, process_load, queries
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.process_load import LoadTable, ProcessLoad
from draftmark.gateway.refinement import Refiner


def test_only_queries_with_cpu_to_spare_are_refined(open_gateway, shipments_table, monkeypatch):
    refined_budgets = []

    async def run():
        async with open_gateway() as gateway:
            controller = gateway._engines.model_executor.effort_controller

            async def record_refinement(refiner, query, estimates, *arguments):
                refined_budgets.append(controller.sampled_row_budget)
                return estimates, False

            monkeypatch.setattr(Refiner, "refine_groups", record_refinement)
            monkeypatch.setattr(QueryAdmission, "is_contended", lambda _: True)
            monkeypatch.setattr(effort, "_INTERVAL_S", math.inf)
            monkeypatch.setattr(queries, "_MAX_EXACT_ROW_COUNT", 0)
            for factor in (1, 2):
                controller.sampled_row_budget = factor * effort.MAX_SCARCE_BUDGET
                sql = f"SELECT SUM(cost) FROM {shipments_table} WHERE weight > {100 + factor}"
                await gateway.execute_statement(QueryRequest(sql), User("draftmark", "admin"))

    asyncio.run(run())
    assert refined_budgets == [2 * effort.MAX_SCARCE_BUDGET]


def test_published_load_follows_the_event_loop(monkeypatch):
    clock = SimpleNamespace(cpu_s=0.0, monotonic=lambda: 0.0)
    clock.thread_time = clock.process_time = lambda: clock.cpu_s
    monkeypatch.setattr(process_load, "time", clock)
    load, published_loads = ProcessLoad(LoadTable(), 0), []
    for now_s, cpu_s in enumerate((0.0, 0.5, 1.5, 1.5)):
        clock.cpu_s = cpu_s
        load.sample_threads(now_s)
        published_loads.append(load.table.loads[0])
    assert published_loads == pytest.approx([0, 3, 6, 0])
