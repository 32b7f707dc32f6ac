# A long view or COPY stalled a gateway, and exports passed their quota

**Found by** the independent test of access.

| Symptom | Cause | Fix |
|---|---|---|
| A short query of a long view froze the gateway for up to 15 s, and `CREATE VIEW` for 2 s. | The thread was chosen by the query's own length. Catalog changes were planned on the event loop. | The inlined texts count. `CREATE VIEW` and `DROP COLUMN` are planned in the thread. |
| An HTTP `COPY` of 2,000,000 characters stalled it for up to 5 s. | It was split on the event loop, before the limit on length. | The limit comes first, and a long one goes to the thread. |
| Exports used three times `max_scan_cores`. | Each step was charged as a failed one, at most 1 s. | It is charged the time for which the gateway waited for the node. |

**Tests.** `tests/gateway/test_long_statements.py`. The quota has only the independent test's script, since its trigger is a duration.
