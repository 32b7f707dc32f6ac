# Rows outlived a retention that was set during OPTIMIZE

**Found by** the independent test of table changes (known bug 1.21).

**Symptom.** Under a retention of 64 s, a load was still there at an age of 95 s.

**Cause.** The running job joined old and new rows into one window, and only the models from before it had been split.

**Fix.** A change of the retention cancels the table's jobs. If such a job ends while the change is being planned, the
plan is made again.

**Cost.** The cancelled training.

**Test.** `test_retention_that_is_set_during_optimize_keeps_old_and_new_rows_apart` in
`tests/views/test_retention_limits.py`.
