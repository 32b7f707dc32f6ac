# Open: two limits of the coordinator guards

**Found by** the review of that guard. No fix was attempted. It has a strict expected failure in
`tests/views/test_lost_coordinator_data.py`.

| Symptom | Cause | What a fix would cost |
|---|---|---|
