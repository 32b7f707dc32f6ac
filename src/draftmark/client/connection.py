"""The client: inserts that store each row once, and queries that see them."""

import os
import re
import threading
import uuid
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import Any, Self
from urllib.parse import quote, urlencode

import msgspec
import pyarrow as pa

from draftmark.arrow_streams import encode_stream_bytes
from draftmark.client.answer import Answer, decode_answer
from draftmark.client.batching import MAX_PART_BYTES, MAX_PART_ROW_COUNT, VALUE_BYTES, cut_parts, derive_part_key
from draftmark.client.transport import Transport
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.columnar import drop_pandas_index, is_nested_type
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.streams import PositionChange, StreamPosition
from draftmark.schema import TableSchema

DEFAULT_PARALLELISM = 4

_ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
_QUERY_HEADERS = {"Accept": _ARROW_CONTENT_TYPE, "Content-Type": "application/json"}
_DDL_PATTERN = re.compile(
    r"(?:\s|--[^\n]*\n|/\*.*?\*/)*+(create|drop|alter|optimize|delete|truncate|grant|revoke)\b",
    re.IGNORECASE | re.DOTALL,
)
_RESPONSE_TIMEOUT_S = 15.0
_INSERT_RESPONSE_TIMEOUT_S = 45.0


def connect(
    url: str | Sequence[str],
    token: str | None = None,
    *,
    ca_file: str | None = None,
    insert_retry_s: float = 900.0,
    query_retry_s: float = 10.0,
) -> "Client":
    """Return a client for one gateway URL or a list of them. `token` defaults to $DRAFTMARK_TOKEN."""
    token = token or os.environ.get("DRAFTMARK_TOKEN")
    if not token:
        raise DraftmarkError(ErrorCode.UNAUTHENTICATED, "no token was given, and DRAFTMARK_TOKEN is not set")
    return Client(Transport([url] if isinstance(url, str) else url, token, ca_file), insert_retry_s, query_retry_s)


