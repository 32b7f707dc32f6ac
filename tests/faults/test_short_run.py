from pathlib import Path

from tests.faults.run import RunOptions, run_fault_test


def test_promises_hold_through_a_pause_and_a_power_loss(tmp_path: Path) -> None:
    options = RunOptions(1, ("pause-controller", "training-power-loss-all"), node_count=3, gateway_count=2)
    report = run_fault_test(tmp_path, options)
    assert not report.violations, report.text
