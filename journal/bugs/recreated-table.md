# An insert into a re-created table landed in the dropped one

**Found by** the independent test of recorded histories (known bug 1.3).

**Symptom.** One session dropped or renamed `t`, and another created `t` while the first statement was still waiting. An
insert through a third gateway was acknowledged and went to the old table, and `TRUNCATE t` emptied the renamed one.

**Cause.** `CREATE TABLE` skipped the wait for the other gateways' leases, because a gateway renews its lease before it
reports an unknown table. But to a gateway with a lease from before the `DROP`, the name was not unknown.

**Fix.** The value of the catalog's version key starts with the id of the last change that invalidated copies. Every
catalog statement waits until that id has been on a majority for one lease. `CREATE TABLE` keeps the id, so it waits only
for a recent change of another kind. A refusal waits too: "already exists" invites an insert just as a success does.
`DELETE` and `TRUNCATE` renew the lease before they resolve their table's name.

Waiting after every `CREATE TABLE` would be simpler, but creating 1,000 tables would take 17 minutes.

**Cost.** One more majority read for each catalog statement, `DELETE` and `TRUNCATE`. A `CREATE TABLE` or a refusal within
a second of another change waits for the rest of that second.

**Test.** `test_create_waits_for_the_unfinished_statement_that_freed_its_name` in `tests/gateway/test_catalog.py`.
