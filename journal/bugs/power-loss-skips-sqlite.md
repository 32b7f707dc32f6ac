# The power loss emulation skipped SQLite's files

**Found by** a reading of the tests' history (known bug 6.5).

**Symptom.** An unsynced write to a node's copy of the coordinator could not fail the fault test.

**Cause.** Syncs were logged by wrapping Python's `os.fsync`, which SQLite does not call. Every copy looked unsynced, so
they were exempted.

**Fix.** A preloaded library logs the C library's `fsync` and `fdatasync`, and no file is exempt.

**Cost.** The tests need a C compiler.

**Test.** The power losses of `tests/faults`.
