# Row encodings in the log and in Parquet

These are the formats of version 0.2.0. bit-packed-rows.md has their replacement.

Figures are for one shard of 32 of the freight generator (10 columns, 66 bytes a row as Arrow), on a 32-core AMD EPYC
virtual machine under unrelated load. Times are thread CPU per row; single runs varied up to fourfold.

## Log entries

**Problem.** Each batch is cut into one piece per shard. With Arrow IPC that is several Python calls per shard and
column, each of which releases the GIL and has to wait for it again. Arrow IPC was not built for that reason. Row blocks
take one kernel call per column for all shards, and one per column to decode any number of blocks.

| Step | Bytes a row | Split | Decode |
|---|---|---|---|
| Integers and dictionary indices narrowed, dictionaries per block | 52.4 | 61 to 72 ns | 47 to 53 ns |
| Also doubles with up to four decimals as integers | 33.1 | 74 to 80 ns | 42 to 64 ns |

The second step is kept: it removes 37% of the network, log and buffer bytes on three replicas for about 10 ns once.
Doubles with more digits, and blocks with a negative zero, keep 8 bytes.

## Parquet

Writing 789,051 sorted rows, median of five interleaved runs. Each line changes one thing from the first.

| Variant | ns a row | Bytes a row |
|---|---|---|
| Byte-stream-split, zstd level 1, row groups of 32,768 | 243 | 18.9 |
| No page checksums | 228 | 18.9 |
| LZ4 | 254 | 23.7 |
| zstd level -1 | 218 | 21.7 |
| Row groups of 65,536 | 241 | 17.5 |
| Decimals and small integers as int32 | 168 | 13.4 |
| The same, delta-packed and not compressed | 116 | 16.0 |

Chosen: the last, with zstd kept for text, ticks and doubles that are not decimal, which gives 15.0 bytes a row. Every
row is written three times, so 52 ns is worth more than 1.6 bytes. Decoding and sorting one column at a time takes
197 ns instead of 234. Reading all columns went from 91 to 55 ns a row (best of five).

Smaller row groups were tried for drill-downs, on 445,000 rows, as the median of five interleaved runs. A read of one lane
gains little, since its fixed cost dominates, and the first read pays for a larger footer. They stay at 32,768.

| Rows a group | Write, ns a row | Bytes a row | Read all, ns a row | One lane, four columns, ms | The same, first read |
|---|---|---|---|---|---|
| 32,768 | 330 | 15.1 | 96 | 1.74 | 4.7 |
| 16,384 | 295 | 15.3 | 98 | 1.47 | 6.2 |
| 8,192 | 387 | 15.8 | 145 | 1.30 | 6.8 |

## Wrong guesses

- **"Sorting per row group keeps the output in cache."** It made the gather about 145 ns a row instead of 48, because
  every row group reads every cache line of the input again.
- **"Page checksums detect damage."** They omit the page headers and the footer. Flipping every bit of a small segment
  found a flip that returned out-of-range dictionary indices without an error. Segments now carry a checksum per column
  chunk, covered by a footer checksum in the manifest, and that experiment is a test.

## Details of version 0.5.0

These supplement [the manual](../docs/ingest.md).

| File | Contents |
|---|---|
| Log entry | A version byte and a MessagePack list of commands (`storage/commands.py`). Rows are *row blocks*: per column, bit-packed integers or their deltas, with outliers apart (`packing/run_kernels.py`). Doubles are scaled to integers where that is lossless. Text has a dictionary of the values used, and is compressed with zstd from 2 KiB. The gateway encodes an entry once; nodes replicate and log those bytes. |
| `MANIFEST` | Magic, version and checksum, then the applied index, the closed tick, unfinished batches, tombstones and the list of files with their checksums and the row counts of their newest 127 ticks. Replaced by fsync and rename. Unlisted files are deleted at startup. |
| `*.segment` | Rows of one table, sorted by the placement column (`storage/segment_format.py`). Each column has row groups of 4,096, encoded as in a row block, with their minimum and maximum unless they are doubles. A text column has one zstd-compressed dictionary. With over 128 ticks, the file also has the row count of each. |
| `*.parquet` | A segment that version 0.2.0 or earlier wrote. It is read in place, about three times slower, and replaced only by a merge or a deletion. |
| `*.batches` | Finished batch records, or the keys of stored pieces, as a hash table with a checksum per bucket. |

A row of the freight benchmark takes 15 bytes in the log, in entries of 4,000 rows, and about 15 in a segment, on each replica.

Rows stay in memory until a checkpoint writes them, and the last 4 s of ticks (up to 64 MiB) stay longer, so delta models read no file.
Segments under 64 MiB of decoded rows are merged, four or more at a time. All but a table's newest 32 are then compacted
into segments of up to 512 MiB, one per checkpoint. That takes about 1.5 s and 0.5 GB, and a node runs one compaction at a
time. A replaced file is deleted when its last reader or snapshot transfer ends. If a rewrite fails for a reason other than
the disk, the table keeps its segments, and the [status](../docs/monitoring.md#problems) shows `failed_rewrite`.

[`ALTER TABLE`](../docs/changing-tables.md) rewrites no row. Retention and `DROP TABLE` are log commands. They
hide rows at once, and the next checkpoint deletes their segments. A segment that also has later rows is rewritten, as a compaction.

### Damage

Every byte is checked against an XXH3 checksum before it is used, so a damaged replica fails instead of returning other
rows. The read moves to another replica, and the node [rebuilds the damaged one](../docs/durability.md#damaged-files).

| When | Verified |
|---|---|
| Startup | The manifest, every file's size and footer, and 32 MiB of whole files |
| Each read | The footer and the 64 KiB pages or the bucket that it reads |
| Receiving a snapshot | Every file, whole |
| Background | One whole file a minute per replica, and all files after sending a snapshot |
