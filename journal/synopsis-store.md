# One store of synopses for each gateway host

**All gateway processes of a host map the same few laid-out files, which a log-structured merge keeps up to date. A tick is
servable in about 0.2 s. Loading takes 0.8 to 1.1 cores in workers, and a query reads about 8 runs where 3 to 6 were wanted.**

Since then, processes map a [verified copy in memory](bugs/damaged-cache-file-reached-answers.md) instead of the file, and large dictionaries are
[united incrementally](bugs/tick-cost-grew-with-keys.md).

A laid-out synopsis takes 112 to 125 bytes a sampled row, and a host runs 16 gateway processes. The first working version
(120b480) decoded every file in every process, under the GIL, and a query read one synopsis for each file.

All figures are for `freight` with 400M rows from 500 simulated hosts, on 4 vCPUs of a shared host with a load average of
19 to 26 on 32. Each is one run unless it is a range. No quiet host was measured.

## What a file costs

| CPU seconds | File | Decode | Add | Lay out | Run |
|---|---|---|---|---|---|
| A tick of 4M rows, 120,000 sampled | 1.5 MB | 0.048 | | 0.053 | 15 MB |
| A window of 12M rows | 5.6 MB | 0.22 | | 0.23 | 68 MB |
| 24 such windows | 138 MB | 6.4 | 1.9 | 7.8 | 973 MB |

So the planner predicts 0.1 s for each MB of file. The profile is flat: no function has over 14%.

## Who builds, and where the result lives

| Option | Verdict |
|---|---|
| A loader process that passes memory files over a socket | Not built. Its death loses every run, and a restart is always cold. |
| An elected loader that writes a directory | Not built. A paused, lazy or partitioned leader stops the others. |
| **Runs named by their files; the first process that needs one builds it under a lock** | Chosen. It is the mechanism of downloads, so a slow or full disk has the same fallback. |

- **Workers.** A gateway forks a server before it has threads, which forks workers on demand. They share the loaded kernels,
  and get and return bytes. A dead worker is replaced; without the server, a thread builds.
- **Deletion.** A mapping holds a shared lock on its file. Any process deletes the files that have none, after 10 s.
- **Mapped or anonymous memory.** The guess was that mapped files would lose huge pages. On Linux 7.3 with ext4 they have
  them: 21.1 to 25.5 ms a query mapped, and 21.4 to 25.1 anonymous, alternating. Older kernels were not measured.
- **Read-only arrays** would double every kernel's signatures, so a read-only mapping is presented as writable.
- **Merging decodes the files again.** Keeping the decoded synopses would save the 40% that decoding takes, for about 55% more
  memory. Prefix sums cannot be turned back into exact grids.
- **United dictionaries** take 9 to 21 ms, so they are a shared file too. The first query of a view took 8.5 to 9.3 ms
  longer than the next without that, and takes 1.6 ms longer with it. The rest is small descriptions of each run's columns.
- **Freeing** a large buffer or mapping on the event loop stalled it for up to 290 ms. With that in threads, and huge
  pages for the buffer, the longest stall of a run is 9 to 24 ms.

## When to merge

Two more runs cost a query 1.3 to 3.0 ms of about 21, whether they are deltas or windows. The guess had been 0.3 ms each.

The rule is that of ski rental: a boundary between two runs is removed once its age times a CPU rate pays for the merge. A
slow table therefore ends with one run for each plan, and a fast one with geometric sizes. Simulated for 1,000 s at 2M rows/s
under one plan, with the simulation of `tests/gateway/test_run_planning.py`:

