# Selections have three values

## The problem

The independent test of answers found seven ways in which SQL over estimates claimed too much, while the estimator's own
intervals held. Each place inferred certainty by itself: from a margin of 0, from an exact frame, or from the shape of the plan.

## The design

Conditions already had three values: certainly true, possibly true, and false. `Contenders` adds the same for `LIMIT` and
`OFFSET`. Its mask `is_undecided` says which rows the true values could move across a threshold or a cut. Its `errors` only
say how far, for `max_error`. Aggregates, windows, subqueries and the miss rate read the mask, and never a margin.

What is the error of a row whose bound *equals* the threshold?

| Option | Verdict |
|---|---|
| 0, as its margin is | The bug. A hard limit is a value that many groups attain, so most of a list can be wrong. |
| One unit of the last digit | `MIN(price) <= 5` over [5, 60] would pass with 0.2%, and be as wrong. |
| The row's own half-width | It passes `COUNT(DISTINCT x) > 60` over [60, 61] for every group. |
| **Infinite** | Chosen. Bounds of estimated sums and large counts hardly ever tie by chance. |

A tie on the last sort key stays decided, because SQL allows either order. A positive margin within `max_error` is still
accepted, as the manual says.

A cell can rest on a test of many groups: a conditional count, a rank, or a count over `HAVING`. Its miss rate is divided by the
number of *undecided* rows, which are the ones near a threshold. Dividing by all rows would widen a count of clearly large
groups for nothing. The [earlier ratio](selection-in-outer-queries.md) of undecided to certain rows was too small: certain rows
elsewhere leave no slack in a lower bound.

## The test

`tests/sql/test_possible_worlds.py` makes five variants of a table of a few rows with values from 0 to 2. The hulls of their
aggregates are the intervals, so every bound is attained and ties are everywhere. Each of 1,380 generated queries runs on the
intervals and on every variant. Its bounds, certain NULLs, `may_be_empty` and `max_error_met` must hold in all of them. Of its 23
query shapes, 17 fail on 0.5.0. It cannot test miss rates, which `tests/model/test_joint_misses.py` does on real models.

Another 41 shapes, and 200 other trials of all 64, found no false claim.

## Cost

`draftmark bench accuracy --rows 1e7 --seed 7 --mix ad_hoc --state streaming`, with these fixes and those of
[rounding](bugs/rounding-of-sums-dropped.md). None of its 197 queries was refused.

| Cells | Coverage at 0.95, 0.5.0 | Now | Certified, 0.5.0 | Now |
|---|---|---|---|---|
| All | 99.97% | 99.97% | 9.555% | 9.555% |
| With 10,000+ rows | 99.41% | 99.41% | 82.54% | 82.54% |
| With 100,000+ rows | 99.46% | 99.46% | 99.82% | 99.82% |

No count or sum lost its zero width. Selecting from 200 or 18,000 estimates takes as long as before, within the noise of a
busy host. The best of three runs for a top 20 of 18,000 is 171 µs before and 174 µs now, and for `HAVING` 384 and 414 µs.
