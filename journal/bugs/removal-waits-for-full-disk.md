# On a full disk, the ways to remove rows did not work

**Found by** the independent tests of the operator's tools and of storage. That a `DELETE` waits was a known issue.

**Symptom.** With 2.5% free, a `DELETE` waited, and a later `TRUNCATE` waited behind it for good. A shorter retention left 400,000 expired rows in `complete`
answers. With 131 tables, `TRUNCATE` stopped the watermark of all of them.

**Cause.** Rows leave a view only when its successor has all its models, and a large file must leave 3% free. So freeing space needed space. The reserve was
chosen by size alone, so a manifest of over 256 KiB counted as a model.

**Fix.**

- A request to copy a file says whether it is a manifest, which may use the disk down to 1%.
- Once a job of a successor has failed twice for lack of space, and the view has deleted or expired rows, the successor replaces it without the missing
  models. The old files and the rows are then deleted, and the models are rebuilt when they fit. A fold that blocks such a removal is treated alike.
- A `TRUNCATE` no longer waits for a successor that is stuck, whatever the cause.

| Option | Verdict |
|---|---|
| Only let `TRUNCATE` pass | Leaves expired rows in answers, and `DELETE` waiting. |
| Let the new files use the disk down to 2% | That is at most 268 MB more, beside models of up to 16 GB. It helps only tables that are cheap to scan. |
| Promote after any repeated failure | A crashing job would end the estimates without freeing anything that it needs. |
| **Promote after failures for space** | Chosen. |

**Cost.** Until the models fit, `model` queries of those rows are refused and `auto` scans, also after a small `DELETE`. If another program keeps the disk
under 3%, that lasts until space is added. The copy request has one more field, which 0.5.0 ignores. The lack of space is recognized by the error's
message, since 0.5.0 cannot decode a new code.

In one run, inserts filled a disk of 300 MB that three nodes shared. A `DELETE` of the rows above a column's mean returned in 3 s, the table was `ok` again within 33 s, and
10% was free after 63 s.

The first version promoted any successor that had expired more rows than the view. A retraining for new group columns can do that too, since its models end at other
ticks, so it would have ended the estimates for nothing.

**Not changed.** A replica that has fallen behind under 2% still needs space or an empty directory: it cannot apply a deletion without the rows before
it, and a new copy is stored beside the old one so that no failure leaves fewer copies. Nodes that share a disk still do not see each other's merges.

**Test.** `tests/views/test_removal_on_full_disks.py`, which replaces the expected failure in `test_full_disks.py`.
