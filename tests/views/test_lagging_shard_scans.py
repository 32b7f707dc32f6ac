"""A lagging shard can still stamp rows of any key before the published watermark."""

import pyarrow as pa

from draftmark.controller.deltas import DeltaCollector
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.scanner import ShardScanner
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from tests.views.harness import run_scenario, wait_until


def test_one_key_query_past_a_lagging_shard_scans_it_and_caches_no_routing_for_it(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def close_reachable_shard(collector, shard_id, *arguments):
            return None if shard_id == lagging_id else await close_shard(collector, shard_id, *arguments)

        async def record_shards(scanner, scope, aggregation, job, shard_ids, *arguments):
            scanned_ids[:] = sorted(shard_ids)
            return await aggregate_rows(scanner, scope, aggregation, job, set(shard_ids) - {lagging_id}, *arguments)

        close_shard, aggregate_rows, scanned_ids = DeltaCollector._close_shard, ShardScanner.aggregate_rows, []
        schema, sql = await cluster.create_table(), "SELECT COUNT(*) FROM events WHERE lane = 'a'"
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user = await gateway.authenticate_token("")
            rows = pa.table([pa.array(["a"]).dictionary_encode(), [1.0]], schema=schema.to_arrow())
            await wait_until(lambda: gateway.insert_rows(schema, rows, "key", user))
            (key_shard_id,) = await gateway._writer.find_shards(schema, ["a"])
            lagging_id = min(cluster.context.topology.shards.keys() - {key_shard_id})
            monkeypatch.setattr(DeltaCollector, "_close_shard", close_reachable_shard)
            monkeypatch.setattr(ShardScanner, "aggregate_rows", record_shards)
            answer = await gateway.execute_statement(QueryRequest(sql, "exact"), user)
            assert (answer.status, scanned_ids) == ("partial", [key_shard_id])
            history = gateway._writer._get_routing_maps(schema)._history
            loaded_tick = history._loaded_through_tick
            await gateway.execute_statement(QueryRequest(sql, "exact", as_of=answer.watermark), user)
            assert (scanned_ids, history._loaded_through_tick) == (sorted([key_shard_id, lagging_id]), loaded_tick)

    run_scenario(tmp_path, scenario)
