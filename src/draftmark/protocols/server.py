"""The gateway process: one GatewayService behind the HTTP and PostgreSQL listeners."""

import asyncio
import gc
import logging
import sys
from contextlib import AsyncExitStack

import psutil

from draftmark.config import GatewayConfig
from draftmark.coordinator.context import open_context
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.protocols.http.server import HttpServer
from draftmark.protocols.postgres.server import start_postgres_server
from draftmark.tls import create_server_context

# How long a busy thread can keep the GIL from the event loop each time the loop needs it. The default is 5 ms.
_SWITCH_INTERVAL_S = 0.0005
# Syntax trees are cyclic, so each query leaves garbage. Frequent collections of the youngest generation keep the pauses
# short, and rare full ones keep a large result's tuples from triggering them; see journal/gateway-tail-latency.md.
_GC_THRESHOLDS = (2000, 10, 100)
_MEMORY_CHECK_INTERVAL_S = 20.0
_FULL_COLLECTION_GROWTH_BYTES = 128 << 20
# The supervisor imports this module before it forks the gateways of a host, so they inherit the same memory.
_SHARED_READS = SharedReads()

logger = logging.getLogger(__name__)


async def run_gateway(config: GatewayConfig) -> None:
    """Serve until cancelled. The ports open only once queries can be answered."""
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    gc.set_threshold(*_GC_THRESHOLDS)
    async with AsyncExitStack() as stack:
        gateway = GatewayService(await stack.enter_async_context(open_context(config)), _SHARED_READS)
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
        await _collect_garbage_on_growth()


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
