# asyncpg could not bind `date.max`

**Found by.** The independent test of clients.

**Symptom.** `valid_to < $1` was refused as out of range.

**Cause.** asyncpg sends the limits of Python's dates and timestamps as binary infinities.

**Fix.** Those stand for the limits again. So a stored 9999-12-31 equals the parameter, as the Python program means it;
PostgreSQL's infinity would exceed it. The text `infinity` is still refused.

**Test.** `test_asyncpg_binds_the_first_and_last_dates`.
