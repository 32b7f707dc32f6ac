"""The coordinator on etcd 3.4 to 3.6, through its JSON gateway: range, txn, watch, member list and maintenance."""

import asyncio
import logging
import math
import random
import re
import time
from collections import Counter
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from functools import partial
from typing import TypeVar

import aiohttp
import msgspec

from draftmark.coordinator.base import (
    INCARNATION_KEY,
    CoordinatorFence,
    Inspection,
    MemberHealth,
    Snapshot,
    VersionedValue,
    require_revision,
    throttle_watch,
    validate_transaction,
)
from draftmark.coordinator.congestion import ReadBackoff
from draftmark.coordinator.etcd_inspector import EtcdInspector
from draftmark.coordinator.etcd_members import REQUEST_TIMEOUT_S, Member, MemberPool
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import CoordinatorConfig

logger = logging.getLogger(__name__)

ResponseT = TypeVar("ResponseT")

NAMESPACE = b"/draftmark/"
_RANGE_PATH = "/v3/kv/range"
_READ_TIMEOUT_S = 5.0
_READ_HEDGE_AFTER_S = 0.15
_PREFIX_HEDGE_AFTER_S = 0.5
_MAX_HEDGED_KEY_COUNT = 100
_MAJORITY_TIMEOUT_S = 2.0
_MAJORITY_HEDGE_AFTER_S = 0.01
_LEADER_CONTACT_MAX_AGE_S = 0.1
_WATCH_PROBE_INTERVAL_S = 2.0
_MAX_FIRST_RETRY_DELAY_S, _KEYS_PER_RETRY_DELAY_S = 0.25, 1500
_REPEATED_FAILURE_S = 10.0
_WATCH_PROBE_TIMEOUT_S = 1.0
_MIN_VERIFICATION_INTERVAL_S = 30.0  # A read then repairs the events that a watch has lost.
_KEYS_PER_VERIFICATION_INTERVAL_S = 25  # Each such read scans every key; this keeps their total cost linear.
_MIN_STALE_READ_COUNT = 2  # Per member. A member that was paused can answer one linearizable read from an old state.
# By minor version, the first patch without known lost watch events and stale reads; see journal/etcd-assumptions.md.
_FIRST_SOUND_PATCHES = {(3, 4): 42, (3, 5): 28, (3, 6): 9}


# The gateway omits zero values and encodes bytes as base64, as msgspec does.
class _ResponseHeader(msgspec.Struct):
    revision: int = 0


class _KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _RangeResponse(msgspec.Struct):
    header: _ResponseHeader
    kvs: list[_KeyValue] = []
    count: int = 0  # The number of keys in the range, regardless of `min_mod_revision`.

    def get_entries(self) -> dict[str, VersionedValue]:
        return {_decode_key(kv.key): VersionedValue(kv.value, kv.mod_revision) for kv in self.kvs}

    def get_first_entry(self) -> VersionedValue | None:
        return VersionedValue(self.kvs[0].value, self.kvs[0].mod_revision) if self.kvs else None


class _TransactionResponse(msgspec.Struct):
    header: _ResponseHeader
    succeeded: bool = False


class _MemberInfo(msgspec.Struct):
    ID: int
    isLearner: bool = False


class _MemberListResponse(msgspec.Struct):
    members: list[_MemberInfo]


class _StatusResponse(msgspec.Struct):
    errors: list[str] = []  # An alarm has the form "memberID:1234 alarm:NOSPACE".
    version: str = ""


class _Event(msgspec.Struct):
    kv: _KeyValue
    type: str = "PUT"


class _WatchResult(msgspec.Struct):
    events: list[_Event] = []
    canceled: bool = False
    compact_revision: int = 0


class _WatchMessage(msgspec.Struct):
    result: _WatchResult | None = None  # Absent in an error message.


class _CompactedError(Exception):
    """The history that a watch needs has been compacted."""


