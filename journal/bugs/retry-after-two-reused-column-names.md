# A retry got 409 after two columns were dropped and added again

**Found by** the independent test of the core.

**Symptom.** The unchanged retry of a batch got `idempotency_conflict`. With one such column, it was recognized.

**Cause.** The gateway tried only the schema from before the last reuse of a name.

**Fix.** It tries the schema from before each reuse, the newest first.

**Cost.** A keyed batch that is refused is decoded once more for each reused name.

**Test.** `tests/store/test_retry_schemas.py`.

An independent test repeated the case on a cluster, and it passed.
