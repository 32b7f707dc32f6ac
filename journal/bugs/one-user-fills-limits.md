# One user filled a shared limit and excluded all others

**Found by** the independent test of access (known bug 5.6).

**Symptom.** Two stalled uploads, 64 stalled PostgreSQL messages or 4,096 waiting queries of one user gave every other
user 429, the admin's `DROP USER` included.

**Cause.** `CapacityLimit` and the upload queue did not know their holders' users.

**Fix.** A user gets seven eighths of each `CapacityLimit`. Six stalled uploads would still have filled the upload
queue, so a user with no upload in flight does not wait in it.

A PostgreSQL message that does not fit is skipped and gets an error. At first it still ended its session, which the lower
limit made more likely.

**Cost.** A cluster with one user has an eighth less of these limits.

**Test.** `test_stalled_uploads_of_one_user_do_not_exclude_another` in `tests/gateway/test_http_limits.py`, and
`test_large_messages_of_one_user_leave_room_for_another` in `tests/postgres/test_session.py`.
