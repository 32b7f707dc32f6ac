# A paused fork server made all gateways of its host refuse estimates

**Found by** the independent test of the life of a table's models.

**Symptom.** With the fork server of one gateway paused, the other gateway answered "is being loaded".

**Cause.** The first gateway waited 62 s for workers that never started, and kept renewing the lock of the run meanwhile. It could not
tell a slow worker from a missing one.

**Fix.** A new worker sends its process id. If that takes over 1 s, threads build the runs until it arrives. With the id, a worker that
times out is also killed; before, it kept its memory and its core.

**Cost.** Builds in threads hold the GIL, so queries are slower while the fork server is paused.

**Test.** `test_threads_build_while_the_fork_server_is_silent` in `tests/gateway/test_load_failures.py`.
