# A sorted export with ties all but stopped

**Found by** the independent test of a week's use. The review of the source found the spool's reserve.

**Symptom.** `ORDER BY` a key of 30 values sent about 250 rows a second after the first 242,000. Any export over 2 MiB needed 1 GiB of free disk.

**Cause.** The merge emitted rows up to the rank of each run's last loaded row. The sort of one numeric key is not stable, so that row could rank first among its ties.

**Fix.** The merge uses each run's highest rank, so every pass empties one run's loaded rows. A stable sort would have slowed every query with `ORDER BY`.
A spool leaves `Reserve.PLACEMENT` free, which follows the disk's size and is above the reserve at which nodes on that disk refuse rows.

**Cost.** On disks of 25 GiB or more, the spool's reserve is 2.5 GiB instead of 1.

**Tests.** `test_merge_of_tied_rows_returns_a_page_in_each_pass` and the test after it in `tests/gateway/test_exports.py`.
