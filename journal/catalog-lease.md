# DDL visibility: a lease on the catalog

**Problem.** After `DROP TABLE t; CREATE TABLE t`, a gateway whose watch lags would acknowledge rows into the dropped
table. That loses data, so a watch is not enough.

Options, compared by reasoning:

- **A linearizable read per request.** It needs the coordinator's leader, so each election stalls all queries.
- **DDL waits for every gateway to confirm.** A paused gateway blocks DDL, and skipping it needs a lease anyway.
- **Chosen: a one-second lease,** renewed five times a second by a majority read of one version key. DDL returns one
  lease after a majority shows it. Queries pay nothing. `CREATE TABLE` does not wait, because a gateway renews before it
  reports an unknown table. It assumes that clock rates roughly agree, not clock values.

The cost: `DROP`, `ALTER` and user statements take a second, and without a coordinator quorum inserts are refused,
retryably, after a second.

Users are in the same catalog, so a revocation is also complete when it returns. The first draft stored a SHA-256 of
each token for lookup. That is weak once users choose passwords, so an HTTP token is `NAME:PASSWORD`, checked against
the SCRAM verifier and then remembered in memory.

That was not yet true of authentication, which read the copy without checking the lease. A fault run showed a resumed
gateway answering 401 to a user created during its pause, and it would as well have accepted a replaced password. It now
renews an expired lease first. Without a quorum, known users still pass, so that they can read the status.
