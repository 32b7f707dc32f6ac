"""Runs several nodes or gateways of one host in the foreground."""

import ctypes
import logging
import os
import signal
import sys
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from draftmark.cluster.runtime import (
    ServerConfig,
    fork_process,
    get_process_name,
    preload_modules,
    run_configured_server,
)
from draftmark.logs import configure_logging

logger = logging.getLogger(__name__)

_RESTART_DELAY_S = 5.0
_PR_SET_PDEATHSIG = 1
_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def run_servers(configs: Sequence[ServerConfig], log_directory: Path | None) -> None:
    """Run one server in this process, or fork one process per server and restart those that exit."""
    if log_directory:
        log_directory.mkdir(0o700, parents=True, exist_ok=True)
    preload_modules(configs)
    if len(configs) == 1:
        run_configured_server(configs[0], _get_log_file(log_directory, configs[0]))
    configure_logging("supervisor", None)
    children: dict[int, ServerConfig] = {}
    start_times = dict.fromkeys(configs, 0.0)
    received_signals: list[int] = []
    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, lambda number, _: received_signals.append(number))
    while not received_signals:
        for config in [config for config, start_time in start_times.items() if start_time <= time.monotonic()]:
            children[fork_process(partial(_run_child, config, log_directory, os.getpid()))] = config
            del start_times[config]
        time.sleep(0.2)
        while children and (result := os.waitpid(-1, os.WNOHANG))[0]:
            config = children.pop(result[0])
            start_times[config] = time.monotonic() + _RESTART_DELAY_S
            logger.warning("%s exited with status %d", get_process_name(config), os.waitstatus_to_exitcode(result[1]))
    for pid in children:
        os.kill(pid, signal.SIGTERM)
        os.kill(pid, signal.SIGCONT)
    for pid in children:
        os.waitpid(pid, 0)


def _run_child(config: ServerConfig, log_directory: Path | None, supervisor_pid: int) -> None:
    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == supervisor_pid:
        run_configured_server(config, _get_log_file(log_directory, config))


def _get_log_file(log_directory: Path | None, config: ServerConfig) -> Path | None:
    return log_directory / f"{get_process_name(config)}.log" if log_directory else None
