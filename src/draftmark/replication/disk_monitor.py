"""Judges a node's disk by how long the syncs of its write-ahead log take. It does no I/O."""

from draftmark.replication import settings

MAX_HEALTHY_SYNC_S = 0.1
MIN_HEALTHY_BYTES_PER_S = 20 << 20
RECOVERY_S = 20.0  # The disk counts as slow for this long after the last evidence, so that roles do not flap.
_MAX_EVIDENCE_PER_SYNC_S = 1.0  # So that one pause of the process is not taken for a slow disk.


class DiskMonitor:
    """The disk is slow once a run of slow syncs, or one unfinished sync, has taken DISK_STALL_TIMEOUT_S."""

    def __init__(self) -> None:
        self._slow_syncs_s = 0.0
        self._stall_s = 0.0
        self._remaining_slow_s = 0.0

    @property
    def is_slow(self) -> bool:
        return self._remaining_slow_s > 0

    def record_sync(self, duration_s: float, size_bytes: int) -> None:
        self._stall_s = 0.0
        if duration_s > MAX_HEALTHY_SYNC_S + size_bytes / MIN_HEALTHY_BYTES_PER_S:
            self._slow_syncs_s += min(duration_s, _MAX_EVIDENCE_PER_SYNC_S)
            if self._slow_syncs_s >= settings.DISK_STALL_TIMEOUT_S:
                self._remaining_slow_s = RECOVERY_S
        else:
            self._slow_syncs_s = min(self._slow_syncs_s / 2, settings.DISK_STALL_TIMEOUT_S)

    def handle_timer(self, is_syncing: bool) -> None:
        """Call every TIMER_INTERVAL_S."""
        self._stall_s += settings.TIMER_INTERVAL_S * is_syncing
        is_stalled = self._stall_s >= settings.DISK_STALL_TIMEOUT_S
        self._remaining_slow_s = RECOVERY_S if is_stalled else self._remaining_slow_s - settings.TIMER_INTERVAL_S
