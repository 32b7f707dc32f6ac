"""Restores the records of idempotency keys."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from contextlib import closing

import numpy as np
import zstandard

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.key_copies import distribute_records
from draftmark.ingest.routing_maps import RoutingMaps
from draftmark.replication.client import ShardClient
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.batch_archive import RECORD_TYPE, compute_restore_tag, view_restore_tags
from draftmark.storage.shard_state import ABANDONED_TICK, MIN_OWNER_TAG, compute_owner_tag

_MAX_BUFFERED_RECORD_BYTES = 64 << 20


async def import_batch_records(
    context: ProcessContext,
    location: BackupLocation,
    file_names: Iterable[str],
    tables: Iterable[tuple[TableSchema, TableSchema]],
) -> None:
    """Each of `tables` is (source, target). Records that name no table are imported once per way of locating them."""
    shard_sets = (tuple(sorted(context.topology.shards)), ())
    new_tags: defaultdict[tuple[tuple[int, ...], int, int], dict[int, int]] = defaultdict(dict)
    truncated_ticks: dict[int, int] = {}  # By owner tag.
    for source, target in tables:
        truncated_ticks |= dict.fromkeys(map(compute_owner_tag, source.record_owner_ids), source.truncated_tick)
        maps = RoutingMaps(context.coordinator, target.table_id, is_fixed=target.primary_key is not None)
        await maps.select_version(shard_sets)
        tags = (map(compute_owner_tag, schema.record_owner_ids) for schema in (source, target))
        new_tags[maps.home_shard_ids, source.key_mask ^ target.key_mask, target.tick_offset].update(
            zip(*tags, strict=True)
        )
    names = list(file_names)
    with closing(ShardClient(context)) as shard_client:
        while names and new_tags:
            content = bytearray()
            while names and len(content) < _MAX_BUFFERED_RECORD_BYTES:
                content += await asyncio.to_thread(read_batch_records, location, names.pop(0))
            current = await asyncio.to_thread(
                _omit_repaired_losses, np.frombuffer(content, RECORD_TYPE), truncated_ticks
            )
            for (home_shard_ids, mask_change, tick_offset), tag_changes in new_tags.items():
                records = _select_and_retag(current, tag_changes)
                records["key"][:, 0] ^= np.uint64(mask_change)
                for ticks in (records["first_tick"], records["last_tick"]):
                    np.maximum(ticks - tick_offset, 1, out=ticks, where=ticks > 0)
                view_restore_tags(records)[records["expiry_age_us"] < MIN_OWNER_TAG] = compute_restore_tag(mask_change)
                await distribute_records(shard_client, home_shard_ids, records)


def _omit_repaired_losses(records: np.ndarray, truncated_ticks: dict[int, int]) -> np.ndarray:
    """Omit the records of a loss that lie within the ticks of the retry that has stored the lost rows.

    The key of a truncated batch may have been used again, so such a batch replaces no record.
    """
    is_lost = records["last_tick"] <= ABANDONED_TICK
    if not is_lost.any():
        return records
    keys, max_truncated_tick = records["key"], max(truncated_ticks.values())
    is_candidate = ~is_lost & np.isin(keys[:, 0], keys[is_lost, 0])
    spans = {
        key.tobytes(): range(first_tick, last_tick)
        for key, _, first_tick, last_tick, tag in np.sort(records[is_candidate], order="last_tick").tolist()
        if first_tick > truncated_ticks.get(tag, max_truncated_tick)  # An ordinary key names no table.
    }
    indices = np.flatnonzero(is_lost)
    is_repaired = [int(records["first_tick"][each]) in spans.get(keys[each].tobytes(), ()) for each in indices]
    return np.delete(records, indices[is_repaired])


def _select_and_retag(records: np.ndarray, tag_changes: dict[int, int]) -> np.ndarray:
    old_tags, new_tags = np.array(sorted(tag_changes.items()), np.int64).T
    permanent = records[np.isin(records["expiry_age_us"], old_tags)]
    permanent["expiry_age_us"] = new_tags[np.searchsorted(old_tags, permanent["expiry_age_us"])]
    selected = np.concatenate([permanent, records[records["expiry_age_us"] < MIN_OWNER_TAG]])
    return selected[np.argsort(selected["first_tick"], kind="stable")]  # A key's last imported record counts.


def read_batch_records(location: BackupLocation, name: str) -> bytes:
    content = location.read_file(name)
    try:
        if zstandard.frame_content_size(content) < 0:  # On S3, format 1 wraps the frame in one without a size.
            content = _decompress_frame(content)
        return _decompress_frame(content)
    except zstandard.ZstdError as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{location}/{name} is damaged: {error}") from None


def _decompress_frame(frame: bytes) -> bytes:
    """Unlike `zstandard.decompress`, does not allocate the size that a damaged header claims."""
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    content = decompressor.decompress(frame)
    if not decompressor.eof or decompressor.unused_data:
        raise zstandard.ZstdError("it is not one whole frame")
    return content
