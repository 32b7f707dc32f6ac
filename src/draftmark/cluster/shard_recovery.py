"""`draftmark cluster recover-shard`: compares a shard's copies, and refuses an override that would lose too much."""

from draftmark.cluster.admin import request_copies
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import EpochRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication.methods import DESCRIBE_COPY, ShardCopy
from draftmark.replication.override import force_recovery, list_sources
from draftmark.replication.quorum import has_recovery_quorum, has_write_quorum
from draftmark.tasks import gather_or_cancel

_CALL_TIMEOUT_S = 5.0


async def recover_shard(context: ProcessContext, shard_id: int, node_id: str) -> None:
    record, copies = await fetch_copies(context, shard_id)
    if node_id in list_sources(record) and (reason := _find_refusal_reason(record, copies, node_id)):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"shard {shard_id} was not recovered from {node_id}: {reason}")
    empty_ids = [key for key, copy in copies.items() if not copy.last.log_index]
    await force_recovery(context.coordinator, shard_id, node_id, record, empty_ids)
    await request_copies(context)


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
