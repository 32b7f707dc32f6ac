# Two directories of one node got the same activation

**Found by** the independent test of the fixes for [old directories](old-directory-votes.md) and
[`NOSPACE`](no-answers-under-nospace.md).

**Symptom.** A node restarted while etcd had no space, and then started without its disk. That directory acknowledged 200 of 400 rows. The
first disk returned and counted as intact. With a second node's disk empty, `exact` gave a `complete` count of 200.

**Cause.** A current directory stored the coordinator's next revision as its activation before it registered. If that registration never
committed, the next process of the node could choose the same number.

**Fix.** A directory is activated after its process has registered, with that registration. A process that inherits one keeps the earlier
activation. Once etcd has space, it rewrites its record and takes the revision of that write, which outdates the copies from before its start.
Whether the directory is current is checked again after the registration, when no earlier process can activate another.

**Cost.** One more coordinator write at each start of a node.

**Test.** `test_directory_that_did_not_register_is_old_once_the_next_one_is_activated` and the test after it in
`tests/replication/test_replaced_node.py`. On a cluster, the same case now detects the old disk, and the shards wait for the newer one.
