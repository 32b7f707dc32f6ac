"""Rows expire on time, and stay expired, after the loss of the manifest or of the coordinator's last changes."""

import pytest

from draftmark.controller.publisher import Publisher
from draftmark.coordinator import copies
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.rpc import Empty
from tests.views.harness import TIMEOUT_S, run_scenario, wait_for_row_count, wait_until
from tests.views.test_lost_coordinator_data import rebuild_from_nodes
from tests.views.test_retention_limits import HOUR_US, advance_clocks
from tests.views.test_successors import open_sql_runner

COUNT_SQL = "SELECT COUNT(*) FROM events"


def test_rows_keep_their_age_and_an_earlier_as_of_is_refused_after_the_manifest_is_lost(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=30 * HOUR_US)
        for row_count in (100, 20, 3):
            await cluster.acquire_view(await cluster.insert_rows(schema, row_count))
            await advance_clocks(cluster, monkeypatch, 9)
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user = await gateway.authenticate_token("")

            async def count_rows(as_of=None):
                request = QueryRequest(COUNT_SQL, "exact", as_of=as_of, timeout_ms=60_000)
                result = await wait_until(lambda: gateway.execute_statement(request, user))
                return result.table[0][0].as_py(), result.watermark

            row_count, watermark = await count_rows()
            await advance_clocks(cluster, monkeypatch, 8)
            assert (row_count, (await count_rows())[0]) == (123, 23)
            await cluster.restart_nodes(deletes_models=True)
            assert (await count_rows())[0] == 23
            with pytest.raises(DraftmarkError, match="when retention dropped rows"):
                await count_rows(watermark)
            await wait_for_row_count(cluster.views, schema, 23)
            await advance_clocks(cluster, monkeypatch, 9)
            assert (await count_rows())[0] == 3

    async def ignore_offer(*_):
        return Empty()

    monkeypatch.setattr(Publisher, "_accept_manifest", ignore_offer)
    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize(("has_last_view", "expected"), [(True, (0, "complete")), (False, (1000, "stale"))])
def test_rebuild_from_an_old_copy_has_no_expired_row_in_a_complete_answer(
    tmp_path, monkeypatch, has_last_view, expected
):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=8 * HOUR_US)
        await cluster.views.acquire_current_view(TIMEOUT_S)
        address = cluster.context.topology.nodes["node-2"].address
        await cluster.context.rpc_client.call(address, copies.UPDATE_COPY, (b"", 0), TIMEOUT_S)
        await cluster.stop_nodes("node-2")
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        await advance_clocks(cluster, monkeypatch, 10)
        await wait_for_row_count(cluster.views, schema, 0)
        await cluster.stop_nodes("node-0", "node-1")
        for path in tmp_path.glob("node-[01]/coordinator-copy.sqlite*"):
            path.write_bytes(b"")
        for path in () if has_last_view else tmp_path.glob("node-[01]/view-record.json"):
            path.unlink()
        await rebuild_from_nodes(cluster, cluster.node_ids, accepts_data_loss=True)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        async with open_sql_runner(cluster) as run_sql:

            async def has_expected_answer():
                result = await run_sql(COUNT_SQL)
                answers.add(answer := (result.table[0][0].as_py(), result.status))
                return answer == expected

            await wait_until(has_expected_answer)
        assert (1000, "complete") not in answers

    answers = set()
    run_scenario(tmp_path, scenario)
