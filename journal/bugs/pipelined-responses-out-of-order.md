# Pipelined uploads got each other's responses

**Found by.** The independent review of the gateway's fixes.

**Symptom.** With a small upload and one of 40 KB pipelined on one connection, the stored one got 413, and the other got
200 and was not stored. The bug was never released.

**Cause.** The limit on unparsed request bytes wrote its refusal at once, before the responses to earlier requests.

**Fix.** The refusal waits until every complete request is answered, and the incomplete request does not run.

That still gave 413 to pipelined requests past 16 KiB, which 0.3.0 stored. Now a connection does not parse past a complete,
unanswered request. It keeps the rest of its last read, and stops reading once that exceeds 16 KiB, so the remainder
waits in the socket. Those bytes are charged by user to a limit of 128 MiB. A real gateway stored 21 pipelined uploads of up
to 4 MB, and answered them in order.

**Cost.** About 450 connections that pipeline at once can reach that limit, and get 429. A connection that does not read
notices a disconnect late.

**Tests.** The two on pipelining in `tests/gateway/test_http_limits.py`.

**Independent test.** Pipelined, chunked and slow uploads succeeded with and without TLS, except
[after an upgrade offer](pipelined-request-after-upgrade.md).
