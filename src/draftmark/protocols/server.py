"""The gateway process: one GatewayService behind the HTTP and PostgreSQL listeners."""

import asyncio
import ctypes
import gc
import logging
import mmap
import os
import sys
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial

import psutil

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.coordinator.base import REBUILD_INSTRUCTION, Coordinator, VersionedValue
from draftmark.coordinator.context import open_context
from draftmark.coordinator.incarnations import parse_incarnation, serve_incarnation, wait_for_incarnation
from draftmark.coordinator.versions import require_stopped_cluster
from draftmark.gateway.process_load import LoadTable
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.process.config import GatewayConfig
from draftmark.process.tls import create_server_context
from draftmark.protocols.http.server import HttpServer
from draftmark.protocols.postgres.server import start_postgres_server
from draftmark.storage.files import create_directory, run_disk_io

# How long a busy thread can keep the GIL from the event loop each time the loop needs it. The default is 5 ms.
_SWITCH_INTERVAL_S = 0.0005
# Syntax trees are cyclic, so each query leaves garbage. Frequent collections of the youngest generation keep the pauses
# short, and rare full ones keep a large result's tuples from triggering them; see journal/gateway-tail-latency.md.
_GC_THRESHOLDS = (2000, 10, 100)
_CLUSTER_POLL_INTERVAL_S = 4.0
_MEMORY_CHECK_INTERVAL_S = 20.0
_FULL_COLLECTION_GROWTH_BYTES = 128 << 20
_HEAP_CHECK_INTERVAL_S = 0.25
_MAX_HEAP_BYTES = 768 << 20
_LOW_MMAP_THRESHOLD_BYTES = 1 << 20
_M_MMAP_THRESHOLD = -3  # From malloc.h.
# The supervisor imports this module before it forks the gateways of a host, so they inherit the same memory.
_SHARED_READS = SharedReads()
_LOAD_TABLE = LoadTable()

logger = logging.getLogger(__name__)


async def run_gateway(config: GatewayConfig) -> None:
    """Serve until cancelled. The ports open only once queries can be answered."""
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    gc.set_threshold(*_GC_THRESHOLDS)
    await serve_incarnation(config, partial(_serve_gateway, config), partial(join_own_cluster, config))


async def join_own_cluster(config: GatewayConfig, coordinator: Coordinator) -> bytes:
    """Wait for the cluster that the cache directory belongs to, not one that an empty node created after a loss."""
    directory = config.cache_directory / "cluster"  # Holds one subdirectory, named by the cluster id.

    async def check_earlier_version(incarnation: VersionedValue | None) -> None:
        if incarnation is not None:
            await require_stopped_cluster(config, coordinator, incarnation)

    while True:
        cluster_id, _ = parse_incarnation(incarnation := await wait_for_incarnation(coordinator, check_earlier_version))
        if all(path.name == cluster_id for path in directory.glob("*")):
            await run_disk_io(create_directory, directory / cluster_id)
            return incarnation
        logger.error(
            "the coordinator holds another cluster than this gateway has served; %s, or delete %s to serve the new one",
            REBUILD_INSTRUCTION,
            directory,
        )
        await asyncio.sleep(_CLUSTER_POLL_INTERVAL_S)


async def _serve_gateway(config: GatewayConfig, coordinator: Coordinator) -> None:
    _SHARED_READS.view.incarnation = _SHARED_READS.catalog_version.incarnation = coordinator.incarnation
    async with AsyncExitStack() as stack:
        context = await stack.enter_async_context(open_context(config, coordinator))
        await context.copies.wait_for_acceptance()
        gateway = GatewayService(context, _SHARED_READS, _LOAD_TABLE)
        await stack.enter_async_context(gateway.serve())
        gc.freeze()
        ssl_context = create_server_context(config.tls)
        # Readiness is probed over HTTP, so that listener opens last.
        postgres_server = await start_postgres_server(gateway, config.listen_host, config.postgres_port, ssl_context)
        stack.push_async_callback(postgres_server.close)
        http_server = HttpServer(gateway, gateway.metrics.registry)
        http_port = await http_server.start(config.listen_host, config.http_port, ssl_context)
        stack.push_async_callback(http_server.close)
        logger.info("gateway %s serves HTTP on port %d", config.gateway_id, http_port)
        await gather_or_cancel(
            [
                _collect_garbage_on_growth(),
                _limit_heap_growth(gateway.measure_model_bytes),
                context.topology.watch_refusal(),
            ]
        )


async def _limit_heap_growth(measure_model_bytes: Callable[[], int]) -> None:
    """While the heap is large, map large buffers separately: freed ones would leave gaps that glibc cannot reuse.

    That costs every query page faults, so the limit excludes the arrays derived from models, which are about as large.
    """
    if not (mallopt := getattr(ctypes.CDLL(None), "mallopt", None)):
        return
    default_threshold_bytes = int(os.environ.get("MALLOC_MMAP_THRESHOLD_", _LOW_MMAP_THRESHOLD_BYTES))
    was_large = False
    with open("/proc/self/statm", "rb", buffering=0) as page_counts:  # psutil takes three times as long.
        while True:
            await asyncio.sleep(_HEAP_CHECK_INTERVAL_S)
            _, resident_count, shared_count, *_ = os.pread(page_counts.fileno(), 256, 0).split()
            excess_bytes = (int(resident_count) - int(shared_count)) * mmap.PAGESIZE - _MAX_HEAP_BYTES
            if (is_large := excess_bytes > 0 and excess_bytes > measure_model_bytes()) != was_large:
                mallopt(_M_MMAP_THRESHOLD, _LOW_MMAP_THRESHOLD_BYTES if is_large else default_threshold_bytes)
                was_large = is_large


async def _collect_garbage_on_growth() -> None:
    """A cycle, such as an exception's traceback, can hold a replaced view and its models; see journal/scale.md."""
    process = psutil.Process()
    min_size_bytes = process.memory_info().rss  # Since the last full collection.
    while True:
        await asyncio.sleep(_MEMORY_CHECK_INTERVAL_S)
        size_bytes = process.memory_info().rss
        if size_bytes > min_size_bytes + _FULL_COLLECTION_GROWTH_BYTES:
            gc.collect()
            min_size_bytes = process.memory_info().rss
        else:
            min_size_bytes = min(min_size_bytes, size_bytes)
