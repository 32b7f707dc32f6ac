# Reviews of changed tests

Each change to an existing test between 4c165f7 and 1315b77, checked by someone who did not write it. Four replacements were weaker and are
strict again. No restored assertion found a new bug. Changes of imports alone are omitted. Tests are under `tests/`.

| Test | Change | Why | As strict? |
|---|---|---|---|
| `postgres/test_hidden_columns` | Deleted | Replaced on purpose (6df78f4): `allow_wide` refuses, not `answer_columns`. | Yes. `sql/test_visible_errors` has its cases at 2% instead of 10%, `test_session` the columns and the notice, and `gateway/test_safe_answers` the remedy. |
| `postgres/test_session` | Partial answers need `allow_partial` | On purpose (6df78f4) | Stricter: both values of `answer_columns`, and `COPY`. |
| `postgres/test_transactions` | Three `xfail` marks removed | Fixed (39020b7) | Stricter: more inputs and narrower error types. |
| `views/test_recovered_shards` | Two refused retries now succeed | On purpose (dfd3d66): a retry stores the lost rows. | Yes: exact row counts. `test_lost_pieces` counts each row's copies. |
| | The `xfail` case of a key without a copy became its own test | Fixed by a refusal (dfd3d66) | **No.** It lost both unfinished batches and the row count. Restored; they pass. |
| `views/test_lost_coordinator_data` | The watermark's `xfail` passes with `min_tick` | On purpose (9b82b76): only the operator can know it. | Yes. The refusal without it is asserted, and `min_tick` does not raise the recovery view's tick, which the other assertion reads. |
| | Format 2 became 3 | New format (111a11d) | Yes |
| `views/test_retention_limits` | The `xfail` for a returned shard's expired rows was deleted | Answers became `stale` (9b82b76), but the rows still leave late. | **No.** The known issue is open and had no test. Restored. |
| `views/test_coordinator_replacement` | An `xfail` mark removed | Fixed (111a11d) | Yes: the same assertion. |
| `views/test_coordinator_copies` | Calls `read_versioned_copy` | Renamed, with a second result | Yes |
| `store/test_deduplication` | Reads `StoredKey` | On purpose (dfd3d66): the lookup no longer takes a batch id. | Yes: the same ticks, and `is_released` too. |
| `store/test_encodings` | One more argument of `read_run` | New signature | Yes |
| `client/test_client` | An insert that 0.2.0 began is refused | On purpose (45d53b4), with an upgrade step | Yes: both methods, and the row count. |
| `client/test_commands` | The test of 0.2.0's file key was deleted; other messages | On purpose (45d53b4): a search of rows replaces that key. | Yes. The search does not depend on the path, and the test of a moved file asserts its refusal. |
| | Three `xfail` cases pass, on tables that `age_table` marks as old | Fixed (45d53b4). The old set-up made a current table. | Yes. The empty partition value keeps its `xfail`. |
| `client/test_consume` | Two `xfail` marks removed | Fixed (5d07d54) | Stricter. The message names the topic's id only where brokers give one. |
| `gateway/test_refinement` | Top identifiers get the long scan only without `allow_wide` | On purpose (6df78f4), with an upgrade step | **No.** Nothing checked that a saturated gateway still returns the estimates by default. Restored; it passes. |
| | A rounded estimate is checked through `allow_wide` | The refusal moved to the gateway. | Yes |
| `gateway/test_console` | A longer expected text; an `xfail` mark removed | Fixed (1d7092f) | Stricter |
| `gateway/test_offloading`, `postgres/fake_gateway`, `sql/test_statements`, `sql/fixtures/refusals.sql` | Users have any setting | On purpose (6df78f4) | Yes |
| `test_structure` | New packages in the layers | New code | Stricter: one more forbidden import. |
| `model/test_random_schemas` | `low == value == high` counts as covered | The test was wrong: for an infinite value, its tolerance gave NaN. | Yes: finite values are judged as before. |
| `coordinator/test_format_upgrade`, `test_fence` | Format 3; joins as a node | New format (111a11d) | Yes |
| `coordinator/test_contract` | Compares two fields of `MemberHealth` | The new third one depends on the installed etcd (ea1061c). | **No** for the memory and embedded coordinators, where it must be empty. Restored; it passes. |
| `coordinator/test_etcd_authentication` | The same | The same | Yes: it runs only on etcd, and `test_etcd_defects` checks that field. |
| `backup/test_recovered_shards_in_backups` | An `xfail` case records the loss first | Fixed by a refusal (dfd3d66) | Yes: the same refusals, and again after a second restore. |
| `faults/test_lost_coordinator` | The rebuild gets `--min-watermark` | On purpose (5cf169f; the test followed in e7f47f0) | Yes: the refusal without it is asserted. |
| `faults/transport`, `differential/comparison` | They set `allow_` settings | New defaults (6df78f4) | Yes: they receive and check the same answers as before. |
| `loading/test_text_formats` | Another message for `CST` | On purpose: it names the cause. | Yes |
| `sql/test_buckets` | `source_time_zone` became a step | New representation | Stricter: four more keys. |

