# A group of a CASE or a join was unmarked without a certain row

**Found by.** The sweep of certain claims, on seed 2001.

**Symptom.** An empty group of `GROUP BY CASE ...` had 17 [7, 31] rows and `may_be_empty` false.

**Cause.** Such a group is an aggregation without keys, which has no `may_be_empty`. The executor took the statistical
lower bound of its count as proof.

**Fix.** The counts of such an aggregation have `tests_existence`, so their lower bound is 0 without a certain row.

**Cost.** These groups are marked as often as those of a column are.

**Test.** `test_group_of_a_case_or_a_join_needs_a_certain_row` in `tests/model/test_certain_claims.py`.
