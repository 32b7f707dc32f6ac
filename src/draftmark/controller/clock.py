"""The time that ticks follow, and the age of rows, which no single wall clock decides.

Ticks follow the median of several hosts' wall clocks. Where they advance faster than the monotonic clock, the excess
is recorded as a jump, which does not count toward retention. Ticks that advance at half speed count twice.
"""

import asyncio
import bisect
import itertools
import logging
import sys
import time
import uuid
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median_high, median_low
from typing import NamedTuple

import msgspec

from draftmark.controller.cadence import IDLE_INTERVAL_S, choose_tick
from draftmark.coordinator.context import READ_CLOCK, ProcessContext
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError
from draftmark.rpc import Empty
from draftmark.storage.model_transfer import SuspectNodes

logger = logging.getLogger(__name__)

CLOCK_KEY = "clock"  # ClockRecord. It is written atomically with the tick that changes it.
_TOLERANCE_US = 2_000_000
_MAX_JUMP_COUNT = 1000
_MAX_GAP_COUNT = 200
_DELAY_STEP_US = 250_000
_MAX_DELAY_COUNT = 50
_MAX_SHORT_DELAY_US = 1_000_000
_SHORT_DELAY_LIFETIME_US = 60_000_000  # A short delay also covers later ticks, so that few write the record.
_MIN_LAG_TICK_INTERVAL_US = 1_000_000
LAG_TICKS_PER_AGE = 32  # Thinning leaves the lag ticks of an outage at most this fraction of their age apart.
_SAMPLE_NODE_COUNT = 6
_SAMPLE_INTERVAL_S = 1.0
_FIRST_SAMPLE_TIMEOUT_S = 0.1
BOOT_ID = Path("/proc/sys/kernel/random/boot_id").read_text().strip() if sys.platform == "linux" else uuid.uuid4().hex


class TickJump(NamedTuple):
    end_tick: int
    duration_us: int  # If negative, ticks advanced by this much at half speed, and so omit as much elapsed time.
    aged_tick: int = 0  # For rows that are stamped up to it, the jump is confirmed as elapsed time.

    def measure_half_speed_us(self, start_tick: int, end_tick: int) -> int:
        """Return by how much ticks advanced at half speed within both this jump and the range."""
        return max(0, min(end_tick, self.end_tick) - max(start_tick, self.end_tick + self.duration_us))


class TickGap(NamedTuple):
    """An outage. Rows that are stamped after `start_tick` may have arrived as late as `end_tick`."""

    start_tick: int
    end_tick: int


class TickDelay(NamedTuple):
    """The rows of a tick from `start_tick` on may have arrived up to `duration_us` after it, and by `end_tick`."""

    start_tick: int
    end_tick: int
    duration_us: int

    def covers_tick(self, tick: int, duration_us: int) -> bool:
        return self.start_tick <= tick <= self.end_tick - duration_us and duration_us <= self.duration_us


