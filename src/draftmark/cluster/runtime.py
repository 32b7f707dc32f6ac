"""Runs a server in the current process or in a fork of it."""

import asyncio
import faulthandler
import gc
import logging
import os
import pkgutil
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import pyarrow as pa
import uvloop

from draftmark.coordinator.incarnations import IncarnationEndedError
from draftmark.process.config import GatewayConfig, NodeConfig
from draftmark.process.logs import configure_logging
from draftmark.process.tls import reload_certificates

logger = logging.getLogger(__name__)

ServerConfig = NodeConfig | GatewayConfig

SHUTDOWN_TIMEOUT_S = 10
SERVER_ENVIRONMENT = {
    # These libraries size their thread pools by the core count, which is too many for a host with many processes.
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "4",
    "ARROW_IO_THREADS": "2",
    # glibc keeps freed message buffers instead of faulting them in again; see journal/rpc.md.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(32 << 20),
    # Arrow and NumPy reuse that heap instead of faulting in huge pages per thread; see journal/ingest-throughput.md.
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    "NUMPY_MADVISE_HUGEPAGE": "0",
    "MALLOC_ARENA_MAX": "2",
}
_ENTRY_POINTS = {NodeConfig: "draftmark.node.server:run_node", GatewayConfig: "draftmark.protocols.server:run_gateway"}


def get_process_name(config: ServerConfig) -> str:
    return config.node_id if isinstance(config, NodeConfig) else config.gateway_id


def preload_modules(configs: Iterable[ServerConfig]) -> None:
    """Load the code and kernels that `configs` need, so that forked processes share those pages."""
    for config_type in {type(config) for config in configs}:
        pkgutil.resolve_name(_ENTRY_POINTS[config_type])
    pkgutil.resolve_name("draftmark.cluster.kernels:compile_all_kernels")()  # Imports numba, which is slow.
    pa.array([0])  # The first conversion imports pandas.
    gc.collect()
    gc.freeze()  # A collection would otherwise write to every shared page that holds an object.


def fork_process(run: Callable[[], object]) -> int:
    """Call `run` in a child process that never returns to the caller. Return its pid."""
    sys.stdout.flush()
    sys.stderr.flush()
    if pid := os.fork():
        return pid
    try:
        run()
    except BaseException:
        traceback.print_exc()
    os._exit(1)


def run_configured_server(config: ServerConfig, log_file: Path | None, can_exec: bool = False) -> NoReturn:
    entry_point = pkgutil.resolve_name(_ENTRY_POINTS[type(config)])
    if isinstance(config, GatewayConfig):
        pkgutil.resolve_name("draftmark.gateway.runs.workers:start_fork_server")()
    run_server(get_process_name(config), lambda: entry_point(config), log_file, can_exec)


def run_server(
    name: str, serve: Callable[[], Coroutine[None, None, None]], log_file: Path | None, can_exec: bool = False
) -> NoReturn:
    """Run `serve` until SIGTERM or SIGINT cancels it (exit status 0) or it fails (1). SIGUSR1 dumps the stacks.

    A server that must restart executes its command line again if `can_exec`, and otherwise exits with EX_TEMPFAIL.
    """
    os.umask(0o077)
    configure_logging(name, log_file)
    faulthandler.enable()
    enable_stack_dumps()
    with suppress(ValueError):  # Some systems report an unlimited hard limit and then refuse it.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    loop = uvloop.new_event_loop()
    asyncio.set_event_loop(loop)
    exit_status = loop.run_until_complete(_serve_until_signal(serve))
    logging.shutdown()
    if can_exec and exit_status == os.EX_TEMPFAIL:
        os.execv(sys.executable, sys.orig_argv)
    os._exit(exit_status)  # A normal exit would join threads that are still training or scanning.


def enable_stack_dumps() -> None:
    """Dump every thread's stack at SIGUSR1. `faulthandler.register` would read them without the GIL, and crash."""
    signal.signal(signal.SIGUSR1, lambda *_: faulthandler.dump_traceback())
    signal.siginterrupt(signal.SIGUSR1, False)


async def _serve_until_signal(serve: Callable[[], Coroutine[None, None, None]]) -> int:
    task = asyncio.create_task(serve())

    def request_shutdown() -> None:
        if not task.cancelling():
            signal.alarm(SHUTDOWN_TIMEOUT_S)
            task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, request_shutdown)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_certificates)
    logger.info("starting with pid %d", os.getpid())
    try:
        await task
    except asyncio.CancelledError:
        pass
    except IncarnationEndedError as error:
        logger.critical("a restart is required: %s", error)
        return os.EX_TEMPFAIL
    except Exception as error:
        logger.critical("exiting after a failure: %s", error, exc_info=True)
        return 1
    logger.info("stopped")
    return 0
