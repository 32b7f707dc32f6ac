"""The gateway's side of the exactly-once write protocol, which journal/exactly-once.md describes."""

import asyncio
import dataclasses
import hashlib
import random
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import takewhile

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES
from draftmark.concurrency.tasks import wait_for_result
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TOPOLOGY_PREFIX, decode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.admission import IngestAdmission
from draftmark.ingest.chunk_sizes import (
    build_size_error,
    group_chunks,
    list_chunks,
    measure_chunk,
    plan_chunks,
)
from draftmark.ingest.dispatcher import Dispatcher, PieceTicks
from draftmark.ingest.hashing import compute_digest, compute_slots
from draftmark.ingest.keys import PERMANENT_KEY_PREFIX, STREAM_KEY_PREFIX, split_fingerprint
from draftmark.ingest.lost_pieces import (
    BatchIdentity,
    find_refusal_cause,
    has_later_deletion,
    has_later_write,
    has_only_pieces_of,
    omit_shards,
)
from draftmark.ingest.outbox import COMMAND_TIMEOUT_S
from draftmark.ingest.primary_keys import drop_losing_rows
from draftmark.ingest.restored_pieces import separate_restored_rows
from draftmark.ingest.routing import RoutingMap
from draftmark.ingest.routing_history import LaggingShards
from draftmark.ingest.routing_maps import RoutingMaps
from draftmark.ingest.shard_directory import ShardDirectory
from draftmark.ingest.splitting import Chunk
from draftmark.ingest.write_order import Sender, fence_shards
from draftmark.replication.client import ShardClient
from draftmark.replication.lost_keys import list_shards_with_lost_keys
from draftmark.replication.override import list_affecting_losses, list_lost_ticks, list_unrecorded_overrides
from draftmark.storage.column_buffers import combine_column
from draftmark.storage.commands import (
    BATCH_ID_BYTES,
    BATCH_KEY_BYTES,
    DIGEST_BYTES,
    AppendRows,
    Applied,
    BatchFinished,
    BatchOpened,
    FindStoredKey,
    FinishBatch,
    ListMapVersions,
    MapVersions,
    OpenBatch,
    Piece,
    ReleasePieces,
    Result,
    Routing,
    RowsAppended,
    StoredKey,
    TooManyBatches,
)
from draftmark.storage.shard_state import ABANDONED_TICK, LOST_TICK, MAX_TICK, UNKNOWN_DIGEST, is_same_digest

CHUNK_BYTES = 8 << 20
MAX_INLINE_BYTES = 2 << 20  # A smaller batch is hashed on the event loop, which is cheaper than a thread switch.
LEASE_RETRY_S = 0.1
LEASE_RENEWAL_S = 2.0
MAX_BACKLOG_S = 8.0  # While rows have waited longer for a shard, a new batch would probably time out.
MAX_LOCAL_WAIT_S = 15.0
# A backup sets it to a tick. Batches with permanent keys wait until it is deleted, or that tick is published.
BARRIER_KEY = TOPOLOGY_PREFIX + "backup_barrier"
MAX_BARRIER_DURATION_S = 25.0
_MAX_BARRIER_WAIT_S = 8.0
_CAPACITY_POLL_S = 0.1
_FIRST_ADOPTED_CHUNK_INDEX = 1 << 31  # Above the index of any original chunk; see `Routing.adopt_chunks`.
_MAP_VERSIONS_TIMEOUT_S = 5.0


@dataclasses.dataclass(frozen=True)
class _Batch:
    schema: TableSchema
    rows: pa.Table
    size_bytes: int
    idempotency_key: str | None
    digest: bytes
    slots: np.ndarray | None  # None if no row is routed by key.
    shard_count: int  # That a chunk can have pieces on.
    chunk_row_count: int
    chunk_sizes: dict[range, int]
    is_too_large: bool  # It is then accepted only as a retry.
    sender: Sender
    batch_key: bytes = b""  # Of `idempotency_key`, once its home is known.

    @property
    def is_stream(self) -> bool:
        return (self.idempotency_key or "").startswith(STREAM_KEY_PREFIX)

    @property
    def is_key_permanent(self) -> bool:
        """Whether the shards keep the key of its pieces without a limit. A stream retries only its last batch."""
        return (self.idempotency_key or "").startswith(PERMANENT_KEY_PREFIX) and not self.is_stream

    @property
    def identity(self) -> BatchIdentity:
        return BatchIdentity(self.schema.table_id, self.idempotency_key or "", self.digest, self.rows.num_rows)

    @property
    def stream_key(self) -> bytes:
        """Identifies the table and the stream: the batches' keys differ only in the offset after their last colon."""
        name = f"{self.schema.table_id}/{(self.idempotency_key or '').rpartition(':')[0]}"
        return hashlib.blake2b(name.encode(errors="surrogatepass"), digest_size=8).digest()


