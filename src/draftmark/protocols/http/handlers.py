"""The HTTP endpoints."""

import asyncio
import ipaddress
from collections.abc import Awaitable, Callable
from typing import Annotated, TypeVar

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, Counter, generate_latest

from draftmark.catalog.access import Privilege
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.request_priority import PriorityRequest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit, Reservation, create_request_limit
from draftmark.gateway.api import Gateway, QueryRequest
from draftmark.gateway.insert_attempts import append_rerun_id
from draftmark.gateway.request_settings import parse_request_fields
from draftmark.gateway.users import require_role
from draftmark.ingest.decoding import MAX_BODY_BYTES, BodyDecoder
from draftmark.ingest.decoding.limits import MAX_DECODED_BYTES
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.keys import MAX_LOOKUP_KEY_COUNT, check_idempotency_key
from draftmark.ingest.streams import PositionChange
from draftmark.ingest.upload_queue import UploadQueue
from draftmark.protocols.http.copy import create_copy_encoder, create_copy_headers, find_copy
from draftmark.protocols.http.messages import Request, Response, create_json_response
from draftmark.protocols.http.result_sender import ResultSender

MAX_QUERY_BODY_BYTES = 2 << 20
MAX_IN_FLIGHT_INGEST_BYTES = 1 << 30
BODY_TIMEOUT_S = 120

_DROPPED_COLUMN_CODES = (ErrorCode.UNKNOWN_COLUMN, ErrorCode.INVALID_ROW, ErrorCode.IDEMPOTENCY_CONFLICT)
_MIN_BATCH_CHARGE_BYTES = 256 << 10  # Bounds the number of small batches in flight.

_query_decoder = msgspec.json.Decoder(QueryRequest)
_field_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
_change_decoder = msgspec.json.Decoder(PositionChange | None)
_keys_decoder = msgspec.json.Decoder(Annotated[list[str], msgspec.Meta(max_length=MAX_LOOKUP_KEY_COUNT)])

BodyT = TypeVar("BodyT")


