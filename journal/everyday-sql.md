# Everyday SQL: views, INSERT, streamed rows and text keys

An adoption test of 0.4.0 had 9 of 40 analyst queries refused, could not read a 40-row table without `LIMIT`, and could
run neither dbt nor `to_sql`. This entry has the designs that closed those gaps. The alternatives below were rejected by
reasoning, not built, so they have no figures.

## Figures

Three nodes, a gateway and the client shared three cores of a busy host. The large table has 3,210,336 rows of 13
columns. Each cell lists every run.

| Operation | Small input | Large input |
|---|---|---|
| A grouped sum of a table, then through a view (`auto`) | | 13, 12, 12 ms; 14, 13, 14 ms |
| `GROUP BY to_char(ts, 'YYYY-MM')`: `model`, `exact` | | 19, 12, 17 ms; 62, 57, 63 ms |
| `GROUP BY substring(lane, 1, 3)`, 1,500 lanes | | 46, 44, 45 ms; 121, 121, 97 ms |
| `GROUP BY to_char(ts, 'Dy')` | | 31, 26, 23 ms; 171, 201, 163 ms |
| `GROUP BY concat(carrier, '/', service)` | | 19, 14, 14 ms; 50, 55, 51 ms |
| 25 filled hours of one lane | | 28, 22, 22 ms; 29, 32, 30 ms |
| `generate_series` | | 1,000,000 rows: 400, 426, 403 ms |
| `SELECT *` over HTTP | 40 rows: 27, 23, 25 ms (with `LIMIT`: 21, 15, 15) | Arrow 3.5, 3.5 s; JSON 10.0 s; gateway memory +23 MiB |
| The same with `ORDER BY` | | 7.9 s, +146 MiB. 9.6 million rows: 30.7 s, +238 MiB |
| The same with a node killed, or paused, after 0.15 s | | 3.8 s; 8.0 s. The count and the sum of ids were right. |
| `COPY ... CSV` in psql | | 14.0, 14.3 s |
| `INSERT ... VALUES` | 1 row: 150 to 200 ms, until it is visible | 10,000 rows: 2.2, 2.3, 2.2 s |
| `executemany` of single rows | | 1,000 rows: 3.9, 5.7 s |
| `INSERT ... SELECT` | | 711,324 rows: 6.2 s |
| `CREATE TABLE AS` | 40 rows: 266, 259, 255 ms | 5.4 to 7.9 s. 9.6 million rows: 24.6 s |

Parsing, planning and finishing a top-100 query, alternately before and after, as the best of 400 batches:

| | Before | After | Python calls |
|---|---|---|---|
| From a template | 364, 260, 260 µs | 263, 261, 339 µs | 617, then 623 |
| Uncached | 867, 645, 671 µs | 690, 766, 929 µs | 1,227, then 1,242 |

The host's noise exceeds the difference, so the call counts are the better measure.

## Streamed rows

The order of rows differs between replicas, so a failed read cannot resume at a row number.

| Option | Outcome |
|---|---|
| The existing previews over small tick ranges | One bulk load puts any number of rows into one tick, so memory has no bound. |
| Stateless pages by a hash of the row | Each page decodes the whole range again, and equal rows share a page. |
| A cursor on a node, passed through to the client | A failed node fails the export, and a slow client pins the node's files. |
| **A cursor whose piece the gateway spools whole** | Chosen. A failed piece is read again elsewhere, and the disk holds only 8 pieces. |

The query first runs with `LIMIT 0`, which chooses the watermark and checks the request exactly as for any other query.
`ORDER BY` is an external merge sort with the previews' comparison. DuckDB could sort, but would add 160 MB and its own
ordering rules to the gateway.

`COPY` first took 46 s, with a Python call for each distinct timestamp, decimal and float. Arrow's casts and the DataRow
kernel made that 18 s, and searching only text columns for escapes 14 s.

`CREATE TABLE AS` raises the gateway's resident memory by 500 to 800 MiB, which looked like a leak. In the 3.2-million-row
run, Arrow's live bytes stayed under 110 MiB, and a second run added nothing, so the rest is probably retained by allocators.

## INSERT

Shards have no transaction across batches, so an `INSERT` is validated whole and is one batch. That is why it has a size
limit. `CREATE TABLE AS` has none, because a rename publishes it.

PostgreSQL clients have no idempotency key, and two equal statements must both store their rows.

| Option | Outcome |
|---|---|
| A key from the statement's text | Loses the rows of a deliberate repetition. |
| Record the key when an attempt fails | Chosen first, for its single read. It stored rows twice after a gateway died or a client disconnected. |
| Clients send a random `idempotency_key` | A second run of `draftmark sql` has another key, so it no longer resumes the first. |
| **Record the key before each attempt, with a lease** | Chosen. Two coordinator writes for each statement, beside a wait of about 2 s for its rows. |

A concurrent equal statement looks like a retry until the first one ends, so it waits for that. A paused gateway may
wake after its record was taken over. It must then fail, because the other request now counts those rows as its own.
The clients number their attempts, so that a delayed first attempt cannot leave a record after its retry has succeeded,
which would swallow the next deliberate repetition. Without a key, a success that was sent but not received is undecidable.

