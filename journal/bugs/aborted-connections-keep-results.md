# Aborted HTTP connections kept their results

**Found by** CI: `test_unread_results_stay_within_the_limit[http]` reached the gateway's limit of 3 GB in one of three runs.

**Cause.** The new HTTP server cancels a request's task when its connection is lost. The cancelled task kept its traceback, which referenced the
result and the connection, which referenced the task. So each evicted result stayed until a full garbage collection.

**Fix.** The task returns on cancellation. The gateway's peak in that test fell from 2,504 and 2,577 MiB to 1,104 and 1,208.

**The PostgreSQL protocol** has no such leak. Its case of the test peaked at 1,210 MiB alone, and at 2,655 MiB only when it ran after the unfixed one.
