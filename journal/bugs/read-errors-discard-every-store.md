# Brief read errors made all three replicas discard undamaged stores

**Found by** the independent test of storage.

**How it showed.** Reads returned EIO for 0.8 s on a shared disk. One query's failover visited every replica, each moved
its store to `corrupt/`, and the shard had no rows.

**Cause.** One failed read counted as corruption, and a replica discarded its store whenever the shard had other voters
on paper.

**Fix.** The replica pauses, reads the file again, and resumes if it is intact. It discards the store only after 4 s,
and only if the primary or all other voters report a good copy. It reports its own damage before it asks, so two
replicas cannot rely on each other. At startup, a damaged replica stays closed until the same condition holds.

**Cost.** A rebuild starts 4 to 6 s later. While all replicas are damaged, the shard takes no writes.

**Test.** `test_read_errors_on_every_replica_discard_no_store` in `tests/replication/test_replica_host.py`.
