# Smaller faults of backup and upgrade

**Found by** the independent tests of the operator's tools and of a user's week, and by a review.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restored table with six generated columns took 53 MB for 11. | The backup has their values, and the restore stored them. | It stores NULL, as an insert does. A batch that 0.5.0 has begun has another digest, so a conflict is retried with the values. Before `finalize-upgrade`, they are still stored. | `tests/backup/test_generated_columns.py` |
| After `load --replace` of the only table, its destination was refused. | Destinations are recognized by table ids. | A replacement keeps the id of the first table that it succeeds, as `lineage_id`. The name would not do: another cluster can have it. | `tests/backup/test_replaced_tables.py` |
| An upgraded cluster kept a model budget of 32 GB. | 0.4.0 stored its defaults. | The upgrade from it replaces that value. An operator's own 32 GB cannot be told from it. | `tests/coordinator/test_upgraded_settings.py` |
| The manual's DuckDB query counted two tables after a swap of names. | A directory keeps the table's first name. | The manual selects by id. Renaming the directory would rewrite every file, since object stores have no rename. | None |
| `CASCADE` failed with 125 views. | One transaction has at most 127 keys. | The views that do not fit are dropped first, each before those that it reads. An interruption leaves the table and valid views. | `tests/views/test_many_dependent_views.py` |

**Open.** `replace_with` is refused if its views together exceed 1 MiB, and changes nothing. They must change with the table, in one transaction. Resolving a view's
binding through `lineage_id` would need no write, but 0.5.0 could not read such a view. `test_table_with_long_views_is_replaced` is expected to fail.
