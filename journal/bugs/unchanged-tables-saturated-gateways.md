# 400 small tables saturated the gateways

**Found by** the independent test of limits.

**Symptom.** With 500 rows for each table every 20 s, most estimates were refused with "is being loaded" after two minutes.

**Cause.** Every 0.2 s, each process listed the directory of every table that had several runs, to find that nothing had changed. Each
load also wrote a file of united dictionaries, under a lock. And a disk access counted as timed out if only the event loop was late, after which
every process built its own runs.

**Fix.** An unchanged table is planned from memory at geometric intervals, and listed only once a merge is due. Each process unites small
dictionaries itself. A disk access that has finished does not time out. The cleanup skips the files that its process has mapped.
A manifest is decoded and bound only for the tables whose bytes have changed, which takes 0.9 ms instead of 12 to 17 ms.

**Result.** With three nodes, two gateways and the client on four shared cores, no query of the test's 150 s was refused, and rows were visible within 9 s.

**Still open: the nodes.** In each of four longer runs, ticks became slow after about 190 s. In three, rows were then visible after over 20 s, answers were
`stale`, and some were refused; the fourth ended at 18 s. The two nodes that merge deltas each used a full core, under the GIL, and the gateways under a third of one. Their time went to fixed costs for
each table: about a fifth each to fitting deltas and to the segments of checkpoints, and an eighth to adding deltas, which begins at a table's ninth. So three nodes
carry somewhat under 20 batches a second to distinct tables. The guess that 24 parallel deltas reach the hedge delay and so double the work did not hold:
with six, the run was no better, and the change was dropped. Fitting a tiny delta on one node from its rows would save two of three fits and their merge, and was not tried.

**Tests.** `test_unchanged_table_is_not_listed_until_a_merge_is_due` in `tests/gateway/test_incremental_loads.py`.
