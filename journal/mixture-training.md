# Training mixtures in the cluster

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

The first mixture trainer ([mixture-format.md](mixture-format.md)) held each host's rows in memory, had no file or message
format, and had never decoded a report. It took 2.3 µs a `freight` row, twice the leaves' time. On 500 hosts, deltas alone
took a fifth of the raw bytes. Commit f786d5d removed the leaves' training and wire codec.

Figures are single runs on a 32-core Xeon host at load averages of 15 to 130. Pairs such as 65 / 86 are the certified
percentages of cells with 10,000+ and 100,000+ rows, on 200 ad hoc queries of seed 1 unless stated.

## Formats

| Question | Options | Choice and reason |
|---|---|---|
| Layout | A list of named arrays per class; the annotated classes themselves, with arrays as references | The second. A new field needs no codec, and one container serves files and all messages. A `freight` model opens in 0.6 to 2 ms. |
| Corruption | A checksum of the whole file at each open; of the index only | The index. Every reader already verifies the file's digest, and messages have their own checksum. |
| Compression | A predictive kernel per section, as for leaves; decimals to integers, then byte planes | The second: 90 lines of NumPy and nothing to compile. Windows take 47 to 54% of their size, deltas 10%. |
| Exact totals | Unrounded grids; one float64 total per key and weight beside them | The second. The known rounding error is also spread back over the key's time buckets. |
| Rounding variance | Guessed from the key's variance; the step's deviation per key and weight, as float16 | The second. No bin's step may exceed its key's, so the stored value is a bound. |
| Text with many values | Unmodelled; frequent values and one code for the rest | The second. Summaries undercount a value that some host omitted, so keys take their row counts from the reports. |

In deltas, listing only each shard's frequent values is unsound: a value listed by one shard may be unlisted in another.
A sampled delta lists the values of its points instead.

## Speed

CPU seconds for 10M `freight` rows on 4 hosts, and for 3M `wide` rows on 2. The runs had different loads; unchanged kernels
were 20 to 25% faster in the second.

| Change | `freight` | `wide` |
|---|---|---|
| Fine bins through a table indexed by float bits, not by binary search | 3.48 to 0.27 | 5.47 to 0.64 |
| Rows packed in time order and prefetched; a long run is summed once in float32, then added to three grids | 5.24 to 1.28 | 27.4 to 6.9 |
| The same records for the density | 2.81 to 1.08 | 3.37 to 1.35 |
| Exact totals of all families in one pass | 0.59 to 0.39 | 3.50 to 0.45 |
| All training | 21.9 to 11.0 | 56.1 to 29.5 |

A row needs one vector addition per family, column and eight weights: about 100 on `freight`, or 40 ns at one a cycle,
against 128 ns measured. That cost is quadratic in the columns. A table of 500 columns, 400 of them measures, takes over
200 µs a row and 28 s of planning, which is not solved.

With 16 nodes at 1M rows/s for 100 s, nodes took 4.33 cores against 4.29 for version 0.2.0. Only the older version had
finished its first merge by then, and background windows still had 1.5% of the raw bytes.

## Memory

Hosts and the merger keep running sums as float32 wherever counts stay below 2^24, and code one tier at a time. For a model
of 428 MB, with 0.35 GB of interpreter and generator:

| Peak GB | Merger | Host with 10M rows |
|---|---|---|
| Weights padded to whole vectors (9 to 16) | 2.58 | 2.55 |
| A remainder of one or two weights added as scalars | 2.27 | 2.12 |

Windows are limited to 450 MB for that reason. Keys are never dropped to fit a budget: 4.9M keys took 209 MB of a 20 MB one.

## Background windows

A window of 20M `freight` rows:

