# One bit-packed encoding for the network, the log and segments

Unless a table says otherwise, figures are single runs on a 32-core Xeon VM at a load average of 25 to 130. Byte counts are
exact; times are thread CPU, and vary by about 30%.

## Problem

Rows crossed the network three times at 57% of their raw size, each replica then encoded them as Parquet, and decoding
Parquet made `exact` three times slower than ClickHouse.

## Rooflines

| Resource | Limit |
|---|---|
| Bytes | Sorted and compressed, freight takes 13.4 bytes a row (row-storage.md), or 63% of the raw bytes in three copies. `sent_bytes` counts the gateway's copy even on one host, so the goal of 50% is below this limit. Between servers, a local primary leaves two copies. |
| Checkpoints | Decoding, gathering and packing a value are about 1, 2 and 2 ns: 55 ns a freight row, or 0.33 cores for 3 x 2M rows/s |
| Scans | 1.5 bytes a value from the page cache are 0.3 ns with their checksum. Unpacking is 0.4 ns, and a scattered addition 1 ns: about 5 ns a row for three columns. |

## Log entries

Bytes and nanoseconds a row, for one entry of 4,000 freight rows:

| Encoding | Bytes | Added on the gateway | Added on each replica |
|---|---|---|---|
| Whole bytes (0.2.0) | 37.3 | | |
| The same under zstd level 1 | 20.1 | 111 | 59 |
| Bit-packed, with exceptions and a common divisor | 18.8 | 29 | None |
| Also deltas | 16.3 | 37 | None |
| Also zstd on the whole entry | 15.2 | 77 | 23 |
| Also zstd on each text column of 2 KiB or more (chosen) | 14.9 | Not separated | Not separated |
| Also zstd on each column | 14.1 | Not timed | Not timed |

zstd alone misses the limit of 17.1 bytes. On packed numbers it saves under 10% and makes every replica run Huffman
decoding, so only text, whose dictionaries are most of its size, is compressed.

The generator's event times are evenly spaced, which flatters deltas. With Poisson arrivals, three copies are 76% of the raw
bytes instead of 70%.

`ingest` plus `replication` in `sent_bytes`, in percent of the raw bytes: 1M rows in batches of 4,000 on four hosts, with
text compressed from 1 KiB. Only freight and shipments were used to choose the encoding.

| Table | Before | After | Gateway ns a row, before and after |
|---|---|---|---|
| freight, `arrival` | 170 | 69 | 1,600; 1,510 |
| shipments | 136 | 40 | 2,970; 2,950 |
| many_to_many | 172 | 70 | 1,700; 1,760 |
| wide | 96 | 54 | 2,910; 2,930 |
| payments | 188 | **107** | 1,300; 1,270 |
| flights; lineitem (three times one entry) | 122; 126 | 38; 42 | |
| freight, `key` | 172 | **83** | 1,780; 1,810 |

Two columns of random doubles are 15 of the 24 bytes of payments.
Small entries gain least, since each has the schema and its own dictionaries: at 125 rows, 174% against 228%. Under `arrival`
a gateway already preferred a primary on its own host, so that needed no change.

## Segments

Not built: one replica encodes a segment and sends it to the others. That adds 46% of the raw bytes to the network, which
the limit does not allow. Tuning Parquet was not tried again either: its reader cannot skip the rows that a filter rejects.

A segment is now row groups of 4,096 in the log's encoding. Values are interleaved over 64-bit lanes, so plain loops compile
to SIMD. Unpacking takes 0.4 to 1.1 ns an integer and 1.6 to 3 ns a decimal double, whose division must be exact.

6M rows in one store:

| | freight, Parquet | freight | shipments, Parquet | shipments |
|---|---|---|---|---|
| Bytes a row | 15.9 | 14.6 | 36.3 | 20.0 |
| Checkpoint, ns a row | 359 | 233 | 605 | 374 |
| Read every column, ns a row | 86 | 33 | 175 | 89 |
| Scan, median and mean, ms | 91; 137 | 34; 57 | 105; 117 | 33; 61 |
| Also kernels for sums, counts and time buckets | | | | 27; 51 |

The queries are 40 of the standard mix, and 79 statements of shipments. Every answer was compared with the Parquet store's.
One differed, in which of many tied groups its LIMIT kept.

