# `TABLE t` missed a transaction's rows

**Found by** the independent test of clients.

**Symptom.** After an `INSERT` into `staging`, the same transaction's `INSERT INTO archive WITH s AS (TABLE staging) TABLE s` stored no row.

**Cause.** The session spares a long `VALUES` list a second parse, and took every `INSERT` without the word `select` for one.

**Fix.** The word `table` counts too. Every query that reads a table has one of the two.

**Test.** `test_transaction_cannot_miss_its_own_rows` in `tests/gateway/test_insert_statements.py`.
