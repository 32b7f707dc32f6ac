# The rows of one identifier were spread over groups that did not have them

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** `COUNT(*) WHERE customer_id = X` missed for the carrier or the days that held the customer's rows, such as 3 [1, 105]
for 446. `temperature > 5` by the day of a second timestamp gave 1 [1, 15] for 111. Of 504 such queries on three tables, 55 had a miss, by
up to 15 half-widths.

**Cause.** The passing rows were a small part of a cut bin, so the model spread them like the bin's other rows. A group has one or two
sampled rows, which refute nothing, so its interval stayed far narrower than its only evidence allows.

**Fix.** Where no bin locates the rows of a rare filter (`has_unlocated_rows`), each group gets the error of its own sampled rows, up to
its hard limits. Three of the 504 queries have a miss, by at most 1.9 half-widths.

**Failed attempt.** Treating these keys as [assumed](rare-groups-get-table-rates.md) estimates the variance between groups from pairs
of sampled rows. There are too few pairs: carriers still missed by four half-widths, and more lanes missed than before.

**Cost.** Such groups are wider. With `sampled_interaction`, certified large cells fell by 0.5 points on six tables (3M rows, seed 4177).

**Test.** `test_groups_that_hold_the_rows_of_one_identifier_are_covered` in `tests/model/test_concentrated_rows.py`.
