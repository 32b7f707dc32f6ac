# The Python client refused non-ASCII credentials

**Found by.** The independent test of clients.

**Symptom.** A user `jörg` could sign in over HTTP and PostgreSQL, but not with the client.

**Cause.** The check dated from when all tokens were generated.

**Fix.** The header is sent as UTF-8. Only control characters and surrogates are refused.

**Test.** `test_user_name_and_password_need_not_be_ascii`.
