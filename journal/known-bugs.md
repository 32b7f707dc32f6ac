# The known bugs of 0.3.0

Independent tests of eb3d38c listed these bugs. Other journal files refer to them by these IDs. The README lists what is still open.

| ID | Journal |
|---|---|
| 1.1 | [integers-stop-every-node](bugs/integers-stop-every-node.md) |
| 1.2 | [delete-stops-every-node](bugs/delete-stops-every-node.md) |
| 1.3 | [recreated-table](bugs/recreated-table.md) |
| 1.4 | [parameter-types](bugs/parameter-types.md), [described-parameter-types](bugs/described-parameter-types.md) |
| 1.5 | [malformed-statements](bugs/malformed-statements.md), [deletion-that-postgres-rejects](bugs/deletion-that-postgres-rejects.md) |
| 1.6 | [changes-in-transactions](bugs/changes-in-transactions.md) |
| 1.7 | [uneven-batch-partly-stored](bugs/uneven-batch-partly-stored.md), [uneven-batch-across-upgrade](bugs/uneven-batch-across-upgrade.md) |
| 1.8 | [slow-batch-never-completes](bugs/slow-batch-never-completes.md) |
| 1.9 | [wrong-clock-expires-rows](bugs/wrong-clock-expires-rows.md) |
| 1.10 | [generation-mismatch-deletes-replicas](bugs/generation-mismatch-deletes-replicas.md) |
| 1.11 | [replaced-machine-votes](bugs/replaced-machine-votes.md) |
| 1.12 | [read-errors-discard-every-store](bugs/read-errors-discard-every-store.md) |
| 1.13 | [damaged-only-copy-acknowledges](bugs/damaged-only-copy-acknowledges.md) |
| 1.14 | [retry-beside-truncate-counted-twice](bugs/retry-beside-truncate-counted-twice.md), [truncate-between-two-shards-ticks](bugs/truncate-between-two-shards-ticks.md) |
| 1.15 | [permanent-batch-stored-twice](bugs/permanent-batch-stored-twice.md) |
| 1.16 | [partly-stored-batch-refused](bugs/partly-stored-batch-refused.md) |
| 1.17 | [repeated-texts-exhaust-nodes](bugs/repeated-texts-exhaust-nodes.md) |
| 1.18 | [slow-delete-never-completes](bugs/slow-delete-never-completes.md), [slow-purge-stalls-shard](bugs/slow-purge-stalls-shard.md) |
| 1.19 | [long-texts-stop-training](bugs/long-texts-stop-training.md) |
| 1.20 | [damaged-log-entry-stops-shard](bugs/damaged-log-entry-stops-shard.md) |
| 1.21 | [retention-during-optimize](bugs/retention-during-optimize.md), [retention-waits-for-lagging-shard](bugs/retention-waits-for-lagging-shard.md), [restored-rows-outlive-retention](bugs/restored-rows-outlive-retention.md) |
| 1.22 | [overlapping-deletes](bugs/overlapping-deletes.md) |
| 2.1 | [rare-groups-get-table-rates](bugs/rare-groups-get-table-rates.md) |
| 2.2 | [coalesced-deltas-lose-sums](bugs/coalesced-deltas-lose-sums.md) |
| 2.3 | [added-column-null-group](bugs/added-column-null-group.md) |
| 2.4 | [second-timestamp](bugs/second-timestamp.md) |
| 2.5 | [join-on-integer-keys](bugs/join-on-integer-keys.md) |
| 2.6 | [outlier-stands-for-group](bugs/outlier-stands-for-group.md) |
| 2.7 | [distinct-count-ignores-expression](bugs/distinct-count-ignores-expression.md) |
| 2.8 | [calendar-join](bugs/calendar-join.md) |
| 2.9 | [extension-loses-nulls](bugs/extension-loses-nulls.md) |
| 2.10 | [numeric-compared-as-floats](bugs/numeric-compared-as-floats.md) |
| 2.11 | [rare-join-key](bugs/rare-join-key.md) |
| 2.12 | [hours-of-the-day](bugs/hours-of-the-day.md) |
| 2.13 | [query-during-drop](bugs/query-during-drop.md) |
| 2.14 | [count-qualified-star](bugs/count-qualified-star.md) |
| 2.15 | [cdn-requests-undercovered](bugs/cdn-requests-undercovered.md) |
| 2.16 | [average-under-comparison](bugs/average-under-comparison.md) |
| 2.17 | [top-identifiers-omit-leader](bugs/top-identifiers-omit-leader.md) |
| 2.18 | [rare-extreme-values](bugs/rare-extreme-values.md) |
| 2.19 | [gross-misses-of-single-keys](bugs/gross-misses-of-single-keys.md) |
| 2.20 | [certain-claims-without-proof](bugs/certain-claims-without-proof.md) |
| 2.21 | [one-key-query-omits-returned-shard](bugs/one-key-query-omits-returned-shard.md) |
| 2.22 | [grouping-sets-merge-keys](bugs/grouping-sets-merge-keys.md) |
| 2.23 | [cube-rounds-bigint-extreme](bugs/cube-rounds-bigint-extreme.md), [possible-null-looks-certain](bugs/possible-null-looks-certain.md) |
| 2.24 | [window-lists-contenders](bugs/window-lists-contenders.md) |
| 2.25 | [internal-errors-of-supported-sql](bugs/internal-errors-of-supported-sql.md) |
| 2.26 | [small-postgres-differences](bugs/small-postgres-differences.md), [to-pandas-values](bugs/to-pandas-values.md) |
| 2.27 | [console](bugs/console.md) |
| 2.28 | [as-of-after-expiry](bugs/as-of-after-expiry.md) |
| 3.1 | [s3-backup-unrestorable](bugs/s3-backup-unrestorable.md) |
| 3.2 | [backup-damage-undetected](bugs/backup-damage-undetected.md) |
| 3.3 | [rebuild-forgets-added-nodes](bugs/rebuild-forgets-added-nodes.md) |
| 3.4 | [old-coordinator-accepted](bugs/old-coordinator-accepted.md) |
| 3.5 | [old-version-accepted](bugs/old-version-accepted.md) |
| 3.6 | [status-calls-stop-safe](bugs/status-calls-stop-safe.md) |
| 3.7 | [rebuild-moves-watermarks-back](bugs/rebuild-moves-watermarks-back.md) |
| 3.8 | [backup-deletes-other-files](bugs/backup-deletes-other-files.md) |
| 3.9 | [overlapping-backups](bugs/overlapping-backups.md) |
| 3.10 | [process-spans-rebuild](bugs/process-spans-rebuild.md) |
| 3.11 | [rebuild-trusts-damaged-copy](bugs/rebuild-trusts-damaged-copy.md) |
| 3.12 | [rebuild-reuses-deletion-numbers](bugs/rebuild-reuses-deletion-numbers.md) |
| 3.13 | [recovery-restores-deleted-rows](bugs/recovery-restores-deleted-rows.md), [retry-after-recovery](bugs/retry-after-recovery.md) |
| 3.14 | [retries-across-0.2-upgrade](bugs/retries-across-0.2-upgrade.md) |
| 3.15 | [rebuild-loses-models](bugs/rebuild-loses-models.md) |
| 3.16 | [drained-nodes-block-copies](bugs/drained-nodes-block-copies.md) |
| 3.17 | [repeated-restores](bugs/repeated-restores.md), [restore-stalls-on-many-keys](bugs/restore-stalls-on-many-keys.md) |
| 3.18 | [backup-never-ends](bugs/backup-never-ends.md), [backup-beside-restore](bugs/backup-beside-restore.md) |
| 3.19 | [infinite-setting](bugs/infinite-setting.md) |
| 3.20 | [recovery-from-wrong-source](bugs/recovery-from-wrong-source.md) |
| 3.21 | [concurrent-drains](bugs/concurrent-drains.md), [corrected-controller-timeout](bugs/corrected-controller-timeout.md), [model-copies-in-one-zone](bugs/model-copies-in-one-zone.md), [raised-initial-node-count](bugs/raised-initial-node-count.md) |
| 4.1 | [partitioned-csv-empty-rows](bugs/partitioned-csv-empty-rows.md) |
| 4.2 | [exclude-similar-column](bugs/exclude-similar-column.md) |
| 4.3 | [rerun-partition-options](bugs/rerun-partition-options.md) |
| 4.4 | [consume-positions](bugs/consume-positions.md), [file-and-topic-identity](bugs/file-and-topic-identity.md) |
| 4.5 | [changed-values](bugs/changed-values.md), [more-changed-values](bugs/more-changed-values.md) |
| 4.6 | [listed-files](bugs/listed-files.md) |
| 4.7 | [s3-mixed-versions](bugs/s3-mixed-versions.md) |
| 4.8 | [conflict-stored-rows](bugs/conflict-stored-rows.md) |
| 4.9 | [client-repeats-truncate](bugs/client-repeats-truncate.md) |
| 4.10 | [underflow-and-repeated-header](bugs/underflow-and-repeated-header.md) |
| 4.11 | [needless-loading-refusals](bugs/needless-loading-refusals.md) |
| 5.1 | [parser-freezes-gateway](bugs/parser-freezes-gateway.md) |
| 5.2 | [decoder-crashes](bugs/decoder-crashes.md) |
| 5.3 | [token-in-log](bugs/token-in-log.md) |
| 5.4 | [work-before-sign-in](bugs/work-before-sign-in.md) |
| 5.5 | [decoder-amplification](bugs/decoder-amplification.md), [session-memory](bugs/session-memory.md), [text-work](bugs/text-work.md) |
| 5.6 | [one-user-fills-limits](bugs/one-user-fills-limits.md), [one-user-takes-all-connections](bugs/one-user-takes-all-connections.md) |
| 5.7 | [slow-ticks](bugs/slow-ticks.md) |
| 5.8 | [slow-ticks](bugs/slow-ticks.md) |
| 5.9 | [overloaded-peer-detour](bugs/overloaded-peer-detour.md) |
| 5.10 | [node-memory](bugs/node-memory.md) |
| 5.11 | [dropped-user-moves-stream](bugs/dropped-user-moves-stream.md), [console](bugs/console.md) |
| 5.12 | [many-grants](bugs/many-grants.md) |
| 5.13 | [text-work](bugs/text-work.md), [salts-reveal-users](bugs/salts-reveal-users.md), [catalog-queries-stall](bugs/catalog-queries-stall.md) |
| 5.14 | [console](bugs/console.md) |
| 6.1 | [loosened-accuracy-checks](bugs/loosened-accuracy-checks.md) |
| 6.2 | [loosened-accuracy-checks](bugs/loosened-accuracy-checks.md) |
| 6.3 | [loosened-accuracy-checks](bugs/loosened-accuracy-checks.md) |
| 6.4 | [loosened-accuracy-checks](bugs/loosened-accuracy-checks.md) |
| 6.5 | [power-loss-skips-sqlite](bugs/power-loss-skips-sqlite.md) |
| 6.6 | [loosened-checks](bugs/loosened-checks.md) |
| 6.7 | [counts-on-many-nodes](bugs/counts-on-many-nodes.md) |

