"""Scans in many subscans, with payloads that the nodes retain, on a gateway whose thresholds are lowered."""

import numpy as np
import pytest
from msgspec.structs import replace

from draftmark.catalog.ticks import parse_watermark
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import scan_collectors, scanner
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.scan_costs import ScanExtent
from draftmark.node.scan_service import SCAN_SHARD
from draftmark.replication.client import ShardClient


@pytest.mark.anyio
@pytest.mark.parametrize(("has_replica_changes", "is_split"), [(False, False), (True, False), (False, True)])
async def test_subscans_cover_each_row_once(cluster, session, open_gateway, monkeypatch, has_replica_changes, is_split):
    monkeypatch.setattr(scanner, "_FIRST_SUBSCAN_ROW_COUNT", 1)
    monkeypatch.setattr(scanner, "_MAX_UNANNOUNCED_BYTES", 0)
    monkeypatch.setattr(scan_collectors, "_MAX_PENDING_BYTES", 0)
    call_replica, after_ticks = ShardClient.call_replica, set()
    node_ids, ticks = set(), []
    monkeypatch.setattr(ScanExtent, "list_split_ticks", lambda *arguments: [0, *ticks[:2], 2**62] * is_split)

    async def record_call(client, shard_id, method, request, timeout_s, hedge_after_s=None, node_id=None):
        if method is SCAN_SHARD:
            after_ticks.add(request.after_tick)
            node_ids.update([node_id] if node_id and request.shard_id == 0 else [])
        if has_replica_changes:
            node_id = next(node.node_id for node in cluster.nodes if node.node_id != node_id)
        return await call_replica(client, shard_id, method, request, timeout_s, hedge_after_s, node_id)

    monkeypatch.setattr(ShardClient, "call_replica", record_call)
    table = session.create_table("id BIGINT", "group_columns = 'id'")
    for ids in np.arange(3000).reshape(3, -1):
        session.run_query("SELECT 1", min_watermark=(watermark := session.insert_columns(table, id=ids)))
        ticks.append(parse_watermark(watermark))
    async with open_gateway() as gateway:
        user = await gateway.authenticate_token(cluster.token)
        totals, rows = [
            await gateway.execute_statement(QueryRequest(sql, "exact"), user)
            for sql in (f"SELECT SUM(id) AS s, median(id) AS m FROM {table}", f"SELECT id FROM {table} LIMIT 2990")
        ]
    assert (totals.table["s"][0].as_py(), totals.table["m"][0].as_py(), totals.rows_scanned) == (
        4_498_500,
        1499.5,
        3000,
    )
    assert len(rows.table["id"].unique()) == rows.table.num_rows == 2990
    assert len(after_ticks) >= 3
    assert not is_split or len(node_ids) > 1


@pytest.mark.anyio
async def test_exact_scan_waits_for_an_election_if_no_replica_has_its_tick(cluster, session, open_gateway, monkeypatch):
    call_replica, failed_shard_ids = ShardClient.call_replica, set()

    async def fail_first_call(client, shard_id, method, *arguments):
        if method is SCAN_SHARD and shard_id not in failed_shard_ids:
            failed_shard_ids.add(shard_id)
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the tick is not closed on this replica")
        return await call_replica(client, shard_id, method, *arguments)

    monkeypatch.setattr(ShardClient, "call_replica", fail_first_call)
    table = session.create_table("id BIGINT", "group_columns = 'id'")
    session.insert_columns(table, id=np.arange(100))
    async with open_gateway() as gateway:
        user = await gateway.authenticate_token(cluster.token)
        result = await gateway.execute_statement(QueryRequest(f"SELECT SUM(id) AS s FROM {table}", "exact"), user)
    assert failed_shard_ids and result.table["s"][0].as_py() == 4950


@pytest.mark.anyio
async def test_retained_payload_of_other_ticks_is_not_fetched(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(scanner, "_MAX_UNANNOUNCED_BYTES", 0)
    call_replica, ticks = ShardClient.call_replica, []

    async def lose_hedge_and_call(client, shard_id, method, request, timeout_s, hedge_after_s=None, node_id=None):
        if method is SCAN_SHARD and request.max_payload_bytes and request.after_tick < ticks[0]:
            shorter = replace(request, through_tick=ticks[0], max_payload_bytes=0)
            node_id = next(node.node_id for node in cluster.nodes if node.node_id != node_id)
            node_id = (await call_replica(client, shard_id, method, shorter, timeout_s, timeout_s, node_id)).node_id
        return await call_replica(client, shard_id, method, request, timeout_s, hedge_after_s, node_id)

    monkeypatch.setattr(ShardClient, "call_replica", lose_hedge_and_call)
    table = session.create_table("id BIGINT", "group_columns = 'id'")
    for ids in np.arange(200).reshape(2, -1):
        session.run_query("SELECT 1", min_watermark=(watermark := session.insert_columns(table, id=ids)))
        ticks.append(parse_watermark(watermark))
    async with open_gateway() as gateway:
        user = await gateway.authenticate_token(cluster.token)
        result = await gateway.execute_statement(QueryRequest(f"SELECT COUNT(*) AS n FROM {table}", "exact"), user)
    assert result.table["n"][0].as_py() == 200


@pytest.mark.anyio
@pytest.mark.parametrize("max_prefetch_count", [1, 2])
async def test_retained_payloads_are_fetched_concurrently_within_a_byte_limit(
    cluster, session, open_gateway, monkeypatch, max_prefetch_count
):
    monkeypatch.setattr(scanner, "_MAX_UNANNOUNCED_BYTES", 0)
    call_replica, fetching_ids, concurrent_counts = ShardClient.call_replica, set(), []

    async def record_fetch(client, shard_id, method, request, *arguments):
        if method is not SCAN_SHARD:
            return await call_replica(client, shard_id, method, request, *arguments)
        if request.max_payload_bytes:
            fetching_ids.add(request.scan_id)
            concurrent_counts.append(len(fetching_ids))
        response = await call_replica(client, shard_id, method, request, *arguments)
        fetching_ids.discard(request.scan_id)
        monkeypatch.setattr(scanner, "_MAX_PREFETCH_BYTES", max_prefetch_count * response.payload_bytes)
        return response

    monkeypatch.setattr(ShardClient, "call_replica", record_fetch)
    table, ticks = session.create_table("id BIGINT", "group_columns = 'id'"), []
    monkeypatch.setattr(ScanExtent, "list_split_ticks", lambda *arguments: ticks)
    for ids in np.arange(300).reshape(3, -1):
        session.run_query("SELECT 1", min_watermark=(watermark := session.insert_columns(table, id=ids)))
        ticks.append(parse_watermark(watermark))
    async with open_gateway() as gateway:
        user = await gateway.authenticate_token(cluster.token)
        result = await gateway.execute_statement(QueryRequest(f"SELECT SUM(id) AS s FROM {table}", "exact"), user)
    assert result.table["s"][0].as_py() == 44_850
    assert max(concurrent_counts) == max_prefetch_count
