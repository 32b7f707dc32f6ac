# A corrected retention still deleted rows

**Found by** the independent test of client histories.

**Symptom.** A retention of 40 seconds was corrected to 40 days while all 7M rows were visible. 23 s later, 1M were gone.

**Cause.** Rows expire from the unpublished successor of a view first. The correction changed only its retention, and kept
what had expired.

**Fix.** A successor that has dropped rows which neither the served view nor the current retention drops is discarded, and
planned again.

**Cost.** Its training starts again.

**Test.** `test_retention_that_is_corrected_before_it_applies_deletes_no_row` in `tests/views/test_wrong_clocks.py`.
