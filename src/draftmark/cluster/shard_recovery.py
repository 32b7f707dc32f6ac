"""`draftmark cluster recover-shard`: compares a shard's copies, and refuses an override that would lose too much."""

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.deletions import read_tombstones
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import EpochRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.registration import probe_registered_process
from draftmark.replication.methods import DESCRIBE_COPY, INSPECT_COPY, CopyContents, ShardCopy
from draftmark.replication.override import force_recovery, list_sources
from draftmark.replication.quorum import has_recovery_quorum, has_write_quorum

_CALL_TIMEOUT_S = 5.0
_INSPECTION_TIMEOUT_S = 120.0


async def recover_shard(
    context: ProcessContext, shard_id: int, node_id: str, accepts_deleted_rows: bool = False
) -> None:
    record, copies = await fetch_copies(context, shard_id)
    if node_id in list_sources(record):
        reason = (
            _find_refusal_reason(record, copies, node_id)
            or await _find_unreachable_sources(context, record, copies)
            or await _compare_damage(context, shard_id, copies, node_id)
        )
        if not (reason or accepts_deleted_rows):
            reason = await _find_lost_deletions(context, shard_id, node_id, node_id in copies)
        if reason:
            message = f"shard {shard_id} was not recovered from {node_id}: {reason}"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    empty_ids = [key for key, copy in copies.items() if not copy.last.log_index]
    await force_recovery(context.coordinator, shard_id, node_id, record, empty_ids)
    await context.copies.request_copies()


async def fetch_copies(context: ProcessContext, shard_id: int) -> tuple[EpochRecord, dict[str, ShardCopy]]:
    """Return the shard's record, and by node id the copies of the possible sources that answer."""
    await context.topology.refresh()
    record, nodes = context.topology.epochs.get(shard_id, EpochRecord(shard_id)), context.topology.nodes

    async def fetch_copy(node_id: str) -> ShardCopy | None:
        try:
            address = nodes[node_id].address
            return await context.rpc_client.call(address, DESCRIBE_COPY, (node_id, shard_id), _CALL_TIMEOUT_S)
        except DraftmarkError:
            return None

    node_ids = sorted(nodes.keys() & list_sources(record))
    copies = await gather_or_cancel(map(fetch_copy, node_ids))
    return record, {node_id: copy for node_id, copy in zip(node_ids, copies, strict=True) if copy}


async def _find_unreachable_sources(
    context: ProcessContext, record: EpochRecord, copies: dict[str, ShardCopy]
) -> str | None:
    silent_ids = sorted(context.topology.nodes.keys() & set(list_sources(record)) - copies.keys())
    flags = await gather_or_cancel(probe_registered_process(context, node_id) for node_id in silent_ids)
    if running_ids := [node_id for node_id, is_running in zip(silent_ids, flags, strict=True) if is_running]:
        advice = "run it again if they are starting, or check --secret-file and the network"
        return f"nodes {running_ids} are running, but do not answer this command; {advice}"
    return None


async def _fetch_contents(context: ProcessContext, shard_id: int, node_id: str) -> CopyContents:
    address = context.topology.nodes[node_id].address
    return await context.rpc_client.call(address, INSPECT_COPY, shard_id, _INSPECTION_TIMEOUT_S)


async def _compare_damage(
    context: ProcessContext, shard_id: int, copies: dict[str, ShardCopy], node_id: str
) -> str | None:
    """Refuse a damaged source unless its later entries have more rows than its damaged file loses."""
    undamaged = [(copy.last, key) for key, copy in copies.items() if copy.last.log_index and not copy.has_damaged_file]
    if not (undamaged and node_id in copies and copies[node_id].has_damaged_file):
        return None
    _, best_id = max(undamaged)
    source, best = await gather_or_cancel(_fetch_contents(context, shard_id, key) for key in (node_id, best_id))
    # Earlier ticks differ only by the damage, and by purges and retention, which lose nothing.
    lost_row_count = sum(count for tick, count in source.damaged_row_counts.items() if tick <= best.closed_tick)
    source_row_count, best_row_count = (
        sum(count for tick, count in each.row_counts.items() if tick > best.closed_tick) for each in (source, best)
    )
    if source_row_count - lost_row_count > best_row_count:
        return None
    return f"without its damaged file it has no more rows than {best_id}; recover from that node"


async def _find_lost_deletions(context: ProcessContext, shard_id: int, node_id: str, is_running: bool) -> str | None:
    """Refuse a source with rows from before a deletion that it lacks, and that the coordinator no longer has."""
    oldest = {each.schema.table_id: each for each in reversed(await read_tombstones(context.coordinator))}
    schemas = [each for each in context.topology.tables.values() if each.table_id in oldest]
    schemas = [each for each in schemas if oldest[each.table_id].number > max(1, each.truncation_number)]
    if schemas and is_running:
        contents = await _fetch_contents(context, shard_id, node_id)
        schemas = [
            each
            for each in schemas
            if 0 < contents.first_ticks.get(each.table_id, 0) <= oldest[each.table_id].through_tick
            and contents.deletion_counts[each.table_id] + 1 < oldest[each.table_id].number
        ]
    if not schemas:
        return None
    deletions = ", ".join(f'the first {oldest[each.table_id].number - 1} of table "{each.name}"' for each in schemas)
    return (
        f"its copy {'lacks' if is_running else 'is stopped, and may lack'} deletions that are no longer recorded "
        f"({deletions}); pass --accept-deleted-rows, and repeat them afterwards"
    )


def _find_refusal_reason(record: EpochRecord, copies: dict[str, ShardCopy], node_id: str) -> str | None:
    undamaged = {key: copy for key, copy in copies.items() if not copy.has_damaged_file}
    votes = {key: copy.vote for key, copy in undamaged.items() if copy.vote}
    has_primary = any(undamaged[key].is_primary and vote.epoch == record.epoch for key, vote in votes.items())
    if has_write_quorum(record.members, votes) and (has_primary or has_recovery_quorum(record.members, votes)):
        return "it has a quorum, so it repairs itself without loss"
    source = copies.get(node_id)
    is_source_usable = source is not None and source.last.log_index > 0
    alternatives = undamaged if is_source_usable or source is None else copies
    ranked = [(copy.last, key) for key, copy in alternatives.items() if key != node_id and copy.last.log_index]
    if ranked:
        last, best_id = max(ranked)
        if source is None:
            return f"it does not answer; start it, or recover from {best_id}"
        if last > source.last or (last == source.last and source.has_damaged_file):
            return f"{best_id} has a more complete copy; recover from that node"
    if source is not None and not is_source_usable and (silent_ids := set(list_sources(record)) - copies.keys()):
        return f"its copy is empty; first start {' and '.join(sorted(silent_ids))}, on an empty directory if need be"
    return None
