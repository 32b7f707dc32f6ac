# Sums of tiny floats missed beside ordinary ones

**Found by** the independent test of serving.

**How it showed.** With values of about 1e-180 in half of the lanes, 26 of 120 intervals missed, all with `max_error_met`.

**Cause.** Their squared residuals underflow. The guard looked only at the largest magnitude of the whole pass.

**Fix.** A cell whose bound on one residual is under 1e-140 gets its hard limits.

**Wrong guess.** That the variance of rounded sums underflows too, and makes them look exact. A variance of 0 makes the coding lossless.

**Cost.** Such cells are wider.

**Tests.** `test_groups_of_tiny_values_are_covered_beside_ordinary_ones` in `tests/model/test_rounded_bounds.py`.
