# One slow body got other users' inserts refused

**Found by** the independent test of clients.

**Symptom.** While 68 KB of gzip with 2M JSON rows was decoded, another user's CSV of one row got 429 after 8 s, twice in a row.

**Cause.** One thread decoded all small bodies that need Python code, in order of arrival.

**Fix.** The decoding threads are behind a `FairQueue`, so a user who holds none gets an extra one. The same row then took 0.1 s.

**Cost.** Up to six more users decode at once in each of the two pools.

**Still open.** Bodies that expand to over 32 MiB and five times their size share one thread, since two at once could exceed a
gateway's memory. A slow one still gets other users' bodies of that kind refused, retryably.

**Tests.** `tests/store/test_decoding_queue.py`, whose last test is expected to fail.
