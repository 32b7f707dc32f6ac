"""Converts Avro records to JSON, so that both formats follow the same rules for columns and values."""

import io
import json
from typing import Any

import fastavro
import httpx

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import make_input_error

_HEADER_BYTES = 5  # A zero byte and the schema id.
_SCHEMA_NOT_FOUND = 40403
_REGISTRY_TIMEOUT_S = 30.0

_encode_json = json.JSONEncoder(default=lambda value: value.decode() if isinstance(value, bytes) else str(value)).encode


class AvroConverter:
    """Records have no header if `schema_text` is given, and otherwise name their schema in the registry."""

    def __init__(self, schema_text: str | None, registry_url: str) -> None:
        self._schema = None if schema_text is None else _parse_schema(schema_text)
        self._registry_url = registry_url.rstrip("/")
        self._schemas: dict[int, Any] = {}

    def convert_value(self, value: bytes) -> bytes:
        stream = io.BytesIO(value)
        schema = self._schema or self._get_schema(stream.read(_HEADER_BYTES))
        try:
            text = _encode_json(fastavro.schemaless_reader(stream, schema))
        except Exception as error:  # fastavro raises many types for damaged input.
            raise make_input_error(f"the value is not valid Avro: {error!r}") from None
        if stream.tell() != len(value):
            raise make_input_error(f"the value has {len(value) - stream.tell()} bytes after its Avro record")
        return text.encode()

    def _get_schema(self, header: bytes) -> Any:
        if len(header) < _HEADER_BYTES or header[0]:
            raise make_input_error("the value does not start with a zero byte and a schema id")
        schema_id = int.from_bytes(header)
        if schema_id not in self._schemas:
            self._schemas[schema_id] = _parse_schema(self._fetch_schema(schema_id))
        return self._schemas[schema_id]

    def _fetch_schema(self, schema_id: int) -> str:
        url = f"{self._registry_url}/schemas/ids/{schema_id}"
        try:
            body = httpx.get(url, timeout=_REGISTRY_TIMEOUT_S, trust_env=False).json()
        except (httpx.HTTPError, ValueError) as error:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the schema registry gave no answer: {error}") from None
        if body.get("error_code") == _SCHEMA_NOT_FOUND:
            raise make_input_error(f"the registry has no schema {schema_id}")
        if "schema" not in body:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the schema registry refused schema {schema_id}: {body}")
        return body["schema"]


def _parse_schema(text: str) -> Any:
    try:
        return fastavro.parse_schema(json.loads(text))
    except (ValueError, KeyError, TypeError, fastavro.schema.SchemaParseException) as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the Avro schema is not valid: {error!r}") from None
