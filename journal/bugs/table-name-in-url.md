# Some table names took no inserts

**Found by.** The independent test of clients.

**Symptom.** Inserts into `sales_{2027}`, `.` and `..` got 404.

**Cause.** aiohttp's default pattern excludes braces, and httpx removes dot segments.

**Fix.** The routes match any segment, and the client percent-encodes dots.

**Test.** `test_every_table_name_takes_inserts`.
