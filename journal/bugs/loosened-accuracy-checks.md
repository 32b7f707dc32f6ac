# Checks of accuracy were loosened, or could not fail

**Found by** a review of the history.

| Check | What was wrong | Fix |
|---|---|---|
| `is_verified` of `bench suite` | It needed only pooled coverage, and tests of classes that small runs do not have. | It also limits gross misses, allows no false certain claim, and needs 100 answered queries and 95% in each mix. `test_pooled_coverage_hides_no_failure` breaks each rule alone. |
| The suite's cluster test | It had dropped `empty_unmarked == 0` and the verdict. | Both are back. |
| The differential test | It had five seeds for six, and needed 80% answered for 85%. | Both are back, and 90.7 to 93.3% are answered. |
| The attack tables' guard | It had shrunk to 100,000 rows and 10 queries. | 200,000 and 25, in `test_attack_tables.py`. It takes about 150 s on two loaded cores. |
| A frequent value in a delta | `high / 4 < low` had become `0 < low`. | Restored |
| Pruned groups | Their intervals only had to overlap the complete ones. | Each estimate is inside the other's interval again. They are not equal, since the listed groups share the sample's evidence. |
| A filter cannot raise an estimate | It had become low ≤ high. | The filtered estimate is at most the unfiltered upper bound. |

The last one does not hold in its first form. The two queries are estimated separately, and 91 of 903 filtered estimates exceeded
the unfiltered ones (101 in 0.3.0), such as 67 against 33, both in [0, 111]. Enforcing it would run each query again without each filter.

That check was the premise of an earlier pruning of top groups, which used the estimate of the time range as each group's limit.
No promise relates the estimates of two queries. Pruning now uses hard limits, so the check is replaced by that premise, without
tolerance: no group's true value exceeds its limit, and no group is missing. A filtered count also never exceeds the group's total.
The test is `test_filter_raises_no_value_above_its_pruning_limit_and_no_count_above_its_total`. An estimated sum can exceed the
exact total by the slack of the rounded sums: 22 for 21 in that test's table.

A second review found two more gaps in `is_verified`. A small run had no class with 100 queries, and so no coverage test: each
size band is now also tested over all classes, and a table without any test fails. Gross misses counted only in cells of 10,000+
rows: `gross_small` has the same limit for the others. `test_pooled_coverage_hides_no_failure` has a case for each.

**Independent review of the replacement.** The old check is wrong for today's system: it came with 025dc0b, whose pruning used the
time range's estimate as a limit, and no code or promise needs it now. The replacement was less strict in one respect. The old premise
kept the groups with the largest estimates, and the new test limited only true values. It now also requires each estimate to be
within its pruning limit, and passes. With that, it is as strict.

**The contenders of a pruned top-N.** 6e70f3f let `test_pruning_keeps_null_and_largest_groups` omit a group whose interval, in the
full evaluation, exceeded the threshold by under 1%. The same review found the old check right, since such a group counts for
`max_error_met`, and restored it. The cause was that pruning dropped evaluated groups by their intervals, which depend on the
other evaluated groups: one radius differed by half. It now drops them by their hard limits. For six top-100 queries over
6,000 lanes, up to twice as many groups stay, and an evaluation of 2 to 4 ms takes up to 15% longer.