class Client:
    """Thread-safe. No answer has a watermark before that of an earlier answer or insert, unless `as_of` asks for it."""

    def __init__(self, transport: Transport, insert_retry_s: float, query_retry_s: float) -> None:
        self.is_local_load = False  # Whether inserts are those of `draftmark load --local`.
        self._transport = transport
        self._insert_retry_s = insert_retry_s
        self._query_retry_s = query_retry_s
        self._lock = threading.Lock()
        self._min_watermark = ""
        self._served_watermark = ""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def query(self, sql: str, **options: Any) -> Answer:
        """Run one statement. `options` are the fields of POST /v1/query, such as `mode` and `confidence`."""
        request: dict[str, Any] = {"sql": sql} | {name: value for name, value in options.items() if value is not None}
        is_ddl = _DDL_PATTERN.match(sql) is not None
        if self._min_watermark and not is_ddl and "as_of" not in request:
            request["min_watermark"] = max(request.get("min_watermark", ""), self._min_watermark)
        if is_ddl or request.get("mode") == "exact":
            server_timeout_ms = 600_000 if is_ddl else 60_000
        else:
            server_timeout_ms = 30_000 if request.get("min_watermark", "") > self._served_watermark else 300
        body = self._transport.send_request(
            "POST",
            "/v1/query",
            msgspec.json.encode(request),
            _QUERY_HEADERS,
            response_timeout_s=request.get("timeout_ms", server_timeout_ms) / 1000 + _RESPONSE_TIMEOUT_S,
            retry_timeout_s=self._query_retry_s,
            retried_codes=[ErrorCode.OVERLOADED] if is_ddl else [ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE],
            is_idempotent=not is_ddl,
        )
        answer = decode_answer(body)
        with self._lock:
            self._served_watermark = max(self._served_watermark, answer.watermark)
            self._min_watermark = max(self._min_watermark, answer.watermark)
        return answer

    def insert(self, table_name: str, rows: Any, idempotency_key: str | None = None) -> InsertResult:
        """Store an Arrow table or a DataFrame, retrying until it is acknowledged. A bad value refuses all of it.

        To repeat a call safely after it failed or this process died, pass the same `idempotency_key` to both calls.
        """
        table = _convert_to_arrow(rows)
        idempotency_key = idempotency_key or uuid.uuid4().hex
        if _is_single_request(table):
            return self._send_rows(table_name, "", table, idempotency_key)
        return self.insert_batches(table_name, [table], idempotency_key)

    def insert_batches(
        self, table_name: str, batches: Iterable[pa.Table], idempotency_key: str, parallelism: int = DEFAULT_PARALLELISM
    ) -> InsertResult:
        """Store the rows of `batches`, each of which is validated whole. A retry may divide the rows differently."""
        schema = self.get_table(table_name)
        tables = (table for batch in batches for table in _convert_rows(schema, batch))
        results = list(self.insert_parts(schema, tables, idempotency_key, parallelism))
        return InsertResult(
            row_count=sum(result.row_count for result in results),
            first_watermark=min(result.first_watermark for result in results),
            watermark=max(result.watermark for result in results),
        )

    def insert_parts(
        self, schema: TableSchema, tables: Iterable[pa.Table], idempotency_key: str, parallelism: int
    ) -> Iterator[InsertResult]:
        """Store canonical rows in the table with `schema.table_id`, and yield the result of each request."""

        def send_part(index: int, rows: pa.Table) -> InsertResult:
            return self._send_rows(schema.name, schema.table_id, rows, derive_part_key(idempotency_key, index))

        pending: set[Future[InsertResult]] = set()
        executor = ThreadPoolExecutor(parallelism, "insert")
        try:
            for index, rows in enumerate(cut_parts(schema, tables)):
                # Part 0 is sent alone, so that nothing is stored if it conflicts with an earlier use of the key.
                if len(pending) >= parallelism or index == 1:
                    finished, pending = wait(pending, return_when=FIRST_COMPLETED)
                    yield from (future.result() for future in finished)
                pending.add(executor.submit(send_part, index, rows))
            yield from (future.result() for future in pending)
        finally:
            executor.shutdown(wait=False)

    def get_table(self, table_name: str) -> TableSchema:
        return msgspec.json.decode(self._get_resource(f"/v1/tables/{quote(table_name, safe='')}"), type=TableSchema)

    def refresh_table(self, schema: TableSchema) -> TableSchema:
        """Return the current definition, unless another table has taken the name."""
        return msgspec.json.decode(self._call_table("GET", schema, ""), type=TableSchema)

    def exchange_position(self, schema: TableSchema, name: str, change: PositionChange | None = None) -> StreamPosition:
        """Apply `change` if the stream `name` is at `change.expected`, and return its position."""
        body = self._call_table("POST", schema, f"/streams/{quote(name, safe='')}", msgspec.json.encode(change))
        return msgspec.json.decode(body, type=StreamPosition)

    def _call_table(self, method: str, schema: TableSchema, suffix: str, body: bytes | None = None) -> bytes:
        path = f"/v1/tables/{quote(schema.name, safe='')}{suffix}?table_id={quote(schema.table_id)}"
        return self._transport.send_request(
            method, path, body, response_timeout_s=_RESPONSE_TIMEOUT_S, retry_timeout_s=self._insert_retry_s
        )

    def get_status(self) -> dict[str, Any]:
        return msgspec.json.decode(self._get_resource("/v1/status"))

    def _get_resource(self, path: str) -> bytes:
        return self._transport.send_request(
            "GET", path, response_timeout_s=_RESPONSE_TIMEOUT_S, retry_timeout_s=self._query_retry_s
        )

    def _send_rows(self, table_name: str, table_id: str, rows: pa.Table, idempotency_key: str) -> InsertResult:
        options = ({"table_id": table_id} if table_id else {}) | ({"local": "true"} if self.is_local_load else {})
        try:
            body = self._transport.send_request(
                "POST",
                f"/v1/tables/{quote(table_name, safe='')}/rows" + (f"?{urlencode(options)}" if options else ""),
                encode_stream_bytes(rows),
                {"Content-Type": _ARROW_CONTENT_TYPE, "Idempotency-Key": idempotency_key},
                response_timeout_s=_INSERT_RESPONSE_TIMEOUT_S,
                retry_timeout_s=self._insert_retry_s,
            )
        except DraftmarkError as error:
            if error.retryable:
                error.add_note(f"The batch with the idempotency key {idempotency_key!r} may be partly stored.")
            raise
        result = msgspec.json.decode(body, type=InsertResult)
        with self._lock:
            self._min_watermark = max(self._min_watermark, result.watermark)
        return result


def _convert_to_arrow(rows: Any) -> pa.Table:
    try:
        if hasattr(rows, "reset_index"):
            # A named pandas index, such as the time, is data. Unnamed row labels are not.
            named_levels = [name for name in rows.index.names if name is not None and name not in rows.columns]
            return pa.Table.from_pandas(rows.reset_index(named_levels), preserve_index=False)
        return drop_pandas_index(pa.table(rows), set())
    except (pa.ArrowException, ValueError, TypeError, OverflowError) as error:
        raise DraftmarkError(ErrorCode.INVALID_ROW, f"the rows cannot be converted to Arrow: {error}") from error


def _is_single_request(table: pa.Table) -> bool:
    """Return whether the gateway can take `table` as it is, which saves the request for the table's definition."""
    size_bytes = max(table.nbytes, table.num_rows * table.num_columns * VALUE_BYTES)
    is_small = size_bytes <= MAX_PART_BYTES and table.num_rows <= MAX_PART_ROW_COUNT
    return is_small and not any(map(is_nested_type, table.schema.types))


def _convert_rows(schema: TableSchema, table: pa.Table) -> list[pa.Table]:
    """Convert every row before any is sent, so that a bad row late in `table` stores nothing."""
    step = max(1, table.num_rows * MAX_PART_BYTES // max(1, table.nbytes, table.num_rows * schema.raw_row_bytes))
    starts = range(0, table.num_rows, step)
    blocks = [(table.slice(start, step), range(start + 1, start + step + 1)) for start in starts]
    return convert_blocks(schema, lambda: iter(blocks), Notation(decimal="point"), list)
