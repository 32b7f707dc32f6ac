# Independent test of teams, sign-in and changing feeds, and the release checks of 0.5.0

The tester wrote none of these features. It read their code, and ran a wheel of cbfcff55 in a new virtual environment: three nodes, two
gateways and etcd on four cores of a shared host. A third gateway used OpenLDAP over StartTLS and a local OpenID Connect issuer. The clients were
psql, psycopg, pandas, dbt 1.10, HTTP, the Python client, the commands and Chromium. Kafka was librdkafka's mock cluster.

## Finds

| Find | Cause | Fix | Test |
|---|---|---|---|
| With `--ignore-unknown-fields`, a new field `_id`, `@id` or `_v` beside the columns `id` and `v` made the record bad. In a record without `v`, `__v` was stored in it. | Names match without their punctuation. | Such a field is skipped beside the column's own. Alone it is ambiguous, and the record is refused with the remedy. | `test_unknown_field_that_resembles_a_column_is_never_stored_in_it` |
| `GROUP BY concat(left(lane, 3), '-', trim(carrier))` took 1 s for 39,600 pairs, and exceeded its timeout on a loaded host. | Texts were evaluated 256 rows at a time, as if each had 4,096 characters. | The chunks follow a bound on the texts' length. On two gateways in turn, six queries each: 0.88 to 1.09 s before, 0.20 to 0.46 s after. The rest is Python strings, once for each pair. | `test_chunks_follow_the_length_of_the_texts` |
| The console showed an exact sum as 25,286,347.810000006. | It could not tell a float from a `NUMERIC`. | Its answers list the float columns, which show 12 digits and all those before the point. | `test_float_totals_are_shown_without_their_rounding_errors` |

These are limits, and lose no data:

- Of three simultaneous `load --replace` of one table, one failed with "was dropped during the request". So does a `COMMIT` of rows for a table that was replaced meanwhile.
- A writer's `load --replace` of another's table is refused only after the rows are loaded.
- dbt's test `relationships` is a join, so it is refused if the parent's key has duplicates.
- `pg_tables` and `\dt` show `draftmark` as the owner of every table, and `\dp` shows no grants.

## What held

| Area | Check |
|---|---|
| Ownership | A second writer, by password, LDAP or token, could not alter, drop or replace another's table or view, also not through `CASCADE` or with the owner's user name in a token. |
| `load --replace` | It kept nested views, a role's grant, prepared statements, a primary key, retention, and renamed and generated columns. A consumer of the old table stopped with an error. An export of 2M rows that spanned it was whole. |
| The same under faults | Three readers on two gateways joined 2.3M rows during six replacements, a backup, and kills of two nodes and a gateway. All 512 answers had one whole version. |
| Quotas | At 2 queries/s, 6 or 7 passed in 3 s, over HTTP on two gateways, `COPY`, plain rows and prepared statements. Members by password, LDAP and token shared one quota. No statement of the user raised it. With `max_scan_cores = 0.3`, four loops of exact queries on two gateways took 0.37 cores of the nodes, against 3.1 without it. |
| Query log | Each reader of a view saw its own entries, and a recreated user none. No password appeared, also from messages with several statements. It survived each kill. |
| Sign-in | Expired, unsigned and foreign tokens, a retired key, and the names of the cluster's users were refused. A paused directory let no one in, while open sessions and local users continued. |
| Backup, restore and rebuild | Nested roles, quotas, owners of all three kinds, replaced tables and a view of the log worked afterwards. |
| `consume` | 37,502 nested records with new fields were stored once across four kills and an `ADD COLUMN`. |
| Isolation | A ratio by carrier met its target in 8 of 8 runs, quiet and beside four loops of another user's exact queries on either gateway. That held in all 12 series, of which 6 asked for 0.5% and needed a scan. The table had only 2.3M rows. |
| Console and `load --create` | The nine faults of 0.4.0 are gone. The group columns of an event feed are `lane,carrier,event_type`. |

## Times

Medians of three or more runs, through psycopg unless noted. *Large* is 2.27M rows of an event feed, and *small* 1,000. During most runs another cluster used about one
of the four cores. An asterisk marks a single run.

