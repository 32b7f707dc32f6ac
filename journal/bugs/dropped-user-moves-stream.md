# A dropped user could move a stream's position

**Found by** the independent test of access (known bug 5.11).

**Symptom.** A request whose headers arrived before `DROP USER`, and its body 10 s after, got 200.

**Cause.** The user was authorized before the body was read.

**Fix.** It is authorized after.

**Cost.** None.

**Test.** `test_user_dropped_during_its_upload_cannot_move_a_stream` in `tests/gateway/test_http_limits.py`.
