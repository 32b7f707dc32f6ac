# An interrupted `INSERT ... SELECT; TRUNCATE` lost every row

**Found by** the independent check of recorded histories (known bug 1.1).

**Symptom.** A cancellation, a timeout or the gateway's death during the second statement left 0 of 50,000 rows in either table.

**Cause.** An irreversible statement was allowed whenever a commit followed it. The transaction's rows were still in the
gateway's memory, so the deletion ran first, and the error rolled back only the insert.

**Fix.** `Transaction.check_change`, which every change passes, refuses an irreversible statement after an `INSERT` of the
same transaction, with 25001.

**Rejected.** Storing the rows first would keep such messages working. But a refused `TRUNCATE` would then leave rows that the
client believes rolled back, and the repeat would store them twice.

**Cost.** Such a message needs a `COMMIT` between its statements.

**Tests.** `test_irreversible_statement_cannot_precede_the_storing_of_rows` in `tests/gateway/test_repeated_statements.py`, and
the scenario `move_rows` of `tests/faults/write_run.py`.
