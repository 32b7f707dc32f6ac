"""The files of a local cluster's directory: its layout, cluster.json, and one pid file per process."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from draftmark.cluster.credentials import get_tls_config, read_secret_file, write_private_file
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import CoordinatorConfig, CoordinatorKind, GatewayConfig, NodeConfig, ProcessConfig

FileT = TypeVar("FileT")

LOOPBACK_HOST = "127.0.0.1"
_HOST_ID = "localhost"


class Layout(msgspec.Struct):
    """The ports of each process, by name. They are kept across restarts."""

    coordinator: CoordinatorKind
    coordinators: dict[str, list[int]]  # The client port and, for etcd, the peer port.
    nodes: dict[str, list[int]]  # The RPC port.
    gateways: dict[str, list[int]]  # The HTTP port and the PostgreSQL port.
    next_node_index: int
    host_count: int = 1
    format_version: Literal[1] = 1

    @property
    def processes(self) -> dict[str, list[int]]:
        return self.coordinators | self.nodes | self.gateways

    def get_host_id(self, name: str) -> str:
        """Nodes, and likewise gateways, are assigned to the simulated hosts round-robin by the index in their name."""
        return _HOST_ID if self.host_count == 1 else f"host-{int(name.rpartition('-')[2]) % self.host_count}"


class GatewayEntry(msgspec.Struct, frozen=True):
    gateway_id: str
    http_url: str
    postgres_url: str
    pid: int


class NodeEntry(msgspec.Struct, frozen=True):
    node_id: str
    pid: int
    data_directory: str
    address: str


class CoordinatorEntry(msgspec.Struct, frozen=True):
    pid: int
    endpoint: str


class ClusterFile(msgspec.Struct, frozen=True):
    """cluster.json. Each pid is that of the process's latest start."""

    directory: str
    token: str
    gateways: list[GatewayEntry]
    nodes: list[NodeEntry]
    coordinators: list[CoordinatorEntry]

    def __repr__(self) -> str:
        return f"ClusterFile(directory={self.directory!r})"  # The other fields contain the token.


def read_cluster_file(directory: Path | str) -> ClusterFile:
    return _read_json(Path(directory) / "cluster.json", ClusterFile)


class ClusterDirectory:
    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).resolve()
        self.layout_file = self.path / "layout.json"
        self.secret_file = self.path / "secret"
        self.token_file = self.path / "token"
        self.etcd_tls_directory = self.path / "etcd-tls"

    def read_layout(self) -> Layout:
        return _read_json(self.layout_file, Layout)

    def write_layout(self, layout: Layout) -> None:
        write_private_file(self.layout_file, msgspec.json.format(msgspec.json.encode(layout)))

    @contextmanager
    def lock(self) -> Iterator[None]:
        """Serialize the commands that start and stop processes."""
        with open(os.open(self.path / "lock", os.O_RDONLY | os.O_CREAT, 0o600)) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def get_data_directory(self, name: str) -> Path:
        return self.path / name

    def get_log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{name}.log"

    def get_pid_file(self, name: str) -> Path:
        return self.path / "run" / f"{name}.pid"

    def read_last_pid(self, name: str) -> int | None:
        try:
            return int(self.get_pid_file(name).read_text())
        except (FileNotFoundError, ValueError):
            return None

    def is_running(self, name: str) -> bool:
        """A process holds a lock on its pid file until it exits, so a reused pid is never mistaken for it."""
        try:
            with open(self.get_pid_file(name)) as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    def lock_pid_file(self, name: str) -> int:
        """Return a locked descriptor of the emptied pid file, for a new process to inherit."""
        descriptor = os.open(self.get_pid_file(name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        return descriptor

    def get_coordinator_config(self, layout: Layout) -> CoordinatorConfig:
        addresses = tuple(f"{LOOPBACK_HOST}:{ports[0]}" for ports in layout.coordinators.values())
        if layout.coordinator == "embedded":
            return CoordinatorConfig("embedded", addresses)
        urls = tuple(f"https://{address}" for address in addresses)
        return CoordinatorConfig("etcd", urls, get_tls_config(self.etcd_tls_directory))

    def get_admin_config(self, layout: Layout) -> ProcessConfig:
        secret = read_secret_file(self.secret_file)
        return ProcessConfig(host_id=_HOST_ID, coordinator=self.get_coordinator_config(layout), secret=secret)

    def get_node_config(self, layout: Layout, node_id: str) -> NodeConfig:
        return NodeConfig(
            node_id=node_id,
            host_id=layout.get_host_id(node_id),
            data_directory=self.get_data_directory(node_id),
            port=layout.nodes[node_id][0],
            coordinator=self.get_coordinator_config(layout),
            secret=read_secret_file(self.secret_file),
        )

    def get_gateway_config(self, layout: Layout, gateway_id: str) -> GatewayConfig:
        host_id = layout.get_host_id(gateway_id)
        return GatewayConfig(
            gateway_id=gateway_id,
            host_id=host_id,
            cache_directory=self.path / ("gateway-cache" if host_id == _HOST_ID else f"gateway-cache-{host_id}"),
            http_port=layout.gateways[gateway_id][0],
            postgres_port=layout.gateways[gateway_id][1],
            coordinator=self.get_coordinator_config(layout),
            secret=read_secret_file(self.secret_file),
            admin_token=read_secret_file(self.token_file),
            process_index=list(layout.gateways).index(gateway_id),
        )

    def write_cluster_file(self, layout: Layout) -> ClusterFile:
        """Describe every process that has been started."""
        token = read_secret_file(self.token_file)
        pids = {name: pid for name in layout.processes if (pid := self.read_last_pid(name))}
        endpoints = dict(zip(layout.coordinators, self.get_coordinator_config(layout).endpoints, strict=True))
        cluster_file = ClusterFile(
            directory=str(self.path),
            token=token,
            gateways=[
                GatewayEntry(
                    name,
                    f"http://{LOOPBACK_HOST}:{http_port}",
                    f"postgresql://draftmark:{token}@{LOOPBACK_HOST}:{postgres_port}/draftmark",
                    pids[name],
                )
                for name, (http_port, postgres_port) in layout.gateways.items()
                if name in pids
            ],
            nodes=[
                NodeEntry(name, pids[name], str(self.get_data_directory(name)), f"{LOOPBACK_HOST}:{ports[0]}")
                for name, ports in layout.nodes.items()
                if name in pids
            ],
            coordinators=[CoordinatorEntry(pids[name], endpoints[name]) for name in endpoints if name in pids],
        )
        write_private_file(self.path / "cluster.json", msgspec.json.format(msgspec.json.encode(cluster_file)))
        return cluster_file


def _read_json(path: Path, file_type: type[FileT]) -> FileT:
    try:
        return msgspec.json.decode(path.read_bytes(), type=file_type)
    except (FileNotFoundError, NotADirectoryError):
        message = f"{path.parent} holds no cluster ({path.name} is missing); create one with `draftmark cluster up`"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message) from None
    except (OSError, msgspec.DecodeError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"cannot read {path}: {error}") from None
