# A successful DELETE stopped the nodes two minutes later

**Found by** the independent tests of histories and of table changes.

**How it showed.** After `DELETE ... WHERE lane || ':' || note = 'L3:test'`, a later row with 5,000 characters made
exact queries fail with 413. The purge raised the same error inside every replica's checkpoint, again after each
restart.

**Cause.** A tombstone relies on its statement having evaluated the condition on the same rows. But the limit of `||`
added the longest left text of a chunk to its longest right one, including the arbitrary text under a NULL. And any
error of a checkpoint counted as a disk failure.

**Fix.** The limit applies to each row that needs the result. The text under a NULL is empty, and a condition is
evaluated in slices of 64 MiB, so the memory limit does not depend on the chunk either. The property test found one more
dependence: one row near 2^63 turned its chunk into Python integers, which round differently to REAL.

A merge, purge or compaction that fails keeps its table's segments and shows as `failed_rewrite`. In the controller, an
error in one table's view, delta, job planning, deletion or recount marks that table `stuck` instead of ending the term.
The flush of new rows is not optional, so an error there still stops the node.

**Cost.** Not measured. A condition on texts or NUMERICs takes one more pass to size its slices.

**Test.** `tests/sql/test_chunking.py` compares 800 seeded expressions on chunks with their rows one by one; 7,200 more
passed once. `tests/upgrade/0.3.0-purge-crash.tar.xz`, `test_failed_rewrite_affects_only_its_table_and_is_retried` and
`tests/views/test_table_failures.py` cover the rest.
