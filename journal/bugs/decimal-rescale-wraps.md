# A large NUMERIC result wrapped around

**Found by** the differential test, on seed 7053.

**How it showed.** An output with 20 fractional digits was -968459124830459960.03… for -1174405120000000000000000000, in mode `exact`.

**Cause.** The values had a smaller scale than their column. Arrow's checked cast multiplies in 128 bits and misses some overflows.

**Fix.** The result's type is chosen from the digits of the extremes before the cast.

**Cost.** One pass over such a column.

**Test.** `test_answer_agrees_with_postgres` in `tests/differential/test_known_cases.py`.

In the independent test of this fix, four more such results agreed with PostgreSQL on a real cluster, in mode `exact`.

The decoder of input uses the same cast, but keeps only results below 10^18, and refuses scales below -18. Of 68,021
decimals, many of them built to wrap to a small number, it stored none wrongly. Arrow detects a product whose magnitude
fell, so a miss needs an input and a result both below 10^18. Lattice reduction shows no such pair for any factor up to 10^36.
