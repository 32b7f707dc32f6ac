"""The client: inserts that store each row once, and queries that see them."""

import operator
import os
import re
import threading
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from itertools import chain
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec
import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream_bytes
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import format_watermark, parse_watermark
from draftmark.client.answer import Answer, decode_answer
from draftmark.client.batching import (
    MAX_PART_BYTES,
    MAX_PART_ROW_COUNT,
    VALUE_BYTES,
    build_part,
    cut_parts,
    derive_part_key,
)
from draftmark.client.conversion import convert_to_arrow
from draftmark.client.layouts import PartLayout, ReplayBuffer, get_current_layout, list_retry_layouts, try_layouts
from draftmark.client.transport import RefusedRetryError, Transport
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.columnar import is_nested_type
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.keys import MAX_LOOKUP_KEY_COUNT, check_idempotency_key
from draftmark.ingest.streams import PositionChange, StreamPosition
from draftmark.sql.parsing.comments import blank_comments

DEFAULT_PARALLELISM = 4

_ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
_QUERY_HEADERS = {"Accept": _ARROW_CONTENT_TYPE, "Content-Type": "application/json"}
_QUERY_PATTERN = re.compile(r"[\s(;]*(select|with|explain|show|describe|values|table)\b", re.IGNORECASE)
_COPY_PATTERN = re.compile(r"[\s;]*copy\b", re.IGNORECASE)
_INSERT_PATTERN = re.compile(r"[\s;]*insert\b", re.IGNORECASE)
_NAME = r'"(?:[^"]|"")++"|[\w$]++'
_TARGET_PATTERN = re.compile(rf"[\s;]*insert\s+into\b\s*(?:(?:{_NAME})\s*\.\s*)*({_NAME})", re.IGNORECASE)
_MAX_CACHED_TABLE_COUNT = 1000
_LOOKUP_PARALLELISM = 16
_RESPONSE_TIMEOUT_S = 15.0
_INSERT_RESPONSE_TIMEOUT_S = 45.0

