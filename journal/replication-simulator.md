# The replication simulator

The replica calls an `Environment` (send, write, compare-and-swap) and receives events. A returned list of effects was
the alternative; the interface won because the log can then hold handles to payloads on disk, with no second copy.

The first 600 seeds passed at once, which proved nothing until planted bugs failed. They are patched in from the tests.

| Planted bug | Seeds that fail, of 1,000 |
|---|---|
| A retry stored twice | 1,000 |
| A watermark served before a majority shows it | 337 |
| Truncation by index, not by epoch | 244 |
| Freshness judged by the wall clock | 25 |
| An old disk votes | 23 |
| Acknowledgement before fsync | 19 |
| No fencing | 10 |
| A voter change without the joint quorum and barrier | 5 |
| An earlier epoch's entry committed by counting | 0 of 400; only its scripted scenario finds it |

So rare bugs take hundreds of seeds, and a bug as rare as the last can pass any number that we run. That is why each
known trap also has a scripted scenario.

A wrong guess: injecting a second fault right after each election or voter change, and checking each new primary's log
directly, would raise those rates severalfold. Over 400 seeds the two together moved the old disk from 5 to 14, the
fsync bug from 7 to 8, fencing from 4 to 4 and the voter change from 4 to 3. They were kept, and not measured apart.

Runs on the production code: 30,000 seeds (from 100,000) on an early version with shorter timers, and 10,000 (from
200,000) with the current protocol; none failed. The latter had 1.2M acknowledgements, 54,109 primaries, 17,890 voter
changes, 15,395 snapshot installations and 18,376 damaged disks. The simulator found no protocol bug; those that were
fixed (a stalled store, a repair that never finishes) came from reading the code.

The fault model allows one damaged disk at a time: the next only once the last is trusted again. The simulator has one
shard, so it cannot show a silently dropped shard.

On real processes, one run inserted 26,920,000 rows through a kill, two wiped directories, a restored old directory and
two kills of all nodes (one with a wiped directory). The exact count matched.

## Details of version 0.5.0

These supplement [the manual](../docs/durability.md).

### Measurements

[Benchmarks](benchmarks-of-the-mixtures.md#replication-and-failover) has the figures.

### The simulator

`tests/simulation` runs the production replica, tick-stamping and watermark code on simulated time, for one shard on
five nodes. A seed picks the faults: lost, duplicated, reordered and delayed messages, partitions, pauses, crashes and
power losses with unsynced writes, slow, stalled, restored, wiped and corrupt disks, coordinator outages, wrong wall clocks,
true and false silence reports and membership changes. It then heals everything and demands convergence. CI runs 300 seeds, scripted scenarios and planted
bugs.

```sh
python -m tests.simulation --first-seed 200000 --seed-count 5000 --process-count 2   # 0 failures
```

File formats, snapshot transfer and the override are outside the simulator; `tests/replication` tests them on real disks.
