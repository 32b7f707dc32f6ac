"""Real etcd members, whose metrics are altered to show a slow disk or a cut link."""

import asyncio
import re
from collections import namedtuple

import msgspec
import pytest

from draftmark.coordinator import etcd_inspector
from tests.coordinator.test_server_faults import write_with_retries


async def inspect_until(etcd, is_expected):
    async with etcd.connect() as coordinator, asyncio.timeout(60):
        while not is_expected(inspection := await coordinator.inspect_members()):
            await write_with_retries(coordinator, "key", bytes(10_000))
        return inspection


def test_traffic_to_and_between_the_members_is_counted(etcd):
    inspection = asyncio.run(inspect_until(etcd, lambda inspection: inspection.sent_bytes >= 30_000))
    assert inspection.sent_bytes < 200_000


def test_slow_leader_is_named_and_replaced(etcd, monkeypatch):
    parse_sample, leader_ids = etcd_inspector._parse_sample, []

    def slow_down_first_leader(content):
        sample = parse_sample(content)
        leader_ids.extend([sample.member_id] * sample.is_leader)
        return sample._replace(sync_duration_s=0.4 * sample.sync_count * (sample.member_id in leader_ids[:1]))

    monkeypatch.setattr(etcd_inspector, "_parse_sample", slow_down_first_leader)
    assert len(asyncio.run(inspect_until(etcd, lambda _: len(set(leader_ids)) == 2)).slow_members) == 1


def test_cut_links_between_members_are_named(etcd, monkeypatch):
    parse_sample, pattern = etcd_inspector._parse_sample, re.compile(rb"(etcd_network_active_peers\{.*\}) 1")
    monkeypatch.setattr(etcd_inspector, "_parse_sample", lambda content: parse_sample(pattern.sub(rb"\1 0", content)))
    inspection = asyncio.run(inspect_until(etcd, lambda inspection: len(inspection.cut_links) == 3))
    assert {url for link in inspection.cut_links for url in link} == set(etcd.config.coordinator.endpoints)


def test_leader_that_is_cut_from_a_member_is_replaced_by_the_third(etcd, monkeypatch):
    parse_sample, leader_ids, cut_ids = etcd_inspector._parse_sample, [], set()

    def cut_first_leader(content):
        sample = parse_sample(content)
        leader_ids.extend([sample.member_id] * sample.is_leader)
        if leader_ids and not sample.is_leader and not cut_ids:
            cut_ids.update((sample.member_id, leader_ids[0]))
        peer_ids = list(cut_ids - {sample.member_id}) if sample.member_id in cut_ids else []
        return sample._replace(inactive_peer_ids=peer_ids, sync_duration_s=0)

    monkeypatch.setattr(etcd_inspector, "_parse_sample", cut_first_leader)
    asyncio.run(inspect_until(etcd, lambda _: cut_ids and leader_ids[-1] not in cut_ids))


class FakePool:
    """Members 1, 2 and 3, of which 1 is the leader. Only those in `inactive_ids` answer."""

    def __init__(self, slow_ids):
        self.inactive_ids = {}
        self.successor_ids = []
        self._slow_ids = slow_ids
        self._sync_count = 0

    @property
    def members(self):
        self._sync_count += 10
        return list(map(namedtuple("Member", "url"), self.inactive_ids))

    async def list_voter_ids(self):
        return [1, 2, 3]

    async def send_request(self, member, path, body, needs_leader):
        if body:
            self.successor_ids.append(msgspec.json.decode(body)["targetID"])
            return b"{}"
        inactive_ids = self.inactive_ids[member.url]
        lines = [
            f'etcd_server_id{{server_id="{member.url}"}} 1',
            f"etcd_server_is_leader {int(member.url == '1')}",
            f"etcd_disk_wal_fsync_duration_seconds_count {self._sync_count}",
            f"etcd_disk_wal_fsync_duration_seconds_sum {self._sync_count * (member.url in self._slow_ids)}",
        ]
        for peer_id in {*"123", *inactive_ids} - {member.url}:
            lines.append(f'etcd_network_active_peers{{Remote="{peer_id}"}} {int(peer_id not in inactive_ids)}')
        return "".join(f"{line}\n" for line in lines).encode()


@pytest.mark.parametrize(
    ("inactive_ids", "slow_ids", "expected_ids"),
    [
        pytest.param([{"1": "2", "2": "1", "3": ""}] * 2, "", ["3"], id="cut"),
        pytest.param([{"1": "2", "3": ""}] * 2, "", ["3"], id="cut that the controller shares"),
        pytest.param([{"1": "2", "2": "1", "3": ""}] * 2, "3", ["3"], id="cut beside a slow disk"),
        pytest.param([{"1": "29", "2": "1", "3": "9"}] * 2, "", ["3"], id="cut after a replacement"),
        pytest.param([{"1": "", "2": "9", "3": "9"}] * 2, "12", ["3"], id="slow disk after a replacement"),
        pytest.param([{"1": "", "2": "3", "3": "2"}] * 3, "1", [], id="cut between the followers"),
        pytest.param([{"1": "2", "3": ""}, *[{"1": "2", "3": "2"}] * 2], "", [], id="stopped member"),
        pytest.param([*[{"1": "2", "3": "2"}] * 2, {"1": "2", "3": ""}], "", [], id="returning member"),
        pytest.param([{"1": "9", "2": "", "3": "9"}] * 3, "", [], id="removed member"),
    ],
)
def test_leader_moves_only_to_a_member_that_reaches_all_others(inactive_ids, slow_ids, expected_ids):
    pool = FakePool(slow_ids)
    inspector = etcd_inspector.EtcdInspector(pool, pool.list_voter_ids)
    for pool.inactive_ids in inactive_ids:
        asyncio.run(inspector.inspect_members())
    assert pool.successor_ids == expected_ids
