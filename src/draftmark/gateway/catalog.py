"""Each gateway's copy of the tables, SQL views and users, kept consistent by a lease.

Every change also writes VERSION_KEY. A gateway uses its copy for LEASE_S after it, or another process of its host,
sent a majority read of that key that showed nothing newer. A change returns LEASE_S after a majority shows it, so by
then no gateway uses an older copy. Renewals do not involve the coordinator's leader, so losing one member delays no
query.

Without a majority, the view's witnesses renew a lease for estimates, since a change reaches their copies before its
wait begins. A gateway that lacks the change loads it from there. That ends MAX_OUTAGE_S after the last majority read.

CREATE TABLE invalidates no copy, because a gateway renews its lease before it reports an unknown table. It still waits
for the last change that did, which may have freed the name. The value of VERSION_KEY starts with that change's id.
"""

import asyncio
import hashlib
import itertools
import logging
import time
import uuid
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator import records
from draftmark.coordinator.base import Coordinator, Snapshot, VersionedValue
from draftmark.coordinator.records import TABLES_PREFIX, decode_record
from draftmark.coordinator.table_records import SQL_VIEWS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.long_statements import run_sql_work
from draftmark.gateway.served_view import ServedView
from draftmark.gateway.shared_read import ReadResult, SharedRead
from draftmark.gateway.users import ADMIN_USER_NAME, UserRecord, create_credentials, create_decoy_credentials
from draftmark.gateway.witness_reader import WitnessReader
from draftmark.process.formats import get_active_formats
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.tokens import MAX_SQL_LENGTH
from draftmark.sql.views import Relations, ViewDefinition

USERS_PREFIX = records.USERS_PREFIX
VERSION_KEY = records.CATALOG_VERSION_KEY
LEASE_S = 1.0
MAX_OUTAGE_S = 3600.0  # No user can be revoked during an outage.

_RENEWAL_INTERVAL_S = 0.2
_RETRY_INTERVAL_S = 0.02
_FENCE_TIMEOUT_S = 1.0
_MAX_VERIFIED_TOKEN_COUNT = 100_000
_CHANGE_ID_BYTES = 16
_DECOY_USER = UserRecord("", "restricted", create_decoy_credentials("", b""))  # An unknown name takes as long.

_password_executor = FairExecutor(1, 256, "password checks", admits_every_share=True)

logger = logging.getLogger(__name__)


