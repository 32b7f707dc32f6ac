# The CPU of a window's cells

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

A window cost 1.5 to 3.8 ms per part and summed column. On the windows of `shipments_3`, compiled code was 1.8 ms of a
query's 5.0: about 20 kernel calls per part, with NumPy between them. On `freight`, the passes over the sample took about
2 ms of 7.6.

The roofline on `freight` is roughly 0.5 ms a query at 12 GB/s: an estimated 3 MB of sampled bins, 1 MB of densities and
2 MB of grids and groups.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does a kernel get the model? | Tuples by value; one pointer | A pointer, packed when a view first has the file. One call then covers a part. |
| Where is the loop over parts and measures? | In the kernel; in Python | Python. They share the time groups and the common filters' mask, but each still integrates its trees. |
| Scanning the sample | Bytes and lists of rows; bit masks; an index | Masks, which the mixture's check and the groups' evidence share. Rows are listed and added in blocks of 2,048. An index was not tried. |

## Results

Two windows and ten deltas, seed 1, 150 queries per mix, at a load average of about 8. Figures are ms, mean / p99, as
medians of three alternating runs of 7e60e44 and a966c45. The windows' time is elapsed time; the total is CPU time.

| Table, mix | Windows, before | Windows, after | All estimation, after | Its worst run |
|---|---|---|---|---|
| `freight`, standard | 5.9 / 43 | 4.2 / 27 | 10.5 / 53 | 11.1 / 58 |
| `freight`, ad hoc | 5.0 / 24 | 2.8 / 14 | 6.9 / 25 | 9.1 / 30 |
| `many_to_many`, standard | 4.4 / 28 | 3.2 / 23 | 8.6 / 45 | 9.1 / 53 |
| `many_to_many`, ad hoc | 4.6 / 28 | 3.0 / 17 | 7.6 / 29 | 8.6 / 33 |
| `shipments_3`, standard | 3.6 / 40 | 2.0 / 16 | 4.8 / 21 | 4.9 / 22 |
| `shipments_3`, ad hoc | 2.5 / 12 | 1.5 / 8 | 4.3 / 14 | 4.5 / 15 |
| `shipments_4`, standard | 3.0 / 18 | 1.9 / 11 | 4.7 / 18 | 5.1 / 19 |
| `shipments_4`, ad hoc | 2.5 / 21 | 1.5 / 10 | 3.7 / 14 | 4.0 / 14 |
| `ad_bids`, standard | 2.5 / 22 | 1.4 / 12 | 3.3 / 15 | 3.6 / 15 |
| `ad_bids`, ad hoc | 2.4 / 13 | 0.9 / 7 | 2.4 / 10 | 3.4 / 11 |
| `wide`, standard | 2.8 / 15 | 1.5 / 9 | 3.3 / 14 | 3.9 / 15 |
| `wide`, ad hoc | 2.5 / 9 | 1.2 / 5 | 2.8 / 8 | 3.3 / 9 |

**The windows are 1.4 to 2.5 times faster, where the aim was 5, and the target of 4 / 25 ms is missed.** The formulas are
unchanged: no measure's estimates or bounds moved by more than 0.03% of the interval's width, as a mean over its groups.

## Each change

Single runs under different loads, each beside the code without either change. Figures are the windows' mean time relative
to that code, on the standard and ad hoc mixes.

| Change | `freight` | `shipments_3` |
|---|---|---|
| One kernel behind a pointer, and bit masks (10e5d73) | 0.62, 0.89 | 0.85, 0.76 |
| Also unused time levels skipped, prefetching, and vector additions in trees and the sample (a966c45) | 0.71, 0.68 | 0.54, 0.57 |

The changes within a row were not measured separately, and on `freight` the second row's gain is within the noise.

## Wrong guesses and what remains

- **The cost that does not depend on the keys is mostly Python.** The interpreter and NumPy fell only from 2.5 to 1.2 ms
  on `freight`'s windows. After the first change, compiled time was spread widely: the sample 1.5 ms, calibration 0.85,
  scaling 0.6, integration 0.35, and time groups with trends 0.2.
- **Pointers shorten the first start.** `calibrate_keys` compiled in 37 s instead of 48, but its caller takes 10 s to
  optimize it again. A cold start took 120 s for 114.
- **The whole table's check can reuse the cells' integrals.** They have a row per time group, and it has one group, so it
  wrote past an array. It now drops those rows.

Untried: one integration for all parts and measures, thinning the sample for a query with few groups, calibrating fewer
than the first 48 keys, and SIMD across keys.
