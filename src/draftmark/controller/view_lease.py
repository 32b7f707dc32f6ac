"""Leases on the published view, which let a gateway answer without a majority read. See journal/view-lease.md.

A majority read whose newest ViewRecord is `granted` proves that no later view is published within VIEW_LEASE_S after
the read was sent. The controller first rewrites that record as `revoked`, and waits until a majority has shown it for
VIEW_LEASE_S. Every later read overlaps that majority, so it yields no lease.
"""

import asyncio
import math

from draftmark.controller.view import VIEW_KEY
from draftmark.coordinator.base import Coordinator

VIEW_LEASE_S = 0.2  # Part of the view's format: controllers and gateways must agree on it.

_CLOCK_RATE_MARGIN = 1.05
_REQUEST_TIMEOUT_S = 2.5
_AWAITED_TICK_WINDOW_S = 10.0
_MIN_SLOW_INTERVAL_S = 0.8


class LeasePolicy:
    """A lease delays the next view, so it is granted only for frequent estimates, and not between quick ticks."""

    def __init__(self) -> None:
        self._requested_at_s = self._awaited_at_s = -math.inf

    def record_report(self, requests_lease: bool, awaits_tick: bool, now_s: float) -> None:
        if requests_lease:
            self._requested_at_s = now_s
        if awaits_tick:
            self._awaited_at_s = now_s

    def may_grant_lease(self, awaited_interval_s: float, now_s: float) -> bool:
        """`awaited_interval_s` is the interval between ticks while a query waits for one."""
        is_awaited = now_s - self._awaited_at_s < _AWAITED_TICK_WINDOW_S
        is_requested = now_s - self._requested_at_s < _REQUEST_TIMEOUT_S
        return is_requested and (not is_awaited or awaited_interval_s >= _MIN_SLOW_INTERVAL_S)


async def wait_for_lease_expiry(coordinator: Coordinator, revision: int) -> None:
    """Return once no gateway has a lease on the view that was revoked at `revision`."""
    await coordinator.read_majority(VIEW_KEY, revision)
    await asyncio.sleep(_CLOCK_RATE_MARGIN * VIEW_LEASE_S)
