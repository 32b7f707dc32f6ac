# DELETE took effect in read-only and rolled-back transactions

**Found by** the independent test of SQL (known bug 1.6).

**Symptom.** `BEGIN; DELETE ...; ROLLBACK` deleted the rows for good, with only a warning afterwards. `DELETE`, `TRUNCATE` and
`DROP TABLE` succeeded after `BEGIN READ ONLY`.

**Cause.** The access mode was parsed and discarded, and changes ran at once, whatever could follow them.

**Fix.** A read-only transaction refuses every change with 25006. A statement that discards data is refused with 25001 unless
a commit is known to follow it. That also covers PostgreSQL's implicit transactions: a later statement of the same Query
message, or a later message before Sync, could fail and roll it back. For the extended protocol, the session reads ahead to
the Sync.
`RESET transaction_read_only` before the first query also ended the read-only mode, even under
`default_transaction_read_only`. It is now refused with 0A000.

Deferring the statement to `COMMIT` was rejected: its row count would be unknown, later queries of the block would still see
the rows, and two deferred statements could not commit atomically.

**Cost.** A program that deletes through a driver must turn on autocommit, and cannot use `executemany` for it.

**Test.** `tests/postgres/test_transactions.py`. Two older tests dropped a table inside a block. One now checks the warning with
`CREATE TABLE`, and the other turns on autocommit first.
