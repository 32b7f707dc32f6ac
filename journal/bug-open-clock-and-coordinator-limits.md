# Open: two limits of the coordinator guards

**Found by** the review of those guards. No fix was attempted. Each has a strict expected failure in
`tests/views/test_lost_coordinator_data.py`.

| Symptom | Cause | What a fix would cost |
|---|---|---|
| A coordinator that lost its last seconds while all processes were stopped is accepted until a holder of a copy starts. | With 4, or over 5, failure domains, the accepting nodes need not include a holder. | A start would need all but one or two domains. |
| A rebuild without the only node that was reachable continues from an earlier view. | With too few domains, views are published with fewer copies. | Answers would become `stale` instead of `partial`. |
