import asyncio

from tests.faults.write_run import run_write_test


def test_each_acknowledged_write_is_stored_once_and_in_order(tmp_path):
    violations, outcome_counts = asyncio.run(run_write_test(tmp_path, 1))
    assert not violations
    assert {"acknowledged", "conflict", "refused", "no response"} <= outcome_counts.keys()
