# An undecided boolean or label met `max_error`

**Found by** the independent test of the fixes to answers. 0.3.0 has it too.

**How it showed.** `CASE WHEN AVG(cost) > 1965 THEN 'high' ELSE 'low' END` was high [high, low] with `max_error_met` true. So `auto`
never scanned, and `answer_columns = off` returned the label.

**Cause.** A boolean or a text has no magnitude. Its infinite half-width, divided by NaN, counted as no error.

**Fix.** An infinite half-width is an infinite relative error.

**Cost.** `auto` scans for such a value unless hard limits prove it. If the scan does not fit, `answer_columns = off` gives the
documented error 55000, also where the intervals decide the value.

**Test.** `test_undecided_truth_value_or_label_fails_max_error_and_is_refined` in `tests/sql/test_max_error.py`.