A checkpoint stays at four times its roofline: 85 ns go to gathering from 9 MB columns and packing, 38 to decoding, and a
fifth of everything to the kernel, mostly for page faults. The scan's profile is flat: decoding 17%, filtering 11%,
reading and verifying 12%, numbering groups 12%.

## On an idle host

32 AMD EPYC cores. `benchmarks/node_cpu.py`, three alternating runs: 32 nodes, 2M rows/s under `key` for 45 s, which is too
short for merges of models. The second column includes every other change since 0.2.0.

| | Version 0.2.0 | Bit-packed rows (2f0136f) |
|---|---|---|
| Node cores | 9.1, 9.3, 9.5 | 7.8, 7.9, 8.0 |
| ... without the training threads | 6.2, 6.3, 6.5 | 5.3, 5.3, 5.6 |
| Gateway cores | 0.89, 0.94, 0.93 | 0.96, 0.99, 0.97 |
| Loopback bytes a row, clients and training included | 262, 264, 262 | 211, 211, 212 |
| Exact queries right after the ingest, median ms | 601, 560, 600 | 561, 594, 676 |

The goal of 6 cores is **missed**. Those exact queries gained nothing, probably because ticks stay up to 1 s apart for some
seconds after such an ingest. In a node of a smaller cluster, the event loop had 46% of the CPU, checkpoints 17%, the log 11%
and deltas 9%. So the bottleneck is the interpreted cost of each message, and fewer messages would delay acknowledgements.

`benchmarks.exact_scans`: three nodes and a gateway on five cores, and then ClickHouse on the same cores. The five runs shared
the host. payments and wide were not used for tuning.

| Table | Median, ms | ClickHouse | Median CPU, ms | ClickHouse |
|---|---|---|---|---|
| `shipments_2`, 30M rows, 78 of its statements, three seeds | 74, 72, 94 | 45, 41, 44 | 192, 183, 210 | 164, 150, 155 |
| `payments`, 30M rows, 60 of the standard mix | 55 | 24 | 117 | 79 |
| `wide`, 20M rows, 60 of the standard mix | 46 | 22 | 90 | 68 |

Matching ClickHouse is **missed**, by 1.6 to 2.3 times at the median, and by 2.1 to 2.7 in the mean. The median CPU time is 1.2 to
1.5 times ClickHouse's. The rest is parallelism: the scans of shipments kept 2.5 cores busy, and ClickHouse 4.2. Uneven shards, the
GIL between a node's two scans and the gateway's merge were not separated.

## Wrong guesses

- **"Run-length encoding is needed for the sorted key."** Deltas of zero bits with exceptions are the same thing, and one
  layout fewer.
- **"Latency follows the scan's CPU."** With the CPU equal to ClickHouse's, the median was still 101 against 54 ms, and 100 ms
  on a table of 300,000 rows. Each exact query waits for a new tick, and ticks were 100 ms apart. With `as_of`, 100,000 rows
  took 7.5 ms. Ticks without new rows are now 25 ms apart on demand.
- **"zstd on text is free on a node."** Decompression was 7% of the event loop's samples with a new context for each column.
  The context is now reused, and the smallest compressed column went from 1 to 2 KiB. That gain was not measured by itself.

## Details of version 0.5.0

### Disk formats

| File | Contents | Defined in |
|---|---|---|
| Log entry | Commands, with rows as bit-packed columns and text dictionaries | `storage/commands.py` |
| `MANIFEST` | The applied index, the closed tick, unfinished batches, tombstones and the list of files. Unlisted files are deleted at startup. | `storage/` |
| `*.segment` | Rows of one table, sorted by the placement column, in row groups of 4,096 | `storage/segment_format.py` |
| `*.parquet` | A segment of version 0.2.0 or earlier. It is read about three times slower, until a merge or a deletion replaces it. | |
| `*.batches` | Records of finished batches, 56 bytes each | `storage/` |

A `freight` row takes about 15 bytes on each replica. A node compacts segments into files of up to 512 MiB, one at a time, with about
0.5 GB of memory. Retention and `DROP TABLE` hide rows at once, and the next checkpoint deletes their segments.
[Damaged files](../docs/durability.md#damaged-files) are detected and replaced.
