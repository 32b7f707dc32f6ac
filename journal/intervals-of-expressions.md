# Intervals of expressions

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

`SUM(cost) / SUM(weight)` needs an interval at the stated confidence. Models give one interval for each aggregate, and no covariance between them.

## Options

| Option | Coverage at a stated 95% | Cost |
|---|---|---|
| Add relative errors in quadrature | Assumes independence. With opposite errors the half-width is 1.41x too small, which covers 83% under normal errors. | None |
| Interval arithmetic on 95% intervals | 95% for linear expressions of normal errors, but only 90% is guaranteed. Misfit is not normal. | None |
| Interval arithmetic on intervals at 1 - 0.05 / k | At least 95% for any expression and any correlation. | For k = 2, the noise term is 14% wider (z = 2.24 against 1.96). |
| Covariances from the models | Tightest | Every kernel would carry products of measures, and misfits do not cancel anyway. |

These figures are derived, not measured. The third option is used. A test checks it on 5,000 simulated groups for a ratio, a difference and two non-linear expressions, at correlations of -0.99, 0 and 0.99.

Its weakness is a ratio of strongly correlated aggregates, whose half-widths add although their errors cancel. `AVG(x)` and `AVG(a * x + b)` are therefore single measures, never rewritten as ratios.

## Details that matter

- A count that may be 0 would make every ratio of a rare group unbounded. Wherever a quotient is defined, an integer divisor is at least 1 in magnitude, so its bounds exclude 0.
- `SUM(CASE WHEN p THEN x ELSE 0 END)` is NULL over no rows and 0 over rows without p. The count that decides this does not affect the bounds, and is left out of k.
- A group that is probably empty has a non-NULL AVG, often an extreme one. `LIMIT` adds a hidden `COUNT(*)` and takes groups with an estimated count of 0 last.
- A sum over a subquery's n groups adds their bounds linearly, without a correction for n. That is valid for normal errors of any correlation; Bonferroni over 18,000 groups would not be usable. The maximum of n estimates has no such argument, so it needs `exact`.

## Details of version 0.5.0

### Results and intervals

[Reading an answer](../docs/answers.md) explains the columns `A_low`, `A_high` and `may_be_empty`. Ordinals count only the outputs that the query lists.

- **Arithmetic keeps the stated confidence.** If an output combines k aggregates, every aggregate of the query is estimated at confidence 1 - (1 - c) / k, and their intervals are combined by interval arithmetic. That holds for any correlation, and is wider than necessary when the errors are correlated: prefer `AVG(x)` to `SUM(x) / COUNT(x)`.
- **Division.** If a floating-point divisor's interval includes 0, the bounds are infinite (`null` in JSON). If the divisor's estimate is 0, the estimate is NULL. Only a divisor that is certainly 0 is an error.
- **Over an aggregated subquery,** `COUNT(*)` ranges from the groups that certainly qualify to those that may, and `SUM` adds the bounds of its rows. Both allow for every row that the subquery's `LIMIT` might select. `%` or the text of an estimate needs a scan. So does `MIN` or `MAX` of several estimates, unless they are floats and the hard limits rule out all but exact ones.
- **A joined or `IN` subquery** whose rows the hard limits do not decide needs a scan. The intervals suffice for an ungrouped result without `MIN` or `MAX` in which every cell has width. The other exception is a chart's series limit: if the subquery has `LIMIT` and the query groups by its keys, it selects groups as `LIMIT` does. [Later narrowed](three-valued-selections.md).
- **Window functions.** A rank or a running sum ranges over every order that the intervals allow, with and without the groups that may be empty. A rank meets `max_error` only if it is certain. Where `lag`, `lead` or a sliding frame might read other rows, the cell is unbounded; if it is not a number, the query needs a scan. A value from other rows counts as a further aggregate in k.
- **A comparison, `CASE`, rounding, rank or count of estimates** has equal bounds, or is certainly NULL, only if hard limits or a sampled row prove it. Where just the intervals decide it, an integer or decimal gets one unit of its last digit on each side, and a float a millionth. Any other value ranges over all possible results, so `auto` scans.
- **A sum or average of several float terms,** such as `SUM(ended - started)`, has the width of the terms' rounding where it is under a thousandth of them. Where that misses `max_error`, `auto` evaluates each row if time allows.
- **`NUMERIC` arithmetic** on exact aggregates is decimal. If other rows of the column are estimates, a result of over 15 digits has the width of a double's rounding.
