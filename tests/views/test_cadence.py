import pytest

from draftmark.controller.cadence import Cadence, GatewayTracker, choose_tick


@pytest.mark.parametrize(
    ("shard_count", "rows_per_s", "awaited_tick", "written_tick", "expected_interval_s"),
    [
        (3, 0, 0, 0, 2.0),
        (3, 0, 100, 100, 2.0),
        (3, 0, 101, 0, 0.025),
        (3, 0, 101, 101, 0.1),
        (3, 100, 0, 101, 0.25),
        (3, 2_000_000, 0, 101, 2.0),
        (3, 2_000_000, 101, 101, 1.0),
        (1000, 0, 101, 101, 2.0),
    ],
)
def test_tick_interval_follows_demand_and_load(
    shard_count, rows_per_s, awaited_tick, written_tick, expected_interval_s
):
    cadence = Cadence()
    for now_s in range(30):
        cadence.record_rows(rows_per_s, now_s)
    cadence.record_issue(100, 30)
    cadence.record_demand(awaited_tick, written_tick)
    assert cadence.compute_delay_s(shard_count, 30) == pytest.approx(expected_interval_s)


def test_ticks_slow_down_without_rows_until_a_gateway_reports_a_write():
    cadence = Cadence()
    cadence.record_rows(1, 0)
    cadence.record_rows(0, 59)
    cadence.record_issue(100, 59)
    assert (cadence.compute_delay_s(1000, 59), cadence.compute_delay_s(1000, 60)) == (2.0, 5.0)
    cadence.record_demand(0, 101)
    assert cadence.compute_delay_s(1000, 60) == 1.0


def test_ticks_advance_and_rejoin_a_clock_that_stepped_back():
    tick, wall_time_us = 100_000_000, 40_000_000
    for _ in range(70):
        wall_time_us += 2_000_000
        previous_tick, tick = tick, choose_tick(tick, wall_time_us, 2_000_000)
        assert tick >= previous_tick + 1_000_000
    assert tick == wall_time_us


def test_only_gateways_that_still_report_are_waited_for():
    tracker = GatewayTracker()
    tracker.record_report("paused", frozenset(), 0)
    tracker.record_report("live", frozenset({"a"}), 1)
    assert not tracker.is_prefetched("a", 1)
    assert tracker.is_prefetched("a", 3) and not tracker.is_prefetched("b", 3)


@pytest.mark.parametrize(
    ("ready_digests", "now_s", "expected"),
    [
        pytest.param({"published"}, 1.2, True, id="loading"),
        pytest.param({"published"}, 2, False, id="paused"),
        pytest.param({"published", "staged"}, 0, False, id="loaded"),
        pytest.param({"earlier"}, 0, False, id="behind"),
    ],
)
def test_gateway_advances_while_it_reports_and_lacks_only_the_staged_manifest(ready_digests, now_s, expected):
    tracker = GatewayTracker()
    tracker.record_report("gateway", frozenset(ready_digests), 0)
    tracker.record_report("other", frozenset({"published", "staged"}), now_s)
    assert tracker.is_advancing("published", "staged", now_s) is expected


def test_one_busy_gateway_counts_until_it_stops_reporting_that():
    tracker = GatewayTracker()
    assert not tracker.has_busy_gateway(0)
    tracker.record_report("busy", frozenset(), 0, is_busy=True)
    tracker.record_report("idle", frozenset(), 1)
    assert tracker.has_busy_gateway(1) and not tracker.has_busy_gateway(3)