## Independent attempts to break the fixes

Testers who wrote none of the fixes tried a new input for each entry: [section 1](independent-tests-of-storage.md),
[section 2](independent-tests-of-answers.md), [section 3](independent-tests-of-recovery.md), and [section 5](independent-tests-of-clients.md) except 5.7 to 5.9.
The entries of section 4 have theirs in their own files.

## Rerun of the original cases

At 8802aa2, 149 of the 152 scripts passed unchanged. The other three:

| Case | Why it did not finish | Result |
|---|---|---|
| 1.15, an outage of 26.5 hours | Ticks followed its clock steps too slowly. | It [passes](bugs/permanent-batch-stored-twice.md) at 020b29c. |
| 1.10, a coordinator from before `recover-shard` | Its setup recovers a shard that has a quorum, which 3.20 now refuses. | With two nodes killed first, the old coordinator is refused and all 12,000 rows remain. |
| 3.13, retries after `recover-shard` | It waits for 200. Its report also allows a refusal. | All 30 batches had lost rows and got 409. No row was stored twice. |

## What version 0.4.0 fixed

### Fixed: lost, duplicated and unreadable rows

- Integers near both ends of `BIGINT`, or a `DELETE` with `||`, stopped every node. A failed merge, purge or training step now
  affects only its table, and shows in the status.
