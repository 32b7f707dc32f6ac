# Tokens and passwords reached the gateway's log

**Found by** the independent test of access (known bug 5.3).

**Symptom.** A token that was saved with a Windows line ending appeared in the log.

**Cause.** aiohttp logs the error of a malformed request, which quotes the offending line.

**Fix.** `HttpConnection` does not log errors of the HTTP parser. The client still gets its 400. Redacting known header
names was rejected, since a line without its colon has no name.

**Cost.** Malformed requests leave no trace in the log.

**Test.** `test_malformed_header_is_not_logged` in `tests/gateway/test_http_limits.py`.
