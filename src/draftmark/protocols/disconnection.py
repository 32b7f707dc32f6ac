"""Asks the kernel whether a client has closed its connection."""

import asyncio
import select

_END_EVENTS = getattr(select, "POLLRDHUP", 0) | select.POLLHUP | select.POLLERR


def require_open_connection(transport: asyncio.BaseTransport) -> None:
    """The event loop does not see the end of a connection that it has stopped reading, or has not polled since."""
    if not transport.is_closing():
        poller = select.poll()
        poller.register(transport.get_extra_info("socket").fileno(), _END_EVENTS)
        if not poller.poll(0):
            return
    raise ConnectionResetError("the client closed the connection")
