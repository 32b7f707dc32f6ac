# A restore gave users a dropped role again

**Found by** the independent test of the operator's tools.

**Cause.** `DROP ROLE` deletes one record, and leaves the role's id with its members. A restore wrote the role under that id, so a `restricted` user was an admin again.

**Fix.** Before it writes a role, a restore removes that id from the existing users and roles. It writes roles before users, so a resumed restore ends no membership that it
has itself restored. Clearing the members in `DROP ROLE` was rejected: that can exceed a transaction, and would miss the ids that 0.5.0 has left.

**Incomplete at first.** The independent test of this fix found that a backup's users have such ids too, and joined the role if the target had it from an older backup. A restored
user now keeps only the roles that its backup has.

**Tests.** `tests/backup/test_restored_roles.py`.
