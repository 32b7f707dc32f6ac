# GROUP BY an added column omitted all earlier rows

**Found by.** The independent tests of table changes and of certain claims.

**Symptom.** After `ADD COLUMN depot TEXT`, `GROUP BY depot` had no NULL group, with `max_error_met` true. A filtered
top-N by that column killed the gateway with a segmentation fault.

**Cause.** `Category` listed the codes of the models that have the column, although the rows of any other model are NULL
in it. A pass drops the ids that its table lacks, which pruning relies on, so the missing code read as "no group".
`WindowPlan.find_indices` then returned fewer indices than keys, and `_add_limits` wrote through uninitialized ones.

**Fix.** `Category` lists NULL if any model lacks the column. `find_indices` and `_add_limits` check their sizes and
indices, so such a mismatch is an error of one query.

**Cost.** One comparison for each key of a top-N query; not measured.

**Test.** `test_rows_before_an_added_column_form_its_null_group` in `tests/model/test_unknown_values.py`.
