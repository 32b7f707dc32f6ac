# The mixture gave the passing rows none of a measure that is 0 except in rare rows

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers, in two trainings of one seed and not in others.

**How it showed.** `claim` is 0 except in the 0.3% of rows with the status `damaged` or `lost`. `SUM(claim) WHERE status <> 'in_transit'` by
carrier was 0 [0, 2,629] for 242,514. Trained in one process, the same rows in three of four orders gave 12 to 19 misses of 272, nearly all gross.
The fourth order failed under `status <> 'picked_up'`.

**Cause.** Within a component, two columns depend on each other linearly in their scores. The rare claims have an extreme score, and a filter on a
middle status is not monotone in its own, so the extrapolation put 149% of the sum into `in_transit`. The passing rows had a negative sum and negative squares.
A key without sums in its bins takes its estimate and its σ from those moments, and every error term is proportional to σ. The table's profile had the exact
sum of each status all along, but under one filter nothing compared the mixture with it.

The same cause made 5% of lanes miss under `weight NOT BETWEEN 30 AND 100`. For a signed measure the scores are uncorrelated, and a filter on the
rare status got 0.25% of the squares for 83%: 9 to 17% of lanes missed.

**Fix.** `model/cells/sparse_measures.py` compares each filter's share of a sparse measure in the mixture with the profile's, or for a signed measure with the
sample's. If it is under half, it moves the missing part of the failing rows' moments to the passing rows
(formula). No format changes.

Clipping the moments to possible values was rejected without a trial: it leaves σ = 0. A share that is too large is left alone, since it widens intervals. Up to 1.2% of lanes missed then.

**Result.** Of 77 such queries on five trainings, 24 had gross misses before, and none has now. On a real one-host cluster, `status <> 'picked_up'` missed 8 and 10 of 271 carriers
in two trainings before, and neither filter missed any in four trainings after.

**Cost.** Measured together with [the fix for rejected pairs](rejected-pair-holds-the-excess.md), on eight suite tables (seed 9203, one host, both states): 2 of 38,719
certified cells of 10,000+ rows were lost, and no query was newly refused. Median half-widths grew by up to 1.6% of themselves on `shipments_3` and `shipments_4`, and by under 0.1% on the others.
A signed sparse measure reads two columns of the sample for each filter. CPU was not measured.

**Test.** `tests/model/test_sparse_measures.py`

An independent test of 260 random filtered queries on six hosts found no error, lost coverage or change of the median width. It did not repeat this bug's table.
