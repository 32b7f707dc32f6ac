"""Fills an empty coordinator from the disks of the nodes that wait for it; see docs/coordinator-recovery.md."""

import asyncio
import heapq
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import Literal, NamedTuple

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import format_watermark
from draftmark.concurrency.tasks import gather_bounded
from draftmark.controller.clock import CLOCK_KEY, ClockRecord, TickGap
from draftmark.controller.view import LOST_VIEW_KEY, RECOVERY_VIEW_KEY, VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator import records
from draftmark.coordinator.base import (
    INCARNATION_KEY,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_KEY_COUNT,
    Coordinator,
    VersionedValue,
    delete_keys,
)
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.copies import REFRESH_INTERVAL_S, assign_failure_domains, compute_copy_count
from draftmark.coordinator.incarnations import format_incarnation, parse_format_version, parse_incarnation, plan_upgrade
from draftmark.coordinator.inventory import (
    AWAITED_SHARDS_KEY,
    COPY_REVISIONS_PREFIX,
    READ_COPY,
    READ_INVENTORY,
    SKIPPED_EPOCH_COUNT,
    WAITING_NODES_PREFIX,
    NodeInventory,
)
from draftmark.coordinator.records import EpochRecord, NodeRecord, RecordT, ShardRecord, decode_record, encode_record
from draftmark.coordinator.table_records import SQL_VIEWS_PREFIX, STREAMS_PREFIX, get_retired_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import FORMAT_VERSION
from draftmark.replication.earlier_overrides import plan_earlier_overrides
from draftmark.replication.quorum import has_write_quorum
from draftmark.replication.survey import MAX_STATUS_CALL_COUNT
from draftmark.rpc import Empty

_CALL_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.5
_MAX_LISTED_NODE_COUNT = 20
_MAX_COPY_AGE_S = 2 * REFRESH_INTERVAL_S
_COMPARED_COPY_COUNT = 3
_MAX_MIN_TICK_LEAD_US = 86_400_000_000  # Ticks that are ahead advance at half speed until the clocks catch up.
_UNRESTORED_KEYS = (records.CONTROLLER_KEY, records.HEARTBEAT_KEY, records.REFUSAL_KEY)

MinTick = int | Literal["now"]


class RebuildPlan(NamedTuple):
    values: dict[str, bytes]
    missing_node_ids: list[str]
    risk: str  # What may be lost because of them; empty if nothing.


async def require_empty_coordinator(coordinator: Coordinator) -> None:
    if (entry := await coordinator.read_entry(INCARNATION_KEY)) is not None:
        message = f"the coordinator holds cluster {parse_incarnation(entry.value)[0]}; only an empty one can be rebuilt"
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, message)


