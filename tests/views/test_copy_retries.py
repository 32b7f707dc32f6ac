"""The calls for copies of the coordinator's records."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from draftmark.coordinator.copies import CopyClient
from draftmark.errors import DraftmarkError, ErrorCode


def wait_for_copies(call_counts, failure_count):
    async def call(address, method, request, timeout_s):
        call_counts[address] += 1
        if call_counts[address] <= failure_count:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no response from the etcd member")
        return 1

    async def refresh():
        pass

    nodes = {
        name: SimpleNamespace(node_id=name, address=name, host_id=name, zone="", is_draining=False) for name in "abc"
    }
    client = CopyClient(SimpleNamespace(nodes=nodes, refresh=refresh), SimpleNamespace(call=call), b"")
    asyncio.run(client.wait_for_copies(1))


def test_node_that_fails_once_is_called_again():
    wait_for_copies(call_counts := Counter(), 1)
    assert sorted(call_counts.values())[1:] == [2, 2]


def test_node_that_fails_twice_is_not_called_again():
    with pytest.raises(DraftmarkError, match="only 0 of 2 required nodes"):
        wait_for_copies(call_counts := Counter(), 2)
    assert call_counts == dict.fromkeys("abc", 2)
