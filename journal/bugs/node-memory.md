# A node can exceed its memory

**Found by** a reading of this journal and of the code (known bug 5.10), and the independent test of backups.

**Symptoms.** Under systemd's `MemoryMax`, mergers sized their work for the whole host. A table with 150 added columns, or
with millions of group values, took a node to 4 GB.

| Cause | Fix |
|---|---|
| Only the root cgroup's limit was read. | The smallest limit of the process's cgroup and its ancestors applies. |
| A report summed a whole tier in float64, 600 MB for the wide table. | It sums one slice at a time. In one process, the peak fell from 3,195 to 2,438 MiB, with the same model bytes, in 216 s for 207 s. |
| Its row buffer followed the model's size alone. | It takes at most 60 MB and an eighth of the available memory. |
| Chunks were limited by rows, and a purge decoded its condition's columns for a whole segment. An added column takes no stored bytes, but 8 a row once decoded. | Both read at most 8M values at a time. |
| The key limit counted a text of 4,000 bytes as one key, so dictionaries could pass Arrow's 32-bit offsets. | A text counts once per 128 bytes. |
| First-level tasks took no memory slot, and neither keys nor an extended window made a task large. | They count. First-level tasks have memory slots of their own, since deltas would pile up behind a long job. That changes nothing for them on a host with one training slot. |

The fullest node's peak in MiB, from one run each. "4 GiB" means that each process was told that its host had 4 GiB and four
cores; no limit was enforced.

| Case | Large host, before | After | 4 GiB, before | After |
|---|---|---|---|---|
| 6M rows with 150 added columns, `OPTIMIZE` | 4,447 | 3,311 | | 3,275 |
| Its restore | 2,557 | 1,521 | | 1,797 |
| Its `OPTIMIZE` beside inserts | | | | 3,750; 3,559 with the limit on the row buffer |
| 14M rows, four group columns of 2.5M values | 3,243 | 3,353 | 1,743 | 1,903 |
| 560,000 group values of 4,000 bytes | | 5,526 | | 2,780 |

The key limit follows the host's memory, so the last two tables take more only where there is more. The gateway peaked at
3,696 MiB in the last case, and at 9,265 MiB on the large host.

## A shared budget

Mergers never waited and reserved nothing for keys, and only tasks of 50 MB windows took a memory slot. In one process, a summary of
2M keys took 523, 953 and 1,810 MiB for texts of 13, 36 and 120 bytes, and its merger about as much. A report on 1,000 keys still took 356 to 473.

Each merger, summary and report now reserves its expected peak from one budget per node. One strict budget would deadlock: mergers
on two nodes could each hold what the other's reports need. So a task waits only while another task of its own queue runs, and mergers
have other queues than the tasks that they await. That also keeps first-level jobs from waiting for long ones.

Eight tables of 2.25M keys were loaded and optimized at once on one node that was told it had 4 GiB. Its anonymous memory peaked at
2,834 MiB before and 2,080 after, in 156 and 143 s: one run each, on a busy machine, with no limit enforced.

**Still open.**

- Each queue can run one task past the budget, so the table of 150 columns, whose peak is one job's, gains nothing. Deltas and the
  combining of partitions reserve nothing, and keys of over 64 bytes take more than their reservation.
- A rebuild knows its keys only from the models that still serve, as after a `DELETE`. Otherwise it reserves for the default
  limit, but a new group column can have more.
- A Parquet segment of an old version, and one unflushed block, are still decoded whole.

**Cost.** A table with over 1 GB of distinct long group values, or 370 MB on a host of 4 GiB, is coarsened. A host with little
free memory makes more passes over a large report. Past the budget, the jobs of a queue run one at a time.

**Tests.** `tests/controller/test_host_memory.py`, `tests/views/test_training_memory.py`,
`test_report_allocates_the_sums_of_one_slice_at_a_time`, `test_chunks_of_a_widened_table_are_bounded_in_bytes`,
`test_purge_decodes_the_columns_of_its_condition_in_chunks` and
`test_long_group_values_count_toward_the_key_limit_by_their_bytes`.

**Independent test.** Rebuilds shared the queue of first-level jobs. On a node that was told it had 4 GiB, new group columns for a table of
40M rows kept another table's first-level job waiting for over a minute; with the host's real memory, one finished every 10 s. Rebuilds
now reserve in queues of their own, so up to one more merger and report can exceed the budget
(`test_first_level_job_does_not_wait_for_the_memory_of_a_rebuild`). Five tables on three such nodes then finished `OPTIMIZE`, `DELETE` and
`ALTER` with exact counts, through a controller failover and a lowered and raised model budget.
