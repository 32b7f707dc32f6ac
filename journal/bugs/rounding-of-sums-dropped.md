# Sums lost their rounding error, and bounds were rounded inward

**Found by** the independent tests of answers and of growth.

**How it showed.** `SUM(end_ms - start_ms)` was 5,120 [5,120, 5,120] for 5,996. A sum of sparse claims was 0 [9.3e-10, 0]. `MAX` of a column with the
sentinel 2^63 - 1 excluded it.

**Cause.** `bound_cells` dropped the rounding of the prefix sums if it was under 1e-10 of the unbiased total. That is wrong for integers, whose
scan is exact. It is also wrong for a cell that is then clipped to limits with that error. The conversion to BIGINT clipped to the last float below 2^63.

**Fix.** Only a float sum that the grids resolve loses its rounding. Limits are rounded outward, but not beyond 0 for values of one sign.
An integer sum also gets a width if partial sums of both signs could reach 2^53, which a test of the same kind found. BIGINT bounds saturate.

A float sum keeps its zero width, since the brief's sums need it and a scan's last digits are arbitrary too. But `SUM(ended) - SUM(started)`
of epoch seconds then was up to 43% off with zero width. Outside mode `exact`, a difference of float totals now has the width of
their rounding where they cancel, as `SUM(ended - started)` had. `auto` then scans. A bound of a BIGINT expression saturates too, instead of raising an error.

**Cost.** Integer sums have a width of about 1e-14 of their stratum's total, once that exceeds 2^53 units. Smaller ones stay exact.

**Found later, by the independent test of this fix.** `SUM(ended)::numeric - SUM(started)::numeric` was 9 [9, 9] for 10, and a `SUM` over `UNION ALL` of signed
totals escaped too. The width now applies to every number type, and to outer and window sums. An error below the last digit of the type adds none.

**Open.** That width makes `MAX` or `to_char` of a small difference need a scan, and `SUM(x) - MAX(SUM(x)) OVER ()` has it around its 0. 0.5.0 answered those from
its models. Taking equal totals as an exact 0 would restore the bug for durations below the spacing of the totals. A fix must know that both come from the same row.

**Tests.** `tests/model/test_rounded_bounds.py`.
