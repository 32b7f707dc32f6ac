"""Binds a server process to one incarnation of the coordinator's data, which ends when that data is lost.

Revisions start again in each incarnation, so nothing that a process has cached is valid in the next. It restarts.
An incarnation has the form CLUSTER_ID/REBUILD_COUNT/FORMAT_VERSION. Format version 1 omits the last one or two fields.
A rolling upgrade keeps the incarnation, and raises only the version in the settings.
"""

import asyncio
import logging
import random
import uuid
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from contextlib import AsyncExitStack, suppress
from typing import NoReturn

from msgspec.structs import replace

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.coordinator import records
from draftmark.coordinator.base import (
    ABSENT_ENTRY,
    INCARNATION_KEY,
    REBUILD_INSTRUCTION,
    Coordinator,
    CoordinatorFence,
    VersionedValue,
)
from draftmark.coordinator.context import connect_coordinator
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import ProcessConfig
from draftmark.process.formats import FORMAT_VERSION, MIN_FORMAT_VERSION

logger = logging.getLogger(__name__)

_MAX_POLL_INTERVAL_S = 4.0
_EARLIER_MODEL_BUDGET_BYTES = 32_000_000_000  # The default of version 0.4.0, which stored it like a setting.


class IncarnationEndedError(Exception):
    """The process must restart."""


def parse_incarnation(incarnation: bytes) -> tuple[str, int]:
    """Return the cluster id, and how often its coordinator has been rebuilt."""
    cluster_id, rebuild_count, *_ = *incarnation.decode().split("/"), "0"
    return cluster_id, int(rebuild_count)


def format_incarnation(cluster_id: str, rebuild_count: int) -> bytes:
    return f"{cluster_id}/{rebuild_count}".encode()


def parse_format_version(incarnation: bytes) -> int:
    return int([*incarnation.split(b"/"), b"1", b"1"][2])


def needs_upgrade(incarnation: bytes) -> bool:
    """Return whether the cluster's version cannot run beside this one."""
    return parse_format_version(incarnation) < MIN_FORMAT_VERSION


def plan_version_change(settings: records.ClusterSettings, version: int) -> dict[str, bytes]:
    """Return the writes that keep processes of earlier format versions from starting, and running ones from serving.

    They would drop the fields that they do not know from each record that they rewrite.
    """
    fence = records.VersionFence(f"upgrade this gateway to format version {version}", version)
    return {
        records.SETTINGS_KEY: records.encode_record(replace(settings, format_version=version)),
        records.VERSION_FENCE_KEY: records.encode_record(fence),
        records.VERSION_2_REFUSAL_KEY: b"the cluster has format version %d; upgrade this process" % version,
        records.CATALOG_VERSION_KEY: uuid.uuid4().bytes,
    }


def plan_upgrade(incarnation: bytes, encoded_settings: bytes | None) -> dict[str, bytes]:
    """Return the writes for a cluster in which no process serves. They do not finalize a rolling upgrade."""
    settings = records.decode_settings(encoded_settings or b"{}")
    if settings.format_version < MIN_FORMAT_VERSION and settings.model_budget_bytes == _EARLIER_MODEL_BUDGET_BYTES:
        settings = replace(settings, model_budget_bytes=records.ClusterSettings().model_budget_bytes)
    version = settings.format_version if settings.format_version >= MIN_FORMAT_VERSION else FORMAT_VERSION
    incarnation = b"%b/%d" % (format_incarnation(*parse_incarnation(incarnation)), version)
    return {INCARNATION_KEY: incarnation, **plan_version_change(settings, version)}


async def commit_upgrade(
    coordinator: Coordinator, incarnation: VersionedValue, heartbeat_revision: int | None = None
) -> None:
    """Do nothing if INCARNATION_KEY has another revision than `incarnation`, or a key changes meanwhile."""
    settings = await coordinator.read_entry(records.SETTINGS_KEY) or ABSENT_ENTRY
    writes, version = plan_upgrade(incarnation.value, settings.value), parse_format_version(incarnation.value)
    expected = {INCARNATION_KEY: incarnation.revision, records.SETTINGS_KEY: settings.revision}
    if heartbeat_revision is not None:
        expected[records.HEARTBEAT_KEY] = heartbeat_revision
    if version == 1:
        view = await coordinator.read_entry(records.VIEW_KEY) or ABSENT_ENTRY
        expected[records.VIEW_KEY] = view.revision
        if incarnation.revision:
            writes[records.UNCOPIED_KEYS_KEY] = records.encode_record(0)
        if view.value:  # Its first byte is its format version. An old node that wins an election then resigns at once.
            writes[records.VIEW_KEY] = b"\x02" + view.value[1:]
    elif version == 2:
        refusal = await coordinator.read_entry(records.VERSION_2_REFUSAL_KEY)
        expected[records.VERSION_2_REFUSAL_KEY] = (refusal or ABSENT_ENTRY).revision
        writes |= {records.REFUSAL_KEY: refusal.value} if refusal else {}
    await coordinator.commit_transaction(expected, {**writes, records.CONTROLLER_KEY: None})


