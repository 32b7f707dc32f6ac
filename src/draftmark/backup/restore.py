"""Restores a backup. Each table is filled under a temporary name, and gets its own name once it is complete."""

import asyncio
import secrets
import uuid
from collections.abc import Callable, Collection, Mapping
from functools import partial
from itertools import zip_longest

import msgspec
from msgspec.structs import replace

from draftmark.backup.batch_records import import_batch_records
from draftmark.backup.cluster_state import read_complete_view, read_issued_tick, read_tick_jumps, wait_for_view
from draftmark.backup.index import BackupIndex, TableBackup, check_files_exist, find_newest_index, read_index
from draftmark.backup.retries import ReportProgress, retry_step
from draftmark.backup.row_ages import get_ingest_tick, group_by_age, subtract_jumps, translate_ingest_tick
from draftmark.backup.row_loader import RowLoader
from draftmark.backup.sql_views import (
    find_matching_copies,
    find_obstacle,
    plan_moved_view,
    rebind_view,
    select_views,
    sort_views,
    translate_view,
)
from draftmark.backup.unfinished_batches import reopen_batches
from draftmark.catalog.schema import RESTORING_NAME_PREFIX, TableOrigin, TableSchema
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.coordinator.table_records import STREAMS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import LEASE_S, USERS_PREFIX, Catalog
from draftmark.gateway.ddl import check_table_limit, check_user_limit
from draftmark.gateway.roles import RoleGraph
from draftmark.gateway.sql_views import encode_view
from draftmark.gateway.users import UserRecord
from draftmark.replication.lost_keys import LostKeys, record_lost_keys
from draftmark.sql.views import ViewDefinition
from draftmark.storage.backup_location import BackupLocation

_TIMEOUT_S = 30.0
_USERS_PER_TRANSACTION = 16  # A user's grants can take 50 KB.


