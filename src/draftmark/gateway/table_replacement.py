"""ALTER TABLE ... SET (replace_with): another table takes a table's name, grants and views at one watermark.

The change commits atomically with a read of the issued tick. The controller reads the catalog after it issues a tick,
so every later view lacks the old table. A query that has missed the change thus notices it, and runs again.
"""

import re
import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from draftmark.catalog.schema import REPLACING_NAME_PREFIX, TableSchema
from draftmark.catalog.ticks import format_watermark, parse_watermark
from draftmark.coordinator.base import ABSENT_ENTRY, MAX_TRANSACTION_KEY_COUNT, Coordinator
from draftmark.coordinator.records import TICK_KEY, decode_record, encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import BacklogEntry
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.catalog import USERS_PREFIX, Catalog
from draftmark.gateway.sql_views import encode_view
from draftmark.gateway.users import require_creator
from draftmark.gateway.view_cache import ViewCache
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.statements import ReplaceTable
from draftmark.sql.parsing.table_definitions import copy_definition
from draftmark.sql.parsing.tokens import check_limit

MAX_DEPENDENT_VIEW_COUNT = 100  # They change in the same transaction.

_MAX_USER_COUNT = MAX_TRANSACTION_KEY_COUNT - MAX_DEPENDENT_VIEW_COUNT - 4  # In one transaction.
_TIMEOUT_S = 5.0
_STAGING_NAME = re.compile(REPLACING_NAME_PREFIX + "(?P<table_id>[0-9a-f]+)_[0-9a-f]{16}")

_Writes = dict[str, bytes | None]


class TableReplacer:
    def __init__(self, coordinator: Coordinator, catalog: Catalog, view_cache: ViewCache) -> None:
        self._coordinator = coordinator
        self._catalog = catalog
        self._view_cache = view_cache

    async def replace_table(self, statement: ReplaceTable, user: User, deadline: float) -> None:
        catalog = self._catalog
        await catalog.refresh(deadline - time.monotonic())
        old, new = [await catalog.get_table(name, _TIMEOUT_S) for name in (statement.table_name, statement.source_name)]
        for schema in (old, new):
            require_creator(user, schema)
        if (match := _STAGING_NAME.fullmatch(new.name)) and match["table_id"] != old.table_id:
            message = f'another table has taken the name "{old.name}" during the load, and was not replaced'
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, message)
        if (view := await self._view_cache.acquire_current_view(deadline - time.monotonic())).lagging_shards:
            message = f"shard-{min(view.lagging_shards)} is lagging, so the table was not replaced"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; retry when it has returned")
        issued_tick, is_replaced = 0, False

        async def read_issued_tick() -> dict[str, int]:
            nonlocal issued_tick
            entry = await self._coordinator.read_entry(TICK_KEY) or ABSENT_ENTRY
            issued_tick = decode_record(entry.value or b"0", int)
            return {TICK_KEY: entry.revision}

        def plan_writes() -> _Writes:
            nonlocal is_replaced
            schemas = catalog.get_current_schema(old), catalog.get_current_schema(new)
            writes, grant_writes = self._plan_swap(*schemas, issued_tick + 1), self._plan_grants(*schemas)
            is_replaced = len(grant_writes) <= _MAX_USER_COUNT
            return writes | grant_writes if is_replaced else dict(islice(grant_writes.items(), _MAX_USER_COUNT))

        while not is_replaced:
            await catalog.commit_change(plan_writes, deadline - time.monotonic(), read_conditions=read_issued_tick)
        await catalog.wait_for_old_leases()
        with suppress(DraftmarkError):  # The statement is committed; this only gives it a watermark with the new rows.
            await self._view_cache.acquire_view(issued_tick + 1, _TIMEOUT_S)

    def _plan_swap(self, old: TableSchema, new: TableSchema, first_tick: int) -> _Writes:
        if old.table_id == new.table_id or copy_definition(old, "") != copy_definition(new, ""):
            hint = (
                f'it must be another table, created with (LIKE "{old.name}" INCLUDING ALL) since the last ALTER TABLE'
            )
            raise build_invalid_error(f'"{new.name}" cannot replace table "{old.name}": {hint}')
        writes: _Writes = {}
        for view in self._catalog.relations.views.values():
            bindings = tuple(
                replace(each, relation_id=new.table_id) if each.relation_id == old.table_id else each
                for each in view.bindings
            )
            writes |= encode_view(replace(view, bindings=bindings)) if bindings != view.bindings else {}
        check_limit("the number of views that name a replaced table", len(writes), MAX_DEPENDENT_VIEW_COUNT)
        renamed = replace(new, name=old.name, owner_id=old.owner_id, first_tick=first_tick)
        renamed = replace(renamed, lineage_id=old.lineage_id if isinstance(old.lineage_id, str) else old.table_id)
        writes |= plan_table_drop(old)
        return writes | {get_table_key(new.name): None, get_table_key(old.name): encode_record(renamed)}

    def _plan_grants(self, old: TableSchema, new: TableSchema) -> _Writes:
        """Give each user the same privileges on `new` as on `old`."""
        writes: _Writes = {}
        table_ids = {schema.table_id for schema in self._catalog.tables.values()} - {new.table_id}
        for user in self._catalog.users.values():
            copied = {(new.table_id, privilege) for table_id, privilege in user.grants if table_id == old.table_id}
            if copied != {grant for grant in user.grants if grant[0] == new.table_id}:
                grants = frozenset(grant for grant in user.grants if grant[0] in table_ids) | copied
                writes[USERS_PREFIX + user.name] = encode_record(replace(user, grants=grants))
        return writes

    async def wait_for_first_tick(
        self, schema: TableSchema, request: QueryRequest, backlog_entry: BacklogEntry
    ) -> float:
        """Keep a query from reading the table at a watermark before its `first_tick`. Return the wait in seconds."""
        if request.as_of is not None and parse_watermark(request.as_of) < schema.first_tick:
            message = f'as_of is before {format_watermark(schema.first_tick)}, when table "{schema.name}" was replaced'
            raise build_invalid_error(f"{message} or created")
        if self._view_cache.latest_rows.tick >= schema.first_tick:
            return 0.0
        backlog_entry.release()
        start_time = time.monotonic()
        await self._view_cache.acquire_view(schema.first_tick, _TIMEOUT_S)
        return time.monotonic() - start_time

    async def has_replaced_table(self, schemas: Sequence[TableSchema]) -> bool:
        """Return whether one of the tables of a failed query was replaced during it."""
        if all(map(self._view_cache.latest_rows.has_table, schemas)):
            return False
        with suppress(DraftmarkError):
            await self._catalog.refresh(_TIMEOUT_S)
        current = (self._catalog.tables.get(schema.name, schema) for schema in schemas)
        return any(new.first_tick > old.first_tick for new, old in zip(current, schemas, strict=True))
