# A check of combined features for lost, repeated and wrong rows

## Method

The storage formats, table changes, loaders and query features each had tests, but none combined them. The checker had written none of them.

Four tables (placed by a text, a large and a small number, and by arrival) had a column of each of the eleven types, with each type's extremes
and 0 to 100% NULLs per batch. One thread per table drew from: keyed inserts with repeats; `load` and `load --local`, killed and rerun;
`consume`, with kills; `DELETE` beside an insert; `TRUNCATE`; dropping, renaming and adding columns under reused names; new group columns;
`OPTIMIZE TABLE`. DuckDB received whatever was acknowledged. A `restricted` user compared filters, groups, joins, `ROLLUP`, `CUBE`, window
functions and the models' `COUNT(*)` with it, and at the end every row. Meanwhile nodes were killed, wiped and added, and gateways or all
nodes and gateways were killed.

| Run | Rows | `DELETE`, `TRUNCATE` | Faults | Answers compared | Wrong |
|---|---|---|---|---|---|
| Written by 589413b (1.8M rows), killed in mid-stream, then continued; default settings | 3.0M | 36, 7 | 8 | 1,718 | 0 |
| Checkpoints every 2 s, purges after 5 s and small segments, to force merges | 2.0M | 63, 3 | 8 | 1,553 | 0 |
| The same with another seed, after the fixes below | 2.6M | 80, 7 | 11 | 2,589 | 0 |

The only refused queries had a subquery in `JOIN ... ON`, which is unsupported. Of 150 further statements on edge cases of joins, windows and
`DELETE`, two were refused as unsupported. Six differed from DuckDB, which compares `REAL` with `NUMERIC` in single precision, unlike
PostgreSQL. A `restricted` user reached no other table through a subquery, a CTE, a join, a cached answer or a renamed table.

## Faults found

Both came from reading the code, not from the random runs. Tests in `tests/store/test_tombstones.py` reproduce them.

- **A retry across `TRUNCATE` stored rows twice.** The home shard forgot every batch that began before the truncation, although pieces
  stored after it survive. An unfinished batch now keeps its routing, and each shard stores a piece again only if it was truncated. A finished
  batch has released its pieces, so if it spans the truncation its key is refused. Acknowledging it would make a reload lose rows silently.
- **A consumer that restarted after `TRUNCATE` stored its last batch again.** The keys of streams now outlive a truncation, as their positions do.

## Not covered

Power losses, real Kafka brokers, Avro, retention, and estimates other than `COUNT(*)`. Replicas moved to added nodes, but the runs did not
establish that a swap by bytes was among the moves.
