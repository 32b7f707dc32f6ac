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
