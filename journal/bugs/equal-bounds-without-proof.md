# A comparison, rounding or rank of estimates had equal bounds without proof

**Found by** the sweep of certain claims. The README listed it as a known issue.

**How it showed.** `AVG(cost) > 450` was true [true, true] for false. The same held for `CASE`, `floor`, casts, `greatest`, ranks,
counts over `HAVING`, a certain NULL, and `may_be_empty` over a filtered subquery. Such a value could also filter rows, or raise
a division by zero.

**Cause.** Interval arithmetic keeps the confidence of its inputs, but a step function maps a whole interval to one value.

**Fix.** A plan with any operator other than continuous arithmetic runs a second time, on the recorded inputs with each interval
replaced by its hard limits. Counts have the models' limits, and sums those times the passing values' range. Any other limit
is infinite. A claim that the second run does not repeat is withdrawn: a number gets the least width of its type, and any other
value the second run's bounds. Whatever needs an exact value in that run needs a scan.

**Other options.** A flag on each cell cannot account for the rows that `HAVING` dropped, and would prove nothing from a hard
limit. Hard limits as the bounds of every such number would make `round(AVG(x), 2)` useless.

**Cost.** Such a plan is finished twice, or three times if it has an outer query. An unproven truth value, label or rank fails
`max_error_met`, so `auto` scans. An `IN` or joined subquery that selects by an estimated sum or average now mostly needs a scan,
except a series limit. A top-N whose rows are combined is not pruned, so one of identifiers needs a scan.

**Tests.** `test_step_function_of_estimates_is_certain_only_with_proof` and the two after it in
`tests/model/test_certain_claims.py`. The sweep now generates these expressions.

The independent test of this fix compared 118 dashboard queries with 0.3.0 on real clusters. It met no internal error, and found
[needless refusals](unproven-values-refused.md) and [labels that always met `max_error`](undecided-label-meets-max-error.md).
