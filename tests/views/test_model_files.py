import asyncio
import contextlib
import os
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from draftmark.controller import remote_tasks
from draftmark.controller.model_messages import RENEW_TASK
from draftmark.controller.remote_tasks import TaskRegistry, run_remote_task
from draftmark.coordinator.context import open_context, register_node
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError
from draftmark.node.model_service import open_model_service
from draftmark.process.config import NodeConfig
from draftmark.rpc import Empty, Method
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_files import FileReference, ModelFileStore, compute_digest
from draftmark.storage.model_transfer import (
    CHUNK_BYTES,
    COPY_MODEL_FILE,
    READ_MODEL_CHUNK,
    FileDistributor,
    FileDownload,
    order_holders,
    slice_chunk,
)
from tests.views.harness import COMMON_CONFIG
from tests.waiting import wait_until


async def never_answer(_):
    await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def open_file_servers(directory, node_count):
    coordinator, contexts, distributors = MemoryCoordinator(), {}, {}
    async with contextlib.AsyncExitStack() as stack:
        for node_id in map(str, range(node_count)):
            config = NodeConfig(node_id=node_id, host_id=node_id, data_directory=directory / node_id, **COMMON_CONFIG)
            contexts[node_id] = await stack.enter_async_context(open_context(config, coordinator))
            distributors[node_id] = await stack.enter_async_context(open_model_service(contexts[node_id], None))
            await register_node(contexts[node_id])
        for context in contexts.values():
            await context.topology.refresh()
        yield contexts, distributors


def test_store_deletes_corrupt_files_and_unused_files_after_the_grace_period(tmp_path):
    store = ModelFileStore(tmp_path, is_durable=True)
    used, unused, recent, corrupt = digests = [compute_digest(bytes([index])) for index in range(4)]
    for index, digest in enumerate(digests):
        store.write_file(digest, bytes([index]))
    store.get_path(corrupt).write_bytes(b"")
    assert store.map_file(corrupt) is None and store.map_file(used) == b"\0"
    for digest in (used, unused):
        os.utime(store.get_path(digest), (0, 0))
    assert store.retain_files({used}, grace_s=60) == {used, recent}
    with pytest.raises(DraftmarkError, match="hexadecimal"):
        store.map_file("model.bin")


def test_copies_are_on_different_hosts():
    nodes = [NodeRecord(f"{host}{index}", host, "") for host in "abcd" for index in range(10)]
    for origin in nodes:
        holders = order_holders(nodes, origin.node_id)[:3]
        assert holders[0] == origin.node_id and len({holder[0] for holder in holders}) == 3
    assert {holder[0] for holder in order_holders(nodes, "a0", ["a", "b"])[:2]} == {"c", "d"}


