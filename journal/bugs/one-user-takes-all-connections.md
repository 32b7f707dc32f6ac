# One client could take every connection, or fill the queue of password checks

**Found by.** The independent review of the gateway's fixes.

**Symptom.** The administrator was refused after a user without grants opened 4,096 sessions or 8,192 HTTP connections, or
after anybody opened as many idle sockets. Wrong passwords under four user names got every other first sign-in a 429.

**Cause.** The limits were first come, first served. TLS handshakes on the HTTP port were not counted at all.

**Fix.** On both ports, a connection is charged to its first user, who gets at most seven eighths. The others share what
is left, and 256 more. A new connection cannot be refused, since it may be the administrator's: it replaces the oldest
unauthenticated one of the address that has the most. A shorter timeout would not do, as a client can reconnect. Every
`FairQueue` that is full now displaces the newest work of its longest share.

On a real gateway, the administrator was refused beside 9,000 idle HTTP connections, 9,000 of one user, or 4,600 idle
PostgreSQL connections, and now is served. So is a sign-in behind 1,500 wrong passwords of five other users.

Two users together could still exclude the admin, and wrong passwords could fill the queue of the user that they named. An admin
now gets 32 HTTP connections and 16 sessions beyond a full limit, and each address's first pending check of a user has a queue of
its own. A real gateway served the admin on both ports beside two users' connections, and a sign-in behind 1,500 wrong passwords
of the same user from another address.

**Cost.** One user has at most 3,584 sessions and 7,168 HTTP connections on a gateway. A full PostgreSQL port refuses only after the
password check. Two users can still exclude a third: reserving a connection for each of 10,000 users would exceed the limit itself.
Wrong passwords from the user's own address, as behind a proxy, cannot be told from the right one before they are checked.

**Tests.** Those on unauthenticated connections, handshakes, one user's connections and the admin in
`tests/gateway/test_http_limits.py` and `tests/postgres/test_session.py`, and
those on wrong passwords in `tests/gateway/test_catalog.py`.

**Independent test.** One user at one address held 1,800 connections on each port without a refusal.

Beside two users who filled both ports, the admin got 32 HTTP connections and 16 sessions, and no more.
