# Slow builds and the tail

**On wide or young tables, views were published before the gateways had laid them out, and every query waited. The controller now
waits for gateways that are advancing, and the p99 holds. With a paused controller, rows of `cdn_requests` are still visible only after 11.8 s.** All runs are `benchmarks.sustained --seed 7 --rows 2e7 --duration 50` on an otherwise idle host
of 32 AMD EPYC vCPUs, with 128 MB/s of raw rows and a node paused for 5 s. Each is **one run**. Stages are mean / max seconds.

## The problem

| Commit d018539e | `cdn_requests`, 1,000/s | 400/s | `many_to_many`, 1,000/s | 400/s |
|---|---|---|---|---|
| p99, ms, in every class of queries | 802 | 128 | 523 | 153 |
| Idle cores | 5.9 | 13 | 4.6, and 3.6 stolen | |
| Visible after, s | 15.5 | 11.0 | | 10.4 |
| The controller's wait for the gateways | 1.2 / 2.1 | | 1.3 / 2.1 | |
| A gateway's load of a view | 1.1 / 3.1 | | 1.0 / 2.8 | |
| A window's reports | 37.6, for 4M rows | 22.9 / 26.7, for 5M | | |

A table of 20M rows samples 12 to 14% of its new rows, against 3% from 100M. So a tick's file has 6.5 to 6.8 MB and its run 69 to 94 MB,
where the store [was sized](synopsis-store.md) for 1.5 and 15. The wait ended after 2 s, and loads took up to 3.1.

## Roofline

On one core with warm memory, a tick of `cdn_requests` takes 0.11 s to decode, 0.17 s to lay out and 0.07 s to copy into its file.
Under load, the worker took 0.69 s: 0.35 of user time, and 0.23 of system time. No function has over 30%, so a cheaper build would move the threshold, but not remove it.

## Options

| Option | Verdict |
|---|---|
| A gateway serves its older view while it loads | Rejected. Another may have served the new one, and only [a lease](view-lease.md) or a second round could exclude that. |
| A longer timeout for all | Rejected. A cold or stuck gateway would delay every publication by it. |
| **Up to 6 s for a gateway that reports, has the published view, and lacks the staged one** | Chosen. A paused gateway stops reporting, and a stuck one lacks the published view after one publication. It only delays a publication, so safety is unchanged. |
| **The new files of a served table are built in parallel from a cost of 0.5 s, instead of 3** | Chosen. A slow publication leaves the next one two deltas. Not timed alone. |
| Sample fewer rows of a fast table | Rejected. Windows keep their deltas' samples, so a bulk load would lose accuracy for good. |
| Slots of their own for a tick's builds | Not built. Waiting for a slot and the files took at most 0.2 s. |

The cost: a table that loads slowly delays the other tables' rows by up to 6 s, instead of 2.

## A window's reports

The guess was the paused node. But a reporter got at least 2.5M rows, so **one thread** fitted a window of 4M. A row of `cdn_requests`
takes 4.3 µs, against 0.4 for `many_to_many`. The minimum is now 2.5M rows or 160 MB of raw rows, which keeps the reports' share of the raw bytes.

## `shipments_3`

Its runs seemed to hang. The generator sorts all of its events when it is created, which takes 32 s for 60M, and the benchmark creates it
in one process after another. `--dataset-rows 6e6` avoids that.

## Visibility after a pause

The paused node is the controller. On `cdn_requests`, the 12.3 s were: 4 s since the last published tick was issued, 3 s until the
takeover, 3.6 s for a delta of those 7 s of rows, and 1.5 s for its run.

| Change | Evidence |
|---|---|
| A delta of over 80M values has less detail at once, not only after a slow one | With the next row, the first delta after the pause took 2.8 s instead of 3.6. Offline, fitting 11 reports takes 0.58 s instead of 1.60, and decoding them 0.09 instead of 0.28. |
| Reports are decoded as they arrive | No gain shown for ordinary ticks: both stages took 1.2 s instead of 1.3 |
| A gateway whose acknowledged rows have had no new view for 2.5 s [looks for a silent node](early-failover.md) | It gains only if the pause begins late between two views. The takeover came 3.4 s after the middle of the run on `many_to_many`, and 4.2 s on `cdn_requests`, against 4.1 in both earlier runs. Only up to 32 nodes: larger clusters were not measured. |

A wrong guess: that the three decoding threads slow each other through the GIL. They take 0.44 s beside a busy thread, and one takes 0.57.

## Result

The first columns have the wait, the parallel builds and the reporters. The second ones also have the three changes above, and other work on ingest and queries.

| At 1,000/s | `cdn_requests`, first | `shipments_3`, first | `cdn_requests`, second | `many_to_many`, second |
|---|---|---|---|---|
| p99, ms | 122 | 274 | 116 | 129 |
| The controller's wait | 1.2 / 2.9 | 0.7 / 1.1 | 1.2 / 1.9 | 0.7 / 2.5 |
| A window's reports; its rows | 8.1 / 9.3; 5.1M | 6.1 / 7.2; 6.1M | 16.9 / 21.7; 5.2M | 4.0 / 4.8; 14.4M |
| A tick's delta | 1.8 / 3.6 | 1.5 / 3.1 | 2.3 / 3.2 | 1.1 / 1.8 |
| Visible after, s: without a fault | 3.7 to 6.4 | 3.2 to 5.5 | 4.7 to 7.0 | 3.3 to 4.5 |
| With the pause | **12.3** | 9.5 | **11.8** | 7.1 |
| Idle; stolen cores | 5.5; 0.1 | 6.0; 0.1 | 4.9; 0.5 | 7.2; 0.1 |

Waits of 2.9 and 2.5 s do not show in the p99, which was at most 169 ms in any 5 s of those two runs. The run of `many_to_many` at d018539e had lost 3.6 cores to the hypervisor,
so not all of its gain is from these changes.

## What is left

- A delta of `cdn_requests` takes as long as a tick, and its run 1.2 s more. Coding the sample is serial in both. Blocks with streams of their own could be coded in parallel.
- The p99 of `shipments_3` rose from 225 to 492 ms during its run, with idle cores and no slow load. Its short data set repeats, so its time range grew from 300 to 900 days. That was not confirmed as the cause.
- Why the second run's window reports took twice as long as the first's is unknown. Their threads have niceness 10.
