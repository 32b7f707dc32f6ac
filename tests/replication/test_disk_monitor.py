import pytest

from draftmark.replication.disk_monitor import RECOVERY_S, DiskMonitor
from draftmark.replication.settings import TIMER_INTERVAL_S


@pytest.mark.parametrize("fast_sync_count", range(3))
def test_slow_disk_recovers_without_further_syncs(fast_sync_count):
    monitor = DiskMonitor()
    for duration_s in [0.5] * 100 + [0.001] * fast_sync_count:
        monitor.record_sync(duration_s, 0)
        monitor.handle_timer(is_syncing=False)
    assert monitor.is_slow
    for _ in range(round(RECOVERY_S / TIMER_INTERVAL_S)):
        monitor.handle_timer(is_syncing=False)
    assert not monitor.is_slow
