# A subquery's NUMERIC beyond a double became infinite

**Found by** the independent test of clients.

**Symptom.** For a subquery's `s` of 1e600, `s = s * 2` was true, `s` was `null` in JSON, and `s * s` got `internal`.

**Cause.** A value with more digits than any decimal type is kept as a double, and the conversion overflowed silently.

**Fix.** The overflow is the error "value out of range for type numeric".

**Test.** A line of `tests/sql/fixtures/refusals.sql`.
