# One expression exhausted every node, and acknowledged rows did so after each restart

**Found by** the independent tests of access and of storage.

| Trigger | 0.5.0 | Now, single runs on busy cores |
|---|---|---|
| `SUM(length(left('<100,000 characters>', n)))` on 1M rows | All nodes passed 2.5 GiB | Answered in 33 s; 20 s and 425 MiB over a series |
| A generated `length(left(body, pos))`, with texts of 60,000 characters | The same in training, and after a restart | 348 MiB |
| A generated `CASE` that selects a repeating text of 20 kB | Past 4 GiB | 299 MiB |
| A generated `NUMERIC` quotient, and a batch of 8M rows | The gateway passed 2.5 GiB | Stored in 99 s, at 868 MiB |
| A `CASE` of 1,000 branches over 1M rows | The same | Answered in 25 s, at 356 MiB |
| `btrim` by 900,001 characters | Ran for minutes past its deadline | Stops |
| A text column of 300,000 joined rows | Timed out | Answered |

**Cause.** Texts were charged after they were built, other values never, and nothing outside a query. Chunks were cut by
rows. `str.strip` is quadratic, and each chunk of a lookup encoded the whole joined table.

**Fix.** [One bound for every caller](../bounded-evaluation.md). Long sets of trimmed characters are hashed.

The check of an inserted batch has a budget too, so it stops when its client leaves.

**Recovery.** 0.5.0 passed 3 GB on 35,000 rows whose generated texts had 1.7 GB, and was killed. This version opened that directory, answered and
retrained at 1.4 GB. With 200,000 rows and 10 GB of generated texts, the node peaked at 1.7 GB.

**Cost.** About 15 µs for each expression of a query: 0.10 to 0.13 ms became 0.115 to 0.145 ms, as the minimum of 3,000 runs. Scans of
1M rows differed by less than the host's noise. A generated `NUMERIC` quotient still takes about 9 µs a row.

**Found later, by the independent test of this fix.** An export that joined narrow rows to texts of 4 kB was refused, since its pages were cut by the bytes of the scanned
columns. They are now also cut by the longest joined and constant texts (`tests/gateway/test_exports.py`).

**Tests.** `tests/limits/test_expression_limits.py`, and the test of a large joined table in `tests/sql/test_joined_values.py`.
