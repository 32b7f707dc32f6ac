# A client without credentials stalled a gateway, or held gigabytes

**Found by** the independent test of access (known bug 5.4).

**Symptom.** Wrong passwords of 2,700 U+FDFA characters delayed every query by 20 s. 500 connections with unfinished
headers held 2.5 GiB.

**Causes.** SASLprep and PBKDF2 ran on the event loop, on text of any length. aiohttp limits each header and their
number, but not their total.

**Fix.** A password has at most 1,024 characters after normalization, and so has the first SCRAM message, whose user
name gets the same preparation. Passwords are checked in a thread, behind a bounded queue that is fair among user names.
Unknown names share one decoy, so they take as long. `HttpConnection` feeds the parser in slices until a request is
authenticated, and refuses 16 KiB of headers or trailers. A connection whose refused body waits to
be discarded does not read meanwhile.

Lowering aiohttp's two limits cannot do that: 32 headers of 4 KiB would already refuse browsers with cookies, and still
allow 4 GiB. Counting through public interfaces fails too, because a handler starts some loop iterations after its
headers arrive. So `HttpConnection` uses private attributes of aiohttp, and CI tests it at the lowest and the
pinned version.

**Cost.** Longer passwords and larger headers are refused.

**Tests.** `test_unfinished_headers_are_bounded` in `tests/gateway/test_http_limits.py`, and
`test_wrong_passwords_block_neither_the_event_loop_nor_another_user` in `tests/gateway/test_catalog.py`.
