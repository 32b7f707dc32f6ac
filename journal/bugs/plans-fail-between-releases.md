# Plans failed while nodes ran two releases

**Found by** `tests/faults/test_upgrade_from_release.py`, in one of two runs, before any release had the bug.

**Symptom.** During a rolling upgrade from 0.5.0, `OPTIMIZE TABLE` got a 500: "it needs the reference ..., but ... was given".

**Cause.** Each host derives the reference of a pilot report by itself, and the reference includes the encoded schema. The new field
`lineage_id` was encoded even when empty, so the two releases computed different digests. It looked harmless, since 0.5.0 ignores unknown fields.

**Fix.** The field is unset by default, and the reference never has it. For two schemas, the digests now equal those that 0.5.0 computes.

**Test.** `tests/model/test_pilot_reference.py` fails if the reference's schema gains any field.
