# One flipped bit in a backup changed values or stopped nodes

**Found by** the independent test of backups.

**Symptom.** A bit in the index or a Parquet footer restored other values. One in a page header crashed the target's nodes,
or made its other tables unreadable. A repeated backup kept a damaged file.

**Cause.** Parquet's checksums cover neither page headers nor the footer, and the index had none. Dictionary indices reached
kernels unchecked. Files were reused by name.

**Fix.** In format 2, each file's name has its checksum and the index starts with its own. A node reads and verifies a whole
file before it decodes it, and a repeated backup verifies each file that it reuses. Checksums in the index alone were
rejected: an interrupted run has no index.

Files of format 1 are never reused. A restore compares their types and row counts with the index, validates the decoded
arrays, and checks the index against itself and the file names. Each of the 16,904 single-bit flips of the fixture's row
file is refused or changes no row. A format 1 index that stays consistent, such as one with another retention, cannot be
checked.

**Cost.** Backup format 2. A repeated backup reads the whole destination: 8 s instead of 6 s for 513 MB in the page cache,
in one run each on a loaded host. The first backup after the upgrade writes every row.

**Test.** The tests of flipped bits in `tests/backup/test_commit.py` and `tests/backup/test_released_backups.py`, and that
of a damaged file in `tests/backup/test_destinations.py`.
