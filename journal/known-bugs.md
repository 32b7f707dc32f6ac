# The known bugs of 0.3.0

Independent tests of eb3d38c listed these bugs. Other journal files refer to them by these IDs. The README lists what is still open.

| ID | Journal |
|---|---|
| 1.1 | [integers-stop-every-node](bug-integers-stop-every-node.md) |
| 1.2 | [delete-stops-every-node](bug-delete-stops-every-node.md) |
| 1.3 | [recreated-table](bug-recreated-table.md) |
| 1.4 | [parameter-types](bug-parameter-types.md), [described-parameter-types](bug-described-parameter-types.md) |
| 1.5 | [malformed-statements](bug-malformed-statements.md), [deletion-that-postgres-rejects](bug-deletion-that-postgres-rejects.md) |
| 1.6 | [changes-in-transactions](bug-changes-in-transactions.md) |
| 1.7 | [uneven-batch-partly-stored](bug-uneven-batch-partly-stored.md), [uneven-batch-across-upgrade](bug-uneven-batch-across-upgrade.md) |
| 1.8 | [slow-batch-never-completes](bug-slow-batch-never-completes.md) |
| 1.9 | [wrong-clock-expires-rows](bug-wrong-clock-expires-rows.md) |
| 1.10 | [generation-mismatch-deletes-replicas](bug-generation-mismatch-deletes-replicas.md) |
| 1.11 | [replaced-machine-votes](bug-replaced-machine-votes.md) |
| 1.12 | [read-errors-discard-every-store](bug-read-errors-discard-every-store.md) |
| 1.13 | [damaged-only-copy-acknowledges](bug-damaged-only-copy-acknowledges.md) |
| 1.14 | [retry-beside-truncate-counted-twice](bug-retry-beside-truncate-counted-twice.md), [truncate-between-two-shards-ticks](bug-truncate-between-two-shards-ticks.md) |
| 1.15 | [permanent-batch-stored-twice](bug-permanent-batch-stored-twice.md) |
| 1.16 | [partly-stored-batch-refused](bug-partly-stored-batch-refused.md) |
| 1.17 | [repeated-texts-exhaust-nodes](bug-repeated-texts-exhaust-nodes.md) |
| 1.18 | [slow-delete-never-completes](bug-slow-delete-never-completes.md), [slow-purge-stalls-shard](bug-slow-purge-stalls-shard.md) |
| 1.19 | [long-texts-stop-training](bug-long-texts-stop-training.md) |
| 1.20 | [damaged-log-entry-stops-shard](bug-damaged-log-entry-stops-shard.md) |
| 1.21 | [retention-during-optimize](bug-retention-during-optimize.md), [retention-waits-for-lagging-shard](bug-retention-waits-for-lagging-shard.md), [restored-rows-outlive-retention](bug-restored-rows-outlive-retention.md) |
| 1.22 | [overlapping-deletes](bug-overlapping-deletes.md) |
| 2.1 | [rare-groups-get-table-rates](bug-rare-groups-get-table-rates.md) |
| 2.2 | [coalesced-deltas-lose-sums](bug-coalesced-deltas-lose-sums.md) |
| 2.3 | [added-column-null-group](bug-added-column-null-group.md) |
| 2.4 | [second-timestamp](bug-second-timestamp.md) |
| 2.5 | [join-on-integer-keys](bug-join-on-integer-keys.md) |
| 2.6 | [outlier-stands-for-group](bug-outlier-stands-for-group.md) |
| 2.7 | [distinct-count-ignores-expression](bug-distinct-count-ignores-expression.md) |
| 2.8 | [calendar-join](bug-calendar-join.md) |
| 2.9 | [extension-loses-nulls](bug-extension-loses-nulls.md) |
| 2.10 | [numeric-compared-as-floats](bug-numeric-compared-as-floats.md) |
| 2.11 | [rare-join-key](bug-rare-join-key.md) |
| 2.12 | [hours-of-the-day](bug-hours-of-the-day.md) |
| 2.13 | [query-during-drop](bug-query-during-drop.md) |
| 2.14 | [count-qualified-star](bug-count-qualified-star.md) |
| 2.15 | [cdn-requests-undercovered](bug-cdn-requests-undercovered.md) |
| 2.16 | [average-under-comparison](bug-average-under-comparison.md) |
| 2.17 | [top-identifiers-omit-leader](bug-top-identifiers-omit-leader.md) |
| 2.18 | [rare-extreme-values](bug-rare-extreme-values.md) |
| 2.19 | [gross-misses-of-single-keys](bug-gross-misses-of-single-keys.md) |
| 2.20 | [certain-claims-without-proof](bug-certain-claims-without-proof.md) |
| 2.21 | [one-key-query-omits-returned-shard](bug-one-key-query-omits-returned-shard.md) |
| 2.22 | [grouping-sets-merge-keys](bug-grouping-sets-merge-keys.md) |
| 2.23 | [cube-rounds-bigint-extreme](bug-cube-rounds-bigint-extreme.md), [possible-null-looks-certain](bug-possible-null-looks-certain.md) |
| 2.24 | [window-lists-contenders](bug-window-lists-contenders.md) |
| 2.25 | [internal-errors-of-supported-sql](bug-internal-errors-of-supported-sql.md) |
| 2.26 | [small-postgres-differences](bug-small-postgres-differences.md), [to-pandas-values](bug-to-pandas-values.md) |
| 2.27 | [console](bug-console.md) |
| 2.28 | [as-of-after-expiry](bug-as-of-after-expiry.md) |
| 3.1 | [s3-backup-unrestorable](bug-s3-backup-unrestorable.md) |
| 3.2 | [backup-damage-undetected](bug-backup-damage-undetected.md) |
| 3.3 | [rebuild-forgets-added-nodes](bug-rebuild-forgets-added-nodes.md) |
| 3.4 | [old-coordinator-accepted](bug-old-coordinator-accepted.md) |
| 3.5 | [old-version-accepted](bug-old-version-accepted.md) |
| 3.6 | [status-calls-stop-safe](bug-status-calls-stop-safe.md) |
| 3.7 | [rebuild-moves-watermarks-back](bug-rebuild-moves-watermarks-back.md) |
| 3.8 | [backup-deletes-other-files](bug-backup-deletes-other-files.md) |
| 3.9 | [overlapping-backups](bug-overlapping-backups.md) |
| 3.10 | [process-spans-rebuild](bug-process-spans-rebuild.md) |
| 3.11 | [rebuild-trusts-damaged-copy](bug-rebuild-trusts-damaged-copy.md) |
| 3.12 | [rebuild-reuses-deletion-numbers](bug-rebuild-reuses-deletion-numbers.md) |
| 3.13 | [recovery-restores-deleted-rows](bug-recovery-restores-deleted-rows.md), [retry-after-recovery](bug-retry-after-recovery.md) |
| 3.14 | [retries-across-0.2-upgrade](bug-retries-across-0.2-upgrade.md) |
| 3.15 | [rebuild-loses-models](bug-rebuild-loses-models.md) |
| 3.16 | [drained-nodes-block-copies](bug-drained-nodes-block-copies.md) |
| 3.17 | [repeated-restores](bug-repeated-restores.md), [restore-stalls-on-many-keys](bug-restore-stalls-on-many-keys.md) |
| 3.18 | [backup-never-ends](bug-backup-never-ends.md), [backup-beside-restore](bug-backup-beside-restore.md) |
| 3.19 | [infinite-setting](bug-infinite-setting.md) |
| 3.20 | [recovery-from-wrong-source](bug-recovery-from-wrong-source.md) |
| 3.21 | [concurrent-drains](bug-concurrent-drains.md), [corrected-controller-timeout](bug-corrected-controller-timeout.md), [model-copies-in-one-zone](bug-model-copies-in-one-zone.md), [raised-initial-node-count](bug-raised-initial-node-count.md) |
| 4.1 | [partitioned-csv-empty-rows](bug-partitioned-csv-empty-rows.md) |
| 4.2 | [exclude-similar-column](bug-exclude-similar-column.md) |
| 4.3 | [rerun-partition-options](bug-rerun-partition-options.md) |
| 4.4 | [consume-positions](bug-consume-positions.md), [file-and-topic-identity](bug-file-and-topic-identity.md) |
| 4.5 | [changed-values](bug-changed-values.md), [more-changed-values](bug-more-changed-values.md) |
| 4.6 | [listed-files](bug-listed-files.md) |
| 4.7 | [s3-mixed-versions](bug-s3-mixed-versions.md) |
| 4.8 | [conflict-stored-rows](bug-conflict-stored-rows.md) |
| 4.9 | [client-repeats-truncate](bug-client-repeats-truncate.md) |
| 4.10 | [underflow-and-repeated-header](bug-underflow-and-repeated-header.md) |
| 4.11 | [needless-loading-refusals](bug-needless-loading-refusals.md) |
| 5.1 | [parser-freezes-gateway](bug-parser-freezes-gateway.md) |
| 5.2 | [decoder-crashes](bug-decoder-crashes.md) |
| 5.3 | [token-in-log](bug-token-in-log.md) |
| 5.4 | [work-before-sign-in](bug-work-before-sign-in.md) |
| 5.5 | [decoder-amplification](bug-decoder-amplification.md), [session-memory](bug-session-memory.md), [text-work](bug-text-work.md) |
| 5.6 | [one-user-fills-limits](bug-one-user-fills-limits.md), [one-user-takes-all-connections](bug-one-user-takes-all-connections.md) |
| 5.7 | [slow-ticks](bug-slow-ticks.md) |
| 5.8 | [slow-ticks](bug-slow-ticks.md) |
| 5.9 | [overloaded-peer-detour](bug-overloaded-peer-detour.md) |
| 5.10 | [node-memory](bug-node-memory.md) |
| 5.11 | [dropped-user-moves-stream](bug-dropped-user-moves-stream.md), [console](bug-console.md) |
| 5.12 | [many-grants](bug-many-grants.md) |
| 5.13 | [text-work](bug-text-work.md), [salts-reveal-users](bug-salts-reveal-users.md), [catalog-queries-stall](bug-catalog-queries-stall.md) |
| 5.14 | [console](bug-console.md) |
| 6.1 | [loosened-accuracy-checks](bug-loosened-accuracy-checks.md) |
| 6.2 | [loosened-accuracy-checks](bug-loosened-accuracy-checks.md) |
| 6.3 | [loosened-accuracy-checks](bug-loosened-accuracy-checks.md) |
| 6.4 | [loosened-accuracy-checks](bug-loosened-accuracy-checks.md) |
| 6.5 | [power-loss-skips-sqlite](bug-power-loss-skips-sqlite.md) |
| 6.6 | [loosened-checks](bug-loosened-checks.md) |
| 6.7 | [counts-on-many-nodes](bug-counts-on-many-nodes.md) |

## Independent attempts to break the fixes

Testers who wrote none of the fixes tried a new input for each entry: [section 1](independent-tests-of-storage.md),
[section 2](independent-tests-of-answers.md), [section 3](independent-tests-of-recovery.md), and [section 5](independent-tests-of-clients.md) except 5.7 to 5.9.
The entries of section 4 have theirs in their own files.

## Rerun of the original cases

At 8802aa2, 149 of the 152 scripts passed unchanged. The other three:

| Case | Why it did not finish | Result |
|---|---|---|
| 1.15, an outage of 26.5 hours | Ticks followed its clock steps too slowly. | It [passes](bug-permanent-batch-stored-twice.md) at 020b29c. |
| 1.10, a coordinator from before `recover-shard` | Its setup recovers a shard that has a quorum, which 3.20 now refuses. | With two nodes killed first, the old coordinator is refused and all 12,000 rows remain. |
| 3.13, retries after `recover-shard` | It waits for 200. Its report also allows a refusal. | All 30 batches had lost rows and got 409. No row was stored twice. |
