# A malformed HTTP chunk got no reply

**Found by** the independent tests, as a lead.

**Symptom.** A bad chunk size that arrived after the headers left the request waiting for its body until the timeout.

**Cause.** aiohttp's parser queues its error as the next request, and does not tell the reader of the body.

**Fix.** The connection passes the error to the body. The request gets 400, stores nothing, and its connection closes.

**Cost.** None.

**Test.** `test_malformed_chunk_of_a_running_upload_gets_400` in `tests/gateway/test_http_limits.py`.
