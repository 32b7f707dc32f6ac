"""Keeps a write that its client has abandoned from being stored after a later one. See journal/write-order.md.

An entry with rows states a time at which all of their clients were still waiting. The shard's primary refuses it if it
has accepted an overriding write, one to a table with a primary key or a deletion, that began after that time. The
gateway then confirms the entry, or sends it again without the rows of the clients that have left. All times
are on the primary's monotonic clock, of which a gateway keeps a lower bound.
"""

import asyncio
import math
import secrets
import time
from dataclasses import dataclass, field

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.ingest.messages import WRITE, PrimaryTime, WriteOrder, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import CloseTick, encode_entry

_MAX_CLOCK_DRIFT = 0.05
_KEEP_ENTRY_S = 5.0
_MAX_KEPT_BYTES = 64 << 20  # For each shard.
_MAX_HOLD_S = 1.0
_DISCONNECT_ITERATION_COUNT = 8  # Of the event loop, from reading the end of a connection to `Sender.is_abandoned`.


@dataclass(slots=True)
class Sender:
    """The caller of one attempt to store a batch."""

    start_time_s: float = field(default_factory=time.monotonic)
    is_abandoned: bool = False


async def confirm_senders() -> float:
    """Return a time at which every Sender that is not abandoned had its client, even if this process was paused."""
    time_s = time.monotonic()
    for _ in range(_DISCONNECT_ITERATION_COUNT):
        await asyncio.sleep(0)
    return time_s


async def fence_shards(shard_client: ShardClient, shard_ids: list[int], timeout_s: float) -> None:
    """Return once no shard can store the rows of a write that was abandoned before this call."""
    entry, order = memoryview(encode_entry([CloseTick(0)])), WriteOrder(None, is_deletion=True)
    await gather_or_cancel(
        shard_client.call_primary(shard_id, WRITE, WriteRequest(shard_id, entry, order), timeout_s)
        for shard_id in shard_ids
    )


class PrimaryClock:
    """A gateway's lower bound of the clock of a shard's primary."""

    def __init__(self) -> None:
        self._sample = PrimaryTime(0, 0.0)
        self._sample_time_s = 0.0

    def add_sample(self, sample: PrimaryTime, is_refusal: bool) -> None:
        """Keep the sample that was delayed least. The cause of a refusal may be a bound that has run ahead."""
        bound = self.convert_time(time_s := time.monotonic())
        if is_refusal or sample.primary_id != bound.primary_id or sample.time_s > bound.time_s:
            self._sample, self._sample_time_s = sample, time_s

    def convert_time(self, local_time_s: float) -> PrimaryTime:
        elapsed_s = local_time_s - self._sample_time_s
        return PrimaryTime(self._sample.primary_id, self._sample.time_s + elapsed_s - abs(elapsed_s) * _MAX_CLOCK_DRIFT)


class WriteFence:
    """The state of one term of a primary. Create it after a commit, which follows every write of the earlier terms."""

    def __init__(self) -> None:
        self._primary_id = 1 + secrets.randbits(62)
        self._deletion_time_s = self._keyed_start_time_s = time.monotonic()
        self._hold_end_time_s = -math.inf
        self._kept_entries: dict[int, memoryview] = {}

    def keep_entry(self, entry: memoryview) -> int:
        """Return the id of a refused entry, or 0. On a slow link, a second transfer would be overtaken too."""
        if len(entry) + sum(map(len, self._kept_entries.values())) > _MAX_KEPT_BYTES:
            return 0
        self._kept_entries[entry_id := 1 + secrets.randbits(62)] = entry
        asyncio.get_running_loop().call_later(_KEEP_ENTRY_S, self.take_entry, entry_id)
        return entry_id

    def take_entry(self, entry_id: int) -> memoryview | None:
        return self._kept_entries.pop(entry_id, None)

    def read_time(self) -> PrimaryTime:
        return PrimaryTime(self._primary_id, time.monotonic())

    async def admit_entry(self, order: WriteOrder) -> bool:
        """Return whether the entry may be proposed, which must follow at once."""
        if order.keyed_age_s is not None:
            start_time_s = time.monotonic() - order.keyed_age_s
            if not order.is_resent and (delay_s := self._hold_end_time_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
        now_s = time.monotonic()
        if order.is_deletion:
            self._deletion_time_s = self._keyed_start_time_s = now_s
        if (confirmed := order.confirmed_time) is None:
            return True
        if confirmed.primary_id != self._primary_id or not self._deletion_time_s <= confirmed.time_s <= now_s:
            return False
        if order.keyed_age_s is None:
            return True
        if confirmed.time_s < self._keyed_start_time_s:
            if order.is_resent:  # Faster gateways would overtake it again.
                self._hold_end_time_s = now_s + min(3 * (now_s - confirmed.time_s), _MAX_HOLD_S)
            return False
        self._keyed_start_time_s = max(self._keyed_start_time_s, start_time_s)
        return True
