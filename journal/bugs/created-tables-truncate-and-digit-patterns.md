# `CREATE TABLE AS` truncated later divisions, and `substring` read a pattern as a position

**Found by** the independent test of public bug reports.

**Divisions.** `extract(minute from ts) / 60` was 0 once a table stored the field. The column's type came from the result's
Arrow type, and a `numeric` without a fraction is returned as `int64`. It is now `NUMERIC(18, 0)`.

Keeping `BIGINT` for `SUM(bigint)`, as the manual said, was rejected: `total / call_count` was the likeliest wrong answer.
**Cost:** clients read such a column as decimals, as from PostgreSQL, and a sum of 19 digits needs a cast to `BIGINT`. Views keep
their listed types, which `CREATE OR REPLACE VIEW` compares.

**Patterns.** `substring(line FROM '404')` started at character 404. Only an argument of type `TEXT` was refused, and a
literal has no type yet. It is now refused unless another argument is a number, which is when PostgreSQL takes it for a pattern.

**Tests.** `tests/gateway/test_postgres_semantics.py`.
