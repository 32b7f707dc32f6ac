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
