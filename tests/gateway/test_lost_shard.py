"""Answers while every replica of a shard is stopped. It takes its own cluster, and the 20 s before `partial`."""

import os
import signal
import time

from draftmark.cluster import restart_node, start_cluster, stop_cluster
from tests.gateway.session import Session

ROW_COUNT = 1000


def test_lost_shard_is_never_silently_omitted(tmp_path):
    cluster = start_cluster(tmp_path, node_count=5, gateway_count=1)
    try:
        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            table = session.create_table("k BIGINT", "group_columns = 'k'")
            sql = f"SELECT COUNT(*) FROM {table}"
            session.run_query(sql, min_watermark=session.insert_columns(table, k=range(ROW_COUNT)))
        for node in cluster.nodes[:3]:
            os.kill(node.pid, signal.SIGKILL)
        os.kill(cluster.gateways[0].pid, signal.SIGKILL)
        restart_node(tmp_path, cluster.gateways[0].gateway_id)

        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            while (answer := session.run_query(sql, mode="model"))["status"] != "partial":
                assert answer["rows"][0][0] == ROW_COUNT
                time.sleep(0.5)
            assert answer["lagging_shards"]
            error = session.post_query(sql, mode="exact").json()["error"]  # It must not count fewer rows than before.
            assert error["retryable"] and "lagging_shards" in error["message"]
            omitted_shards = dict.fromkeys(answer["lagging_shards"])
            exact = session.run_query(sql, mode="exact", as_of=answer["watermark"], lagging_shards=omitted_shards)
            assert exact["status"] == "partial" and exact["lagging_shards"] == omitted_shards
            assert exact["rows"][0][0] < ROW_COUNT
            response = session.post_query(sql, mode="exact", as_of=exact["watermark"], timeout_ms=3000)
            assert response.json()["error"]["retryable"]
    finally:
        stop_cluster(tmp_path)
