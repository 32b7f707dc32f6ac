# The known bugs of 0.5.0

Independent tests of d04d47b9 listed these bugs. IDs with an R were recorded before that release.

| ID | State | Journal |
|---|---|---|
| 1.1 | Fixed | [interrupted-move-loses-rows](bugs/interrupted-move-loses-rows.md) |
| 1.2 | Fixed, except for a repetition on a gateway of 0.5.0 | [insert-without-rows-escapes-deduplication](bugs/insert-without-rows-escapes-deduplication.md) |
| 1.3 | Fixed | [repeated-insert-depends-on-driver](bugs/repeated-insert-depends-on-driver.md) |
| 1.4 | Fixed | [abandoned-write-overrides-later-one](bugs/abandoned-write-overrides-later-one.md) |
| 1.5 | Fixed, except for an insert that spans the end of `ADD COLUMN` | [clients-ignore-generated-columns](bugs/clients-ignore-generated-columns.md), [row-during-add-column](bugs/row-during-add-column.md) |
| 1.6 | Fixed, except for a repetition after a `DELETE` | [console-repeats-a-write](bugs/console-repeats-a-write.md) |
| 1.7 | Fixed, except R1.10 | [table-name-changes-hands](bugs/table-name-changes-hands.md) |
| 1.8 | Fixed, except for a wholly lost batch and a part of R1.5 | [keys-after-recover-shard](bugs/keys-after-recover-shard.md), [keys-change-shards](bugs/keys-change-shards.md), [resent-batch-replaces-later-rows](bugs/resent-batch-replaces-later-rows.md) |
| 1.9 | Fixed, except R1.7 and equal files in two commands | [day-counts-stored-as-1970](bugs/day-counts-stored-as-1970.md), [keyed-load-skips-restoring-file](bugs/keyed-load-skips-restoring-file.md) |
| 1.10 | Open | [limits-of-recovery-0.5.0](limits-of-recovery-0.5.0.md) |
| 1.11 | Fixed, except during a last commit | [write-misreports-outcome](bugs/write-misreports-outcome.md) |
| 2.1 | Fixed | [export-reads-the-largest-table](bugs/export-reads-the-largest-table.md) |
| 2.2 | Fixed | [computed-text-arguments](bugs/computed-text-arguments.md) |
| 2.3 | Fixed | [joined-keys-and-filters](bugs/joined-keys-and-filters.md) |
| 2.4 | Fixed | [result-changes-on-its-way-out](bugs/result-changes-on-its-way-out.md) |
| 2.5 | Fixed | [rounding-of-sums-dropped](bugs/rounding-of-sums-dropped.md) |
| 2.6 | Fixed | [three-valued-selections](three-valued-selections.md) |
| 2.7 | Fixed | [window-sample-of-other-values](bugs/window-sample-of-other-values.md) |
| 2.8 | Fixed | [damaged-cache-file-reached-answers](bugs/damaged-cache-file-reached-answers.md) |
| 2.9 | Fixed | [queries-without-a-table-in-another-engine](bugs/queries-without-a-table-in-another-engine.md), [created-tables-truncate-and-digit-patterns](bugs/created-tables-truncate-and-digit-patterns.md), [now-moved-within-a-transaction](bugs/now-moved-within-a-transaction.md) |
| 2.10 | R2.1, R2.2, R2.6 and R2.7 are open | [average-is-null-without-sampled-rows](bugs/average-is-null-without-sampled-rows.md), [keyed-difference-beyond-limits](bugs/keyed-difference-beyond-limits.md), [estimates-that-stay-poor](estimates-that-stay-poor.md) |
| 2.11 | R2.3 to R2.5 and R2.13 are open | [retention-after-lost-records](bugs/retention-after-lost-records.md) |
| 2.12 | Fixed | [cascade-spares-foreign-views](bugs/cascade-spares-foreign-views.md) |
| 2.13 | Partly fixed. Extremes of timestamps by group, and sums after a `DELETE`, still have a width. | [documented-sql-refused](bugs/documented-sql-refused.md), [valid-statements-refused-over-postgres](bugs/valid-statements-refused-over-postgres.md) |
| 3.1 | Fixed | [unloadable-model-was-never-rebuilt](bugs/unloadable-model-was-never-rebuilt.md) |
| 3.2 | Fixed once the upgrade is finalized | [unbounded-text-dictionaries](bugs/unbounded-text-dictionaries.md) |
| 3.3 | Fixed for 7M keys. 400 small tables still go stale on four cores. | [tick-cost-grew-with-keys](bugs/tick-cost-grew-with-keys.md), [unchanged-tables-saturated-gateways](bugs/unchanged-tables-saturated-gateways.md) |
| 3.4 | Fixed, except for repeated bursts | [large-values-thin-the-sample](bugs/large-values-thin-the-sample.md) |
| 3.5 | Bounded. R4.1 to R4.3 are open. | [late-rows-fill-dense-grids](bugs/late-rows-fill-dense-grids.md) |
| 3.6 | Fixed | [auditor-counts-null-bounds-as-misses](bugs/auditor-counts-null-bounds-as-misses.md) |
| 3.7 | Fixed | [failed-download-was-remembered](bugs/failed-download-was-remembered.md), [paused-fork-server-stopped-host](bugs/paused-fork-server-stopped-host.md), [hung-cache-disk-blocked-large-models](bugs/hung-cache-disk-blocked-large-models.md) |
| 3.8 | Fixed, unless a witness is down. R3.17 is open. | [estimates-refused-without-quorum](bugs/estimates-refused-without-quorum.md) |
| 3.9 | Partly fixed | [optimize-keeps-texts-and-thinning](bugs/optimize-keeps-texts-and-thinning.md) |
| 4.1 | A slow merger is replaced. Not measured on many hosts. | [slow-merger](bugs/slow-merger.md) |
| 4.2 to 4.6 | Open |  |
| 5.1 | Fixed | [unbounded-expressions](bugs/unbounded-expressions.md) |
| 5.2 | Fixed | [new-shard-on-full-nodes](bugs/new-shard-on-full-nodes.md) |
| 5.3 | Fixed | [keyed-resolution-memory](bugs/keyed-resolution-memory.md), [replaced-rows-fill-disks](bugs/replaced-rows-fill-disks.md) |
| 5.4 | Fixed, except on a replica with under 2% free, and beside waiting copies | [removal-waits-for-full-disk](bugs/removal-waits-for-full-disk.md) |
| 5.5 | Fixed | [long-statements-on-the-event-loop](bugs/long-statements-on-the-event-loop.md), [sorted-export-with-ties](bugs/sorted-export-with-ties.md) |
| 5.6 | Partly fixed | [restore-revives-a-dropped-role](bugs/restore-revives-a-dropped-role.md), [groups-join-roles-by-name](bugs/groups-join-roles-by-name.md), [removed-ldap-user-keeps-session](bugs/removed-ldap-user-keeps-session.md) |
| 5.7 | R3.10, R3.11 and R3.18 are open | [unreadable-files-are-no-damage](bugs/unreadable-files-are-no-damage.md) |
| 5.8 | Partly fixed | [small-faults-of-backup-and-upgrade](bugs/small-faults-of-backup-and-upgrade.md), [restore-leaves-views-behind](bugs/restore-leaves-views-behind.md) |
| 5.9 | Partly fixed | [two-users-exclude-a-third](bugs/two-users-exclude-a-third.md), [console-omits-views-and-joins-hours](bugs/console-omits-views-and-joins-hours.md) |
| 6.1, 6.2 | The fault test has more kinds of writes, the planted bug works, and the benchmarks' verdicts can fail. |  |
| 6.3, 6.5 | Open |  |
| 6.4 | Fixed | [leak-test-counts-the-type-cache](bugs/leak-test-counts-the-type-cache.md), [test-reviews](test-reviews.md) |

