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

## Full-size run

32 nodes, 2 gateways, 200M rows at 1.99M rows/s with training, before the allocator change: 7.3 µs of CPU a row
(14.5 cores, which misses the goal of 12), 20 GB of private memory, 7.8 GB of Parquet and 2.9 GB of log. The fullest
node held 1.15 times the mean. Acknowledgements took 282 ms at p50 and 1.8 s at p99; visibility took 1.9 s and 16.5 s.
Exact totals were equal before and after SIGKILL of every node, and the restart took 11 s. Without training, an earlier
run took 4.4 µs a row (8.8 cores). 5M rows/s on 32 idle cores has not been measured.

After the allocator change, 140M rows offered at 2M rows/s took 5.8 µs a row with training and 11.8 GB of private
memory. That is 11.6 cores at 2M rows/s, but the run reached only 1.74M rows/s, at a load average of 78. Visibility
took 2.5 s at p50 and 5.4 s at p99.

## Batch sizes

Closed loop on 8 nodes and 2 gateways, Arrow, with delta models but no training, one run each:

| Rows a batch | Connections | Rows/s | Gateway ns a row | Node ns a row |
|---|---|---|---|---|
| 10,000 | 24 | 0.79M | 3,581 | 3,421 |
| 65,536 | 24 | 2.70M | 511 | 2,145 |
| 1,000,000 | 6 | 4.11M | 364 | 1,764 |

Up to 65,536 rows, the gateway's cost is mostly fixed per batch, and the next bottleneck is the number of Arrow calls in
validation. One decoding thread instead of four gave 557,000 against 467,000 rows/s for 10,000-row batches, side by
side. That is not applied to bodies of this size, because its cost for CSV and NDJSON has not been measured.
