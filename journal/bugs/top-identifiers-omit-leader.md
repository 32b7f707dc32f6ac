# A top-N of identifiers omitted a leader with a few large rows

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by.** The independent test of answers.

**Symptom.** The fourth largest customer, with 36 large invoices, was absent from a top 5 with `max_error_met` true, in
3 of 8 tables.

**Cause.** An unlisted group was bounded by its sampled total or by one unsampled row, and that bound was compared with
an estimate. The check of the selection saw only the candidates.

**Fix.** A group's rows are all missed with probability exp(-k), where k is their expected number of points. The bound
of any other group is therefore the upper bound of its sampled total, plus the largest rows of the column's exact bins
up to k = -ln((1 - confidence) / 2). The margin by which it passes a leader's lower bound is the `selection_error` of
the estimates, which `max_error_met` includes. A query that combines the selected rows needs a scan unless that margin
is 0.

**Other options.** A hard limit, the largest rows of a whole bin of identifiers, was rejected without a trial: with any
tail it exceeds every leader.

**Cost.** With a heavy tail, `model` lists the same rows with `max_error_met` false, and `auto` scans.
On the eight tables of the report, it scans eight instead of five.

**Test.** `test_top_identifiers_allow_for_a_leader_that_the_sample_missed` in `tests/model/test_certain_claims.py`.
