# Grants and the query log

**Problem.** Any reader saw every table, and nothing recorded who ran what.

**Grants** are (table id, privilege) pairs in the user's record. By name, a rename would have to rewrite up to 10,000 user
records in one transaction, and a re-created table would inherit them. One function resolves a statement's table names and
checks them, before planning and before the result cache. The status and metrics name tables in many fields and messages,
so `restricted` is refused them instead of getting a filtered copy. `REVOKE` from another role is an error, since it would
silently do nothing.

**The log.** Options, of which only the last was built:

| Option | Fault |
|---|---|
| A ring in each gateway | Behind a load balancer, `SHOW QUERIES` shows a random fraction. Gateways are not registered, so none can ask the others. |
| The coordinator | Thousands of entries a second would be synced to etcd's disks. |
| An ordinary table | Every query would cause replication and training. |
| Memory of the first shard's nodes | Lost in a full restart. Placement already keeps these three nodes alive and in different zones. |

Recording takes 0.9 µs per query (`timeit`, 200 characters), plus three one-way messages per gateway every 0.5 s. A single
ring of 10,000 entries would hold 2 s of one busy dashboard and nothing else, so the bound is per user.

## Details of version 0.5.0

### Users and access

A table keeps its creator through a rename, a backup and a restore. After `DROP USER`, only an admin can alter that user's tables.
Every writer can alter the tables that versions up to 0.4.0 created, but only an admin can drop them.

All but `CREATE TABLE` and `CREATE VIEW` take
one second, the length of the gateways' catalog lease.

| Change | Effect on the user's open PostgreSQL sessions |
|---|---|
| `DROP USER` | Every statement is refused, also if the name is created again. |
| A new role, `GRANT`, `REVOKE`, `DROP ROLE` | It applies from the next statement, prepared ones included. |
| A new password | The next statement is refused, and ends the session. The old bearer token is refused. Setting the same password has no effect. |

### Grants

`SHOW USERS` returns `user_name`, `role` and `grants`: for an `admin`, what each user was given directly; for any other user, all
of its own rights.

### Roles

`SHOW ROLES` returns `role_name`, `role`, `grants`, `settings` and `members`. Other users than an `admin` see only their own roles,
without the members.

It shares the names of users, and their limit of 10,000. A member has the
grants of all its roles, and the highest of their built-in roles and its own. A role can be a member of other roles. A user or
role is a direct member of at most 256. `DROP ROLE` ends the memberships, and a new role of that name has none. Backups include roles,
and count them as users. If a restore finds another role under the same name, the restored users do not become its members.

### Query log

| Column | Contents |
|---|---|
| `started_at`, `user_name`, `gateway_id`, `mode` | `gateway_id` is the process that ran the query. |
| `duration_ms` | Until the answer was computed, before it was encoded and sent |
| `rows_scanned`, `max_error_met` | As in the answer; NULL after an error |
| `error` | The error code, `canceled`, or NULL |
| `sql` | The first 1,000 characters |

Past 8 MiB, users are cut back to equal shares. It omits queries of the
PostgreSQL catalog, and statements that do not parse, which might hold a password. The nodes of the first shard keep it in
memory, so it survives a failed node, but not a restart of the cluster. It is not an audit trail.