def open_backup(location: BackupLocation, table_names: Collection[str]) -> BackupIndex:
    """Return the newest index. With `table_names`, it has only those tables and their views, and no user."""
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
        self._source_jumps = list(index.tick_jumps)  # Without those that this cluster has.
        self._min_ingest_tick = 0  # Before it, this cluster's ticks may have been ahead of the source's.
        context.require_copies()
        self._catalog = Catalog(context.coordinator, secrets.token_hex(16))
        self._mask_change = secrets.randbits(52)  # JSON clients read it as a double.

    async def restore_backup(self, report_progress: ReportProgress) -> list[TableBackup]:
        """Return the tables that this run has finished."""
        finished = await retry_step(self._check_preconditions)
        # The ticks in batch records and `truncated_tick` must precede those of all new rows.
        tick_offset = max(0, self._tick - await retry_step(self._wait_for_next_tick))
        target_jumps = await retry_step(partial(read_tick_jumps, self._context))
        self._source_jumps = subtract_jumps(self._source_jumps, target_jumps)
        own_jumps = subtract_jumps(target_jumps, self._index.tick_jumps)
        self._min_ingest_tick = max((each.end_tick for each in own_jumps if each.duration_us < 0), default=0)
        pending, copies = [], []
        for table in self._index.tables:
            if (schema := finished.get(table.schema.name)) is None:
                await self._commit_change(partial(_plan_creation, table, self._tick, self._mask_change, tick_offset))
                schema = _get_copy(self._catalog, table, self._tick)
            copies.append((table, schema))
            if schema.is_restoring and schema.tick_offset < tick_offset:
                message = f"the backup's watermark, {self._index.watermark}, has moved ahead of the cluster's clock"
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'{message}; drop "{schema.name}" and restore again')
            if schema.is_restoring:
                pending.append((table, schema))
            else:
                self.notices.append(f'table "{schema.name}" was already restored from this backup, and is skipped')
        schemas = [(table.schema, schema) for table, schema in pending]
        generations = await retry_step(self._read_generations)
        await retry_step(partial(import_batch_records, self._context, self._location, self._index.batch_files, schemas))
        await self._load_rows(pending, report_progress)
        await retry_step(partial(self._check_row_counts, pending))
        tick = await retry_step(partial(read_issued_tick, self._context))
        for table, schema in copies:
            self._report_overdue_rows(table, schema, tick)
        table_ids = {table.schema.table_id: schema.table_id for table, schema in copies}
        await self._take_over_abandoned_copies(copies)
        await self._restore_users(table_ids)
        await self._restore_views(table_ids)
        for table, schema in pending:
            await retry_step(partial(reopen_batches, self._context, table, schema))
            await retry_step(partial(self._restore_streams, table, schema))
            finished_tick = await retry_step(partial(read_issued_tick, self._context))
            if table.has_lost_keys:
                lost_keys = LostKeys(schema.table_id, tuple(sorted(self._context.topology.shards)), finished_tick)
                await retry_step(partial(record_lost_keys, self._context.topology, [lost_keys]))
                message = f'a recovery may have lost idempotency keys of table "{table.schema.name}"'
                self.notices.append(f"{message}, so it refuses new keys until `draftmark cluster accept-duplicates`")
            await self._check_no_recovery(generations)
            await self._commit_change(partial(_plan_rename, table, self._tick, finished_tick))
        for table in self._index.tables:
            for schema in _list_copies(self._catalog, table):
                if schema.is_restoring:
                    message = f'table "{schema.name}" is an unfinished restore of another backup'
                    self.notices.append(f'{message} of "{table.schema.name}"; drop it to free its space')
        await asyncio.sleep(LEASE_S)
        return [table for table, _ in pending]

    async def _check_preconditions(self) -> dict[str, TableSchema]:
        """Return by name the tables that an interrupted run has finished, which may have been changed since."""
        await self._catalog.refresh(_TIMEOUT_S)
        copies = [(table, each) for table in self._index.tables for each in _list_copies(self._catalog, table)]
        finished, new_table_count = {}, 0
        if any(table.can_finish_copy(each, self._tick) for table, each in copies):
            finished = {each.name: each for table, each in copies if _is_finished_copy(each, table, self._tick)}
        for table in self._index.tables:
            schema = finished.get(table.schema.name) or _find_copy(self._catalog, table, self._tick)
            if schema is None or schema.is_restoring:
                _check_name_is_free(self._catalog, table)
            new_table_count += schema is None
        check_table_limit(self._catalog, new_table_count)
        check_user_limit(self._catalog, sum(user.name not in self._catalog.users for user in self._index.users))
        return finished

    async def _read_generations(self) -> dict[int, int]:
        await (topology := self._context.topology).refresh()
        return {shard_id: epoch.generation for shard_id, epoch in topology.epochs.items()}

    async def _check_no_recovery(self, generations: Mapping[int, int]) -> None:
        """`list_affecting_losses` assumes that a recovery before `finished_tick` has lost nothing of this restore."""
        for shard_id, generation in (await retry_step(self._read_generations)).items():
            if generation != generations.get(shard_id, 0):
                message = f"shard-{shard_id} was recovered during the restore, and may have lost restored data"
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; run the command again to resume")

    async def _wait_for_next_tick(self) -> int:
        return (await wait_for_view(self._context, await read_issued_tick(self._context) + 1)).tick

    def _get_ingest_tick(self, table: TableBackup, schema: TableSchema, file_name: str) -> int:
        return translate_ingest_tick(get_ingest_tick(table.schema, file_name), self._source_jumps, schema.tick_offset)

    async def _commit_change(self, plan_writes: Callable[[Catalog], Mapping[str, bytes | None]]) -> None:
        await retry_step(partial(self._catalog.commit_change, partial(plan_writes, self._catalog), _TIMEOUT_S))
        await retry_step(partial(self._catalog.refresh, _TIMEOUT_S))

    async def _load_rows(self, pending: list[tuple[TableBackup, TableSchema]], report_progress: ReportProgress) -> None:
        row_count = sum(sum(table.files.values()) for table, _ in pending)
        loader = RowLoader(self._context, self._location, row_count, report_progress)
        jumps = self._index.tick_jumps
        for groups in zip_longest(*(group_by_age(table.schema, table.files, jumps) for table, _ in pending)):
            steps = [(table, schema, names) for (table, schema), names in zip(pending, groups, strict=True) if names]
            ingest_ticks = {
                (schema, name, table.files[name]): get_ingest_tick(table.schema, name)
                for table, schema, names in steps
                for name in names
            }
            # In this order, windows span short ranges of event time.
            await loader.load_files(sorted(ingest_ticks, key=ingest_ticks.__getitem__))
            if ends := [(table, schema, names[-1]) for table, schema, names in steps if table.schema.retention_us]:
                end_tick, _ = await retry_step(partial(read_complete_view, self._context))
                for table, schema, name in ends:
                    ticks = (end_tick, self._get_ingest_tick(table, schema, name))
                    if ticks[1] >= self._min_ingest_tick:
                        await self._commit_change(partial(_plan_ingest_ticks, table, self._tick, ticks))

    async def _restore_streams(self, table: TableBackup, schema: TableSchema) -> None:
        """Write nothing once a concurrent run has renamed the table, since its streams may have advanced."""
        coordinator, table_key = self._context.coordinator, get_table_key(schema.name)
        for name, position in table.streams.items():
            writes = {f"{STREAMS_PREFIX}{schema.table_id}/{name}": encode_record(position)}
            while entry := await coordinator.read_entry(table_key):
                if await coordinator.commit_transaction({table_key: entry.revision}, writes):
                    break

    async def _check_row_counts(self, pending: list[tuple[TableBackup, TableSchema]]) -> None:
        _, manifest = await read_complete_view(self._context)
        for table, schema in pending:
            view = manifest.tables.get(schema.table_id)
            row_count = sum(model.rows.row_count for model in view.models) if view else 0
            if row_count != (expected_count := sum(table.files.values())):
                message = f'table "{schema.name}" has {row_count} rows, expected {expected_count}'
                raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{message}; drop it and restore again")

    def _report_overdue_rows(self, table: TableBackup, schema: TableSchema, tick: int) -> None:
        expiry_tick = tick - (schema.retention_us or tick)
        names = [
            name
            for name in table.files
            if self._min_ingest_tick <= self._get_ingest_tick(table, schema, name) <= expiry_tick
        ]
        if row_count := sum(table.files[name] for name in names):
            self.notices.append(
                f'{row_count:,} rows of table "{table.schema.name}" in the backup are older than its retention; '
                "they expire an eighth of it after the table gets its name, unless you raise it above their age"
            )

    async def _take_over_abandoned_copies(self, copies: list[tuple[TableBackup, TableSchema]]) -> None:
        """A run that was interrupted before the backup changed may have restored views and grants for its own copy."""
        table_ids = {
            other.table_id: schema.table_id
            for table, schema in copies
            for other in _list_copies(self._catalog, table)
            if other.is_restoring and other.table_id != schema.table_id
        }
        for name in [
            name for name, view in self._catalog.relations.views.items() if view != rebind_view(view, table_ids)
        ]:
            await self._commit_change(partial(_plan_moved_view, name, table_ids))
        names = [name for name, user in self._catalog.users.items() if any(key in table_ids for key, _ in user.grants)]
        for start in range(0, len(names), _USERS_PER_TRANSACTION):
            await self._commit_change(
                partial(_plan_moved_grants, names[start : start + _USERS_PER_TRANSACTION], table_ids)
            )

    async def _restore_views(self, table_ids: Mapping[str, str]) -> None:
        """A view may also read the target's own tables and views, or those that an earlier restore has copied."""
        tables, relation_ids, copies = self._catalog.tables, dict(table_ids), dict[str, TableSchema]()
        for binding in (each for view in self._index.sql_views for each in view.bindings):
            origin = (schema := tables.get(binding.name)) and schema.origin
            if schema and origin and origin.table_id == binding.relation_id:
                copies.setdefault(binding.relation_id, schema)
        selected_ids = select_views(sources := sort_views(self._index.sql_views), table_ids)
        for source in sources:
            input_ids = find_matching_copies(source, copies, self._tick) | relation_ids
            view = translate_view(source, input_ids, self._catalog.relations)
            is_selected = source.view_id in selected_ids
            if is_selected:
                await self._commit_change(partial(_plan_view, view))
            if (relations := self._catalog.relations).has_relation_id(view.view_id):
                relation_ids[source.view_id] = view.view_id
            elif is_selected:
                self.notices.append(f'view "{view.name}" is skipped: {find_obstacle(view, relations)}')

    async def _restore_users(self, table_ids: Mapping[str, str]) -> None:
        """`table_ids` maps the id of each table in the backup to that of its copy."""
        users, source_role_ids = [], {user.user_id for user in self._index.users if user.is_group}
        for user in self._index.users:
            grants = frozenset((table_ids[key], privilege) for key, privilege in user.grants if key in table_ids)
            user = replace(user, grants=grants)
            restored = replace(user, role_ids=user.role_ids & source_role_ids)  # The target may have a dropped role.
            if user.name not in self._catalog.users:
                users.append(restored)
            elif self._catalog.users[user.name] not in (user, restored):
                self.notices.append(f'user "{user.name}" already exists, and keeps its password, role and grants')
        role_ids = {user.user_id for user in users if user.is_group}
        names = [name for name, user in self._catalog.users.items() if user.role_ids & role_ids]
        for start in range(0, len(names), _USERS_PER_TRANSACTION):
            await self._commit_change(partial(_plan_ended_memberships, names[start : start + _USERS_PER_TRANSACTION]))
        users.sort(key=lambda user: not user.is_group)  # A resumed restore must find no member without its role.
        for start in range(0, len(users), _USERS_PER_TRANSACTION):
            await self._commit_change(partial(_plan_users, users[start : start + _USERS_PER_TRANSACTION]))


