# What `max_error_met` must cover

**Problem.** Version 0.2.0 judged an answer by the widths of its listed cells, and refined only those. Refinement thus
made a wrong top five look exact: five zero-width rows, while an unlisted lane had more than twice the count of one of
them. An average of no values (1 [1, 1]) and a `MAX` of times that was three days late also met 2%.

## The margin of a contender

| Option | Outcome |
|---|---|
| Any overlap of intervals fails | Not built. Two groups within 0.1% of each other would fail at every `max_error`. |
| The contender's upper bound against the listed estimate | Not built. The true margin could be twice `max_error`. |
| Its upper bound against the listed lower bound | Chosen. If every interval holds, no true margin exceeds the reported one; a seeded test checks that. Near-ties of two ±1.5% groups fail at 2%. |

Each stage computes one error per source row. The maximum decides `max_error_met`, and the rows above `max_error` are
the ones to refine, so the two cannot disagree. Before, refinement looked at aggregates and the flag at outputs, and a
ratio was refined only with a raised timeout. The executor reuses the projection that refinement checked last.

Whether a value may be NULL travels as a mask beside its bounds. An extra `COUNT(column)` for each aggregate would have
said the same, at the price of another measure. The mask first made every `COALESCE` unbounded, because `CASE` did not
know that its guard excludes NULL.

Top-N pruning drops the groups whose upper bound is below the N-th largest lower bound. An exact value can fall below
its lower bound, and then a dropped group may contend. The query is then repeated without pruning.

## Rounds

The first version scanned the listed groups with all contenders, else the listed groups alone, in three rounds. A top 3
by `AVG` over 300 lanes did not converge when the contenders did not all fit: each round removed three overestimated
rare lanes and listed three more. With a raised timeout, a round now takes the strongest half, quarter and so on of the
contenders, and there are up to 12 rounds.

## Results

8M rows, 3,000 Zipf lanes, three nodes, one client. Twenty three-hour windows each have an incident in ten mid-sized
lanes; the query is the top five by `delay > 240`. Before and after `OPTIMIZE` alike:

| Mode | True top five | `max_error_met` |
|---|---|---|
| `model` | 0 of 20 | 0 of 20 |
| `auto`, default timeout | 20 of 20 | 20 of 20 |

Executor CPU in microseconds, from `benchmarks.sql_overhead`, three alternating runs on a loaded 32-core machine:

| Query | Groups | 0.2.0 | First version (two runs) | Final |
|---|---|---|---|---|
| Top 100 | 100 | 147 to 223 | 338 to 360 | 226 to 370 |
| Top 100 | 18,000 | 212 to 367 | 1,277 to 1,352 | 557 to 692 |
| Unordered | 18,000 | 156 to 207 | 414 to 645 | 457 to 574 |
| `HAVING`, sorted | 18,000 | 1,452 to 1,698 | 3,602 to 3,659 | 1,968 to 2,437 |

The gain on the top 100 is from one comparison that removes certain losers first; that on `HAVING` is from computing
margins only for undecided rows. `auto` no longer makes a separate pass to find wide groups, which these figures omit.

## Scans in place of refusals

These first had refinement's margins: two shards in parallel, 60% of the time, a quarter of the budget. On the table
above, `auto` then refused within 300 ms a scan that it predicted at 0.18 s and that took 0.08 s. Margins suit optional
work. Here a late scan ends in the same refusal as none, so it may use all of the time and budget.

## The console's check

Rewriting SQL in the browser (removing `LIMIT`, replacing `now()`, adding keys) needs a parser there, and fetches up to a
million groups to check twenty. Removing `HAVING` also exposes divisions by zero that it guards. The gateway instead
returns its clock and an id for each group, and accepts both back.

## Users

A user's id is the random salt of its first password. Records of 0.2.0 thus have distinct ids without a migration.
Ending sessions at a password change was considered; PostgreSQL keeps them, and a client that changes its own password
would lose its connection. They stay, but gain no rights, which covers a name that is handed to someone else.
