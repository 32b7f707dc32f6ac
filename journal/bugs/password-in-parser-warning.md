# The parser's warning quoted a password

**Found by** the independent test of clients.

**Symptom.** `WITH a AS (SELECT 1) ALTER USER u PASSWORD '...'` was refused, but written to the gateway's log.

**Cause.** sqlglot logs the start of each statement that it cannot parse in full.

**Fix.** Its logger is disabled where its parser is called.

**Test.** `test_parser_does_not_log_a_password` in `tests/limits/test_parser_limits.py`.
