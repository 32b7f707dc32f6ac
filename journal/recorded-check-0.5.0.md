# The recorded check of 0.5.0

**On c98837ac, the record of 21 faults under load has no violation of the promises below. Neither has a [shorter record](#the-final-source) of 13 faults on the
final source, ff8e5fdc.** The figures are of c98837ac unless stated. Earlier commits had two bugs, which are fixed, and two inexact sentences in the manual. The check's author wrote none of the code before it, and used nothing from `tests/faults`.
The recorder and the checker were scripts for this check, and are not in the repository.

## Method

The cluster had five nodes on five simulated hosts, three gateways and three etcd members. It shared eight cores of a busy machine with its clients. The seed was 7043.

| Table | Definition | Rows sent |
|---|---|---|
| `plain` | 60,000 skewed lanes, some of which exist for one hour or one batch; outliers; a column whose first NULLs arrive late | 4,800,280 |
| `versioned` | Key `(event_time, id)`, with versions in random order from three concurrent writers | 1,538,300 |
| `unordered` | A random text key without a time column, large enough for the table's key index | 2,580,000 |
| `expiring`, `expiring_keyed` | A retention of 45 s | 864,000 and 568,000 |

A third of a keyed batch replaces earlier rows. The recorder stores each request and response with its monotonic times.

The reference is NumPy. It gives each row the earliest and latest watermark of its arrival and of its removal, from the acknowledgements, the
`DELETE`s and the later versions. An answer's watermark, `lagging_shards` and `retained_since` then select the certain and the possible rows.
Where those differ, a count or sum is compared with a range, and is not scored for coverage. That applied to 169,822 of 17M cells.

| In 453 s | Count |
|---|---|
| Acknowledged batches | 1,148: 821 over HTTP (Arrow, CSV and Parquet), 298 from the Python client, 29 over PostgreSQL. The recorder retried 57. |
| Answers | 11,552: 10,757 over HTTP, 223 from the Python client, 572 over PostgreSQL |
| By mode | 10,730 `model`, 494 `auto`, 184 `exact`, and 144 `exact` with `as_of`. 91 had at least 50,000 groups. |
| By status | 10,110 `complete`, 1,053 `partial`, 389 `stale` |
| `DELETE`s; changes of grants; reads by restricted users | 11; 100; 7,170 |

| Target | Faults, one at a time in a random order |
|---|---|
| A node | SIGKILL; SIGTERM; a pause; an emptied directory; replacement by a new node, followed by a loss of etcd's quorum |
| The controller | SIGKILL; a pause; an emptied directory |
| Two nodes | SIGKILL for 28 s; a pause of 36 s |
| Gateways | SIGKILL of one; a pause of one; SIGKILL of all, with emptied caches |
| etcd | SIGKILL of one member, and of two; a pause of one, and of two for 36 s |
| The controller, a gateway and an etcd member together | SIGKILL; a pause |
| All processes | SIGKILL under load, and again before the final export |

## Promises and results

| Promise | Source | Result |
|---|---|---|
| An acknowledged row survives, and every later model and exact check includes it | Brief; durability | Held. The final export has 7,568,563 rows, equal to the reference in every value. |
| A retry stores each row once and gets the original watermarks; other rows under its key get 409 | Ingest | Held, also for 100 deliberate duplicates and 100 conflicts |
| Every answer states its interval, confidence, watermark and status | Brief | Held |
| An answer covers exactly the rows up to its watermark; zero width means exact | Watermarks; answers | Held for 4,415,339 exact cells |
| Intervals cover at the stated rate | Brief; intervals | Held; see below |
| The bounds of `MIN` and `MAX` are certain | Error model | Held for 894,651 intervals |
| Every group with a row is listed, and every listed empty one has `may_be_empty` | Answers | Held for 14,192,962 groups, of which 5,531,671 were empty |
| The top groups are right in `exact` mode, and with `max_error_met` | Answers | Held. The second had a tolerance of 4%. |
| A `complete` answer covers every row acknowledged 30 s earlier | Brief | Held. The oldest omitted batch was 28.5 s old. |
| `exact` covers every row acknowledged before the request | Answers | Held |
| No watermark is older than one that any client has seen, also for each shard | Brief; watermarks | Held |
| `allow_partial = false` and PostgreSQL refuse a partial or stale answer; `min_watermark` and `as_of` are honoured | HTTP; clients | Held |
| The Python client reads its own inserts | Clients | Held in 45 reads |
| Every watermark has one version of each key: the greatest, or else the last | Primary keys | Held, with key indexes and 313 refusals during slow lookups |
| A `DELETE` takes effect at its watermark, and its tag has the count | Changing tables | Held. Counts were compared for four, which had no retry and no retention. |
| No row expires early, and an answer covers exactly the rows after `retained_since` | Watermarks | Held |
| Rows expire at most an eighth of the period late, plus an outage at their arrival | Watermarks | Held. The oldest retained row was 83 s old. |
| A grant, revocation or `DROP USER` is in effect on every gateway when it returns, also in open sessions | Access | Held in 1,210 requests after a grant and 2,609 without one, which include failed connections |
| A failed server does not stall answers | Brief | Held. While a gateway ran, the longest gap between `model` counts from any gateway was 1.1 s, and 0.3 s for a fault of one process. |

| Coverage of intervals with a width | Cells | By cell | Mean of each answer's measures |
|---|---|---|---|
| At 0.95 | 11,531,543 | 99.99% | 99.6% |
| At 0.95, groups of 1,000+ rows | 92,621 | 99.6% | 99.5% |
| At 0.99, groups of 1,000+ rows | 8,883 | 99.98% | 100.0% |
| The lowest class by cell: `plain`, 1,000+ rows | 55,671 | 99.4% | 99.3% |
| The lowest class by measure: `partial`, 1,000+ rows | 2,075 | 99.6% | 98.8% |

Most cells are small groups with only hard limits, so the first row says little.

**One client gave up.** An `OPTIMIZE TABLE` did not return within the recorder's 200 s, which had two changes of the controller, two outages of 36 s and two kills of its
gateway. Its jobs finished later. This record therefore has no acknowledged `OPTIMIZE TABLE`. The previous run has three; its source differs only in the order of
`kernel_signatures.json`. The slowest `DELETE` took 118 s, retries included. The manual bounds neither time.

## Planted violations

Each was added to a copy of that record, and the checker reported all 14:

- In an answer: a count one too low, one too high, an omitted group, unmarked empty groups, and intervals 50 times too narrow.
- In the export: a lost row, a duplicate, a removed row that returns, and a value changed by 0.01.
- In the history: an older watermark, an old answer labelled `complete`, a stale answer over PostgreSQL, early expiry, and a read after `REVOKE`.

## Tests of the new code

A second script compared random SQL with DuckDB on a real cluster of three nodes, with tables of 2M to 3M rows, plain and keyed. It had up to three filters, `FILTER`,
expressions and top groups, between corrections, `ADD COLUMN`, `DELETE` and `OPTIMIZE TABLE`. Some tables had constant columns, cancelling outliers and values
that depend on lane and hour. Other clients lowered the budget and cancelled their queries, and `MALLOC_PERTURB_` overwrote freed memory.

| Source | Queries | With over 50,000 groups | Cancelled queries | Wrong exact values, missing or unmarked groups, crashes |
|---|---|---|---|---|
| Earlier commits | 1,542 | 518 | 3,270 | 0 |
| c98837ac, new seeds | 556 | 164 | 1,330 | 0 |

Four earlier recorded runs had 47 faults and 25,934 answers. An error in the recorder ended one of them early.

| Find | Found by | Outcome |
|---|---|---|
| On a keyed table with replaced rows, `MIN(x)` beside `SUM(x)` or `AVG(x)` gave HTTP 500. The rounding bound took the minimum as proof that the maximum was estimated too. | The first recorded run | Fixed in 08cefdc9 |
| **A busy gateway returned no top group of a keyed table**, as `complete`, if corrections had removed the largest stored groups. It estimated only those. With 12 clients, 1,142 of 1,152 answers were empty; with one, none. | Reading 4db9c177; the random queries missed it | Fixed in 1cdb4bca: it searches all groups if the leaders fall below half of an omitted guess. On c98837ac, all 630 answers are right. |
| After a loss of etcd's quorum, rows stayed 82 s under a retention of 45 s. The open tick may have rows from the end of the outage. | The first recorded run | By design. The manual now says so, and the checker allows for it since then. |
| After a very large tick, sums by group come from the sample on three hosts too. Their intervals held. | A table of 244 columns | The manual now says so. |

The first regression test of the second find passed without the fix, because a long `timeout_ms` exempts a query from the reduced effort. It now sets the limit directly.

## The final source

ff8e5fdc changes only when a query with a nested selection stops repeating. Each repeat at least halves the miss rate, so the loop ends, and the final rate is never above the needed one.

| On ff8e5fdc | Result |
|---|---|
| A recorded run with seed 7046: 13 faults of 12 kinds, 712 batches, 7,028 answers, 9 `DELETE`s, 3 `OPTIMIZE TABLE`s and 55 changes of grants | No violation, and no client gave up. The export has 5,453,796 rows, equal to the reference. |
| Its intervals at 0.95, in groups of 1,000+ rows | 99.7% of 71,600 cover. |
| 1,133 aggregates over a subquery with `HAVING`, `WHERE` or `LIMIT`, on one node without faults, against DuckDB. The recorded runs have no subquery. | 361 got `needs_exact`. None of the others' 1,417 intervals missed, and the slowest took 47 ms. |

## Not checked

- Network partitions, and so a gateway that is cut off while the others reach etcd. Power loss, full or damaged disks, old copies of a disk, and clock steps.
- More than six nodes, the loss of all witnesses, and the required rates: the load was about 14,000 rows and 25 answers a second. Latency and width were not scored.
- Which rows a lagging shard has. A partial answer was compared exactly only in the groups that no row of the outage touches, and otherwise with a range.
- `load`, `consume`, backups, upgrades, `recover-shard`, the coordinator's rebuild, `TRUNCATE`, joins, views, learning, quotas, sign-in and TLS.
- Retention and `DELETE` over the PostgreSQL protocol, and its empty results.
