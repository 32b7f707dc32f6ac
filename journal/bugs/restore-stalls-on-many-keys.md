# A restore of many placement keys stalled for minutes

**Found by** the independent test of backups.

**Symptom.** 300,000 rows with 100,000 keys took 130 s.

**Cause.** A file holds one shard's keys, so `balance_map` spreads thousands of slots, and it searched all of a shard's
slots for each.

**Fix.** Each shard has a heap of its slots, in the same order of preference. Gateways use the same function. The restore
took 6 s.

**Cost.** None.

**Test.** The test of linear work in `tests/store/test_routing.py`.
