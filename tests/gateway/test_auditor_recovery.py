"""The auditor widens a class only while that covers cells which would otherwise miss."""

import asyncio
import itertools

import pyarrow.compute as pc
import pytest

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.records import decode_record, encode_record, get_table_key
from draftmark.gateway import auditor
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.effort import FULL_EFFORT
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import GroupEstimates, Interval

ADMIN = User("draftmark", "admin")


class BiasedSums:
    """Gives each sum without groups a relative `bias`, and a relative `half_width` before widening."""

    def __init__(self, table_name):
        self.bias, self.half_width, self._table_name, self._counter = 0.0, 0.01, table_name, itertools.count()

    def add_bias(self, estimates, widening):
        factors = [1 + self.bias + sign * self.half_width * widening for sign in (0, -1, 1)]
        return GroupEstimates((), (Interval(*(pc.multiply(estimates.measures[0].estimate, f) for f in factors)),), 1)

    async def run_audits(self, gateway, query_class, condition, audit_count):
        """Query until `query_class` has had `audit_count` audits in all, and return its status."""
        while True:
            sql = f"SELECT SUM(cost) FROM {self._table_name} WHERE {condition}"
            # Distinct requests bypass the result cache.
            await gateway.execute_statement(QueryRequest(sql, "model", timeout_ms=60_000 + next(self._counter)), ADMIN)
            coverage = (await gateway.get_status())["tables"][self._table_name]["coverage"].get(query_class)
            if coverage and coverage["audit_count"] >= audit_count:
                return coverage


@pytest.fixture
def sums(shipments_table, monkeypatch):
    estimate_groups, sums = ModelSet.estimate_groups, BiasedSums(shipments_table)

    def estimate_with_bias(self, aggregation, confidence, widening=1.0, effort=FULL_EFFORT):
        estimates = estimate_groups(self, aggregation, confidence, widening, effort)
        is_biased = not aggregation.group_keys and aggregation.measures[0].function == "sum"
        return sums.add_bias(estimates, widening) if is_biased else estimates

    monkeypatch.setattr(ModelSet, "estimate_groups", estimate_with_bias)
    monkeypatch.setattr(auditor.Auditor, "_compute_idle_s", lambda *arguments: 0)
    return sums


def test_widening_lasts_as_long_as_its_cause(open_gateway, sums):
    async def run():
        async with open_gateway() as gateway:
            sums.bias = 0.012
            assert (await sums.run_audits(gateway, "total/1_filters", "cost > -1e9", 100))["widening"] == 1.5
            sums.bias = 0.0
            assert (await sums.run_audits(gateway, "total/1_filters", "cost > -1e9", 200))["widening"] == 1

    asyncio.run(run())


def test_miss_that_no_widening_covers_is_reported_but_widens_nothing(open_gateway, sums):
    async def run():
        async with open_gateway() as gateway:
            sums.bias, sums.half_width = 0.1, 0.0
            return await sums.run_audits(gateway, "drill_down_total/0_filters", "lane IS NOT NULL", 20)

    coverage = asyncio.run(run())
    assert (coverage["coverage"], coverage["widening"]) == (0, 1)


def test_factor_of_an_earlier_release_is_not_applied(open_gateway, sums, shipments_table):
    query_class = "drill_down_total/1_filters"

    async def run():
        async with open_gateway() as gateway:
            coordinator = gateway._context.coordinator
            table_id = decode_record(
                (await coordinator.read_entry(get_table_key(shipments_table))).value, TableSchema
            ).table_id
            writes = {f"widenings/{table_id}/{query_class}": encode_record(11.4)}
            await coordinator.commit_transaction({}, writes)
        async with open_gateway() as gateway:
            return await sums.run_audits(gateway, query_class, "lane IS NOT NULL AND cost > -1e9", 3)

    assert asyncio.run(run())["widening"] == 1
