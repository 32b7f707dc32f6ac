# An upload during an orderly stop got 413

**Found by** a reading of the limit on headers. The bug was never released.

**Symptom.** A valid upload that was in progress when its gateway stopped got `limit_exceeded`, which clients do not retry.

**Cause.** A stopping aiohttp server discards input, and the discarded bytes counted as unfinished headers.

**Fix.** They do not count. The connection closes, and the client retries.

**Cost.** None.

**Test.** `test_upload_during_an_orderly_stop_is_not_taken_for_oversized_headers` in `tests/gateway/test_http_limits.py`.