ResultT = TypeVar("ResultT")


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
        self._table_ids: dict[str, str] = {}  # By name. An outdated one costs a refused request.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def query(self, sql: str, **options: Any) -> Answer:
        """Run one statement. `options` are the fields of POST /v1/query, such as `mode` and `confidence`."""
        request: dict[str, Any] = {"sql": sql} | {name: value for name, value in options.items() if value is not None}
        text = blank_comments(sql)
        if _COPY_PATTERN.match(text):
            raise DraftmarkError(ErrorCode.UNSUPPORTED, "query() returns Arrow, not the lines of COPY; send its SELECT")
        is_ddl, is_insert = _QUERY_PATTERN.match(text) is None, _INSERT_PATTERN.match(text) is not None
        is_idempotent = is_insert or not is_ddl
        if self._min_watermark and not is_ddl and "as_of" not in request:
            watermarks = filter(None, [request.get("min_watermark"), self._min_watermark])
            request["min_watermark"] = format_watermark(max(parse_watermark(str(each)) for each in watermarks))
        if is_ddl or request.get("mode") == "exact":
            server_timeout_ms = 600_000 if is_ddl else 60_000
        else:
            server_timeout_ms = 30_000 if request.get("min_watermark", "") > self._served_watermark else 300

        def send_statement(table_id: str) -> bytes:
            request_id = is_insert and uuid.uuid4().hex
            return self._transport.send_request(
                "POST",
                "/v1/query" + (table_id and f"?table_id={quote(table_id)}"),
                (lambda index: msgspec.json.encode(request | {"attempt": (request_id, index)}))
                if is_insert
                else msgspec.json.encode(request),
                _QUERY_HEADERS,
                response_timeout_s=request.get("timeout_ms", server_timeout_ms) / 1000 + _RESPONSE_TIMEOUT_S,
                retry_timeout_s=self._insert_retry_s if is_insert else self._query_retry_s,
                retried_codes=[ErrorCode.OVERLOADED, *[ErrorCode.UNAVAILABLE] * is_idempotent],
                is_idempotent=is_idempotent,
            )

        try:
            body = (
                self._write_table(name, send_statement) if (name := _find_insert_target(text)) else send_statement("")
            )
        except RefusedRetryError as error:
            if is_insert and error.code is not ErrorCode.IDEMPOTENCY_CONFLICT:
                raise DraftmarkError(error.code, f"{error}; an earlier attempt may have stored the rows") from None
            raise
        answer = decode_answer(body)
        with self._lock:
            self._served_watermark = max(self._served_watermark, answer.watermark)
            self._min_watermark = max(self._min_watermark, answer.rows_watermark or answer.watermark)
        return answer

    def insert(self, table_name: str, rows: Any, idempotency_key: str | None = None) -> InsertResult:
        """Store an Arrow table or a DataFrame, retrying until it is acknowledged. A bad value refuses all of it.

        To repeat a call safely after it failed or this process died, pass the same `idempotency_key` to both calls.
        """
        table = convert_to_arrow(rows)
        is_keyed = bool(idempotency_key)
        idempotency_key = idempotency_key or uuid.uuid4().hex
        _check_key(idempotency_key)
        with _name_key_in_errors(idempotency_key):
            return self._insert_table(table_name, table, idempotency_key, is_keyed)

    def _write_table(self, table_name: str, send_write: Callable[[str], ResultT]) -> ResultT:
        """Call `send_write` with the table's id, so that no retry stores rows in another table that takes the name."""
        table_id = self._table_ids.get(table_name) or self._fetch_table_id(table_name)
        while True:
            try:
                return send_write(table_id)
            except DraftmarkError as error:
                if error.code is not ErrorCode.UNKNOWN_TABLE:
                    raise
                old_id, table_id = table_id, self._fetch_table_id(table_name)
                if table_id in (old_id, "") or (isinstance(error, RefusedRetryError) and self._has_table_id(old_id)):
                    raise

    def _fetch_table_id(self, table_name: str) -> str:
        """Return "" if the request is refused, since the write then gets a more precise error."""
        if len(self._table_ids) >= _MAX_CACHED_TABLE_COUNT:
            self._table_ids.clear()
        try:
            body = self._get_resource(_format_table_path(table_name), self._insert_retry_s)
        except DraftmarkError as error:
            if error.retryable:
                raise
            return ""
        table_id = self._table_ids[table_name] = msgspec.json.decode(body)["table_id"]
        return table_id

    def _has_table_id(self, table_id: str) -> bool:
        tables = msgspec.json.decode(self._get_resource("/v1/tables", self._insert_retry_s))["tables"]
        return any(table["table_id"] == table_id for table in tables)

    def _insert_table(self, table_name: str, table: pa.Table, idempotency_key: str, is_keyed: bool) -> InsertResult:
        if _is_single_request(table):
            try:
                return self._write_table(
                    table_name, partial(self._send_rows, table_name, rows=table, idempotency_key=idempotency_key)
                )
            except DraftmarkError as error:  # The limit also counts the columns that `table` lacks.
                if error.code is not ErrorCode.LIMIT_EXCEEDED:
                    raise
        stored = self._get_stored_table(table_name)
        if is_keyed and self._is_key_used(stored, idempotency_key):
            return self._resume_table(stored, table, idempotency_key)
        layout = get_current_layout(stored)
        return self._insert_tables(layout, _convert_rows(layout.schema, table), idempotency_key)

    def _resume_table(self, stored: TableSchema, table: pa.Table, idempotency_key: str) -> InsertResult:
        def resume_parts(layout: PartLayout) -> InsertResult:
            tables = _convert_rows(layout.schema, table)
            # The parts that an earlier call has sent come first, so that a conflict in any of them stores nothing.
            for index, rows in enumerate(cut_parts(layout.schema, tables, layout.is_wide)):
                for key in self.find_used_keys(stored, [derive_part_key(idempotency_key, index)]):
                    self._send_part(layout, rows, key)
            return self._insert_tables(layout, tables, idempotency_key)

        def resend_whole(layout: PartLayout) -> InsertResult:
            rows = build_part(layout.schema, _convert_rows(layout.schema, table))
            return self._send_part(layout, rows, idempotency_key)

        layouts = list_retry_layouts(stored)
        attempts = [partial(resume_parts, layout) for layout in layouts]
        if table.nbytes <= MAX_PART_BYTES:  # An earlier call, also of version 0.2.0, may have sent one request.
            attempts += [partial(resend_whole, layout) for layout in layouts]
        return try_layouts(attempts, operator.call)

    def _insert_tables(
        self,
        layout: PartLayout,
        tables: Iterable[pa.Table],
        idempotency_key: str,
        parallelism: int = DEFAULT_PARALLELISM,
    ) -> InsertResult:
        results = self.insert_parts(layout.schema, tables, idempotency_key, parallelism, layout)
        first_result = next(results)
        with _name_key_in_errors(idempotency_key, is_partly_stored=True):
            return _combine_results([first_result, *results])

    def _is_key_used(self, stored: TableSchema, idempotency_key: str) -> bool:
        """Refuse the key of a call that version 0.2.0 may have begun. That sent its first rows under KEY-0."""
        keys = [idempotency_key] if stored.has_complete_keys else [idempotency_key, f"{idempotency_key}-0"]
        used_keys = self.find_used_keys(stored, keys)
        if used_keys and idempotency_key not in used_keys and self.has_unrecorded_files(stored):
            message = f"version 0.2.0 may have begun the insert with idempotency_key={idempotency_key!r}"
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"{message}; delete its rows, if any, and use a new key")
        return idempotency_key in used_keys

    def insert_batches(
        self, table_name: str, batches: Iterable[pa.Table], idempotency_key: str, parallelism: int = DEFAULT_PARALLELISM
    ) -> InsertResult:
        """Store the rows of `batches`, each of which is validated whole. A retry may divide the rows differently."""
        _check_key(idempotency_key)
        stored = self._get_stored_table(table_name)
        is_retry = self._is_key_used(stored, idempotency_key)
        with _name_key_in_errors(idempotency_key):
            if is_retry:
                return self._resume_batches(stored, ReplayBuffer(batches), idempotency_key)
            layout = get_current_layout(stored)
            converted = (_convert_rows(layout.schema, batch) for batch in batches)
            return self._insert_tables(layout, chain.from_iterable(converted), idempotency_key, parallelism)

    def _resume_batches(
        self, stored: TableSchema, batches: ReplayBuffer[pa.Table], idempotency_key: str
    ) -> InsertResult:
        def convert_batches(layout: PartLayout, items: Iterable[pa.Table]) -> Iterator[pa.Table]:
            return chain.from_iterable(_convert_rows(layout.schema, batch) for batch in items)

        def confirm_layout(layout: PartLayout) -> PartLayout:
            rows = next(cut_parts(layout.schema, convert_batches(layout, batches), layout.is_wide))
            self._send_part(layout, rows, idempotency_key)
            return layout

        layouts = list_retry_layouts(stored)
        layout = try_layouts(layouts, confirm_layout) if len(layouts) > 1 else layouts[0]
        # With a parallelism of 1, no new part is sent beside one that conflicts.
        return self._insert_tables(layout, convert_batches(layout, batches.drain_items()), idempotency_key, 1)

    def insert_parts(
        self,
        schema: TableSchema,
        tables: Iterable[pa.Table],
        idempotency_key: str,
        parallelism: int,
        layout: PartLayout | None = None,
    ) -> Iterator[InsertResult]:
        """Store canonical rows in the table with `schema.table_id`, and yield the result of each request."""
        layout = layout or PartLayout(schema, get_current_layout(schema).is_wide)
        pending: set[Future[InsertResult]] = set()
        parallelism = 1 if schema.primary_key else parallelism  # A later part replaces the rows of earlier ones.
        executor = ThreadPoolExecutor(parallelism, "insert")
        try:
            for index, rows in enumerate(cut_parts(schema, tables, layout.is_wide)):
                # Part 0 is sent alone, so that nothing is stored if it conflicts with an earlier use of the key.
                if len(pending) >= parallelism or index == 1:
                    finished, pending = wait(pending, return_when=FIRST_COMPLETED)
                    yield from (future.result() for future in finished)
                pending.add(executor.submit(self._send_part, layout, rows, derive_part_key(idempotency_key, index)))
            yield from (future.result() for future in pending)
        finally:
            executor.shutdown(wait=False)

    def get_table(self, table_name: str) -> TableSchema:
        return msgspec.json.decode(self._get_resource(_format_table_path(table_name)), type=TableSchema)

    def _get_stored_table(self, table_name: str) -> TableSchema:
        body = self._get_resource(f"{_format_table_path(table_name)}?include_dropped=true")
        return msgspec.json.decode(body, type=TableSchema)

    def refresh_table(self, schema: TableSchema, includes_dropped: bool = False) -> TableSchema:
        """Return the current definition, unless another table has taken the name."""
        body = self._call_table("GET", schema, "", query="&include_dropped=true" if includes_dropped else "")
        return msgspec.json.decode(body, type=TableSchema)

    def exchange_position(self, schema: TableSchema, name: str, change: PositionChange | None = None) -> StreamPosition:
        """Apply `change` if the stream `name` is at `change.expected`, and return its position."""
        body = self._call_table("POST", schema, f"/streams/{quote(name, safe='')}", msgspec.json.encode(change))
        return msgspec.json.decode(body, type=StreamPosition)

    def find_used_keys(self, schema: TableSchema, idempotency_keys: Sequence[str]) -> set[str]:
        """Return the keys under which a batch was stored or begun."""

        def look_up_keys(start: int) -> list[str]:
            body = msgspec.json.encode(idempotency_keys[start : start + MAX_LOOKUP_KEY_COUNT])
            return msgspec.json.decode(self._call_table("POST", schema, "/keys", body))

        with ThreadPoolExecutor(_LOOKUP_PARALLELISM, "lookup") as executor:
            return set().union(*executor.map(look_up_keys, range(0, len(idempotency_keys), MAX_LOOKUP_KEY_COUNT)))

    def has_unrecorded_files(self, schema: TableSchema) -> bool:
        """Return whether the table may hold files that were loaded without a permanent key."""
        return msgspec.json.decode(self._call_table("GET", schema, "/keys"))["has_unrecorded_files"]

    def _call_table(
        self, method: str, schema: TableSchema, suffix: str, body: bytes | None = None, query: str = ""
    ) -> bytes:
        path = f"{_format_table_path(schema.name)}{suffix}?table_id={quote(schema.table_id)}{query}"
        return self._transport.send_request(
            method, path, body, response_timeout_s=_RESPONSE_TIMEOUT_S, retry_timeout_s=self._insert_retry_s
        )

    def check_local_load(self) -> None:
        """Raise if the gateway would refuse the inserts of a local load into any table."""
        self._transport.send_request(
            "GET", "/v1/local-load", response_timeout_s=_RESPONSE_TIMEOUT_S, retry_timeout_s=self._insert_retry_s
        )

    def get_status(self) -> dict[str, Any]:
        return msgspec.json.decode(self._get_resource("/v1/status"))

    def _get_resource(self, path: str, retry_timeout_s: float | None = None) -> bytes:
        retry_timeout_s = self._query_retry_s if retry_timeout_s is None else retry_timeout_s
        return self._transport.send_request(
            "GET", path, response_timeout_s=_RESPONSE_TIMEOUT_S, retry_timeout_s=retry_timeout_s
        )

    def _send_part(self, layout: PartLayout, rows: pa.Table, idempotency_key: str) -> InsertResult:
        schema, rows = layout.schema, layout.rename_columns(rows)
        return self._send_rows(schema.name, schema.table_id, rows, idempotency_key, **layout.parameters)

    def _send_rows(
        self, table_name: str, table_id: str, rows: pa.Table, idempotency_key: str, **parameters: str
    ) -> InsertResult:
        options = ({"table_id": table_id} if table_id else {}) | ({"local": "true"} if self.is_local_load else {})
        options |= parameters
        body = self._transport.send_request(
            "POST",
            f"{_format_table_path(table_name)}/rows" + (f"?{urlencode(options)}" if options else ""),
            encode_stream_bytes(rows),
            {"Content-Type": _ARROW_CONTENT_TYPE, "Idempotency-Key": idempotency_key},
            response_timeout_s=_INSERT_RESPONSE_TIMEOUT_S,
            retry_timeout_s=self._insert_retry_s,
        )
        result = msgspec.json.decode(body, type=InsertResult)
        with self._lock:
            self._min_watermark = max(self._min_watermark, result.watermark)
        return result


