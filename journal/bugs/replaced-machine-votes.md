# A replaced machine voted beside its replacement

**Found by** the independent test of membership changes.

**How it showed.** A node was started on an empty directory while the old machine still ran under the same address. One
peer committed with the new process, and another was elected with the old one. 19 of 19 acknowledged rows vanished. The two
processes also took the controller's role from each other.

**Cause.** Votes were counted by node name, and the only guard compared addresses.

**Fix.** Each process writes a registration, ordered by the coordinator's rebuild count and revision, before it opens its
replicas. Replication messages carry the sender's and the recipient's registration. A node drops those of an earlier
sender, and exits on seeing a later registration of itself. Status surveys carry it too, so a process that is cut off from
the coordinator also exits. Claims of an epoch or of the controller's role are conditional on the node's record.
`node/registration.py` has the argument, which uses no clock.

A supervisor restarts the old process, which would then displace the new one. So a directory stores its last registration.
If that is outdated, the node sets a flag in its record, and refuses to start if a running process clears it within 3 s.
Refusing such a directory for good would lock out a disk after one start without its mount.

**Cost.** Each node start is a coordinator write, so its replicas [wait](no-answers-under-nospace.md) while etcd refuses writes. A start on an old copy of a disk
takes 3 s longer. Node records have two more fields, and each message has five more values.

A replacement that is paused for 3 s cannot be told from a stopped one, so the restarted old machine displaces it. Its directory
is then [known to be old](old-directory-votes.md).

**Test.** `tests/replication/test_replaced_node.py`.
