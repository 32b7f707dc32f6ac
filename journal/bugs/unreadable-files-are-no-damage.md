# An unreadable segment or kernel file stopped queries and starts

**Found by** the independent tests of storage and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `EUCLEAN` on one segment failed every exact query with 500. | Only `ENOENT` and `EIO` counted as damage, and no other replica is tried after `internal`. | Every error does, except a lack of descriptors or memory. | `tests/store/test_unreadable_files.py` |
| An empty file in the kernel cache stopped every start. | numba unpickles it unchecked, and the files are not synced. | A kernel whose files cannot be loaded is compiled again. | `test_truncated_file_is_compiled_again` |