class Catalog:
    def __init__(
        self,
        coordinator: Coordinator,
        admin_token: str,
        shared_read: SharedRead | None = None,
        witnesses: WitnessReader | None = None,
    ) -> None:
        self._witnesses = witnesses
        self._shared_read = shared_read or SharedRead()
        self._coordinator = coordinator
        self._admin = UserRecord(ADMIN_USER_NAME, "admin", create_credentials(admin_token))
        self._revision = -1
        self._confirmed_tick = 0  # The copy has every change that was committed before a shard opened this tick.
        self._snapshots = dict.fromkeys((TABLES_PREFIX, SQL_VIEWS_PREFIX, USERS_PREFIX), Snapshot())
        self._validated_at = -LEASE_S  # When the last successful renewal was sent, by time.monotonic().
        self._change_ids: set[bytes] = set()  # Those that the last majority read showed.
        self._lease_expiry_time = 0.0  # When every lease from before those changes has expired, by time.monotonic().
        self._renewal: asyncio.Task[None] | None = None
        self._witness_load_lock = asyncio.Lock()
        self._verified_tokens = {_hash_token(admin_token): self._admin}
        self._verifications: dict[tuple[bytes, UserRecord | None], asyncio.Task[bool]] = {}
        self._pending_origins: set[tuple[str, str]] = set()  # The user name and client host of each prioritized check.
        self.tables: dict[str, TableSchema] = {}
        self.relations = Relations(self.tables, {})  # Replaced as a whole, like `tables`.
        self.tables_revision = 0  # Of the last change to one of `tables`.
        self.users: dict[str, UserRecord] = {}

    async def run_renewals(self) -> None:
        witness_renewal: asyncio.Task[bool] | None = None
        try:
            while True:
                start_time = time.monotonic()
                if not self._is_validated_within(_RENEWAL_INTERVAL_S / 2):
                    await self._join_renewal()
                if self._witnesses:
                    self._witnesses.is_preferred = self._needs_witnesses()
                    if self._witnesses.is_preferred and (witness_renewal is None or witness_renewal.done()):
                        witness_renewal = asyncio.create_task(self._renew_through_witnesses())
                await asyncio.sleep(start_time + _RENEWAL_INTERVAL_S - time.monotonic())
        finally:
            await cancel_tasks([witness_renewal] if witness_renewal else [])

    def _needs_witnesses(self) -> bool:
        return not self._is_validated_within(LEASE_S / 2) and self._is_validated_within(MAX_OUTAGE_S)

    async def _renew_through_witnesses(self) -> bool:
        """Return whether the copy holds every change that returned before this call."""
        if (witnesses := self._witnesses) is None or not await witnesses.confirm_view():
            return False
        revision = witnesses.catalog_revision
        async with self._witness_load_lock:
            with suppress(DraftmarkError):
                await self._load_catalog(revision, witnesses.read_prefixes)
        return revision <= self._revision

    def has_lease(self) -> bool:
        return self._is_validated_within(LEASE_S)

    def has_read_lease(self) -> bool:
        """Return whether the copy may be used for an estimate."""
        if self.has_lease():
            return True
        if self._witnesses is None or not self._witnesses.has_lease():
            return False
        return self._witnesses.catalog_revision <= self._revision and self._is_validated_within(MAX_OUTAGE_S)

    def _is_validated_within(self, max_age_s: float) -> bool:
        min_time = time.monotonic() - max_age_s
        if self._validated_at <= min_time:
            sent_at_s, revision = self._shared_read.get_result()
            if revision <= self._revision:
                self._validated_at = max(self._validated_at, sent_at_s)
        return self._validated_at > min_time

    async def ensure_lease(self, timeout_s: float, is_read: bool = False) -> None:
        has_lease = self.has_read_lease if is_read else self.has_lease
        if not has_lease():
            await self._renew_until(has_lease, timeout_s)

    async def refresh(self, timeout_s: float, is_read: bool = False) -> None:
        """Return once the copy holds every change that returned before this call. `is_read` accepts the witnesses."""
        await self._renew_until(lambda: False, timeout_s, is_read)

    async def _renew_until(self, is_sufficient: Callable[[], bool], timeout_s: float, is_read: bool = False) -> None:
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(timeout_s):
                while self._validated_at < start_time and not is_sufficient():
                    if is_read and self._needs_witnesses() and await self._renew_through_witnesses():
                        return
                    await self._join_renewal()
        except TimeoutError:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the gateway cannot reach the coordinator") from None

    async def get_table(self, name: str, timeout_s: float) -> TableSchema:
        if name not in self.tables or not self.has_lease():
            await self.refresh(timeout_s)
        self.relations.refuse_query_log(name)
        if name in self.relations.views:
            raise build_unsupported_error(f'this request for view "{name}"', "it needs a table")
        if name not in self.tables:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{name}" does not exist')
        return self.tables[name]

    def get_current_schema(self, schema: TableSchema) -> TableSchema:
        """Return this copy's definition of the table, which may have been altered or renamed since `schema`."""
        for table in itertools.chain([self.tables.get(schema.name)], self.tables.values()):
            if table and table.table_id == schema.table_id:
                return table
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{schema.name}" was dropped during the request')

    async def confirm_tables(self, schemas: Sequence[TableSchema], view: ServedView, timeout_s: float) -> None:
        """Raise UNKNOWN_TABLE if `view`, or an earlier one, lacks one of the tables because it was dropped."""
        if not all(map(view.has_table, schemas)):
            # From cluster version 4, a witness has each drop before a view reflects it. See controller/announcer.py.
            await self.refresh(timeout_s, is_read=get_active_formats().messages >= 2)
            for schema in schemas:
                self.get_current_schema(schema)

    async def find_user_by_name(self, name: str, timeout_s: float) -> UserRecord | None:
        """Without a coordinator quorum, a known user is still found, so that it can read the status and metrics."""
        try:
            if name != ADMIN_USER_NAME:
                await self.ensure_lease(timeout_s, is_read=True)
        except DraftmarkError:
            if name not in self.users:
                raise
        return self.users.get(name)

    async def find_user_by_token(self, token: str, timeout_s: float, client_host: str = "") -> UserRecord | None:
        digest = _hash_token(token)
        if self._verified_tokens.get(digest) is self._admin:
            return self._admin
        user_name, separator, password = token.partition(":")
        user = await self.find_user_by_name(user_name, timeout_s) if separator else None
        if digest in self._verified_tokens:
            return self._verified_tokens[digest]
        if not separator:
            return None
        key = (digest, user)
        if key not in self._verifications:  # A client that opens many connections at once takes one slot of the queue.
            self._verifications[key] = task = asyncio.create_task(
                self._verify_password(user or _DECOY_USER, password, client_host)
            )
            task.add_done_callback(lambda done: self._verifications.pop(key).cancelled() or done.exception())
        if not await asyncio.shield(self._verifications[key]) or user is None:
            return None
        if len(self._verified_tokens) < _MAX_VERIFIED_TOKEN_COUNT and self.users.get(user_name) == user:
            self._verified_tokens[digest] = user
        return user

    async def _verify_password(self, user: UserRecord, password: str, client_host: str) -> bool:
        """Wrong passwords delay no other user. A host's first pending check also overtakes the user's other ones."""
        origin = user.name, client_host
        is_first = origin not in self._pending_origins
        self._pending_origins.add(origin)
        try:
            with QueryBudget(user.name):
                return await _password_executor.run_function(partial(user.verify_password, password), is_cheap=is_first)
        finally:
            if is_first:
                self._pending_origins.remove(origin)

    async def commit_change(
        self,
        create_writes: Callable[[], Mapping[str, bytes | None]],
        timeout_s: float,
        invalidates_copies: bool = True,
        read_conditions: Callable[[], Awaitable[dict[str, int]]] | None = None,
        is_slow: bool = False,
    ) -> None:
        """Commit `create_writes()`, a function of the current catalog, and return once a majority shows the change.

        `read_conditions` returns the revisions that other keys must still have at the commit. With `is_slow`,
        `create_writes` runs in a thread. If the catalog changes meanwhile, the commit fails and it runs again.
        """
        try:
            async with asyncio.timeout(timeout_s):
                revision = None
                while revision is None:
                    version = await self._coordinator.read_entry(VERSION_KEY)
                    expected_revision = version.revision if version else 0
                    await self._load_catalog(expected_revision)
                    await self._wait_for_majority(expected_revision)  # A refusal also reveals the catalog.
                    change_id = version.value[:_CHANGE_ID_BYTES] if version else bytes(_CHANGE_ID_BYTES)
                    value = (uuid.uuid4().bytes if invalidates_copies else change_id) + uuid.uuid4().bytes
                    expected = {**(await read_conditions() if read_conditions else {}), VERSION_KEY: expected_revision}
                    writes = {**await run_sql_work(create_writes, MAX_SQL_LENGTH * is_slow), VERSION_KEY: value}
                    try:
                        revision = await self._coordinator.commit_transaction(expected, writes)
                    except (DraftmarkError, asyncio.CancelledError):
                        await self._fence_change(expected_revision, change_id)
                        raise
                await self._wait_for_majority(revision)
                if invalidates_copies:  # A renewal may have seen the change before the witnesses had it.
                    self._lease_expiry_time = time.monotonic() + LEASE_S
        except TimeoutError:
            message = "the coordinator did not confirm the statement within timeout_ms; it may still take effect"
            raise DraftmarkError(ErrorCode.TIMEOUT, message) from None

    async def _fence_change(self, expected_revision: int, change_id: bytes) -> None:
        """Keep a transaction that is still in flight from being committed after the client's next statement."""
        with suppress(DraftmarkError, TimeoutError):
            async with asyncio.timeout(_FENCE_TIMEOUT_S):
                writes = {VERSION_KEY: change_id + uuid.uuid4().bytes}
                await self._coordinator.commit_transaction({VERSION_KEY: expected_revision}, writes)

    async def confirm_write(self, schema: TableSchema, last_tick: int, timeout_s: float) -> None:
        """Raise UNKNOWN_TABLE if the table had lost its name before a shard gave its new rows `last_tick`.

        A replacement takes effect at a tick that is issued after its commit, so one read serves all rows of a tick.
        """
        if last_tick > self._confirmed_tick:
            await self.refresh(timeout_s)
            self._confirmed_tick = max(self._confirmed_tick, last_tick)
        self.get_current_schema(schema)

    async def wait_for_old_leases(self) -> None:
        """Return once no gateway uses a copy that was invalid when the last `commit_change` ended."""
        await asyncio.sleep(self._lease_expiry_time - time.monotonic())

    async def _wait_for_majority(self, revision: int) -> None:
        while True:
            with suppress(DraftmarkError):
                if min(await self._read_revisions()) >= revision:
                    return
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _read_revisions(self) -> list[int]:
        entries = await self._coordinator.read_majority(VERSION_KEY)
        change_ids = {entry.value[:_CHANGE_ID_BYTES] for entry in entries if entry}
        if change_ids != self._change_ids:
            self._change_ids, self._lease_expiry_time = change_ids, time.monotonic() + LEASE_S
        return [entry.revision if entry else 0 for entry in entries]

    async def _join_renewal(self) -> None:
        """Return once a renewal has ended, or after _RENEWAL_INTERVAL_S."""
        if self._renewal is None or self._renewal.done():
            self._renewal = asyncio.create_task(self._renew_lease())
        for renewal in (await asyncio.wait([self._renewal], timeout=_RENEWAL_INTERVAL_S))[0]:
            renewal.result()

    async def _renew_lease(self) -> None:
        send_time = time.monotonic()
        try:
            revision = max(await self._read_revisions())
            self._shared_read.publish_result(ReadResult(send_time, revision))
            await self._load_catalog(revision)
            self._validated_at = max(self._validated_at, send_time)
        except DraftmarkError as error:
            logger.debug("catalog lease not renewed: %s", error)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _read_prefixes(self, prefixes: list[str], min_revision: int) -> list[Snapshot]:
        read_prefix = self._coordinator.read_recent_prefix
        return await asyncio.gather(*(read_prefix(each, min_revision, self._snapshots[each]) for each in prefixes))

    async def _load_catalog(
        self, revision: int, read_prefixes: Callable[[list[str], int], Awaitable[list[Snapshot]]] | None = None
    ) -> None:
        """Load records that are at least as new as `revision`, which is that of VERSION_KEY."""
        if revision <= self._revision:
            return
        snapshots = self._snapshots  # A lagging member must not take their records back.
        min_revision = max(revision, *(snapshot.revision for snapshot in snapshots.values()))
        table_entries, view_entries, user_entries = await (read_prefixes or self._read_prefixes)(
            list(snapshots), min_revision
        )
        if revision <= self._revision:
            return
        if fence := user_entries.get(records.VERSION_FENCE_KEY):
            records.require_known_version(decode_record(fence.value, records.VersionFence).format_version)
        tables = [decode_record(entry.value, TableSchema) for entry in table_entries.values()]
        users = [user for name, user in self.users.items() if USERS_PREFIX + name in user_entries]
        previous = self._snapshots[USERS_PREFIX]
        users += decode_users({key: entry for key, entry in user_entries.items() if previous.get(key) != entry})
        views = decode_views(view_entries)
        self._revision = revision
        self._snapshots = {TABLES_PREFIX: table_entries, SQL_VIEWS_PREFIX: view_entries, USERS_PREFIX: user_entries}
        self.tables = {schema.name: schema for schema in tables}
        self.relations = Relations(self.tables, {view.name: view for view in views})
        self.tables_revision = max((entry.revision for entry in table_entries.values()), default=0)
        self.users = {user.name: user for user in (*users, self._admin)}
        self._verified_tokens = {
            digest: user for digest, user in self._verified_tokens.items() if self.users.get(user.name) == user
        }


def decode_views(entries: Mapping[str, VersionedValue]) -> list[ViewDefinition]:
    return [decode_record(entry.value, ViewDefinition) for entry in entries.values()]


def decode_users(entries: Mapping[str, VersionedValue]) -> list[UserRecord]:
    return [
        decode_record(entry.value, UserRecord) for key, entry in entries.items() if key != records.VERSION_FENCE_KEY
    ]


def _hash_token(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="surrogatepass")).digest()
