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
