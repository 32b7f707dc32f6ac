"""The digest by which an unfinished restore recognizes its backup, also after an upgrade.

It covers the fields of index format 2, in their order. A field that a later version adds must not change it.
"""

from collections.abc import Sequence
from typing import Any

import msgspec

from draftmark.catalog.schema import TableSchema
from draftmark.storage.backup_location import compute_checksum

_SCHEMA_FIELD_COUNT, _COLUMN_FIELD_COUNT, _ORIGIN_FIELD_COUNT, _ROUTING_FIELD_COUNT = 15, 7, 8, 8


def list_content_digests(schema: TableSchema, file_names: list[str], unfinished_batches: Sequence[Any]) -> list[str]:
    """Return the digest, and then the other one that version 0.4.0 may have stored for a table with an origin."""
    fields = _take_fields(msgspec.to_builtins(schema), _SCHEMA_FIELD_COUNT)
    fields["columns"] = [_take_fields(column, _COLUMN_FIELD_COUNT) for column in fields["columns"]]
    batches = [
        each | {"routing": each["routing"][:_ROUTING_FIELD_COUNT]} for each in msgspec.to_builtins(unfinished_batches)
    ]
    origins: list[dict[str, Any] | None] = [None]
    if origin := fields["origin"]:
        origins = [
            _take_fields(origin, _ORIGIN_FIELD_COUNT)
            | {"has_unrecorded_files": flag, "tick_offset": origin["tick_offset"]}
            for flag in (False, True)
        ]
    return [compute_checksum(msgspec.json.encode([fields | {"origin": each}, file_names, batches])) for each in origins]


def _take_fields(fields: dict[str, Any], count: int) -> dict[str, Any]:
    return dict(list(fields.items())[:count])