async def rebuild_coordinator(
    context: ProcessContext,
    timeout_s: float,
    accepts_data_loss: bool,
    report_progress: Callable[[int], object],
    started_node_count: int | None = None,
    min_tick: MinTick | None = None,
    accepts_unverified_copy: bool = False,
) -> RebuildPlan:
    """Wait up to `timeout_s` for all nodes, or `started_node_count`. `report_progress` gets how many have answered.

    `min_tick` is the operator's upper bound on the watermarks that missing nodes have published.
    """
    await require_empty_coordinator(context.coordinator)
    collector, deadline_s = _InventoryCollector(context), time.monotonic() + timeout_s
    plan: RebuildPlan | None = None
    while True:
        if await collector.collect_inventories():
            report_progress(len(collector.inventories))
            plan = plan_rebuild(collector.copy, collector.inventories) if collector.copy else None
        inventories = collector.inventories
        # A copy may be older than the last nodes that were added. Format version 1 has no other list of the nodes.
        knows_all_nodes = any(each.node_records for each in inventories.values())
        is_complete = len(inventories) == started_node_count or (
            knows_all_nodes and plan and inventories.keys() >= set(plan.missing_node_ids)
        )
        if is_complete or time.monotonic() >= deadline_s:
            break
        await asyncio.sleep(_POLL_INTERVAL_S)
    if plan is None:
        message = (
            f"none of the {len(collector.inventories)} nodes that answered has a copy of the coordinator's records"
        )
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; start every node with this coordinator's address")
    if plan.risk and not accepts_data_loss:
        message = f"without {format_node_ids(plan.missing_node_ids)}, {plan.risk} may be lost"
        advice = "start those nodes, or pass --accept-data-loss and --min-watermark"
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; {advice}")
    has_unlisted_nodes = False
    if not (is_complete or knows_all_nodes or plan.risk or _is_recent(collector.copy, inventories.values())):
        if not accepts_data_loss:
            message = "the newest copy is older than the nodes' logs, so it may not list every node"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; start the other nodes, or pass --accept-data-loss")
        _mark_tables_outdated(plan.values)
        has_unlisted_nodes = True
    if plan.missing_node_ids or has_unlisted_nodes:
        subject = format_node_ids(plan.missing_node_ids) or "nodes that the copy does not list"
        min_tick = _resolve_min_tick(min_tick, collector.copy, plan.values, subject)
    if isinstance(min_tick, int):
        _raise_tick(plan.values, min_tick)
    if not collector.has_copy_checksum and not accepts_unverified_copy:
        raise DraftmarkError(
            ErrorCode.CORRUPT_DATA,
            "version 0.3.0 wrote the copy of the coordinator's records without a checksum, so damage cannot be ruled "
            "out. Check this list, and pass --accept-unverified-copy if it is right and complete; otherwise move the "
            f"coordinator-copy.sqlite of {collector.copy_node_id} away and restart that node:\n"
            + "\n".join(_describe_records(plan.values)),
        )
    upgrade = plan_upgrade(plan.values[INCARNATION_KEY], plan.values.get(records.SETTINGS_KEY))
    if parse_format_version(collector.copy[INCARNATION_KEY].value) == 1:
        upgrade[records.UNCOPIED_KEYS_KEY] = encode_record(0)
    entries = {key: VersionedValue(value, 0) for key, value in plan.values.items()}  # Their revisions are lost.
    upgrade |= plan_earlier_overrides(entries | {INCARNATION_KEY: collector.copy[INCARNATION_KEY]})
    await _write_values(context.coordinator, plan.values | upgrade)
    return plan


def _resolve_min_tick(
    min_tick: MinTick | None, copy: Mapping[str, VersionedValue], values: Mapping[str, bytes], subject: str
) -> int:
    """Return a bound on the watermarks of the missing nodes that `subject` names. Only the operator can know it."""
    if isinstance(min_tick, int):
        return min_tick
    now_us, tick = time.time_ns() // 1000, decode_record(values[records.TICK_KEY], int)
    clock = decode_record(values.get(CLOCK_KEY, b"{}"), ClockRecord)
    copy_tick = decode_record(copy[records.TICK_KEY].value, int) if records.TICK_KEY in copy else 0
    if tick > now_us or clock.has_half_speed(copy_tick):  # Such ticks keep advancing beyond every clock.
        advice = (
            f"{format_watermark(tick)} plus the time since the other nodes stopped, or the present time if that is "
            "later (not `now`, because the watermarks were ahead of the clocks)"
        )
    elif min_tick == "now":
        return now_us
    else:
        advice = "the latest time that their clocks can have shown (`now` if they were right)"
    raise DraftmarkError(
        ErrorCode.UNAVAILABLE,
        f"{subject} may have published a later watermark than the other nodes know of; start those nodes, or pass "
        f"--min-watermark with {advice}",
    )


