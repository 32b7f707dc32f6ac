# 400 small tables saturated the gateways

**Found by** the independent test of limits.

**Symptom.** With 500 rows for each table every 20 s, most estimates were refused with "is being loaded" after two minutes.

**Cause.** Every 0.2 s, each process listed the directory of every table that had several runs, to find that nothing had changed. Each
load also wrote a file of united dictionaries, under a lock. And a disk access counted as timed out if only the event loop was late, after which
every process built its own runs.

**Fix.** An unchanged table is planned from memory at geometric intervals, and listed only once a merge is due. Each process unites small
dictionaries itself. A disk access that has finished does not time out. The cleanup skips the files that its process has mapped.

**Tests.** `test_unchanged_table_is_not_listed_until_a_merge_is_due` in `tests/gateway/test_incremental_loads.py`.
