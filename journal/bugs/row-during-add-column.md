# A row that arrived during `ADD COLUMN ... GENERATED` got NULL (partly fixed)

**Found by.** The review of the manual's caveats.

**Symptom.** `ADD q BIGINT GENERATED ALWAYS AS (10 / x)` succeeded although a row with `x = 0` was acknowledged while it ran. That row read NULL.

**Cause.** The statement scanned the table and then changed the catalog. Gateways check inserts only against columns that exist, so
nothing checked the rows between the scan's tick and the change.

**Fix.** Once every gateway has the column, the statement scans again. If that fails, it drops the column and raises the scan's error.
One scan after the change would suffice, but every wrong expression would then refuse inserts for a moment and use up a column.

**Cost.** A second scan. Queries can see the column, with its NULL, until the drop.

**Open.** An insert that was checked before the change, and reaches its shard after the second scan began, still gives NULL. So does a statement that is
cancelled between the change and the end of that scan. Closing these needs shards that refuse a batch of an earlier schema, and a pending
state of the column in the catalog. Both change formats, and neither was tried.

**Tests.** `tests/gateway/test_concurrent_add_column.py`. The stalled insert is an expected failure.
