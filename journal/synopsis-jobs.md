# The nodes' jobs: plans, deltas, windows, additions and subtractions

**Problem.** A cluster must build synopses so that a file's grids and its sample cover identical rows after any failure, a
node stays under 2 GB and 4 µs a row, and 500 hosts exchange at most 6% of the raw bytes.

**Decision.** A job keeps no state. Its merger collects one report for each group of shards, verifies the row count, and
stores one file. `model/fitting/{pilots,reports,files,limits}.py` has the steps; the nodes, the simulation and the warm-up call them.

| Question | Choice | Rejected |
|---|---|---|
| Where a window's grids come from | A second read of the rows, on any replica. It costs 33 to 48 ns a row. | Open buckets that a host keeps between ticks. They save a fold of 0.4 µs, but every failure needs a rebuild. |
| The draw | 64 random bits for each attempt. One attempt counts, and a failed one's output is discarded. | A hash of the row: rows have no identity, equal rows would share a draw, and replicas order them differently. |
| Hedges | The first attempt to succeed counts. Its sample's size changes its duration by milliseconds; the hedge starts 2.5 s later. | |
| A delta without a plan | A plan derived from the schema, with a uniform sample. A window of such deltas draws anew. | Attaching that sample: it has no size function, and thinning to the plan's level discards rows. |
| A plan's counts | From a uniform sample of 4M rows, or 1/16, in the pass that draws the pilot | From earlier files. They must be downloaded and decoded, and lack new columns, and on many hosts the pairs. |
| Deleted rows in the sample | The merger evaluates the predicate. It fits the rows again if a column is not in the sample, a tombstone ends inside the range, or the counts disagree. | Matching deleted rows by value: equal rows on both sides of a tombstone's tick need a count of the live ones. |
| Copies on over 32 hosts | Each holder of the inputs builds the file from the same seed. A copy with another digest is not listed. | On few hosts too: it triples the coding of the sample. |
| Memory | A file has at most 32M sampled and 24M grid values. A larger one is thinned, so the controller closes windows before that. | Streaming the sample into the file: it is sorted by key for compression. |

## CPU

All figures are from five cores of a shared 32-core EPYC host, whose load was 15 to 95. Runs differ by up to 25%.

`python -m benchmarks.training_cpu --tick-rows 1000000 --window-rows 9000000 --table-rows 72000000`, on `freight`:

| ns a row | Reports | Sum | Sample | File | All |
|---|---|---|---|---|---|
| Deltas | 640 | 191 | | 57 | 888 |
| Window | 842 | 184 | 93 | 78 | 1,197 |

**Roofline.** A window adds about 130 vectors of four doubles for each row. At one store a cycle, that is about 40 ns, and
reading the row takes 33. The fold takes 655 ns, of which the adding kernel has 312, in six passes over a block that
exceeds the L2 cache. No other step has over 57: dictionary codes, growing grids, ranks of strata, bins, sorting. A delta's
fold takes 375, with no step over 40. So the fold is about nine times its limit, and no small change helps. The untried
lead is to fold the low-cardinality stratum sets as one joint set, which would remove two of the six passes.

| Change | Before | After |
|---|---|---|
| Counting a plan's strata in a sample | 660 + 86 ns a row read, with all of 6M rows counted | 439 + 62, with 4M of 9M. Larger tables count a smaller share. |
| A small delta is one report on a node's replicas, and that report is the file | 70 ms of CPU for 300 rows: three reports, their sum and a file | 14 to 27 ms, by the size of the plan. Version 0.4.0 took 5.4. |
| Blocks of 0.25M to 8M values instead of 2M, or of equal sizes | 542 ns a row of a window | 447 to 547 from 2M to 8M, and no order between them on `shipments_2`. At 0.25M, twice that. Not adopted. |

`benchmarks/node_cpu.py --nodes 4 --hosts 4 --gateways 1`, with three replicas, alternately with version 0.4.0. The
generator and the gateway share the five cores.

| Run | Version | µs a row | Until the nodes are quiet, s | Peak of a node, GB | Training traffic, % of raw |
|---|---|---|---|---|---|
| 40M rows without a rate limit | Synopses | 3.17, 3.39, 3.47 | 61, 63, 63 | 1.04 to 1.30 | 10.5 to 11.8 |
| | 0.4.0 | 3.15, 2.90, 3.24 | 58, 53, 62 | 1.24 to 1.28 | 7.1 to 9.5 |
| 16M rows at 400,000 a second, once | Synopses | 4.99 | 51 | 0.75 | 17.8 |
| | 0.4.0 | 4.67 | 55 | 0.95 | 17.3 |

The guess that one training instead of five would halve the CPU time was wrong at these sizes: there is no gain. Small
tables pay for their plans, and for samples of 7 to 20% of the rows, each of which is coded five times. A backfill runs at
290,000 to 315,000 rows a second for each core of the nodes, or 130,000 with the generator and the gateway counted.

A delta's job, with three nodes in one process, took a median of 61 ms for 300 rows, 93 ms for 50,000 and 340 ms for 500,000.

## Deltas on a saturated host

With 32 nodes and 22 busy gateways on one host, rows became visible after up to 28 s. A tick starts when the last one's delta
is stored, so a slow delta gives the next one more rows. Past 200,000 rows a node, each shard then sent its own report, and the
merger had 32 to add instead of 12.

