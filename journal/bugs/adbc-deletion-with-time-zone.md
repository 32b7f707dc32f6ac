# ADBC cannot delete by a parameter with a time zone

**Found by.** The independent review of the gateway's fixes.

**Symptom.** With autocommit, `DELETE ... WHERE ts < $1` is error 25001 if the value has a time zone.

**Cause.** The driver wraps such a statement in a transaction block, and the gateway cannot know that a commit will
follow.

**Why there is no fix.** The driver sends `BEGIN`, sets the time zone, and waits for the row count of each `DELETE` before it
sends the next row of parameters or `COMMIT`. Up to that reply, its messages equal those of an `executemany` whose second
row fails, which PostgreSQL rolls back. The gateway has three choices:

- Delete at once, as 0.3.0 did. That loses rows in the failing case, so recognizing the driver does not help.
- Report a count, and delete at `COMMIT`. Without row locks, two sessions can report the same rows as deleted, so the count
  can be wrong, and two deletions cannot commit atomically. A right answer needs transactions.
- Refuse, which loses nothing and reports nothing false.

Pass the value as text, with `$1::timestamptz`.

**Cost.** The statement is refused and deletes nothing.

**Test.** `test_adbc_deletes_by_a_timestamp_with_autocommit` in `tests/postgres/test_drivers.py`, with one expected
failure.
