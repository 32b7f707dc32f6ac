"""Restores a backup. Each table is filled under a temporary name, and gets its own name once it is complete."""

import asyncio
import secrets
import uuid
from collections.abc import Callable, Collection, Mapping
from contextlib import closing
from functools import partial

import numpy as np
from msgspec.structs import replace

from draftmark.backup.batch_records import read_batch_records
from draftmark.backup.cluster_state import check_complete, read_issued_tick, wait_for_view
from draftmark.backup.file_names import RowFile
from draftmark.backup.index import BackupIndex, TableBackup, check_files_exist, find_newest_index, read_index
from draftmark.backup.retries import ReportProgress, retry_step
from draftmark.backup.row_loader import RowLoader
from draftmark.controller.health import fetch_manifest
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.coordinator.table_records import STREAMS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import LEASE_S, USERS_PREFIX, Catalog
from draftmark.gateway.users import UserRecord
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.ingest.routing_maps import RoutingMaps
from draftmark.replication.client import ShardClient
from draftmark.schema import TableOrigin, TableSchema
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.batch_archive import RECORD_TYPE
from draftmark.storage.commands import ImportRecords, encode_entry
from draftmark.tasks import gather_bounded

_TIMEOUT_S = 30.0
_USERS_PER_TRANSACTION = 16  # A user's grants can take 50 KB.
_RECORDS_PER_ENTRY = 50_000
_MAX_BUFFERED_RECORD_BYTES = 64 << 20


def open_backup(location: BackupLocation, table_names: Collection[str]) -> BackupIndex:
    """Return the newest index. With `table_names`, it has only those tables, and no user."""
    file_sizes = location.list_files()
    if (index_name := find_newest_index(file_sizes)) is None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{location} holds no finished backup")
    index = read_index(location, index_name)
    if table_names:
        tables = {table.schema.name: table for table in index.tables}
        if unknown_names := set(table_names) - tables.keys():
            message = f'the backup has no table "{min(unknown_names)}"; it has {", ".join(tables) or "none"}'
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, message)
        index = replace(index, tables=[table for name, table in tables.items() if name in table_names], users=[])
    check_files_exist(location, index, file_sizes, "")
    return index


class BackupRestorer:
    """Every step is idempotent, so another run resumes an interrupted one."""

    def __init__(self, context: ProcessContext, location: BackupLocation, index: BackupIndex) -> None:
        self.notices: list[str] = []
        self._context = context
        self._location = location
        self._index = index
        self._tick = index.tick
        context.require_copies()
        self._catalog = Catalog(context.coordinator, secrets.token_hex(16))
        self._mask_change = secrets.randbits(52)  # JSON clients read it as a double.

    async def restore_backup(self, report_progress: ReportProgress) -> None:
        await retry_step(self._check_preconditions)
        pending = []
        for table in self._index.tables:
            await self._commit_change(partial(_plan_creation, table, self._tick, self._mask_change))
            schema = _get_copy(self._catalog, table, self._tick)
            if schema.name == _get_temporary_name(schema.table_id):
                pending.append((table, schema))
            else:
                self.notices.append(f'table "{schema.name}" was already restored from this backup, and is unchanged')
        with closing(ShardClient(self._context)) as shard_client:
            await retry_step(partial(self._import_batch_records, shard_client, pending))
        files = [(schema, name, row_count) for table, schema in pending for name, row_count in table.files.items()]
        files.sort(key=lambda file: _get_through_tick(file[1]))  # Windows then span short ranges of event time.
        await RowLoader(self._context, self._location, files, report_progress).load_files()
        await retry_step(partial(self._check_row_counts, pending))
        for table, schema in pending:
            for name, position in table.streams.items():
                key = f"{STREAMS_PREFIX}{schema.table_id}/{name}"
                writes = {key: encode_record(position)}
                await retry_step(partial(self._context.coordinator.commit_transaction, {key: 0}, writes))
            await self._commit_change(partial(_plan_rename, table, self._tick))
        await self._restore_users()
        await asyncio.sleep(LEASE_S)

    async def _check_preconditions(self) -> None:
        await self._catalog.refresh(_TIMEOUT_S)
        for table in self._index.tables:
            if _find_copy(self._catalog, table, self._tick) is None:
                _check_name_is_free(self._catalog, table)
        # The ticks in batch records and `truncated_tick` must precede those of all new rows.
        if (await wait_for_view(self._context, await read_issued_tick(self._context) + 1)).tick < self._tick:
            message = f"the backup's watermark, {self._index.watermark}, is ahead of the cluster's clock"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)

    async def _commit_change(self, plan_writes: Callable[[Catalog], Mapping[str, bytes | None]]) -> None:
        await retry_step(partial(self._catalog.commit_change, partial(plan_writes, self._catalog), _TIMEOUT_S))
        await retry_step(partial(self._catalog.refresh, _TIMEOUT_S))

    async def _import_batch_records(
        self, shard_client: ShardClient, pending: list[tuple[TableBackup, TableSchema]]
    ) -> None:
        """A record does not name its table, so all are imported once for each distinct way of locating them."""
        shard_sets = (tuple(sorted(self._context.topology.shards)), ())
        targets = set()
        for table, schema in pending:
            maps = RoutingMaps(self._context.coordinator, schema.table_id)
            await maps.select_version(shard_sets)
            targets.add((maps.home_shard_ids, schema.key_mask ^ table.schema.key_mask))
        names = list(self._index.batch_files)
        while names and targets:
            content = bytearray()
            while names and len(content) < _MAX_BUFFERED_RECORD_BYTES:
                content += await asyncio.to_thread(read_batch_records, self._location, names.pop())
            for home_shard_ids, mask_change in targets:
                records = np.frombuffer(content, RECORD_TYPE).copy()
                records["key"][:, 0] ^= np.uint64(mask_change)
                homes = np.array(home_shard_ids)[records["key"][:, 1] % len(home_shard_ids)]
                calls = (_send_records(shard_client, key, records[homes == key]) for key in home_shard_ids)
                await gather_bounded(calls, 16)

    async def _check_row_counts(self, pending: list[tuple[TableBackup, TableSchema]]) -> None:
        context = self._context
        manifest = await fetch_manifest(context, await wait_for_view(context, await read_issued_tick(context) + 1))
        check_complete(context, manifest)
        for table, schema in pending:
            view = manifest.tables.get(schema.table_id)
            row_count = sum(model.rows.row_count for model in view.models) if view else 0
            if row_count != (expected_count := sum(table.files.values())) and not (view and view.retained_tick):
                message = f'table "{schema.name}" has {row_count} rows, expected {expected_count}'
                raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{message}; drop it and restore again")

    async def _restore_users(self) -> None:
        table_ids = {
            table.schema.table_id: _get_copy(self._catalog, table, self._tick).table_id for table in self._index.tables
        }
        users = []
        for user in self._index.users:
            grants = frozenset((table_ids[key], privilege) for key, privilege in user.grants if key in table_ids)
            user = replace(user, grants=grants)
            if user.name not in self._catalog.users:
                users.append(user)
            elif self._catalog.users[user.name] != user:
                self.notices.append(f'user "{user.name}" already exists, and keeps its password, role and grants')
        for start in range(0, len(users), _USERS_PER_TRANSACTION):
            await self._commit_change(partial(_plan_users, users[start : start + _USERS_PER_TRANSACTION]))


