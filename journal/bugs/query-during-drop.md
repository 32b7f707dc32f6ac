# A query that overlapped DROP TABLE answered 0, or counted deleted rows

**Found by** the independent review of the code (known bug 2.13).

**Symptom.** While a table with 400 rows and 600 deleted ones was dropped, `auto` answered 0 [0, 0] and `exact` 1,000, both
`complete`.

**Cause.** The manifest omits a table that has never had a row, and also one that was dropped. A gateway whose catalog
still had the name took the second for the first: no models and no deletions. The subquery of a `DELETE` had the same
fault, so it could select rows by values that had been deleted.

**Fix.** `Catalog.confirm_tables`: if the view lacks one of a statement's tables, the gateway renews its catalog and raises
`unknown_table` if the table's id is gone. A majority that shows the view also shows the drop that preceded it. Queries do
this after they have run, which covers every mode, the result cache and a drop during a long scan in one place.

**Cost.** One majority read for each query of a table that has never had a row.

**Test.** `tests/gateway/test_dropped_tables.py`.
