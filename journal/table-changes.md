# Changing a table that is in use

**Replaced in part** by [synopsis-schedule.md](synopsis-schedule.md): a `DELETE` subtracts its rows instead of retraining.

## Problem

Three things assumed that a table never changes. `group_columns[0]` routed and sorted the rows. A model set needs all
of its models to have the same group columns. Every model's row count is checked against the shards, so nothing could
remove a row. Coarsening invalidated all models, and refused model queries for 58 s on 15M `shipments` rows.

## Replacing models

The options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Mix models with different group columns in one set | Every query path would need to handle a column that is a key in only some models. |
| Subtract a model of the deleted rows | `DELETE` would return sooner, but intervals widen, MIN and MAX become bounds, and the error model needs a new term. |
| Train in the background and catch up at the end | Under ingest, the new set is always one tick behind. |
| A *successor* view that receives every delta too | Chosen. It is an ordinary `TableView` whose obsolete models have no file, so the rebuild jobs, retries, audits and failover apply unchanged. It costs double deltas while it exists. |

Group columns, coarsening, deletions and a shorter retention all use it. Rows expire from the successor first: its
windows have other boundaries, so expired rows could otherwise return at the promotion.

## Deleting rows

- A tombstone covers a closed range of ticks, on which the gateway has just evaluated its predicate. So the command tag
  is exact, a late deletion cannot reach later inserts, and a division by zero cannot make a shard unreadable.
- A read states how many tombstones it applies. That keeps scans equal to the served models while the successor trains.
- A replica proves that it has the tombstones by having closed a later tick. Comparing tombstone numbers would make a
  shard that was created later refuse every read.
- `TRUNCATE` by a new table id was rejected. The catalog changes under a lease, not at a watermark, so a query planned
  just before could return the old rows at a later watermark, and concurrent inserts would be lost or refused.
- A generation in the batch key was rejected too: a batch stored just after the truncation by a gateway with the old
  generation would be stored again on a retry. The home shard compares the record's first tick with the truncation's.

## Column names

Storage, models and plans keep a column's first name. Only name resolution and the decoding of inserts see the public
name, so renaming and dropping touch neither rows nor models.

## What failed

A record without a file has the default format version, so decoding a manifest took every successor for one of an older
model format and discarded it. Gateways reported `ok` during retraining, and a new controller started again.

## Measurements

`python -m benchmarks.table_changes [--kill]`: 5M rows of four columns, up to 50,000 new rows/s, 3 nodes on a shared
32-core host. Each figure is the time until the statement has returned and the table's state is `ok`.

| Statement | No fault | With node kills (two runs) |
|---|---|---|
| `SET (group_columns)`, from one column to two | 3.3 s | 3.2 s, 3.2 s |
| `DELETE` of 2.5% of the rows | 4.4 s | 8.6 s, 4.1 s |
| `DELETE` of 10% | 4.5 s | 12.5 s, 9.5 s |
| `ADD`, `RENAME` or `DROP COLUMN` | 1.0 s | 1.0 s, 1.0 s |

## Group columns of `load --create`

Choosing the two text columns with the most values missed `merchant_id` and `l_suppkey`, and chose `destination_city`,
which `lane` determines. The rules in `ingest/decoding/group_columns.py` were fitted to the suite, so agreement with it
is no independent test.

- Values alone do not separate identifiers from quantities (`latency_ms` has 1,230 values, `l_suppkey` 1,666), so the name decides.
- Requiring 50 rows per identifier excludes `l_partkey`, but also lost `merchant_id` on 100,000 rows. It is now a rank.
- On `flights`, `tailnum, dest` certified 54% of the cells with 10,000+ rows, against 71% for `dest, carrier` (leaf
  models, 600 ad hoc queries). A column whose most frequent value is NULL now ranks last.

## Details of version 0.5.0

These supplement [the manual](../docs/changing-tables.md).

1. The gateway counts the matching rows at a published watermark. An error in the condition, or a lagging shard, ends
   the statement here and deletes nothing. A `DELETE` that matches no row changes nothing, and leaves `as_of` alone.
2. It commits a *tombstone*, the condition and that watermark, to the coordinator. From here the deletion completes
   even if the gateway fails or `timeout_ms` (600 s by default) expires.
3. The controller appends the tombstone to every shard's log, and subtracts the rows from the models that had them.
4. One published view switches both the models and the scans to the remaining rows.
5. One to two minutes later, each replica starts to rewrite the segments that hold deleted rows, which frees their space.
   A running [backup](../docs/backup.md) postpones this until it ends.

- A `DELETE` takes a scan, and rewrites each model file that loses a row. It also waits for a retraining in progress.
- A file is fitted again from its remaining rows if it loses over half of them, if the condition is on a text too long for the
  sample, or if the file also has rows from after the statement began.

### Limits

- If `TRUNCATE` deletes only a part of a concurrent batch, that batch's idempotency key is refused until the next `TRUNCATE`.
- While a `TRUNCATE` is in progress, the retry of an earlier batch waits for it, and gets 429 after 25 s.
