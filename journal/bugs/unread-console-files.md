# Connections that never read a console file held copies of it

**Found by.** The independent test of the clients; see [its open finds](open-finds-of-the-last-tests.md).

**Symptom.** 2,000 connections without credentials held 363 MiB.

**Cause.** The file is written in chunks of 32 KiB until the transport's buffer exceeds 64 KiB. Each chunk was a slice of `bytes`, and so a copy.

**Fix.** The chunks are views of the one cached file. The test measured 96 KiB of copies for each connection before, and now allows 8. The rest of the 186 KiB was not traced, and the
process's size was not measured again. With TLS, a connection still holds its encrypted chunks.

**Tests.** `test_unread_console_file_is_not_copied_for_each_connection` in `tests/gateway/test_http_limits.py`.
