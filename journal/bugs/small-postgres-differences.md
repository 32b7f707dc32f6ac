# Small differences from PostgreSQL in exact mode

**Found by.** The independent test of SQL, and seed 20 of the differential test.

**Symptom.** (1) `to_date('202411', 'YYYYMMDD')` was January 1, and a format without a year gave 1900. (2) `+ INTERVAL
'1 month 1 day'` across a skipped hour was an hour early. (3) A filter on `date_trunc('day', ...)` was wrong where the
clock went back across midnight. (4) `ORDER BY +n` sorted by an alias. (5) A CTE named `"Events"` replaced the table
`events`. (6) Seed 20 had a `stddev` of 0.707 for PostgreSQL's 1.414.

**Cause.** (1) `strptime` backtracks and has its own defaults. (2) The zone was applied once, not after each step. (3)
The inversion assumed that labels never decrease. (4) The parser dropped a unary plus. (5) Routing lowercased quoted
names. (6) is PostgreSQL's rounding: its own two inputs are 8256599316845908 and 8256599316845907, whose standard
deviation is 0.707.

**Fix.** (1) The fields are split without backtracking. A text without a year is refused, since 1 BC is out of range.
(2) Months and days are two steps. (3) Every crossing of the bound becomes an edge. (4) A unary plus is an operator. (5)
Routing folds only unquoted names. (6) Nothing changes, so `DIFFERENTIAL_SEEDS=20:21` still reports that one difference.

**Cost.** A date format without a year, or of over 256 characters, is refused.

**Test.** `test_answer_agrees_with_postgres`, `test_literal_is_refused_rather_than_read_in_part` and
`test_day_filter_where_the_clock_goes_back_at_midnight` in `tests/differential/test_known_cases.py`.

`E'\v'` was a vertical tab, as sqlglot reads it. It is now the letter, as in PostgreSQL 15, which the server states as its
version. `test_answer_agrees_with_postgres` has the case.

In the independent test of that fix, eight escape strings agreed with PostgreSQL on a real cluster.
