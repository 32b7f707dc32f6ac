"""Decides when to issue a tick, and which gateways to wait for before publishing it. No I/O."""

import math
from dataclasses import dataclass

MAX_INTERVAL_S = 2.0
IDLE_INTERVAL_S = 6.0  # Once no rows have arrived for IDLE_DELAY_S. A tick costs every replica an fsync.
IDLE_DELAY_S = 60.0
_RATE_TIME_CONSTANT_S = 5.0
_GATEWAY_TIMEOUT_S = 2.5
_MAX_REPORT_INTERVAL_S = 1.5  # Of a gateway that is running. Its long poll takes 1 s.


def choose_tick(previous_tick: int, wall_time_us: int, elapsed_us: int) -> int:
    """Follow the wall clock. While it is behind `previous_tick`, advance at half speed, so that it catches up."""
    return max(wall_time_us, previous_tick + max(1, elapsed_us // 2))


class Cadence:
    """Each tick costs a log entry per shard and, with new rows, a delta model; so ticks are frequent only on demand."""

    def __init__(self) -> None:
        self._issued_tick = 0
        self._issued_at_s = -math.inf
        self._rows_per_s = 0.0
        self._rate_updated_at_s = -math.inf
        self._active_at_s: float | None = None
        self._is_awaited = False
        self._has_new_rows = False

    def record_demand(self, awaited_tick: int, written_tick: int) -> None:
        self._is_awaited |= awaited_tick > self._issued_tick
        self._has_new_rows |= written_tick > self._issued_tick

    def expedite_tick(self) -> None:
        self._is_awaited = True

    def record_issue(self, tick: int, now_s: float) -> None:
        self._issued_tick, self._issued_at_s = tick, now_s
        self._is_awaited = self._has_new_rows = False

    def record_rows(self, row_count: int, now_s: float) -> None:
        decay = math.exp((self._rate_updated_at_s - now_s) / _RATE_TIME_CONSTANT_S)
        self._rows_per_s = self._rows_per_s * decay + row_count / _RATE_TIME_CONSTANT_S
        self._rate_updated_at_s = now_s
        if row_count or self._active_at_s is None:
            self._active_at_s = now_s

    def compute_delay_s(self, shard_count: int, now_s: float) -> float:
        if self._is_awaited:
            min_interval_s = 0.1 if self._has_new_rows else 0.025  # Every exact query awaits a tick.
            load_interval_s = max(shard_count / 500, min(1.0, self._rows_per_s / 1_000_000))
            interval_s = min(MAX_INTERVAL_S, max(min_interval_s, load_interval_s))
        elif self._has_new_rows:
            interval_s = min(MAX_INTERVAL_S, max(0.25, shard_count / 50, self._rows_per_s / 50_000))
        else:
            is_idle = self._active_at_s is not None and now_s - self._active_at_s >= IDLE_DELAY_S
            interval_s = IDLE_INTERVAL_S if is_idle else MAX_INTERVAL_S
        return max(0.0, self._issued_at_s + interval_s - now_s)


@dataclass(frozen=True)
class _GatewayReport:
    received_at_s: float
    ready_digests: frozenset[str]
    format_version: int


class GatewayTracker:
    """Which files each live gateway has loaded. A gateway that stops reporting is not waited for."""

    def __init__(self) -> None:
        self._reports: dict[str, _GatewayReport] = {}
        self._busy_at_s = -math.inf

    def record_report(
        self,
        gateway_id: str,
        ready_digests: frozenset[str],
        now_s: float,
        is_busy: bool = False,
        format_version: int = 0,
    ) -> None:
        self._reports[gateway_id] = _GatewayReport(now_s, ready_digests, format_version)
        if is_busy:
            self._busy_at_s = now_s

    def list_earlier_gateways(self, format_version: int, min_time_s: float) -> list[str]:
        return sorted(
            gateway_id
            for gateway_id, report in self._reports.items()
            if report.format_version < format_version and report.received_at_s >= min_time_s
        )

    def has_busy_gateway(self, now_s: float) -> bool:
        return now_s - self._busy_at_s < _GATEWAY_TIMEOUT_S

    def is_advancing(self, published_digest: str, staged_digest: str, now_s: float) -> bool:
        """Return whether a running gateway has loaded the published manifest, and has yet to load the staged one.

        Publishing would make its queries wait. Those of a gateway that lacks both manifests wait in any case.
        """
        return any(
            published_digest in report.ready_digests and staged_digest not in report.ready_digests
            for report in self._reports.values()
            if now_s - report.received_at_s < _MAX_REPORT_INTERVAL_S
        )

    def is_prefetched(self, digest: str, now_s: float) -> bool:
        self._reports = {
            gateway_id: report
            for gateway_id, report in self._reports.items()
            if now_s - report.received_at_s < _GATEWAY_TIMEOUT_S
        }
        return all(digest in report.ready_digests for report in self._reports.values())