def test_transfer_avoids_a_paused_node_and_a_corrupt_copy(tmp_path):
    content = random.Random(1).randbytes(1000) * (3 * CHUNK_BYTES // 1000 + 1)

    async def scenario():
        async with open_file_servers(tmp_path, 3) as (contexts, distributors):
            for method in (COPY_MODEL_FILE, READ_MODEL_CHUNK):
                contexts["1"].rpc_server.register(method, never_answer)
            reference = await distributors["0"].store_file(content)
            assert set(reference.holders[:2]) == {"0", "2"}
            (tmp_path / "2" / "models" / reference.digest).write_bytes(content[::-1])
            download = FileDownload(contexts["2"], type(reference)(reference.digest, len(content), ("1", "2", "0")))
            assert await download.fetch_content() == content
            assert download.wire_bytes == len(content)

    asyncio.run(scenario())


@pytest.mark.parametrize("is_other_copy_lost", [False, True])
def test_transfer_leaves_a_silent_holder_unless_it_has_the_only_copy(tmp_path, monkeypatch, is_other_copy_lost):
    content = random.Random(1).randbytes(1000) * (CHUNK_BYTES // 1000 + 1)
    offsets = []

    async def stall_first_transfer(request):
        offsets.append(request.offset)
        if offsets == [0, CHUNK_BYTES]:
            await never_answer(request)
        return slice_chunk(memoryview(content), request.offset)

    async def scenario():
        async with open_file_servers(tmp_path, 3) as (contexts, _):
            digest = compute_digest(content)
            if not is_other_copy_lost:
                (tmp_path / "2" / "models" / digest).write_bytes(content)
            contexts["1"].rpc_server.register(READ_MODEL_CHUNK, stall_first_transfer)
            monkeypatch.setattr(contexts["0"].rpc_client, "probe_silence", lambda _: len(offsets) == 2)
            download = FileDownload(contexts["0"], FileReference(digest, len(content), ("1", "2")))
            assert await asyncio.wait_for(download.fetch_content(), 8) == content

    asyncio.run(scenario())


@pytest.mark.parametrize("offset", [-CHUNK_BYTES, 1, CHUNK_BYTES])
def test_chunk_at_a_wrong_offset_is_refused(offset):
    with pytest.raises(DraftmarkError, match="offset"):
        slice_chunk(memoryview(bytes(100)), offset)


def test_transfer_leaves_a_holder_whose_chunks_have_the_wrong_size(tmp_path):
    content = random.Random(1).randbytes(CHUNK_BYTES + 1000)

    async def send_short_chunk(request):
        return slice_chunk(memoryview(content), request.offset)[:-1]

    async def scenario():
        async with open_file_servers(tmp_path, 3) as (contexts, _):
            (tmp_path / "2" / "models" / compute_digest(content)).write_bytes(content)
            contexts["1"].rpc_server.register(READ_MODEL_CHUNK, send_short_chunk)
            reference = FileReference(compute_digest(content), len(content), ("1", "2"))
            assert await FileDownload(contexts["0"], reference).fetch_content() == content

    asyncio.run(scenario())


def test_remote_task_is_abandoned_when_the_node_is_paused(tmp_path, monkeypatch):
    monkeypatch.setattr(remote_tasks, "_HEARTBEAT_INTERVAL_S", 0.02)
    monkeypatch.setattr(remote_tasks, "_HEARTBEAT_TIMEOUT_S", 0.3)
    method, registry, cancelled = Method("test_task", Empty, Empty), TaskRegistry(), asyncio.Event()

    async def run_until_cancelled():
        try:
            await asyncio.Event().wait()
        finally:
            cancelled.set()

    async def scenario():
        async with open_file_servers(tmp_path, 1) as (contexts, _):
            context = contexts["0"]
            context.rpc_server.register(method, lambda _: registry.run_task("task", run_until_cancelled()))
            context.rpc_server.register(RENEW_TASK, never_answer)
            with pytest.raises(DraftmarkError) as failure:
                await run_remote_task(context.rpc_client, context.address, method, Empty(), "task")
            assert failure.value.retryable
            await asyncio.wait_for(cancelled.wait(), 30)

    asyncio.run(scenario())


def test_slots_limit_concurrency_but_ignore_a_paused_holder(tmp_path):
    counts = Counter()

    async def use_slot():
        async with hold_slot(tmp_path / "slot", 2, heartbeat_timeout_s=60):
            counts["active"] += 1
            counts["max_active"] = max(counts["max_active"], counts["active"])
            await asyncio.sleep(0.01)
            counts["active"] -= 1

    async def scenario():
        await asyncio.gather(*(use_slot() for _ in range(8)))
        async with hold_slot(tmp_path / "slot", 1, heartbeat_timeout_s=600):
            async with asyncio.timeout(30), hold_slot(tmp_path / "slot", 1, 600, is_exempt=lambda: True):
                pass
            os.utime(tmp_path / "slot-0.lock", (0, 0))
            async with asyncio.timeout(30), hold_slot(tmp_path / "slot", 1, heartbeat_timeout_s=600):
                pass
        await wait_until(lambda: not list(tmp_path.iterdir()))

    asyncio.run(scenario())
    assert counts["max_active"] == 2


def test_file_is_offered_to_a_second_host_even_if_all_others_are_suspected():
    node_ids = ["a0", "a1", "a2", "b0", "b1", "c0"]
    nodes = {key: NodeRecord(key, key[0], key) for key in node_ids}

    async def call(address, *arguments):
        await asyncio.sleep(0 if address[0] == "a" else 600)

    context = SimpleNamespace(
        topology=SimpleNamespace(nodes=nodes), node_config=nodes["a0"], rpc_client=SimpleNamespace(call=call)
    )
    distributor = FileDistributor(context)
    for node_id in node_ids[3:]:
        distributor.suspects.add(node_id)
    reference = asyncio.run(asyncio.wait_for(distributor.store_file(b"content"), 30))
    assert [node_id[0] == "a" for node_id in reference.holders] == [True, True, False]


def test_copies_are_in_different_zones():
    nodes = [NodeRecord(f"{zone}{host}", f"{zone}{host}", "", zone=zone) for zone in "abc" for host in range(5)]
    for origin in nodes:
        assert {holder[0] for holder in order_holders(nodes, origin.node_id)[:3]} == set("abc")
    assert order_holders(nodes, "a0", ["a1", "b1"], ["a", "b"])[0][0] == "c"
