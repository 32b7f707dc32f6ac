# Slow builds and the tail

**On wide or young tables, views were published before the gateways had laid them out, and every query waited. The controller now
waits for gateways that are advancing.** All runs are `benchmarks.sustained --seed 7 --rows 2e7 --duration 50` on an otherwise idle host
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

## Result

| At 1,000/s | `cdn_requests` | `shipments_3` |
|---|---|---|
| p99, ms | 122 | 274 |
| The controller's wait; a gateway's load | 1.2 / 2.9; 1.0 / 2.9 | 0.7 / 1.1; 0.5 / 0.9 |
| A window's reports | 8.1 / 9.3, for 5.1M rows | 6.1 / 7.2, for 6.1M |
| Visible after, s: without a fault; with the pause | 3.7 to 6.4; 12.3 | 3.2 to 5.5; 9.5 |

A load of 2.9 s no longer shows in the p99 of its 5 s, which was at most 169 ms. The p99 of `shipments_3` rose from 225 to 492 ms during the run, with
6 idle cores and no slow load. Its cause was not found.
