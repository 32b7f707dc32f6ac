# Scheduling synopses

**Problem.** The mixtures' schedule retrained a row 5.7 times on the way to 60 TB, to keep the number of windows low, since a
query paid for each. It needed extensions, merge levels, checkpoints on one node, and settling. Synopses add, and a gateway
adds them itself. So the schedule only has to bin each row once, and to bound the number and the bytes of the files.

**Decision.** One pure policy returns seven kinds of job; [the docs](../docs/training.md) list their conditions. No job leaves state
that another needs, so a failed one is repeated on any node.

| Question | Choice | Rejected, and why |
|---|---|---|
| What does a rebuild use as its plan? | The model's own if it survives; otherwise one settled plan for the table | A plan for each job: files with different structures lose their bins when added. |
| Where do a plan's key counts come from? | The pass that draws the pilot sample | The earlier files, as in the simulation: the merger would download 0.6% of the raw bytes for each plan. |
| Do windows wait for a due plan? | If they have more rows than the current plan was made from, or a new column | Never waiting: the 20M rows of a fast load could get the plan of its first 65,536. |
| Scattered event times expire every plan | The next one waits for an eighth of the planned rows | No limit: each small window would start a pass over the table. |
| Who sets the sampling rate under the budget? | One byte limit for the table, from row counts alone | A limit for each file: a sum of samples has the lowest rate of any, so one tiny delta would thin the table. Actual sizes: the rate would depend on the draw. |
| Where is the base of a subtraction? | In the successor's record | In the served view: it joins files meanwhile, and the shards purge the rows a minute after it switches. |
| A file loses over half of its rows | Fit the others | Subtracting bins more rows, and leaves a depleted sample. |
| Key limit | Kept, on DataSketches' HyperLogLog | Deleting it: every value of a group column is still a stratum. Sketching one hash in eight: it counted 5 values as 0, and 30 as 64. |

## Adding files

An addition copies its inputs once and its result twice, and gateways fetch it again. At 0.6% of the raw bytes in files, one
level of additions would cost about 1.9% in traffic, where the target leaves 1.3. So only small files are added, until a run is long.

These are from the simulator of `tests/views/test_training_simulation.py`, with 180 reporters, 0.4 bytes of file a row, 2 GB for
all files, and jobs that take 5 s plus 1 s for 20M rows. "Added" includes shrinking, and counts rows, although old rows have few bytes.

| Stream | Additions | Most windows | Most deltas | Plans | Per row: read for plans | Binned | Added |
|---|---|---|---|---|---|---|---|
| 2M rows/s, 15 minutes | Chosen | 39 | 47 | 4 | 0.92 | 0.98 | 0.12 |
| ... 1 hour | Chosen | 63 | 140 | 5 | 0.79 | 0.93 | 0.30 |
| ... 1 hour | Up to 256 MiB past 8 windows, and 128 MiB past 12 deltas | 26 | 25 | 5 | 0.82 | 0.93 | 1.82 |
| ... 10 hours | Chosen | 172 | 140 | 6 | 0.14 | 1.00 | 3.84 |
| ... 940 billion rows, in ticks of 100 s and with faster jobs | Chosen | 196 | 3 | 6 | 0.02 | 1.00 | 5.54 |
| 50 rows/s, 1 day | Chosen | 33 | 19 | 5 | 0.69 | 1.00 | 4.53 |
| ... | None | 287 | 152 | 5 | 0.69 | 1.00 | 0 |

One call of the policy took 2.9 ms on the largest of these tables. `tests/views/test_window_faults.py` counts the binned rows on a cluster.

## A table that was loaded and left

Version 0.4.0 trained an idle table again. That would bin each row twice, so now only its open window closes. Single runs of 200 ad hoc
queries on 20M `freight` rows of seed 11, on three nodes that shared four cores with the gateway and the loader. A pair is for
cells with 10,000+ / 100,000+ rows.

| State | Windows built | Certified | Within 2% | Coverage at 0.95 |
|---|---|---|---|---|
| Loaded at full speed, then idle | 1 | 61.7 / 93.9 | 91.5 / 99.2 | 98.3 / 99.0 |
| Loaded at 300,000 rows/s, then idle | 13 | 57.3 / 97.2 | 93.1 / 98.8 | 99.1 / 98.5 |
| ... after `OPTIMIZE TABLE`, which took 38 s | 1 | 72.0 / 99.6 | 96.8 / 100 | 98.4 / 97.6 |

The second state's files took 28 MB, and the third's 41 MB. Deleting 1,957 rows from that one file took 15 s, of which the
subtraction took 7 s: its time follows the file, and no longer the rows.

## Deletions and jobs take turns

