# Excluding one ordinary city smoothed the table's daily changes

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the interval fixes.

**How it showed.** On 42 hosts, `AVG(delay) WHERE city <> 'T300'` by day missed on 18 of 30 days with `max_error_met` true: 23.03 [22.87, 23.18]
for 25.11. The city is one of 900 alike. In three later trainings, such queries missed on up to 14 days, by up to 8 half-widths.
A list of 85 cities missed by up to 5 half-widths, and on 16 days under a second filter.

**Cause.** The query used the cities' keys, which had four buckets of totals. Within a bucket, a key follows the table's change as far as the
training sample shows such a variation in its family. The sample has ranks, which hardly show 200 large rows, so that share was noise
between 0 and 1. That is why the bug depended on the training. The error term was proportional to the applied share, and so vanished with it.
All other terms added as variances over the 899 keys, although the keys shared the error.

**Fix.** The table's finer totals measure the shared error: the residual. Keys with 90% of the rows are
the table less the other keys. Smaller groups get their share of the residual as a bias.

On the models of those three trainings, the same queries miss on at most 2 of 30 days, by at most 1.4 half-widths. The daily half-width without
an ordinary city fell from between 0.5 and 4.4% to 0.1%. Without a city that has an incident, it rose from 0.5 to 7%. In three new trainings
on the real cluster, 1 of 1,080 days missed.

**Single keys.** After a price cut for one weight class, `AVG(price) WHERE weight > 40` by carrier missed on 14 to 28 of 50 carriers, at half-widths of 1.5%, and the sum of the
other class on 28 to 31. Their bins were coarser than the table's too. In a family of up to 256 keys, single keys now get their share of the residual, and none of those cells misses.
Before the cut, up to 7 of 50 still do, by up to 1.5 half-widths, where the residual is within noise. The residual also covers the scenario of `drift`, which now turns `table_trend` off.

**Not covered.** A list gets the residual in proportion to its rows, although it may hold more of an incident's few rows. Allowing for that would have made
a list with 1% of the rows 17 times as wide on such days, so it was not done. Groups that merge pairs of keys are not compared.

**Cost.** On three tables of 3M rows from a 42-host cluster, 519 of 2,059 ordinary queries were certified at 43fdf67, and 518 with this fix and [that of incidents](filter-divides-an-incident.md).
A compared query also estimates the rest of the family. With both fixes, the 95th percentile of CPU rose from between 4 and 6 ms to between 6 and 14 ms, and the slowest query from 12 to 136 ms.

**Tests.** `tests/model/test_merged_keys.py`.

**Failed attempt.** Subtracting an excluded key without totals left its large values in the answer, and covered 16 of 31 days. The sample tests such queries, as before.

An independent test of 260 random filtered queries on six hosts found no error, lost coverage or change of the median width. It did not repeat this bug's table.