class BatchWriter:
    def __init__(
        self,
        context: ProcessContext,
        shard_client: ShardClient,
        get_published_tick: Callable[[], int],
        get_issued_tick: Callable[[], int] = lambda: 0,
        get_lagging_shards: Callable[[], Mapping[int, int | None]] = dict,
    ) -> None:
        self._context = context
        self._shard_client = shard_client
        self._get_published_tick = get_published_tick
        self._get_issued_tick = get_issued_tick
        self._get_lagging_shards = get_lagging_shards  # Of the published view.
        self._admission = IngestAdmission()
        self._dispatcher = Dispatcher(shard_client, lambda: self._admission.batch_count, get_issued_tick)
        self._shards = ShardDirectory(context.topology, context.config.host_id, self._dispatcher.list_unwritable_shards)
        self._routing_maps: dict[str, RoutingMaps] = {}
        self._tasks: set[asyncio.Task[tuple[int, int]]] = set()

    async def start(self) -> None:
        self._dispatcher.start()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._dispatcher.close()

    async def admit_local_batch(self, schema: TableSchema, has_backlog: Callable[[], bool]) -> None:
        """Check that a batch would be stored on this host, and wait until the cluster has capacity for it."""
        if schema.placement != "arrival":
            message = f"a local load needs placement = 'arrival', and table \"{schema.name}\" has '{schema.placement}'"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
        deadline_s = time.monotonic() + MAX_LOCAL_WAIT_S
        while has_backlog() or not self._admission.has_spare_capacity(self._get_published_tick(), time.monotonic()):
            if time.monotonic() > deadline_s:
                raise DraftmarkError(ErrorCode.OVERLOADED, "the cluster has no spare capacity for a local load")
            await asyncio.sleep(_CAPACITY_POLL_S)
        self.require_local_shard()

    def require_local_shard(self) -> None:
        self._shards.require_local_shard()

    async def write_batch(
        self,
        schema: TableSchema,
        rows: pa.Table,
        idempotency_key: str | None,
        is_retry_only: bool = False,
        wait_for_truncation: Callable[[], Awaitable[None]] | None = None,
        confirm_schema: Callable[[], Awaitable[None]] | None = None,
    ) -> tuple[int, int]:
        """Store validated `rows` durably and return the first and last of their ticks.

        After OVERLOADED, LIMIT_EXCEEDED or IDEMPOTENCY_CONFLICT this call has stored nothing. After another error the
        batch may be partly stored, and a call with the same `idempotency_key` completes it. After a cancellation
        or an error, more rows may be stored, but none after a later write that overrides them; see write_order.py.
        With `is_retry_only`, a new key is an IDEMPOTENCY_CONFLICT. Pass `wait_for_truncation` while answers may still
        have the rows up to `schema.truncated_tick`. `confirm_schema` runs if the key has an earlier attempt, and must
        raise an error if that tick is outdated.
        """
        if idempotency_key and idempotency_key.startswith(PERMANENT_KEY_PREFIX):
            await self._wait_for_barrier()
        if (backlog_s := self._dispatcher.measure_backlog_s()) > MAX_BACKLOG_S:
            message = f"earlier rows have waited {backlog_s:.0f} s for their shard; the limit is {MAX_BACKLOG_S:.0f} s"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        size_bytes = rows.get_total_buffer_size()
        self._admission.admit_batch(size_bytes, self._get_published_tick(), time.monotonic())
        sender, shard_count = Sender(), len(self._context.topology.shards)
        prepare = partial(_prepare_batch, schema, rows, size_bytes, idempotency_key, shard_count, sender)
        task = asyncio.create_task(
            self._write_admitted_batch(prepare, size_bytes, is_retry_only, wait_for_truncation, confirm_schema)
        )
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)
        try:
            return await asyncio.shield(task)
        finally:
            sender.is_abandoned = True

    async def fence_abandoned_writes(self, timeout_s: float) -> None:
        await fence_shards(self._shard_client, list(self._context.topology.shards), timeout_s)

    async def find_used_keys(self, schema: TableSchema, idempotency_keys: list[str]) -> list[str]:
        """Return the keys that have a record, without creating one."""
        maps = self._get_routing_maps(schema)
        routing = Routing(batch_id=bytes(BATCH_ID_BYTES), chunk_row_count=1, map_version=0, shard_id=None)

        async def has_record(idempotency_key: str) -> bool:
            batch_key, shard_id = self._locate_home(schema, split_fingerprint(idempotency_key)[0], maps)
            # A truncated_tick would change an open record.
            command = OpenBatch(batch_key, bytes(DIGEST_BYTES), routing, False, 0, schema.table_id, False)
            result = await self._dispatcher.submit_command(shard_id, command)
            if isinstance(result, BatchFinished):
                is_truncated = 0 < result.first_tick <= schema.truncated_tick
                return not is_truncated or idempotency_key.startswith(STREAM_KEY_PREFIX)
            return isinstance(result, BatchOpened)

        try:
            async with asyncio.timeout(COMMAND_TIMEOUT_S):
                shard_ids, excluded_shard_ids = self._shards.get_shard_sets()
                # The table's first routing map names the home shards.
                await maps.select_version((shard_ids, excluded_shard_ids if schema.placement == "key" else ()))
                flags = await asyncio.gather(*(has_record(key) for key in idempotency_keys))
        except TimeoutError:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "a shard with deduplication records is not answering") from None
        return [key for key, is_used in zip(idempotency_keys, flags, strict=True) if is_used]

    async def find_shards(
        self,
        schema: TableSchema,
        key_values: Iterable[str | int | None],
        through_tick: int | None = None,
        lagging_shards: LaggingShards = None,
    ) -> set[int]:
        """Return every shard that can hold rows with these placement keys, up to the watermark `through_tick`."""
        if schema.placement != "key" or schema.placement_column is None:
            return set(self._context.topology.shards)
        keys = pa.array(list(key_values), ARROW_TYPES[schema.get_column(schema.placement_column).storage_type])
        maps = self._get_routing_maps(schema)
        return await maps.find_shards(compute_slots(keys), through_tick, lagging_shards) if len(keys) else set()

    async def _wait_for_barrier(self) -> None:
        deadline_s = time.monotonic() + _MAX_BARRIER_WAIT_S
        while barrier := self._context.topology.get_entry(BARRIER_KEY):
            if decode_record(barrier.value, int) <= self._get_published_tick():
                return
            if time.monotonic() > deadline_s:
                raise DraftmarkError(ErrorCode.OVERLOADED, "a backup is choosing its watermark; retry the batch")
            await asyncio.sleep(_CAPACITY_POLL_S)

    def _discard_task(self, task: asyncio.Task[tuple[int, int]]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            task.exception()  # Marks it as retrieved, in case the caller was cancelled.

    async def _write_admitted_batch(
        self,
        prepare: Callable[[], _Batch],
        size_bytes: int,
        is_retry_only: bool,
        wait_for_truncation: Callable[[], Awaitable[None]] | None,
        confirm_schema: Callable[[], Awaitable[None]] | None,
    ) -> tuple[int, int]:
        async def wait_outside_timeout() -> None:
            assert wait_for_truncation is not None
            timeout.reschedule(None)
            await wait_for_truncation()
            timeout.reschedule(asyncio.get_running_loop().time() + COMMAND_TIMEOUT_S)

        try:
            async with asyncio.timeout(COMMAND_TIMEOUT_S) as timeout:
                batch = prepare() if size_bytes <= MAX_INLINE_BYTES else await asyncio.to_thread(prepare)
                first_tick, last_tick = await self._store_batch(
                    batch, is_retry_only, wait_outside_timeout if wait_for_truncation else None, confirm_schema
                )
        except TimeoutError:
            message = f"the batch was not stored on all of its shards within {COMMAND_TIMEOUT_S:.0f} s"
            message += self._dispatcher.describe_last_error()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; retry with the same Idempotency-Key") from None
        finally:
            self._admission.release_batch(size_bytes)
        self._admission.record_acknowledgement(last_tick, time.monotonic())
        return first_tick, last_tick

    async def _store_batch(
        self,
        batch: _Batch,
        is_retry_only: bool,
        wait_for_truncation: Callable[[], Awaitable[None]] | None,
        confirm_schema: Callable[[], Awaitable[None]] | None,
    ) -> tuple[int, int]:
        maps = self._get_routing_maps(batch.schema)
        if batch.is_too_large:
            if not (batch.idempotency_key and await self.find_used_keys(batch.schema, [batch.idempotency_key])):
                raise build_size_error()
            plan = partial(plan_chunks, batch.rows, batch.chunk_row_count, 2 * CHUNK_BYTES, batch.shard_count)
            chunk_sizes = await asyncio.to_thread(plan, is_limited=False)
            batch = dataclasses.replace(batch, chunk_sizes=chunk_sizes or {})
        routing = await self._propose_routing(batch, maps)
        batch_key, home_shard_id = self._locate_home(batch.schema, batch.idempotency_key, maps)
        if batch.idempotency_key is not None:
            batch = dataclasses.replace(batch, batch_key=batch_key)
        if not self._dispatcher.get_outbox(home_shard_id).is_writable:
            message = f"shard-{home_shard_id}, which holds the batch's deduplication record, is not answering"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        schema, is_permanent = batch.schema, routing.has_permanent_pieces
        creates_record = not (is_retry_only or batch.is_too_large or self._has_lost_keys(batch, home_shard_id))
        open_command = OpenBatch(
            batch_key, batch.digest, routing, is_permanent, schema.truncated_tick, schema.table_id, creates_record
        )
        if wait_for_truncation and await self._may_reuse_key(batch, home_shard_id, open_command):
            await wait_for_truncation()
        is_retry, command = False, open_command
        while True:
            result, command = await self._dispatcher.submit_command(home_shard_id, command), open_command
            if isinstance(result, TooManyBatches):
                code = ErrorCode.UNAVAILABLE if is_retry else ErrorCode.OVERLOADED
                raise DraftmarkError(code, f"shard-{home_shard_id} has too many unfinished batches")
            if isinstance(result, Applied):
                if batch.is_too_large:
                    raise build_size_error()
                if not is_retry_only:
                    raise _build_lost_keys_error(batch, home_shard_id)
                raise DraftmarkError(
                    ErrorCode.IDEMPOTENCY_CONFLICT, f"Idempotency-Key {batch.idempotency_key!r} is new"
                )
            assert isinstance(result, BatchOpened | BatchFinished)
            if confirm_schema and not is_retry and (isinstance(result, BatchFinished) or result.routing != routing):
                await confirm_schema()
            if isinstance(result, BatchFinished) and result.last_tick == LOST_TICK:
                if not batch.is_stream:
                    raise _build_loss_error(batch, "a shard before the backup")
                return result.first_tick, result.first_tick
            if not any(is_same_digest(result.digest, each) for each in (batch.digest, UNKNOWN_DIGEST)):
                message = (
                    f'Idempotency-Key {batch.idempotency_key!r} was used on table "{batch.schema.name}" with other rows'
                )
                raise DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, message)
            if isinstance(result, BatchFinished):
                if batch.schema.truncated_tick >= result.first_tick > 0 and result.last_tick != ABANDONED_TICK:
                    raise DraftmarkError(
                        ErrorCode.ALREADY_EXISTS,
                        f"a concurrent TRUNCATE deleted only a part of the batch with Idempotency-Key "
                        f"{batch.idempotency_key!r}, so a retry would store rows twice; TRUNCATE the table again first",
                    )
                await self._wait_for_overrides(batch, result.last_tick)
                if not (refusal := self._find_loss(batch, result, home_shard_id)):
                    return result.first_tick, result.last_tick
                reopened = await self._recover_routing(batch, maps, routing, result, refusal)
                command = replace(command, routing=reopened, creates_record=True, reopened_last_tick=result.last_tick)
                continue
            if batch.batch_key and result.may_have_lost_record and not result.routing.reopened_tick:
                if lost := await self._find_lost_record(batch, result):
                    is_retry, finish = True, FinishBatch(batch_key, result.routing.batch_id, *lost, True, is_permanent)
                    await self._dispatcher.submit_command(home_shard_id, finish)
                    continue
                if self._has_lost_keys(batch, home_shard_id):
                    raise _build_lost_keys_error(batch, home_shard_id)
            await self._check_restored_rows(batch, result.routing)
            renew = partial(self._dispatcher.submit_command, home_shard_id, replace(open_command, creates_record=False))
            published_tick, lagging_shards = self._get_published_tick(), self._get_lagging_shards()
            if result.routing.reopened_tick:
                piece_ticks, earlier_ticks = await self._append_lost_pieces(batch, maps, result)
            else:
                is_repeated, earlier_ticks = is_retry or result.routing != routing, []
                piece_ticks = await self._append_chunks(batch, maps, result, renew, is_repeated)
            ticks = [tick for shard_ticks in piece_ticks.values() for tick in shard_ticks.values()]
            may_expire = self._may_expire_unpublished(schema, piece_ticks, published_tick, lagging_shards)
            if None not in ticks and not may_expire:
                break
            if batch.sender.is_abandoned:
                if batch.idempotency_key is None:  # No retry needs its record.
                    break
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "the batch was abandoned before it was stored")
            is_retry = True
            await asyncio.sleep(LEASE_RETRY_S)
            while may_expire and self._get_published_tick() == published_tick:
                await asyncio.sleep(LEASE_RETRY_S)

        await self._check_restored_rows(batch, result.routing)  # A piece may have waited for the override of its shard.
        stored_ticks = [tick for tick in ticks if tick is not None] or [result.lease_tick]
        stored_ticks += [tick for each in piece_ticks.values() for tick in each.dropped_ticks] + earlier_ticks
        is_retained = batch.idempotency_key is not None
        finish = FinishBatch(
            batch_key, result.routing.batch_id, min(stored_ticks), max(stored_ticks), is_retained, is_permanent
        )
        # Until this commits, a duplicate gets its ticks from the pieces.
        finished = self._dispatcher.get_outbox(home_shard_id).submit_command(finish)
        finished.add_done_callback(partial(self._release_pieces, piece_ticks))
        # A permanent record that stayed open would be abandoned. With a retention, a resend could revive expired rows.
        if is_permanent or (is_retained and schema.retention_us):
            self._dispatcher.get_outbox(home_shard_id).flush_commands()
            await asyncio.shield(finished)
        return finish.first_tick, finish.last_tick

    def _may_expire_unpublished(
        self,
        schema: TableSchema,
        piece_ticks: dict[bytes, PieceTicks],
        published_tick: int,
        lagging_shards: Mapping[int, int | None],
    ) -> bool:
        """Return whether a piece is past half of its retention, and not in the view from before it was sent.

        When its shard returns, such a piece is either published, or dropped and then stored again.
        """
        min_tick = self._get_issued_tick() - schema.retention_us // 2 if schema.retention_us else 0
        return min_tick > 0 and any(
            (lagging_shards.get(shard_id, published_tick) or 0) < (tick or 0) < min_tick
            for shard_ticks in piece_ticks.values()
            for shard_id, tick in shard_ticks.items()
        )

    def _has_lost_keys(self, batch: _Batch, home_shard_id: int) -> bool:
        topology = self._context.topology
        return bool(batch.batch_key) and home_shard_id in list_shards_with_lost_keys(topology, batch.schema)

    async def _wait_for_overrides(self, batch: _Batch, last_tick: int) -> None:
        """Wait until each override that may have lost rows of `last_tick` has recorded its `LostTicks`."""
        topology = self._context.topology
        if shard_ids := [] if batch.is_stream else list_unrecorded_overrides(topology, last_tick):
            command = FindStoredKey(batch.batch_key)
            await asyncio.gather(*(self._dispatcher.submit_command(shard_id, command) for shard_id in shard_ids))
            await topology.refresh()  # A recovered shard records its losses before it answers.

    async def _fetch_stored_keys(self, batch: _Batch) -> tuple[dict[int, StoredKey], int]:
        """Return by shard the batch's keys that no TRUNCATE has released, and the earliest closed tick of a shard."""
        shard_ids = list(self._context.topology.shards)
        if unwritable_ids := self._dispatcher.list_unwritable_shards():
            message = (
                f"shard-{min(unwritable_ids)} is not answering, and may have rows of a key that a recovery has lost"
            )
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        command = FindStoredKey(batch.batch_key)
        results = await asyncio.gather(*(self._dispatcher.submit_command(key, command) for key in shard_ids))
        await self._context.topology.refresh()  # A recovered shard records its losses before it answers.
        keys = {key: each for key, each in zip(shard_ids, results, strict=True) if isinstance(each, StoredKey)}
        closed_tick = min(each.closed_tick for each in keys.values())
        return {key: each for key, each in keys.items() if each.last_tick > batch.schema.truncated_tick}, closed_tick

    async def _find_lost_record(self, batch: _Batch, record: BatchOpened) -> tuple[int, int] | None:
        """Return the ticks with which to finish `record`, if its pieces would duplicate rows."""
        keys = (await self._fetch_stored_keys(batch))[0].values()
        ticks = [
            each.last_tick for each in keys if each.is_released or not each.piece_id.startswith(record.routing.batch_id)
        ]
        if not ticks:
            return None
        # See `_find_lost_ticks`. An unfinished batch may also lack its rows for shards that have lost nothing.
        return max(ticks), max(ticks) if batch.is_stream and any(each.is_released for each in keys) else ABANDONED_TICK

    async def _recover_routing(
        self, batch: _Batch, maps: RoutingMaps, proposal: Routing, record: BatchFinished, refusal: DraftmarkError
    ) -> Routing:
        """Return the routing with which to reopen `record`, or raise `refusal` if its lost pieces are not known."""
        if not list_lost_ticks(self._context.topology):
            raise refusal
        keys, _ = await self._fetch_stored_keys(batch)
        routing: Routing | None = None
        if keys:
            versions, proposals = await maps.list_versions(), [proposal, *_list_earlier_proposals(proposal, batch)]
            routing = next(
                filter(None, (batch.identity.find_routing(each, versions, keys) for each in proposals)), None
            )
        elif record.last_tick != ABANDONED_TICK and (batch.schema.has_complete_keys or not batch.rows.num_rows):
            routing = proposal  # Every piece is lost.
        if routing is None:
            raise refusal
        first_tick = min([record.first_tick, *(each.first_tick for each in keys.values())])
        routing = replace(routing, reopened_tick=max(first_tick, batch.schema.truncated_tick + 1))
        await self._check_replaceable(batch, routing, keys)
        return routing

    async def _check_replaceable(self, batch: _Batch, routing: Routing, keys: dict[int, StoredKey]) -> None:
        lost_ticks, tick = list_lost_ticks(self._context.topology), self._get_issued_tick()
        cause = find_refusal_cause(batch.schema, routing.reopened_tick, tick, batch.is_key_permanent, lost_ticks)
        if cause or not has_only_pieces_of(routing, batch.rows.num_rows, keys):
            raise _build_loss_error(batch, "a shard", cause or "its rows were stored with another routing")
        if await has_later_deletion(self._context.coordinator, batch.schema, routing.reopened_tick):
            raise _build_loss_error(batch, "a shard", "a later DELETE may apply to its lost rows")
        if (key := batch.schema.primary_key) and not key.version_column and (slots := batch.slots) is not None:
            router = await self._get_routing_maps(batch.schema).load_router(routing.map_version)
            shard_ids = await asyncio.to_thread(lambda: np.unique(router.route_rows(slots, routing.batch_id)))
            missing_ids = set(shard_ids.tolist()) - {shard_id for shard_id, each in keys.items() if each.is_released}
            losses = [each for each in lost_ticks if each.shard_id in missing_ids]
            if await has_later_write(self._shard_client, batch.schema, routing.reopened_tick, losses):
                raise _build_loss_error(batch, "a shard", "its lost rows could replace later rows with their keys")

    async def _append_lost_pieces(
        self, batch: _Batch, maps: RoutingMaps, record: BatchOpened
    ) -> tuple[dict[bytes, PieceTicks], list[int]]:
        """Also return ticks that span the other pieces and the recovery.

        The lease precedes every release that the shards had not applied when they answered, so it is not renewed.
        """
        keys, closed_tick = await self._fetch_stored_keys(batch)
        await self._check_replaceable(batch, record.routing, keys)
        lease_tick = min(record.lease_tick, closed_tick)
        chunks = await self._cut_chunks(batch, maps, record)
        chunks = await asyncio.to_thread(omit_shards, chunks, [key for key, each in keys.items() if each.is_released])
        if key := batch.schema.primary_key:
            batch = dataclasses.replace(batch, schema=replace(batch.schema, primary_key=replace(key, is_resent=True)))
        piece_ticks = await self._submit_chunks(batch, chunks, lambda: lease_tick, True)
        ticks = [record.routing.reopened_tick, record.lease_tick, *(each.last_tick for each in keys.values())]
        return piece_ticks, [tick for tick in ticks if tick > batch.schema.truncated_tick]

    async def _check_restored_rows(self, batch: _Batch, routing: Routing) -> None:
        """No shard has a record of the restored pieces in `routing`, so a retry cannot replace the lost ones."""
        if routing.has_restored_rows(batch.schema.truncated_tick):
            await self._context.topology.refresh()
            if refusal := self._find_lost_ticks(batch, 0, 0):
                raise refusal

    def _find_loss(self, batch: _Batch, record: BatchFinished, home_shard_id: int) -> DraftmarkError | None:
        """Return the refusal of a retry, if rows of `record` may be missing."""
        if record.last_tick != ABANDONED_TICK:
            return self._find_lost_ticks(batch, record.first_tick, record.last_tick)
        return DraftmarkError(
            ErrorCode.ALREADY_EXISTS,
            f"the batch with Idempotency-Key {batch.idempotency_key!r} was interrupted over 24 hours ago, a backup cut "
            f"it, or the recovery of shard-{home_shard_id} lost its record. It may be partly stored, so a retry could "
            "store rows twice; delete its rows and use a new key, or TRUNCATE the table first",
        )

    def _find_lost_ticks(self, batch: _Batch, first_tick: int, last_tick: int) -> DraftmarkError | None:
        """A stream is exempt: it retries only its last batch, and must continue after the accepted loss."""
        losses = list_affecting_losses(list_lost_ticks(self._context.topology), batch.schema, first_tick, last_tick)
        return _build_loss_error(batch, f"shard-{losses[0].shard_id}") if losses and not batch.is_stream else None

    async def _propose_routing(self, batch: _Batch, maps: RoutingMaps) -> Routing:
        """Return the routing that the batch gets unless an earlier attempt has recorded one."""
        if batch.slots is not None and batch.schema.primary_key is None:
            maps.observe_traffic(batch.slots)
        is_keyed = batch.schema.placement != "arrival"
        shard_ids, excluded_shard_ids = self._shards.get_shard_sets()
        routing = Routing(
            batch_id=maps.create_batch_id(),
            chunk_row_count=batch.chunk_row_count,
            map_version=await maps.select_version((shard_ids, excluded_shard_ids if is_keyed else ())),
            shard_id=None if is_keyed else self._shards.select_local_shard(batch.size_bytes),
            extra_chunk_starts=tuple(chunk.start for chunk in batch.chunk_sizes if chunk.start % batch.chunk_row_count),
            has_permanent_pieces=(batch.idempotency_key or "").startswith(PERMANENT_KEY_PREFIX),
        )
        if batch.schema.primary_key and batch.slots is not None and excluded_shard_ids:
            self._require_key_shards(batch.slots, maps)
        return routing if batch.idempotency_key is None else batch.identity.assign_batch_id(routing)

    def _require_key_shards(self, slots: np.ndarray, maps: RoutingMaps) -> None:
        """Rows that waited for such a shard would make the gateway refuse the batches of every table."""
        shard_ids = RoutingMap(maps.home_shard_ids).find_shards(np.unique(slots))
        if unwritable_ids := shard_ids.intersection(self._dispatcher.list_unwritable_shards()):
            message = f"shard-{min(unwritable_ids)}, which holds some of the batch's primary keys, is not answering"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; retry with the same Idempotency-Key")

    async def _may_reuse_key(self, batch: _Batch, home_shard_id: int, command: OpenBatch) -> bool:
        """Return whether rows up to `command.truncated_tick` may have been stored under the batch's key."""
        if batch.idempotency_key is None or not command.truncated_tick:
            return False
        result = await self._dispatcher.submit_command(home_shard_id, replace(command, truncated_tick=0))
        if isinstance(result, BatchFinished):
            return result.first_tick <= command.truncated_tick
        return isinstance(result, BatchOpened) and result.routing != command.routing

    def _locate_home(self, schema: TableSchema, idempotency_key: str | None, maps: RoutingMaps) -> tuple[bytes, int]:
        """Return the batch's key and home shard."""
        if idempotency_key is None:
            return secrets.token_bytes(BATCH_KEY_BYTES), random.choice(self._shards.list_writable_shards())
        name = f"{schema.key_namespace}/{idempotency_key}".encode(errors="surrogatepass")
        key_hash = int.from_bytes(hashlib.blake2b(name, digest_size=BATCH_KEY_BYTES).digest(), "little")
        batch_key = (key_hash ^ schema.key_mask).to_bytes(BATCH_KEY_BYTES, "little")
        return batch_key, maps.find_home_shard(batch_key)

    async def _append_chunks(
        self,
        batch: _Batch,
        maps: RoutingMaps,
        record: BatchOpened,
        renew: Callable[[], Awaitable[Result]],
        is_retry: bool,
    ) -> dict[bytes, PieceTicks]:
        """Renew the lease while pieces wait for their shards."""
        lease_tick = record.lease_tick

        async def renew_lease() -> None:
            nonlocal lease_tick
            while True:
                await asyncio.sleep(LEASE_RENEWAL_S)
                with suppress(DraftmarkError):
                    if isinstance(result := await renew(), BatchOpened) and result.routing == record.routing:
                        lease_tick = result.lease_tick

        renewal = asyncio.create_task(renew_lease())
        try:
            stored: dict[bytes, PieceTicks] = {}
            if record.routing.original_chunk_row_count:
                chunks, stored = await self._cut_missing_rows(batch, maps, record)
            else:
                chunks = await self._cut_chunks(batch, maps, record)
            if record.routing.restored:
                chunks, stored = await asyncio.to_thread(
                    separate_restored_rows, chunks, record.routing, batch.slots, batch.schema.truncated_tick
                )
            missing = [chunk for chunk in chunks if chunk.piece_id not in stored]
            return stored | await self._submit_chunks(batch, missing, lambda: lease_tick, is_retry)
        finally:
            renewal.cancel()

    async def _submit_chunks(
        self, batch: _Batch, chunks: list[Chunk], get_lease_tick: Callable[[], int], is_retry: bool
    ) -> dict[bytes, PieceTicks]:
        """A large retry sends only the chunks that are missing."""
        stored: dict[bytes, PieceTicks] = {}
        if is_retry and sum(chunk.size_bytes for chunk in chunks) > MAX_INLINE_BYTES:
            piece_ticks = await self._fetch_piece_ticks(batch.schema, chunks)
            stored = {piece_id: ticks for piece_id, ticks in piece_ticks.items() if None not in ticks.values()}
        missing = [chunk for chunk in chunks if chunk.piece_id not in stored]
        for group in group_chunks(missing) if batch.is_too_large else [missing]:
            futures = {
                each.piece_id: self._dispatcher.submit_chunk(batch.schema, each, get_lease_tick) for each in group
            }
            stored.update(zip(futures, await asyncio.gather(*futures.values()), strict=True))
        return stored

    async def _cut_chunks(self, batch: _Batch, maps: RoutingMaps, record: BatchOpened) -> list[Chunk]:
        routing, chunks = record.routing, []
        is_permanent = routing.has_permanent_pieces
        is_key_permanent = is_permanent and batch.is_key_permanent
        stream_key = batch.stream_key if batch.is_stream else b""
        router = None if batch.slots is None else await maps.load_router(routing.map_version)
        for index, row_range in enumerate(list_chunks(routing, batch.rows.num_rows)):
            rows = batch.rows.slice(row_range.start, len(row_range))
            piece_id = routing.batch_id + index.to_bytes(4, "little")
            if router is not None and batch.slots is not None:
                route_rows = partial(router.route_rows, batch.slots[row_range.start : row_range.stop], piece_id)
            else:
                route_rows = partial(np.full, rows.num_rows, routing.shard_id, np.int32)
            size_bytes = batch.chunk_sizes.get(row_range) or measure_chunk(rows, batch.shard_count)
            chunks.append(
                Chunk(
                    piece_id,
                    record.lease_tick,
                    rows,
                    size_bytes,
                    route_rows,
                    is_permanent,
                    batch.batch_key,
                    is_key_permanent,
                    stream_key,
                    batch.sender,
                )
            )
        return chunks

    async def _cut_missing_rows(
        self, batch: _Batch, maps: RoutingMaps, record: BatchOpened
    ) -> tuple[list[Chunk], dict[bytes, PieceTicks]]:
        """Return the chunks without the rows of stored original pieces, and the ticks of those pieces.

        No original piece is sent once the record has adopted other chunks, so every attempt omits the same rows.
        """
        routing, chunks, stored, routes = record.routing, [], {}, []
        original_routing = replace(routing, chunk_row_count=routing.original_chunk_row_count, extra_chunk_starts=())
        originals = await self._cut_chunks(batch, maps, replace(record, routing=original_routing))
        piece_ticks = await self._fetch_piece_ticks(batch.schema, originals)
        for original in originals:
            ticks = PieceTicks(each for each in piece_ticks[original.piece_id].items() if each[1] is not None)
            stored[original.piece_id], route = ticks, original.route_rows()
            routes.append(np.where(np.isin(route, list(ticks)), -1, route))
        shard_ids = np.concatenate([np.empty(0, np.int32), *routes])
        for index, row_range in enumerate(list_chunks(routing, batch.rows.num_rows), _FIRST_ADOPTED_CHUNK_INDEX):
            route = shard_ids[row_range.start : row_range.stop]
            if (is_missing := route >= 0).any():
                rows = batch.rows.slice(row_range.start, len(row_range)).filter(is_missing)
                piece_id = routing.batch_id + index.to_bytes(4, "little")
                size_bytes = batch.chunk_sizes.get(row_range) or measure_chunk(rows, batch.shard_count)
                route_rows = route[is_missing].copy
                chunks.append(Chunk(piece_id, record.lease_tick, rows, size_bytes, route_rows, sender=batch.sender))
        return chunks, stored

    async def _fetch_piece_ticks(self, schema: TableSchema, chunks: list[Chunk]) -> dict[bytes, PieceTicks]:
        """A piece without rows and with an expired lease stores nothing, and gets the tick of its stored copy."""
        pieces: dict[int, list[Piece]] = defaultdict(list)
        shard_ids = await asyncio.to_thread(lambda: [np.flatnonzero(np.bincount(each.route_rows())) for each in chunks])
        for chunk, chunk_shard_ids in zip(chunks, shard_ids, strict=True):
            for shard_id in chunk_shard_ids.tolist():
                pieces[shard_id].append(Piece(chunk.piece_id, -MAX_TICK, 0))
        futures = [self._dispatcher.submit_command(key, AppendRows(schema, each, [])) for key, each in pieces.items()]
        piece_ticks: dict[bytes, PieceTicks] = defaultdict(PieceTicks)
        for shard_id, result in zip(pieces, await asyncio.gather(*futures), strict=True):
            assert isinstance(result, RowsAppended)
            for piece, tick in zip(pieces[shard_id], result.ticks, strict=True):
                piece_ticks[piece.piece_id].record_result(shard_id, piece.piece_id, tick, result)
        return piece_ticks

    async def _fetch_used_versions(self, table_id: str) -> set[int]:
        command = ListMapVersions(table_id)
        futures = [self._dispatcher.submit_command(shard_id, command) for shard_id in self._context.topology.shards]
        try:
            results = await wait_for_result(asyncio.gather(*futures), _MAP_VERSIONS_TIMEOUT_S)
        except TimeoutError:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "a shard did not list its unfinished batches") from None
        return {version for result in results if isinstance(result, MapVersions) for version in result.versions}

    def _release_pieces(self, piece_ticks: dict[bytes, PieceTicks], finished: asyncio.Future[Result]) -> None:
        if (
            finished.cancelled()
            or finished.exception() is not None
            or not isinstance(result := finished.result(), Applied)
        ):
            return
        piece_ids: dict[int, list[bytes]] = defaultdict(list)
        for piece_id, shard_ticks in piece_ticks.items():
            for shard_id in shard_ticks:
                piece_ids[shard_id].append(piece_id)
        for shard_id, shard_piece_ids in piece_ids.items():  # One command for each; see ingest/lost_pieces.py.
            self._dispatcher.get_outbox(shard_id).post_command(ReleasePieces(shard_piece_ids, result.open_tick))

    def _get_routing_maps(self, schema: TableSchema) -> RoutingMaps:
        if schema.primary_key:
            schema.require_reconciled()  # Until then, the shards of its keys may be unknown.
        if schema.table_id not in self._routing_maps:
            table_ids = {table.table_id for table in self._context.topology.tables.values()}
            self._routing_maps = {key: maps for key, maps in self._routing_maps.items() if key in table_ids}
            self._routing_maps[schema.table_id] = RoutingMaps(
                self._context.coordinator,
                schema.table_id,
                partial(self._fetch_used_versions, schema.table_id),
                schema.primary_key is not None,
            )
        return self._routing_maps[schema.table_id]


