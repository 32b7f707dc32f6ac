import asyncio

from draftmark.gateway import warmup
from draftmark.gateway.api import QueryRequest, User
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import ColumnKey


def test_gateway_starts_although_its_warm_up_queries_fail(open_gateway, shipments_table, monkeypatch):
    attempts = []

    def fail_query(model_set, aggregation, confidence):
        attempts.append((model_set.schema.name, aggregation.group_keys))
        raise RuntimeError("injected")

    monkeypatch.setattr(ModelSet, "estimate_groups", fail_query)
    monkeypatch.setattr(warmup, "MAX_WARMUP_DURATION_S", 600)

    async def run():
        async with open_gateway() as gateway:
            monkeypatch.undo()
            request = QueryRequest(f"SELECT COUNT(*) FROM {shipments_table}", "model")
            return await gateway.execute_statement(request, User("draftmark", "admin"))

    assert asyncio.run(run()).table[0][0].as_py() == 600_000
    assert [keys for name, keys in attempts if name == shipments_table] == [(), (ColumnKey("lane"),)]
