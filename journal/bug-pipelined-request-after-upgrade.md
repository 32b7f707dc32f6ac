# A request pipelined after `Upgrade: h2c` is discarded (open)

**Found by** the independent test of the gateway's limits. 0.3.0 has the bug too.

**Symptom.** The request gets 400, a reset or no response. In the last case, a client takes the next response for it.
Without pipelining, the header does no harm.

**Cause.** aiohttp's parser discards the rest of its input after an upgrade that it does not support.

**Fix.** None has been attempted.

**Test.** `test_request_pipelined_after_an_upgrade_offer_is_answered` in `tests/gateway/test_http_limits.py` is expected
to fail.
