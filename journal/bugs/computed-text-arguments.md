# `substring`, `split_part` and `replace` ignored a computed last argument

**Found by** the independent test of access.

**Symptom.** The generated column `substring(email, strpos(email, '@') + 1)` held whole addresses. So did a joined group
key, and an output of a group that may be empty.

**Cause.** The evaluator's mask `is_active` means "raise errors here", but was read as "the result is needed here". The
last argument of every other row became 1. Generated columns and joined keys have no active row.

**Fix.** Only the rows in which the function would fail are changed, and they become NULL, as for a division by zero. That
now also covers constant arguments. Kernels that fail as a whole, such as `to_char` beyond the year 9999, find the row by
bisection. Before, one such row that was inserted during `ADD COLUMN` failed every read of the column.

By probing, a generated `NUMERIC` of over 38 digits did the same, -2^63 passed for a `NUMERIC(18, 0)`, and a generated date beyond the year 9999 was
accepted although no result can hold it. Each is now refused in an insert, and NULL in a stored row.

**Stored data.** No row stores a generated value, so scans are right at once. Models that 0.5.0 trained keep the wrong
values until `OPTIMIZE TABLE`.

**Cost.** None for rows that are all active.

**Tests.** The first three of `tests/sql/test_joined_values.py`.
