# The caveats of 0.3.0 about answers

Each entry says whether the caveat still admits a wrong answer under default settings.

| Caveat | State |
|---|---|
| X24: `HAVING` and `LIMIT` act on estimates | No fix within the timeout: only a scan decides a near tie, and listing every contender would break `LIMIT`. `auto` scans the contenders as time allows, and `max_error_met` is false if one remains. A selection that feeds a row filter or a value without width now [needs proof](bugs/equal-bounds-without-proof.md). |
| X25: `answer_columns = off` | Not a default. A group that may be empty is now an error unless one of its values is NULL or near 0, and the notice bounds every row (`tests/postgres/test_hidden_columns.py`). An undecided `LIMIT` still has only the notice "max_error not met", since an error would refuse ordinary top-N charts. |
| X28: `may_be_empty` from statistics | [Fixed](bugs/certain-claims-without-proof.md), and now also over a filtered subquery. |
| X29: seven standard deviations | Neither use is a certain claim. A sampled percentile always has width. The limit of a rounded sum only clips an interval, which keeps its width; proofs use the count's limits times the values' range instead, and pruning uses exact totals. The worst case of the dither grows with the rows, not with their root, so using it for the clip would widen small groups and prove nothing more. |
| X30: top identifiers from a sample | No proof is possible without a total for each identifier. The selection [holds at the stated confidence](bugs/top-identifiers-omit-leader.md), or `max_error_met` is false. A query that combines those rows now needs a scan. |
| X31: audits | They only widen later answers, and no interval or claim relies on them. Checking each answer is the scan that the models replace. Unlisted groups are excluded by hard limits, which the sweep checks. |
| X32: double precision | The result is within a double's rounding, and its Arrow type says so. `floor` of an average of 2⁶² + 1.5 is the mathematical 2⁶² + 1, where PostgreSQL rounds first and gives one more. |
| X32: overflow is no error | The answer is the mathematical value, where PostgreSQL has none. Raising the error needs each row, and so a scan. |
| X32: `VARCHAR(n)` | Text is stored whole, and a cast to `varchar(n)` is refused, so no answer differs from the inserted rows. Enforcing it would refuse rows that 0.3.0 accepts. |
| X33: semantics changed in 0.3.0 | Today's results are PostgreSQL's. A statement does not say which version it was written for, so an error would refuse valid SQL. |

| Contradiction | Settlement |
|---|---|
| 1: bounds for only 20 rows | The notice now bounds the other rows too. |
| 2: 93.3% on one table | [Fixed](bugs/cdn-requests-undercovered.md). |
| 3: 2% and 300 ms | Both are performance figures, and the README states how far they are met. A wider answer says so. Only a query that the models cannot answer, or answer slowly, takes up to 10 s. |
| 6: exact totals | `docs/intervals.md` has the condition of 32 hosts. |
| 15: `model` scans joined tables; digits | `docs/http.md` names both. Its encodings lose no digit of a result's type. |
| 16: `ALTER ROLE` | `docs/sql.md` lists it. |

## Ties of floats

The sweep reports seeds 7037, 8024, 8107 and 9403: a rank or comparison of averages of one repeated float. The scan and the models add in
different orders, so one gives 2020.1 and the other 2020.1000000000001. Either can be the rounded one, and PostgreSQL's sums depend
on their order too. Widening every float total would end the exact answers of small tables.

The independent test of these fixes agrees. It reproduced 8024, 8107 and 9403 (7037 no longer failed on one host), and each averages
a single value. PostgreSQL ranks the averages of 10, 100 and 1,000 copies of 169.83 as three values. On the column of 9403, the models
have the exact average, the scan is 0.45 below it and PostgreSQL 0.86, of 1.8 × 10¹².
