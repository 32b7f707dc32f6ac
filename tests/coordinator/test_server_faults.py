import asyncio
import dataclasses
import math
import signal
import ssl
from contextlib import AsyncExitStack, aclosing, closing

import httpx
import pytest

from draftmark.cluster.processes import allocate_ports
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator.base import Snapshot, VersionedValue
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.embedded import EmbeddedCoordinator
from draftmark.coordinator.embedded_server import EmbeddedServer
from draftmark.coordinator.etcd import EtcdCoordinator
from draftmark.coordinator.records import encode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import USERS_PREFIX, Catalog
from draftmark.gateway.users import UserRecord, create_credentials
from draftmark.process.config import CoordinatorConfig
from draftmark.process.tls import create_client_context
from tests.coordinator.servers import run_coordinator_servers
from tests.waiting import wait_until


async def write_with_retries(coordinator, key, value):
    async with asyncio.timeout(60):
        while True:
            try:
                return await coordinator.commit_transaction({}, {key: value})
            except DraftmarkError as error:
                assert error.code == ErrorCode.UNAVAILABLE
                await asyncio.sleep(0.1)


async def wait_for_key(snapshots, key):
    async with asyncio.timeout(60):
        while key not in (snapshot := await anext(snapshots)):
            pass
    return snapshot


@pytest.mark.parametrize("kind", ["embedded", "etcd"])
def test_writes_and_watches_survive_killing_every_member(kind, tmp_path):
    async def run_test(servers):
        async with servers.connect() as coordinator, aclosing(coordinator.watch_prefix("kill/")) as snapshots:
            await coordinator.commit_transaction({}, {"kill/deleted": b"1"})
            await wait_for_key(snapshots, "kill/deleted")
            revision = await coordinator.commit_transaction({}, {"kill/kept": b"2", "kill/deleted": None})
            for name in servers.names:
                servers.send_signal(name, signal.SIGKILL)
            await wait_until(lambda: not any(map(servers.directory.is_running, servers.names)))
            with pytest.raises(DraftmarkError) as caught:
                await coordinator.read_majority("kill/kept")
            assert caught.value.code == ErrorCode.UNAVAILABLE
            await asyncio.to_thread(servers.start_stopped)
            new_revision = await write_with_retries(coordinator, "kill/new", b"3")
            assert new_revision > revision
            expected = {"kill/kept": VersionedValue(b"2", revision), "kill/new": VersionedValue(b"3", new_revision)}
            assert await wait_for_key(snapshots, "kill/new") == expected

    with run_coordinator_servers(tmp_path, kind) as servers:
        asyncio.run(run_test(servers))


def test_embedded_database_has_one_owner(tmp_path):
    with run_coordinator_servers(tmp_path, "embedded"), pytest.raises(DraftmarkError, match="locked"):
        EmbeddedServer(tmp_path / "coordinator-0" / "coordinator.sqlite")


def test_embedded_server_serves_reads_on_a_full_disk_and_resumes_by_itself(tmp_path, caplog):
    async def run_test():
        server, (port,) = EmbeddedServer(path), allocate_ports(1)
        serving = asyncio.create_task(server.serve("127.0.0.1", port, "secret"))
        coordinator = EmbeddedCoordinator(CoordinatorConfig("embedded", (f"127.0.0.1:{port}",)), "secret")
        async with AsyncExitStack() as stack:
            stack.push_async_callback(coordinator.close)
            revision = await write_with_retries(coordinator, "before", b"1")
            write_changes, max_page_count = server._database.write_changes, 1

            def write_with_page_limit(*arguments):  # SQLite reports this limit as it does a full disk.
                server._database._connection.execute(f"PRAGMA max_page_count = {max_page_count}")
                write_changes(*arguments)

            server._database.write_changes = write_with_page_limit
            pending = asyncio.create_task(coordinator.commit_transaction({}, {"pending": bytes(100_000)}))
            await wait_until(lambda: serving.done() or "disk is full" in caplog.text)
            with pytest.raises(DraftmarkError, match="the coordinator's disk is full") as caught:
                await coordinator.commit_transaction({}, {"refused": b"2"})
            assert caught.value.retryable and await coordinator.read_prefix("") == {
                "before": VersionedValue(b"1", revision)
            }
            max_page_count = 1000
            await write_with_retries(coordinator, "after", b"3")
            snapshot = await coordinator.read_prefix("")
            await cancel_tasks([serving, pending])
        server._database.close()
        with closing(EntryDatabase(path)) as database:
            assert database.read_snapshot() == snapshot and snapshot.keys() == {"before", "pending", "after"}

    path = tmp_path / "coordinator.sqlite"
    asyncio.run(run_test())


