import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.processes import stop_processes
from draftmark.coordinator.base import INCARNATION_KEY, CoordinatorFence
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
        async with servers.connect(fence := CoordinatorFence(b"old")) as fenced:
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


def copy_data(servers, source_suffix, target_suffix):
    for name in servers.names:
        stop_processes(servers.directory, [name])
        path = servers.directory.get_data_directory(name)
        shutil.rmtree(path.with_suffix(target_suffix), ignore_errors=True)
        shutil.copytree(path.with_suffix(source_suffix), path.with_suffix(target_suffix))
    servers.start_stopped()


@pytest.mark.parametrize("kind", ["embedded", "etcd"])
def test_command_ends_when_the_coordinator_loses_its_data_or_returns_to_an_earlier_state(tmp_path, kind):
    async def write_incarnation():
        async with servers.connect() as coordinator:
            await coordinator.commit_transaction({}, {INCARNATION_KEY: b"cluster/0/3"})

    async def run_command(change_data, *arguments):
        await write_incarnation()
        async with asyncio.timeout(90), open_admin_context(servers.config, 60) as context:
            with ThreadPoolExecutor() as executor:  # It blocks the event loop, as a pause of the command would.
                executor.submit(change_data, servers, *arguments).result()
            while True:
                with suppress(DraftmarkError):
                    await context.coordinator.commit_transaction({}, {"key": b"1"})
                await asyncio.sleep(0.1)

    async def read_key():
        async with servers.connect() as coordinator:
            return await coordinator.read_entry("key")

    with run_coordinator_servers(tmp_path, kind) as servers:
        with pytest.raises(DraftmarkError, match="run this command again"):
            asyncio.run(run_command(replace_data))
        asyncio.run(write_incarnation())
        copy_data(servers, "", ".saved")
        with pytest.raises(DraftmarkError, match=r"its revision fell.*rebuild-coordinator"):
            asyncio.run(run_command(copy_data, ".saved", ""))
        assert asyncio.run(read_key()) is None
        with pytest.raises(DraftmarkError, match="older than the nodes'"):  # So does a process that starts later.
            servers.start_stopped()
