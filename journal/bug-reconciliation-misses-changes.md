# After `--accept-data-loss`, a table disagreed with its shards

**Found by** the independent test of recovery. The coordinator was rebuilt from one node that had missed these statements:

| Lost | Symptom | Cause | Fix |
|---|---|---|---|
| `TRUNCATE`, since purged | All 20 retries got 200 and stored nothing. | Only the tombstone had `truncated_tick`. | Each shard keeps a table's last truncation. |
| `ADD COLUMN`, and a `DELETE` on that column | The table was `stuck`, and 20,000 deleted rows counted. | Only schemas with rows were compared. | The newest tombstone's schema counts too. |
| A new retention that had deleted rows | `model` counted 40,000 deleted rows as `complete`, `exact` was refused, and a backup did not end in 40 s. | The view does not learn the shards' dropped tick. | Open, and not attempted. |

The last needs a row change that splits the models at the shards' highest dropped tick.

**Cost.** Two integers per truncated table in a shard's manifest.

**Test.** Three tests in `tests/views/test_coordinator_replacement.py`, of which that of the retention is expected to fail.

An independent test of the fix found no regression in ordinary rebuilds, under load and after `TRUNCATE`.