| Feature | Small | Large |
|---|---|---|
| An estimate through a view; on its table | 3.9 ms; 5.9 ms | 7.0 ms; 7.7 ms |
| Groups by text functions of two columns | 7.4 ms | 0.96 s before the fix, 0.40 s after (HTTP) |
| Gap filling, 961 hours | 8.0 ms | 15 ms |
| `CREATE TABLE AS` | 0.31 s | 3.0 s |
| `INSERT ... SELECT` | 0.29 s for 779 rows | 1.3 s for 502,289; the whole table exceeds the limit of 192 MiB |
| `INSERT ... VALUES` | 0.17 s for 1 row | 0.95 s for 10,000 |
| All rows: `COPY`; psql; the Python client | 34 ms; 88 ms; 59 ms | 5.4 s; 5.1 s; 1.2 s |
| `to_sql`* | 1.5 s for 100 rows | 7.4 s for 4,000; with `method="multi"`, 31 s for 100,000 |
| `read_sql_table`* | 0.45 s for 100 rows | 0.92 s for 100,000 |
| `dbt run` of three models, on saturated cores | Not timed | 7.7 and 9.1 s |
| `load --replace` | 2.4 s for 40 rows | 4.4 s, against 3.9 s for `load` |
| `consume`*, its CPU time: plain; `--ignore-unknown-fields`; `--field` | 0.8 s; 0.6 s; 0.8 s for 100 records | 1.9 s; 1.7 s; 4.8 s for 400,000 |
| `GRANT` of a role* | 1.02 s for 1 user | 1.04 s for 100 |
| A cached HTTP query, with and without a quota | 2.4 ms for both | Not timed |
| `draftmark_queries`, grouped | 0.76 s for 6 users | 0.86 s for 22,376 entries |
| LDAP sign-in over PostgreSQL | 10 ms | 18 ms with 1,800 users and 200 groups; all 1,800 over HTTP in 11 s |
| A query with a new OpenID Connect token | 3.4 ms | 4.5 ms with 200 groups |

The project's authors added the missing sizes at c98837ac, on 1,000 and 2M rows, with three nodes on four cores beside the test suite:

| Feature | Small | Large |
|---|---|---|
| `dbt run` of two views and a table, three runs | 10.9 to 11.8 s | 11.1 to 11.2 s |
| `dbt test`, two tests, with dbt's start | 2.5 s | 2.6 to 2.8 s |
| An `exact` query without; with both quotas (medians of 30, mostly the wait for a tick) | 25.5; 25.3 ms | 25.0; 25.5 ms |

The largest remaining gap is `to_sql` with its default method: it sends one `INSERT` for each row, and each takes 1.9 ms, since the gateway parses and plans it anew.
100,000 rows did not finish within the test's timeout.

### Why `to_sql` stays slow

With five columns, one node and four cores, three appends of 2,000 rows took 1.95 to 2.17 ms a row. All of it was the gateway's CPU time. The client took 0.015 ms,
and pipelines its statements, so round trips do not matter. Of 960 samples by py-spy:

| Stage of each `INSERT` | Share |
|---|---|
| Parsing the text with its bound literals | 14% |
| Planning and evaluating its `VALUES` | 15% |
| Converting and validating one row with Arrow's kernels | 16% |
| Waking a thread for that conversion | About 15% |
| The event loop, admission and the protocol, and samples without a Python frame | About 40% |

No stage dominates, so a cached plan would gain at most 1.4 times, and a conversion on the loop 1.2. Several times would need consecutive Executes of one statement
to be evaluated together, while each still reports its own error in order. That was not built. Its floor is the cost of `method="multi"`: 0.33 ms a row
for 20,000 rows, of which the gateway took 0.23.

## Release checks

The first `draftmark demo` from the wheel took 80 s, of which 60 s compiled kernels. Of the 152 scripts that show the bugs of 0.3.0, 140 passed unchanged, and none showed its bug.
From a wheel of c98837ac, the demo took 72 s and 141 passed unchanged: the same ones, and the catalog of 1,800 users. The ten adapted copies passed again.

| Scripts | Why they could not finish | Adapted copy |
|---|---|---|
| 4 rebuilds with missing nodes or a damaged copy | They lack `--min-watermark`. | Pass |
| 3 with wrong clocks | The host had no libfaketime. | Pass |
| `consume` after a commit marker | The mock broker writes its markers with the checksum 0. | Passes with `check.crcs=false` |
| A retry across the upgrade from 0.2.0 | `insert_batches` is refused instead of resumed. | Passes: no row is stored twice. |
| An old coordinator after `recover-shard` | The command refuses a shard that has a quorum. | Passes with two nodes killed first |
| A catalog of 1,800 users | etcd dropped a proposal during the setup, on saturated cores. | Passed unchanged in a second run |
| A gateway of 0.2.0 that misses the upgrade | `cluster up` refuses to start beside it. | Not adapted |
