"""After an upgrade from version 0.3.0 or earlier, each home shard copies its keys; see ingest/key_copies.py."""

import asyncio
import logging
from contextlib import closing
from itertools import chain

import numpy as np

from draftmark.concurrency.tasks import gather_bounded
from draftmark.controller.election import Term
from draftmark.controller.health import read_published_manifest
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TICK_KEY, UNCOPIED_KEYS_KEY, decode_record, encode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.key_copies import list_copy_offsets, send_records
from draftmark.node.replica_host import ReplicaHost
from draftmark.replication.client import ShardClient
from draftmark.replication.lost_keys import KEY_MIGRATION_TICK_KEY
from draftmark.rpc import Empty, Method
from draftmark.storage.batch_archive import pack_records
from draftmark.storage.commands import CloseTick, encode_entry
from draftmark.storage.shard_state import MIN_OWNER_TAG

logger = logging.getLogger(__name__)

COPY_KEYS = Method("copy_keys", int, Empty)  # Takes the id of the home shard.
_CALL_TIMEOUT_S = 3600.0
_POLL_INTERVAL_S = 2.0


def register_key_migration(context: ProcessContext, host: ReplicaHost) -> None:
    async def copy_keys(shard_id: int) -> Empty:
        await host.propose(shard_id, encode_entry([CloseTick(0)]))  # Applies every earlier entry.
        state, archives = host.get_store(shard_id).open_batch_records()
        unfinished = {
            key: record.to_abandoned()._replace(digest=record.routing.batch_id, first_tick=state.open_tick)
            for key, record in state.open_records.items()
            if record.has_key
        }
        parts = chain(archives, [pack_records(state.finished_records | unfinished)])
        shard_ids = np.array(sorted(context.topology.shards))
        with closing(ShardClient(context)) as shard_client:
            while (records := await asyncio.to_thread(next, parts, None)) is not None:
                records = records[records["expiry_age_us"] > state.age_us]
                records = records[np.argsort(records["first_tick"], kind="stable")]
                records["expiry_age_us"][records["expiry_age_us"] < MIN_OWNER_TAG] -= state.age_us
                offsets = np.array(list_copy_offsets(records.nbytes * len(shard_ids), len(shard_ids)))
                target_ids = shard_ids[(np.searchsorted(shard_ids, shard_id) + offsets[1:]) % len(shard_ids)]
                calls = (send_records(shard_client, int(key), records, True, _CALL_TIMEOUT_S) for key in target_ids)
                await gather_bounded(calls, 16)
        return Empty()

    context.rpc_server.register(COPY_KEYS, copy_keys)


async def migrate_keys(context: ProcessContext, term: Term) -> None:
    """Return once every shard has copied its keys."""
    with closing(ShardClient(context)) as shard_client:
        while True:
            try:
                if (entry := await term.coordinator.read_entry(UNCOPIED_KEYS_KEY)) is None:
                    return
                first_id = decode_record(entry.value, int)
                shard_id = min((key for key in context.topology.shards if key >= first_id), default=None)
                if shard_id is not None:
                    # A failed attempt leaves redundant copies on the shards that answered.
                    if (await read_published_manifest(context)).lagging_shards:
                        raise DraftmarkError(ErrorCode.UNAVAILABLE, "a shard is lagging")
                    await shard_client.call_primary(shard_id, COPY_KEYS, shard_id, _CALL_TIMEOUT_S)
                    writes: dict[str, bytes | None] = {UNCOPIED_KEYS_KEY: encode_record(shard_id + 1)}
                else:
                    tick_entry = await term.coordinator.read_entry(TICK_KEY)
                    tick = decode_record(tick_entry.value, int) if tick_entry else 0
                    writes = {UNCOPIED_KEYS_KEY: None, KEY_MIGRATION_TICK_KEY: encode_record(tick + 1)}
                if await term.commit_transaction({}, writes) is not None:
                    continue
            except DraftmarkError as error:
                logger.warning("copying the idempotency keys of an earlier version will be retried: %s", error)
            await asyncio.sleep(_POLL_INTERVAL_S)
