# After `--accept-data-loss`, a table disagreed with its shards

**Found by** the independent test of recovery. The coordinator was rebuilt from one node that had missed these statements:

| Lost | Symptom | Cause | Fix |
|---|---|---|---|
| `TRUNCATE`, since purged | All 20 retries got 200 and stored nothing. | Only the tombstone had `truncated_tick`. | Each shard keeps a table's last truncation. |
| `ADD COLUMN`, and a `DELETE` on that column | The table was `stuck`, and 20,000 deleted rows counted. | Only schemas with rows were compared. | The newest tombstone's schema counts too. |
| A new retention that had deleted rows | `model` counted 40,000 deleted rows as `complete`, `exact` was refused, and a backup did not end in 40 s. | The view did not learn the shards' dropped tick. | Reconciliation stores the highest one as the schema's `dropped_tick`. |

While a view's `retained_tick` is below `dropped_tick`, the publisher advances it to exactly that tick, drops the earlier models, and
recounts and retrains those that span it. A restore resets `dropped_tick`, since its shards have dropped nothing. On real processes,
`model` and `exact` now both count 0 rows, and the backup ends in 9 s.

**Remaining.** `model` counts the deleted rows from the rebuild until every shard has returned and the recount has succeeded.

**Cost.** Two integers per truncated table in a shard's manifest, and one per schema. If only some shards had dropped the rows, the
others drop theirs through the same tick.

**Test.** Five tests in `tests/views/test_coordinator_replacement.py`, and one of the restore in `tests/backup/test_repeated_restores.py`.
