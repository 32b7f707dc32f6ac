"""Each job has a serial merger, so a large cluster runs more jobs at once."""

import pytest

from draftmark.controller.training import Trainer
from draftmark.controller.training_policy import JobKind


@pytest.mark.parametrize("kind", [JobKind.WINDOW, JobKind.SUBTRACT, JobKind.REBUILD, JobKind.OPTIMIZE])
def test_jobs_that_fit_rows_have_more_slots_on_many_hosts(kind):
    def count_slots(host_count):
        trainer = Trainer(None, None, None, None, None)
        trainer._host_count = host_count
        return trainer._count_slots(kind, is_first_job=False)

    assert count_slots(1) == count_slots(24) <= 4 and count_slots(1000) >= 7
