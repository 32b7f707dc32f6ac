"""The nodes that a gateway has just reported as silent. A report shortens timeouts; it never affects safety."""

import math
import time
from collections.abc import Callable

from draftmark.concurrency.tasks import Signal
from draftmark.rpc import Empty, Method

REPORT_SILENT_NODES = Method("report_silent_nodes", tuple[str, ...], Empty)
# Takes a limit, and returns the ids of the nodes to which the callee has a pending call, the longest silent first.
LIST_AWAITED_NODES = Method("list_awaited_nodes", int, list[str])
REPORT_LIFETIME_S = 1.0


class SilentNodes:
    def __init__(self) -> None:
        self._report_times_s: dict[str, float] = {}
        self._listeners: list[Callable[[str], None]] = []
        self._reported = Signal()

    def __contains__(self, node_id: str) -> bool:
        return self.has_report(node_id, REPORT_LIFETIME_S)

    def has_report(self, node_id: str, max_age_s: float) -> bool:
        return self._report_times_s.get(node_id, -math.inf) + max_age_s > time.monotonic()

    def add_listener(self, listener: Callable[[str], None]) -> None:
        self._listeners.append(listener)

    async def record_report(self, node_ids: tuple[str, ...]) -> Empty:
        for node_id in node_ids:
            self._report_times_s[node_id] = time.monotonic()
            for listener in self._listeners:
                listener(node_id)
        self._reported.notify()
        return Empty()

    async def wait_for_report(self, node_id: str) -> None:
        while node_id not in self:
            await self._reported.wait()
