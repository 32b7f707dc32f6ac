# The cost of an estimate outside the leaves

## Problem

At 1,000 nodes a query took 53 ms of gateway CPU, top-100 lanes took 65 ms at p50 and 195 ms at p90, and a gateway process
had 1.8 GB of private memory (`scale.md`). The benchmark in `query-kernel.md` showed none of this, because it reused one
model set. A gateway gets a new one every 2 s and answers 10 to 40 queries with it, so every cache that belonged to a
model set was rebuilt for a handful of queries.

`benchmarks/query_cpu.py` now does the same: 20 queries per tick, a new delta each tick, and every fifth tick a new
window and five deltas fewer. That alone showed a cost that nobody had seen: drill-downs took 50 ms, not 2 to 3.

## Result

`freight`, 1.57B rows in 11 windows and 8 to 12 deltas of 94,000 points; 400 queries; mean CPU ms of `estimate_groups`.
Both commits have the same leaf kernel. Three alternating runs on 32 shared virtual cores, at load averages near 30.
The same code varied by up to 2x with that load, and there was no idle machine.

| Class | Before (8f7eb4e) | After (6a2ddaf) |
|---|---|---|
| whole mix, with its share of the ticks | 21.3, 23.1, 26.1 | 12.7, 15.4, 13.7 |
| top 100 lanes | 31.4, 34.6, 39.3 | 15.4, 18.6, 15.6 |
| all lanes | 62.0, 64.1, 75.0 | 53.3, 66.1, 61.5 |
| carrier | 11.3, 12.8, 13.9 | 10.0, 11.9, 10.5 |
| hour | 4.5, 5.0, 5.4 | 3.5, 4.0, 3.4 |
| total | 4.1, 4.5, 4.9 | 3.0, 3.5, 3.1 |
| drill-down | 51.1, 55.4, 62.0 | 4.1, 4.6, 4.1 |
| one tick: opening its models and building the set | 14.9, 17.0, 19.3 | 5.7, 7.2, 6.3 |

With the later leaf kernel (96ac69f) the mix took 11.3, 10.5 and 10.6 ms, against 23.1, 26.8 and 26.3 at fcf21cb, at load
averages of 42 to 57. With 250 queries per tick it took 9.5 ms, so little now depends on the query rate. Over 1,500
queries with three live model sets, private memory grew by 244 MiB, against 1,298 MiB at fcf21cb.

**Missed:** 4 ms for the mix, a few ms for top lanes (8 ms at p50, 26 ms at p90), and well under 1 ms for small queries.
With warm caches, hours, totals, drill-downs and incidents take 0.4 ms on one window, 0.9 ms on 11, and 2.0 to 2.4 ms with
10 deltas more.

## Each change

Single runs or microbenchmarks under the same load, so ratios below about 1.3 are within the noise.

| Change | Its own gain |
|---|---|
| Strata of combinations are computed for the selected keys only. They were cached for all of them, per delta and weight. | Drill-downs from 42 to 6 ms; probably most of the memory too |
| Append-only dictionaries (`dictionaries.py`): a model is encoded once. A dictionary is replaced when it has doubled. | A tick from 17 to 6 ms |
| The progressive search for top groups, below | Top lanes from 40 to 25 ms, together with the first bit-mask scan |
| Bit masks instead of a code per point | By lane, one filter, four weights: 14.2 to 7.9 ns per point |
| Software prefetch of every column 256 points ahead | One group, two filters, one weight: 3.8 to 1.2 ns per point |
| One vector addition per point for four weights, after listing a block's matches and prefetching their rows | By lane: 7.9 to 3.7 ns per point; by carrier: 7.9 to 2.8. With one weight, nothing. |
| The oldest delta keeps the pooled strata of its run, and a tick adds one delta | `add_strata` per lane query from about 1.9 to 0.9 ms, or 0.4 when deltas leave five at a time |
| `NULLS LAST`, which the mix uses, skips the search for NULL sums | Screened keys per top query from 3,950 to 3,100 |
| Regions from lists, and Arrow arrays from buffers | Regions from 125 to 63 µs; hour labels from 166 to 57 µs; the hour axis from 278 to 176 µs |

No cache belongs to a model set any more. Caches are in `Model.query_cache`, bounded by families times weights, and hold
no reference to a model. The old code made no reference cycles here either: with the collector off, 1,500 queries left none.

## Top groups

The old search took the 200 largest totals, fixed a threshold, and screened all other lanes twice in every window. By
reading, it fails where a filter depends on the lane, such as a distance range: if fewer than 100 of the 200 have rows,
there is no threshold, and all 18,000 lanes are integrated.

Now rounds of 200, 800, 3,200 groups raise the threshold in turn. Within a round, windows are integrated one at a time,
largest first, and a group is dropped as soon as its estimate so far plus its limits in the other windows is below the
threshold. Over 200 queries, the median integrates 2,200 pairs of key and window (200 lanes in 11 windows), p90 11,200 and
the mean 10,400; all lanes are up to 197,000. A few queries make the mean: those with fewer than 100 positive sums, and
those whose filters pass a tiny share of the rows.

- **The assumption** that a filtered estimate never exceeds the time-only one, nor that the total, held for all 36.5M
  estimates of key, window and weight in the standard and stress mixes on freight, payments and wide. A test checks it.
- The old search also assumed that a joint share never exceeds the smallest marginal. The new one does not need that.
- The threshold now ignores groups whose row count rounds to 0, since `LIMIT` takes those last.
- `AVG` rankings are not pruned: a group of any size can have the largest mean, so totals bound nothing.

## Roofline

One core read 9 to 16 GB/s under this load. A point with one filter and one summed column is 20 bytes, or 24 with its key:
1.5 and 1.8 ns. Measured: 1.5 ns for one group, 2.8 by carrier and 3.7 by lane. So a query that covers 10 deltas cannot
take much less than 1.4 ms here without narrower points, which is a change of format and of filter results at ties.

Of 10.4 ms over the mix in one timed run: leaves 5.4, point scans 2.0, strata and sample estimates 1.0, the top search's
own work 0.5, and 1.5 for the tick, predicates, regions, intervals and labels.

## What failed

- **Fusing** selection and the vector addition in one loop: 10.6 to 11.5 ns per point by lane, worse than scalar code. A
  group's row is a whole cache line, behind two dependent lookups. Listing first and prefetching the row fixed it.
- **Tuning the search.** First rounds of 120 to 300 groups, growth of 2 to 4, and other screening limits all gave 9.6 to
  9.9 ms. The median query is dominated by the deltas and by the large tables of the winners.
- Pooling the whole table's strata in one array operation instead of 30 kernel calls: no measurable gain.
- Wrong guess: numba's dispatch on nested tuples looked like the per-model cost. It was 7 to 18 µs per call.
- Not built: thinning the points of deltas. It would save about 1 ms, but widen the newest hour's intervals, and
  streaming accuracy is already the weaker figure.

## Are the answers the same?

At 6a2ddaf against fcf21cb, on the standard and stress mixes, with pruned queries compared with a full evaluation: no
group was missing or added. On freight, 69 of 9.7M values differed by more than 1e-6, in two queries; run apart, their
deltas agree and their leaves differ, by the new leaf kernel. On payments and wide, none of 2.7M values differed. Pruned
and full results add the windows in different orders, so they now agree to rounding rather than to the bit.
