# DELETE ran where PostgreSQL deletes nothing

**Found by.** The independent review of the gateway's fixes.

**Symptom.** Rows were deleted beside a malformed `SELECT` in the same message, under `id !=-1`, and after `SET
TRANSACTION READ WRITE` that followed a query in a read-only block. Conversely, the user `none` could not be dropped.

**Cause.** Only the deleting statement went through PostgreSQL's parser, which accepts any operator name and reserves
the role name `none`. The access mode could change at any time.

**Fix.** Queries in a message with a change go through that parser too, and `DROP USER` does not. A sign that PostgreSQL
joins to its operator is refused in `DELETE`. `READ WRITE` after a query is error 25001.

**Cost.** Such messages are parsed once more.

**Test.** `tests/postgres/test_transactions.py`.

A later independent test of the core ended a read-only mode inside a savepoint, and deleted a row. PostgreSQL refuses that with 25001,
and now Draftmark does too: `test_read_only_mode_cannot_end_inside_a_savepoint`.

The independent test of that fix compared 15 sequences with PostgreSQL 15. One ended the read-only mode: a savepoint
that was dropped at the limit of 100 no longer counted, and now does
(`test_read_only_mode_cannot_end_inside_a_savepoint_beyond_the_limit`).
