"""A client slows its reads while etcd is congested, in proportion to the size of the cluster."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from draftmark.coordinator import congestion
from draftmark.coordinator.congestion import ReadBackoff
from draftmark.coordinator.etcd_members import MemberPool


@pytest.fixture
def clock(monkeypatch):
    """Every random delay is the longest, and advances the clock at once."""
    clock = SimpleNamespace(now_s=0.0)

    async def sleep(delay_s):
        clock.now_s += delay_s

    monkeypatch.setattr(congestion, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(congestion, "random", SimpleNamespace(uniform=max))
    monkeypatch.setattr(congestion, "asyncio", SimpleNamespace(sleep=sleep))
    return clock


def list_delays(clock, key_count, durations_s):
    """A negative duration is that of a failed read."""
    backoff, delays_s = ReadBackoff(), []
    backoff.key_count = key_count

    async def run_reads():
        for duration_s in durations_s:
            requested_at_s = clock.now_s
            with suppress(TimeoutError):
                async with backoff.pace_read():
                    delays_s.append(clock.now_s - requested_at_s)
                    clock.now_s += abs(duration_s)
                    if duration_s < 0:
                        raise TimeoutError

    asyncio.run(run_reads())
    return delays_s


def test_delays_double_from_the_second_slow_read_and_end_after_a_fast_one(clock):
    assert list_delays(clock, 4500, [3, -3, 1, -0.25, 1, 1, 1, 0.25, 0.25]) == [0, 0, 4, 8, 0, 16, 30, 30, 0]


def test_single_slow_reads_and_small_clusters_cause_no_long_delay(clock):
    assert list_delays(clock, 4500, [3, 0.25] * 5) == [0] * 10
    assert max(list_delays(clock, 75, [-3] * 10)) == 0.5


def test_a_client_that_has_had_fast_reads_for_a_minute_never_waits(clock):
    assert list_delays(clock, 4500, [0.25] * 250 + [-3] * 5) == [0] * 255


def test_a_read_of_many_keys_is_not_hedged(etcd, monkeypatch):
    hedge_delays_s, run_hedged = [], MemberPool.run_hedged

    def record_hedge(pool, read, response_count, hedge_after_s):
        hedge_delays_s.append(hedge_after_s)
        return run_hedged(pool, read, response_count, hedge_after_s)

    async def run_test():
        async with etcd.connect() as coordinator:
            for first in range(0, 300, 100):
                await coordinator.commit_transaction({}, {f"large/{first + index}": b"" for index in range(100)})
            monkeypatch.setattr(MemberPool, "run_hedged", record_hedge)
            assert len(await coordinator.read_prefix("large/")) == 300
            assert hedge_delays_s[-1] >= 3 and coordinator._backoff.key_count == 300

    asyncio.run(run_test())
