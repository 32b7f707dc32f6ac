"""Real etcd members, whose metrics are altered to show a slow disk or a cut link."""

import asyncio
import re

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
