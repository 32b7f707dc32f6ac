# A union with a tiny quotient, and a key from an estimate, failed

**Found by.** The independent test of clients.

**Symptom.** `internal` for a `UNION ALL` with a quotient near 1e-37, and for `GROUP BY (SELECT SUM(x) ...) > 2` in the
default mode.

**Cause.** The union cast to a 128-bit decimal with a scale above 38, which Arrow cannot format. The key was planned as
a join on a column, although it has none.

**Fix.** Such scales use 256 bits. The key is a constant if the estimates decide it, and otherwise needs a scan.

**Cost.** None.

**Test.** `test_answer_agrees_with_postgres` in `tests/differential/test_known_cases.py`;
`test_key_that_an_estimated_scalar_subquery_decides_is_constant` in `tests/model/test_certain_claims.py`.
