# Pipelined uploads got each other's responses

**Found by.** The independent review of the gateway's fixes.

**Symptom.** With a small upload and one of 40 KB pipelined on one connection, the stored one got 413, and the other got
200 and was not stored. The bug was never released.

**Cause.** The limit on unparsed request bytes wrote its refusal at once, before the responses to earlier requests.

**Fix.** The refusal waits until every complete request is answered, and the incomplete request does not run.

**Cost.** Pipelined requests past 16 KiB get 413, where 0.3.0 stored them. Buffering them would let clients without
credentials hold memory.

**Test.** `test_refusal_of_a_pipelined_upload_follows_the_earlier_responses` in `tests/gateway/test_http_limits.py`.