class Handlers:
    def __init__(self, gateway: Gateway, registry: CollectorRegistry) -> None:
        self._gateway = gateway
        self._registry = registry
        self._rejections = Counter("draftmark_rejected_inserts", "Failed inserts", ["code"], registry=registry)
        self._ingest_bytes = CapacityLimit(MAX_IN_FLIGHT_INGEST_BYTES, "bytes of batches in flight")
        self._query_bytes = create_request_limit()
        self._upload_queue = UploadQueue()
        self._decoder = BodyDecoder()
        self._result_sender = ResultSender()

    def close(self) -> None:
        self._decoder.close()
        self._result_sender.close()

    async def execute_query(self, request: Request) -> Response | None:
        chunks = request.chunks
        reservation = None
        try:
            if not request.is_complete or request.error or sum(map(len, chunks)) > MAX_UNCOUNTED_REQUEST_BYTES:
                reservation = self._query_bytes.reserve(0, request.user.name)
                chunks = await _read_query_body(request, reservation)
            with PriorityRequest():
                query = _decode_query(request, chunks)
                if copy := await find_copy(query.sql, request.user.name):
                    query = msgspec.structs.replace(query, sql=copy.query.bind_parameters([]))
                result = await self._gateway.execute_statement(query, request.user)
        finally:
            chunks.clear()
            if reservation:
                reservation.release()
        if not copy:
            return await self._result_sender.send_result(request, result)
        encoder, headers = create_copy_encoder(copy, result, query.time_zone), create_copy_headers(copy, result)
        await self._result_sender.stream_result(request, result, encoder, headers)
        return None

    async def insert_rows(self, request: Request) -> Response:
        try:
            return await self._store_batch(request)
        except DraftmarkError as error:
            self._rejections.labels(error.code).inc()
            raise

    async def _store_batch(self, request: Request) -> Response:
        idempotency_key = request.get_header(b"idempotency-key")
        if idempotency_key is not None:
            check_idempotency_key(idempotency_key)
        _check_body_size(request.get_content_length(), MAX_BODY_BYTES)
        schema = await self._get_schema(request, "INSERT")
        requested_schema = _parse_requested_schema(request, schema)
        if is_local := request.get_query_parameter("local") == "true":
            _require_local_peer(request)
        size_bytes = max(request.get_content_length(), _MIN_BATCH_CHARGE_BYTES)
        async with self._upload_queue.admit_upload(size_bytes, request.user.name) as grow_charge:
            with self._ingest_bytes.reserve(size_bytes, request.user.name) as reservation:

                def record_size(new_size_bytes: int) -> None:
                    grow_charge(new_size_bytes)
                    reservation.grow_to(new_size_bytes)

                chunks = await _read_body(request, MAX_BODY_BYTES, record_size)
                content_type = request.get_header(b"content-type") or ""
                content_encoding = request.get_header(b"content-encoding")
                omissions: set[str] = set()

                async def decode_and_insert(table: TableSchema, is_retry_only: bool) -> InsertResult:
                    user = request.user
                    rows = await self._decoder.decode_body(
                        table.to_public(), chunks, content_type, content_encoding, omissions, user.name
                    )
                    if not any(column.is_dropped for column in schema.columns):
                        chunks.clear()  # Otherwise `_insert_or_complete` may decode them again.
                    record_size(rows.get_total_buffer_size() + _measure_dropped_columns(table, rows.num_rows))
                    return await self._gateway.insert_rows(table, rows, idempotency_key, user, is_local, is_retry_only)

                try:
                    if requested_schema is None:
                        result = await _insert_or_complete(schema, idempotency_key, decode_and_insert)
                    else:
                        result = await decode_and_insert(requested_schema, False)
                except DraftmarkError as error:
                    if error.code is ErrorCode.LIMIT_EXCEEDED and idempotency_key is not None:
                        await self._refuse_large_retry(schema, idempotency_key, error)
                    if error.code is ErrorCode.IDEMPOTENCY_CONFLICT and any(each.is_dropped for each in schema.columns):
                        advice = "a retry must include the columns that were dropped since its first attempt"
                        raise DraftmarkError(error.code, f"{error.message}; {advice}") from None
                    raise
        notices = {"skipped": sorted(omissions)} if omissions else {}
        return create_json_response(msgspec.structs.asdict(result) | notices)

    async def _refuse_large_retry(self, schema: TableSchema, idempotency_key: str, error: DraftmarkError) -> None:
        """ADD COLUMN can take a stored batch past the limit. Splitting it, as `error` advises, would duplicate rows."""
        if await self._gateway.find_used_keys(schema, [idempotency_key]):
            raise DraftmarkError(
                error.code,
                f"{error.message.partition(';')[0]}, but Idempotency-Key {idempotency_key!r} is in use, so splitting "
                "the batch could store rows twice; repeat it with ?column_count=N, where N is the number of columns, "
                "dropped ones included, that the table had at its first attempt",
            )

    async def list_tables(self, request: Request) -> Response:
        tables, views = await self._gateway.list_tables(request.user), await self._gateway.list_views(request.user)
        view_columns = [{"name": view.name, "columns": view.columns} for view in views]
        return create_json_response({"tables": tables, "views": view_columns})

    async def get_table(self, request: Request) -> Response:
        if request.get_query_parameter("include_dropped") == "true":
            return create_json_response(await self._get_schema(request, "INSERT"))
        return create_json_response((await self._get_schema(request, None)).to_public())

    async def exchange_position(self, request: Request) -> Response:
        chunks = await _read_body(request, MAX_UNCOUNTED_REQUEST_BYTES)
        schema = await self._get_schema(request, "INSERT")  # The user's rights may have changed during the upload.
        change = _decode_body(_change_decoder, chunks)
        return create_json_response(await self._gateway.exchange_position(schema, request.path_parameters[1], change))

    async def find_used_keys(self, request: Request) -> Response:
        chunks = await _read_body(request, MAX_UNCOUNTED_REQUEST_BYTES)
        schema = await self._get_schema(request, "INSERT")
        with self._ingest_bytes.reserve(_MIN_BATCH_CHARGE_BYTES, request.user.name):
            return create_json_response(await self._gateway.find_used_keys(schema, _decode_body(_keys_decoder, chunks)))

    async def describe_keys(self, request: Request) -> Response:
        schema = await self._get_schema(request, "INSERT")
        return create_json_response({"has_unrecorded_files": await self._gateway.has_unrecorded_files(schema)})

    async def _get_schema(self, request: Request, privilege: Privilege | None) -> TableSchema:
        schema = await self._gateway.get_table(request.path_parameters[0], request.user, privilege)
        if request.get_query_parameter("table_id") not in (None, schema.table_id):
            message = f'table "{schema.name}" was dropped and created again: its id differs from table_id'
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, message)
        return schema

    async def check_local_load(self, request: Request) -> Response:
        require_role(request.user, "reader")
        _require_local_peer(request)
        self._gateway.require_local_shard()
        return create_json_response({})

    async def get_status(self, request: Request) -> Response:
        require_role(request.user, "reader")
        return create_json_response(await self._gateway.get_status())

    async def get_metrics(self, request: Request) -> Response:
        require_role(request.user, "reader")
        await self._gateway.update_metrics()
        return Response([generate_latest(self._registry)], f"Content-Type: {CONTENT_TYPE_PLAIN_0_0_4}\r\n".encode())

    async def get_readiness(self, request: Request) -> Response:
        lists_nodes = request.is_authenticated and request.user.role != "restricted"
        return create_json_response(self._gateway.check_readiness(lists_nodes))


