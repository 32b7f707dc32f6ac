"""Measures RPC and the coordinators. Run from the repository root: `python -m benchmarks.control_plane`."""

import asyncio
import multiprocessing
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable

import psutil
import uvloop

from draftmark.cluster.processes import allocate_ports
from draftmark.errors import DraftmarkError
from draftmark.rpc import Method, RpcClient, RpcServer
from tests.coordinator.servers import CoordinatorServers, run_coordinator_servers

COUNT_BYTES = Method("count_bytes", bytes, int)


async def time_calls(label: str, call: Callable[[], Awaitable[object]], call_count: int) -> None:
    durations_ms, start_cpu_s = [], time.process_time()
    for _ in range(call_count):
        start_s = time.perf_counter()
        await call()
        durations_ms.append((time.perf_counter() - start_s) * 1e3)
    cpu_us = (time.process_time() - start_cpu_s) / call_count * 1e6
    durations_ms.sort()
    print(
        f"{label}: median {statistics.median(durations_ms):.2f} ms, p99 {durations_ms[int(call_count * 0.99)]:.2f} ms, "
        f"max {durations_ms[-1]:.1f} ms, caller CPU {cpu_us:.0f} us"
    )


def run_rpc_server(port: int) -> None:
    async def count_bytes(body: bytes) -> int:
        return len(body)

    async def serve() -> None:
        server = RpcServer("secret")
        server.register(COUNT_BYTES, count_bytes)
        await server.start("127.0.0.1", port)
        await asyncio.Future()

    uvloop.run(serve())


async def measure_rpc(address: str) -> None:
    client = RpcClient("secret")

    def send_bytes(body: bytes) -> Awaitable[int]:
        return client.call(address, COUNT_BYTES, body, 60)

    async def send_repeatedly(body: bytes) -> None:
        while True:
            await send_bytes(body)

    await asyncio.sleep(1)
    await time_calls("rpc, 100 B", lambda: send_bytes(bytes(100)), 20_000)
    body = b"x" * (8 << 20)
    await time_calls("rpc, 8 MiB", lambda: send_bytes(body), 200)
    transfer = asyncio.create_task(send_repeatedly(body))
    await time_calls("rpc, 100 B beside 8 MiB calls", lambda: send_bytes(bytes(100)), 2000)
    transfer.cancel()
    large_body = b"x" * (1 << 30)
    await time_calls("rpc, 1 GiB", lambda: send_bytes(large_body), 1)
    await client.close()


async def measure_coordinator(servers: CoordinatorServers) -> None:
    kind = servers.layout.coordinator
    async with servers.connect() as coordinator:

        async def write_key() -> None:
            while True:
                try:
                    await coordinator.commit_transaction({}, {"key": bytes(200)})
                    return
                except DraftmarkError:
                    continue

        await time_calls(f"{kind} write", write_key, 300)
        await time_calls(f"{kind} read_entry", lambda: coordinator.read_entry("key"), 1000)
        await time_calls(f"{kind} read_majority", lambda: coordinator.read_majority("key"), 1000)
        for name in servers.names if kind == "etcd" else ():
            servers.send_signal(name, signal.SIGSTOP)
            await asyncio.gather(
                time_calls(f"  read_majority, {name} paused", lambda: coordinator.read_majority("key"), 2000),
                time_calls(f"  write, {name} paused", write_key, 20),
            )
            servers.send_signal(name, signal.SIGCONT)
            await asyncio.sleep(2)


def main() -> None:
    (port,) = allocate_ports(1)
    server = multiprocessing.Process(target=run_rpc_server, args=(port,), daemon=True)
    server.start()
    uvloop.run(measure_rpc(f"127.0.0.1:{port}"))
    server.terminate()
    for kind in ("embedded", "etcd"):
        with tempfile.TemporaryDirectory() as directory, run_coordinator_servers(directory, kind) as servers:
            uvloop.run(measure_coordinator(servers))
    print(f"{psutil.cpu_count()} cores, load average {psutil.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