## Tests of the fixes

Three further independent tests of 0.5.0 made 28 finds. Five tests of the fixes then made 32, most of them regressions, and the upgrade test found
[one more](bugs/plans-fail-between-releases.md). The worst made `consume` mark an unstored batch as stored, and made followers deadlock on their
reservation of disk space. Each is recorded with the fix that caused it. The last corrections of models, selections, disk space, loading, HTTP and
the console have had no independent test.

## Cost to the main job

`python -m benchmarks.sustained --rate 1200 --rows 2e7 --duration 50 --check 100 --scored-mix ad_hoc`, on 32 idle cores, with 2M rows/s and a paused node.
The two commits ran alternately, three times each, with seed 7302.

| | 0.5.0 | 1f05b45b |
|---|---|---|
| p99, ms | 141, 143, 126 | 179, 154, 122 |
| p50, ms | 29.5, 27.8, 27.3 | 33.0, 30.9, 27.1 |
| Gateway CPU per query, ms | 10.9, 10.9, 10.8 | 11.2, 11.2, 11.0 |
| Refused queries | 0, 0, 0 | 0, 0, 0 |
| Rows visible after, s | 8.5, 8.3, 7.7 | 8.4, 7.7, 7.2 |
| Memory, GB | 15.4, 14.5, 18.6 | 17.3, 18.8, 19.8 |

Coverage was 97.7 to 99.2% before and 96.9 to 99.6% after. The shares of certified cells were alike, within the spread between runs.
With seed 7301, the p99 was 224, 129 and 131 ms for 0.5.0, whose first run lost 2.3 cores to other load, and 148, 125 and 129 ms for 8ec7a43d.
