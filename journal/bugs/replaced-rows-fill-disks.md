# Copies of replaced rows filled the disks past every reserve

**Found by** the independent test of storage.

**Symptom.** A batch of 1 MB set the texts of a table that took 60% of the disks to NULL. All tables stopped, and `DROP TABLE` did not help.

**Cause.** Neither the primary nor the followers counted `AppendReplacedRows` as rows.

**Fix.**

- A keyed row reserves twice its size until its tick is resolved, so inserts are refused before their copies lack space, and a full cluster still answers.
- Further copies need the space that rows need. Below 8% they get a sixteenth of it. The table is then `behind`, and the status has `disk_almost_full`.
  Entries shrink with the free space, and a follower refuses them at its own reserve.
- A fold needs all copies, so `TRUNCATE` could not end that wait. After 5 s the controller now purges the truncated rows before the deletion takes effect,
  unless an earlier backup runs. The shards then find no rows to copy. The replaced table stays uncounted until the truncation is served, so no estimate
  subtracts too little.
- A tick does not wait for the lookups of an earlier one. After `DROP TABLE`, the controller no longer listed the table as late, and each tick took 10 s.

**Failed attempt.** With only the reserve of rows, the script still stopped the cluster. The copies ran at the speed of two replicas, the third needed log
entries that are dropped below 5%, and its snapshot did not fit. It still counted as a replica with space, so the primary went on writing to a follower
that was full, until that one took no tick either. `Primary.require_space` now omits a follower that needs a snapshot, for inserts too.

**Regressions**, found by the independent test of this fix, on disks of 500 MiB with 5% to 8% free.

- The reservation counted against every reserve, so it blocked the only entries that release it. A primary never wrote 5 kB of copies. Followers refused theirs, and then every
  entry, so all tables were partial even after `DROP TABLE`. Now only the admission of rows counts it (`DiskSpace.has_row_space`).
- It was only in memory, so after a restart an update of unchanged size waited for space. A store now derives it from the unresolved ticks of its checkpoint or snapshot.

**Open.** While copies wait for space, a `DELETE` on their table times out, because it counts its rows with a scan that needs them. An expected failure shows it.

**Cost.** Near the reserve, a keyed table refuses rows earlier, by twice the bytes of its unresolved ticks. A node that 0.5.0 has filled to under 1% still
needs more space before it opens its replicas.

**Tests.** `tests/keys/test_bounded_resolution.py` and `tests/replication/test_space_quorum.py`.
