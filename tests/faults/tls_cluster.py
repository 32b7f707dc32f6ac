"""A cluster that is deployed like one on several hosts: `draftmark node` and `draftmark gateway`, with etcd and TLS."""

import asyncio
import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.cluster.commands import allocate_port_range, run_command
from tests.coordinator.servers import CoordinatorServers, run_coordinator_servers
from tests.faults.local_cluster import ClusterCommands
from tests.faults.transport import GatewayAddress

NODES_PER_HOST = 2
MAX_HOST_COUNT = 4
GATEWAY_COUNT = 2


class TlsCluster(ClusterCommands):
    """Every host is on the loopback address, with its own host id, ports and data directory."""

    def __init__(self, directory: Path, etcd: CoordinatorServers) -> None:
        self.etcd = etcd
        coordinator_options = [
            f"--coordinator={','.join(etcd.config.coordinator.endpoints)}",
            f"--coordinator-tls-directory={etcd.directory.etcd_tls_directory}",
        ]
        credentials = directory / "credentials"
        run_command("cluster", "create-credentials", "--output-directory", credentials, "127.0.0.1")
        self.tls_directory = credentials / "hosts" / "127.0.0.1"
        self.secret_file, self.token_file = credentials / "secret", credentials / "token"
        self.log_directory = directory / "logs"
        self.servers: dict[str, subprocess.Popen] = {}
        self._directory = directory
        self._http_port = allocate_port_range(2 * GATEWAY_COUNT + MAX_HOST_COUNT * NODES_PER_HOST)
        self.gateways = [
            GatewayAddress(f"https://127.0.0.1:{port}", port + GATEWAY_COUNT)
            for port in range(self._http_port, self._http_port + GATEWAY_COUNT)
        ]
        options = [f"--secret-file={self.secret_file}", f"--tls-directory={self.tls_directory}"]
        super().__init__([*coordinator_options, *options], dict(os.environ))

    def start_nodes(self, host_index: int) -> None:
        port = self._http_port + 2 * GATEWAY_COUNT + host_index * NODES_PER_HOST
        options = [f"--data-directory={self._directory / f'host{host_index}'}", f"--port={port}"]
        self._start_server(f"host{host_index}", "node", f"--count={NODES_PER_HOST}", *options)

    def start_gateways(self, gateway_count: int = GATEWAY_COUNT) -> None:
        self._start_server(
            *("gateways", "gateway", f"--count={gateway_count}", f"--token-file={self.token_file}"),
            *(f"--http-port={self._http_port}", f"--postgres-port={self._http_port + GATEWAY_COUNT}"),
            f"--cache-directory={self._directory / 'cache'}",
        )

    async def stop_server(self, host_id: str) -> None:
        self.servers[host_id].terminate()
        assert await asyncio.to_thread(self.servers[host_id].wait) == 0

    def _start_server(self, host_id: str, *arguments: str) -> None:
        self.log_directory.mkdir(exist_ok=True)
        command = [sys.executable, "-m", "draftmark", *arguments, f"--host-id={host_id}", *self._options]
        with (self.log_directory / f"{host_id}.log").open("a") as log_file:
            self.servers[host_id] = subprocess.Popen(command, stdout=log_file, stderr=log_file)


@contextlib.contextmanager
def open_tls_cluster(directory: Path) -> Iterator[TlsCluster]:
    """Start etcd only, and end every server afterwards."""
    (directory / "etcd").mkdir()
    with run_coordinator_servers(directory / "etcd", "etcd") as etcd:
        cluster = TlsCluster(directory, etcd)
        try:
            yield cluster
        finally:
            for server in cluster.servers.values():
                server.kill()
                server.wait()
