# 20 rows a second stopped the estimates of a table with 7M keys

**Found by** the independent test of limits.

**Symptom.** `COUNT(*)` was refused with "is being loaded" for 53 of 60 s. With 4M short keys, each tick delayed all tables by 3 s.

**Cause.** Each view hashed and copied all keys of all runs into a new file of united dictionaries, however small its delta. The run of a
delta also kept its plan's dictionary, of up to 330,000 values.

**Fix.** A category with over 262,144 values or 16 MiB in all runs is united incrementally (`gateway/runs/dictionary_parts.py`). Each run,
from the oldest, appends a part with the values that no earlier run has, and with their sorted hashes. A part depends only on its run and
the earlier ones, so views share it. A tick looks up its own values in each part, and a merge computes only the parts from its run on. The first
part is the run's own dictionary, without a copy. Queries read the parts in turn. A run also drops the values that only its plan has.

Smaller categories are still united for each view, in the newest run's order, so their queries are unchanged.

**Rejected.** Uniting at the first query would only move the cost to a query, in each process. One base for all large runs would be
computed again at each tick that has many keys. An append-only dictionary in each process would take 600 MB in each of 16.

**Result.** With the test's 7M keys on four shared cores, no query was refused, the slowest took 0.02 s, and 60 s had 120 watermarks, one for each insert.

**Cost.** 12 bytes for each key, for the hashes. When the oldest run changes, a view still waits for all parts: 2.6 s for 7M keys.
A filter on the key took 0.41 to 0.53 ms with six parts of 75,000 keys in all, against 0.33 ms with one, so parts of up to 2 MiB together are concatenated.
Grouping by those keys took 16 to 23 ms, against 17 to 25 ms in 0.5.0 (three alternating runs on a busy host).

**Tests.** `tests/gateway/test_incremental_loads.py`.
