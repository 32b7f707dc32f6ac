# Independent test of the fixes to SQL and the clients

An installed copy of 9b82b76 ran as three nodes and two gateways, beside 0.4.0 and PostgreSQL 15. No wrong answer was found, and no deletion of rows
that its own statement does not select. Tests are under `tests/`.

## What was tried

| Area | Input | Outcome |
|---|---|---|
| Deleting statements | 243 spellings, on both versions and PostgreSQL; 35 values of `search_path` | Two new refusals of valid statements, below |
| Pipelines | 48 sequences of Parse, Bind and Execute, against PostgreSQL; JDBC in four modes; asyncpg | Below |
| Shifted buckets | 1,085 random keys of up to three steps, in nine zones, on rows around clock changes | 939 equalled PostgreSQL's result. The other 146 were refused, as by 0.4.0. |
| Visible errors | 33 queries on 11.2M rows, with windows, joins, subqueries, `DISTINCT`, `HAVING` and `OFFSET` | The 29 supported ones were within 0.4% of `exact` by default. In `model` mode, each was refused or as close. |
| The same under load | Ten sessions, 146 top-five queries, with offloading | None was refused; the 25 that were compared equalled `exact`. |
| The same with other features | `COPY`, prepared statements, blocks, savepoints, `statement_timeout`, cancellation, one and two paused nodes | As documented. `SELECT 1` still works while answers are partial. |
| Settings of users | 35 values; both protocols, two gateways, the Python client and the console; changes of role and password | As documented |
| Stored data | Five `DELETE`s of 0.4.0 with time zones, and a user's settings, through an upgrade, a coordinator rebuild, and backups of both versions | The counts and sums equalled PostgreSQL's, and the settings stayed. |
| Joins | A duplicate key and too many rows, in three modes and with three timeouts | Always the permanent error |

## Finds

| Find | Cause | Fix | Test |
|---|---|---|---|
| `auto` was wide and later than `exact` | [Three limits on its scan](scan-replaces-slow-model.md) | There | `gateway/test_scan_decision.py` |
| After asyncpg had prepared 40 valid statements, a `DELETE` was refused | It sends no Sync after a Parse, and only 32 pending statements were kept. | The oldest is analyzed instead of dropped. | `test_valid_parse_allows_*` |
| A deletion ran after a Parse that named a table which the pipeline created later, and was refused after a valid Parse and a `RENAME` | Pending statements were analyzed only at the deletion. | They are analyzed before any change. | `gateway/test_pipelined_changes.py` |
| A deletion ran after a Parse of `SHOW missing` | Session commands were only parsed. | The name is looked up. | `test_invalid_parse_prevents_*` |
| `DELETE ... WHERE pow(x, 2) > 1` was refused | sqlglot read `pow` as an operator, so the list of functions lacked it. | It is a function. | `test_deletion_that_version_0_4_accepted_still_runs` |
| `DROP USER left` was refused | It was checked as `DROP SCHEMA`, which reserves more words. | Only the name `none` is. | The same |
| The console showed and stored the password of `ALTER USER a PASWORD '...'` | It looked for the word. | It also hides statements that create or alter a user. | `test_password_leaves_the_screen_*` |
| A chart of `date_trunc('day', date_trunc('month', t))` outside UTC had no line | `time_bucket_us` was that of the outer truncation. | It is the widest. | `test_nested_truncation_reports_the_wider_bucket` |

Not changed:

- A deletion runs after a query that is valid here and not in PostgreSQL, such as one with `::string`. Only the deleting statement must be valid in both.
- A pending statement that is valid in PostgreSQL and unsupported here, such as `INSERT`, prevents a deletion. So does an invalid one of a block that the deletion's own pipeline rolls back.
- `SET search_path` does not take `E'...'`, dollar quotes or a doubled `"`, as in 0.4.0.

## Changed assertions

- The fault tests' transport turns both `allow_` settings on. They survive its `RESET ALL`, so the checker gets the same answers as before, partial and wide
  ones included, and an error 55000 would still count as unexpected. No rule, limit or workload changed.
  `kill-controller` passed on 9b82b76. `pause-two-nodes` with seed 4 got 174 partial and 19 stale answers through that transport, and no 55000. It failed
  `retention`, because rows of partial answers expired late. The same scenario and seed passed on 0.4.0 and on 7962ac6, in one run each. The probable fix is
  4687dfa, which postpones less expiry after a delayed tick; that was [confirmed later](test-reviews.md#late-expiry-in-pause-two-nodes).
- The three removed `xfail` tests of deletions, and the console's, now pass with the same or more inputs.
- The cases of `test_hidden_columns.py` moved to `sql/test_visible_errors.py`, with a lower threshold. One assertion had no replacement: that
  `answer_columns = off` also omits `may_be_empty`, from the rows and their description. It is back as `test_rows_without_answer_columns_match_their_description`.

**Mistake.** The first comparison of buckets reported 38 wrong answers. They were estimates of `auto` within 2%; the run above set `max_error` to 0.
