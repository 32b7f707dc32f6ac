# Coalesced deltas turned every sum by group into a certain NULL

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of many hosts.

**How it showed.** On 48 hosts, `SELECT lane, SUM(cost), AVG(cost) ... GROUP BY lane` gave NULL [NULL, NULL] for 50 of 50
lanes, as `complete` and with `max_error_met` true. One row of one small tick had a NULL, or a negative number, in the last column.

**Cause.** A compact delta has no sums by key, and stores NaN for them. Both the merge and the query recognized that by a NaN in
the *last* weight. A weight that only a full delta has becomes the last one of the merged model. For the compact delta it is
0 or the row count, so it had no NaN, and the NaNs of the other weights passed as exact totals.

**Fix.** `PointModel.has_key_totals` looks at every weight, and the merge asks each input instead of its own result. There was
no failed attempt. The other uses of NaN in the model code do not stand for a missing total.

**Cost.** None.

**Test.** `test_weight_that_only_a_full_delta_has_does_not_pass_for_sums_by_key` in `tests/model/test_deltas.py`.