| Hosts | Share of raw bytes | Density, sample shares of it | Rounding ratio | Certified | Traffic |
|---|---|---|---|---|---|
| 8 | 1.5% | 20%, 22% | 0.01 | 52 / 81 | 2.2% |
| 8 | 1.5% | 8%, 22% | 0.01 | 55 / 81 | 2.2% |
| 8 | 1.5% | 8%, 8% | 0.01 | 58 / 81 | 2.4% |
| 8 | 2.5% | 10%, 22% | 0.01 | 65 / 86 | 3.2% |
| 8 | 3.9% | 20%, 22% | 0.01 | 73 / 91 | 4.7% |
| 100 | 1.15% | 20%, 22% | 0.25 | 46 / 77 | 4.5% |
| 100 | 1.15% | 5%, 22% | 0.25 | 48 / 76 | 4.3% |
| 100 | 1.15% | 5%, 22% | 0.05 | 49 / 77 | 4.6% |
| 100 | 1.8% | 3%, 52% | 0.25 | 51 / 78 | 4.7% |

We chose 2.3%, with shares of 8% and 14%, and a ratio of 0.1 on many hosts. At 3.9%, the levels that a gateway receives
would exceed 5% of the raw bytes. Two guesses were wrong: coarser rounding saves little, since half of a report is lossless
counts; and a sample four times as large gains only 3 points.

## The schedule on few hosts

On the basic mix, a window of 20M or 40M rows added 2.6 ms to a query, and a delta of 4M rows 1 ms. A window of leaves had
added 0.3 ms. Preparing a new model took a gateway 24 to 33 ms and decoding it 19 to 67 ms, which matters little. With those
costs, `benchmarks/training_schedule.py` gives for five minutes at 2M rows/s on one host:

| First level | Growth | Windows | Deltas | Query ms: mean, most | Trainings per row |
|---|---|---|---|---|---|
| 10 s, as for leaves | 6.5 | 6.7 | 5.2 | 22.7, 36 | 1.9 |
| 14 s | 6.5 | 5.5 | 6.2 | 20.5, 33 | 2.0 |
| 10 s | 3.5 | 5.1 | 5.4 | 18.6, 30 | 3.3 |
| **14 s** | **3.5** | 4.1 | 6.4 | 17.0, 26 | 2.7 |
| 14 s | 2.5 | 3.8 | 6.3 | 16.3, 26 | 3.4 |
| 20 s | 3.5 | 3.6 | 10.1 | 19.3, 31 | 2.5 |

## 500 hosts

With 1B rows on 500 hosts, a model of 300 MB took 13.9% of the raw bytes: sums 6.1, counts 4.2, densities 1.7, the plan 1.3
and summaries 0.4. A report's size follows the model, not the rows. Hence:

- About 200 hosts that hold a replica of every shard train, each on up to three shards.
- A background model is at most three quarters of one such host's raw bytes, and smaller on the first level.
- The first level waits for 250,000 rows per host, and the merge growth stays at 6.5 for longer.

| A delta of 8,000 rows | Share of raw bytes |
|---|---|
| Totals per key, and combinations | 20.6% |
| Only row counts per value, with sorted names | 4.6%, half of it names |

Names therefore travel once, as a reference list that the merger renews every 150 ticks. A host that loses the list sends
names for one tick. Hashes in place of names would save little and could hide a new value.

Runs of 1B rows on 500 simulated hosts, with 300 ad hoc queries of seed 5. Traffic is in percent of each level's raw bytes.

| Placement | Model over one host's raw bytes | Deltas | First level | Second level | Certified | Within 2% |
|---|---|---|---|---|---|---|
| `arrival` | 1 | 2.5 | 4.5, at 100M rows | 6.7, at 700M | 56 / 69 | 84 / 92 |
| `arrival` | 0.75 | 2.4 | None was live | 6.1, at 896M | 58 / 71 | 87 / 94 |
| `key` | 0.75 | 1.7 | None was live | 3.4, at 896M | 58 / 71 | 88 / 94 |

The targets of 10% and 65 / 80 are both missed, and they conflict. One host's messages for a first level of 128M rows took
4.5%. Larger levels would add an estimated 3 points, so their size now grows only with the power 0.15 of a host's bytes,
which leaves about 2. `arrival` is thus at about the limit of 15%. The later runs look more accurate partly because no first-level
window was live. Each level reads a row twice, so a row is read about 13 times on the way to 60 TB, against a target of 3.
Both need reports that add to an existing window, instead of retraining ([window-extensions.md](window-extensions.md)).
