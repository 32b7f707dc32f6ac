import asyncio
import time
from types import SimpleNamespace

import pytest
from yarl import URL

from draftmark.coordinator import etcd_members
from draftmark.coordinator.etcd import EtcdCoordinator


def test_majority_read_shows_that_the_local_clock_stood_still(etcd, monkeypatch):
    async def run():
        coordinator = EtcdCoordinator(etcd.config.coordinator)
        try:
            await coordinator.read_majority("key")
            assert coordinator.get_clock_gain_s() == 0
            monkeypatch.setattr(etcd_members, "time", SimpleNamespace(monotonic=lambda: time.monotonic() - 100))
            await coordinator.read_majority("key")
            assert coordinator.get_clock_gain_s() > 90
        finally:
            await coordinator.close()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("responses", "expected_gain_s"),
    [
        ([(500, 0.0, 0.1), (501, 0.2, 0.3), (512, 12.0, 12.1)], 0),  # The dates are rounded down.
        ([(500, 0.0, 40.0), (540, 40.0, 40.1), (580, 41.0, 80.0)], 0),  # Either side pauses, with a running clock.
        ([(500, 0.0, 0.0), (400, 1.0, 1.0), (401, 2.0, 2.0)], 0),
        ([(500, 0.0, 0.0), (561, 1.0, 1.0), (562, 2.0, 2.0), (573, 3.0, 3.0)], 59 + 9),
    ],
)
def test_only_a_proven_jump_of_the_member_clock_counts(responses, expected_gain_s):
    member = etcd_members.Member(URL("http://127.0.0.1"))
    for response in responses:
        member.record_clock(*response)
    assert member.clock_gain_s == expected_gain_s
