# A retry beside TRUNCATE was counted twice

**Found by** the independent tests of histories and of table changes.

**How it showed.** A batch that was retried while a `TRUNCATE` waited was in the answers twice until that took effect.
After two gateway faults, it stayed twice.

**Cause.** Keys stopped counting when the statement committed, but its rows left the answers later. Separately, a home
shard ignored an outdated `FinishBatch` yet reported it as applied, so the gateway released the piece records of the
reopened batch.

**Fix.** While the gateway's view lacks the truncation, a batch whose key has an earlier or unfinished record waits for
it. New keys do not wait. An ignored `FinishBatch` has a result of its own, after which nothing is released.

**Cost.** Such a retry gets 429 after 25 s. A keyed batch takes one more round trip during a `TRUNCATE`.

**Test.** `tests/views/test_retries_during_changes.py`, and
`test_finish_that_is_delayed_past_a_truncation_releases_no_piece` in `tests/store/test_writer.py`.