class ClockRecord(msgspec.Struct, frozen=True):
    boot_id: str = ""  # Identifies the monotonic clock.
    offset_us: int = 0  # A tick minus the monotonic time of its issue, within _TOLERANCE_US.
    jumps: tuple[TickJump, ...] = ()  # In tick order.
    gaps: tuple[TickGap, ...] = ()  # Disjoint, in tick order.
    confirmed_tick: int | None = None  # The last tick on which two hosts' clocks agreed; None if that is the newest.
    lag_ticks: tuple[int, ...] = ()  # Issued while a shard lagged. Unlike a computed tick, each bounds arrival times.
    delays: tuple[TickDelay, ...] = ()  # In tick order.
    # The last known tick, if a rebuild has raised TICK_KEY since. An operator's bound confirms no elapsed time.
    unraised_tick: int = 0
    # The ticks whose gaps and expiries a rebuild with data loss has lost. Cluster version 3 ignores it.
    lost_ticks: tuple[TickGap, ...] = ()

    def has_half_speed(self, tick: int) -> bool:
        """Return whether `tick` is the newest one, and was ahead of the clocks."""
        return bool(self.jumps) and self.jumps[-1].end_tick == tick and self.jumps[-1].duration_us < 0

    def add_delay(self, tick: int, duration_us: int) -> "ClockRecord":
        """Record that the shards closed `tick` at most `duration_us` after the controller chose it."""
        if any(each.covers_tick(tick, duration_us) for each in reversed(self.delays)):
            return self
        duration_us += -duration_us % _DELAY_STEP_US
        lifetime_us = _SHORT_DELAY_LIFETIME_US if duration_us <= _MAX_SHORT_DELAY_US else 0
        delays = [*self.delays, TickDelay(tick, tick + duration_us + lifetime_us, duration_us)]
        if len(delays) > _MAX_DELAY_COUNT:  # Only the oldest rows then wait for a delay that was not theirs.
            start_ticks, end_ticks, durations_us = zip(*delays[:2], strict=True)
            delays[:2] = [TickDelay(min(start_ticks), max(end_ticks), max(durations_us))]
        return msgspec.structs.replace(self, delays=tuple(delays))

    def add_jump(self, jump: TickJump) -> "ClockRecord":
        jumps = (*self.jumps, jump)
        last = self.jumps[-1] if self.jumps else None
        if last and last.duration_us < 0 and last.end_tick == jump.end_tick + jump.duration_us:
            jumps = (*self.jumps[:-1], TickJump(jump.end_tick, last.duration_us + jump.duration_us))
        if len(jumps) > _MAX_JUMP_COUNT:  # Merging a jump into the next one makes no row older.
            jumps = (TickJump(jumps[1].end_tick, sum(max(each.duration_us, 0) for each in jumps[:2])), *jumps[2:])
        return msgspec.structs.replace(self, jumps=jumps)

    def add_gap(self, gap: TickGap) -> "ClockRecord":
        """Ignore a usual interval between ticks."""
        if gap.end_tick - gap.start_tick <= IDLE_INTERVAL_S * 1e6 + _TOLERANCE_US:
            return self
        gaps = [each for each in self.gaps if each.end_tick <= gap.start_tick]
        gaps.append(TickGap(min([gap, *self.gaps[len(gaps) :]]).start_tick, gap.end_tick))
        if len(gaps) > _MAX_GAP_COUNT:  # Merging the closest two delays the expiry of the fewest rows.
            index = min(range(_MAX_GAP_COUNT), key=lambda index: gaps[index + 1].end_tick - gaps[index].start_tick)
            gaps[index : index + 2] = [TickGap(gaps[index].start_tick, gaps[index + 1].end_tick)]
        return msgspec.structs.replace(self, gaps=tuple(gaps))

    def add_lost_ticks(self, gap: TickGap) -> "ClockRecord":
        """They may have had an outage, so their rows age only from `gap.end_tick`."""
        return msgspec.structs.replace(self.add_gap(gap), lost_ticks=(*self.lost_ticks, gap)[-_MAX_GAP_COUNT:])

    def add_lag_tick(self, tick: int) -> "ClockRecord":
        """Thin out the older ones, so that their count grows with the logarithm of their age."""
        if self.lag_ticks and tick < self.lag_ticks[-1] + _MIN_LAG_TICK_INTERVAL_US:
            return self
        ticks = list(self.lag_ticks[:1])
        for each, following in itertools.pairwise((*self.lag_ticks[1:], tick)):
            if (following - ticks[-1]) * LAG_TICKS_PER_AGE > tick - following:
                ticks.append(each)
        return msgspec.structs.replace(self, lag_ticks=(*ticks, tick))

    def find_lag_tick(self, max_tick: int) -> int:
        """Return the last lag tick that is not after `max_tick`, or 0."""
        return self.lag_ticks[index - 1] if (index := bisect.bisect(self.lag_ticks, max_tick)) else 0

    def measure_span_us(self, start_tick: int, end_tick: int) -> int:
        """Return an upper bound of the time between two ticks, which counts half-speed ticks twice."""
        jumps = itertools.takewhile(lambda jump: jump.end_tick > start_tick, reversed(self.jumps))
        return end_tick - start_tick + sum(jump.measure_half_speed_us(start_tick, end_tick) for jump in jumps)

    def list_split_ticks(self, tick: int, max_age_us: int, step_us: int) -> list[int]:
        """Return the ascending ticks that divide the rows into ages of `step_us`, up to `max_age_us`."""
        return sorted({self.compute_split_tick(tick, age_us) for age_us in range(max_age_us, 0, -step_us)})

    def compute_split_tick(self, tick: int, age_us: int) -> int:
        """Like `compute_expiry_tick`, but every row that is stamped up to the result has also arrived by then."""
        split_tick = self.compute_expiry_tick(tick, age_us)
        return next((gap.start_tick for gap in self.gaps if gap.start_tick < split_tick < gap.end_tick), split_tick)

    def compute_expiry_tick(self, tick: int, age_us: int) -> int:
        """Return the last tick that is `age_us` older than `tick`, not counting the jumps and its own delay."""
        expiry_tick = self._subtract_age(tick, age_us)
        delays = [each for each in self.delays if each.start_tick <= expiry_tick < each.end_tick]
        bounds = (max(each.start_tick - 1, self._subtract_age(tick, age_us + each.duration_us)) for each in delays)
        return min(bounds, default=expiry_tick)

    def _subtract_age(self, tick: int, age_us: int) -> int:
        expiry_tick = tick - age_us
        for jump in reversed(self.jumps):
            if jump.end_tick <= expiry_tick:
                break
            if jump.duration_us < 0:
                expiry_tick = min(expiry_tick - jump.duration_us, (expiry_tick + jump.end_tick) // 2)
            else:
                expiry_tick = max(expiry_tick - jump.duration_us, min(expiry_tick, jump.aged_tick))
        return expiry_tick


def _read_monotonic_us() -> int:
    return time.monotonic_ns() // 1000


class ClusterClock:
    def __init__(self, context: ProcessContext, suspects: SuspectNodes) -> None:
        self.record = ClockRecord()  # The value of CLOCK_KEY.
        self._context = context
        self._suspects = suspects
        self._offsets_us: dict[NodeRecord, int] = {}  # Another node's wall time minus this node's monotonic time.
        self._own_offset_us = time.time_ns() // 1000 - _read_monotonic_us()
        self._has_sampled = asyncio.Event()

    async def run_samples(self) -> None:
        while True:
            nodes = self._select_nodes()
            self._offsets_us = {node: self._offsets_us[node] for node in nodes if node in self._offsets_us}
            await asyncio.gather(*map(self._sample_node, nodes))
            self._has_sampled.set()
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    async def wait_for_samples(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_FIRST_SAMPLE_TIMEOUT_S):
                await self._has_sampled.wait()

    async def resample_after_step(self) -> None:
        """If this host's clock has stepped, the others may have too, and their earlier samples would outvote it."""
        previous_us, self._own_offset_us = self._own_offset_us, time.time_ns() // 1000 - _read_monotonic_us()
        if abs(self._own_offset_us - previous_us) > _TOLERANCE_US:
            with suppress(TimeoutError):
                async with asyncio.timeout(_FIRST_SAMPLE_TIMEOUT_S):
                    await asyncio.gather(*map(self._sample_node, self._select_nodes()))

    def plan_tick(self, previous_tick: int, elapsed_us: int) -> tuple[int, ClockRecord]:
        """Return the next tick and its record. At least `elapsed_us` have passed since `previous_tick` was issued."""
        record, monotonic_us, wall_us = self.record, _read_monotonic_us(), time.time_ns() // 1000
        has_offset = record.boot_id == BOOT_ID
        known_tick = record.unraised_tick or previous_tick
        expected_tick = monotonic_us + record.offset_us if has_offset else known_tick + elapsed_us
        expected_tick = expected_tick if previous_tick else wall_us
        if record.has_half_speed(previous_tick):
            # `elapsed_us` omits the time before this term. The offset is exact after a half-speed tick.
            elapsed_us = max(elapsed_us, expected_tick - previous_tick)
        host_times_us = self._list_host_times(monotonic_us, wall_us)
        time_us = median_low(host_times_us) if host_times_us else expected_tick
        if host_times_us and previous_tick:
            time_us = min(time_us, median_high(host_times_us), key=lambda each: abs(each - expected_tick))
        tick = choose_tick(previous_tick, wall_us if abs(wall_us - time_us) <= _TOLERANCE_US else time_us, elapsed_us)
        is_confirmed = sum(abs(each - tick) <= _TOLERANCE_US for each in host_times_us) >= 2
        confirmed_tick = known_tick if record.confirmed_tick is None else record.confirmed_tick
        record = msgspec.structs.replace(
            record, confirmed_tick=None if is_confirmed else confirmed_tick, unraised_tick=0
        )
        jump_us = tick - expected_tick
        if tick > time_us + _TOLERANCE_US and jump_us <= _TOLERANCE_US:
            record = record.add_jump(TickJump(tick, previous_tick - tick))
        elif abs(jump_us) <= _TOLERANCE_US and (has_offset or not host_times_us):
            return tick, record
        # No monotonic clock spans a reboot or a change of host, so that time counts only between confirmed ticks.
        # The unconfirmed ticks between them may have been behind by all of it.
        aged_tick = confirmed_tick if is_confirmed and not has_offset else 0
        if jump_us > _TOLERANCE_US and aged_tick < known_tick:
            logger.warning("ticks jump by %.0f s, which do not age the rows after tick %d", jump_us / 1e6, aged_tick)
            record = record.add_jump(TickJump(tick, jump_us, aged_tick))
        return tick, msgspec.structs.replace(record, boot_id=BOOT_ID, offset_us=tick - monotonic_us)

    def _list_host_times(self, monotonic_us: int, wall_us: int) -> list[int]:
        """Return the wall time of each sampled host; none if the cluster has other hosts or nodes, and none answers."""
        nodes = self._context.topology.nodes
        times_us = defaultdict(list, {self._context.config.host_id: [wall_us]})
        for node, offset_us in self._offsets_us.items():
            times_us[node.host_id].append(monotonic_us + offset_us)
        if (len(nodes) > 1 and not self._offsets_us) or len(times_us) == 1 < self._context.topology.count_hosts():
            return []
        return [median_low(each) for each in times_us.values()]

    def _select_nodes(self) -> list[NodeRecord]:
        """Prefer reachable nodes, on as many other hosts as possible."""
        config = self._context.node_config
        counters = defaultdict(itertools.count, {config.host_id: itertools.count(1)})
        nodes = [node for node in self._context.topology.nodes.values() if node.node_id != config.node_id]
        nodes.sort(key=lambda node: sys.maxsize if node.node_id in self._suspects else next(counters[node.host_id]))
        return nodes[:_SAMPLE_NODE_COUNT]

    async def _sample_node(self, node: NodeRecord) -> None:
        try:
            wall_us = await self._context.rpc_client.call(node.address, READ_CLOCK, Empty(), _SAMPLE_INTERVAL_S)
            self._offsets_us[node] = wall_us - _read_monotonic_us()
        except DraftmarkError:
            self._offsets_us.pop(node, None)
