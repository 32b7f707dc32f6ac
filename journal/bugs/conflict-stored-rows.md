# `insert` stored rows and raised a conflict

**Found by.** The independent test of connectors.

**Symptom.** A key that was reused for a grown extract raised `idempotency_conflict` after storing 1,500,000 rows.

**Cause.** Part 0 was equal, and new parts ran beside the conflicting part 1.

**Fix.** If the key is in use, the parts whose keys are in use are repeated before any other. A fingerprint in part 0,
as `load` has, would have refused retries of the inserts of 0.3.0.

**Cost.** One lookup for a large keyed insert. A retry sends its stored parts twice.

**Test.** `test_conflict_in_a_later_part_stores_nothing` in `tests/client/test_client.py`.

A later independent test on a real cluster reused a key for 5,000,000 rows that differed in the third part, through
`insert` and `insert_batches`: both conflicted and stored nothing.