- Inserts and `TRUNCATE` could reach a dropped or renamed table whose name was in use again.
- Parameters could be described with a narrower type than PostgreSQL's, so `DELETE` removed other rows. Malformed, read-only and
  rolled-back statements deleted rows, and so did those after a session command that PostgreSQL rejects.
- Batches with uneven rows or slow writes stayed partly stored, and overload collapsed ingest. Keyed retries could store rows
  twice, or fail, beside `TRUNCATE`, `DROP COLUMN`, a clock step or a long outage.
- An interrupted insert or load of several parts could not be completed after `DROP COLUMN`, `ADD COLUMN` or `RENAME COLUMN`.
- One wrong clock made retention delete fresh rows, and so could a retention that was set after an outage, or set and corrected.
  Rows expired several seconds early after etcd had no leader.
- A flipped bit, a read error or an old coordinator made nodes discard good replicas. A replaced machine could still vote.
- A `DELETE` with a slow condition never completed, and its purge stopped the shard. 2 GiB of text on a host stopped training.
- Rows outlived their retention while a shard lagged, and after a clock had been ahead. Expired rows stayed on disk beside later ones.

### Fixed: wrong answers

- On over 32 hosts, sums and filtered counts of rare groups were far off with narrow intervals, and sums could be a certain NULL.
- Intervals missed for second timestamps, integer and date keys with gaps, hours of the day, outliers in row expressions, rare
  join keys, `STDDEV`, and bounds between frequent values.