def _list_copies(catalog: Catalog, table: TableBackup) -> list[TableSchema]:
    return [each for each in catalog.tables.values() if each.origin and each.origin.table_id == table.schema.table_id]


def _is_finished_copy(schema: TableSchema, table: TableBackup, tick: int) -> bool:
    """A statement can also give an unfinished copy its name. Version 0.3.0 recorded no `finished_tick`."""
    origin = schema.origin
    assert origin is not None
    is_finished = origin.finished_tick > 0 or not origin.restore_id
    return is_finished and origin.tick == tick and schema.name == table.schema.name


def _find_copy(catalog: Catalog, table: TableBackup, tick: int) -> TableSchema | None:
    """Return a finished copy that has lost no row or column to a statement, or else one that can be finished."""
    for schema in sorted(_list_copies(catalog, table), key=lambda each: (each.is_restoring, each.table_id)):
        is_whole = schema.columns == table.schema.columns and schema.deletion_count == 0
        if (is_whole and _is_finished_copy(schema, table, tick)) or table.can_finish_copy(schema, tick):
            return schema
    return None


def _get_copy(catalog: Catalog, table: TableBackup, tick: int) -> TableSchema:
    if (schema := _find_copy(catalog, table, tick)) is None:
        raise DraftmarkError(
            ErrorCode.UNKNOWN_TABLE, f'table "{table.schema.name}" was dropped or changed during the restore'
        )
    return schema


