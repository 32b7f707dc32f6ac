"""Real coordinator processes for tests."""

import asyncio
import os
from contextlib import asynccontextmanager, contextmanager

from draftmark.cluster import stop_cluster
from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.local import create_layout
from draftmark.cluster.processes import start_processes
from draftmark.coordinator.context import connect_coordinator


class CoordinatorServers:
    def __init__(self, directory, kind):
        self.directory = ClusterDirectory(directory)
        self.layout = create_layout(self.directory, 1, 1, kind)
        self.config = self.directory.get_admin_config(self.layout)
        self.names = list(self.layout.coordinators)

    def start_stopped(self):
        names = [name for name in self.names if not self.directory.is_running(name)]
        start_processes(self.directory, self.layout, names)

        async def wait_for_coordinator():
            async with open_admin_context(self.config, timeout_s=60):
                pass

        asyncio.run(wait_for_coordinator())

    def send_signal(self, name, signal_number):
        os.kill(self.directory.read_last_pid(name), signal_number)

    @asynccontextmanager
    async def connect(self, fence=None):
        coordinator = connect_coordinator(self.config.coordinator, self.config.secret, fence)
        try:
            yield coordinator
        finally:
            await coordinator.close()


@contextmanager
def run_coordinator_servers(directory, kind):
    servers = CoordinatorServers(directory, kind)
    try:
        servers.start_stopped()
        yield servers
    finally:
        stop_cluster(directory)
