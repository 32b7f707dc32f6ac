# Rare passing rows were taken to be where the mixture expects them

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, and the independent test of answers.

| How it showed | Cause | Fix |
|---|---|---|
| By lane under `distance_km <= 78`, 18 of 38 cells with rows missed grossly. | A lane passes entirely or not at all. The variance was right over all lanes, but an interval matters only if its group has rows. | `concentration` allows for the share that one passing row implies. |
| 30 expensive lanes of 9,000 had all rows with `cost > 10000`, and nearly all missed. | They hardly change the family's dependence, and their own totals were not read. | A key's own mean of a filtered column raises the same term. |
| On `flights`, `dep_time <= 1030 AND sched_dep_time >= 1225` gave 1 [1, 6] for 25. | The sample showed rows that the mixture lacks, but their error was relative to each cell's estimate, which was near 0. | `unexpected_rows` spreads it by the cells' rows before the filters. |
| One carrier's hourly `AVG(delay_minutes)` on the day of an incident was 10 [0, 40] for 73. | Only a query with one time group counted as aimed at an anomaly. | So does one whose time groups together span four buckets. |

[The survey](../interval-survey.md) has the cost. There was no failed attempt.

**Tests.** The two terms' scenarios, and `test_few_rare_keys_have_all_passing_rows` and `test_hours_of_one_key_around_its_incident` in
`tests/model/test_exceptional_keys.py`.
