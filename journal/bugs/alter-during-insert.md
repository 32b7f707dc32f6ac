# ALTER TABLE left an insert of several parts partly stored

**Found by** the independent test of clients.

**Symptom.** `DROP COLUMN` or `RENAME COLUMN` during a Python insert of 12M rows left 4M to 7M of them stored. The error was
`unknown_column`, not retryable, and named no key, so only a repeat that stored those rows twice could complete it. A load
that was killed before a `RENAME COLUMN` resumed only after the column got its old name back.

**Cause.** Each part named its columns by their public names, which the gateway resolved anew. After a drop and a new column
of the same name, later parts would even have filled that one.

**Fix.** The parts of `insert`, `insert_batches` and `load` name their columns as the storage does, with
`?column_count=N&stored_names=true`, so the whole call acts on the columns that it began with. Any error after the first part
names the key, which also covers `RENAME TO` and `REVOKE`. A retry under a used key also tries the columns' first names.
`consume` keeps using public names, since it must notice a change.

**Cost.** One more query parameter. A conflict in a table with a renamed column tries twice as many layouts.

**Still open.** A file or insert that was begun between two renames has neither the first nor the current names. Its retry is
refused and stores nothing until the columns have those names again.

**Tests.** `test_parts_follow_columns_that_are_altered_meanwhile` and the three tests after it in
`tests/client/test_column_changes.py`.
