"""Converts Avro records to JSON, so that both formats follow the same rules for columns and values."""

import io
import json
from contextlib import suppress
from decimal import Decimal
from typing import Any, cast

import fastavro
import httpx
import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.texts import format_bytes

_HEADER_BYTES = 5  # A zero byte and the schema id.
_SCHEMA_NOT_FOUND = 40403
_REGISTRY_TIMEOUT_S = 30.0
_MAX_DECIMAL_BYTES = _MAX_DECIMAL_SCALE = 1000
_FLOAT_TYPES = {name: {"type": name, "logicalType": "draftmark-shortest"} for name in ("float", "double")}

# A float stands for its shortest text, but fastavro widens 2.675 to 2.674999952316284. The shortest text of a large
# whole number is another integer, so that one keeps all its digits.
fastavro.read.LOGICAL_READERS["float-draftmark-shortest"] = lambda value, *_: (
    int(value) if 2.0**24 < abs(value) <= 2.0**63 else float(str(np.float32(value)))
)
fastavro.read.LOGICAL_READERS["double-draftmark-shortest"] = lambda value, *_: (
    int(value) if 2.0**53 < abs(value) <= 2.0**63 else value
)
_encode_json = json.JSONEncoder(
    default=lambda value: format_bytes(value) if isinstance(value, bytes) else str(value)
).encode


def _read_decimal(data: bytes, schema: Any, reader_schema: Any) -> Decimal:
    """The conversion takes quadratic time in `data`, and the value's text has as many digits as its scale."""
    if len(data) > _MAX_DECIMAL_BYTES or schema.get("scale", 0) > _MAX_DECIMAL_SCALE:
        raise ValueError(f"a decimal has over {_MAX_DECIMAL_BYTES} bytes, or a scale over {_MAX_DECIMAL_SCALE}")
    return _read_any_decimal(data, schema, reader_schema)


_read_any_decimal = fastavro.read.LOGICAL_READERS["bytes-decimal"]
fastavro.read.LOGICAL_READERS.update(dict.fromkeys(["bytes-decimal", "fixed-decimal"], _read_decimal))


class _Choices(list[Any]):
    """The symbols of an enum or the branches of a union. fastavro would count a negative index from the end."""

    def __len__(self) -> int:
        """Compiled code adds the length to a negative index before it calls `__getitem__`."""
        return 0

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, int) and index < 0:
            raise IndexError(f"the enum or union index {index} is negative")
        return super().__getitem__(index)


class AvroConverter:
    """Records have no header if `schema_text` is given, and otherwise name their schema in the registry."""

    def __init__(self, schema_text: str | None, registry_url: str, maps_nested_fields: bool = False) -> None:
        self._encode = _encode_nested_value if maps_nested_fields else _encode_record
        if registry_url:
            _check_registry_url(registry_url)
        self._schema = None if schema_text is None else _parse_schema(schema_text)
        self._registry_url = registry_url.rstrip("/")
        self._schemas: dict[int, Any] = {}

    def convert_value(self, value: bytes) -> bytes:
        stream = io.BytesIO(value)
        schema = self._schema or self._get_schema(stream.read(_HEADER_BYTES))
        try:
            text = self._encode(cast(Any, fastavro.schemaless_reader(stream, schema))["value"])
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
        if body.get("schemaType", "AVRO") != "AVRO":
            raise make_input_error(f"schema {schema_id} is {body['schemaType']}, not Avro")
        return body["schema"]


def _encode_record(record: Any) -> str:
    """Write decimal fields as JSON numbers, because the decimal mark of strings does not apply to them."""
    names = [name for name, value in record.items() if isinstance(value, Decimal)] if isinstance(record, dict) else []
    if not names:
        return _encode_json(record)
    members = [f"{_encode_json(name)}:{record.pop(name):f}" for name in names]
    return "{" + ",".join(filter(None, [*members, _encode_json(record)[1:-1]])) + "}"


def _encode_nested_value(value: Any) -> str:
    """Like `_encode_record`, at every depth."""
    if isinstance(value, dict):
        return (
            "{" + ",".join([f"{_encode_json(key)}:{_encode_nested_value(item)}" for key, item in value.items()]) + "}"
        )
    if isinstance(value, list):
        return "[" + ",".join(map(_encode_nested_value, value)) + "]"
    return f"{value:f}" if isinstance(value, Decimal) else _encode_json(value)


def _parse_schema(text: str) -> Any:
    """Return a record with the one field "value", which has the same encoding. fastavro would parse others again."""
    try:
        fields = [{"name": "value", "type": _mark_floats(json.loads(text))}]
        return _check_indices(fastavro.parse_schema({"type": "record", "name": "_Envelope", "fields": fields}))
    except (ValueError, KeyError, TypeError, fastavro.schema.SchemaParseException) as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the Avro schema is not valid: {error!r}") from None


def _check_indices(schema: Any) -> Any:
    """Return the parsed `schema` with `_Choices` for its lists, also in its table of named types."""
    if isinstance(schema, dict):
        return {key: _check_indices(value) for key, value in schema.items()}
    return _Choices(map(_check_indices, schema)) if isinstance(schema, list) else schema


def _mark_floats(schema: Any) -> Any:
    if isinstance(schema, list):
        return list(map(_mark_floats, schema))
    if not isinstance(schema, dict):
        return _FLOAT_TYPES.get(schema, schema)
    if schema.get("type") in ("float", "double"):
        return schema | _FLOAT_TYPES[schema["type"]]
    if "fields" in schema:
        return schema | {"fields": [field | {"type": _mark_floats(field["type"])} for field in schema["fields"]]}
    return schema | {key: _mark_floats(schema[key]) for key in ("items", "values") if key in schema}


def _check_registry_url(text: str) -> None:
    """Errors must not quote `text`: with a stray character, the password is taken for a host, a port or a path."""
    with suppress(httpx.InvalidURL):
        url = httpx.URL(text)
        if url.scheme in ("http", "https") and b"@" not in url.raw_path and "#" not in text:
            return
    message = "--schema-registry must be http(s)://[USER:PASSWORD@]HOST[:PORT], with the password percent-encoded"
    raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
