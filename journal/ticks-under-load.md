# Ticks on a loaded host

**Problem.** A fault run beside the whole test suite broke the `progress` rule three times, and ticks took 1 to 4 s on a loaded host.
[fault-testing.md](fault-testing.md#a-failed-run-beside-the-test-suite) lists the runs. The figures here come from timing each phase of a tick
in those runs, and from each thread's `schedstat`. Other work shared the 32-core host throughout.

## Cause

Lack of CPU, which the GIL amplifies. A node builds a tick's deltas in one thread, and each took 11 ms of CPU but 56 ms on average while
tables trained. The codec releases the GIL for each plane of each array, and a training thread then keeps it for a switch interval, or
for as long as it is preempted. On six starved cores, training threads waited for a core 15 times as long as they ran, and event loops 5 times.

A slow tick has more rows. Past 500,000 values its delta counts as large, and after 5 to 7.5 s as late, and then the table's inserts get
429. That probably explains the batch of 15.7 s; no later run was starved enough to repeat it.

| Suspect | Finding |
|---|---|
| The codec | The largest amplifier found, but older than 51de788, which was not run again |
| Two shards per node | Twice the deltas per tick, from about 20 s into the run. Not measured by itself. |
| One session for a local cluster's nodes | Not the cause: a restarted node has its own, and every violation came after several restarts |
| Denser deltas | Not the cause: at this load the minimum of 8,192 points sets the rate |
| One thread for small deltas | Not measured by itself |

## Options

Milliseconds for 1,000 `freight` rows on each of ten shards, beside one spinning Python thread. One run each.

| Codec; switch interval | One delta | Merge | Encode the file | Decode it |
|---|---|---|---|---|
| Planes; no other thread | 3 | 9 | 3 | 1 |
| Planes; 0.5 ms | 71 | 225 | 81 | 39 |
| Planes; 0.1 ms | 36 | 98 | 29 | 14 |
| **One zstd call; 0.5 ms** | 18 | 55 | 3 | 1 |
| One zstd call; 0.1 ms | 11 | 26 | 2 | 1 |

One call costs 37% more bytes. So it applies only to files under 1 MiB, and to deltas under 512 KiB with a sample rate of 6% or more.

In the fault test, the median tick during training was 1.27 s before, at a host load of 24, and 0.72 s at a load of 35 with the last row.
Then the old and the new code ran at once on the same six cores, which other work also used:

| Median tick; exact query, s | 2fecc7d | New |
|---|---|---|
| One call, 0.1 ms, postponed hedges | 1.36; 3.2 | **1.93; 4.4** |
| One call, 0.5 ms, postponed hedges | 1.63; 3.6 | 1.53; 3.5 |

So the gain vanishes on a starved host, where every phase waits for a core. Two guesses were wrong, and both were reverted:

- **A switch interval of 0.1 ms.** Low-priority threads also take the GIL from the event loop sooner, and are then preempted with it.
  Closing a tick, which runs on the loops, took 343 ms in place of 208.
- **Fewer hedges under overload** (26e5520). A hedge waited up to 5 s while the next replica was slow too, and a delta's hedge waited
  for the previous tick's duration more. The number of scans fell by 1 to 3%. The slowest scans took 4.2 and 2.8 s in place of 2.8 and
  1.0 s, and 6.3 s through a slow disk on separate machines.

Training in another process would remove the priority inversion. It was not built: rows are read from the node's memory.
