# Independent tests of the clients and of the gateway's guards

A tester who wrote none of the fixes of [known bugs](known-bugs.md) 5.1 to 5.6 and 5.10 to 5.14 read them, and tried new inputs of
each kind at 43fdf67. Each ran on a local cluster of separate processes, on a busy machine, once unless it showed a bug. Kafka was
librdkafka's mock. A *stall* is the longest response time of `/ready` meanwhile. The tester then wrote the linked fixes.

| ID | New input | Run on | Result |
|---|---|---|---|
| 5.1 | 51 statements of a user without grants, on both protocols: huge exponents and scales, 9,900 operators, 49,000 dots or comma joins, doubling CTEs, long intervals and arrays | Real cluster | No crash, and no stall over 0.5 s. One got `internal`, which led to a [wrong answer](bugs/numeric-overflow-in-subquery.md). |
| 5.2 | Parquet nested 50,000 deep; decimals of scale -18 and 76; a dictionary of nulls; binary of width 0; invalid zones; JSON with 8M digits or 100,000 levels | Real cluster | Stored or refused; no crash |
| 5.2 | Avro with 2^40 nulls, a length of 2^40, 200,000 levels, or a decimal of 900 KB | Real cluster | Three were bad records. **The decimal [stalled the consumer](bugs/avro-decimal-limits.md).** |
| 5.3 | Passwords in 12 malformed statements, in URLs, chunks, cookies and SCRAM messages; the token sent to the PostgreSQL port and to a node's port | Real cluster | **Five statements with `WITH` [reached the log](bugs/password-in-parser-warning.md).** Nothing else did. |
| 5.4 | Without credentials: 6,000 connections that request the console's largest file and do not read; 3M chunks of one byte; a chunk extension of 100 MB; SCRAM names of combining marks | Real cluster | The connections took 982 MiB, with a stall of 0.9 s, and a query beside them succeeded. The chunks stalled it for 0.0 and 1.2 s in two runs; the extension got 413. |
| 5.5 | Arrow fields that share a long name; a long Parquet group name; 120,000 Parquet columns | Real cluster | **[Over 3 GiB, or over 24 s](bugs/schema-amplification.md)** |
| 5.5 | CSV headers of 200 KB; a JSON object with 600,000 keys | Real cluster | At most 217 MiB and a stall of 1.0 s |
| 5.6 | One user's small gzip body of slow JSON, beside another's insert | Real cluster | **[The other user got 429](bugs/slow-body-excludes-users.md).** |
| 5.10 | 300,000 rows of 255 text columns, half of them unique, with four group columns; `OPTIMIZE` | Real cluster of one node | The node peaked at 2,525 MiB, and the count was exact. A query of 250 exact distinct counts outlasted the tester's 25 s; its peak was not recorded. |
| 5.11 | A user dropped and created again between the headers and the body of an insert, a `DROP TABLE` and a key lookup; a dropped user's pipeline | Real cluster | All refused. A body with an unknown column got its 400 instead of 401. |
| 5.11 | Sign-out beside a tab that had just started a query and one from `window.open` | Real cluster, Chromium | No tab kept the token or its SQL. |
| 5.12 | `GRANT` and `REVOKE` for 100 users that name 400 tables 45,000 times; `DROP TABLE` under those grants | Real cluster of one node | Each took under 2 s, and none of 223 concurrent queries failed. |
| 5.13 | `ILIKE` with 490 underscores, 250 patterns, and 12 nested case conversions, on 40,000 texts of 3.8 KB with a timeout of 1 s | Real cluster | 504 within 1.2 s. From 2 to 5 s later, the nodes and the gateway used at most 1.1 s of CPU. |
| 5.13 | Salts and errors for unknown, empty, overlong and respelled names; catalog queries beside one user's repeatedly cancelled ones | Real cluster | The same form as a real user's. The slowest catalog query took 2.0 s. |
| 5.14 | The health page while the coordinator is paused; drafts with special characters or of 25,000 characters; a damaged history in the browser's storage | Real cluster, Chromium | It showed "not ready" with the cause. The long draft, past the editor's limit of 20,000, survived a change of page but no reload. A history that is not JSON stops the console until the storage is cleared. |

## Plain use

| Test | Result |
|---|---|
| `DROP COLUMN` or `RENAME COLUMN` during an insert of 12M rows; a rename before a load's rerun | **[Partly stored](bugs/alter-during-insert.md)** |
| A Python client that was used before `multiprocessing` forked | **[Other workers' answers](bugs/forked-client.md)** |
| A body of 520 MiB through the Python client's transport | 413 over HTTP and HTTPS, after 24 s and 1 s. Two rows of a column of 570 MB, as a slice, a view or a dictionary, were stored. |
| JDBC 42.5 against PostgreSQL: 1,066 prepared statements, eight times each, in seven JVM zones | The same, except for the documented refusal of offsets, dates of 1900 in three zones, and a [zone's spelling](bugs/time-zone-spelling.md) |
| HTTPS and PostgreSQL with TLS: an insert of 6M rows while a gateway is killed, results of 600,000 rows, a body that ends early | Exact counts and sums, and no token in a log |
| Avro times, dates, floats and decimals at their limits | Unchanged, except for [an exponent in text](bugs/avro-decimal-limits.md). A negative enum or union index, which no writer produces, is read from the end of its list. |
