from draftmark.node.cpu_monitor import CpuMonitor
from draftmark.replication.disk_monitor import RECOVERY_S


def record_probes(monitor, probe_count, delay_s, cpu_share=0.05):
    for _ in range(probe_count):
        monitor.record_probe(0.5, 0.5 + delay_s, cpu_share * (0.5 + delay_s))


def test_long_pauses_and_own_work_are_not_slowness():
    monitor = CpuMonitor()
    for _ in range(20):
        record_probes(monitor, 1, delay_s=60)
        record_probes(monitor, 2, delay_s=0.001)
        assert not monitor.is_slow
    record_probes(monitor, 100, delay_s=0.2, cpu_share=0.9)
    assert not monitor.is_slow


def test_delay_follows_repeated_waits_but_not_a_pause_or_own_work():
    monitor = CpuMonitor()
    record_probes(monitor, 1, delay_s=60)
    record_probes(monitor, 8, delay_s=2, cpu_share=0.9)
    assert monitor.delay_s == 0
    record_probes(monitor, 4, delay_s=0.5)
    assert monitor.delay_s == 0.5


def test_starved_process_stays_slow_for_the_recovery_time():
    monitor = CpuMonitor()
    record_probes(monitor, 10, delay_s=0.2)
    assert monitor.is_slow
    record_probes(monitor, int(2 * RECOVERY_S), delay_s=0)
    assert monitor.is_slow
    record_probes(monitor, 8, delay_s=0)
    assert not monitor.is_slow