class EtcdCoordinator:
    def __init__(self, config: CoordinatorConfig, fence: CoordinatorFence | None = None) -> None:
        self.incarnation = fence.incarnation if fence else b""
        self._fence = fence
        self._verified_connection_counts: dict[Member, int] = {}
        self._pool = MemberPool(config, random.randrange(len(config.endpoints)))
        self._inspector = EtcdInspector(self._pool, self._list_voter_ids)
        self._is_member_count_verified = False
        self._backoff = ReadBackoff()

    def get_clock_gain_s(self) -> float:
        return sum(member.clock_gain_s for member in self._pool.members)

    async def read_entry(self, key: str) -> VersionedValue | None:
        return (await self._read_range({"key": _encode_key(key)}))[1].get_first_entry()

    async def read_prefix(self, prefix: str, previous: Snapshot | None = None) -> Snapshot:
        if previous is None or not previous.revision:
            response = await self._read_all_keys(prefix)
            return Snapshot().apply_changes(response.get_entries(), response.header.revision)
        request = {**_encode_range(prefix), "min_mod_revision": previous.revision + 1}
        _, response = await self._read_range(request, _PREFIX_HEDGE_AFTER_S)
        snapshot = previous.apply_changes(response.get_entries(), response.header.revision)
        has_deleted_keys = len(snapshot) > response.count
        return await self.read_prefix(prefix) if has_deleted_keys else snapshot

    async def _read_all_keys(self, prefix: str) -> _RangeResponse:
        """Read many keys without a hedge, and after a random delay if a read of a few was slow.

        All nodes of a restarting cluster read the topology. At once, they would time out and retry forever.
        """
        _, response = await self._read_range({**_encode_range(prefix), "limit": _MAX_HEDGED_KEY_COUNT})
        if len(response.kvs) == response.count:
            return response
        await self._backoff.spread_large_reads()
        return (await self._read_range(_encode_range(prefix), REQUEST_TIMEOUT_S))[1]

    async def read_recent_prefix(self, prefix: str, min_revision: int, previous: Snapshot | None = None) -> Snapshot:
        base = Snapshot() if previous is None else previous

        async def read_range(member: Member, **options: object) -> _RangeResponse:
            body = msgspec.json.encode({**_encode_range(prefix), "serializable": True, **options})
            content = await self._send_fenced(member, _RANGE_PATH, body, needs_leader=False)
            return _decode_response(content, _RangeResponse)

        async def read_copy(member: Member) -> Snapshot:
            response = await read_range(member, min_mod_revision=base.revision + 1)
            if (revision := response.header.revision) < min_revision:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{member.url} has not reached revision {min_revision}")
            snapshot = base.apply_changes(response.get_entries(), revision)
            if len(snapshot) == response.count:
                return snapshot
            remaining = (await read_range(member, keys_only=True, revision=revision)).get_entries()
            return snapshot.apply_changes(dict.fromkeys(snapshot.keys() - remaining.keys()), revision)

        return (await self._pool.run_hedged(read_copy, 1, _READ_HEDGE_AFTER_S)).popitem()[1]

    async def list_keys(self, prefix: str) -> list[str]:
        _, response = await self._read_range({**_encode_range(prefix), "keys_only": True}, _PREFIX_HEDGE_AFTER_S)
        return [_decode_key(kv.key) for kv in response.kvs]

    async def check_members(self) -> MemberHealth:
        unreachable_members, alarms, versions = [], set(), set()

        async def check_member(member: Member) -> None:
            try:
                content = await self._pool.send_request(member, "/v3/maintenance/status", b"{}", needs_leader=False)
                status = _decode_response(content, _StatusResponse)
                alarms.update(re.findall(r"alarm:(\w+)", " ".join(status.errors)))
                versions.add(status.version)
            except DraftmarkError:
                unreachable_members.append(str(member.url))

        await asyncio.gather(*map(check_member, self._pool.members))
        defective_versions = tuple(sorted(filter(is_defective_version, versions)))
        return MemberHealth(tuple(sorted(unreachable_members)), tuple(sorted(alarms)), defective_versions)

    async def inspect_members(self) -> Inspection:
        return await self._inspector.inspect_members()

    async def read_majority(self, key: str, min_revision: int = 0) -> list[VersionedValue | None]:
        if not self._is_member_count_verified:
            await self._verify_member_count()
        body = msgspec.json.encode({"key": _encode_key(key), "serializable": True})
        deadline = time.monotonic() + _MAJORITY_TIMEOUT_S

        async def read_copy(member: Member) -> VersionedValue | None:
            delay_s = 0.001
            while True:
                content = await self._send_fenced(member, _RANGE_PATH, body, needs_leader=False)
                entry = _decode_response(content, _RangeResponse).get_first_entry()
                if (entry.revision if entry else 0) >= min_revision or time.monotonic() > deadline:
                    return require_revision(key, entry, min_revision)
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, 0.05)

        try:
            copies = await self._pool.run_hedged(read_copy, len(self._pool.members) // 2 + 1, _MAJORITY_HEDGE_AFTER_S)
        finally:
            deadline = 0.0  # Stops the polling of a member that was overtaken.
        return list(copies.values())

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        validate_transaction(expected, writes)
        request: dict[str, list[object]] = {
            "compare": [
                {"key": _encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
                for key, revision in expected.items()
            ],
            "success": [
                {"request_delete_range": {"key": _encode_key(key)}}
                if value is None
                else {"request_put": {"key": _encode_key(key), "value": value}}
                for key, value in writes.items()
            ],
        }
        if self._fence is not None:
            comparison = {"target": "VALUE", "result": "EQUAL", "value": self._fence.incarnation}
            request["compare"].append({"key": _encode_key(INCARNATION_KEY), **comparison})
        # A transaction cannot be hedged or retried, so a hedged read first finds a member that reaches the leader.
        member = self._pool.rank_members()[0]
        if time.monotonic() - member.leader_contact_time > _LEADER_CONTACT_MAX_AGE_S:
            member, _ = await self._read_range({"key": NAMESPACE})
        content = await self._send_fenced(member, "/v3/kv/txn", msgspec.json.encode(request), needs_leader=True)
        response = _decode_response(content, _TransactionResponse)
        if self._fence is not None:
            self._fence.observe_revision(response.header.revision)
        return response.header.revision if response.succeeded else None

    async def watch_prefix(self, prefix: str, previous: Snapshot | None = None) -> AsyncGenerator[Snapshot, None]:
        snapshot = Snapshot() if previous is None else previous
        last_read, read_at_s = Snapshot(), _schedule_verification(snapshot) if snapshot.revision else 0.0
        failed_at_s = -math.inf
        while True:
            try:
                if time.monotonic() >= read_at_s:
                    last_read = await self.read_prefix(prefix, last_read)
                    if last_read.revision < snapshot.revision:
                        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"a read is behind revision {snapshot.revision}")
                    snapshot, read_at_s = last_read, _schedule_verification(last_read)
                yield snapshot
                member = self._pool.rank_members()[0]
                try:
                    async with aclosing(self._stream_snapshots(member, prefix, snapshot, read_at_s)) as snapshots:
                        async for snapshot in snapshots:
                            yield snapshot
                            await throttle_watch(snapshot)
                    if time.monotonic() >= read_at_s:
                        continue
                except _CompactedError:
                    read_at_s = 0.0
                except (aiohttp.ClientError, OSError, DraftmarkError) as error:
                    member.demotion_time = time.monotonic()
                    logger.info("watch of %s on %s failed: %r", prefix, member.url, error)
            except DraftmarkError as error:
                logger.info("watch of %s failed: %s", prefix, error)
            # A failover waits for this watch, so its first retry is quick. If failures repeat, every host may be
            # watching instead of the roots, and reconnecting all at once would keep a slow member overloaded.
            is_repeated, failed_at_s = time.monotonic() < failed_at_s + _REPEATED_FAILURE_S, time.monotonic()
            max_delay_s = max(_MAX_FIRST_RETRY_DELAY_S, is_repeated * len(snapshot) / _KEYS_PER_RETRY_DELAY_S)
            await asyncio.sleep(random.uniform(0.05, max(max_delay_s, self._backoff.interval_s)))

    async def close(self) -> None:
        await self._pool.close()

    async def _send_fenced(self, member: Member, path: str, body: bytes, needs_leader: bool) -> bytes:
        if self._fence is not None:
            self._fence.require_current()
        content = await self._pool.send_request(member, path, body, needs_leader)
        await self._verify_connections(member)
        return content

    async def _verify_connections(self, member: Member) -> None:
        """Prove that the responses so far came from the fence's incarnation. Only a new connection can reach another.

        A comparison in each read would make it a transaction, which etcd 3.4 refuses once it is out of space.
        """
        connection_count = member.connection_count
        if self._fence is not None and self._verified_connection_counts.get(member) != connection_count:
            body = msgspec.json.encode({"key": _encode_key(INCARNATION_KEY), "serializable": True})
            content = await self._pool.send_request(member, _RANGE_PATH, body, needs_leader=False)
            self._fence.check_incarnation(_decode_response(content, _RangeResponse).get_first_entry())
            self._verified_connection_counts[member] = connection_count

    async def _read_range(
        self, request: dict[str, object], hedge_after_s: float = _READ_HEDGE_AFTER_S
    ) -> tuple[Member, _RangeResponse]:
        """Read linearizably, retrying through a leader election, and after a revision below the fence's."""
        body, fence, stale_counts = (
            msgspec.json.encode(request),
            self._fence or CoordinatorFence(b""),
            Counter[Member](),
        )

        async def read(member: Member) -> _RangeResponse:
            min_revision = fence.revision
            response = _decode_response(await self._send_fenced(member, _RANGE_PATH, body, True), _RangeResponse)
            if response.header.revision < min_revision:
                stale_counts[member] += 1
                member.demotion_time = time.monotonic()
                confirmed_count = sum(count >= _MIN_STALE_READ_COUNT for count in stale_counts.values())
                fence.is_outdated |= 2 * confirmed_count > len(self._pool.members)
                fence.require_current()
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{member.url} is behind revision {min_revision}")
            fence.observe_revision(response.header.revision)
            self._backoff.key_count = max(self._backoff.key_count, response.count)
            return response

        reason = f"no member reached a leader within {_READ_TIMEOUT_S} s"
        try:
            async with asyncio.timeout(_READ_TIMEOUT_S):
                while True:
                    try:
                        async with self._backoff.pace_read():
                            hedge_after_s = max(hedge_after_s, self._backoff.interval_s)
                            return (await self._pool.run_hedged(read, 1, hedge_after_s)).popitem()
                    except DraftmarkError as error:
                        reason = error.message
                        await asyncio.sleep(random.uniform(0.1, 0.3))
        except TimeoutError:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the coordinator is unavailable: {reason}") from None

    async def _list_voter_ids(self) -> list[int]:
        read = partial(self._pool.send_request, path="/v3/cluster/member/list", body=b"{}", needs_leader=False)
        responses = await self._pool.run_hedged(read, 1, _MAJORITY_HEDGE_AFTER_S)
        members = _decode_response(responses.popitem()[1], _MemberListResponse).members
        return [member.ID for member in members if not member.isLearner]

    async def _verify_member_count(self) -> None:
        """A majority of the endpoints intersects every write quorum if they list every voter, and at most one more.

        That one is a member that is being replaced.
        """
        voter_count = len(await self._list_voter_ids())
        endpoint_count = len({member.url for member in self._pool.members})
        if not voter_count <= endpoint_count == len(self._pool.members) <= voter_count + 1:
            raise DraftmarkError(
                ErrorCode.UNAVAILABLE,
                f"etcd has {voter_count} voting members but {endpoint_count} distinct endpoints are configured; "
                "list each member exactly once",
            )
        self._is_member_count_verified = True

    async def _stream_snapshots(
        self, member: Member, prefix: str, snapshot: Snapshot, deadline_s: float
    ) -> AsyncGenerator[Snapshot, None]:
        """Follow one watch stream until `deadline_s`, a failure, a compaction or the loss of the leader."""
        request = {"create_request": {**_encode_range(prefix), "start_revision": snapshot.revision + 1}}
        async with self._pool.open_stream(member, "/v3/watch", request) as stream:
            await self._verify_connections(member)
            buffer = b""
            while chunk := await self._read_stream(member, stream, deadline_s):
                *lines, buffer = (buffer + chunk).split(b"\n")
                changes: dict[str, VersionedValue | None] = {}
                revision = 0
                for line in lines:
                    result = _decode_response(line, _WatchMessage).result
                    if result is not None and result.compact_revision:
                        raise _CompactedError
                    if result is None or result.canceled:
                        raise aiohttp.ClientError(f"the watch was cancelled: {line[:200]!r}")
                    for event in result.events:
                        revision = event.kv.mod_revision
                        entry = VersionedValue(event.kv.value, revision) if event.type == "PUT" else None
                        changes[_decode_key(event.kv.key)] = entry
                if changes:
                    snapshot = snapshot.apply_changes(changes, revision)
                    yield snapshot

    async def _read_stream(self, member: Member, stream: aiohttp.StreamReader, deadline_s: float) -> bytes:
        """Wait for data. The stream of a paused member is only silent, so probe the member meanwhile."""
        probe = msgspec.json.encode({"key": NAMESPACE, "serializable": True})
        while time.monotonic() < deadline_s:
            try:
                # With jitter, since an event restarts the wait of every watcher at once.
                async with asyncio.timeout(_WATCH_PROBE_INTERVAL_S * random.uniform(0.5, 1)):
                    return await stream.readany()
            except TimeoutError:
                async with asyncio.timeout(_WATCH_PROBE_TIMEOUT_S):
                    await self._pool.send_request(member, _RANGE_PATH, probe, needs_leader=False)
        return b""


def is_defective_version(version: str) -> bool:
    if not (match := re.match(r"(\d+)\.(\d+)\.(\d+)", version)):
        return False
    major, minor, patch = map(int, match.groups())
    return (major, minor) < min(_FIRST_SOUND_PATCHES) or patch < _FIRST_SOUND_PATCHES.get((major, minor), 0)


def _schedule_verification(snapshot: Snapshot) -> float:
    interval_s = max(_MIN_VERIFICATION_INTERVAL_S, len(snapshot) / _KEYS_PER_VERIFICATION_INTERVAL_S)
    return time.monotonic() + interval_s * random.uniform(0.5, 1)


def _encode_key(key: str) -> bytes:
    return NAMESPACE + key.encode()


def _decode_key(key: bytes) -> str:
    return key.removeprefix(NAMESPACE).decode()


def _encode_range(prefix: str) -> dict[str, object]:
    return {"key": _encode_key(prefix), "range_end": _encode_key(prefix) + b"\xff"}  # UTF-8 never contains 0xff.


def _decode_response(content: bytes, response_type: type[ResponseT]) -> ResponseT:
    try:
        return msgspec.json.decode(content, type=response_type, strict=False)  # 64-bit integers arrive as strings.
    except msgspec.DecodeError as error:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"etcd sent a malformed response: {error}") from None
