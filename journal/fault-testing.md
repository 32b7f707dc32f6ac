# Fault testing on real processes

The simulator covers one shard's state machines. It cannot show that the processes, files, sockets and etcd together keep
the promises. `tests/faults` was written from the requirements and the docs by a model that wrote none of the product. It
read the product's source to plant bugs, to start clusters and to explain failures.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How is one lost or doubled batch seen? | Every row has its batch id and a random checksum, and `exact` groups by batch. | A table total, in which a loss and a duplicate can cancel and which names no batch. |
| What is the true value of an estimate? | Regenerated rows, selected by the acknowledged watermarks. `exact` fills in where those leave a range. | `exact` alone: a row that both paths lost would pass. |
| How is a dropped shard seen in `model` mode? | Unfiltered counts per lane must fall within the acknowledged bounds in every answer. | Coverage alone. With acknowledged rows lost, model coverage was still 95.3% in one run. |
| How is a missing fsync seen on one host? | A start-up hook logs each fsync's file size, and the test truncates to it. | SIGKILL, which keeps the page cache. |
| How many writers? | 64 slow ones. | The first runs had 8 fast ones. All of them soon waited for a paused gateway or a dead shard, so little was written during those faults. |

## Runs

Local runs had 5 nodes, 3 gateways and 3 etcd members on a 32-core host that other work kept at a load average of 30 to
210. Cluster runs had nine 2-core virtual machines.

| Run | Source | Faults | Rows | Queries | Result |
|---|---|---|---|---|---|
| Local rehearsal, 3 nodes | bb19520 | 2 | 1.1M | 1,807 | Clean |
| Local, seed 1 | bb19520 | 21 | 9.6M | 18,633 | Clean; showed bug 2 |
| Cluster, seed 11: kills, pauses, partitions, power loss | about bb19520 | 11 | 23.1M | 18,981 | **`watermark_order`, 6 times**: bug 1 |
| Cluster, seed 12: clocks, slow and full disks, replacement | f071cb7 | 10 | 30.6M | 18,054 | Clean |
| Local, seed 2 | f071cb7 and the fix | 10 | 7.8M | 10,459 | **`progress`**: see below |
| The same scenarios and seed | 163719e | 10 | 7.8M | 9,802 | Clean |
| Cluster, seed 11 again, and a full disk under etcd | 163719e | 12 | 31.1M | 19,700 | Clean |
| Local, seed 3, every scenario | 163719e | 27 | 19.3M | 25,899 | Clean |
| Local, seed 4 | Working tree at 0c547c7 | 6 | 5.1M | 6,508 | Clean |

No run lost, doubled or changed an acknowledged row. Coverage was 99.7% or more in every class at a stated 95%, so on
these smooth rows the intervals are conservative. The machines cost 13 core-hours.

## Bugs

**1. An exact answer took back a shard.** With four machines cut off from five, three shards lagged, and one had no
replica on the majority's side. `model` answers covered that shard up to its last watermark. `exact` could not scan it, so
it answered `partial` with `null` for that shard: its counts fell below those of earlier answers, and rose again in the
next `model` answer. It was labelled and deliberate, and the interface defines `null`, so relaxing the rule was an option.
But `as_of` is meant to be the only way to go back. Such a query is now refused, retryably, and the message says how to
omit the shard with `as_of`. The cost is that `exact` needs that extra step while a shard has no reachable replica. The
repeated run had 6 such refusals and no violation.

**2. Two pages said that inserts continue without the coordinator.** They stopped for the whole of a 36 s quorum loss,
because a gateway's one-second catalog lease guards inserts too. That is safe, and dropping a table or a user relies on it,
so the pages were corrected.

**The progress failure.** One batch took 26.3 s during `replace-replicas`. The client sent nothing at all for 24.6 s of
it, its 8 s timeouts fired after 24 s, and the etcd leader logged late heartbeats in the same period. The host's kernel
log shows a page cache drop and a snapshot of the virtual machine within about two minutes of it. So the host stalled,
although the cause is not proven. No limit was changed, and the report now prints the client's longest gap. In the one
repeat, that fault's longest write was 2.3 s. The repeat also showed that corrupting files consumed the schedule's random
numbers, so one seed chose other targets afterwards; corruption now has its own generator.

