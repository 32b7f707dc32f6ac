# The default mode rounded a large sum of a small table

**Found by.** The independent test of clients.

**Symptom.** A filtered sum of 100 rows was 1225000000000000000 for 1225000000000001225. Its interval held the value and
met `max_error`, so nothing was scanned.

**Cause.** The models keep every row of such a table, but as floats.

**Fix.** On a table of up to 8,192 rows, `auto` refines every cell that has a width. `model` still gives the interval.

**Cost.** A scan of at most 8,192 rows for such answers.

**Test.** `test_small_table_has_exact_sums_beyond_a_float` in `tests/gateway/test_refinement.py`.