## The timeout of the corrected retention

`test_retention_that_is_corrected_before_it_applies_deletes_no_row` set a retention of 40 s after `OPTIMIZE TABLE`, and waited for a successor that
keeps the newest rows. If training takes over 40 s, those rows have expired too. The successor then has nothing to rebuild and replaces the view
at once, which is correct. The test was wrong.

Training could take that long because of the harness. Nodes with the same secret and host id share training slots through lock files, and every
in-process cluster had the same ones. So a test waited for any other test process on the machine that was training or compiling kernels.

| Forced condition | Result |
|---|---|
| Empty kernel cache | `OPTIMIZE` took 111 s. The wait timed out at the same line, and the view had no rows. |
| Another process holds the `merge-small` slot for 55 s | The wait timed out at the same line. |
| The same, with a secret per process | Passed in 8 s |

The original failure left no log, so which of the two delayed it is unknown. Each test process now has its own secret. The test's retention is
1 hour, and its clocks advance by the timeout of the training, so every run has the slow case. Without the product's fix, it still counts 10,000 of 30,000 rows.

**Wrong guess.** Compilation seemed to be the whole cause, until a run with a full cache took 73 s beside the run with the empty one.

## Late expiry in `pause-two-nodes`

The recorded history of the failed run has one tick that waited 20.7 s for two lagging shards. After it, rows from before the pause expired when
they were between 40.4 and 40.7 s old, with a retention of 20 s. That is the behaviour of 9b82b76, which the run's report names as its installed copy:
it counted the wait for shards that never answer as the tick's delay, and postponed all earlier rows by it. 4687dfa corrected both.

Only the second correction had a test. `test_timeout_of_a_lagging_shard_postpones_no_expiry` forces the wait. With both reverted, a partial answer keeps
1,000 expired rows; with only the first reverted, the recorded delay is too long.

## The switch to synopses

