"""Seeded simulations of promises 3 and 4, with planted bugs that show the checks can fail."""

import random

import pytest

from draftmark.controller.cadence import choose_tick
from draftmark.gateway.watermark import ClockReading, FloorTracker, FreshnessTracker

SEEDS = range(200)


class ServesUnconfirmedViews(FloorTracker):
    def is_servable(self, tick, floor_tick):
        return floor_tick <= tick


class UsesMinimumAsFloor(FloorTracker):
    def record_majority(self, member_ticks):
        super().record_majority(member_ticks)
        return min(member_ticks)


def simulate_floor(seed, tracker_type):
    """Return the numbers of answers and of regressions. Members lag, replies interleave and gateways restart."""
    generator = random.Random(seed)
    member_count = generator.choice((1, 3, 5))
    member_ticks, published_tick, served_tick = [0] * member_count, 0, 0
    gateways = [{"tracker": tracker_type(), "tick": 0, "queries": []} for _ in range(3)]
    answer_count = regression_count = 0
    for _ in range(1500):
        gateway, member, step = generator.choice(gateways), generator.randrange(member_count), generator.random()
        if step < 0.04:
            published_tick += 1
        elif step < 0.16:
            member_ticks[member] = generator.randint(member_ticks[member], published_tick)
        elif step < 0.22:  # The gateway's background read, which confirms the view that it has loaded.
            gateway["tracker"].record_majority(sorted(member_ticks)[member_count // 2 :])
        elif step < 0.30:
            gateway["tick"] = max(gateway["tick"], member_ticks[member])
        elif step < 0.305:
            gateway.update(tracker=tracker_type(), tick=0, queries=[])
        elif step < 0.42:
            members = generator.sample(range(member_count), member_count // 2 + 1)
            gateway["queries"].append({"seen_tick": served_tick, "members": members, "replies": [], "floor": None})
        elif gateway["queries"]:
            query = generator.choice(gateway["queries"])
            if query["members"]:
                query["replies"].append(member_ticks[query["members"].pop()])
            elif query["floor"] is None:
                query["floor"] = gateway["tracker"].record_majority(query["replies"])
            elif gateway["tracker"].is_servable(gateway["tick"], query["floor"]):
                gateway["queries"].remove(query)
                answer_count += 1
                regression_count += gateway["tick"] < query["seen_tick"]
                served_tick = max(served_tick, gateway["tick"])
    return answer_count, regression_count


def test_watermark_never_goes_back_across_gateways():
    for seed in SEEDS:
        answer_count, regression_count = simulate_floor(seed, FloorTracker)
        assert answer_count > 5 and regression_count == 0, f"seed {seed}"


@pytest.mark.parametrize("tracker_type", [ServesUnconfirmedViews, UsesMinimumAsFloor])
def test_floor_simulation_detects_planted_bug(tracker_type):
    assert any(simulate_floor(seed, tracker_type)[1] for seed in SEEDS)


class AcceptsEqualTick(FreshnessTracker):
    def compute_lag_s(self, tick, now):
        return super().compute_lag_s(tick + 1, now)


class IgnoresWallClock(FreshnessTracker):
    def compute_lag_s(self, tick, now):
        return super().compute_lag_s(tick, ClockReading(now.monotonic_s, -float("inf")))


def simulate_freshness(seed, tracker_type):
    """Return the numbers of `complete` verdicts and of false ones.

    The controller stalls and changes clocks, and the gateway is paused or suspended, also while a reply is in flight.
    """
    generator = random.Random(seed)
    tracker = tracker_type()
    now_s = monotonic_offset_s = wall_offset_s = controller_offset_s = 0.0
    stalled_until_s = paused_until_s = 0.0
    issued_tick = closed_tick = published_tick = 0
    unpublished_rows, reply = [], None  # Rows are (tick, acknowledgement time).
    complete_count = false_count = 0
    for _ in range(1500):
        now_s += generator.uniform(0, 0.6)
        if generator.random() < 0.3:
            unpublished_rows.append((closed_tick + 1, now_s))
        if now_s > stalled_until_s:
            if published_tick == issued_tick:
                issued_tick = choose_tick(issued_tick, int(1e6 * (now_s + controller_offset_s)), 0)
            elif closed_tick < issued_tick:
                closed_tick = issued_tick
            else:
                published_tick = closed_tick
                unpublished_rows = [row for row in unpublished_rows if row[0] > published_tick]
            if generator.random() < 0.01:
                stalled_until_s = now_s + generator.uniform(0, 70)
                controller_offset_s = generator.uniform(-300, 300)
        if now_s < paused_until_s:
            continue
        clocks = ClockReading(now_s + monotonic_offset_s, now_s + wall_offset_s)
        if tracker.is_fresh(published_tick, clocks):
            complete_count += 1
            false_count += bool(unpublished_rows) and unpublished_rows[0][1] < now_s - 30
        if reply is not None:
            tracker.record_read(*reply)
        reply = (issued_tick, clocks) if generator.random() < 0.5 else None
        if generator.random() < 0.01:
            pause_s = generator.uniform(0, 50)
            paused_until_s = now_s + pause_s
            if seed % 2:
                monotonic_offset_s -= pause_s  # A suspended VM, whose wall clock is set on resumption.
            else:
                wall_offset_s += generator.uniform(-300, 300)
    return complete_count, false_count


def test_complete_answer_covers_rows_acknowledged_30_s_earlier():
    for seed in SEEDS:
        complete_count, false_count = simulate_freshness(seed, FreshnessTracker)
        assert complete_count > 200 and false_count == 0, f"seed {seed}"


@pytest.mark.parametrize("tracker_type", [AcceptsEqualTick, IgnoresWallClock])
def test_freshness_simulation_detects_planted_bug(tracker_type):
    assert any(simulate_freshness(seed, tracker_type)[1] for seed in SEEDS)
