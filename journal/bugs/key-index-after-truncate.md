# `TRUNCATE` and `DELETE` never freed a table's key index

**Found by** the independent test of the core.

**Symptom.** 314 MB of index files remained for 200,000 rows, and grew with each reload.

**Cause.** The index dropped entries only by retention.

**Fix.** A purge discards the index if over half of its keys are gone. Lookups build a new one once it pays.

**Test.** `test_purge_frees_the_key_index` in `tests/keys/test_bounded_resolution.py`.
