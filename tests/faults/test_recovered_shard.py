"""`recover-shard` from a copy that missed published ticks, while inserts wait for the shard."""

import asyncio
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.local_cluster import LocalCluster
from tests.gateway.session import Session

ROW_COUNT = 3000


def insert_batch(session, table, batch_id):
    body = "k,batch_id\n" + "".join(f"{key},{batch_id}\n" for key in range(ROW_COUNT))
    return retry_request(lambda: session.post_rows(table, body, Idempotency_Key=str(batch_id)))["watermark"]


def count_rows(session, table, mode, watermark):
    sql = f"SELECT batch_id, COUNT(*) FROM {table} GROUP BY batch_id"
    answer = retry_request(lambda: session.post_query(sql, mode=mode, min_watermark=watermark, timeout_ms=60_000))
    return {row[0]: row[1] for row in answer["rows"]}


def retry_request(send_request):
    deadline_s = time.monotonic() + 120
    while (body := send_request().json()).get("status") == "partial" or "error" in body:
        assert time.monotonic() < deadline_s and ("error" not in body or body["error"]["retryable"]), body
        time.sleep(0.1)
    return body


def test_models_hold_exactly_the_rows_of_recovered_shards(tmp_path):
    cluster = LocalCluster(tmp_path, None)
    asyncio.run(cluster.run_command("up", "--gateways=1"))
    cluster_file = cluster.read_cluster_file()
    try:
        with Session(cluster_file["gateways"][0]["http_url"], cluster_file["token"]) as session:
            table = session.create_table("k BIGINT, batch_id BIGINT", "group_columns = 'k, batch_id'")
            assert count_rows(session, table, "model", insert_batch(session, table, 0)) == {0: ROW_COUNT}
            asyncio.run(cluster.wait_until_healthy())
            asyncio.run(cluster.kill_processes(["node-2"]))
            assert count_rows(session, table, "model", insert_batch(session, table, 1))[1] == ROW_COUNT
            asyncio.run(cluster.kill_processes(["node-0", "node-1"]))
            for node_id in ("node-0", "node-1"):
                for name in ("shards", "wal"):  # The models of the lost batch remain.
                    shutil.rmtree(cluster.directory / node_id / name)
            asyncio.run(cluster.run_command("up", "--no-wait"))
            with ThreadPoolExecutor(6) as executor:
                watermarks = executor.map(lambda batch_id: insert_batch(session, table, batch_id), range(2, 8))
                for shard_id in "012":
                    arguments = (shard_id, "--from-node=node-2", "--accept-data-loss")
                    asyncio.run(cluster.run_command("recover-shard", *arguments))
                watermark = max(watermarks)
            expected = dict.fromkeys([0, *range(2, 8)], ROW_COUNT)
            for mode in ("exact", "model"):
                assert count_rows(session, table, mode, watermark) == expected
            retry_request(lambda: session.post_query(f"OPTIMIZE TABLE {table}", timeout_ms=60_000))
            assert count_rows(session, table, "model", watermark) == expected
    finally:
        asyncio.run(cluster.run_command("down"))
