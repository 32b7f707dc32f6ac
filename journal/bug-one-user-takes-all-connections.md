# One user could take every PostgreSQL connection

**Found by.** The independent review of the gateway's fixes.

**Symptom.** A user without grants opened 4,096 sessions, and the administrator was refused.

**Cause.** The limit had no share per user.

**Fix.** A user gets at most seven eighths. Connections that have not authenticated, and HTTP connections, belong to no
user and can still fill their limits.

**Cost.** One user has at most 3,584 sessions on a gateway.

**Test.** `test_sessions_of_one_user_leave_room_for_another` in `tests/postgres/test_session.py`.
