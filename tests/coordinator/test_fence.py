import asyncio
import shutil

import pytest

from draftmark.cluster.processes import stop_processes
from draftmark.coordinator.base import INCARNATION_KEY, Fence
from draftmark.errors import DraftmarkError
from tests.coordinator.servers import run_coordinator_servers


def replace_data(servers):
    for name in servers.names:
        stop_processes(servers.directory, [name])
        shutil.rmtree(servers.directory.get_data_directory(name))
    servers.start_stopped()


@pytest.mark.parametrize("kind", ["embedded", "etcd"])
def test_fenced_client_neither_reads_nor_writes_another_incarnation(tmp_path, kind):
    async def write_incarnation(incarnation):
        async with servers.connect() as coordinator:
            await coordinator.commit_transaction({}, {INCARNATION_KEY: incarnation, "key": incarnation})

    async def run():
        await write_incarnation(b"old")
        async with servers.connect(fence := Fence(b"old")) as fenced:
            assert (await fenced.read_entry("key")).value == b"old"
            await asyncio.to_thread(replace_data, servers)
            await write_incarnation(b"new")
            outcomes = await asyncio.gather(
                fenced.read_entry("key"),
                fenced.read_majority("key"),
                fenced.read_prefix(""),
                fenced.read_recent_prefix("", 0),
                fenced.commit_transaction({}, {"key": b"overwritten"}),
                return_exceptions=True,
            )
            assert all(isinstance(outcome, DraftmarkError) and outcome.retryable for outcome in outcomes)
            assert fence.has_mismatch.is_set()
        async with servers.connect() as coordinator:
            assert (await coordinator.read_entry("key")).value == b"new"

    with run_coordinator_servers(tmp_path, kind) as servers:
        asyncio.run(run())
