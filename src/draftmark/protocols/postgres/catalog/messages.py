"""What a gateway and its catalog process exchange: length-prefixed MessagePack."""

import uuid
import zlib
from collections.abc import Sequence
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, Literal

import msgspec

from draftmark.catalog.access import Grants
from draftmark.catalog.schema import TableSchema
from draftmark.protocols.postgres.errors import SqlState
from draftmark.protocols.postgres.types import ELEMENT_OIDS, Oid, ResultColumn, get_column_oid
from draftmark.sql.views import ViewDefinition

QUERY_TIMEOUT_S = 5

_FIRST_USER_OID = 16_384
# MessagePack carries these types as strings.
_PYTHON_TYPES: dict[int, type] = {
    Oid.DATE: date,
    Oid.TIME: time,
    Oid.TIMESTAMP: datetime,
    Oid.INTERVAL: timedelta,
    Oid.NUMERIC: Decimal,
    Oid.UUID: uuid.UUID,
}


class CatalogRequest(msgspec.Struct):
    sql: str
    variables: dict[str, str]  # JSON, by the names that catalog.sql reads with getvariable.
    time_zone: str
    is_description: bool
    now: datetime | None = None
    view_definitions: dict[int, str] = {}  # By OID. The database would keep several copies of a variable.


class CatalogResponse(msgspec.Struct):
    columns: list[ResultColumn] = []
    rows: list[Any] = []
    changed_settings: list[tuple[str, str | None, bool]] = []
    signals: dict[int, Literal["cancel", "terminate"]] = {}
    error: tuple[SqlState, str] | None = None

    def decode_rows(self) -> list[list[Any]]:
        return [
            [_decode_value(value, column.oid) for value, column in zip(row, self.columns, strict=True)]
            for row in self.rows
        ]


def _decode_value(value: Any, oid: int) -> Any:
    if isinstance(value, list):
        return [_decode_value(element, ELEMENT_OIDS[oid]) for element in value]
    return msgspec.convert(value, _PYTHON_TYPES[oid]) if value is not None and oid in _PYTHON_TYPES else value


def encode_frame(message: CatalogRequest | CatalogResponse) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(4) + body


def describe_relations(
    tables: Sequence[TableSchema], views: Sequence[ViewDefinition], grants: Grants | None
) -> tuple[list[dict[str, Any]], dict[int, str]]:
    """Return the relations, and the text of each view by its OID.

    An OID derives from the relation's id, so that it is the same on every gateway and after others are dropped.
    """
    relations: dict[int, dict[str, Any]] = {}
    oids_by_id, views_by_id = {}, {view.view_id: view for view in views}
    schemas = [*tables, *(TableSchema(view.name, view.columns, view.view_id) for view in views)]
    for table in sorted(schemas, key=lambda table: table.name):
        oid = _FIRST_USER_OID + zlib.crc32(f"{table.name}/{table.table_id}".encode()) % 2**30
        while oid in relations:
            oid += 1
        columns = [
            {
                "name": column.name,
                "number": number,
                "type": get_column_oid(column),
                "modifier": (column.precision << 16 | column.scale) + 4 if column.precision else -1,
                "not_null": column.name in table.required_columns,
                "expression": column.expression and f"({column.expression})",
            }
            for number, column in enumerate(table.columns, 1)
        ]
        is_readable = grants is None or (table.table_id, "SELECT") in grants  # None: the role needs no grants.
        relations[oid] = {"oid": oid, "name": table.name, "is_readable": is_readable, "columns": columns}
        oids_by_id[table.table_id] = oid
    for view_id, view in views_by_id.items():
        input_oids = [oids_by_id[each.relation_id] for each in view.bindings if each.relation_id in oids_by_id]
        relations[oids_by_id[view_id]] |= {"is_readable": True, "is_view": True, "input_oids": input_oids}
    return list(relations.values()), {oids_by_id[view.view_id]: view.sql for view in views}
