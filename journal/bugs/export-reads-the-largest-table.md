# Plain rows came from the query's largest table

**Found by** the independent tests of a week's use and of SQL.

**Symptom.** `carriers LEFT JOIN (totals of shipments)` without `LIMIT` returned 4,000,000 rows for 60, and a staging `INSERT ... SELECT` stored
the target's own rows. `retained_since` was missing if only the smaller table had a retention.

**Cause.** A plan calls the largest table its main one, and names every other. Previews and aggregates resolve that name. The exporter ignored it.
The choice between streaming and the query log, and the answer's label, also looked only at the main table.

**Fix.** `gateway/exports.py` derives the scanned table from the plan's scan, for both its rows and that choice. `retained_since` is the latest of all
tables of the query.

**Cost.** None.

**Tests.** `test_rows_are_those_of_the_from_table_beside_a_larger_one` and the two tests after it in `tests/gateway/test_exports.py`.
