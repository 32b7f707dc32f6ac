# A difference of large floats was wrong, with zero width

**Found by** the [independent test of answers](../independent-tests-of-answers.md).

**How it showed.** With epoch milliseconds as `DOUBLE PRECISION`, `AVG(ended_ms - started_ms)` was 0.2966 [0.2966, 0.2966] for 0.3000, also after `auto`
had scanned every row. `AVG(x - 1e12)` was 0.036 for 0.501. With `::numeric` on both columns, `exact` gave 0.072 for 0.295. 0.3.0 has all three.

**Cause.** The planner splits a linear expression into one aggregate per column, so that the models can answer it. Each float total was as precise as a
scan's and so had no width, but their difference had lost most digits. `auto` scanned with the same plan. Only `exact` kept the terms together, and only if
the result's type was a float.

**Fix.** Float terms are added by `add_totals`. Where the result is under a thousandth of the terms, it gets a width of 2⁻³¹ of them, the limit that
the models use for one column's signs. A scan in place of the models uses the plan of `exact`, and so does `auto` when such an answer misses `max_error`
after refinement. That plan now looks at the columns' types too.

**Rejected.** Refusing a query in which totals cancel: one lane with `billed = paid` would refuse the answer for all lanes.

**Cost.** A group whose float terms cancel to 0 does not meet `max_error` in `model` mode, even on a small table. `auto` plans the statement again before a
scan in place of the models, and after a refinement that misses `max_error`. Neither was timed.

**Tests.** `test_float_totals_that_cancel_have_the_width_of_their_rounding` and `test_scan_subtracts_the_numeric_casts_of_floats_in_each_row` in
`tests/model/test_certain_claims.py`; `test_auto_scans_each_row_of_float_totals_that_cancel` in `tests/gateway/test_refinement.py`.

## Two regressions of that fix

**Found by** the independent test of the fix, on six hosts. It found no wrong answer in 36 statements with sums of several terms.

- `auto` left `SUM(SUM(billed - paid)) OVER (...)` at 0 ± 0.004, without a scan. It tried the plan of `exact` only after a refinement, and under a window
  each total met `max_error`. It now also tries it then. Test: `test_auto_scans_float_totals_that_cancel_under_a_window`.
- `model` refused `MAX` or `MIN` of the lanes' `SUM(price - cost)` if any lane's totals cancelled. A float row whose bounds are less extreme than an exact row is now
  ignored, and the replay with hard limits proves it. The query still needs a scan if the extreme itself may be a total that cancels.
  Test: `test_extreme_ignores_a_float_total_that_cancels_unless_it_may_be_the_extreme`.
