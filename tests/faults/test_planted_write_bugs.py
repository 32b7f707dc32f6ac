import asyncio

import pytest

from tests.faults import write_run
from tests.faults.write_checker import Operation, check_operations

MAX_ROUND_COUNT = 6  # On a busy host, a first attempt can time out before it reaches the planted bug.


@pytest.mark.parametrize(
    ("planted_bug", "scenario", "fault"),
    [
        ("deletion-before-inserts", write_run.move_rows, "none"),
        ("empty-inserts-omitted", write_run.retry_incremental_insert, "none"),
        ("abandoned-writes-continue", write_run.override_abandoned_insert, "cut-gateway"),
    ],
)
def test_checker_reports_a_broken_rule(tmp_path, planted_bug, scenario, fault):
    faults = [fault] * MAX_ROUND_COUNT
    violations, _ = asyncio.run(write_run.run_write_test(tmp_path, 1, faults, [scenario], planted_bug))
    assert violations.keys() == {scenario.__name__}


@pytest.mark.parametrize(
    ("writes", "legal_values"),
    [
        ([("insert", 1, 1)], [[1]]),
        ([("insert", 1, 0)], [[], [1]]),
        ([("insert", 1, 0), ("delete", 0, 1)], [[]]),
        ([("insert", 1, 1), ("delete", 0, 0), ("insert", 2, 1)], [[2], [1, 2]]),
        ([("upsert", 1, 1), ("upsert", 2, 0)], [[1], [2]]),
        ([("upsert", 1, 0), ("upsert", 2, 1)], [[2]]),
    ],
)
def test_checker_accepts_only_the_legal_values_of_a_row(writes, legal_values):
    operations = [Operation("scenario", "t", kind, ((7, value),), min_count) for kind, value, min_count in writes]
    for values in ([], [1], [2], [1, 1], [1, 2]):
        read = Operation("scenario", "t", "read", tuple((7, value) for value in values))
        assert (not check_operations([*operations, read])) == (values in legal_values)
