# The glob of a failed job loaded every task attempt

**Found by.** The independent test of clients.

**Symptom.** The shell expanded `out/*` to `out/_temporary` alone, and its files were loaded.

**Cause.** A single path counted as deliberate, although a glob can have one match.

**Fix.** Files below `_temporary` are always skipped and printed. Cost: such a file must be moved to be loaded.

**Test.** `test_glob_that_the_shell_expanded_skips_uncommitted_and_empty_files`.

The independent test of this fix checked the changed assertion: a command cannot tell a named path from a glob's only
match, so the refusal is right, and the earlier assertions are unchanged.