Each change to an existing test between 1315b77 and 1b877ae, checked by someone who did not write it. One deleted test hid a regression.
[The corpus's entry](attack-corpus-on-synopses.md) lists the changed widths, which follow from the new intervals.

| Test | Change | As strict? |
|---|---|---|
| `model/test_long_texts` | The bound on a block's bytes of text was deleted as internal. | **No, and the bound was gone too.** Fitting 45,000 distinct texts of 50 kB ran out of memory at 4.1 GB. With the bound it takes 1.4 GB. Restored. |
| All of `model` | A miss redraws the sample. | Yes for systematic misses (below). **No** for a wrong exact value, which further draws diluted, and for NULL bounds, which passed as covered. Both now fail on any draw. |
| `model/test_coverage` | No wrong single median became 20%. | The old limit was wrong at confidence 0.8, but the new one was **too loose**: 5 of 300 are wrong. Now 5%. |
| `model/test_unsummed_keys` | No miss among 70,000 lanes became 0.1%. | **No.** About 10 large lanes miss by rounding, so 50 small ones could have. Small and expensive lanes may again not miss. |
| `model/test_query_paths` | Signed sums lost `widening=0.6`. | Yes: it removed margins of the old error model. |
| `model/test_certain_claims` | The sample need not omit a leading identifier. | **No:** the assertions on an omission never ran. `test_top_identifiers` has a table that causes one. |
| `model/test_distinct_counts` | 30,000 values became 15,000; no confidence 0.99 | **No.** Both restored. |
| `model/test_edge_cases`, `test_misleading_inputs` | An exact sum became 0.1%; a grouping in an earlier time range lost its assertion. | **No**, and both hold today. Restored. |
| `model/test_complete_samples` | The lower limit need not equal the sampled total. | Yes: a sample has all rows or at most 87.5%, so the old case does not exist. |
| `model/test_{window_training,row_expressions}` | Deleted: a trillion rows, values under NULLs, a query's memory limit | **No:** these still apply. Ported to `test_merging`, `test_fitting` and `test_row_expressions`. |
| The other deleted tests of `model` and `bench` | Mixtures, error terms, cubes, extensions, the wire format | Yes: removed on purpose. Every error scenario remains. |
| `model/test_rare_rows` | Three quotients are refused. | Yes: no bound exists, and two were `xfail` misses. |
| `model/test_edge_cases`, `test_misleading_inputs` | New `xfail`: outliers widen sums; a stray time on many hosts | Both were fixed (ee8876f), and pass unmarked. |
| `model/synopsis_checks` | The time column's bins come from its summary; the largest size has no `max_scaled` limit. | Yes: counts and extremes are checked for each bin, and every sample has those rows. |
| `gateway/test_sql_views` | New `xfail`: a grouping by weekday and hour is refused. | Strict, and of a new function. |
| `coordinator/test_format_upgrade` | The upgraded view has the literal label 2. | Yes: the same bytes as before format 3. |
| `bench/test_suite` | A mix below 95% is scored again with 100 queries. | **No:** that also discarded the first run's failed jobs, internal errors and significant classes. Both runs assert them now. A mix that misses 10% passes with a probability of 17%, and before of 12% (computed). |
| `views/test_window_faults` | The total within 10⁻⁶ became 1% for each lane. | **No.** A deletion's sums are rounded, by 5 × 10⁻⁵ here, so the total must now lie in an interval of under 0.2%. |
| `views/test_training_simulation` | 12 models became 64, and 80 ticks 160; one unchanged retry | On purpose: windows no longer merge, and 51 occur. **No** under retention, which has 80 ticks again. |
| The other tests of `views`, and `sweep` | Extensions, checkpoints, partitions, wire compression, memory shares | Yes: removed on purpose. Counts of rows stay exact. |
| `views/test_wrong_clocks` | The retention of 40 s became 1 hour. | Yes. It still needs a successor that drops the old rows, and then all 30,000. |
| `faults/catalog_workload` | A writer is refused `DROP USER`, not `DROP TABLE`. | Yes: on purpose (f3a64b6), and it still tells the role from an admin's. |
| `upgrade`, `faults/test_lost_coordinator`, `backup` | Added assertions | Stricter |
| `gateway/test_run_store` | A query timeout of 30 s | Yes: it comes with a new case of paused workers, and the answers stay exact. |
| `sql/fixtures/refusals.sql`, `limits`, `postgres`, `gateway` | Newly supported statements; renamed calls | Yes: each has the nearest form that is still refused. |

### Can a systematic miss pass the redraws?

The probability that a check passes, from 300 to 4,000 simulated runs of `redraws.py`:

| Cells | True miss rate | One draw, as before | Pooled mean | Sequential test |
|---|---|---|---|---|
| 1 | 100% | 0% | 0% | 0% |
| 1 | 50% | 50% | 49% | 51% |
| 1 | 25% | 75% | 76% | 80% |
| 1 | 10% | 90% | 90% | 99% |
| 60 | 10% | 13% | 13% | |
| 60 | 6% | 51% | 70% | |

Redraws excuse only rates near the limit. The weakness is the old one: a first draw without a miss ends the check. `MIN_DRAW_COUNT` removes it.

### Sketches and attained extremes

| Claim | It rests on |
|---|---|
| An exact `MIN` or `MAX` | A row that has the value, and the hard limit. Rounding and deletion clear `attained_sets`, and a sum keeps only the sets that all its inputs have. Thinning changes no extreme. |
| An exact distinct count | Listed values or a complete sample. A sketch's upper bound is rounded up, and an interval that clipping would close is discarded. |
| Rows without a sketch, cut buckets, deleted values | Hard limits, or the draw for sampled rows. Their bounds add linearly. |
| A sketch's interval | The library's standard error and **a fixed hash**, so no redraw changes its error. The docs now state that. The integers from 0 or 1 to N missed for none of 385 sizes up to 3M. |

`test_random_histories.py` rounds, adds, deletes and thins at random. In 31 seeds, none of 66,545 cells missed at confidence 0.999999.
Its four seeds in CI fail if a deletion keeps the attained extremes, or the sketches unchanged.
It had no `FILTER` at first, so it missed a lower bound of 1 in a group without filtered rows (8c8a649). With filters, nine seeds pass.

## The second round on speed

Every change to an existing test between 55da33b and 517aabac, checked by someone who wrote none. No assertion had to be restored. No seed, row count or
timeout changed, and neither did `scripts` or `.ci`. Added tests and renamed parameters are omitted.

| Test | Change | As strict? |
|---|---|---|
| `gateway/test_sql_views` | All 24 intervals of one draw had to cover; now the sequential test decides | Yes, in the sense above. The old test contradicted the 95% level, and failed 5 of 25 runs. Labels are still exact. It passes with `MIN_DRAW_COUNT=20`. |
| `coordinator/test_etcd_inspector` | The `xfail` of a gateway that shares a member's cut is deleted | Yes. `views/test_witnesses` requires the answer under the same cut, though on a simulated coordinator instead of etcd. |
| `views/test_publishing` | The refusal without a quorum also disables the witnesses | Yes: the same assertions. `test_witnesses` covers the answer with them. |
| `gateway/test_effort` | A contended budget ends at 8M rows, not at the full one | Yes: new behavior, the same tolerance. |
| `gateway/test_saturation` | Refinement stops at 4M rows, not at the minimum | Yes: new behavior, tested at and above the threshold. |
| `sql/test_templates` | Compares a scan's compiled aggregations, not its bound condition | Yes: those are what runs. Two random tests are new. |
| `sql/fixtures/refusals.sql` | `UNIQUE` replaces `PRIMARY KEY` | Yes. `keys/` tests the new feature. |
| `gateway/test_insert_statements` | The barrier is at the first record's write | Yes: both attempts still overlap, and the row count is exact. |
| `replication/test_replica_host` | Waits for the commit before it damages the entry | Yes. A new test covers how followers learn of it. |
| `simulation/workload` | Rows are proposed as not awaited | Yes: as the product does. |
| `views/test_full_disks` | A poll repeats if a log segment disappears | Yes: the same limit. |
| `conftest` | The shared cluster does not learn in the background | Yes, but only `views/test_learned_controls` and other tests' own clusters now run that default. |
| `faults/test_lost_coordinator`, `backup/test_roles_and_owners`, `gateway/test_quotas`, `gateway/test_learned_controls` | Quotas, cache hits and a reused user name | Stricter |
| `views/test_view_lease`, one test of `gateway/test_admission`, one assertion of `views/test_witnesses` | Added, and removed with the lease (137bcdac) | Their subject is gone. |
| `client/test_local_load`, `gateway/test_http_limits`, `gateway/test_refinement`, `model/test_job_steps`, `views/test_background_loops`, `views/test_lost_pieces` | Setup follows renamed or replaced internals | Yes: no assertion changed. |

## The third round on speed

Every change to an existing test between 517aabac and c98837ac, checked by someone who wrote none. No assertion had to be restored, and no seed or row count changed.
Added tests, added cases, and renamed modules, classes and parameters are omitted.

| Test | Change | As strict? |
|---|---|---|
| `faults/checker` | Under 1,000 cells, a shortfall must be gross or significant at 0.01 | Weaker than before, with good reason; see below. |
| `views/test_window_faults` | The five largest costs had to be sampled; now every row whose probability is 1, and those five need at least 1/2 | Yes. The old threshold followed a random pilot. The new check has 3 to 519 rows, though it takes their probabilities from the product's function. |
| `views/test_retention_limits` | An `xfail` on `drop_models` became a test of a cluster; another blocks `plan_alignment`, which replaced `plan_expiry` | Stricter: five exact counts, each `complete`, with training blocked. |
| `keys/test_isolation` | The `xfail` passes, with the lookup timeout at 0.2 s instead of 2 s | Yes: the same query, timeout and value. No test runs the default. |
| `keys/test_storage` | `wait_resolved` refuses instead of `wait_closed` | Stricter: both tables, and the message. |
| `sql/test_fixtures` | The `xfail` of `COUNT(100 / pieces)` is deleted | Yes: `test_undefined_arguments` requires the error. |
| `model/test_streaming` | The largest sample rate is 0.029, not 0.03 | Yes: the new default, the same tolerance. |
| `cluster/test_kernel_signatures` | Checks `run_rounds`, not `bound_cells` | Yes: it is the kernel that Python calls now. |
| `store/test_writer` | A new test expects unchanged size limits | Yes: their doubling was reverted. |
| `views/test_isolation` | Also shortens the new `MAX_PREFETCH_TIMEOUT_S` | Yes: no assertion changed. |
| `views/test_job_slots` | 1,000 hosts need 7 slots, not 15 | Yes: the constant halved, since 15 rebuilds delayed the deltas. |
| `model/test_interrupted_passes` | `EXTENT` replaces `WINDOW` | Yes: the same limit. It had failed since that rename (13c4568a). |
| `keys/test_top_groups` | Limits the contenders in `FULL_EFFORT`, not in `limit_effort` | Stricter: its long timeout had exempted it from the limit. No assertion changed. |

### The checker's rule for few cells

The binomial test counts a lane as a miss if any of its three cells misses, and tests that against 5%. Intervals that cover exactly 95% would miss in 5 to 15% of
the lanes. It also takes repeated answers from one sample as independent. Both make it fail more often than its level of 0.01, so a lower threshold would be unsound.
Only the product's real coverage, near 99%, keeps it from failing by chance. The tests of the rule had neither a significant shortfall nor one of 1,000 cells,
so both conditions could be deleted unnoticed. Each now has a case on either side of its threshold.

### The source since 5740c32b

| Change | Does an interval or a safety rule rest on it? |
|---|---|
| The regression of the models' errors, with its tuned constants | No. It runs after the last round, writes only the estimate, and clips that to the bounds. |
| Outlines, and their threshold of 8,000 rows | No. A cell without a pass gets its hard limits, with their rounding. The selection reads no sampled row. |
| The guess of a column's magnitude | No. It scales the predictor's prior and the regression. The bound on a residual follows from the coefficients that are used. |
| Proofs of a keyed table's groups | The rule "twice as far from 0 as the bound" now only selects the groups to search. A proof is a hard limit or a sampled row. |
| A keyed table's uniform numbers | They are a hash of the sequence number and the table's random id, so `OPTIMIZE TABLE` draws no new ones. The bounds of the two sets subtract linearly, which needs no independence. |
| Pruning a keyed table's top groups | No. Stored rows bound the survivors only for counts, and for sums whose replaced values have an exact minimum of at least 0. **This review missed a wrong answer there**, which a test under load found: a busy gateway listed no leader once corrections had removed the likely ones (fixed in 1cdb4bca). The fix's factor of 0.5 decides only which groups are estimated; `selection_error` still follows from the omitted groups' limits. |
| Replaced witnesses, late key lookups, the wait for gateways | No clock decides an answer: they compare revisions and ticks, and a timeout leads to a refusal or a later load. |

`vulture` found no unused function. Of 17 repeated passages, three were logic, and are merged; the others are imports, options and assignments of fields.

## The bug round after 0.5.0

Every change to an existing test between d04d47b9 and 6f36c05e, checked by someone who wrote none. Two replacements were weaker, and are strict again.
No restored assertion found a bug, and no seed changed. Added tests and cases, and changes that only follow a rename or a signature, are omitted.

| Test | Change | As strict? |
|---|---|---|
| `faults/test_lost_quorum` | Three outages under ingest and DDL, on two gateways, without polling | **No.** It lost the exact count of a filled table, and the cause in the refusal of `exact`. Both are restored, and the rest is stricter. |
| `limits/test_text_work` | Exact chunk counts became upper bounds | **No.** They are exact again, with the new evaluator's values. The limit on a chunk's bytes is new. |
| `gateway/test_sql_views` | `CASCADE` drops another user's view | The refusal was the [bug](bugs/cascade-spares-foreign-views.md). It still requires the table's owner, and `CASCADE`. |
| `gateway/test_sign_in` | The gateway has `--group-role` options | Roles by name were the [bug](bugs/groups-join-roles-by-name.md). A new test requires the refusal without them. |
| `keys/test_storage` | Lost copies are found again, instead of refusing reads | Yes: exact rows at every tick, and the same refusal after a purge. |
| `views/test_witnesses` | A read must fail to confirm, instead of a lease ending; announced views are blocked too; a cut catalog loses a dropped user | Yes: the same refusals, and a dropped user is never listed under a lease. `test_announcements` covers the announced views. |
| `views/test_full_disks` | An `xfail` became `test_removal_on_full_disks` | Yes: no file counts as small, and counts are exact. The `DELETE` has 60 s instead of the 5 s that ended the expected failure. |
| `views/test_late_deltas`, `replication/test_replica_host` | Two `xfail` marks removed | Yes: the same assertions, and a restart. |
| `upgrade/test_upgrade` | A writer cannot alter a table of the 0.5.0 archive | Yes: that release records owners. Older archives still require success. |
| `model/test_fitting`, `client/test_consume`, `gateway/test_console` | The level must be 24; seconds read as milliseconds are bad; the console itself clears a password | Stricter |
| `gateway/test_run_store` | A damaged file has a future time; small dictionaries are shared | Yes: no assertion changed. |
| `gateway/test_insert_attempts` | The first `POST` loses its response | Yes: the client now sends a `GET` before it. |
| `model/test_interrupted_passes` | Clears Python's type cache before it measures | Yes: the same limit, and that cache is bounded. |
| `postgres/fake_gateway` | Refuses to plan a query without a table | Yes: its tests still reach the catalog engine. `test_valid_statements` covers the new route. |
| `conftest`, `coordinator/test_format_upgrade` | Tests use cluster version 4 | Yes, but only the upgrade tests and those that select version 3 now write it. |

New tests that could fail on a busy host were changed:

| Test | Dependence on timing | Now |
|---|---|---|
| `gateway/test_repeated_statements` | A `timeout_ms` of 1 to 5 s could end an `INSERT` before its planted failure, and make a strict `xfail` pass. A response had to be read before a `TRUNCATE` ended. | Only the retries have a short deadline. The `TRUNCATE` is blocked. |
| `gateway/test_abandoned_writes` | A sleep set the length of the fence's hold. | A simulated clock. It fails without the hold. |
| `faults/test_planted_write_bugs` | One attempt had 2 s to reach the planted bug. | Up to six rounds, until the first violation. |
| `views/test_announcements`, `views/test_removal_on_full_disks` | A read had 1 s, and the count of a `DELETE` 5 s. | Both are retried. |
| `faults/test_lost_quorum`, `postgres/test_valid_statements` | PostgreSQL queries had the default 300 ms. | They set `timeout_ms`. |

`views/test_drifting_tables` draws unseeded samples. In three runs, at most 0.3% of cells missed (the limit is 5%), and widths grew by at most 1.15 times (1.5).
The longest step in `limits/test_expression_limits` took 0.19 s of CPU (2 s).

`gateway/test_console::test_group_that_is_excluded_below_a_window_has_rows` now filters with `FILTER`, not `WHERE`. Its assertions are the same. With `WHERE`,
some samples leave a listed lane possibly empty, and the models rightly refuse. That happened for 1 of 16 new tables on 0.5.0 and 2 of 8 later, and for none of the 24 with `FILTER`.