| Rate, cores | Windows of 6 s: mean runs; cores | Of 16 s | Of 120 s | Of 16 s, with a retention of 400 s |
|---|---|---|---|---|
| 0.05 | 11.3; 0.47 | 11.2; 0.43 | 10.8; 0.42 | 11.9; 0.73 |
| 0.1 | 7.6; 0.66 | 7.4; 0.55 | 7.3; 0.46 | 8.7; 0.88 |
| **0.2** | 5.6; 0.86 | 5.7; 0.66 | 5.6; 0.66 | 7.5; 1.06 |
| 0.4 | 5.2; 1.12 | 5.1; 0.91 | 5.1; 0.88 | 6.6; 1.24 |
| 0.8 | 5.1; 1.37 | 4.6; 1.34 | 5.2; 1.03 | 6.5; 1.55 |

At 1,000 queries/s a boundary costs a host about a core, so the rate is 1.2 while any gateway of the cluster is busy. All
processes get that flag from the controller, and so choose the same merges. With 7 to 9 deltas in the view, the benchmark below
had 2.4 runs of deltas and 8.0 in all at the rate 0.2, for 1.04 cores. At 1.2 it had 1.8 and 7.1, for 1.72 cores. Those are
means over time, at a load average of about 80.

Up to two older plans add a run each, since adding files of different plans loses resolution.

- **Stand-ins.** Runs of deltas answer for the window that replaces them until it is built. They must have the same cuts, row
  count, deletions, group columns and shard generations. Merging a new window straight into a large run let them pile up to 20
  runs, so that may delay a window by at most 2 s.
- **Retention** shortens the oldest run, which is the largest. The first design gave each expiring file a run of its own, and
  limited runs to a third of the table. It rebuilt the remainder twice for each expiry, and ticks still waited 2.4 s. Now a run
  is split when its first file has three build times left, and built only if it has six. No simulated tick waits.

## The budget

Tables and then runs get max-min fair shares of 70% of `model_budget_bytes`, and no run gets over 25%. Older runs have more
rows, so they are thinned first. A run's level is the lowest at which its sample fits. That depends on the draw, but not on the
priority of a row that stays, so estimates remain unbiased; a test checks that with samples of four rows.

On 1,000 hosts with 3.2 billion rows, a gateway host started every due merge at once, and had 18 to 23 GB of runs for a budget of 16. Large merges
now wait while their outputs together would exceed 25% of the budget. A simulated cold start of that size stays within 1.25 times the budget, and exceeded
that before. It was not run on machines again. Counting the replaced runs too was rejected: a paused process that maps them would stop all merging and thinning.

Without pressure, older samples are not thinned to the table's present rate, which only saves memory. Nothing in the layout
could be narrowed for free: 3.9 copies of 27 bytes are most of it, and each copy speeds up some class of queries.

## Measured

`python -m benchmarks.gateway_store`, with windows of only 6 s and three plans. The CPU includes merging the pieces of the cold start.

| Table, processes, budget | First view, s | Tick to servable everywhere, ms: median; p90; max | Runs: mean; max | Most mapped, GB | Cores: workers; gateways |
|---|---|---|---|---|---|
| 400M rows, 4, 16 GB | 9.1 | 172; 245; 334 | 8.2; 11 | 3.0 | 0.87; 0.37 |
| The same, with runs on disk | 0.47 | 155; 205; 401 | 7.9; 11 | 2.2 | 0.81; 0.30 |
| 400M rows, 16, 16 GB | 18.3 | 217; 375; 1,479 | 8.4; 12 | 2.2 | 1.14; 0.86 |
| 4 billion rows, 2, 3 GB | 32.7 | 144; 225; 560 | 8.9; 15 | 2.3 | 1.33; 0.20 |

The gateways' share includes the benchmark's timer of 10 ms in each process. 60 TB was only simulated, by the planner.

## What is left

- A merge costs as much as a first build. Runs of disjoint times could be concatenated stratum by stratum instead.
- A cold host waits for all of its files. It could first serve a thin sample, but decoding is 40% of the cost.
- The prefetched models of a `DELETE` or `OPTIMIZE TABLE` are mapped beside the served ones, outside the budget.
- `process_cpu_seconds_total` omits the workers. The benchmarks of a local cluster count them.