def _check_name_is_free(catalog: Catalog, table: TableBackup) -> None:
    if table.schema.name in catalog.tables or table.schema.name in catalog.relations.views:
        message = f'table "{table.schema.name}" already exists; rename or drop it, or select other tables with --table'
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, message)


def _plan_creation(
    table: TableBackup, tick: int, mask_change: int, tick_offset: int, catalog: Catalog
) -> dict[str, bytes]:
    source, table_id, digest = table.schema, uuid.uuid4().hex[:16], table.compute_content_digest(tick)
    if (schema := _find_copy(catalog, table, tick)) and schema.origin:
        updated = replace(schema, origin=replace(schema.origin, tick=tick, content_digest=digest))
        return {} if schema.origin.tick == tick else {get_table_key(schema.name): encode_record(updated)}
    check_table_limit(catalog, 1)
    key_mask = source.key_mask ^ mask_change
    origin = TableOrigin(source.table_id, tick, source.key_namespace, key_mask, str(mask_change), digest)
    origin = replace(origin, tick_offset=tick_offset)
    name = RESTORING_NAME_PREFIX + table_id
    truncated_tick = source.truncated_tick and max(source.truncated_tick - tick_offset, 1)
    schema = replace(source, name=name, table_id=table_id, origin=origin, truncated_tick=truncated_tick)
    schema = replace(schema, deletion_count=0, truncation_number=0, tombstone_tick=0)
    schema = replace(schema, may_be_outdated=False, dropped_tick=0, first_tick=0, lineage_id=msgspec.UNSET)
    return {get_table_key(name): encode_record(schema)}