async def _send_records(shard_client: ShardClient, shard_id: int, records: np.ndarray) -> None:
    for start in range(0, len(records), _RECORDS_PER_ENTRY):
        entry = encode_entry([ImportRecords(records[start : start + _RECORDS_PER_ENTRY].tobytes())])
        await shard_client.call_primary(shard_id, WRITE, WriteRequest(shard_id, memoryview(entry)), _TIMEOUT_S)


def _get_through_tick(file_name: str) -> int:
    return file.row_set.through_tick if (file := RowFile.from_name(file_name)) else 0


def _get_temporary_name(table_id: str) -> str:
    return f"restoring_{table_id}"


def _find_copy(catalog: Catalog, table: TableBackup, tick: int) -> TableSchema | None:
    """A copy that a user has renamed does not count."""
    for schema in catalog.tables.values():
        is_copy = schema.origin and (schema.origin.table_id, schema.origin.tick) == (table.schema.table_id, tick)
        if is_copy and schema.name in (table.schema.name, _get_temporary_name(schema.table_id)):
            return schema
    return None


def _get_copy(catalog: Catalog, table: TableBackup, tick: int) -> TableSchema:
    if (schema := _find_copy(catalog, table, tick)) is None:
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{table.schema.name}" was dropped during the restore')
    return schema


def _check_name_is_free(catalog: Catalog, table: TableBackup) -> None:
    if table.schema.name in catalog.tables:
        message = f'table "{table.schema.name}" already exists; rename or drop it, or select other tables with --table'
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, message)


def _plan_creation(table: TableBackup, tick: int, mask_change: int, catalog: Catalog) -> dict[str, bytes]:
    if _find_copy(catalog, table, tick):
        return {}
    source, table_id = table.schema, uuid.uuid4().hex[:16]
    origin = TableOrigin(source.table_id, tick, source.key_namespace, source.key_mask ^ mask_change)
    name = _get_temporary_name(table_id)
    schema = replace(source, name=name, table_id=table_id, origin=origin, deletion_count=0, tombstone_tick=0)
    return {get_table_key(name): encode_record(schema)}


def _plan_rename(table: TableBackup, tick: int, catalog: Catalog) -> dict[str, bytes | None]:
    schema, name = _get_copy(catalog, table, tick), table.schema.name
    if schema.name == name:
        return {}
    _check_name_is_free(catalog, table)
    return {get_table_key(schema.name): None, get_table_key(name): encode_record(replace(schema, name=name))}


def _plan_users(users: list[UserRecord], catalog: Catalog) -> dict[str, bytes]:
    return {USERS_PREFIX + user.name: encode_record(user) for user in users if user.name not in catalog.users}
