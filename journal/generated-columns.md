# Generated columns

## The problem

Synopses have no cubes, so a product, quotient or comparison of columns comes from the sample alone. By carrier, on 2.8M
rows, a weighted average had a half-width of 29% and a count under `cost > weight` 5.7%. Both were exact in 0.4.0.

## Where the values are

| Option | Verdict |
|---|---|
| Store them in new rows, and compute them for older ones | Two paths that must agree. Compaction would write NULL into older rows, so each file would need to say which it has. |
| Never store them: `ShardStore.select_rows` computes them | Chosen. Training, scans, exports, backups and subtraction all read there. A scan costs what the expression does, and cannot prune by the column. |

The definition is SQL text, which a rename edits. A bound expression would tie stored data to internal operator names.

## Undefined values

PostgreSQL refuses a row for which the expression fails. Inserts therefore evaluate it and discard the result, and
`ADD COLUMN` scans the table first. A row can still arrive between that scan and the commit. A read that raised an error
would then stop training for good, so reads give NULL for an undefined value.

## Plans and models

A view lists the generated columns that all its models have. Adding one starts a successor, as new group columns do.
Until then the column is in the model schema's `unmodeled_columns`: models fit it as NULL, so that their sums and
subtractions stay consistent, and they refuse to read it.

One rewrite of the bound query runs in both directions. An expression becomes its modeled column, and an unmodeled column
becomes its expression. `DELETE` treats all as unmodeled, since segments apply tombstones to stored values.

| Not replaced | Why |
|---|---|
| A condition on one column | `ts::date > ...` would lose its time buckets. |
| A key whose column is no category | `floor(weight / 100)` is answered by bins, but `GROUP BY` a double is refused. |
| An expression that the column rounds, or that has another scale | The result or its digits would change. |

## Derived measures from the workload

These can use the same mechanism: a column that is generated and hidden. Still needed:

- A flag that keeps it out of the scope and of `to_public`, and an index outside the 256 stored columns.
- A count of its undefined rows in each synopsis. Nothing validates a hidden column, and a query that must fail may not use it.
- Modeled columns by row range instead of by view, so that new rows gain one without a retraining of all.

## A bug

A constant Arrow array in the new module made the allocator reserve 1 GB on import, which exceeded the memory limit of the
process that answers catalog queries. `tests/postgres/test_catalog_queries.py` found it.

## Details of version 0.5.0

### Queries that spell the expression

In `model` and `auto` mode, the planner replaces an expression with the column that has exactly its values.

| Position | Replaced if |
|---|---|
| In an aggregate's argument | Always |
| In `WHERE` or `FILTER` | It reads two or more columns. |
| A `GROUP BY` key | The column is a text, a boolean or a group column. |

The expression must be spelled with the same operators and constants, in the same order. Its type must be the column's,
with the same scale for `NUMERIC`, or both must be integers. An `AVG` of an integer or `NUMERIC` expression also uses a
`DOUBLE PRECISION` column.

### Statements

| Statement | Effect |
|---|---|
| `ADD COLUMN` | Scans the table, and fails if the expression does for a row. Raise `timeout_ms` for a large table. The models then [retrain](../docs/changing-tables.md#retraining). |
| Inserts and loads | A batch is refused if it has a value other than NULL or `DEFAULT` for the column, or if the expression fails for a row. |
| `RENAME COLUMN` | The expression follows its inputs. |
| `DROP COLUMN` of an input | Refused, unless `CASCADE` drops the generated column too. |
| `DELETE`, backup and restore | As for any column. A backup's Parquet files have the values. |

`information_schema.columns`, `pg_attribute`, `pg_attrdef` and `GET /v1/tables/NAME` show the expression.

### Generated columns

- A filter on the column cannot skip stored rows, so an exact query costs as much as with the expression.