def _raise_tick(values: dict[str, bytes], min_tick: int) -> None:
    """The next controller decides whether the increase ages rows, as after any outage. This host's clock does not."""
    tick = decode_record(values[records.TICK_KEY], int)
    if min_tick - max(tick, time.time_ns() // 1000) > _MAX_MIN_TICK_LEAD_US:
        message = f"--min-watermark {format_watermark(min_tick)} is over a day after this host's time and the last tick"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    if min_tick > tick:
        clock = decode_record(values.get(CLOCK_KEY, b"{}"), ClockRecord)
        values[CLOCK_KEY] = encode_record(replace(clock, unraised_tick=clock.unraised_tick or tick))
        values[records.TICK_KEY] = encode_record(min_tick)


def _describe_records(values: Mapping[str, bytes]) -> list[str]:
    """List what an operator can check. A table's key is listed too, because damage to it hides the table."""
    lines = [f"watermark {format_watermark(decode_record(values[records.TICK_KEY], int))}"]
    for key, value in sorted(values.items()):
        if key.startswith(records.TABLES_PREFIX):
            schema = decode_record(value, TableSchema)
            columns = ", ".join(f"{each.public_name} {each.type}" for each in schema.columns if not each.is_dropped)
            retention = f"{schema.retention_us / 1e6:g} s" if schema.retention_us else "none"
            name = key.removeprefix(records.TABLES_PREFIX)
            lines.append(f"table {name} (id {schema.table_id}; {columns}), retention {retention}")
        elif key.startswith(records.USERS_PREFIX) and key != records.VERSION_FENCE_KEY:
            lines.append(f"user {key.removeprefix(records.USERS_PREFIX)}")
        elif key.startswith(SQL_VIEWS_PREFIX):
            lines.append(f"view {key.removeprefix(SQL_VIEWS_PREFIX)}")
        elif key == records.SETTINGS_KEY or key.startswith(STREAMS_PREFIX):
            lines.append(f"{key} {value.decode(errors='replace')}")
    return lines


def _is_recent(copy: Mapping[str, VersionedValue], inventories: Collection[NodeInventory]) -> bool:
    tick = decode_record(copy[records.TICK_KEY].value, int) if records.TICK_KEY in copy else 0
    return max(each.max_tick for each in inventories) - tick <= _MAX_COPY_AGE_S * 1e6


def format_node_ids(node_ids: list[str]) -> str:
    omitted_count = len(node_ids) - _MAX_LISTED_NODE_COUNT
    return ", ".join(node_ids[:_MAX_LISTED_NODE_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def plan_rebuild(copy: Mapping[str, VersionedValue], inventories: Mapping[str, NodeInventory]) -> RebuildPlan:
    """Restore every key of the newest `copy`, except those that the nodes know better or that belong to a term."""
    values, incarnation = _merge_entries(copy, inventories.values())
    values[INCARNATION_KEY] = incarnation
    missing_ids, risk = _assess_missing_nodes(values, {key for key, each in inventories.items() if each.is_intact})
    ticks = [decode_record(values.get(records.TICK_KEY, b"0"), int), *(each.max_tick for each in inventories.values())]
    views = [values.pop(key) for key in (VIEW_KEY, RECOVERY_VIEW_KEY) if key in values]
    min_incarnation = parse_incarnation(copy[INCARNATION_KEY].value)
    files = filter(None, (each.view_record for each in inventories.values()))
    node_views = [
        each.entries[VIEW_KEY].value for each in files if parse_incarnation(each.incarnation) >= min_incarnation
    ]
    if not risk:
        views += node_views
    elif node_views:  # A view that is newer than the copy may depend on records that are lost.
        values[LOST_VIEW_KEY] = max(node_views, key=lambda view: decode_view(view, ViewRecord).tick)
    if views:  # The controller continues from this one, but gateways see only the next.
        view_tick, values[RECOVERY_VIEW_KEY] = max((decode_view(view, ViewRecord).tick, view) for view in views)
        ticks.append(view_tick)
    values[records.TICK_KEY] = encode_record(max(ticks))
    values.pop(AWAITED_SHARDS_KEY, None)
    if not risk and (shard_ids := _list_awaited_shards(values, missing_ids)):
        values[AWAITED_SHARDS_KEY] = encode_record(shard_ids)
    for key in list(values):
        if key in _UNRESTORED_KEYS or key.startswith((WAITING_NODES_PREFIX, COPY_REVISIONS_PREFIX)):
            del values[key]
    for epoch in _decode_records(values, records.EPOCHS_PREFIX, EpochRecord):
        if epoch.epoch > epoch.generation:  # Otherwise it is an override that its source may not have seen yet.
            skipped = replace(epoch, epoch=epoch.epoch + SKIPPED_EPOCH_COUNT)
            values[records.get_epoch_key(epoch.shard_id)] = encode_record(skipped)
    if risk:
        _mark_tables_outdated(values)
        clock = decode_record(values.get(CLOCK_KEY, b"{}"), ClockRecord)
        values[CLOCK_KEY] = encode_record(clock.add_lost_ticks(TickGap(ticks[0], max(ticks))))
    return RebuildPlan(values, missing_ids, risk)


def _list_awaited_shards(values: Mapping[str, bytes], missing_ids: Collection[str]) -> list[int]:
    """A view with too few copies advances only the shards that have a write quorum in the domains of those copies."""
    domains = assign_failure_domains(_decode_records(values, records.NODES_PREFIX, NodeRecord))
    missing_domains = {domains[node_id] for node_id in missing_ids if node_id in domains}
    present_ids = {node_id for node_id, domain in domains.items() if domain not in missing_domains}
    epochs = _decode_records(values, records.EPOCHS_PREFIX, EpochRecord) if missing_domains else []
    return sorted(each.shard_id for each in epochs if has_write_quorum(each.members, set(each.members) - present_ids))


def _mark_tables_outdated(values: dict[str, bytes]) -> None:
    """Rows may have been stored under lost definitions, and on any shard under lost routing maps."""
    from draftmark.ingest.routing_history import retire_lost_maps  # Imports numba, which is slow.

    shard_ids = tuple(sorted(each.shard_id for each in _decode_records(values, records.SHARDS_PREFIX, ShardRecord)))
    for schema in _decode_records(values, records.TABLES_PREFIX, TableSchema):
        values[records.get_table_key(schema.name)] = encode_record(replace(schema, may_be_outdated=True))
        values[get_retired_key(schema.table_id)] = encode_record(retire_lost_maps(values, schema.table_id, shard_ids))


def _merge_entries(
    copy: Mapping[str, VersionedValue], inventories: Collection[NodeInventory]
) -> tuple[dict[str, bytes], bytes]:
    """Return the newest value of each key, and the next incarnation."""
    sources = [(copy[INCARNATION_KEY].value, copy)]
    sources += [(own.incarnation, own.entries) for each in inventories if (own := each.shard_records)]
    copy_version = (parse_incarnation(sources[0][0]), max(entry.revision for entry in copy.values()))
    for known in filter(None, (each.node_records for each in inventories)):
        # An older record that the copy lacks is that of a removed node.
        parsed = parse_incarnation(known.incarnation)
        entries = {key: entry for key, entry in known.entries.items() if (parsed, entry.revision) > copy_version}
        sources.append((known.incarnation, entries))
    vote_counts = Counter((incarnation, key, entry) for incarnation, each in sources for key, entry in each.items())
    # Files of format version 1 have no checksum, so the most frequent value of a revision wins.
    versions = sorted(
        (parse_incarnation(incarnation), entry.revision, vote_count, key, entry.value)
        for (incarnation, key, entry), vote_count in vote_counts.items()
    )
    cluster_id, rebuild_count = max(parse_incarnation(incarnation) for incarnation, _ in sources)
    return {key: value for *_, key, value in versions}, format_incarnation(cluster_id, rebuild_count + 1)


def _assess_missing_nodes(values: Mapping[str, bytes], intact_ids: set[str]) -> tuple[list[str], str]:
    nodes = _decode_records(values, records.NODES_PREFIX, NodeRecord)
    domains, draining_ids = assign_failure_domains(nodes), {node.node_id for node in nodes if node.is_draining}
    targets = {
        each.shard_id: set(each.replicas) for each in _decode_records(values, records.SHARDS_PREFIX, ShardRecord)
    }
    voters = {each.shard_id: set(each.members) for each in _decode_records(values, records.EPOCHS_PREFIX, EpochRecord)}
    missing_ids = set(domains).union(*targets.values(), *voters.values()) - intact_ids
    risks = []
    if missing_ids and len({domains.get(key, key) for key in missing_ids - draining_ids}) >= compute_copy_count(
        domains
    ):
        risks.append("the last changes to tables, users, routing maps and stream positions")
    # Only the primary is certain to have stored a shard's new voters before it relies on them.
    moving_ids = [
        shard_id
        for shard_id, target in sorted(targets.items())
        if (members := voters.get(shard_id, set())) != target and missing_ids & (members or target)
    ]
    if moving_ids:
        risks.append(f"the last rows of the moving shards {moving_ids}")
    return sorted(missing_ids), " and ".join(risks)


def _decode_records(values: Mapping[str, bytes], prefix: str, record_type: type[RecordT]) -> list[RecordT]:
    return [decode_record(value, record_type) for key, value in values.items() if key.startswith(prefix)]


def correct_copy(copies: Sequence[dict[str, VersionedValue]]) -> dict[str, VersionedValue]:
    """Return the first copy, with the values on which most copies agree. Format version 1 has no checksums."""
    corrected = {}
    for key, (_, revision) in copies[0].items():
        entries = Counter(entry for copy in copies if (entry := copy.get(key)) and entry.revision == revision)
        corrected[key] = entries.most_common(1)[0][0]
    return corrected


class _InventoryCollector:
    def __init__(self, context: ProcessContext) -> None:
        self.inventories: dict[str, NodeInventory] = {}
        self.copy: dict[str, VersionedValue] = {}
        self.copy_node_id = ""
        self.has_copy_checksum = False
        self._context = context
        # The rebuild count and revision of each copy, and its node's id and address.
        self._holders: list[tuple[int, int, str, str]] = []
        self._copies: dict[str, dict[str, VersionedValue]] = {}  # By address.

    async def collect_inventories(self) -> bool:
        """Ask the waiting nodes that have not answered yet, and return whether any did."""
        entries = await self._context.coordinator.read_prefix(WAITING_NODES_PREFIX)
        nodes = [decode_record(entry.value, NodeRecord) for entry in entries.values()]
        nodes = [node for node in nodes if node.node_id not in self.inventories]
        await gather_bounded(map(self._fetch_inventory, nodes), MAX_STATUS_CALL_COUNT)
        if len(examples := {each.cluster_id: node_id for node_id, each in self.inventories.items()}) > 1:
            message = f"the nodes {' and '.join(examples.values())} belong to different clusters"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
        if node_ids := [key for key, each in self.inventories.items() if each.format_version != FORMAT_VERSION]:
            message = f"{format_node_ids(node_ids)} run another version of Draftmark than this command"
            raise DraftmarkError(ErrorCode.UNSUPPORTED, f"{message}; use one version for the command and all nodes")
        self._holders += [
            (parse_incarnation(each.copy_incarnation)[1], each.copy_revision, node.node_id, node.address)
            for node in nodes
            if (each := self.inventories.get(node.node_id)) and each.copy_incarnation
        ]
        if holders := heapq.nlargest(_COMPARED_COPY_COUNT, self._holders):
            self.copy = correct_copy([await self._fetch_copy(address) for *_, address in holders])
            self.copy_node_id = holders[0][2]
            self.has_copy_checksum = self.inventories[self.copy_node_id].has_copy_checksum
        return any(node.node_id in self.inventories for node in nodes)

    async def _fetch_copy(self, address: str) -> dict[str, VersionedValue]:
        if address not in self._copies:
            copy = self._copies[address] = {}
            while page := await self._context.rpc_client.call(address, READ_COPY, len(copy), _CALL_TIMEOUT_S):
                copy |= page
        return self._copies[address]

    async def _fetch_inventory(self, node: NodeRecord) -> None:
        with suppress(DraftmarkError):
            call = self._context.rpc_client.call(node.address, READ_INVENTORY, Empty(), _CALL_TIMEOUT_S)
            self.inventories[node.node_id] = await call


async def _write_values(coordinator: Coordinator, values: Mapping[str, bytes]) -> None:
    """The incarnation is written last, so no process uses an interrupted rebuild, and a second one replaces it."""
    writes: dict[str, bytes | None] = {**dict.fromkeys(await coordinator.list_keys("")), **values}
    writes[INCARNATION_KEY] = writes.pop(INCARNATION_KEY)
    waiting_keys = [key for key in writes if key.startswith(WAITING_NODES_PREFIX)]
    batches: list[dict[str, bytes | None]] = [{}]
    batch_bytes = 0
    for key, value in writes.items():
        if key.startswith(WAITING_NODES_PREFIX):  # They keep an empty node from creating a new cluster meanwhile.
            continue
        size_bytes = len(key) + len(value or b"")
        if len(batches[-1]) == MAX_TRANSACTION_KEY_COUNT or batch_bytes + size_bytes > MAX_TRANSACTION_BYTES:
            batches.append({})
            batch_bytes = 0
        batches[-1][key] = value
        batch_bytes += size_bytes
    for batch in batches:
        if await coordinator.commit_transaction({INCARNATION_KEY: 0}, batch) is None:
            await require_empty_coordinator(coordinator)
    await delete_keys(coordinator, waiting_keys)
