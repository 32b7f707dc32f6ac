# Only the gateway checked generated columns

**Found by** the independent test of clients.

**Symptom.** A zero divisor of a generated column in row 1,150,001 left 1,082,402 rows stored, and the corrected file stored them again. One such record stopped `consume`
at every start, despite a dead-letter topic.

**Cause.** `load`, the Python client and `consume` validate a whole input before they send its parts, but their validation knew only types.

**Fix.** `convert_blocks`, which all three use, calls the gateway's `check_inserted_rows`. That now bisects to the first bad row and names it, and lets a timeout pass
as a timeout. A consumer that gets `invalid_row` reloads a changed definition. A retry under the columns' earlier names skips the check, since expressions have the current ones.

**Cost.** A client evaluates the expressions once more, and imports the SQL package, only for such tables.

**Tests.** `tests/client/test_generated_rows.py`.
