# Certain claims rested on statistics

**Found by** the run on 470 servers, and one failure of the cluster test of the suite.

**How it showed.** Three groups without rows had `may_be_empty` false. One cell had zero width and was wrong, and the report did not name it.

**Cause.** An estimate of over 6,000 rows and six standard deviations counted as proof of a row, although the deviation itself
rests on assumptions. A sampled percentile had zero width if its rank held one value over seven standard deviations.

**Fix.** Only a hard limit or a sampled row proves a row or a value. A sampled percentile always has width, at least 10⁻⁶ of its
magnitude, so it is still certified but does not read as exact. Neither original run was repeated, and the cell of the zero-width
miss is still unknown, so this removes the statistical claims without showing that they caused it.

The limits of rounded sums keep seven standard deviations of the dither. That is bounded noise which the hosts draw themselves, so
it exceeds them with a probability under 10⁻¹⁰ on any data, and such limits never have zero width.

**Cost.** A large group without a sampled row or a positive lower limit is marked, and its `COUNT` interval includes 0. That needs
a sampled row to stand for thousands, as in windows of billions of rows.

**Tests.** `test_a_precise_estimate_does_not_prove_a_row` in `tests/model/test_misleading_inputs.py`, and
`test_a_sampled_percentile_never_has_zero_width_and_names_one_value_only_if_it_is_right` in `tests/model/test_coverage.py`.
