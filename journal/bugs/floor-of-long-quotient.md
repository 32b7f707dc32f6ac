# `floor` of a long NUMERIC quotient was off by one as a group key

**Found by** the differential test, on seeds 7025 and 7066.

**How it showed.** `GROUP BY floor(n / 5)` gave -84787297641230497 for PostgreSQL's -84787297641230496.

**Cause.** SQL rounds a quotient to 16 or more digits before `floor`. The bucket key divided integers exactly.

**Fix.** Values near enough to a bucket's end for that rounding to matter get their label from the SQL expression.

**Cost.** A decimal division for each such value, which needs dividends of over 15 digits.

**Test.** `test_answer_agrees_with_postgres` in `tests/differential/test_known_cases.py`.

Seed 7011 also differs, in a `stddev` of values near 1.8 × 10¹⁵. Exact arithmetic gives Draftmark's 55.0055, not PostgreSQL's 54.9455.

The independent test of this fix compared 210 keys with `floor`, `ceil` or `round` with PostgreSQL on a real cluster. No value
differed. Some keys whose bucket arithmetic exceeds 64 bits are refused.
