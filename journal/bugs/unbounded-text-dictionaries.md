# A text that turned distinct stopped all estimates

**Found by** the independent tests of limits and of growth.

**Symptoms.** After `ADD COLUMN payload TEXT` and 15,000 distinct texts of 1,000 bytes a second, every model query was refused, and the cache took 1,983 MB under a budget of 500 MB.
A new text with seven values had "too many distinct values".

| Cause | Fix |
|---|---|
| The limits on values and bytes applied to one report, never to a sum. A text whose values turn over needs no drift for that. | `merge_synopses` applies `limit_dictionaries` to each input and each partial sum, on nodes and gateways. A column loses its strata at 524,288 values or 32 MiB, and long texts then leave the sample. All columns together have 128 MiB, and a set 2M pairs. |
| Thinning a sample kept its dictionaries. | It compacts them. |
| A plan listed up to 65,536 values of any length. | They must also fit into 32 MiB. |
| A delta or window under an earlier plan had no strata for an added text, and a subtraction dropped them. | Both add the set. |

With only those limits, no query was refused, but the cache still reached 1,226 MB: each tick had 30 MB of text, and a gateway holds several views. So a delta also omits a column
with over 8 MiB of long values that its plan does not know, if the Chao1 estimate of their domain exceeds 32 MiB, as for a plan. Now the cache stays near 120 MB.

A window that lost a column is [atypical](../atypical-windows.md): earlier windows keep the column, and the plan expires.

## Regressions

The independent test of this fix found these.

| Symptom | Cause | Fix |
|---|---|---|
| After 20,000 URLs gave way to 30,000 others, 7.5 MB in all, 118 of 120 estimates that read them were refused. | A delta omitted 2 MiB of new values if most had one row, but any large domain looks so in one tick. Its window was fitted again and had the column, so the plan never expired. | The rule above. Such a window also expires the plan. |
| With one node upgraded, 20,000 new texts stopped all estimates of the table. | A merger of 0.5.0 attached a sample that lacked the column to its strata. | Until `finalize-upgrade`, neither a delta nor a sum on a node omits sampled texts. Gateways still do. |

At 7.6 MB of distinct text a tick, just below the new threshold, the cache reached 460 MB. Still open: a domain of 8 to 32 MiB that arrives without repeats within a tick
looks distinct, so deltas omit it until the expired plan has served an eighth of the table's rows.

**Cost.** `GROUP BY` of a text with over 524,288 values in the windows of one plan needs a scan, also for a short time range.

**Tests.** The tests of sums, texts and pairs in `tests/model/test_drifting_rows.py`, and `tests/views/test_drifting_tables.py`.