The guess was a priority inversion on the GIL. It was wrong: with 24 nodes and three busy loops in sessions of their own on five
cores, a report took 1.54 s, of which it ran for 0.11 and waited for a core for 1.39. The nodes of a local cluster share one session, and
so [the CPU weight of one gateway](gateway-serving-cost.md). These changes shorten the work; they do not change that weight.

| A tick of 20M rows, in s | One report | The merger, in one thread | ... decoding in three | ... with ten busy loops: in one; in three |
|---|---|---|---|---|
| 32 reports | 0.25 | 1.56 to 1.75 | 1.54 to 1.69 | 3.3 to 6.0; 2.7 to 3.2 |
| 12 reports: groups up to 1M rows a node | 0.57 | 1.02 to 1.05 | 0.72 to 0.85 | 1.5 to 2.7; 1.5 to 2.1 |
| ... without pairs and sums for each key | 0.27 | 0.44 to 0.54 | 0.44 to 0.45 | 1.1; 0.7 to 1.0 |

All three are adopted. An earlier trial of the threads, on smaller reports, had shown no gain. The last row widens the intervals
of the newest rows, so it applies only for 20 s after a delta of over 5 s. On the 24 starved nodes, at 400,000 rows a second and with
a threshold of 3 s, a delta took a mean of 2.38, 1.61 and 1.64 s with it, and 2.70 and 1.86 s without. The 32-core run was not repeated.

## Memory

The peak of any node, in GB, for one file of 40M `freight` rows with a sample of about 3M:

| | Windows | `OPTIMIZE TABLE` | `DELETE` |
|---|---|---|---|
| First version | 1.79 | 2.48 | 3.05 |
| The sample coded in blocks, and a subtraction with one builder | 1.88 | 2.14 | 2.57 |
| ... and the heap trimmed after large tasks | 1.30 | 1.76 | 2.25 |
| ... and no copy of a single sample, with a trim before the encoding | 1.35 | 1.85 | 1.67 |

Coding a sample of 4.6M rows as one table took 1.3 GB of scratch memory. Without trimming, an idle node kept 1.1 to 1.7 GB; with it, 0.4 to 0.6.
That `DELETE` removes 15,000 rows, and takes 14 to 21 s, because the whole file is decoded and encoded.

## Traffic of plans on 500 simulated hosts

| Rows of the table | 4M | 256M | 1,024M |
|---|---|---|---|
| Pilot reports as self-contained deltas, MB | 51 | 103 | 167 |
| ... under an empty reference, without extremes | 32 | 63 | 109 |
| Copies of the plan | 39 | 94 | 122 |

All plans of a stream add to about 1.6% of its raw bytes at 400M rows, and 0.25% at 4 billion. The
[earlier simulation](synopsis-fitting.md) had estimated 0.96 and 0.14, and sent two copies of a merged report where a cluster sends three.
Its totals thus become about 8.4% and 4.9%. These are computed; the streams were not simulated again. On a cluster, divide
`sent_bytes.training` of the status by the tables' `raw_bytes`.

## Details of version 0.5.0

These supplement [the manual](../docs/training.md).

### Resources and failures

- No tick waits for these jobs. They run in threads at niceness 10, or 2 to 4 on a host with fewer than six cores. A window's merger has 2.
- The shards of one host report together, from any caught-up replicas. Windows, other jobs, jobs from 400M rows and jobs from 10 billion
  rows each get a slot per three cores.
- A node's jobs share half of the host's memory, divided among its nodes. Past that, a task of over 64 MiB waits until it fits, or until
  its queue is empty. One file has at most 32M sampled values and 24M grid values.
- For 20 s after a large delta has taken over 3 s, large deltas have no sums for each key. That widens the intervals of the newest rows.
- A job moves to another replica or node after 5 s without a heartbeat, or up to 60 s for a large one.
- The manifest lists the running jobs, and a merger continues for 30 s without a controller, so a new controller resumes them.
- From its second failure, a job of a million rows or more is split in two, and waits up to 60 s.

### Limits that follow the hosts

| Condition | Effect |
|---|---|
| Any | The reports of a window take about 2% of its raw bytes, beyond one entry for each key. More hosts get coarser grids. |
| Any | Below 200,000 rows per node and tick, or up to a million on more nodes, about 36% of the nodes build the deltas, each for all its replicas at once. |
| Over 32 hosts | Deltas have row counts for each key, but no sums. Reports are rounded more coarsely, and small keys have no extremes. |
| Over 32 hosts | The holders of a window's deltas each build its file, so that the sample is not sent again. |
| Over 64 hosts | Below 50M rows per host, such a subset also reports. It omits the controller, the mergers and the holders of the newest delta. |

### 500 hosts

```sh
python -m benchmarks.synopsis_builder streaming DIRECTORY freight --seed 11 --rows 4e9 --hosts 500 --processes 12
```

This simulation sends every message through the product's byte formats, and stores no rows. It takes about four CPU hours.

| Traffic of `freight`, % of the raw bytes | 400M rows | 4 billion rows |
|---|---|---|
| Deltas, and two copies of their files | 2.95 | 2.29 |
| Window reports, and three copies of their sum | 4.44 | 3.25 |
| Plans and their pilot samples | 1.77 | 0.27 |
| All | 9.2 | 5.8 |

The table is of commit d0fef0b. It omits framing, and the additions of small files.