## Planted bugs

| Bug | Attempts on real processes |
|---|---|
| Acknowledging before fsync (one sync a second) | One emulated power loss: caught once, **missed** once, since the rows must be unsynced on all three replicas. Four in a row: caught on both seeds. A real power loss of nine machines: caught, with 5 damaged batches in one table. |
| No fencing | **Missed** three times, then caught; see below. |
| An old disk votes | Caught in both runs. |
| A retry is stored twice | Caught in both runs, within 2 s in the first. |
| A lagging shard is dropped | Caught in both runs. |
| A gateway skips the floor read | One pause: caught once, **missed** once, since a resumed gateway usually loads the new view before it answers. Six pauses: caught on both seeds. |

No fencing took three wrong guesses. Each left two primaries, and failed only the progress rule.

1. *Pause a node.* Gateways abandon a call as soon as they see a new epoch, so nobody heard the former primary.
2. *Pause a node, a gateway and an etcd member together.* The history showed no answer from the former primary either.
3. *Keep a gateway from the coordinator, so that its routes stay old.* Its catalog lease refused the inserts (bug 2).

What works is to pause the node, pause the gateways a second later with their calls pending, and after the failover resume
the node half a second before them. The stale acknowledgement is then already in their sockets. That is the
`deposed-primary` scenario.

## Not changed

- While a shard has no quorum, a client that retries one batch at a time stops at the first key whose home is that shard.
  That is documented, and it makes one shard's outage a full write outage for such a client.
- After a power loss of all machines, writes resumed 9 s after the processes were started.

## After the last fixes

The full local schedule ran twice more, unchanged: seed 77 at a77392d, and seed 78 at b8606e1, which has the last change to
the source. Both passed. The second had 19.8M rows and 26,649 queries. The runs on separate machines were not repeated.

## Operations, retention, DDL and PostgreSQL

| Question | Choice | Rejected |
|---|---|---|
| How is retention checked? | A third table with a 20 s retention, whose ledger bounds also follow `retained_since`. Models and scans then face the same rule. | A separate test without faults. |
| What may a failed DDL statement have done? | Anything, at any later time, since a paused gateway may still run it. Its table or user is abandoned. | Retrying it: a late `DROP TABLE` would hit the next table of that name and look like lost rows. |
| How does a fault hit training? | `OPTIMIZE TABLE` repeats on all tables, and the fault waits for a runnable thread at niceness 10. | A delay after the statement: training these tables takes a fraction of a second. |
| How is "no answer is lost" tested in CI? | A quarter of the load and a 5 s timeout. The full schedule keeps the default timeout. | The full load: on two shared cores, 2% of the queries failed for lack of CPU. That showed bug 3. |
| How does an upgrade test see the old models? | A gateway answers from its cache before any node starts. | Starting everything: nodes retrain idle tables at once, and would hide an unreadable file. |
| Which memory cap? | `RLIMIT_DATA`, set on the running gateway. It needs no privileges. | `RLIMIT_AS`, which counts mapped models; a cgroup, which CI may not have. |

| Bug | Found by | Now |
|---|---|---|
| 3. Renewing the catalog lease had 300 ms, not the documented second, so a busy gateway answered 503. | The TLS run on two cores | Fixed |
| 4. Groups times outputs had no limit: one query exhausted 2 GiB, after 37 CPU seconds. | Memory cap | A limit on cells |
| 5. Unfinished query bodies were not counted: 1,200 of 2 MiB hung the gateway. | Memory cap | 429 |
| 6. Decompression was outside the in-flight limit: eight 1 MB bodies got 500. | Memory cap | One at a time |
| 7. Valid Parquet with `DELTA_BYTE_ARRAY` text was refused as invalid. | A search for expanding inputs | Fixed |
| 8. Running out of memory was reported as an invalid CSV file. | Memory cap | 429 |
| 9. libpq hid the reason for a refusal at the connection limit, and a long catalog query got "table does not exist". | Limits | Fixed |
| 10. A resumed gateway answered 401 to a user who was created during its pause. | `pause-gateway`, rule `catalog` | Fixed |
| 11. While a shard lags, no later rows expire, on any shard. | `kill-two-nodes`, rule `retention` | See below |

