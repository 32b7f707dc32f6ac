# Ingest throughput

All runs use `draftmark bench ingest` with the freight generator on one 32-core AMD EPYC virtual machine whose load
average was 20 to 70 from unrelated work. CPU times are inflated by that, and sequential runs differ by up to 2x. So
comparisons are either clusters run side by side, or counts. They should be repeated on an idle machine.

## Roofline

At 2M rows/s on three replicas, from single-thread measurements of each step:

| Step | ns a row | Copies | Cores |
|---|---|---|---|
| Digest, slots and splitting | 100 | 1 | 0.2 |
| Decoding blocks, sorting and writing Parquet | 300 | 3 | 1.8 |
| Messages: about 3 ms of node event-loop time each, over three replicas | | 360 to 880 a second | 1.1 to 2.6 |

The disk takes 2M x 3 x (33 + 15) bytes = 290 MB/s. The gateway measured 490 to 640 ns a row with HTTP and validation.
The fixed cost of messages is as large as all of the work per row, which is why rounds exist.

## Changes

| Change | Compared how | Before | After |
|---|---|---|---|
| Rounds wait for as many batches as were recently concurrent | 32 nodes, 2M rows/s, one run each | 880 messages/s, 2.7 cores in event loops | 410 messages/s, 1.7 cores (that run reached 1.8M rows/s) |
| The same | 8 nodes, 0.5M rows/s evenly paced, side by side | 3,828 messages | 3,867: batches never overlap, so nothing waits |
| Decimals in row blocks; Parquet encodings | See row-storage.md | | |
| Arrow on the system allocator | 6 nodes, 0.38M rows/s with training, side by side | 10.1 µs a row, 4.3 GB | 6.9 µs, 4.9 GB |
| No transparent huge pages in Arrow or NumPy | The same run | 10.1 µs, 4.3 GB | 6.4 µs, 3.0 GB |
| System allocator, no huge pages, two malloc arenas (chosen) | The same run | 10.1 µs, 4.3 GB | 5.9 µs, 2.6 GB |
| The same | A second run, started in the other order | 7.6 µs, 3.3 GB | 5.2 µs, 1.9 GB |
| Small bodies decoded on one thread instead of four | 100-row batches, 64 connections, side by side | 6,200 rows/s | 12,000 (17,200 on the event loop) |

The first profile had 54% of node CPU in the kernel, half of it allocating and zeroing pages. The kernel here reports
free pages to the hypervisor, so touching fresh memory is probably a fault in the host as well. Each thread's allocator
also kept its own peak. Four decoding threads spent 21.7 ms on a batch that takes 0.7 ms alone, as every small Arrow
call hands over the GIL.

## Tried without gain

- **A fixed delay of 2 ms per message whenever two batches are in progress.** The event loops still took 3.0 cores on 32
  nodes, and a longer one would hold back producers that are all waiting for their acknowledgements.
- **`POSIX_FADV_DONTNEED` after each log fsync,** to reuse page-cache pages: 1.64 against 1.68 cores, side by side.
- **Probing for one more batch** in an occasional round, so that evenly paced producers coalesce (commit b3f9dca). With 32
  nodes, node CPU per row was 4.0 and 4.1 µs against 4.7 and 4.1 at 2M rows/s, and 8.3, 7.7 and 7.8 against 8.9, 9.0 and 8.5 at
  160,000, alternating. One slow acknowledgement already starts coalescing, which then sustains itself. The gain of 0 to
  16% did not justify making a single producer wait.

## Full-size run

32 nodes, 2 gateways, 200M rows at 1.99M rows/s with training, before the allocator change: 7.3 µs of CPU a row
(14.5 cores, which misses the goal of 12), 20 GB of private memory, 7.8 GB of Parquet and 2.9 GB of log. The fullest
node held 1.15 times the mean. Acknowledgements took 282 ms at p50 and 1.8 s at p99; visibility took 1.9 s and 16.5 s.
Exact totals were equal before and after SIGKILL of every node, and the restart took 11 s. Without training, an earlier
run took 4.4 µs a row (8.8 cores). 5M rows/s on 32 idle cores has not been measured.

After the allocator change, 140M rows offered at 2M rows/s took 5.8 µs a row with training and 11.8 GB of private
memory. That is 11.6 cores at 2M rows/s, but the run reached only 1.74M rows/s, at a load average of 78. Visibility
took 2.5 s at p50 and 5.4 s at p99.

A later profile, with 12 nodes at 2M rows/s (3.7 to 4.2 µs a row over 36 to 40 s, first-level training included), is flat:
training 31% of the nodes' samples, Parquet checkpoints 22%, event loops 21%, log writes 10%, deltas 4%. By library, 27%
is in the kernel. In the event loops, 45% is the interpreter and 42% system calls and page faults, and no function of ours
has over 10% by itself. What remains is fewer messages, or writing each segment once instead of on three replicas.

