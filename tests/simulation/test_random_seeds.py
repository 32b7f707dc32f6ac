"""Random faults, on the production code and on planted bugs."""

from collections import Counter

import pytest

from tests.simulation.history import InvariantError
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.run import run_seed


@pytest.mark.parametrize("first_seed", range(0, 300, 100))
def test_promises_hold_and_the_shard_converges(first_seed):
    event_counts = Counter()
    for seed in range(first_seed, first_seed + 100):
        try:
            event_counts += run_seed(seed).event_counts
        except Exception as error:
            error.add_note(f"Reproduce with: python -m tests.simulation --first-seed {seed} --seed-count 1")
            raise
    for event in ("snapshot installations", "voter changes", "replica removals", "disks: restored", "stale answers"):
        assert event_counts[event] > 10


def test_seed_replays_identically():
    assert run_seed(7).acknowledgements == run_seed(7).acknowledgements


@pytest.mark.parametrize("plant_bug", PLANTED_BUGS)
def test_random_faults_detect_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=r"committed|acknowledged|twice|watermark"):
        for seed in range(2000):
            run_seed(seed)
