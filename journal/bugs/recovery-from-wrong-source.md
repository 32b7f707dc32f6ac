# `recover-shard` replaced good copies with a dead or empty one

**Found by** the independent test of recovery.

**How it showed.** Naming a node that had lost its disk left 4,051 of 6,000 rows, even in a shard with a quorum. The
corrected command was refused.

**Cause.** The command checked only that the node was a voter, and the override forgot the other voters.

**Fix.** The command asks the voters for their copies, closed ones included, and refuses a working shard or a worse source.
Its write is conditional on the record that it examined. A stopped source stays allowed when no other copy answers, because
an only copy with a damaged file exits. So the record lists the displaced voters: a second override can name one of them,
and a source that turns out to be empty does not take over. [Damaged sources](damaged-only-copy-acknowledges.md) lose
only their damaged files.

Comparing log positions alone accepted a damaged source that was one empty tick ahead of an undamaged copy, and lost its file. For
such a source the command compares rows: its later entries must have more than its damaged file.

The independent test of the operator's tools then ran the command with a wrong secret. No node answered, so nothing was refused,
and 966 of 3,000 rows were lost. Voters that do not answer are probed through the coordinator, and a running one ends the command.

**Cost.** The command takes 3 s longer while a voter is stopped. One more field in epoch records. To restart a shard empty, all of its voters must run.

**Test.** `tests/replication/test_shard_recovery.py`.