def _find_insert_target(text: str) -> str | None:
    """Return the table's name if `text`, which has no comments, is an INSERT. SQL folds only ASCII letters."""
    if not (match := _TARGET_PATTERN.match(text)):
        return None
    return match[1][1:-1].replace('""', '"') if match[1].startswith('"') else match[1].encode().lower().decode()


def _format_table_path(table_name: str) -> str:
    """Dots are encoded too, because the segments . and .. would be removed from the URL."""
    return "/v1/tables/" + quote(table_name, safe="").replace(".", "%2E")


@contextmanager
def _name_key_in_errors(idempotency_key: str, is_partly_stored: bool = False) -> Iterator[None]:
    """`idempotency_key` is that of the whole call. A retry under the key of one part would store the others again."""
    try:
        yield
    except DraftmarkError as error:
        note = f"The rows may be partly stored; repeat the call with idempotency_key={idempotency_key!r}."
        may_be_stored = error.retryable or is_partly_stored or isinstance(error, RefusedRetryError)
        if may_be_stored and note not in getattr(error, "__notes__", ()):
            error.add_note(note)
        raise


def _check_key(idempotency_key: str) -> None:
    check_idempotency_key(idempotency_key)
    if idempotency_key != idempotency_key.strip():
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "idempotency_key must not start or end with a space")


def _combine_results(part_results: Iterable[InsertResult]) -> InsertResult:
    results = list(part_results)
    return InsertResult(
        row_count=sum(result.row_count for result in results),
        first_watermark=min(result.first_watermark for result in results),
        watermark=max(result.watermark for result in results),
    )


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
    return convert_blocks(schema, lambda: iter(blocks), Notation(), list)
