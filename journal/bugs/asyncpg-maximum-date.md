# asyncpg could not bind `date.max`

**Found by.** The independent test of clients.

**Symptom.** `valid_to < $1` was refused as out of range.

**Cause.** asyncpg sends the limits of Python's dates and timestamps as binary infinities, which Draftmark does not have.

**Failed attempt.** Reading them as the limits of the years 1 to 9999 gave wrong results, as the independent test of that
fix showed. With a stored 9999-12-31, `DELETE ... WHERE x >= $1` removed the row and `x < $1` omitted it; PostgreSQL 15
does neither. The server cannot tell `date.max` from a real infinity, so the attempt was reverted.

**Fix.** The parameter is refused, as in 0.3.0. The error names the cause and the remedy, `$1::text::date`.

**Test.** `test_infinity_matches_no_first_or_last_date`.
