# A restore left views and grants on an abandoned copy, or omitted views silently

**Found by** the independent test of the operator's tools.

**Symptom.** A restore was killed just before its renames, and the backup was updated. The next run succeeded, but the views read the abandoned copy, and a restricted user
got 403. `restore --table` omitted, without a notice, a view that also reads another table.

**Cause.** Users and views are written before the renames, with the ids of that run's copies, and a later run took them for foreign ones. A view was translated only if all its
inputs were among the restored tables.

**Fix.** A run moves the views and grants of every other unfinished copy of a table to its own. A view's other inputs may be the target's own relations, or copies from an
earlier restore. Each view is planned before it is created, and a notice gives the reason for each that is skipped. The limit on views applies too.

**Rejected.** Writing users and views after the renames: a run that is killed between the two could not be resumed once the backup has changed.

**Left.** If the operator drops the unfinished copy first, nothing links the users' grants to the backup any more, and a restore changes no existing user. The manual
says to drop those users too.

**Regression.** The independent test of this fix got the sum of another column from a view. Its other input was a copy from an older backup, which had since added a column
of its own, and bindings resolve columns by index. A copy from another backup now counts only if it has each of the binding's names at its index. Otherwise the view is skipped.

**Test.** The last three tests of `tests/backup/test_sql_views.py`.
