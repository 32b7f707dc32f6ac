"""Measures the CPU that one update of a node's copy costs, on a real etcd with the keys of a large cluster.

Usage: python -m benchmarks.coordinator_copies [NODES]
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import psutil

from draftmark.cluster.admin import open_admin_context
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.node.coordinator_copy import _CopyService
from tests.coordinator.servers import CoordinatorServers, run_coordinator_servers

UPDATE_COUNT = 20
ROUTING_MAP_COUNT = 64


async def measure_updates(servers: CoordinatorServers, node_count: int) -> None:
    members = [psutil.Process(servers.directory.read_last_pid(name)) for name in servers.names]
    values = [(f"topology/other/{index}", bytes(130)) for index in range(3 * node_count)]
    values += [(f"routing/table/{index}", bytes(10 * node_count)) for index in range(ROUTING_MAP_COUNT)]

    def read_cpu_s() -> tuple[float, float]:
        return time.process_time(), sum(sum(member.cpu_times()[:2]) for member in members)

    async with open_admin_context(servers.config) as context:
        for start in range(0, len(values), 50):
            await context.coordinator.commit_transaction({}, dict(values[start : start + 50]))
        service = _CopyService(context, servers.directory.path / "copy.sqlite")
        for label, update_count in (("first", 1), *[("incremental", UPDATE_COUNT)] * 3):
            before_s = read_cpu_s()
            for _ in range(update_count):
                revision = await context.coordinator.commit_transaction({}, {"streams/key": b"1"})
                await service.update_copy((context.coordinator.incarnation, revision))
            node_ms, etcd_ms = (1000 * (b - a) / update_count for a, b in zip(before_s, read_cpu_s(), strict=True))
            print(f"{label} update: {node_ms:.1f} ms on the node, {etcd_ms:.1f} ms in etcd, its idle load included")
        await cancel_tasks([service.task])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, run_coordinator_servers(Path(directory), "etcd") as etcd:
        asyncio.run(measure_updates(etcd, int(sys.argv[1]) if sys.argv[1:] else 1000))
