# Independent test of the estimator and learned controls

Someone who wrote none of the code tested aa5e568b, and repeated parts on later commits, up to 517aabac. The clusters had three nodes and two
gateways on three cores. DuckDB gave the truths.

## Finds

**A new user with a dropped user's name read that user's learned measures.** `EXPLAIN` said `SUM(learned measure)` for the old literal and
`SUM(x)` for any other, which confirms a guess. A user with another name saw no difference. A measure listed its users by name, and now by id
(ce69b7f4). The same steps on a real cluster then showed nothing. `test_other_user_sees_neither_a_measure_nor_its_effect` covers it.

**`COUNT(a / q)` raises no error where `q` is 0, in `exact` mode too (open).** `SUM(a / q)` does, as both do in PostgreSQL. The planner reduces the count to
a test of its columns for NULL, which predates the code under test. Evaluating the argument would make such counts row expressions, with wider intervals.
`test_count_of_a_quotient_fails_on_a_zero_divisor` is its `xfail`.

## Answers

No interval without width was wrong, no group was missing, and no empty group was unmarked, to a relative tolerance of 1e-7.

| Tables | Planted | States |
|---|---|---|
| Six of 600,000 rows | Rare huge products, sums that cancel, nearly equal columns, a mostly NULL group, products near 2^62 and 1e180 | Before learning, after it, late rows, `DELETE`, a learned measure's column dropped and added again, `OPTIMIZE TABLE` |
| One of 2M rows | The same | Background learning under inserts, a node killed while retraining, `DELETE`, two columns with swapped names |
| Two of 500,000 rows | Learned conditions under `MIN`, `MAX`, `STDDEV`, percentiles and distinct counts | Learned, late rows, `DELETE` |
| Two of 200,003 rows, with 11 and 38 numbers | Signed zeros, subnormals, the limits of `BIGINT`, 200 decades, 99.99% NULL | Loaded, batches of 1 to 30,011 rows, `OPTIMIZE TABLE`, `DELETE` |

| Mode and confidence | Cells | Misses | Without width |
|---|---|---|---|
| `model`, 0.95 | 271,443 | 879 | 32,746 |
| `model`, 0.999 | 418,118 | 0 | 69,893 |
| `auto`, 0.999 | 74,944 | 0 | 34,666 |

The states of one table share samples, so these cells are not independent. `benchmarks.cluster_answers` covered 99.85% of 225,271 cells
of `payments`, with no gross miss.

With six measures learned, one row was inserted on which a division, a logarithm and a product fail. Both modes then failed or refused those
queries, also after `OPTIMIZE TABLE` and after a `DELETE` of other rows. No literal appeared in another user's status, metrics, table list or log.

## Reduced budgets

On 3M rows, overload left the certified share at 49.6%, so a table of that size does not test the minimum budget. `benchmarks.planted_tables`
therefore ran with `Effort.reduce_budget`, with 100 queries on each seed's table of up to 2M rows. It reported no failure.

| Budget | Seeds | Covered, in the worst size band | Certified, from 100,000 rows |
|---|---|---|---|
| 2M sampled rows | 9100 to 9111 | 99.3% | 66% |
| 300,000, on 68f5454c | 9300 to 9329 | 99.4% | 61% |
| 300,000, on 517aabac | 9400 to 9408 | 99.5% | 66% |
| 30,000 | 9200 to 9211 | 99.7% | 43% |

## Watermarks across gateways

One client polled each gateway under inserts, with etcd. No answer had an older watermark or a lower count than one that had returned before its request.

| Paused with SIGSTOP | Commit | Pauses | Answers | Retryable refusals |
|---|---|---|---|---|
| One gateway, up to 1.5 s | aa5e568b | 40 | 4,350 | 0 |
| Gateways, nodes and up to two etcd members, up to 4 s | aa5e568b | 23 | 6,909 | 22 |
| The same | 68f5454c | 32 | 8,662 | 2 |

SIGSTOP leaves the clocks running, so this could not show the fault for which the [view's lease](view-lease.md) was removed.

## Suspicions that were no finds

- One query missed in 3 of 6 groups. On 25 new draws it missed in 2 of 150.
- An `AVG` had equal bounds where the truth is NULL. In the case inspected, its estimate was NULL, which docs/intervals.md describes.
