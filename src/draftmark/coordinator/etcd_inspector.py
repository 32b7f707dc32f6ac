"""Finds slow disks and cut links inside etcd from its members' metrics, and moves its leader away from them."""

import asyncio
import logging
import re
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from draftmark.coordinator.base import Inspection
from draftmark.coordinator.etcd_members import Member, MemberPool
from draftmark.errors import DraftmarkError

logger = logging.getLogger(__name__)

_MAX_HEALTHY_SYNC_S = 0.1
_MIN_SLOW_SYNC_COUNT = 5  # So that one stall is not taken for a slow disk.
_MIN_CUT_INSPECTION_COUNT = 2  # Members notice the stop or return of a peer at different times.
_RECOVERY_S = 20.0  # A disk counts as slow for this long after the last evidence, so that the leader does not flap.
_MAX_SAMPLE_AGE_S = 10.0  # Another controller may have counted the traffic since an older sample.
# A member exports over 1,000 lines, and parsing all of them would block the event loop for 20 ms.
_LINE_PATTERN = re.compile(
    r"^etcd_(?:server_i[ds]|disk_wal_fsync\w+_(?:sum|count)|network_(?:active|\w+_bytes)).*\n", re.M
)
_TRAFFIC_KINDS = ("client_grpc_received", "client_grpc_sent", "peer_sent")


class _Sample(NamedTuple):
    time_s: float
    member_id: str  # Hexadecimal.
    is_leader: bool
    inactive_peer_ids: list[str]  # Until the member restarts, these include removed members.
    sync_count: float
    sync_duration_s: float
    sent_bytes: int


class EtcdInspector:
    def __init__(self, pool: MemberPool, list_voter_ids: Callable[[], Awaitable[list[int]]]) -> None:
        self._list_voter_ids = list_voter_ids
        self._pool = pool
        self._samples: dict[Member, _Sample] = {}
        self._slow_sync_counts: defaultdict[Member, float] = defaultdict(float)
        self._slow_until_s: dict[Member, float] = {}
        self._cut_inspection_count = 0  # Consecutive ones in which the leader, and not every member, lacked a peer.

    async def inspect_members(self) -> Inspection:
        samples: dict[Member, _Sample] = {}

        async def fetch_sample(member: Member) -> None:
            with suppress(DraftmarkError):
                samples[member] = _parse_sample(await self._pool.send_request(member, "/metrics", None, False))

        await asyncio.gather(*map(fetch_sample, self._pool.members))
        sent_bytes = sum(self._record_sample(member, sample) for member, sample in samples.items())
        slow_members = [member for member, until_s in self._slow_until_s.items() if time.monotonic() < until_s]
        try:
            await self._move_leader(samples, slow_members)
        except DraftmarkError as error:
            logger.warning("moving etcd's leader failed: %s", error)
        urls = {sample.member_id: str(member.url) for member, sample in samples.items()}
        cut_links = {
            (min(str(member.url), urls[peer_id]), max(str(member.url), urls[peer_id]))
            for member, sample in samples.items()
            for peer_id in sample.inactive_peer_ids
            if peer_id in urls
        }
        return Inspection(tuple(str(member.url) for member in slow_members), tuple(sorted(cut_links)), sent_bytes)

    def _record_sample(self, member: Member, sample: _Sample) -> int:
        """Judge the member's syncs since its previous sample, and return its traffic since then."""
        previous, self._samples[member] = self._samples.get(member, sample), sample
        if sample.time_s - previous.time_s > _MAX_SAMPLE_AGE_S or sample.sent_bytes < previous.sent_bytes:
            return 0
        if (sync_count := sample.sync_count - previous.sync_count) > 0:
            is_slow = sample.sync_duration_s - previous.sync_duration_s > _MAX_HEALTHY_SYNC_S * sync_count
            self._slow_sync_counts[member] = self._slow_sync_counts[member] + sync_count if is_slow else 0
            if self._slow_sync_counts[member] >= _MIN_SLOW_SYNC_COUNT:
                self._slow_until_s[member] = sample.time_s + _RECOVERY_S
        return sample.sent_bytes - previous.sent_bytes

    async def _move_leader(self, samples: dict[Member, _Sample], slow_members: list[Member]) -> None:
        """A member that is cut from the leader falls behind, so gateways that share its cut cannot confirm a view."""
        has_inactive_peer = any(sample.inactive_peer_ids for sample in samples.values())
        voter_ids = {f"{each:x}" for each in await self._list_voter_ids()} if has_inactive_peer else set()
        connected = [member for member, sample in samples.items() if voter_ids.isdisjoint(sample.inactive_peer_ids)]
        leader = next((member for member, sample in samples.items() if sample.is_leader), None)
        is_cut = leader is not None and bool(connected) and leader not in connected
        self._cut_inspection_count = self._cut_inspection_count + 1 if is_cut else 0
        if leader is None:
            return
        successors = [member for member in connected if not (member in slow_members or self._slow_sync_counts[member])]
        if self._cut_inspection_count >= _MIN_CUT_INSPECTION_COUNT:
            successors, cause = successors or connected, "which is cut from a member"
        elif leader in slow_members and successors:
            cause = "whose disk is slow"
        else:
            return
        logger.warning("moving etcd's leader from %s, %s, to %s", leader.url, cause, successors[0].url)
        body = msgspec.json.encode({"targetID": str(int(samples[successors[0]].member_id, 16))})
        await self._pool.send_request(leader, "/v3/maintenance/transfer-leadership", body, needs_leader=False)


def _parse_sample(content: bytes) -> _Sample:
    values: defaultdict[str, float] = defaultdict(float)
    member_id, inactive_peer_ids = "0", []
    for family in text_string_to_metric_families("".join(_LINE_PATTERN.findall(content.decode(errors="replace")))):
        for name, labels, value, *_ in family.samples:
            values[name] += value
            if name == "etcd_server_id":
                member_id = labels["server_id"]
            elif name == "etcd_network_active_peers" and not value:
                inactive_peer_ids.append(labels["Remote"])
    return _Sample(
        time.monotonic(),
        member_id,
        bool(values["etcd_server_is_leader"]),
        inactive_peer_ids,
        values["etcd_disk_wal_fsync_duration_seconds_count"],
        values["etcd_disk_wal_fsync_duration_seconds_sum"],
        int(sum(values[f"etcd_network_{kind}_bytes_total"] for kind in _TRAFFIC_KINDS)),
    )
