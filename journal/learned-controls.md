# Learned controls

## The problem

Of an analyst's 27 statements on 12M shipment events (`benchmarks.repeated_queries week`), 13 met 2% from settled models and 9 under ingest.

| Cause of a miss under ingest | Statements | Typical half-width |
|---|---|---|
| Deltas have no time buckets by stratum, and late rows spread over many days | 5 | 2 to 100% in the newest cell |
| A pair of group columns has buckets of about two weeks | 1 | 3% |
| Both, and a rate under `CASE` or `FILTER` that only bins or the sample decide | 4 | 5% |
| Three categories, joined or not | 4 | 2 to 200% |
| An identifier with 60,000 values | 3 | 2 to 20% |
| Percentiles and histograms | 2 | 2 to 24% |

The first guess was that expressions are the main cause. They decide only four statements, and each of those also needs finer time buckets.

## The roofline

A cell whose strata, time buckets and sum are all in a grid is exact. Days for 200 pairs and 14 moments take 80,000 values, of a budget of 6M.
Bins for them would take 17M. So a learned set gets only totals, and a condition with a fixed literal becomes a moment.

## Where a measure lives

| Option | Verdict |
|---|---|
| A hidden generated column in the catalog | Column indices are never reused, and reach clients, batch digests, segments and backups. Each learned measure would use one up for good. |
| In the view, and computed by the fitter | Chosen. Storage, scans and backups never see it. |
| Replace the expression in the planner, as for generated columns | A plan can outlive its view, and refinement would scan a column that no shard knows. |
| Replace it in the `Aggregation`, just before the estimator | Chosen. Refinement and audits check it against the original expression. |
| Move the constant part of `WHERE` into the measure | Not built. The week would need 12 to 16 measures, and no other literal gains. |
| New rows gain it at once | Not built. Sums of files, plans and runs assume that columns only append. A successor keeps that true, at the cost of one retraining. |

A value is NULL outside its filter, so `COUNT`, `SUM` and `AVG` each map to the same function of one column.

## Undefined rows

A second column is 0 in each row of a chunk that evaluated without an error, and otherwise 1. A measure is read only if every synopsis counts
all its rows there, with a maximum of 0. A count of undefined rows would not do: a `DELETE` reads other chunks than the fit did, so it could
subtract the count to zero. A maximum never falls. A sum of files with different measures would also fail this test, instead of counting NULLs.

## Privacy

`EXPLAIN`, and even a narrow interval, would confirm a guess of another user's literal. So a measure lists its users, the result cache's key
includes them, and learned measures have no weight in the sample's draw. The status has only counts. Those still show whether a user's own
measure was new.

## Cost

A query appends one tuple to a queue of 32, which a task turns into demands each second. By `timeit`, that is 0.9 µs a query, before the
hash of the user's id, and at most 0.5 ms a second for queries with three filters. The one-host run was not compared with and without it.

The budget of background retraining is for the cluster, not for each node. Per node, 1,000 nodes would exceed the ingest rate, and retrain a
minute after any dashboard appears. That has not been run at scale.

## Results

Answers of `week` that meet 2% under ingest. Coverage was 99.6% or more in each run.

| Version | Seed, nodes | Before | After |
|---|---|---|---|
| With a plan for new rows, and a third of the grid budget for sets | 7, 1 | 35.9% | 55.6% |
| A tenth of the budget, markers outside the sample's limit, and no bins for learned values | 11, 1 | 33.7% | 59.3% |
| Small learned sets are the first to keep unrounded totals, which a growth of 0.3% needs | 12, 3 | 35.9% | 63.0% |

The last change was made for one statement of this workload, and the median meets 2% narrowly. No independent workload was run.

Certified share of `shapes` on one settled model, with the same 300 queries:

| Controls | Sampled | All | Product | Three categories | Range and category |
|---|---|---|---|---|---|
| None | 18.6% | 83.5% | 51% | 57% | 46% |
| Sets | 18.6% | 84.7% | 53% | 56% | 47% |
| Sets and three measures | 15.6% | 81.6% | 87% | 24% | 28% |

Under ingest, it went from 77.8 to 79.9% (seed 12), and with a third of the budget from 81.2 to 78.6% (seed 7). So 85% is missed, on shapes that are easier
than the ad hoc mix. Sets are nearly free, but a measure takes sampled rows and grid values from the queries that do not read it.

At 08cefdc9, with the new seed 8867 and both workloads at once on six cores, `week` went from 35.9 to 63.0%, and `shapes` from 79.1 to 78.7%. Learning raised
the product from 52 to 84%, but lowered three categories from 45 to 23%, and a range with a category from 50 to 31%. **On this seed, learning gains no certified share.**

Not built:

- Omit learned values from files, and compute them from the sampled rows when a run is laid out. That should restore the sampling rate.
- Sets of three categories, and strata for an identifier. Seven of the ten statements that still miss need one of them.
- Finer bins for only the columns that a shape filters. A tier has one bin level for all columns.

## Failures

- The first version gained nothing under ingest (33% before and after), though 59% when settled. A retrained table had no plan for new rows, so its first
  deltas had the initial plan, and their sum with later ones lost the buckets. A successor now waits for that plan.
- Three measures lowered the sampling rate from 18.6 to 12.6%, through the limit on a file's sampled values. Samples now omit the markers.
- A measure listed its users by name, so whoever was given the name of a dropped user could confirm that user's literals. It now lists their ids.
- A cache of column names by definition was removed: the bounds 1 and 1.0 are equal keys with different digests, so two hosts could disagree.

## Details of version 0.5.0

### When a table learns

A control is due once five answers of one user have missed `max_error` or scanned rows. The table then
[retrains](../docs/changing-tables.md#retraining) for all due controls, while its current models answer:

- At `OPTIMIZE TABLE`, which then fits the rows up to twice.
- In the background, after one minute or more. The wait keeps retraining within the setting `learning_core_count`, at 200,000 rows
  per core and second: by default, two minutes for 12M rows.

A `DELETE`, a shorter retention, a late delta or a failing job cancels the retraining, and restarts the wait.

A control leaves in the same way after seven days without use, or when one of its columns is dropped. Controls share the
table's [bytes](../docs/capacity.md#the-model-budget), so other queries get a smaller sample and coarser grids.

### Learning

- A pair with a text that is no group column may have about 16,000 values.
- A set has time buckets in the newest rows only with up to 512 strata, and on up to 32 hosts. Shrinking to the budget removes them.
