"""Retries through the HTTP interface of a real cluster."""

import io
import json
from concurrent.futures import ThreadPoolExecutor

import httpx
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

import draftmark
from tests.store.helpers import generate_rows


def encode_bodies(rows: pa.Table) -> list[tuple[str, bytes]]:
    arrow, parquet, csv = io.BytesIO(), io.BytesIO(), io.BytesIO()
    with pa.ipc.new_stream(arrow, rows.schema) as writer:
        writer.write_table(rows, max_chunksize=700)
    pyarrow.parquet.write_table(rows.select(rows.column_names[::-1]), parquet, row_group_size=1100)
    pyarrow.csv.write_csv(rows, csv)
    ndjson = "\n".join(json.dumps(row, default=str) for row in rows.to_pylist())
    return [
        ("application/vnd.apache.arrow.stream", arrow.getvalue()),
        ("application/vnd.apache.parquet", parquet.getvalue()),
        ("text/csv", csv.getvalue()),
        ("application/x-ndjson", ndjson.encode()),
    ]


@pytest.mark.parametrize("placement", ["key", "arrival"])
def test_one_key_in_every_format_through_every_gateway_stores_the_rows_once(cluster, placement):
    table_name = f"retried_{placement}"
    rows = generate_rows(0, 3000)

    def post_batch(url: str, content_type: str, body: bytes) -> httpx.Response:
        headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": content_type, "Idempotency-Key": "key"}
        return httpx.post(f"{url}/v1/tables/{table_name}/rows", content=body, headers=headers, timeout=60)

    requests = [(gateway.http_url, *body) for gateway in cluster.gateways for body in encode_bodies(rows)]
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client, ThreadPoolExecutor(8) as pool:
        client.query(
            f"CREATE TABLE {table_name} (event_time TIMESTAMP, lane TEXT, row_id BIGINT, cost DOUBLE PRECISION) "
            f"WITH (time_column = 'event_time', group_columns = 'lane', placement = '{placement}')"
        )
        responses = list(pool.map(lambda request: post_batch(*request), requests))
        client.query(f"ALTER TABLE {table_name} ADD COLUMN note TEXT")
        responses += pool.map(lambda request: post_batch(*request), requests)
        assert {(response.status_code, response.text) for response in responses} == {(200, responses[0].text)}
        assert post_batch(cluster.gateways[1].http_url, *encode_bodies(rows.slice(1))[0]).status_code == 409
        answer = client.query(f"SELECT COUNT(*) AS n, SUM(row_id) AS total FROM {table_name}", mode="exact").to_arrow()
        assert (answer["n"][0].as_py(), answer["total"][0].as_py()) == (3000, sum(range(3000)))
