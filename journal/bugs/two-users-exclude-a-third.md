# Two users could exclude all others from a gateway (partly fixed)

**Found by.** The review of the known issues; see [the earlier fix](one-user-takes-all-connections.md).

**Symptom.** Beside two users' 8,192 HTTP connections or 4,096 sessions, every other user but an admin was refused.

**Cause.** A user may take seven eighths, and only admins had connections beyond the limit.

**Fix.** The earlier fix rejected a reserve for each of 10,000 users. A shared one needs no such size: a user with fewer than 8 HTTP connections or 4 sessions
may exceed the limit, by an eighth for all together. Excluding a user now takes 130 accounts.

**Cost.** Up to an eighth more connections.

**Open.** Neither of these was changed.

- Wrong passwords from a user's own address delay that user's first sign-in. The gateway has only the name and the address until it has
  hashed the password, so no order of the queue can prefer the right one.
- Bodies that expand greatly share one thread. A thread for each user, as for other bodies, would let each user hold a decoded batch
  of up to 1.9 GiB that no limit counts, which trades a retryable refusal for a crash. A fix must first charge decoded bytes as they appear.
  `tests/store/test_decoding_queue.py` has the expected failure.

**Tests.** `test_two_users_who_fill_the_limit_do_not_exclude_others` in `tests/gateway/test_http_limits.py`.
