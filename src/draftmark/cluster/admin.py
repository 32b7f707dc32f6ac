"""Administration through the coordinator, for local and multi-host clusters alike."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import msgspec

from draftmark.concurrency.tasks import cancel_tasks, gather_bounded, wait_for_result
from draftmark.controller.health import count_dependent_files
from draftmark.controller.space_budget import SpaceBudget
from draftmark.coordinator.base import INCARNATION_KEY, Coordinator, CoordinatorFence
from draftmark.coordinator.context import ProcessContext, connect_coordinator, open_context, ping_node
from draftmark.coordinator.incarnations import IncarnationEndedError, confirm_mismatches, needs_upgrade
from draftmark.coordinator.records import (
    LAST_DRAIN_KEY,
    SETTINGS_KEY,
    ClusterSettings,
    NodeRecord,
    encode_record,
    get_node_key,
)
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import ProcessConfig
from draftmark.replication.placement_rules import REPLICA_COUNT
from draftmark.replication.survey import MAX_STATUS_CALL_COUNT, describe_unplaced_shards, survey_nodes

_PING_TIMEOUT_S = 2.0
_SURVEY_INTERVAL_S = 2.0
_MAX_SETTING_VALUE = 2**63 - 1


@asynccontextmanager
async def open_admin_context(
    config: ProcessConfig, timeout_s: float = 8.0, is_fenced: bool = True
) -> AsyncIterator[ProcessContext]:
    """Like `open_context`, but raise UNAVAILABLE if the coordinator does not answer within `timeout_s`.

    If `is_fenced`, the body is bound to the coordinator's incarnation, and fails when that ends.
    """
    async with AsyncExitStack() as stack:
        coordinator = unfenced = connect_coordinator(config.coordinator, config.secret)
        stack.push_async_callback(unfenced.close)
        try:
            async with asyncio.timeout(timeout_s):
                if fence := await _read_fence(unfenced) if is_fenced else None:
                    coordinator = connect_coordinator(config.coordinator, config.secret, fence)
                    stack.push_async_callback(coordinator.close)
                context = await stack.enter_async_context(open_context(config, coordinator))
        except TimeoutError:
            message = f"the coordinator at {', '.join(config.coordinator.endpoints)} did not answer in {timeout_s} s"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message + await _describe_failure(config)) from None
        if fence is not None:
            await stack.enter_async_context(_cancel_on_mismatch(unfenced, fence))
        yield context


async def _read_fence(coordinator: Coordinator) -> CoordinatorFence | None:
    """Return None if the coordinator holds no cluster yet."""
    while True:
        with suppress(DraftmarkError):
            entry = await coordinator.read_entry(INCARNATION_KEY)
            break
        await asyncio.sleep(0.2)
    if entry is not None and needs_upgrade(entry.value):
        message = "the cluster last ran an earlier version of Draftmark; start its nodes with this version first"
        raise DraftmarkError(ErrorCode.UNSUPPORTED, message)
    return CoordinatorFence(entry.value) if entry else None


@asynccontextmanager
async def _cancel_on_mismatch(coordinator: Coordinator, fence: CoordinatorFence) -> AsyncIterator[None]:
    failure: Exception | None = None

    async def watch_fence() -> None:
        nonlocal failure
        try:
            await confirm_mismatches(coordinator, fence)
        except (DraftmarkError, IncarnationEndedError) as error:
            failure = error
            scope.reschedule(0)

    try:
        async with asyncio.timeout(None) as scope:
            task = asyncio.create_task(watch_fence())
            try:
                yield
            finally:
                await cancel_tasks([task])
    except TimeoutError:
        if failure is None:
            raise
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{failure}; run this command again after the rebuild") from None


async def _describe_failure(config: ProcessConfig) -> str:
    """Return the cause, such as a rejected certificate or password, if a read fails at once."""
    coordinator = connect_coordinator(config.coordinator, config.secret)
    try:
        with suppress(TimeoutError):
            await wait_for_result(coordinator.read_recent_prefix(SETTINGS_KEY, 0), 1.0)
        return ""
    except DraftmarkError as error:
        return f": {error}"
    finally:
        await coordinator.close()


async def list_reachable_nodes(context: ProcessContext, node_ids: Collection[str]) -> set[str]:
    nodes = [node for node_id in node_ids if (node := context.topology.nodes.get(node_id))]
    pings = (ping_node(context.rpc_client, node, _PING_TIMEOUT_S) for node in nodes)
    results = await gather_bounded(pings, MAX_STATUS_CALL_COUNT)
    return {node.node_id for node, is_reachable in zip(nodes, results, strict=True) if is_reachable}


def count_replicas(topology: Topology) -> Counter[str]:
    """Count, per node, the shards in which it is a voter or a target."""
    counts: Counter[str] = Counter()
    for shard_id, shard in topology.shards.items():
        epoch = topology.epochs.get(shard_id)
        counts.update({*shard.replicas, *(epoch.members if epoch else ())})
    return counts


def apply_setting_changes(settings: ClusterSettings, changes: Mapping[str, object]) -> ClusterSettings:
    """Return `settings` with `changes`, whose values may be text."""
    values = msgspec.structs.asdict(settings)
    names = sorted(values.keys() - {"format_version"})
    for name in changes:
        if name not in names:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"unknown setting {name!r}; expected one of {names}")
    try:
        settings = msgspec.convert({**values, **changes}, ClusterSettings, strict=False)
    except msgspec.ValidationError as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"invalid setting: {error}") from None
    for name in changes:
        if not 0 <= (value := getattr(settings, name)) <= _MAX_SETTING_VALUE:
            message = f"invalid setting: {name} is {value}, expected 0 to {_MAX_SETTING_VALUE}"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    return settings


async def update_settings(context: ProcessContext, changes: Mapping[str, object]) -> ClusterSettings:
    topology = context.topology
    while (settings := apply_setting_changes(topology.settings, changes)) != topology.settings:
        expected = {SETTINGS_KEY: topology.get_revision(SETTINGS_KEY)}
        await topology.commit_transaction(expected, {SETTINGS_KEY: encode_record(settings)})
        await context.copies.request_copies()
    return settings


async def set_draining(context: ProcessContext, node_id: str, is_draining: bool) -> None:
    topology, key = context.topology, get_node_key(node_id)
    while (node := _get_node(topology, node_id)).is_draining != is_draining:
        remaining_count = sum(not other.is_draining for other in topology.nodes.values()) - 1
        if is_draining and remaining_count < REPLICA_COUNT:
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST,
                f"draining {node_id} leaves {remaining_count} nodes for {REPLICA_COUNT} replicas; add a node first",
            )
        record = encode_record(msgspec.structs.replace(node, is_draining=is_draining))
        writes = {key: record, LAST_DRAIN_KEY: encode_record(node_id)}
        await topology.commit_transaction({each: topology.get_revision(each) for each in writes}, writes)
        await context.copies.request_copies()


async def drain_node(context: ProcessContext, node_id: str, report_progress: Callable[[int], object]) -> None:
    """Return once `node_id` holds no replica or needed model file. `report_progress` gets the replica count."""
    await set_draining(context, node_id, True)
    # A move to this node that the controller planned just before the flag was set commits within one round.
    empty_poll_count = 0
    while empty_poll_count < 4:
        if not _get_node(context.topology, node_id).is_draining:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the drain of {node_id} was cancelled")
        replica_count = count_replicas(context.topology)[node_id]
        report_progress(replica_count)
        await _require_drain_space(context, node_id)
        empty_poll_count = 0 if replica_count or await _has_dependent_files(context, node_id) else empty_poll_count + 1
        await asyncio.sleep(0.25)


async def _require_drain_space(context: ProcessContext, node_id: str) -> None:
    topology = context.topology
    if not topology.controller or not (controller := topology.nodes.get(topology.controller.node_id)):
        return
    report = (await survey_nodes(context, [controller])).reports[controller.node_id]
    shards = [shard for shard in topology.shards.values() if node_id in shard.replicas]
    # The controller's list omits the shards whose moves it has cancelled since, so it decides only whether to check.
    if not report or {shard.shard_id for shard in shards}.isdisjoint(report.unplaced_shard_ids):
        return
    reports = (await survey_nodes(context)).reports  # Space may have been added since the controller's survey.
    space = SpaceBudget(topology.nodes, reports, {key: shard.replicas for key, shard in topology.shards.items()})
    receivers = {key for key, node in topology.nodes.items() if reports.get(key) and not node.is_draining}
    if shard_ids := [
        shard.shard_id
        for shard in shards
        if not any(space.has_space(shard.shard_id, key) for key in receivers.difference(shard.replicas))
    ]:
        message = f"{describe_unplaced_shards(shard_ids).message}. The drain of {node_id} continues once there is space"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, message)
    await asyncio.sleep(_SURVEY_INTERVAL_S)


async def _has_dependent_files(context: ProcessContext, node_id: str) -> bool:
    try:
        return await count_dependent_files(context, node_id) > 0
    except DraftmarkError as error:
        if not error.retryable:
            raise
        return True


async def unregister_node(context: ProcessContext, node_id: str) -> None:
    """Delete the record of a drained node. The node registers again if it is started again."""
    await context.topology.refresh()
    if replica_count := count_replicas(context.topology)[node_id]:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{node_id} still holds {replica_count} replicas")
    await context.coordinator.commit_transaction({}, {get_node_key(node_id): None})
    await context.copies.request_copies()


def _get_node(topology: Topology, node_id: str) -> NodeRecord:
    if node_id not in topology.nodes:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the cluster has no node {node_id!r}")
    return topology.nodes[node_id]
