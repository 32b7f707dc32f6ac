# An abandoned write overrode a later one

**Found by** the independent test of primary keys (known bug 1.4), the test of the core (the third row), and the new fault test of
statements (the fourth).

| Symptom | Cause | Fix |
|---|---|---|
| A cancelled `INSERT` replaced the next, acknowledged row of its key. | The write continued after its cancellation, and the later arrival wins. | [The shards' primaries refuse it.](../write-order.md) |
| A lower version that was inserted after a cancelled `DELETE` was lost. | The other gateway's lease hid the deletion, so the row lost to the version that was then deleted. | A write to a table with a `version_column` reads the catalog's version first. |
| A batch under a used key was lost after a cancelled `TRUNCATE`. | The lease hid the truncation, so the batch counted as a duplicate. | A write that finds an earlier attempt reads the catalog's version, and gets 429 if the table was truncated. |
| A `DELETE` or `TRUNCATE` removed rows that its client inserted after it had disconnected. | Over PostgreSQL, every change outlived its client. | A disconnect cancels an irreversible statement, and a cancelled commit is fenced. |
| A transaction's last row of a key lost to an earlier one. | Statements were grouped by table definition, which another session had changed back. | They are stored in the client's order. |

**Failed attempt.** The first fix of the second and third rows waited out the lease after any error of the deletion. That does not
help a client that disconnects, or whose gateway dies, so the check moved to the writer.

**Cost.** One majority read of the coordinator for a batch with a `version_column` and for a duplicate; concurrent batches share it. `DELETE`
and `TRUNCATE` first send one message to every shard. [The design](../write-order.md) has the cost of the fence.

**Tests.** `tests/gateway/test_abandoned_writes.py`, `test_last_insert_of_a_key_stays_although_the_table_changes_back` in
`tests/gateway/test_repeated_statements.py`, and `tests/faults/test_writes.py`.