def _plan_ingest_ticks(table: TableBackup, tick: int, ticks: tuple[int, int], catalog: Catalog) -> dict[str, bytes]:
    """Record nothing if an earlier run may have loaded younger rows: it passed this step, or was of version 0.3.0."""
    schema = _get_copy(catalog, table, tick)
    if not (schema.origin and schema.origin.restore_id) or any(each >= ticks[1] for _, each in schema.ingest_ticks):
        return {}
    origin = replace(schema.origin, ingest_ticks=(*schema.ingest_ticks, ticks))
    return {get_table_key(schema.name): encode_record(replace(schema, origin=origin))}


def _plan_rename(table: TableBackup, tick: int, finished_tick: int, catalog: Catalog) -> dict[str, bytes | None]:
    schema, name = _get_copy(catalog, table, tick), table.schema.name
    if schema.name == name:
        return {}
    _check_name_is_free(catalog, table)
    renamed = replace(schema, name=name, origin=schema.origin and replace(schema.origin, finished_tick=finished_tick))
    return {get_table_key(schema.name): None, get_table_key(name): encode_record(renamed)}


def _plan_view(view: ViewDefinition, catalog: Catalog) -> Mapping[str, bytes | None]:
    relations = catalog.relations
    return {} if relations.has_relation_id(view.view_id) or find_obstacle(view, relations) else encode_view(view)


def _plan_moved_view(name: str, table_ids: Mapping[str, str], catalog: Catalog) -> Mapping[str, bytes | None]:
    return plan_moved_view(name, table_ids, catalog.relations)


def _plan_moved_grants(names: list[str], table_ids: Mapping[str, str], catalog: Catalog) -> dict[str, bytes]:
    writes = {}
    for user in filter(None, map(catalog.users.get, names)):
        grants = frozenset((table_ids.get(key, key), privilege) for key, privilege in user.grants)
        writes[USERS_PREFIX + user.name] = encode_record(replace(user, grants=grants))
    return writes


def _plan_ended_memberships(names: list[str], catalog: Catalog) -> dict[str, bytes]:
    """DROP ROLE leaves its id in the members' records, where a restored role would find it."""
    graph, writes = RoleGraph(catalog.users), {}
    for user in filter(None, map(catalog.users.get, names)):
        role_ids = frozenset(role.user_id for role in graph.list_direct_roles(user))
        writes[USERS_PREFIX + user.name] = encode_record(replace(user, role_ids=role_ids))
    return writes


def _plan_users(users: list[UserRecord], catalog: Catalog) -> dict[str, bytes]:
    writes = {USERS_PREFIX + user.name: encode_record(user) for user in users if user.name not in catalog.users}
    check_user_limit(catalog, len(writes))
    return writes
