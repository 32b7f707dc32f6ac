# Independent test of the synopses on a cluster

A tester who wrote none of the model path read the controller's schedule, the nodes' jobs and the gateways' runs, and then
combined features on local clusters of real processes. The five cores were shared and overloaded, so no duration here is a benchmark.

## Promises

| Promise | Check |
|---|---|
| The grids and the sample of an answer cover exactly the rows up to its watermark. | Each random model query was repeated as `exact` with its `as_of` and `lagging_shards`. A miss by more than the interval's width, a missing group or an unmarked empty group counts as a find. |
| Deleted and expired rows never return. | Queries repeat the conditions of earlier deletions. The fault checker has its rules `deletion` and `retention`. |
| No acknowledged row is lost or doubled, and no watermark goes back. | The fault checker. |
| A lost file is rebuilt, and until then only queries that exclude its times are answered. | Deleted files, and an upgrade. |
| `OPTIMIZE TABLE`, `DELETE` and windows finish, and unused files are deleted. | Durations, `GET /v1/status`, and counts of files and descriptors. |

## Finds

No run found a lost row or a grossly wrong answer.

| Find | Measurement | Cause | Fix |
|---|---|---|---|
| Repeated deletions postpone `OPTIMIZE TABLE` indefinitely. | 3M rows: 8 s alone, and a timeout at 60 s beside a `DELETE` every 2 s | Each deletion discarded the settled plan, and cancelled all jobs. | 83661a7: 11 s |
| Consecutive deletions stop all windows. | After 7.1M rows: no window, and 93 deltas | The same cancellation | 83661a7: at most 14 deltas in the readings through 5.8M rows |
| A paused build worker blocks a table's model queries. | 60 s, for a delta of 20,000 rows | Every build had a timeout of at least 60 s. | 4cf5bf7: 3 s |
| A deleted `models` cache directory is not created again. | Every later file stayed in each process's memory. | It was created only at the start. | 4cf5bf7 |
| The total of a column that is newer than the plan is sampled. | 4 of 4 answers had a width. In the fault run, 3 of 9 had, and one of those missed. | A report sums only its plan's measures. | A report also sums newer columns: 4 of 4 exact. `tests/model/test_added_measures.py` |

The last interval is honest, but the fault checker's rule `catalog` requires that total to be inside it every time.

## Runs

| Commit | Run | Result |
|---|---|---|
| 4fb3bae | 4M rows and ingest, two deleting clients, `OPTIMIZE TABLE` | The first find |
| 4fb3bae | 4 hosts, 3M to 6M rows, deletions; killed and paused nodes, a third of all model and plan files lost, deleted caches | 232 answers; 94 of 96,287 intervals missed |
| 4fb3bae | The same faults and a killed gateway, with a retention of 60 s, a model budget of 8 MB, added columns and new group columns | 319 answers; 15 of 106,992 missed |
| 4fb3bae | 40 identical one-row batches; deleting nearly all or all rows; `TRUNCATE`; times from the year 68 to 9900; added, dropped and generated columns in conditions; deleting extreme numbers, NULLs and long texts | 198 answers; 5 of 5,642 missed |
| 4fb3bae | Upgrade of a 0.4.0 cluster that was killed during a `DELETE`: six tables, with `OR`, `FILTER` and subqueries around time filters | 357 answers, 46 of them from models during the rebuild; 6 of 827 missed |
| 0272cfe | `python -m tests.faults run --seed 4101` with 12 scenarios: 13.4M rows, 15,068 queries | **Failed** `catalog` once, by the last find. Coverage was 99.3%. |
| 4cf5bf7 | Shards lag during a `DELETE` and an `ALTER TABLE`; a backup beside a `DELETE` on a generated column; a restore; `recover-shard` of six shards | No find |
| 4cf5bf7 | 100 small tables under a budget of 20 MB, then dropped | Every count was exact. Files, descriptors and the gateways' memory were released. |
| 4cf5bf7 | 34 hosts, where holders assemble the files: deletions, `OPTIMIZE TABLE` and changed columns; then deletions, retention, a budget of 30 MB and faults | 590 answers; 103 of 203,954 missed |

The fault scenarios were `training-kill-controller`, `training-pause`, `training-power-loss-all`, `training-kill-peer`, `pause-two-nodes`,
`pause-gateway`, `kill-gateway`, `empty-disk`, `corrupt-disk`, `lost-coordinator`, `old-disk` and `full-disk-node`. In that run, some
exact queries passed the client's timeout of 8 s, and five deletions passed 40 s. The overload may explain both, but that was not checked.

## Wrong guesses

- Two files with equal content do not confuse a gateway's runs, although these are found by digest.
- Two concurrent, identical deletions count their rows once.

## Not tested

A full cache disk, a `recover-shard` that loses rows, and the other 42 fault scenarios.