pandas and dbt insert inside transaction blocks. Storing at once would leave rows after `ROLLBACK`, and a rerun would
double them. The session therefore holds the rows until its commit. A statement that would miss them is refused: storing
them early for it would break `ROLLBACK` silently.

## Replacing a table

| Option for `load --replace` | Outcome |
|---|---|
| Freeze the table's view during the load, and then truncate through that tick | A killed load leaves the table frozen, and an abort must delete other writers' rows. |
| Two renames | A query can find no table, and views and grants stay with the old one. |
| **One catalog change, atomic with a read of the issued tick** | Chosen. Every later view lacks the old table, so a gateway with an outdated catalog notices, and runs the query again. |

## Views

A view stores its text, and for each name in it the relation's id and the column names of that moment. Inlining restores
those names, so a rename rewrites nothing, and `*` stays fixed. Storing a syntax tree would have made the tree a stored
format. `DROP COLUMN` plans each dependent view without the column, instead of tracking which columns it reads.

Results are cached by their SQL, so the key includes a digest of the views that it read.

## Text keys

The planner turned a key into a one-to-one function of a stored key, so that no intervals are added. `left(lane, 3)` is not
one. It now lists the stored key's labels, and becomes a lookup from label to group: the models and scans already answer that
for joined columns. `exact` pays a second scan. A new kind of key would save it, but the models, refinement and audits
would each have to learn it.

A text of several columns merges their groups. Taking that path for every such key was a mistake: it refused
`COUNT(DISTINCT)` in queries that already had a plan. It is now taken only when the ordinary plan is refused.

## Gap filling

A joined subquery needed certain rows, and sparse buckets are exactly the ones that may be empty. In a `LEFT JOIN` an
uncertain row only makes its values possibly NULL, which intervals already express. Its key has no bounds, so reading that
still needs a scan.

## Reports

| Report | Cause | Fix |
|---|---|---|
| `dbt run` fails | Names with a database, `pg_proc`, and the dependencies of views in `pg_depend` were missing. | Added. A statement that deletes checks the database. |
| `dbt test` refuses the result | It expects exactly its three columns. | Defaults by `application_name`. |
| `load --create` omits `carrier` | Already fixed: the report's data now gives `customer_id,lane,carrier,event_type`. | `test_integer_identifier_does_not_displace_the_second_text_column`. The placement column is still the one with the most values. |

## Details of version 0.5.0

### Text functions

The models answer `GROUP BY to_char(ts, 'YYYY-MM')` as a time bucket. Any other text function of one column, such as `left(lane, 3)` or `to_char(ts, 'Dy')`, first lists the column's values or buckets, of which there may be 1,000,000. It is then grouped like a [joined column](../docs/sql.md#joins-and-subqueries). A text that repeats in more than 500 time buckets can need a scan, unless it shows only the hour of the day. A text of several columns merges the groups of those columns: it takes `COUNT`, `SUM`, `AVG`, `MIN` and `MAX`, and adds the bounds of the groups that it merges.

### Filling gaps

The joined aggregates keep their intervals. For a bucket that may be empty they may be NULL, so the bounds of `coalesce(n, 0)` include 0. If the query reads the subquery's key, as in `WHERE counts.hour IS NULL`, such a bucket needs a scan.

### Plain rows

A query without an aggregate reads rows in every mode. `LIMIT 0` and `WHERE 1 <> 1` read nothing.

- **With `LIMIT` and `OFFSET` of up to 100,000 rows in all,** it is a preview. Without `ORDER BY` it stops at any n rows; with it, it scans all of them.
- **Otherwise it is streamed:** any number of rows at one watermark, in bounded memory, over both protocols. Its subqueries are exact. `timeout_ms` bounds each step, not the whole, and `rows_scanned` counts only the rows read before the first were sent.
- A stream continues on another replica if a node fails. `ORDER BY` sorts in temporary files, in the gateway's cache directory.
- An error can follow the first rows, as when a `DELETE` or the retention removes rows that the stream still needs, or the client reads nothing for 10 minutes. HTTP then closes the connection before the end of the body.
- `COPY` sends the columns that its query would, and takes `FORMAT text|csv|binary`, `HEADER`, `DELIMITER` and `NULL`. In psql: `\copy (SELECT ...) TO 'out.csv' CSV HEADER`. Over HTTP, the body has the lines, and the headers `Draftmark-Watermark` and `Draftmark-Status` describe them; there is no `binary`.

### Writing rows

`INSERT` suits small amounts; `VALUES` takes about 5,000 rows a second, and [`draftmark load`](../docs/loading.md) is far faster. Values are cast to the columns' types. The query of an `INSERT` or `CREATE TABLE AS` runs in `exact` mode, refuses a partial answer, and adds no bound columns. Both statements return once queries see the rows, or after at most 5 s more. An `INSERT` without a key first waits for the same user's equal ones. There is no `RETURNING`, `ON CONFLICT` or `DEFAULT VALUES`.

An `INSERT` has an invalid value, exceeds a limit, or its query fails; or a table refuses a transaction's rows before its `COMMIT` starts to store them

### Querying

| Field | Default | Meaning |
|---|---|---|
| `attempt` | | With an `INSERT` without that key: `[unique id, number of earlier attempts]`. Attempts of one id store each row once, and still resume an earlier failure of the statement. |