async def _insert_or_complete(
    schema: TableSchema, idempotency_key: str | None, insert: Callable[[TableSchema, bool], Awaitable[InsertResult]]
) -> InsertResult:
    """A retry may name columns that were dropped since its first attempt, because its digest includes them."""
    try:
        return await insert(schema, False)
    except DraftmarkError as error:
        if idempotency_key is not None and error.code in _DROPPED_COLUMN_CODES:
            for retry_schema in schema.list_retry_schemas():
                try:
                    return await insert(retry_schema, True)
                except DraftmarkError as retry_error:
                    if retry_error.retryable:
                        raise
        raise


def _parse_requested_schema(request: Request, schema: TableSchema) -> TableSchema | None:
    """Return the columns that `column_count` and `stored_names` select, or None for the current ones."""
    if (text := request.get_query_parameter("column_count")) is None:
        return None
    if text not in map(str, range(schema.min_column_count, len(schema.columns) + 1)):
        message = f"column_count must be an integer from {schema.min_column_count} to {len(schema.columns)}"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    restored = schema.restore_columns(int(text))
    return restored.expose_stored_names() if request.get_query_parameter("stored_names") == "true" else restored


def _measure_dropped_columns(schema: TableSchema, row_count: int) -> int:
    """Return the bytes of the NULLs that the gateway adds for them, which count toward the limit of a decoded batch."""
    if row_count * schema.raw_row_bytes > MAX_DECODED_BYTES:
        message = f"with the table's dropped columns, the decoded batch exceeds {MAX_DECODED_BYTES >> 20} MiB"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{message}; split it")
    return row_count * (schema.raw_row_bytes - schema.to_public().raw_row_bytes)


async def _read_query_body(request: Request, reservation: Reservation) -> list[bytes]:
    if 0 < (size_bytes := request.get_content_length()) <= MAX_UNCOUNTED_REQUEST_BYTES:
        return await _read_body(request, size_bytes)
    _check_body_size(size_bytes, MAX_QUERY_BODY_BYTES)
    reservation.grow_to(size_bytes)
    return await _read_body(request, MAX_QUERY_BODY_BYTES, reservation.grow_to)


def _decode_query(request: Request, chunks: list[bytes]) -> QueryRequest:
    """Also apply the user's settings and the header Idempotency-Key, and the parameters table_id and rerun_id."""
    query = _decode_body(_query_decoder, chunks)
    if settings := request.user.settings:
        given_names, fields = _decode_body(_field_decoder, chunks), parse_request_fields(dict(settings))
        query = msgspec.structs.replace(query, **{name: fields[name] for name in fields if name not in given_names})
    if b"idempotency-key" in request.headers:
        query = msgspec.structs.replace(query, idempotency_key=request.get_header(b"idempotency-key"))
    if query.attempt and (table_id := request.get_query_parameter("table_id")):  # Release 0.5.0 would refuse a field.
        query = msgspec.structs.replace(query, table_id=table_id)
    if query.attempt and (rerun_id := request.get_query_parameter("rerun_id")):
        query = msgspec.structs.replace(query, attempt=append_rerun_id(query.attempt, rerun_id))
    return query


def _decode_body(decoder: msgspec.json.Decoder[BodyT], chunks: list[bytes]) -> BodyT:
    try:
        return decoder.decode(b"".join(chunks))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"invalid request body: {error}") from None


async def _read_body(request: Request, max_bytes: int, on_progress: Callable[[int], None] | None = None) -> list[bytes]:
    """Return the chunks of the body, calling `on_progress` with the byte count after each."""
    _check_body_size(request.get_content_length(), max_bytes)
    chunks = []
    size_bytes = 0
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            while chunk := await request.read_chunk():
                chunks.append(chunk)
                size_bytes += len(chunk)
                _check_body_size(size_bytes, max_bytes)
                if on_progress:
                    on_progress(size_bytes)
    except TimeoutError:
        raise DraftmarkError(ErrorCode.TIMEOUT, f"the request body did not arrive in {BODY_TIMEOUT_S} s") from None
    return chunks


def _require_local_peer(request: Request) -> None:
    peer, own_address = request.channel.peer_host, request.channel.transport.get_extra_info("sockname", [None])[0]
    if peer and peer != own_address and not ipaddress.ip_address(peer).is_loopback:
        message = f"a local load needs a gateway on its own server, but {peer} connected to {own_address}"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)


def _check_body_size(size_bytes: int, max_bytes: int) -> None:
    if size_bytes > max_bytes:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"the request body exceeds the limit of {max_bytes} bytes")
