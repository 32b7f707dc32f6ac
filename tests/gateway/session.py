"""A minimal HTTP client, so that the tests see the wire format and no retry hides an error."""

import uuid
from typing import Any

import httpx
import pyarrow as pa

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"


def create_name() -> str:
    return f"n_{uuid.uuid4().hex[:12]}"


class Session(httpx.Client):
    def __init__(self, url: str, token: str, **options: Any) -> None:
        headers = {"Authorization": f"Bearer {token}"}
        super().__init__(base_url=url, headers=headers, timeout=180, trust_env=False, **options)

    def post_query(self, sql: str, **fields: Any) -> httpx.Response:
        return self.post("/v1/query", json={"sql": sql, **fields})

    def run_query(self, sql: str, **fields: Any) -> dict[str, Any]:
        # The default timeout of 300 ms is too short for a test machine that is saturated.
        response = self.post_query(sql, **{"timeout_ms": 120_000, **fields})
        assert response.status_code == 200, response.text
        return response.json()

    def create_table(self, columns: str, options: str = "") -> str:
        name = f"t_{uuid.uuid4().hex[:12]}"
        self.run_query(f"CREATE TABLE {name} ({columns})" + (f" WITH ({options})" if options else ""))
        return name

    def post_rows(
        self, table: str, body: str | bytes, content_type: str = "text/csv", **headers: str
    ) -> httpx.Response:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        return self.post(f"/v1/tables/{table}/rows", content=body, headers={"Content-Type": content_type, **headers})

    def insert_columns(self, table: str, **columns: Any) -> str:
        """Insert one batch, and return its watermark."""
        rows = pa.table(columns)
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_table(rows)
        response = self.post_rows(table, sink.getvalue().to_pybytes(), ARROW_CONTENT_TYPE)
        assert response.status_code == 200, response.text
        return response.json()["watermark"]


def assert_error(response: httpx.Response, status: int, code: str, message_part: str = "") -> None:
    assert response.status_code == status, response.text
    error = response.json()["error"]
    assert (error.keys(), error["code"]) == ({"code", "message", "retryable"}, code)
    assert error["retryable"] == (status in (429, 503, 504))
    assert message_part in error["message"]
