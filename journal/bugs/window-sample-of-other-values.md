# A window joined its grids with a sample of other values

**Found by** the independent test of the life of a table's models, in three ways.

**Symptoms.**

- After `DELETE` of 30 new rows for which the learned measure `cost / weight` had failed, its sum was 17% too low at ±1%.
- After the long texts of a column began to repeat, no gateway could load the next window (`KeyError` in `lay_out_sample`).
- The same after `DROP COLUMN` of a generated boolean under ingest (`IndexError`).

**Cause.** A window takes its grids from the rows as they read now, under the current plan, and its sample from the deltas as they
were fitted. `attach_sample` compared only the row counts. But the same rows can have other values: a learned measure is NULL in each
chunk in which one row fails, a dropped generated column reads as NULL, and each plan decides anew which texts are sampled. A
subtraction joins a file with deleted rows that are read later, and had the same flaw.

**Fix.** `model/fitting/consistency.py` compares the parts of each window and subtraction by their contents, not by a list of known
causes: the NULL counts and limits of every column, the definedness of each learned measure, the sampled rows of every stratum, and
the signs of all counts. If they differ, the same job fits the rows again, with a new sample.

The windows that 0.5.0 stored with a wrong learned measure kept a trace. Their marker's counts and limits are the grids', but its
`min_magnitude` is still that of the deltas. `is_defined` now reads it, so queries compute the expression from the sampled inputs, as
for any undefined measure. That needs no rebuild and no new format. Files that cannot be loaded are
[rebuilt](unloadable-model-was-never-rebuilt.md).

**Rejected.** Removing the offending stratum set or measure from the window saves the second pass. But it needs a rule for each
cause, and the window would lose detail for good. Comparing the schemas of the parts fails, because a sum of deltas has the schema of
only one of them.

**Cost.** One `bincount` of the sample for each category, and after a subtraction a pass over the counts. A window whose parts differ
reads its rows twice, which happens once for each change. Queries and inserts do no more work.

**Tests.** `tests/model/test_consistency.py` and `tests/views/test_changed_values.py`.
