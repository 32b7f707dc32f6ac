import asyncio
import itertools
import time

import pytest

from draftmark.controller import publisher
from draftmark.controller.view import VIEW_KEY, ViewRecord, decode_view, encode_view
from draftmark.controller.view_lease import VIEW_LEASE_S, LeasePolicy
from draftmark.coordinator.base import Entry
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.gateway.floor_reader import LEASE_REQUEST_QUERY_COUNT, FloorReader
from draftmark.gateway.shared_read import SharedRead
from draftmark.storage.model_files import FileReference
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until


class FixedMajority(MemoryCoordinator):
    def __init__(self, *members):
        super().__init__()
        self.set_members(*members)

    def set_members(self, *members):
        file = FileReference("digest", 1, ())
        self.entries = [
            Entry(encode_view(ViewRecord(tick, file, lease)), revision) for tick, lease, revision in members
        ]

    async def read_majority(self, key, min_revision=0):
        return self.entries


@pytest.fixture
def clocks(monkeypatch):
    """Both clocks advance only by a nanosecond for each reading, unless the test changes them."""
    times_s = {"monotonic": 1000.0, "time": 2000.0}
    for name in times_s:

        def read_clock(name=name):
            times_s[name] += 1e-9
            return times_s[name]

        monkeypatch.setattr(time, name, read_clock)
    return times_s


async def read_floor(reader):
    """Without a timer, which would not expire while the clocks are stopped."""
    reader._shared_read.claimed_at_s = 0.0
    return await reader.read_floor()


@pytest.mark.parametrize(
    ("members", "expected_read_count"),
    [
        ([(1, "granted", 1), (1, "granted", 1)], 1),
        ([(1, "none", 1), (1, "none", 1)], 3),
        ([(1, "granted", 1), (1, "revoked", 2)], 3),
        ([(1, "revoked", 2), (1, "granted", 1)], 3),
    ],
)
def test_only_the_newest_record_of_a_majority_grants_a_lease(clocks, members, expected_read_count):
    async def run():
        reader = FloorReader(FixedMajority(*members), lambda entry: None, SharedRead())
        assert [await read_floor(reader) for _ in range(3)] == [1] * 3
        assert reader.read_count == expected_read_count

    asyncio.run(run())


@pytest.mark.parametrize("clock_name", ["monotonic", "time"])
def test_lease_expires_by_either_clock(clocks, clock_name):
    async def run():
        reader = FloorReader(coordinator := FixedMajority((1, "granted", 1)), lambda entry: None, SharedRead())
        await read_floor(reader)
        coordinator.set_members((2, "none", 3))
        assert await read_floor(reader) == 1
        clocks[clock_name] += VIEW_LEASE_S
        assert await read_floor(reader) == 2

    asyncio.run(run())


def test_renewal_by_one_process_extends_the_lease_of_another(clocks):
    async def run():
        coordinator, shared_read = FixedMajority((1, "granted", 1)), SharedRead()
        first, second = (FloorReader(coordinator, lambda entry: None, shared_read) for _ in range(2))
        for _ in range(5):
            assert await read_floor(first) == 1
            await asyncio.sleep(0)
            assert await read_floor(second) == 1
            for name in clocks:
                clocks[name] += 0.7 * VIEW_LEASE_S
        assert (first.read_count, second.read_count) == (5, 1)

    asyncio.run(run())


def test_only_frequent_estimates_request_a_lease(clocks):
    async def run():
        reader = FloorReader(FixedMajority((1, "none", 1)), lambda entry: None, SharedRead())
        for _ in range(LEASE_REQUEST_QUERY_COUNT):
            assert not reader.requests_lease()
            await read_floor(reader)
        assert reader.requests_lease()
        clocks["monotonic"] += 3
        assert not reader.requests_lease()

    asyncio.run(run())


def test_lease_is_granted_on_request_unless_it_would_delay_quick_ticks():
    policy = LeasePolicy()
    assert not policy.may_grant_lease(0.025, 100)
    policy.record_report(True, False, 100)
    assert policy.may_grant_lease(0.025, 101) and not policy.may_grant_lease(0.025, 103)
    policy.record_report(True, True, 104)
    assert not policy.may_grant_lease(0.025, 105) and policy.may_grant_lease(1.0, 105)
    policy.record_report(True, False, 115)
    assert policy.may_grant_lease(0.025, 116)


def test_no_view_is_published_within_a_lease_also_by_the_next_controller(tmp_path, monkeypatch):
    monkeypatch.setattr(publisher.LeasePolicy, "may_grant_lease", lambda *_: True)

    async def scenario(cluster):
        commit_transaction, writes = cluster.coordinator.commit_transaction, []

        async def record_write(expected, changes):
            revision = await commit_transaction(expected, changes)
            if revision and VIEW_KEY in changes:
                writes.append((time.monotonic(), decode_view(changes[VIEW_KEY], ViewRecord)))
            return revision

        async def publish_views():
            for _ in range(3):
                view = await wait_until(lambda: cluster.views.acquire_current_view(TIMEOUT_S))
                assert (await other_views.acquire_view(0, TIMEOUT_S)).tick >= view.tick

        _, other_views = await cluster.start_gateway("host-b")
        monkeypatch.setattr(cluster.coordinator, "commit_transaction", record_write)
        await publish_views()
        await cluster.stop_nodes(cluster.context.topology.controller.node_id)
        await publish_views()
        steps = [(old, new) for old, new in itertools.pairwise(writes) if new[1].tick > old[1].tick]
        assert len(steps) >= 5
        for (revoked_at_s, previous), (published_at_s, record) in steps:
            assert (previous.lease, record.lease) == ("revoked", "granted")
            assert published_at_s - revoked_at_s > VIEW_LEASE_S

    run_scenario(tmp_path, scenario)