async def refuse_coordinator(
    coordinator: Coordinator, evidence: str, observed_revisions: Mapping[str, int] | None = None
) -> NoReturn:
    """Raise, and make the processes that lack this evidence refuse the coordinator too.

    A read can be stale, but the comparisons of a write cannot. So the error is retryable, and nothing is written, if
    a key of `observed_revisions` has another revision than the one that counts as evidence.
    """
    message = f"the coordinator's data is older than the nodes' ({evidence}); {REBUILD_INSTRUCTION}"
    is_refuted, expected = False, {**(observed_revisions or {}), records.REFUSAL_KEY: 0}
    with suppress(DraftmarkError):
        if await coordinator.commit_transaction(expected, {records.REFUSAL_KEY: message.encode()}) is None:
            is_refuted = await coordinator.read_entry(records.REFUSAL_KEY) is None
    if is_refuted:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"a read of the coordinator was stale ({evidence})")
    raise DraftmarkError(ErrorCode.CORRUPT_DATA, message)


async def wait_for_incarnation(
    coordinator: Coordinator, prepare: Callable[[VersionedValue | None], Awaitable[object]] | None = None
) -> bytes:
    """Poll until the coordinator holds a cluster that needs no upgrade. `prepare` gets each other result."""
    interval_s = 0.02
    while True:
        try:
            if (entry := await coordinator.read_entry(INCARNATION_KEY)) and not needs_upgrade(entry.value):
                records.require_known_version(parse_format_version(entry.value))
                return entry.value
            if prepare is not None:
                await prepare(entry)
            if interval_s == _MAX_POLL_INTERVAL_S:
                logger.warning("waiting for a node of this version, or for `draftmark cluster rebuild-coordinator`")
        except DraftmarkError as error:
            if not error.retryable:
                raise
            logger.warning("waiting for the coordinator: %s", error)
        await asyncio.sleep(random.uniform(0.5, 1) * interval_s)
        interval_s = min(1.5 * interval_s, _MAX_POLL_INTERVAL_S)


async def serve_incarnation(
    config: ProcessConfig,
    serve: Callable[[Coordinator], Coroutine[None, None, None]],
    join_cluster: Callable[[Coordinator], Awaitable[bytes]] = wait_for_incarnation,
) -> None:
    """Run `serve` with a client of the incarnation that `join_cluster` returns, until IncarnationEndedError."""
    async with AsyncExitStack() as stack:
        unfenced = connect_coordinator(config.coordinator, config.secret)
        stack.push_async_callback(unfenced.close)
        fence = CoordinatorFence(await join_cluster(unfenced))
        fenced = connect_coordinator(config.coordinator, config.secret, fence)
        stack.push_async_callback(fenced.close)
        await gather_or_cancel([serve(fenced), confirm_mismatches(unfenced, fence)])


async def confirm_mismatches(coordinator: Coordinator, fence: CoordinatorFence) -> None:
    """A replaced etcd member also lacks the incarnation until it has caught up, so only a linearizable read decides."""
    while True:
        await fence.has_mismatch.wait()
        fence.has_mismatch.clear()
        try:
            snapshot = await coordinator.read_prefix(INCARNATION_KEY)
        except DraftmarkError:
            continue
        is_same = (entry := snapshot.get(INCARNATION_KEY)) is not None and entry.value == fence.incarnation
        if is_same and fence.is_outdated and snapshot.revision < fence.revision:
            await refuse_coordinator(coordinator, f"its revision fell from {fence.revision} to {snapshot.revision}")
        if not is_same or fence.is_outdated:
            raise IncarnationEndedError("the coordinator has lost the data that this process was using")
