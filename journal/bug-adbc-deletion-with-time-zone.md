# ADBC cannot delete by a parameter with a time zone

**Found by.** The independent review of the gateway's fixes.

**Symptom.** With autocommit, `DELETE ... WHERE ts < $1` is error 25001 if the value has a time zone.

**Cause.** The driver wraps such a statement in a transaction block, and the gateway cannot know that a commit will
follow.

**Fix.** None. Pass the value as text, with `$1::timestamptz`.

**Cost.** The statement is refused and deletes nothing.

**Test.** `test_adbc_deletes_by_a_timestamp_with_autocommit` in `tests/postgres/test_drivers.py`, with one expected
failure.
