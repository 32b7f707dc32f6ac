"""Runs several nodes or gateways of one host in the foreground."""

import ctypes
import logging
import os
import signal
import socket
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from draftmark.cluster.runtime import (
    ServerConfig,
    enable_stack_dumps,
    fork_process,
    get_process_name,
    preload_modules,
    run_configured_server,
    run_server,
)
from draftmark.coordinator.incarnations import serve_incarnation
from draftmark.coordinator.relay import serve_relay
from draftmark.process.config import NodeConfig
from draftmark.process.logs import configure_logging
from draftmark.rpc import format_address

logger = logging.getLogger(__name__)

RunProcess = Callable[[Path | None], object]  # Takes the log file.

_RESTART_DELAY_S = 5.0
_PR_SET_PDEATHSIG = 1
_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def run_servers(configs: Sequence[ServerConfig], log_directory: Path | None) -> None:
    """Run one server in this process, or fork one process per server and restart those that exit."""
    enable_stack_dumps()
    if log_directory:
        log_directory.mkdir(0o700, parents=True, exist_ok=True)
    preload_modules(configs)
    if len(configs) == 1:
        run_configured_server(configs[0], _get_log_file(log_directory, get_process_name(configs[0])), can_exec=True)
    configure_logging("supervisor", None, may_fork=True)
    processes = _list_processes(configs)
    children: dict[int, str] = {}
    start_times = dict.fromkeys(processes, 0.0)
    received_signals: list[int] = []
    reload_requests: list[bool] = []
    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, lambda number, _: received_signals.append(number))
    signal.signal(signal.SIGHUP, lambda *_: reload_requests.append(True))
    while not received_signals:
        if reload_requests:
            reload_requests.clear()
            for pid in children:
                os.kill(pid, signal.SIGHUP)
        for name in [name for name, start_time in start_times.items() if start_time <= time.monotonic()]:
            run = partial(processes[name], _get_log_file(log_directory, name))
            children[fork_process(partial(_run_child, run, os.getpid()))] = name
            del start_times[name]
        time.sleep(0.2)
        while children and (result := os.waitpid(-1, os.WNOHANG))[0]:
            name = children.pop(result[0])
            start_times[name] = time.monotonic() + _RESTART_DELAY_S
            logger.warning("%s exited with status %d", name, os.waitstatus_to_exitcode(result[1]))
    for pid in children:
        os.kill(pid, signal.SIGTERM)
        os.kill(pid, signal.SIGCONT)
    for pid in children:
        os.waitpid(pid, 0)


def _list_processes(configs: Sequence[ServerConfig]) -> dict[str, RunProcess]:
    """Return the servers by name. Nodes also get a topology relay, whose socket stays open across its restarts."""
    processes: dict[str, RunProcess] = {}
    if nodes := [config for config in configs if isinstance(config, NodeConfig)]:
        first, listener = nodes[0], socket.create_server(("127.0.0.1", 0), backlog=4096)
        name = f"{first.node_id}-relay"
        serve = partial(serve_relay, secret=first.secret, listener=listener, host_id=first.host_id, tls=first.tls)
        processes[name] = partial(run_server, name, partial(serve_incarnation, first, serve))
        configs = [replace(config, relay_address=format_address(*listener.getsockname())) for config in nodes]
    return processes | {get_process_name(config): partial(run_configured_server, config) for config in configs}


def _run_child(run: Callable[[], object], supervisor_pid: int) -> None:
    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == supervisor_pid:
        run()


def _get_log_file(log_directory: Path | None, name: str) -> Path | None:
    return log_directory / f"{name}.log" if log_directory else None
