"""A keyed retry stores each row once, although its table has changed since the first attempt."""

import asyncio

import pyarrow as pa
import pytest

from draftmark.controller.table_updater import TableUpdater
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import service
from draftmark.gateway.shared_read import SharedReads
from tests.views.harness import run_scenario, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner


def test_retry_waits_for_a_truncation_in_progress_and_a_new_batch_does_not(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        rows = pa.table({"lane": ["a"] * 10, "cost": [1.0] * 10}).cast(schema.to_arrow())
        gateway = service.GatewayService((await cluster.start_gateway("host-c"))[0], SharedReads())
        async with gateway.serve(), open_sql_runner(cluster) as run_sql:
            user = await gateway.authenticate_token("")

            async def insert_rows(key):
                await wait_until(lambda: gateway.insert_rows(schema, rows, key, user))

            async def is_committed():
                return (await gateway.get_table(schema.name, user, None)).truncated_tick

            await insert_rows("first")
            with monkeypatch.context() as patch:
                patch.setattr(TableUpdater, "_start_row_change", lambda *_: None)
                patch.setattr(service, "_TRUNCATION_TIMEOUT_S", 0.2)
                truncation = asyncio.create_task(run_sql("TRUNCATE events"))
                await wait_until(is_committed)
                with pytest.raises(DraftmarkError) as caught:
                    await gateway.insert_rows(schema, rows, "first", user)
                await insert_rows("second")
                assert (caught.value.code, await count_exactly(run_sql)) == (ErrorCode.OVERLOADED, 20)
            await insert_rows("first")
            await truncation
            assert await count_exactly(run_sql) == 20

    run_scenario(tmp_path, scenario, node_count=1)