The first full schedule did not show bug 10; a run for another purpose did. A `catalog` violation under the planted
watermark bug, which pauses gateways six times, was put down to that plant without being read, and was probably bug 10.

| Run | Source | Faults | Rows | Queries | Result |
|---|---|---|---|---|---|
| Local, seed 101 | 174b091 | 36 | 23.2M | 27,318 | Clean |
| Local, seed 102, with a 3 MB model budget | f4568d7 | 36 | 23.6M | 28,117 | **`retention`, 418 times** |
| Six planted bugs | ba5a51c | | | | All caught |
| Six machines, seed 2027 | 44b6425 | 14, and 8 planned changes | 34.4M | 21,308 | Clean |
| Rolling restart from 0.1.0 | ba5a51c | 9 | 2.6M | 2,951 | Safe, but **`progress`** |

**The retention failure.** Two nodes were down for 40 s, and rows of 53 s were still served under a 20 s retention, with
a truthful `retained_since`. The view drops only a prefix of models that ends on every shard, and the lagging shard's
rows arrive in one model that ends when it returns. The rule was meant to allow that, by counting from published
watermarks without lagging shards. It fired because it also took `as_of` values for such watermarks. Those are now left
out, and the same history then passed. The stall itself contradicted the docs, so it was reported as a bug too.

**On six machines** (7.8 core-hours), one gateway refused 6 queries and delayed others for 3 s when an etcd member was cut
off outbound. The other process on its host did not. The likely cause, not confirmed, is that a catalog change made it reload
the catalog from the silent member. Earlier runs had no DDL during faults.

**Mixed versions.** Model chunks and training calls changed on the wire. From the second upgraded node until the gateways
were upgraded, every model query got 503 and inserts got 429. Nothing was lost or wrong. A stopped cluster upgrades
cleanly: besides the stored archive, a killed one with etcd and 6M rows had equal exact answers, and 831 of 834 intervals
from its old models held the true value.

**A wrong guess.** Ten queries failed in the first rolling restart of gateways. They had used pooled PostgreSQL connections
to a gateway that had restarted before, so the client now discards closed connections, as any pool does.

**The rewritten query path** was compared with itself on 2,456 random queries over freight rows, idle and under ingest,
at the default and a 20 MB model budget. Every top-N result equalled the unpruned one, and the cached statement templates
gave the same answers as the general parser on another gateway. Of 4.75M cells, 541 were outside their interval.

## A failed run beside the test suite

Each run had seed 121, `--mean-row-count 3000` and eight scenarios: `kill-controller`, `pause-node`, `training-kill-controller`,
`training-power-loss`, `training-pause-peer`, `old-disk`, `cut-node-controller` and `slow-disk-node`. No run lost or changed a row.
[ticks-under-load.md](ticks-under-load.md) has the cause and the changes. Runs 4 to 7 were starved on purpose: two at once on six shared cores.

| Run | Source | Host load | Write; visible, s | Exact queries past the 8 s timeout | Result |
|---|---|---|---|---|---|
| 0 | About 2fecc7d | The test suite | 15.7; 21.6 | 35 of 133, with other failures | **`progress`, 3 times**; the output was not kept |
| 1 | 2fecc7d | 16 to 28 | 3.8; 5.8 | 0 of 103 | Clean |
| 2 | 2fecc7d | 23 to 51 | 3.4; 7.4 | 1 of 131 | **`unexpected_error`**: bug 12 |
| 3 | About d86592e | 23 to 41 | 5.0; 5.9 | 0 of 129 | Clean |
| 4 | 2fecc7d | Starved | 2.8; 5.9 | 0 of 151 | Clean; 17 estimates failed |
| 5 | As run 3 | Starved | 4.1; 10.7 | 9 of 161 | Clean; 4 estimates failed |
| 6 | 2fecc7d | Starved | 3.3; 7.2 | 0 of 142 | Clean |
| 7 | As run 3, with a switch interval of 0.5 ms | Starved | 3.8; 9.3 | 6 of 154 | **`progress`**: a timeout in `cut-node-controller` |
| 8 | About 92ebf8c, with the hedges as before | 27 to 63 | 3.9; 7.8 | 0 of 124, but one took 8.0 s | Clean |

