# A clock error or a later backup made a backup unrestorable

**Found by.** The independent test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After one start with a clock 400 days ahead, no new cluster could restore any later backup | Imported ticks must precede those of new rows, so a future watermark was refused | A copy records an offset, which is subtracted from the ticks of its batch records, its truncation and its ages. The index has the source's clock jumps, without which the earlier rows would seem 400 days old and expire. |
| A scheduled backup deleted the files of a dropped table while its restore was unfinished | The unfinished table is omitted, which made its files obsolete | A backup is refused if an unfinished table could resume from the previous index but not from the new one |
| An unfinished table that was renamed by hand was reported as restored | Only the name was checked | `finished_tick` must be set |
| A table that was backed up during a rebuild of the coordinator would refuse `DELETE` after a restore | It inherited `may_be_outdated` | The mark is cleared |

**Cost.** Backups to that destination fail until the restore is finished or its table is dropped. A restore in another cluster is
not seen. The index gains the optional field `tick_jumps`.

**Test.** The last three in `tests/backup/test_repeated_restores.py`.

In an independent test on clusters, a backup that was 30 days ahead was restored, and one over the source of a restore was refused.
