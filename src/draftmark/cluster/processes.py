"""Starts and stops the named processes of a local cluster."""

import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import psutil

from draftmark.cluster.directory import LOOPBACK_HOST, ClusterDirectory, Layout
from draftmark.cluster.runtime import SERVER_ENVIRONMENT, SHUTDOWN_TIMEOUT_S
from draftmark.errors import DraftmarkError, ErrorCode

# Below the ephemeral range, so that no outgoing connection takes the port of a process that is restarting.
_PORT_RANGE = range(10_000, 32_768)


def allocate_ports(port_count: int, used_ports: Collection[int] = ()) -> list[int]:
    ports: list[int] = []
    for port in random.SystemRandom().sample(_PORT_RANGE, len(_PORT_RANGE)):
        if len(ports) == port_count:
            return ports
        if port not in used_ports and _is_port_free(port):
            ports.append(port)
    raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{port_count} free loopback ports are needed, found {len(ports)}")


def list_used_ports(layout: Layout) -> set[int]:
    return {port for ports in layout.processes.values() for port in ports}


def are_ports_free(ports: Collection[int]) -> bool:
    return all(map(_is_port_free, ports))


def start_processes(directory: ClusterDirectory, layout: Layout, names: Collection[str]) -> None:
    """Fork the processes and update cluster.json, without waiting until they are ready."""
    _replace_occupied_ports(layout, [name for name in names if name not in layout.coordinators])
    directory.write_layout(layout)
    launcher = subprocess.run(
        [sys.executable, "-P", "-m", "draftmark.cluster.launcher", str(directory.path)],
        input="\n".join(names),
        env=SERVER_ENVIRONMENT | os.environ,
        stdout=2,  # The notice of a first compilation goes to our standard error.
        stderr=subprocess.PIPE,
        text=True,
    )
    directory.write_cluster_file(layout)
    if launcher.returncode:
        message = f"the launcher exited with status {launcher.returncode}:\n{launcher.stderr[-4000:]}"
        raise DraftmarkError(ErrorCode.INTERNAL, message)


def stop_processes(directory: ClusterDirectory, names: Collection[str]) -> None:
    """Send SIGTERM, and SIGKILL after the shutdown timeout. Return once the processes have exited."""
    processes = []
    for name in names:
        if directory.is_running(name) and (pid := directory.read_last_pid(name)):
            with suppress(psutil.NoSuchProcess):
                processes.append(psutil.Process(pid))
    for signal_numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                for signal_number in signal_numbers:
                    process.send_signal(signal_number)
        if _wait_until(lambda: not any(map(directory.is_running, names)), SHUTDOWN_TIMEOUT_S):
            _wait_until(lambda: not any(map(_is_alive, processes)), 1)
            return
    raise DraftmarkError(ErrorCode.TIMEOUT, f"{', '.join(filter(directory.is_running, names))} survived SIGKILL")


def read_log_tail(log_file: Path) -> str:
    with open(log_file, "rb") as file:
        file.seek(max(0, log_file.stat().st_size - 3000))
        return file.read().decode(errors="replace")


def _replace_occupied_ports(layout: Layout, names: Collection[str]) -> None:
    all_ports = layout.processes
    for name in names:
        if not are_ports_free(all_ports[name]):
            all_ports[name][:] = allocate_ports(len(all_ports[name]), list_used_ports(layout))


def _is_port_free(port: int) -> bool:
    try:
        with socket.create_server((LOOPBACK_HOST, port)):
            return True
    except OSError:
        return False


def _is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def _wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True