A deletion discards the results of running jobs, and new ones waited while it was pending. An independent test showed that this starved
them. Beside back-to-back deletions, 7.1M rows got no window in 90 s. `OPTIMIZE TABLE` took 8 s alone, and over 60 s beside a deletion every 2 s.
Now the jobs that are due when a deletion ends, and a pending `OPTIMIZE TABLE`, finish before the next deletion starts. A single
deletion still waits for nothing. Only the served view is optimized, since both pipelines had been fitting the whole table.

## Upgrades

The first version rebuilt the old manifest's ranges, newest first. That was wrong for the usual case: 0.4.0 settles an idle table
into one model, so there is no newest range. The controller now divides such a range by ticks, with the shards' row counts, and asks
the segments' statistics for each part's event times. A table without a time column is not divided, since no query could use that.

## Limits

- The passes for a settled plan precede the first rebuild, and read the whole table.
- A range without a time column and with over 32M sampled values gets a lower sampling rate, and so does its table.
- A column that is added to a large table is mostly NULL in the next plan's pilot sample, so its bins are poor until a later plan.
- A deleted text can stay in the dictionaries of plans and files until `OPTIMIZE TABLE`.

## Details of version 0.5.0

These supplement [the manual](../docs/training.md).

### Plans

A *plan* has a table's dictionaries, bins, time buckets and each key's resolution. It is made from a pilot sample of
200,000 rows and the keys' row counts in a larger sample, in one pass over the newest 4 billion rows. A plan that fits badly
widens intervals, but does not lower their coverage.

| A table gets a plan when it has new rows, and | Condition |
|---|---|
| It has none | Over 8,192 rows. Until then, the sample has every row, and answers are exact. |
| Its size has changed | Four times, or a quarter of, the rows that it had for the last plan |
| It has gained a column | |
| Its event times have moved | Over 10% of a window's rows are outside the plan's time ranges, and the new rows are an eighth of the planned ones. |

Earlier files keep their plans. A plan's file is copied and audited like a model file. If it is lost, its models are rebuilt.

### Windows

The *delta* of each tick has a sample, and totals for each key. A *window* replaces a run of deltas. It takes their
samples, and the hosts read its rows once more for the grids.

| A window closes when | Condition |
|---|---|
| It is full | An eighth of the planned rows, but at least 50,000 for each reporting host and at most 500M. It stays open for at least 4 s. |
| The table is idle | No new row for 5 s, and over 8,192 rows in deltas |
| It is old | 5 minutes, or an eighth of the `retention` |

A window job takes all waiting deltas. Up to three overlap, once those are 15 s old and would fill two windows. A backlog is divided into parallel jobs of at most 500M rows.

### Other jobs

| Job | When | Rows that it bins |
|---|---|---|
| Add | A plan has over 8 adjacent deltas or windows. Up to 1 MiB of deltas, or 32 MiB of windows, become one file. Past 128 deltas or 200 windows, the limits are 32 and 256 MiB. | None |
| Shrink | The table's files exceed their part of the [model budget](../docs/capacity.md#the-model-budget) by a quarter. Samples are thinned, and grids coarsened. | None |
| Subtract | A [`DELETE`](../docs/changing-tables.md#delete-and-truncate) removes rows from a file. | The deleted ones |
| Rebuild | A model has no usable file. The newest rows are first. | Its own |
| `OPTIMIZE TABLE` | The statement makes one *settled* plan from all rows acknowledged so far, and fits them again. Statements that arrive meanwhile share the next run. | All |

### Training

Rows stay on their hosts. A *merger*, one node per job, adds the hosts' reports and writes a model file for one run of ticks.
A tick waits only for its delta, and all other jobs run at low priority.

## Plans

A *plan* has a table's dictionaries, bins, time buckets and each key's resolution. A table gets its first at 8,192 rows, and another when its size
changes by a factor of four, it gains a column, or its event times leave the planned ranges. A plan that fits badly widens intervals, but does not lower their coverage.

## Windows

The *delta* of each tick has a sample, and totals for each key. A *window* replaces a run of deltas, and adds the grids. It closes at an eighth of
the planned rows (at most 500M), after 5 s without new rows, or at the age of 5 minutes or an eighth of the `retention`. Other jobs add adjacent files,
shrink them to the [model budget](../docs/capacity.md#the-model-budget), subtract deleted rows and rebuild lost files, the newest rows first.

### Resources and failures

A host's training jobs share half of its memory. A job moves to another replica or node after 5 to 60 s without a heartbeat, and survives a change of controller.
If training falls behind, the newest rows have no sums by key for a while, which widens their intervals.

### 500 hosts

The reports of a window take about 2% of its raw bytes, so more hosts get coarser grids. On over 32 hosts, deltas have no sums by key, and small keys
have no extremes. In this simulation, which takes about four CPU hours, all training traffic was 5.8% of the raw bytes:

```sh
python -m benchmarks.synopsis_builder streaming DIRECTORY freight --seed 11 --rows 4e9 --hosts 500 --processes 12
```