## On 12 cores

Every process of the cluster ran under `taskset` on 12 cores, with two gateways, at 2M rows/s of a 1B-row data set.

| Nodes | Run | Other work | Rows/s | µs a row | Mean cores | Visible, p99 | Deltas | Windows at the end |
|---|---|---|---|---|---|---|---|---|
| 12 | 150 s | Clients and other jobs could use those cores | 1.99M | 5.2 | 10.3 | 4.1 s | 20 at the end | 11 |
| 12 | 150 s | The same | 2.00M | 5.2 | 10.3 | 4.0 s | About 11, then rising to 21 | 11 |
| 6 | 170 s | Clients on other cores, host nearly idle | 2.00M | 4.7 | 9.2 | 3.3 s | Steady at 10 | 15 |

Rows stay durable and visible in all three. After about 90 s the load rises by 1 to 3 cores, when the first merge of windows
is due. With 12 nodes the cores are then full and first-level training falls behind. With 6 it keeps up, but the window
count was still rising at the end, so these runs do not show that merges keep up on 12 cores.

## Beside retraining

`python -m benchmarks.retraining`, one run at 03c9e76 on 32 cores: 32 nodes, 400 queries/s and 2M rows/s, and OPTIMIZE TABLE
after 8 of 24 s. No query failed, and the checked cells were 100.0% covered.

| Training | Rows at the start | p50 / p99 before, ms | p50 / p99 while retraining, ms | Visible, p99 |
|---|---|---|---|---|
| Unlimited threads at normal priority | 120M | 18 / 80 | 65 / 315 | 4.7 s |
| Slots and low priority | 202M | 20 / 108 | 31 / 194 | 4.1 s |

The scheduler takes the jump from 3.9x to 1.8x, which misses the goal of 1.2x. The clients share the host: their own send
delay was 102 and 29 ms at p99, and counts as latency. The second run follows a restart, so its first phase may be less quiet.

## Small batches

100-row batches reached 11,000 to 16,000 rows/s per gateway: 7 to 10 ms of CPU for a batch that decodes in 0.65 ms alone.
Each of some fifty Arrow calls releases the GIL, and the decoding thread then waited for the event loop or the splitting
thread. Batches of 10,000 rows were worse, at 39 ms each on four threads. The roofline of one gateway process is the
uncontended work: 0.4 ms to decode, 0.15 ms to hash and split, and HTTP and the protocol, or roughly 100,000 rows/s.

| Change | Measured how | Before | After |
|---|---|---|---|
| Skip casts to the same type, cache the parsed Content-Type, match exact names first, check ASCII on the buffer | One thread, 100 rows, Arrow | 647 µs | 423 µs |
| The same, and a CSV block no larger than the body | CSV | 1,239 µs | 1,087 µs |
| The same, and an NDJSON body without a final line break as one block | NDJSON | 2,852 µs | 1,162 µs |
| All of those, with decoding, hashing and splitting on the event loop | Through a gateway, 100 rows, Arrow, alternating with fcf21cb | 11,205, 10,802, 11,696 rows/s | 42,479, 41,263, 51,227 |

So the calls saved give about 1.2x, by subtraction, and leaving the threads gives the rest. Work on the event loop must be
bounded, and a small body can expand or need Python code per value. It therefore runs under a budget, and starts again
on a thread when a size check or a slow step exceeds it.

Thousand rows/s, four nodes, one gateway, one run each at a load average of 25 to 33:

| Rows a batch | Arrow | Parquet | CSV | NDJSON |
|---|---|---|---|---|
| 100 | 16 to 41 | 16 to 18 | 14 to 19 | 11 to 24 |
| 1,000 | 56 to 359 | 165 to 148 | 49 to 151 | 37 to 139 |
| 10,000 | 429 to 1,396 | 438 to 849 | 347 to 462 | 259 to 500 |
| 100,000 | 2,965 to 2,582 | 3,193 to 2,703 | 1,848 to 1,630 | 822 to 693 |
| 1,000,000 | 4,892 to 3,897 | 5,478 to 3,932 | 2,216 to 2,152 | 735 to 601 |

The last two rows differ by the host's load. Alternating with fcf21cb, Arrow batches of 100,000 rows reached 3.3, 3.2 and
3.4M rows/s against 2.7, 3.2 and 3.2M, and those of 1,000,000 rows 4.5, 4.6 and 5.0M against 4.6, 4.4 and 4.6M.
Small Parquet bodies gained least, since
they now pay for the page check (loading.md). With 32 nodes, 100-row Arrow batches reach 37,000 rows/s.

