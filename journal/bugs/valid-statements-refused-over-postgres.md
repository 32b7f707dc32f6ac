# Valid statements were refused

**Found by** the independent tests of the clients, of access, of serving and of a user's work, by the review, and by the test of the fixes to SQL.

| Symptom | Cause | Fix |
|---|---|---|
| asyncpg could not insert into `NUMERIC(3, 3)` | Describe planned with the samples 1 and 2 | It also tries 0 |
| In `INSERT ... SELECT $1`, the parameter was text | The cast to the column came after the output had its type | An output that is a parameter is cast first |
| A float beside a `NUMERIC` column gave "cached plan must not change result type" | Its 50 digits make the result a double | A double is sent as the described `numeric` |
| A `TIMESTAMP` with the session's offset in the first of two repeated hours | The check converted the wall clock, which gives the later instant | It converts the instant too |
| `DELIMITER E'\t'`, `HEADER 'true'` | Only plain strings and words were matched | The tokenizer expands escape strings |
| CopyData after a refused `COPY FROM` ended the session | A protocol violation | Discarded, as in PostgreSQL |
| The Python client raised `ArrowInvalid` for `COPY` | It read the lines as Arrow | A `DraftmarkError` before the request |
| `to_sql` of a `float32` column | Only `FLOAT(53)` was known | `FLOAT(1)` to `FLOAT(53)` |
| 1,000 long views exhausted the catalog engine's memory | Their texts were in a variable, which the engine copies | A function looks them up, and they are sent only with queries that may call it |
| One date 9999-12-31 got daily counts refused | The models had used up the timeout, which was extended only after `needs_exact` | Also after `limit_exceeded` |

**Open,** each with an expected failure:

- `to_sql` with its index sends `CREATE INDEX`, a statement that does not exist here.
- Mode `model` still lists every month up to the placeholder, because only the time column's bins exclude stray values.
- The query log keeps fewer than 1,000 queries of each user once all users' entries pass 8 MiB. For 1,800 users it would take up to 2 GB on three nodes, so it needs a disk.

**Tests.** `tests/postgres/test_valid_statements.py` and `tests/gateway/test_placeholder_dates.py`.
