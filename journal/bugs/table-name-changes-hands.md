# Rows were lost when a table's name changed hands

**Found by** the independent tests of recorded histories, clients and operations (known bug 1.7), and later ones of the core and the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Rows that were acknowledged after `replace_with` had shown the new table were lost. | Another gateway still had a lease on the old catalog, and the shards accept rows of a dropped table. | A write is acknowledged only after a read of the catalog that began once a shard had opened the rows' tick. |
| `load --replace` discarded another table that had taken the name. | The statement names its target. | The staging table's name has the target's id, which the gateway compares. |
| The Python client's own retry stored a batch or an `INSERT` again, in a table that had taken the name. | Keys are scoped to a table, and the request named it only by name. | The client sends the table's id. It follows the name only if no attempt can have stored rows in a table that still exists. Any final error after such an attempt says that rows may be stored. |
| A backup or a query had a table of `CREATE TABLE AS` without its rows. | The table got its name before its rows were published, and a backup reads names after its watermark. | The table records the tick of its last rows. Queries wait for it, and an earlier backup omits the table. |

**Rejected.** Telling every shard of a replacement leaves a window between the commit and that message, and fails with the gateway.
Telling them before the commit would refuse writes for good if the gateway died. The replacement takes effect at a tick that is issued
after its commit, so the tick that a shard returns already says whether the cached catalog can be too old.

**Cost.** At most one more majority read of the coordinator for each tick and gateway process. Of two simultaneous `load --replace`,
the second to finish now fails. `as_of` before a `CREATE TABLE AS` is refused. The Python client's first write to a table reads its id.

**Tests.** `tests/client/test_renamed_tables.py`, `test_batch_for_a_replaced_table_is_refused_despite_a_lease` in `tests/gateway/test_abandoned_writes.py`,
`test_load_spares_another_table_that_has_taken_the_name` in `tests/gateway/test_table_replacement.py`, and
`test_a_table_that_is_created_from_a_query_after_the_watermark_is_omitted` in `tests/backup/test_concurrent_changes.py`.
