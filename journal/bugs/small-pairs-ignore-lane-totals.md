# Under a filter on the carrier, rare lanes got the table's mean although their totals were stored

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** With `carrier <> 'C010'`, 14 of the 20 lanes with the highest `AVG(cost)` missed: 9,832 [0, 92,773] for 488,685.
None of them used that carrier, and without the filter they were exact.

**Cause.** Such a query reads the pairs of lane and carrier. Small pairs have only row counts, so they got the table's mean.

**Fix.** A lane's total, less those of its larger pairs, is the total of its small pairs, and likewise for a carrier. `model/pair_totals.py`
imputes the pairs' totals from both, when a query first needs a measure. The kernels then treat the pairs as any small key with totals,
also under further filters. `query/unsummed_keys.py` replaces the limits that they derive from imputed totals by those of the remainders,
and adds the error of dividing a remainder (formulas). Fitting the lanes alone would
spread an expensive carrier's excess over the other pairs of its lanes. No format changes.

A first version gave a group with the share *f* of a remainder √*f* of its excess as an error. Where one small pair held a lane's whole
excess, 28 of 59 such lanes missed. The error now allows for all of it.

The independent test of this fix found a regression: sums of a mostly NULL measure missed in 3 to 6.5% of small pairs, such as 0.9 [0, 8.0] for 45.
An imputed number of values is a fraction, and the true one is 0 or 1. Such sums now reach their hard limits. In
`test_small_pairs_of_a_mostly_null_measure_are_covered`, 9.2% and 6.5% had missed.

**Result.** The same query on a real cluster misses 0 of 20, and meets `max_error`. On 2M rows of that table and one host, 88% of all
lanes are within 2% under that filter.

**Cost.** On `freight` and `shipments_3` (one host, seed 71, both states), no mix lost certified cells of 10,000+ rows, and no query
was newly refused. On a loaded machine, with 354,000 pairs, the first query on a measure took 0.1 s more for each window. Later ones
took 5 to 24 ms in all. A window keeps 24 bytes for each small pair, and 8 more
for each pair and queried measure. A query holds up to 220 more bytes for each group.

**Tests.** `tests/model/test_unsummed_keys.py`
