# One failed call for a copy refused a write beside cut links

**Found by** `test_cut_links_are_routed_around_and_named`, once, on a saturated host. Release 0.5.0 has the same code.

**Symptom.** A table's first batch got a retryable 503: "only 1 of 2 required nodes copied the coordinator's records".

**Cause.** A node was cut from the etcd member that it used, and failed after 3 s. It then changes members, but the gateway called each node only once,
although 7 s of its timeout remained. The log does not show why a second node failed.

**Fix.** A node that has failed is called once more, after all others.

**Cost.** A write that cannot get its copies can take twice as long to fail, within the same timeout of 10 s.

**Test.** `test_node_that_fails_once_is_called_again` in `tests/views/test_copy_retries.py`.
