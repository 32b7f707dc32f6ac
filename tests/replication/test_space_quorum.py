"""Which followers count towards the quorum that has space for rows."""

from types import SimpleNamespace

import pytest

from draftmark.errors import DraftmarkError
from draftmark.replication.primary import Primary
from draftmark.replication.progress import FollowerProgress


def test_follower_that_needs_a_snapshot_does_not_count():
    """Otherwise every entry goes to the full follower, until it can take no tick or deletion either."""
    log = SimpleNamespace(base=SimpleNamespace(log_index=0), last_index=20)
    state = SimpleNamespace(node_id="a", electorate=("a", "b", "c"), has_low_space=False, now_s=0.0, log=log)
    state.record = SimpleNamespace(shard_id=0)
    followers = {"b": FollowerProgress(state, "b", 20), "c": FollowerProgress(state, "c", 5)}
    followers["b"].has_low_space = True
    primary = SimpleNamespace(_state=state, _followers=followers)
    Primary.require_space(primary)
    log.base.log_index = 10
    with pytest.raises(DraftmarkError, match="the disk of b is almost full"):
        Primary.require_space(primary)
