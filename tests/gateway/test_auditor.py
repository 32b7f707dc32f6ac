import asyncio
import itertools

import pyarrow.compute as pc
from prometheus_client import generate_latest

from draftmark.gateway import auditor
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.effort import FULL_EFFORT
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import GroupEstimates, Interval

ADMIN = User("draftmark", "admin")
BROKEN_CLASS, HONEST_CLASS = "total/0_filters", "by_lane/0_filters"


def test_auditor_widens_a_broken_class_until_it_covers(open_gateway, shipments_table, other_session, monkeypatch):
    estimate_groups = ModelSet.estimate_groups

    def estimate_with_bias(self, aggregation, confidence, widening=1.0, effort=FULL_EFFORT):
        """Make sums without groups 2% too high, with a half-width of 1% before widening."""
        estimates = estimate_groups(self, aggregation, confidence, widening, effort)
        if aggregation.group_keys or aggregation.measures[0].function != "sum":
            return estimates
        factors = (1.02, 1.02 - 0.01 * widening, 1.02 + 0.01 * widening)
        return GroupEstimates((), (Interval(*(pc.multiply(estimates.measures[0].estimate, f) for f in factors)),), 1)

    monkeypatch.setattr(ModelSet, "estimate_groups", estimate_with_bias)
    monkeypatch.setattr(auditor.Auditor, "_compute_idle_s", lambda *arguments: 0)
    counter = itertools.count()

    async def run():
        async with open_gateway() as gateway:

            async def query_until_audited(sql, query_class, audit_count):
                while True:
                    # Distinct requests bypass the result cache.
                    request = QueryRequest(sql, "model", timeout_ms=60_000 + next(counter))
                    result = await gateway.execute_statement(request, ADMIN)
                    coverage = (await gateway.get_status())["tables"][shipments_table]["coverage"].get(query_class)
                    if coverage and coverage["audit_count"] >= audit_count:
                        return result, coverage

            sql = f"SELECT lane, COUNT(*) FROM {shipments_table} GROUP BY lane"
            _, coverage = await query_until_audited(sql, HONEST_CLASS, 10)
            assert (coverage["coverage"], coverage["widening"]) == (1, 1)

            sql = f"SELECT SUM(cost) FROM {shipments_table}"
            result, coverage = await query_until_audited(sql, BROKEN_CLASS, 30)
            assert coverage["widening"] == 2.25 and 0 < coverage["coverage"] < 0.7
            exact = await gateway.execute_statement(QueryRequest(sql, "exact"), ADMIN)
            assert result.table[1][0].as_py() <= exact.table[0][0].as_py() <= result.table[2][0].as_py()
            await gateway.update_metrics()
            return generate_latest(gateway.metrics.registry).decode()

    metrics = asyncio.run(run())
    assert f'draftmark_audit_widening{{query_class="{BROKEN_CLASS}",table="{shipments_table}"}} 2.25' in metrics
    other_coverage = other_session.get("/v1/status").json()["tables"][shipments_table]["coverage"]
    assert other_coverage[BROKEN_CLASS]["widening"] == 2.25
