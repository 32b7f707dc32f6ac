# `restore` passed the limits on tables and users

**Found by** the work on the loading fixes.

**Symptom.** A restore could take a cluster past 1,000 tables or 10,000 users.

**Cause.** Only `CREATE TABLE` and `CREATE USER` checked them.

**Fix.** A restore checks both before it creates anything, and again in each transaction. Tables and users that an interrupted run created
do not count twice.

**Cost.** A backup of a cluster that was past a limit must be restored in parts, with `--table`.

**Test.** `test_a_restore_past_a_limit_creates_nothing` in `tests/backup/test_repeated_restores.py`.
