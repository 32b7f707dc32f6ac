# Lists of integer keys and weekdays lost rows

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** A join on `customer_id`, with a fifth of the ids unused, counted 1,634,631 ± 2% of 2,000,000 rows. A
join on ZIP codes lost 83% of a sum. Dates that were all weekdays had 267,830 rows on weekends.

**Cause.** The passing share of a fine bin was the share of its length that the filter covered. A list of keys cuts
nearly every bin, and errs in the same direction in each, but the errors were added as if independent. Sampled rows were
known only by their bins, so the sample confirmed the error.

**Fix.**
- The sample stores each row's offset within its bin for integers and dates, if one byte holds it, or four bytes for a
  column that is named like an identifier.
- A filter that cuts more than two fine bins, with more rows than the sampling error, is answered from the sample. So is a
  periodic grouping of such a column.
- Without offsets, the interval allows any subset of the cut bins' rows. Periodic groupings and the aggregates that come
  from points are refused.
- In the mixture, the errors of more than two cut bins add linearly, at their worst case.

**Cost.** The offsets count against the sample's bytes, so a table with such columns has fewer sampled rows. The join
above is [1,999,834, 2,000,000], and the sums by region are within ±1.8%. The suite's figures are in
[the second timestamp's entry](second-timestamp.md).

**What remains.** With a few hundred keys, every key has a fine bin of its own and the mixture answers. It takes a
measure's mean as equal within a coarser bin. In one table where a segment's mean differed by 3%, 2 of 15 cells missed, by
at most 0.3 widths, before and after this fix.

**Test.** The tests of joins, weekdays and exact values in `tests/model/test_scattered_filters.py`.
