# Drained nodes that were switched off froze the watermark

**Found by** the independent test of membership changes.

**Symptom.** With two of five hosts drained and off, a stop that the status called safe froze the watermark, and `/ready`
failed.

**Cause.** Drained nodes counted as failure domains, so three copies were required of two live nodes. They also counted in
the sample behind `/ready`.

**Fix.** A draining node has no failure domain, acknowledges no copy, is not awaited by a rebuild unless it holds replicas,
and is not sampled.

**Cost.** None.

**Test.** `test_drained_nodes_that_are_off_need_no_copies` and `test_missing_drained_nodes_are_no_risk`.
