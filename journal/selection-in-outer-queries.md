# Selection by an estimate, in any stage

## The problem

[The rule for selected groups](independent-test-synopses.md#intervals-of-selected-groups) ran only in the stage that
aggregates. The same bias arises wherever an estimate decides which rows a result has. On 500 equal lanes and eight
draws, each of these failed the coverage test:

| Kind | Example |
|---|---|
| An outer `ORDER BY ... LIMIT` or `WHERE` | Also after an inner `LIMIT 200`, or a second `GROUP BY` |
| A window | `WHERE rank = 1`; `HAVING` or `LIMIT` beside `SUM(...) OVER ()` |
| Several aggregations | `UNION ALL`; a `CASE` key |
| A subquery that selects the keys | `WHERE lane IN (SELECT lane ... LIMIT 1) GROUP BY lane`: both read the same sample |
| An aggregate of selected groups | `COUNT(*)` of the groups that pass `HAVING`, if all are just below the threshold |

I had not expected the last. Its lower bound counts the groups that certainly pass, and about 1% of 500 seem to.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A static rate from the plan: `LIMIT` over all groups | No second run, but every top 100 of 18,000 lanes widens, and a `WHERE` has no known row count | Not built |
| The executor repeats every selecting query | One mechanism, but `auto` would spend its scan time before the repeat, and lose the refined groups | Not built |
| The source adjusts its own stage before it refines, and the executor repeats only other shapes | A second run of nested queries with over three contenders a listed row | Chosen |

Each stage reports its contenders per selected row. Nested stages multiply, and branches and subqueries take the largest.
A stage whose rows are aggregated counts its undecided rows per row that certainly passes, or certainly fails. That ratio
grows when wider intervals remove false certainties, so the executor repeats until its rate is low enough for the ratio that it finds. This
is the fixed point of Benjamini and Hochberg's procedure. Each repeat at least halves the rate, and the ratio cannot exceed the rows, so the repeats are few.
The first version stopped once the rate would fall by less than half, which made coverage depend on that constant.

## Results

All 15 cases of `tests/model/test_planted_finds.py` pass; 12 failed before. Sorting without a cut selects nothing.
`MIN`, `MAX` and `first_value` of several estimates were already refused or unbounded.

The top values of an identifier count only their 3k + 20 candidates as contenders. That suffices, because more equal
leaders than candidates are refused. Top 1 over 100 draws:

| Equal leaders | 20 | 40 | 60, 150 and 400 |
|---|---|---|---|
| Answered | 100 | 2 | 0 |
| Missed | 0 | 0 | 0 |
