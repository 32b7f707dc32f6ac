# An interrupted insert of several parts could not be completed after ALTER TABLE

**Found by** the independent test of the core.

**Symptom.** After `DROP COLUMN`, the retry of a large Python insert or of a load got `unknown_column`, and without the
column 409. After an `ADD COLUMN` that took the table past 256 bytes a row, an insert's retry got 409, whose documented
remedy, a new key, would have stored the first parts twice.

**Cause.** The clients converted and cut the rows for the current columns. Only the gateway knew the dropped ones, and
accepted them only under a used key, which the unsent parts lack.

**Fix.** If the key is in use, the client tries each layout that the first attempt can have had (`client/layouts.py`).
A wrong one conflicts in part 0 and stores nothing. The parts name their columns with `?column_count=N`, so that the
new parts have the same digests at every later retry. `load` does this for each file that was begun, also if
`--exclude-column` names the dropped column, which the command's other files need. A 413 under a used key no longer
advises splitting the batch.

**Failed attempt.** Parts that carried the added columns as NULLs passed the limit of a body at 67 columns, and the
client retried the closed connection until its timeout. The parts of a wide table now omit such columns.

**Cost.** A conflict sends part 0 once for each layout, and `load` validates the file again for each.

**Test.** `tests/client/test_column_changes.py`.

The independent test of this fix interrupted `insert`, `insert_batches` and `load` of 2,400,000 rows on a real cluster,
and retried each twice after five changes, such as a dropped column that is added again with another type: all 15 were
stored once. After `RENAME COLUMN` and a new column of the old name, an unchanged retry conflicts and stores nothing.