def _build_loss_error(batch: _Batch, shard_name: str, cause: str = "") -> DraftmarkError:
    return DraftmarkError(
        ErrorCode.ALREADY_EXISTS,
        f"the recovery of {shard_name} may have lost a part of the batch with Idempotency-Key "
        f"{batch.idempotency_key!r}{cause and f', and {cause}'}; delete its rows and use a new key, or TRUNCATE the "
        "table first",
    )


def _build_lost_keys_error(batch: _Batch, home_shard_id: int) -> DraftmarkError:
    return DraftmarkError(
        ErrorCode.INVALID_REQUEST,
        f'the recovery of shard-{home_shard_id} may have lost idempotency keys of table "{batch.schema.name}", so it '
        f"is unknown whether {batch.idempotency_key!r} is new; once no producer resends an earlier batch, run "
        "`draftmark cluster accept-duplicates`",
    )


def _compute_chunk_row_count(row_count: int, size_bytes: int) -> int:
    return max(1, CHUNK_BYTES * row_count // max(1, size_bytes))


def _list_earlier_proposals(proposal: Routing, batch: _Batch) -> Iterator[Routing]:
    """Yield the chunks that `batch` had before ADD COLUMN, for each of its last columns that has only NULLs."""
    size_bytes = batch.size_bytes
    for column in takewhile(lambda each: each.null_count == len(each), reversed(batch.rows.columns)):
        size_bytes -= column.get_total_buffer_size()
        chunk_row_count = _compute_chunk_row_count(batch.rows.num_rows, size_bytes)
        yield replace(proposal, chunk_row_count=chunk_row_count, extra_chunk_starts=())


def _prepare_batch(
    schema: TableSchema, rows: pa.Table, size_bytes: int, idempotency_key: str | None, shard_count: int, sender: Sender
) -> _Batch:
    rows = rows.combine_chunks()
    digest = bytes(DIGEST_BYTES)
    if idempotency_key is not None:
        idempotency_key, fingerprint = split_fingerprint(idempotency_key)
        if schema.truncated_tick and idempotency_key.startswith(STREAM_KEY_PREFIX):
            schema = replace(schema, truncated_tick=0)
        digest = compute_digest(rows)
        if fingerprint:
            digest = hashlib.blake2b(digest + fingerprint.encode(), digest_size=DIGEST_BYTES).digest()
    is_routed, slots = schema.placement != "arrival" and rows.num_rows > 0, None
    if is_routed and schema.primary_key:
        rows, hashes = drop_losing_rows(schema.primary_key, rows)
        slots = compute_slots(pa.array(hashes))
    elif is_routed:
        slots = compute_slots(combine_column(rows[schema.placement_column]))
    shard_count = max(shard_count, 1) if is_routed else 1
    chunk_row_count = _compute_chunk_row_count(rows.num_rows, size_bytes)
    chunk_sizes = plan_chunks(rows, chunk_row_count, 2 * CHUNK_BYTES, shard_count)
    return _Batch(
        schema,
        rows,
        size_bytes,
        idempotency_key,
        digest,
        slots,
        shard_count,
        chunk_row_count,
        chunk_sizes or {},
        chunk_sizes is None,
        sender,
    )
