# The auditor widened an honest class for good

**Found by** the independent test of serving.

**How it showed.** A dashboard with `AVG` of a nullable column that is constant in most lanes got a coverage of 81%, although none of 74,050 cells
missed. Its class was widened 11.4 times in 170 s, and stayed so.

**Cause.** A value that is exact unless it is NULL has NULL bounds, which failed every comparison. A sum that may be NULL was compared
with 0. Nothing tested whether a widening helped, or was still needed.

**Fix.** Each cell is scored by what it claims. Only misses that a widening would cover are evidence, and [a widening ends](../auditor.md#ending-a-widening)
with its cause. Factors are stored under `audit_widenings/`, so those of earlier releases are ignored, and deleted with their table.

**Cost.** An audit with a miss, or of a widened class, estimates its query again. During a rolling upgrade, each release uses its own factors.

**Tests.** `tests/gateway/test_auditor_recovery.py` and `tests/gateway/test_estimates.py`.
