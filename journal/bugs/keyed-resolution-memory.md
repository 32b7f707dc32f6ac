# A small update of a keyed table exhausted a node, or stopped the table for good

**Found by** the independent tests of primary keys, of storage, and of the core.

**Symptom.** Three inputs, without any fault:

| Input | Effect |
|---|---|
| The same 500,000 keys, updated again and again | The 21st update took 13 s and 2.6 GB, and each further one more. |
| 2 MB that replace 112,000 rows of 20 kB | `ArrowCapacityError` at every attempt. The table never answered again, and `TRUNCATE` did not finish. |
| 300,000 keys that include one of ten texts of 4 kB | The same, and the shard lagged for all tables. |

**Cause.** Resolving a tick concatenated every earlier version of its keys before it dropped those with a copy, concatenated all losers with all
columns, and decoded the key's texts for each row. Its error also failed the shard's whole tick.

**Fix.** See [Bounded resolution](../primary-keys.md#bounded-resolution). Keys are compared by dictionary codes. An error that is not the shard's leaves only
its table unresolved. No format changed, so a directory on which 0.5.0 is stuck continues from its log.

The entries of a tick are now computed while earlier ones commit, and replicas order their rows differently. So an attempt ends when the primary changes.

**Result.** The 40th update of 500,000 keys was visible after 1.4 s, and the node's peak stayed at 1.1 GB.

**Cost.** CPU µs a row for resolving 28 ticks of 100,000 new and 4,500 repeated keys on one store, alternately, on a loaded host:

| Key | 0.5.0 | Now |
|---|---|---|
| Time and id | 0.46, 0.41, 0.43 | 0.49, 0.43, 0.45 |
| Random integer | 0.93, 0.90, 0.79 | 1.13, 0.85, 0.98 |

**Tests.** `tests/keys/test_bounded_resolution.py`.
