# One node on another node's directory stopped the whole cluster

**Found by** the independent test of the operator's tools.

**How it showed.** After two disks were swapped, or a host was renamed, every process exited and called a healthy coordinator
outdated.

**Cause.** The node compared the directory's copy with the coordinator's record of its own copy, before it checked whose directory
it had. It then wrote the refusal key.

**Fix.** The identity is checked right after the lock is taken, so such a directory is not offered to a rebuild either. A copy that
does not list the node is no evidence, which covers a renamed directory without its identity file.

**Cost.** None.

**Test.** `test_node_on_the_directory_of_another_does_not_refuse_the_coordinator` in `tests/views/test_lost_coordinator_data.py`.
