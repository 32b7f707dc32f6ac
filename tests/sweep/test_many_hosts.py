"""On over 32 hosts, no answer has a false certain claim, and no query an internal error."""

import pytest

from tests.sweep.runner import assert_claims_hold


@pytest.mark.parametrize(("seed", "host_count"), [(6, 33), (7, 40), (9, 66)])
def test_certain_claims_hold_in_every_state(seed, host_count):
    assert_claims_hold(seed, host_count)