**Bug 12.** A query waited for `min_watermark` while `ADD COLUMN` ran. Its view then had a delta with a text column that its schema
lacked, and it got HTTP 500. A model set now takes the columns that its models have beyond the schema.

**Bug 13,** from the simulator. If at most one fast sync followed a slow period, the disk counted as slow until the next sync, so an idle
shard never returned to its preferred primary. Ticks hide that in a real cluster. Only a slow or stalled sync now renews the verdict.

**The exact query that failed after a zone was lost** ([doubling](benchmarks-of-the-mixtures.md#doubling-under-load)) left no history. The code had one
such path: if a primary dies just after it closes a tick, both followers refuse that tick after 0.5 s, before their election. A scan now
retries for 4 s. A test with injected errors covers it; the loss of a zone was not repeated.

## Version 0.3

The load gained a table with a `DELETE` about every 15 s and new group columns about as often. Each `DELETE` matches only
acknowledged batches, so its retry is harmless and the legal counts form a short list. The short runs of pytest keep their load.
The power loss now skips SQLite's files, whose syncs the hook cannot see. It treats every other file as before, so only a
real power loss tests the nodes' copies of the coordinator. [The independent check](independent-check.md#backup-recovery-and-upgrade) lists the bugs.

| Local run | Source | Faults | Rows | Result |
|---|---|---|---|---|
| `backup`, seed 1 | Before f2973b1 | 12 | 26M | **Failed** in the last round: a restored table refused a loaded file. An earlier attempt had stopped on an unsupported statement of the test. |
| The same, after the fix | d63d5a9 | 12 | 22M | Clean |
| Seed 1901 | Before f2973b1 | 7 | 6.1M | Clean |
| A rebuild under running servers with TLS, seed 1902 | d63d5a9 | 1 | 5.1M | A clean history, but **4 shards stayed under-replicated**. A second try did not reproduce that; a unit reproduction did. |
| Seed 1903 | 070a528 | 10 | 6.2M | Clean |
| Half of the 54 scenarios, seed 1910 | 85c3a22 | 27 | 27M | **`progress`**, in `cut-coordinator-gateway-one-way` |
| The other half, seed 1911 | 85c3a22 | 27 | 31M | **`progress`**, in `cut-node-node` and `cut-gateway-controller` |
| `backup`, seed 1912 | 85c3a22 | 12 | 26M | Clean |
| A killed cluster of 589413b, and the steps of its docs | 85c3a22 | 1 | 10M | Clean |

The two failed halves ran at once, at a load average of 16 to 40 on 32 cores, and were not repeated. They violated no safety rule.
Of the 955 exact queries that overlapped a cut link or a slow disk, 7 passed the client's timeout of 8 s. None of them had `as_of`, so each waited
for a tick, and 4 were sent before their cut began. The cause is not established. The obvious guess, a busy host, does not explain everything:
the two clusters' watermark ages had a correlation of only 0.2. During `empty-disk` and `old-disk`, one cluster's watermark was 9 to 11 s old while the
other's was 1 s old, and in `empty-disk` a batch took 16.5 s to become visible. The next thing to try is the same run without the deletions.

One run on eight virtual machines (85c3a22, seed 1920, 8 core-hours) violated no rule; docs/fault-testing.md has its figures. Five pauses added
3.0, 0.8, 0.2, 2.4 and 2.4 s to the slowest exact query, so the limit of 2 s is still missed. The p99 of estimates, a third of them in `auto` mode, was 1.1 to 9 times
that of the quiet first seconds, when the tables were also smallest. The full disk reached the nodes and the gateways, but etcd logged no failed write in its 12 s.
The restore went into the same cluster, after the load had ended.

## Version 0.4

The earlier halves' lists were not kept, so these are the first and last 27 scenarios in the order of seed 1910. They ran at once,
on five and six cores of a shared host, before [abandoned deltas](bugs/abandoned-deltas.md) were cancelled. No safety rule was violated.

| Local run | Source | Scenarios | Rows | Result |
|---|---|---|---|---|
| Seed 1910 | a680e34 | 27 | 27M | **`progress`**, in `cut-node-gateways`: one exact query passed 8 s |
| Seed 1911 | a680e34 | 27 | 31M | Clean. Exact queries passed 8 s in `rolling-restart`, which no rule forbids. |

The failed query overlapped a mistake: a profiler that suspends its target was attached to four nodes for about 6 s, and the controller changed.
That is the likely cause, but the half was not repeated. In `empty-disk` and `old-disk`, batches were visible within 3.0 and 2.5 s.

Each cluster used about 4 cores. In one sample of 4 s on five cores, the nodes' event loops waited for a core 2.3 times as long as they ran,
and an exact query without `as_of` typically took 1 to 3 s.

With that cancellation, a run of `cut-node-gateways` alone (seed 1910) was ended by an outer limit of 130 s and has no verdict.

[Traced runs](bugs/slow-ticks.md) then found two causes of slow ticks. Each run below had eight cores of a shared host, unless it says otherwise.

| Local run | Source | Scenarios | Result |
|---|---|---|---|
| Seed 1910 | 189c1a4 | 27 | Clean, with exact queries of up to 5.2 s under cuts |
| Seed 1910, traced | 189c1a4 | 9 | Clean, with exact queries of 8.0 s in `rolling-restart` |
| The same | About 9875be5 | 9 | Clean; 7.2 s |
| Seed 1910, traced, on four cores | 189c1a4 | 8 | Clean; 4.4 s |
| The same | 9875be5 | 8 | Clean; 6.5 s |
| Seed 1910 | 3a8ce08 | 54 | **`progress`**, in `cut-node-controller`: [a refused `as_of`](bugs/returning-shard-refuses-as-of.md), and no stall |
| Seed 1911 | 08f0e76 | 54 | Clean; 4.6 s under cuts, and 6.5 s in `kill-controller` and `rolling-restart` |
| Seed 1910 | 8802aa2 | 54 | Clean; 4.3 s under cuts |
| Seed 2117, on shared cores | About ca2aee2 | 9 | **`idempotency`, `unexpected_rows`, `retention`**: a [new fix](bugs/retry-acknowledges-expired-rows.md) let a resend revive expired rows, and others expired late. 88507c8 and 3ae59de fix both. |
| Seeds 2117 and 2118, on shared cores | About 3ae59de | 2 each | Clean |
| Seed 2117, on shared cores | About 3ae59de | 9 | **`retention`**, by 2.5 s: [open](bugs/retention-waits-for-lagging-shard.md). A time limit cut its last phase, so its two `progress` violations are inconclusive. |
| Seed 1911 | c292406 | 54 | **`progress`**, in `cut-coordinator-gateway-one-way` and `cut-node-controller-one-way`: exact queries failed or timed out, and visibility took 15.1 s. No safety rule was violated. Both fell within three minutes in which two test suites used the host's other cores and its disk, and in which the other faults were slow too. That this was the cause is not shown. |

### The failed run of seed 1911

These are all runs of the search for [its cause](bugs/slow-ticks.md#the-run-of-seed-1911-at-c292406), and for that of the [stall on 260 nodes](bugs/busy-controller-deposed.md).
Other work used the host's other cores. All but the marked one had a hook that times each phase of a tick. No safety rule was violated.

Seed 1911 at 43fdf67, with `cut-coordinator-gateway-one-way` and `cut-node-controller-one-way`. The four runs on two cores ran at once, with the training slots and niceness of eight cores.

| Cores | Condition | Result |
|---|---|---|
| 8 | None | Clean; exact queries of up to 1.8 s |
| 8 | 100 ms added to each sync of nodes and gateways | **`progress`**: the status reported slow disks for 90 s, so the second cut did not run. 6.1 s in the first, when new shards held their first elections. |
| 3 | None | Clean; 5.7 s |
| 8 | First 50 s of load without a fault, and about 14M rows in each of two tables | Clean; 2.9 s |
| 2 | None | **`progress`**: exact queries timed out in the second cut |
| 2 | Deltas are hedged after 10 s | **`progress`**: the same |
| 2 | No niceness | **`progress`**: in both cuts |
| 2 | Both changes | **`progress`**: in both cuts, and visibility took 21.9 s |

Seed 6701 on eight cores, with `--light-load --mean-row-count 4000` and one host per node. The five scenarios are `kill-gateway`, `kill-controller`, `pause-node`,
`pause-gateway` and `pause-controller`.

| Source | Nodes | Scenarios | Result |
|---|---|---|---|
| 43fdf67 | 190 | `pause-controller`, `pause-node` | Clean. Visibility took 15.3 s, and exact queries passed 8 s, which no rule forbids in a pause. |
| 43fdf67 | 260 | Five | **`progress`**: not healthy within 90 s of the first. Visibility took 42 s, and a live controller was deposed. |
| 43fdf67 | 190 | Five | Clean; 13.5 s, and exact queries passed 8 s |
| 43fdf67, without periodic checkpoints | 260 | Five | **`progress`**: not healthy within 90 s of the second; 29.7 s. Two live controllers were deposed. |
| The same, with the change of 46655a1 | 260 | Five | **`progress`**: not healthy within 90 s before the first. The controller stayed. |
| 46655a1 | 120 | Five | Clean; 4.0 s. Two exact queries that overlapped the controller's pause took 5.9 and 5.5 s. Both went through the gateway whose own pause had just ended. |

One run of seed 1911 at 46655a1, on eight cores and without the hook, was clean, with exact queries of up to 3.2 s. It had `pause-controller` twice, `kill-controller`,
`pause-node`, `cut-gateway-controller`, the two one-way cuts and `pause-controller`. Each paused controller was replaced within 1.3 s.

### Full runs after those changes

Each had all 54 scenarios and eight cores of its own. The test suite and other clusters used the host's other cores.

| Seed | Source | Result |
|---|---|---|
| 1911 | e0651dc | Clean; exact queries of up to 5.8 s under cuts |
| 1910 | 3a9f15c | Clean; 5.4 s |

## Coverage of few cells

A short run failed `coverage` with 58 of 62 intervals in `auto` mode, beside 99.6% of 32,996 in `model` mode. All 62 were of one answer. Two lanes missed
in both `SUM` and `AVG`, by 0.25 and 0.06 half-widths, and the next `model` answer had the same misses. At a true 95%, the old rule fails 46% of
such answers. Under 1,000 cells, a shortfall now counts
only if it is significant at 0.01, or if any cell is over a half-width outside its interval. Larger sets keep the plain 95%.
An independent review accepted this, and had the test count lanes. It is weaker for small sets: of 31 lanes, 6 narrow misses fail where 2 did.

## Details of version 0.5.0

These supplement [the manual](../docs/fault-testing.md).

True values come from regenerating the rows. Where a batch spans the watermark or a shard lags, they come from `exact` at
that watermark, which is itself checked against the bounds that the acknowledgements imply. Coverage leaves out correct
values of zero width, and counts a missing group as a miss.

### Load

| Stream | Content |
|---|---|
| Inserts | About 30 batches a second, by a writer, into three tables: one per placement, and one with a retention of 20 s. A failed attempt moves to the next gateway under the same key. One batch in ten is abandoned within 20 ms and resent, and one is sent to two gateways at once. |
| Replays | One old batch a second, 30% of them with other rows. |
| Estimates | 40 a second, by a reader, open loop, `model` and `auto`: counts per lane, and filtered `COUNT`, `SUM` and `AVG` per lane. |
| Exact queries | One a second for each batch's row count and checksum, half of them with `as_of`. Another repeats an estimate with its `as_of` and `lagging_shards`. |
| PostgreSQL | A quarter of all queries go through psycopg, as text or binary. |
| Training | The volume exercises sampled deltas and trained windows, and `OPTIMIZE TABLE` runs every 30 s. |
| Tables | The three tables gain four columns under load. Another is repeatedly created, filled, widened, optimized and dropped, under the same name and idempotency keys. |
| Deletions | A further table gets three batches a second, a `DELETE` 3 s after the previous one, new group columns every 11 s, and `model` and `exact` counts. The short runs of pytest omit it. |
| Users | One is repeatedly created, promoted, given a new password and dropped. |

Each step on a table or user goes to a random gateway. A change that fails may still take effect later, so its table or user is then abandoned.

### Local faults

| Scenarios | Fault |
|---|---|
| `kill-*`, `pause-*` | SIGKILL or SIGSTOP for 5 to 12 s: a node, the controller's node, a gateway, an etcd member, two members, two nodes (36 s), or everything. `pause-host` stops one process of each role. |
| `cut-*` | One link is cut for 36 s, both ways or one: between two nodes, a node and the controller's, a gateway and either, or any of them and one etcd member. `cut-node-gateways` cuts a node from every gateway. |
| `slow-disk-*` | A node's or the controller's disk is capped at 20 IOPS and 2 MiB/s for 36 s. A sync counts as 9 operations, and a rename or deletion as one. |
| `power-loss-*` | SIGKILL, then each node file is cut to its size at its last fsync: on one node or all, also with one disk empty or corrupt. |
| `full-disk-*` | Every file write of a node or the controller fails. It must exit, and then restart on the same directory. |
| `lost-coordinator*` | A power loss of every process destroys etcd's data, also with one node's disk or just after a node was added. Then `rebuild-coordinator` runs. |
| `empty-disk`, `old-disk`, `corrupt-disk` | A node restarts on no data, on a copy from 12 s earlier, or with flipped bytes and truncated files. |
| `old-disk-lagging-peer` | Only a restored node and a lagging one run, so an election would lose rows. |
| `deposed-primary` | A primary resumes after its failover with writes still to answer. |
| `training-*` | Every table is being optimized, and the fault starts while a node has a runnable training thread. It hits that node, another one, the controller's, or all. |
| `restart-node`, `add-node`, `replace-replicas` | An orderly restart; a new node while the controller dies; a node that returns after its replicas were rebuilt. |
| `rolling-restart`, `replace-node` | Planned changes: every process restarts in turn; a node is added, and another drained and removed. |
| `replace-node-kill-controller` | The controller dies during that drain. |

`tests/faults/test_operations.py` runs `draftmark node` and `draftmark gateway` with etcd and TLS, under a quarter of the load and
with a 5 s query timeout. It adds a host, drains and removes another, and restarts the rest in turn. No query may fail, plaintext
clients must be refused, and no log or process argument may hold the secret, the token, a password or the TLS key.

### Backups

The `backup` run copies five nodes into three, six times through one destination. Meanwhile the source takes inserts of every
column type's extremes, `load`, `consume` and `DELETE`, and rows expire. Between backups, tables are truncated or created again, columns are
added, renamed and dropped, and group columns change. Each backup and restore meets one fault: SIGKILL of the command, a node, the controller or
the gateway, a paused node, or a new node.

| Promise | Check |
|---|---|
| A restore has the rows of `exact` at the backup's watermark. | The row count, the sum of ids, the column names and every value of one row in 997 are equal. The models have that count too. |
| `load` and `consume` then store exactly what the backup lacks. | Both run on the restored cluster, which must end with the count and sum of all ids. |
| Users are restored. | One of them queries with its password. |

### Planted bugs

`tests/faults/planted_bugs.py` patches each into the servers as they start. A progress or coverage failure alone does not
count as catching it.

| Bug | Scenario | Caught by |
|---|---|---|
| Acknowledging before fsync | `power-loss-all` | `missing_rows` |
| No fencing | `deposed-primary` | `missing_rows`, `repeatability`, `idempotency` |
| An old disk votes | `old-disk-lagging-peer` | `missing_rows`, `duplicate_rows` and others |
| A retry is stored twice | The load alone | `duplicate_rows`, `unexpected_rows` |
| A lagging shard is dropped silently | `pause-two-nodes` | `missing_rows` |
| A gateway serves an older watermark | `pause-gateway` | `watermark_order` |

### Promises and rules

| Promise | Rule |
|---|---|
| An acknowledged row is in every later model and exact answer. An answer covers every batch whose `watermark` it has reached; a partial one, every batch that all its lagging shards have reached. | `missing_rows` |
| A batch is stored once and unchanged, however it is retried. No row appears before its `first_watermark`, or after only 429s. | `duplicate_rows`, `changed_rows`, `unexpected_rows` |
| A watermark always names the same rows, and a later one lacks none of them, unless they were deleted or expired. | `repeatability` |
| An acknowledgement has the batch's row count and two ordered watermarks, which a retry gets again. The same key with other rows is never acknowledged. | `acknowledgement`, `idempotency` |
| `complete` includes every row acknowledged over 30 s before the request. `exact` waits for every acknowledged row. | `freshness` |
| `partial` is stated exactly when shards lag. `as_of`, `lagging_shards` and `min_watermark` are honoured. Exact intervals have no width. | `labels` |
| No answer, nor any shard in it, is older than in one that any gateway returned before the request. | `watermark_order` |
| At least 95% of intervals hold the true value, per mode, for partial and other answers separately. Under 1,000 intervals, a shortfall must be significant or include a gross miss. | `coverage` |
| Models and scans cover exactly the rows after `retained_since`. | `missing_rows`, `unexpected_rows` |
| Rows stay for the retention period, and leave within an eighth of it, or one tick, plus 5 s, also in partial answers and with `as_of`. A watermark has one `retained_since`, and no later one has an earlier. | `retention` |
| A change to a table or user is in effect on every gateway when its statement returns. Older rows are NULL in an added column, a table that is created again is empty, and each role may do only what it is documented to. | `catalog` |
| A `DELETE` removes all of its rows at once, by its watermark, and no others. A change of group columns changes no count. | `deletion` |
| A valid request fails only with a retryable error, or because retention or a deletion has passed its `as_of`. | `unexpected_error` |
| Every batch is acknowledged in the end, `OPTIMIZE TABLE` then succeeds, and every gateway answers completely. A new batch is visible within 60 s of each fault's end, and the cluster is healthy within 90 s. While one machine fails, 90% of the other gateways' estimates are `complete`, and no batch takes over 10 s. During a planned change, all of them are. Through a cut link or a slow disk, every `model` answer is `complete`, no exact scan fails and every batch is visible within 15 s. | `progress` |

### Load and faults

The load has inserts with abandoned and repeated attempts, estimates and exact queries over both protocols, `OPTIMIZE TABLE`,
deletions, and changes to tables and users. The [journal](fault-testing.md) describes each stream and scenario.

| Scenarios | Fault |
|---|---|
| `kill-*`, `pause-*`, `training-*` | SIGKILL or SIGSTOP of nodes, the controller, a gateway, etcd members or everything, also during training |
| `cut-*`, `slow-disk-*` | One link is cut, both ways or one, or a disk is capped at 20 IOPS |
| `power-loss-*`, `lost-coordinator*` | Unsynced writes are lost, or all of etcd's data |
| `full-disk-*`, `empty-disk`, `old-disk*`, `corrupt-disk` | A node's writes fail, or it restarts on missing, old or damaged data |
| `deposed-primary` | A primary resumes after its failover with writes still to answer |
| `restart-node`, `add-node`, `replace-*`, `rolling-restart` | Planned changes, also while the controller dies |

`backup` checks that a restore has the rows and users of the backup's watermark, and that `load` and `consume` then store exactly what it lacks.
`plant` patches six bugs into the servers, such as an acknowledgement before the fsync, and a safety rule must catch each.

### Not covered

- Clients do not know which shard holds a row. Past the earliest lagging watermark, a partial answer is checked only
  against `exact` and the upper bound.
- The local power loss does not undo directory entries or overwrites, nor the writes of etcd. Local cut links and slow disks
  are emulated inside the servers: reads and unsynced writes stay fast. A local full disk is a file size limit of 0. Wrong clocks need several machines.
- The rows are smooth, so the coverage shows that faults do not bias answers. It says little about hard data.
- A failed fsync, the 24-hour life of a key, the deletion of expired files and a cluster of mixed versions are outside the fault test.

### Measurements

In full runs on eight cores of a shared host, one failed process, disk or link delayed a write by at most 3.2 s and its visibility by at
most 6.4 s. Those figures predate the present models, with which one run passed. The latest (seed 1913) **failed** `progress`: a table with a
retention was `stale` for 8 s after a lagging shard had returned. Three earlier runs failed a rule too. The [journal](fault-measurements.md)
has every run, including the failed ones, and the figures on separate machines.
