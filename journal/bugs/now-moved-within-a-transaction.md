# `now()` moved within a transaction

**Found by** the independent test of serving.

**Symptom.** Two queries of one moving range, in one transaction, had different bounds.

**Cause.** The session never set the request's `now`.

**Fix.** A transaction block, or a message of several statements, takes the time at its start. The result cache's key had `now` even for queries that do not read it,
which would have ended all hits for drivers without autocommit. It now has it only for those that do.

**Cost.** Inside a transaction, a query that reads the clock no longer shares a cached answer of the last second.

**Open.** A request has one clock, so a statement that calls `statement_timestamp()` gets that time for `now()` too. So do queries of catalog tables, and a pipeline without `BEGIN`.

**Tests.** `test_now_is_constant_within_a_transaction` in `tests/postgres/test_valid_statements.py`.
