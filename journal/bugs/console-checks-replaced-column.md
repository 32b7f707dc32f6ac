# The console checks an answer against a replaced column

**Found by** the [independent test of answers](../independent-tests-of-answers.md). **It is open.**

**How it shows.** After `DROP COLUMN g` and `ADD COLUMN g`, *Check exactly* says "has no rows" of each group of an earlier `GROUP BY g`.

**Cause.** The check resolves the SQL again. It compares the ids of tables, but `/v1/tables` shows nothing that tells the two columns apart.

**Fix.** None was tried. It needs an id of each column in that response.

**Test.** `test_check_is_refused_after_a_column_was_replaced` in `tests/gateway/test_console.py` is expected to fail.