- Answers without width were wrong after `ADD COLUMN`, during `DROP TABLE`, and for `COUNT(DISTINCT)` under a row expression, joins
  on calendar fields, an identifier's first NULLs, `NUMERIC` comparisons of over 256 groups, and extremes beyond 2^53.
- `exact` was wrong for `COUNT(c.*)`, some grouping sets and date functions, one key after a lagging shard's return, and large
  results while a replica moved. Several supported queries failed with `internal`.
- Intervals missed for a column's small values, a filter that excludes a rare expensive value, rare NULLs under a second filter, and
  a few rare groups that hold all matching rows. They also missed for mostly NULL or heavy-tailed measures, and for one key's own
  daily cycle or dependence of text filters.
- Intervals missed after a price change or an incident at a filter's bound, under a filter on one identifier or one key's sentinel, and for
  expensive lanes under a filter on the carrier. On over 32 hosts, the smallest groups had no sums, and `HAVING` omitted them.
- Intervals missed under a filter that excludes or lists ordinary texts, for numbers that repeat or replace each other, for a tariff step at a filter's
  bound, for sums of measures that are mostly 0, and for quotients with rare small divisors.
- A sum of float terms that cancel, such as `AVG(ended_ms - started_ms)`, was wrong without width, also after a scan. Cubes ignored the rounding in a
  comparison of floats, and a subquery's `NUMERIC` beyond a double compared wrongly.
- Processes that were forked from one Python client got each other's answers.
- Ranks, roundings and comparisons of estimates had equal bounds without proof. Large `NUMERIC` results could wrap around, and one
  `as_of` named fewer rows after an expiry.
- A gateway whose clocks stopped during a suspension called an outdated answer `complete`.
- The console showed old or estimated results as current or exact.

### Fixed: backup, recovery and membership

- An S3 backup after a `load` could not be restored. Every file of a backup is checksummed and private, and a backup deletes only
  its own files. Backups may overlap each other, deletions and restores. Retention removed rows of unfinished restores.
- An old coordinator was accepted. `rebuild-coordinator` could lose rows, statements and models, and move watermarks back.
- The status called a stop safe while a shard had too few replicas. `recover-shard` deleted good copies, and brought deleted rows back.
- Retries stored rows twice after `recover-shard` or a restore, and unfinished batches could not be completed after a restore.
- A restore fails, and can be resumed, if `recover-shard` overrides one of its shards meanwhile.
- `cluster status` said "Healthy" while the watermark stood still.
- One cut link to the host of etcd's leader stopped another host's gateways until it healed. All candidates for the controller could be in one zone.
- An old or replaced directory voted as if intact. With two of three nodes down, an earlier `DELETE` stopped the watermark.

### Fixed: loading and clients

- `load` lost the empty rows of partitioned CSV files, stored partitioned files twice, changed values silently, and read the
  deleted rows of Delta Lake tables and mixed versions of S3 objects.
- `load` dropped the rows above a wider CSV header, stored a file again through a link, and read `report1.csv` for the S3 key `report[1].csv`.
- `consume` skipped expired records silently, missed a re-created topic, and stopped without need.
- The error of a large `insert` named a key whose use duplicated rows. The client failed on non-ASCII credentials and some table names.
- A conflicting `insert` stored rows, `frame.to_dict()` stored row labels, and the client could repeat a `TRUNCATE`.

### Fixed: crashes, hangs and leaks

- Single statements, damaged Parquet files and some numbers froze or killed a gateway, and small requests took gigabytes.
- A client without credentials, or one user, could exclude all others.
- Tokens and passwords reached logs and error messages. `has_table_privilege` ignored grants.
- Training and checkpoints delayed ticks, and so did the orderly stop of a controller. Wide tables took gigabytes to train, scan or purge.
- Concurrent training jobs had no common memory budget, and a shard's manifest grew with every tick.
- False reports of silence deposed one busy controller after another.
- A failed background loop went unnoticed, a busy node was taken for a cut link, and a service's cgroup memory limit was ignored.
