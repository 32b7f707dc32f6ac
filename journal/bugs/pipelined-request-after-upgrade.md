# A request pipelined after `Upgrade: h2c` was discarded

**Found by** the independent test of the gateway's limits. 0.3.0 has the bug too.

**Symptom.** The request got 400, a reset or no response. In the last case, a client took the next response for it.

**Cause.** aiohttp's parser discards the rest of its input after an upgrade that it does not support, and does not say
whether there was any.

**Fix.** The response to any upgrade offer has `Connection: close`, and no later request of that connection runs. A real
gateway answered the first of two such requests, and closed the connection.

**Cost.** A client that offers `h2c` with every request, as Java's `HttpClient` does without TLS unless it is set to HTTP/1.1,
opens a connection for each.

**Test.** `test_response_to_an_upgrade_offer_ends_the_connection` in `tests/gateway/test_http_limits.py`.

aiohttp 3.14.0 closes the connection without any response if an upload offers `websocket`. The lowest supported version is now 3.14.5.

**Independent test.** Java's `HttpClient` sent 600 requests from eight threads, with uploads of up to 4 MB; all were answered, and each row stored once.
