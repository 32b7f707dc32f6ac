# Loads and inserts of 0.2.0 were stored again

**Found by.** The independent test of backups, and the changelog of 0.3.0.

**Symptom.** A repeated `insert_batches` or `load` doubled its rows after the upgrade, and an equal 9.6 MB insert got
409.

**Cause.** 0.3.0 changed the keys and the cuts.

**Fix.** The client looks up `KEY-0`, and completes such a call with the old keys and cuts. `load` looks up a file's old
keys and refuses it, because it cannot repeat the old cuts.

**Cost.** `load` hashes each file once more. 0.2.0 kept keys for 24 hours and included the path in them, so an older or
moved file cannot be recognized, as in 0.2.0 itself.

**Test.** `test_inserts_with_the_keys_of_version_0_2_are_completed` in `tests/client/test_client.py`;
`test_file_that_version_0_2_loaded_is_not_stored_again` in `tests/client/test_commands.py`.
