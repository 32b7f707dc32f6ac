# A gateway that missed the upgrade corrupted a schema

**Found by** the independent test of backups and upgrades.

**Symptom.** With etcd, a 0.2.0 gateway kept running beside 0.3.0. Its `ADD COLUMN` brought a dropped column back, and made
`exact` count 632 of 2,000 rows.

**Cause.** Only RPC had a version check, and DDL needs none. The old gateway decoded the record, dropped the fields that it
did not know and wrote it back.

**Fix.** Released processes cannot be changed, so the first new node commits one transaction that fails the checks they
already have. Format version 2 in the settings keeps them from starting. A new incarnation fails every write of a running
0.3.0 process. An undecodable record among the users, with a new catalog version, ends the lease of a running 0.2.0 or 0.3.0
gateway. The transaction also ends the term of the controller, and views have format 2, which old processes refuse. New
gateways wait for the upgrade, and new commands refuse to run before it.

**Failed attempt.** At first the stored view kept format 1 until the next publication. A running 0.2.0 node, which has no fence,
could win the election again and stop the watermark. The transaction also rewrites the view.

**Rejected.** A new etcd namespace isolates old processes completely, but needs a migration in many transactions that any of
500 nodes may start.

**Cost.** Coordinator records and views have format version 2, so a cluster cannot go back to 0.3.0.

**Test.** `tests/coordinator/test_format_upgrade.py`.
