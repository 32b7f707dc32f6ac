# A session outlived its password

**Found by** a reading of the caveats of 0.3.0 (X37).

**Symptom.** Whoever had signed in with a leaked password could read for as long as the connection stayed open.

**Cause.** As in PostgreSQL, a new password applied only to new connections.

**Fix.** The session's next statement is a fatal error. An ordinary error would leave a useless connection in a pool.

**Cost.** Programs must reconnect after `ALTER USER ... PASSWORD`, also if they sent it.

**Test.** `test_session_follows_its_role_and_ends_after_a_password_change` in `tests/gateway/test_user_sessions.py`.

**Independent test.** It found two faults in this fix, now fixed and tested in the same file. Setting the same password
drew a new salt, so a running upload got 401 (`test_setting_the_same_password_keeps_sessions`). An empty statement did not
check the user, so a pool's health check passed
(`test_empty_statement_of_a_pool_health_check_fails_after_a_password_change`).
