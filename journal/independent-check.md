# An independent check of exact mode, loading and output

The fixes for 0.2.0's faults were tested by their authors. This check used new inputs of each kind, written by a model
from the docs alone and run on a local cluster. PostgreSQL 15 was the oracle.

## Exact mode

One table of ten rows had the extreme values of every type. Counts are from the first run.

| Kind | Queries | Equal | Refused | Different |
|---|---|---|---|---|
| Booleans | 29 | 28 | 1 | 0 |
| Result types and overflow | 82 | 59 | 12 | 11 |
| Cancellation | 14 | 9 | 0 | 5 |
| Literals and casts that could be read in part | 50 | 18 | 30 | 2 |
| Constants against columns | 17 | 15 | 2 | 0 |
| Zone rules, in four session zones | 151 | 111 | 36 | 4 |
| Parameters, text and binary | 68 | 59 | 4 | 5 |
| Casts inside expressions | 34 | 30 | 3 | 1 |
| Group expressions that are not one-to-one | 36 | 29 | 5 | 2 |
| Letter case and patterns | 19 | 12 | 6 | 1 |
| Settings and rollback | 19 | 16 | 0 | 3 |
| No table | 40 | 31 | 2 | 7 |

| Difference | Decision |
|---|---|
| `COMMIT` after an error kept the block's settings | An error aborts the block. Undoing the settings but accepting statements would silently leave mode `exact`. |
| Without a table, one unsupported function sent the whole query to DuckDB: `substring('hello', -1, 3)` was `o` | A list of allowed constructs. The first list let 10 of 45 further expressions differ, such as `b'10'`, so it was narrowed. Some invalid input, such as `1 = true` beside `version()`, is still answered. Queries of catalog tables are not restricted. |
| A `TIMESTAMP` column was UTC against `TIMESTAMPTZ` | It is in the session's zone. |
| An offset in a `TIMESTAMP` literal was applied | Discarding every offset would miss a row by the text that inserted it, since ingest applies offsets. Refusing every offset would break drivers that append the session's. So UTC's and the session's are discarded, and others are refused. |
| `LIKE '%\\'` missed a trailing backslash | Fixed. |
| `SUM(x - 1e16)` was 0 for 1e16 and 1e16 + 2; `AVG` and a percentile lost the same digits | Fixed. |

These remain:

- An overflow in a linear filter or sum gives the mathematical result, where PostgreSQL fails (8 queries).
- A `numeric` quotient is the nearest double, and is not rounded to PostgreSQL's division scale (7). `exp` of a
  `numeric` has a double's precision (1). All need values of over 15 digits.
- Four queries that PostgreSQL rejects for their types are answered.
- For `STDDEV` of 1e16 and 1e16 + 2, PostgreSQL gives 2.83 and Draftmark the correct 1.41.

## Loading

| Kind | Inputs | Found and fixed |
|---|---|---|
| `BOOLEAN`, `DATE` and `NUMERIC` texts, as CSV, JSON and Arrow | 255 | None differed. Seven texts that PostgreSQL accepts are refused. |
| Concatenated or truncated input | 17 | |
| Retries in another encoding, of 1.3M rows | 5 | |
| A file loaded again | 8 | |
| A table replaced during a load | 2 | |
| Checksums | 4 | Damaged gzip was reported as invalid UTF-8. |
| Titles and headers | 24 | HTTP skipped titles and row labels without a notice. |
| Quoting | 10 | |
| Columns outside the file's columns | 10 | A named `RangeIndex`, which pandas keeps only in Parquet metadata, was dropped. The directories `v=1.1` and `v=1.10` became one double. |
| Declared types | 6 | |
| Digits | 10 | |
| Control characters in names | 2 | The progress bar printed them. |

Left as they are: `1e-400` is stored as 0, and a header that is repeated in a file of only text columns is a row.

Two faults of reruns were known from the design:

- **Other options.** If they changed only later parts, part 0 did not conflict, and parts with shifted cuts were stored.
  Comparing the options would refuse harmless changes, such as `--null` for another file of a directory. Part 0 now
  carries a fingerprint of the whole file's values. For 4M rows of 8 columns it takes 0.09 to 0.11 CPU seconds, in a
  load of 2.2 to 2.4 s.
- **A partly stored request, after 24 hours.** Completing it would need its piece records and routing map without a
  limit. Its expiry now leaves one permanent record, and the rerun is refused.

## Answers, access and recovery

| Subject | Inputs | Result |
|---|---|---|
| `may_be_empty`, selection, `MIN` and `MAX` | 672 queries of 1.5M rows: `model` and `auto`, before and after `OPTIMIZE` | No missing or unmarked group, and no wrong selection or extreme with `max_error_met`. Without a filter, the models' extremes are exact for the table but not for each group. |
| A sum over a subquery's `LIMIT` | 2 queries | 2,178 [2,178, 2,178] for 1,314. Mode `model` now refuses with `needs_exact`. |
| `answer_columns = off` | 7 queries | As specified. `SELECT DISTINCT` in mode `model` has no half-width, so only the notice marks its empty groups. |
| Sessions of a dropped or changed user | 11 requests | All refused |
| Text in `draftmark sql` | 19 values in 3 formats | All stayed text |
| The console | 19 queries | Its checks were right. It rounded keys: 0.999999999999999999 was shown as 1. Fixed. |
| The new types in JSON, Arrow, PostgreSQL text and binary, Python and the command line | 2 queries, before and after a restart | Equal |
| `recover-shard` of two shards, one from a stale replica, during inserts | 1 run on 6 nodes | Models and scans both had 94,680 rows, and `OPTIMIZE` succeeded. |
| Expired rows, after that recovery and after deleting all models | 2 tables | None returned |

## Backup, recovery and upgrade

A model that wrote none of the product followed the docs of `backup`, `restore` and `rebuild-coordinator`. It read their
source to choose inputs and to explain failures. [Fault testing](fault-testing.md#version-03) has the runs under load.

| Fault | How it showed | Fix |
|---|---|---|
| A gateway acknowledged a batch before its record was finished. Killed in between, it left a permanent key open that no client would retry. | One kill left five. A backup 93 s later exported them as abandoned, and the restored table refused a file that had been loaded in full. No row was lost. | A permanent batch is finished first. |
| A closed RPC server still accepted a connection that was in its TLS handshake. A peer then stayed connected to the temporary server that a node runs before a rebuild. | In one of two rebuilds with TLS, 4 of 16 shards stayed under-replicated until the cluster was stopped 90 s later. The history was clean: only `cluster status` showed it. | A closed server closes late connections. |
| `restore` of a table whose earlier copy had been renamed reported success and created nothing. | A manual trial | It restores the table again. |

| Trial | Result |
|---|---|
| An empty cluster; one node into four, of which one is dead; a table name with `/` and `ß` | Restored |
| `load` killed after 3M of 12M rows, a backup, a restore, and the load again | It stored the other 9M. |
| A backup of a restored table, restored beside its source; `load` before and after `TRUNCATE` | Skipped, then stored |
| One flipped bit in a Parquet file | `restore` named the file, and the next backup replaced it. |
| A rebuild in which one of four nodes has a disk from before a `CREATE TABLE` and two deletions | Nothing was lost, and no row returned. |
| A cluster of 589413b with etcd, killed under six writers | All 1,352 acknowledged batches were whole. Retries completed the other 6, and stored none twice. |
| 153 steps from the README and docs of 589413b, with its client and the new one | They differ only in the changelog's new columns, and in the rounding of one sum of doubles. Three fail on both versions. |

A backup also copies the `restoring_ID` tables of an unfinished restore. That was left as it is.
