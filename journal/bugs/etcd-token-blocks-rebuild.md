# With etcd authentication, no process noticed the empty etcd

**Found by** the independent test of operator tools.

**Symptom.** Every request timed out, and `rebuild-coordinator` found no node.

**Cause.** A token was replaced only after an authentication error. The empty etcd does not answer a request with an old
token, probably because it waits for the log index in it.

**Fix.** After a timeout, a new token is requested in the background, at most every 15 s. The old one stays until that
succeeds, so reads continue while etcd has no leader.

**Cost.** One password check per process and 15 s while requests time out.

**Test.** `test_client_with_a_token_reaches_an_etcd_that_has_lost_its_data` in
`tests/coordinator/test_etcd_authentication.py`.
