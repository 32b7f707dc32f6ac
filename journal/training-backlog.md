# Keeping training ahead of the ingest

**Replaced** by [synopsis-schedule.md](synopsis-schedule.md): each row is binned once, and files are added.

## The problem

On 50 servers of one core, 1 of 20 first-level jobs extended a window. They took 18 to 111 s, the windows grew to 18, and a
node reached 3.05 GB ([scale.md](scale.md#fifth-run)). Figures here are single runs on `freight`. Local ones are from a shared
32-core EPYC host. Pairs such as 63 / 76 are percentages of the cells with 10,000+ and 100,000+ rows, as means per query.

## Roofline

CPU seconds of each step on its critical path, at commit 51de788. The last column includes generating the rows.

| Step | 28M rows, 50 reports | 128M rows, 200 reports | 896M rows, 200 reports |
|---|---|---|---|
| A host's summary | 0.03 | 0.03 | 1.0 |
| Adding the summaries | 0.5 | 2.6 | 3.8 |
| Plan | 1.3 | 1.3 | 10 |
| A host's report | 0.6 | 0.6 | 10 |
| The largest partition; all partitions | 2.6; 10 | 9.4; 39 | About 55, by its bytes; 791 |
| Adding the partitions, and assembly | 0.9 | 1.0 | 17 |
| Sum | 6 | 15 | About 100 |

So a job needed 6 s of 18 to 111. Slow cores and scans explain a factor of three to five. The rest was the schedule: after
42 s, deltas got a job of their own, which learned a new structure and queued for the same slot on every host. The more
jobs overlapped, the longer each took.

Most of the 6 s is independent of the rows. One job at a time, with all pending rows, should therefore catch up by itself.
On 50 servers it did until a merge ran beside it; [the sixth run](scale.md#sixth-run) shows why it then failed.

## The schedule

| Option | Result |
|---|---|
| Pipeline the extensions, with two reports in one plan | Not built. New keys and time buckets change the plan, and it shortens no job. |
| One job at a time, and a parallel one per 60M pending rows (cbd6420) | On 12 servers of two cores at 2M rows/s, three jobs took 10 to 17 s. One took 48 s beside a paused server, which started a parallel job. From then on, every job had 56M to 60M rows, took 94 to 125 s, and extended nothing. |
| **A parallel job also needs twice the running jobs' rows, and takes all pending rows** | A steady chain never meets that. On 50 servers, one slow job still did, and the parallel job took 422 s. |
| Never a parallel job | Not built. A backfill would leave the hosts idle during each plan and assembly. |

The wrong guess was that a fixed backlog shows a need for parallel jobs. On busy hosts it shows a lack of cores.

| Further change | Reason |
|---|---|
| An outgrown window waits for the merge before it, and is extended meanwhile | Overlapping merges each started a window too. |
| Jobs are planned against the models that gateways are still prefetching | The swap cost each link of the chain a tick or more. |
| The number of partitions follows the bytes of all reports, not of the model | 200 reports had 9 partitions, and now have 32. |
| The nodes that reported first combine the partitions | Cores differ by a factor of two. |
| Jobs of 400M rows or more rank ahead of scans on small hosts | On 500 hosts, they are the second level. At niceness 10, two scans leave them 14% of a core. |
| A node reads its own replicas directly | On over 64 hosts, it sent itself up to two of its three shards, at niceness 10. |

None of these six was measured alone.

## Failovers

A new controller discarded every running job. Now the manifest lists each job with a random id, and the merger keeps the
job and its result for 30 s after its last caller has left. An id derived from the rows was rejected: after `recover-shard`,
equal ranges and counts can hold other rows. A successor view and any invalidation clear the list.

New tests suspend an extension, and then delete rows, or stop the controller or the merger. They found no wrong count or
sum. A failed merger still loses its job and its checkpoint.

## Memory

A merger of a 247 MB window with a sample of 3M rows, in a process that starts with 0.25 GB:

| After | Summaries | Plan | Checkpoint | Assembly |
|---|---|---|---|---|
| Peak GB | 0.8 | 1.4 | 1.9 | 1.9 |

A report on 15M rows in that plan added 1.0 GB. Each queue could run one at the same time, also on another job's merger.
Large tasks now share one slot per 4 GiB and avoid the running mergers, and a node retains at most 256 MiB of reports.
A node can still become a merger while it reports for an earlier job. The merger's sums are not partitioned, so 4 GB limit
a window to about 250 MB. Half of its memory is the sample; a smaller one is untried.

## Accuracy on 500 hosts

The fall from 58 / 71 to 47 / 62 was no regression. The second run had 22% of its rows in a first-level window, which has a
third of the second level's bytes per row. Its 200 ad hoc queries of seed 41, on 1,168M rows:

| The query's time range | Queries | Certified | Within 2%, 10,000+ rows |
|---|---|---|---|
| Within the second level | 53 | 63 / 76 | 92 |
| Within the first level or the deltas | 37 | 41 / 60 | 77 |
| Both, or none given | 94 | 42 / 56 | 73 |

Variants of one level, with the same queries. Traffic is in percent of that level's raw bytes, with summaries and plans.

| Level | Variant | MB | Traffic | Certified | Within 2% | Certified; within 2%, per cell with 10,000+ rows |
|---|---|---|---|---|---|---|
| First, 51de788 | | 22 | 4.6 | 47 / 62 | 79 / 89 | 45; 76 |
| | **Planned for a growth of 4** | 20 | 4.3 | 47 / 61 | 80 / 87 | 55; 87 |
| | A density of 5 MB, not 1.2 | | 6.0 | 49 / 65 | 81 / 91 | 46; 76 |
| | A retained sample of 10 MB, not 1.6 | 30 | 4.6 | 48 / 62 | 79 / 89 | 46; 76 |
| Second, cb782b5 | | 212 | 7.8 | 48 / 62 | 80 / 88 | 56; 87 |
| | **A density of 36 MB, not 17, and half the sample** | 198 | 7.9 | 48 / 64 | 80 / 88 | 55; 86 |

The last variant raised the queries within the second level from 63 / 76 to 65 / 80. With the deltas' 2.4%, the levels added
to 14.6%, so both budgets were then lowered by a tenth. On seed 5 at 1,000M rows, without a first-level window, the result certifies
64 / 79 with 6.9% for the second level. **The curve is flat: 1.4 points of traffic buy 2 certified points.**
Neither 10% of traffic nor 65 / 80 is within reach of tuning. Cells under two or more filters certify 12 to 32%, against
71 to 89% under fewer.

One host's messages for a first level, in KB, of 41,000 KB of raw rows:

| Summary: pairs; names; sample | Plan: names; key moments; the rest | Report: keys; density; the rest |
|---|---|---|
| 162; 77; 14 | 69; 111; 112 | 937; 203; 124 |

Coding the summary and the plan against the previous job's would save at most 0.9 points, and is not built.

## Reads

A row is still read five times, against a target of three. The two summary reads take 5 to 10% of a report's CPU. The second
level could take its summary from the first level's checkpoint, but the two checkpoints are on different nodes, and moving
a sample of 130 MB costs the traffic that it saves. Hosts could cache first-level rows between the rounds, which would save
0.03 s a job. Neither is built.

## The roofline of 500 servers

`python -m benchmarks.scale_steps` runs each step that one server would. Times are CPU seconds of single runs on a host whose
load varied, so equal work differs by up to 40%. These are for 210 reports, at commit 2fecc7d:

| Step | First level, 128M rows | Merge, 896M | `OPTIMIZE TABLE`, 4B |
|---|---|---|---|
| A host's summary | 0.03 | 0.2 | 1.2 |
| Adding the summaries | 1.3 | 3.3 | 3.9 |
| Plan | 1.3 | 18 | 20 |
| A host's report | 0.7 | 13 | 55 |
| The largest of 32 partitions; all | 5.1; 53 | 63; 842 | 90; 1,382 |
| Adding the partitions, and assembly | 1.1 | 20 | 28 |
| Sum | 10 | 117 | 198 |
| Seconds of ingest at 2M rows/s | 64 | 448 | |

So windows have a margin of four to six, where 50 servers had none: what grows with the hosts is spread over 32 of them.
The tick had the least margin. One node fetched a delta from each of 1,000 shards every 2 s:

| Parts of a delta of 4M rows | Merger, s, without its calls | All hosts, s | Sent, of raw bytes | In a tick that sends the list of names |
|---|---|---|---|---|
| 1,000: each shard | 0.83 | 5.4 | 2.36% | 32% |
| 500: each node | 0.47 | 3.0 | 1.69% | 17% |
| **210: nodes that hold a replica of every shard** | 0.16 | 1.8 | 1.16% | 7% |

A tree of mergers was rejected, since it sends every point twice. The covering nodes stay the same through failures, because
a new cover means new connections and another list of names for each.

| Change | Result |
|---|---|
| Partitions are ranges of keys, not of whole tiers, and are weighted by rows: a value decodes in 40 to 140 ns | The largest took 1.4 times the mean, not 2.4. Reports grew by 0.3%. A tree and the whole table's key are still indivisible. |
| A combining node decodes one report after another | By arithmetic, it no longer holds 210 coders of 2.4 MB. |
| A partition has at least 0.8 MB of the budget | A first level has 17 partitions, not 32, and the largest is no slower. |
| The cover prefers the node that spoils the fewest other choices | 179 reports for 1,000 shards, not 200. The bound is 167. |
| The controller and the nodes that serve the newest delta do not train | Not measured alone |

Three options were not kept:

- **Several nodes per partition,** each for some of the reports. The merger decodes each result, so by calculation 96 nodes save 17 s
  of 100, for three times the connections.
- **Sums that stay on the combining nodes.** The merger peaks at 1.9 to 2.6 GB, much of it the sample, which assembly needs for every key.
- **No coalescing while the first level is on schedule.** It would save 1.3% of the raw bytes. But slow jobs left 117 deltas in
  `test_slow_jobs_still_extend_their_windows`, which allows 30. A query on 52 deltas took 15.4 and 19.0 ms, against 11.8 and 18.4 on 16.

Earlier traffic figures omitted the copies of model files and coalescing, which add about 3 points. The guess that extensions get
much cheaper as buckets are joined was also wrong: reports fell from 6.4% to 5.3%. The size limit per host was lowered by a ninth.

### 501 nodes on nine machines

Four machines of 8 cores ran 124 nodes each, with a host id per node. A patched scheduler kept the controller and the mergers on five
machines of one core. With 1,002 shards and about 2M rows/s, the controller's machine was 21% busy and the delta merger's about half.
Plan and assembly of a first level took 1 to 2 s each. The shared machines were saturated, so job times say nothing. Their disks filled at
400M rows, an error of the setup, and the run ended before its faults.