Not built: a numba kernel for validation, because the Python client imports the same code and would have to compile it;
and validating concurrent batches as one table, because a text batch has its own notation.

## Overload

900 connections each send 65,536-row batches and obey Retry-After. Three nodes, one gateway, the client on the same host.

| Gateway | Run | Rows/s | 503s | Gateway peak |
|---|---|---|---|---|
| Refuses at once past 1 GiB | 25 s | 0.62M | 92 | 3.2 GB |
| The same | 45 s | Stopped after 9 minutes, with batches still unacknowledged | | 6.5 GB resident |
| Waits unread for up to 8 s | 20 s | 1.00M | 0 | 3.1 GB |
| Also a read buffer of 128 KiB instead of 1 MiB (chosen) | 20 s | 1.00M | 0 | 1.5 GB |
| The same | 45 s | 1.19M | 0 | 1.7 GB |

The guess that a quick 429 is cheap was wrong for uploads. The refused body must still be received before the client
reads the response, and discarding hundreds of them kept the event loop from finishing the admitted batches within their
20 s. The same cluster takes 2.4M rows/s from 16 connections and 2.0M from 100. The remaining loss at 900 was not
separated from the client, which spends much of its time in the kernel.

## Details of version 0.5.0

These supplement [the manual](../docs/ingest.md).

A table's routing maps are immutable, numbered records in the coordinator. Stored rows never move, and a one-key read
visits the shards of that key under every version. A version is retired 27 hours after the sixteenth later one was added: one
summary record then stands for it, and keys that only retired versions spread or moved are read from every shard. An
unfinished batch can still use its own version. Past 64
unretired versions, hot keys add at most one every 15 minutes. A gateway adds a version when:

- **a key is hot.** If its traffic would give a shard 1.5 times the mean, it spreads that shard's largest keys over the
  emptiest shards until none exceeds 1.3 times. Other keys stay on one shard.
- **batches are small,** on over 16 shards: most of the last 32 had under 256 rows a shard. A batch then sends the rows of each
  group of up to 256 consecutive shards to one of them, so that it needs 16 messages, or one per 256 rows. From then on, a one-key read visits
  the key's whole group. A table with a primary key has no groups.
- **a shard is added,** which takes only its share of the slots.
- **a shard stops accepting rows, or has not answered for 6 s.** Only that shard's slots move, and they return when it
  answers.

### Coalescing

A gateway sends concurrent batches in rounds of one message per shard. A round waits for as many batches as were
recently in progress at once, for at most 8 ms per message and 250 ms in all, or until it has 16 MiB. Above 250 shards
these two limits grow in proportion, up to 1 s and 64 MiB. A single producer never waits.

Once a gateway has 384 MiB of batches in flight, further requests wait in order with their bodies unread, so TCP slows
their producers down. A batch counts as 256 KiB to 64 MiB here. With 900 connections that each sent 4 MB batches for
45 s, a gateway stored 1.2M rows/s and peaked at 1.7 GB, and the fullest of three nodes at 1.4 GB.

If a log entry of 1 MiB or more takes over 1.5 s, the gateway halves the number of such entries that it sends at once.

| Body | Decoded on |
|---|---|
| Arrow or Parquet up to 1 MiB, and plain CSV or NDJSON up to 256 KiB, also once decoded | The event loop |
| Up to 32 MiB once decoded, or five times its own size up to 256 MiB | One of five threads, or one more for each of up to six users who have none |
| Larger | One thread, one body at a time |

### Overload

Once a gateway has 384 MiB of batches in flight, further requests wait in order with their bodies unread, so TCP slows
their producers down. A valid batch near the 512 MiB limit takes about 1.9 GiB of memory, and gets 429 if the gateway lacks that.

### Limits

These add to the [HTTP limits](http.md#limits).

| Limit | Value | Beyond it |
|---|---|---|
| Requests that wait unread | 1,024, for 8 s each | 429 |
| Wait for a decoding thread | 8 s, and again for a body that expands to over five times its size | 429 |
| Decoded batches in progress on a gateway | 512 MiB of Arrow data, or 8,192 batches | 429 |
| Acknowledged rows not yet in a published model, while ticks advance | 25 s | 429 |
| Wait of earlier rows for a shard that answers | 8 s | 429 |
| Unfinished batches on a home shard | 100,000 | 429 |
| Time to store one batch | 20 s | 503 |
| Rows of one batch in one log entry | about 8 MiB of Arrow data, and at most 16 MiB, or 48 MiB if its texts repeat | Several entries, possibly in different ticks |
| A batch's log entries before compression. Each has a copy of the texts that it uses, which matters only for long texts that repeat in a dictionary. | 1 GiB | 413, unless it is the retry of an unfinished one |
