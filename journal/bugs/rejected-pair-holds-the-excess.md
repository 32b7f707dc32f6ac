# A lane kept its excess although the filter rejected the pair that had it

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the work on [small pairs](small-pairs-ignore-lane-totals.md).

**How it showed.** In each 50th lane, one carrier costs 100 times the others. Under `carrier NOT IN (...)` with that carrier, up to 10 of 6,000 lanes
missed, all among those: 25,608 [13,292, 32,654] for 4,497.

**Cause.** The pairs were not involved. If they are many and the filter passes most, the query reads the lanes' own keys, and treats the carrier as any
filter. A small lane has its total, but no sums by carrier, and one under 2,500 rows is not calibrated to those that it has. Its excess over the table's mean was divided by rows, and no term allowed for all of it being
on one side. The lane's sampled rows showed the ordinary mean, but the test of a small group uses the model's larger variance.

**Fix.** Under a filter on a group column that the keys do not resolve, `model/query/key_excesses.py` widens a group by its key's excess, as far as the
group's sampled values do not confirm it (formula). A lane that is expensive in all rows
keeps its interval if a few of them are sampled.

**Failed attempts.** Always reading the pairs left at most one miss a query, and made most small lanes exact on one host. But it took three times as long, and under a second
filter the median half-width of the 30 largest lanes grew from 0.7 to 15%. A first version skipped all keys with sums in their bins, and on a real cluster two
lanes of 1,000 to 1,600 rows still missed. Adding the excess of their cut bins changed nothing: the bins were whole, and the estimate did not read their sums.

**Result.** In 56 queries on four tables, 72 cells missed before, and none does now. On a real one-host cluster, three such queries miss none of 36,000 cells; one cell had missed.

**Cost.** On those tables, the share of lanes within 2% is unchanged to 0.1 points, and the median half-width to 0.5% of itself. [The suite's
cost](mixture-misplaces-a-sparse-measure.md) was measured with another fix. A query holds 120 more bytes for each cell of a group with an excess.

**Test.** `test_rejected_pair_may_hold_the_whole_excess_of_its_lane` in `tests/model/test_unsummed_keys.py`

An independent test of 260 random filtered queries on six hosts found no error, lost coverage or change of the median width. It did not repeat this bug's table.
