# Group keys and filters through joins lost NULLs, names, errors or distinctness

**Found by** the independent test of SQL.

Each shortcut assumed that a lookup behaves as arithmetic does.

| Symptom | Cause | Fix |
|---|---|---|
| The NULL group of `(p.price - c.cost) / 10` was counted in other groups | A computed key dropped the NULL mask, since arithmetic is NULL only for NULL | Scans keep the mask. Models need a scan if a label in the column's range is NULL. |
| A chain of joins on a double gave every group the name NULL | The inner lookup became a key whose labels are a float's bits, and scans returned the float | A chain is grouped by the codes of its result, like a column that repeats |
| A joined group was listed twice | The join key's buckets were not checked for collisions | The check of any other key, which refuses |
| A comparison of two calendar joins omitted NULL times | The condition was assumed not to be true for NULL | It is evaluated for NULL too |
| An undefined joined key became NULL | The joined table was evaluated without errors | If that table has an undefined value, each row evaluates the key as a filter |

By reading, two tables that a node or a model decodes had one subquery index, and could pass for one table. They are now
told apart by identity.

**Rejected.** Giving undefined rows a group of their own needs to know which they are, and `COALESCE` hides that.

**Cost.** A joined table with an undefined key makes the models use their sampled rows, as the same expression on the main
table does. A chain of joins has the limit on joined groups in `model` mode. A node of 0.5.0 still drops the NULL mask.

**Tests.** `tests/sql/test_joined_values.py`.