def test_every_call_succeeds_while_each_member_in_turn_is_paused(etcd):
    async def run_test():
        async with etcd.connect() as coordinator, aclosing(coordinator.watch_prefix("pause/")) as snapshots:
            for name in etcd.names:
                revision = await write_with_retries(coordinator, "pause/floor", name.encode())
                await write_with_retries(coordinator, f"pause/before-{name}", b"")
                await wait_for_key(snapshots, f"pause/before-{name}")
                etcd.send_signal(name, signal.SIGSTOP)
                try:
                    for _ in range(50):
                        copies = await coordinator.read_majority("pause/floor", revision)
                        assert copies == [VersionedValue(name.encode(), revision)] * 2
                    await write_with_retries(coordinator, f"pause/{name}", b"")
                    assert await coordinator.read_entry(f"pause/{name}")
                    await wait_for_key(snapshots, f"pause/{name}")
                finally:
                    etcd.send_signal(name, signal.SIGCONT)

    asyncio.run(run_test())


def test_watch_of_many_keys_leaves_a_paused_member(etcd, monkeypatch):
    """With a probe interval that grows with the keys, this takes minutes."""
    monkeypatch.setattr("draftmark.coordinator.etcd._KEYS_PER_RETRY_DELAY_S", math.inf)

    async def run_test():
        async with etcd.connect() as coordinator:
            revision = await write_with_retries(coordinator, "other", b"")
            keys = dict.fromkeys(map(str, range(100_000)), VersionedValue(b"", revision))
            async with aclosing(coordinator.watch_prefix("many/", Snapshot().apply_changes(keys, revision))) as watch:
                for name in etcd.names:
                    await write_with_retries(coordinator, f"many/before-{name}", b"")
                    await wait_for_key(watch, f"many/before-{name}")
                    etcd.send_signal(name, signal.SIGSTOP)
                    try:
                        await write_with_retries(coordinator, f"many/{name}", b"")
                        assert len(await wait_for_key(watch, f"many/{name}")) > len(keys)
                    finally:
                        etcd.send_signal(name, signal.SIGCONT)

    asyncio.run(run_test())


def test_gateway_loads_a_catalog_change_without_the_leader(etcd, monkeypatch):
    async def run_test():
        async with etcd.connect() as coordinator:
            writer, reader = Catalog(coordinator, "token"), Catalog(coordinator, "token")
            user = UserRecord("ann", "reader", create_credentials("password"))
            revision = await write_with_retries(coordinator, "other", b"")
            await writer.commit_change(lambda: {f"{USERS_PREFIX}ann": encode_record(user)}, 60)
            monkeypatch.delattr(EtcdCoordinator, "_read_range")  # Every linearizable read uses it.
            assert await reader.find_user_by_name("ann", 60) == user
            with pytest.raises(DraftmarkError, match="has not reached revision"):
                await coordinator.read_recent_prefix(USERS_PREFIX, revision + 1000)

    asyncio.run(run_test())


def test_watch_survives_compaction_of_its_start_revision(etcd):
    async def run_test():
        async with etcd.connect() as coordinator, aclosing(coordinator.watch_prefix("compact/")) as snapshots:
            await write_with_retries(coordinator, "compact/deleted", b"")
            await wait_for_key(snapshots, "compact/deleted")
            for key, value in (("compact/deleted", None), ("compact/new", b""), ("other", b"1"), ("other", b"2")):
                revision = await write_with_retries(coordinator, key, value)
            config = etcd.config.coordinator
            async with httpx.AsyncClient(verify=create_client_context(config.tls), trust_env=False, timeout=30) as http:
                request = {"revision": revision, "physical": True}
                (await http.post(f"{config.endpoints[0]}/v3/kv/compaction", json=request)).raise_for_status()
            assert list(await wait_for_key(snapshots, "compact/new")) == ["compact/new"]

    asyncio.run(run_test())


def test_etcd_refuses_a_client_without_a_certificate(etcd):
    context = ssl.create_default_context(cafile=etcd.config.coordinator.tls.ca_file)
    for port in etcd.layout.coordinators[etcd.names[0]]:
        with pytest.raises(httpx.TransportError):
            httpx.get(f"https://127.0.0.1:{port}/version", verify=context, trust_env=False)


def test_majority_read_requires_every_member_to_be_listed(etcd):
    async def run_test():
        config = etcd.config.coordinator
        coordinator = EtcdCoordinator(dataclasses.replace(config, endpoints=config.endpoints[:1]))
        with pytest.raises(DraftmarkError, match="3 voting members but 1 distinct endpoints"):
            await coordinator.read_majority("floor")
        await coordinator.close()

    asyncio.run(run_test())


def test_majority_read_allows_one_endpoint_that_is_no_member(etcd):
    async def read_with_extra_endpoints(extra_count):
        config = etcd.config.coordinator
        endpoints = (*config.endpoints, *(f"https://127.0.0.1:{port}" for port in allocate_ports(extra_count, set())))
        coordinator = EtcdCoordinator(dataclasses.replace(config, endpoints=endpoints))
        try:
            return await coordinator.read_majority("absent")
        finally:
            await coordinator.close()

    assert asyncio.run(read_with_extra_endpoints(1)) == [None] * 3
    with pytest.raises(DraftmarkError, match="3 voting members but 5 distinct endpoints"):
        asyncio.run(read_with_extra_endpoints(2))
