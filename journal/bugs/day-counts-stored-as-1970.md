# Day counts were stored as January 1970, and numbered files in the wrong order

**Found by** the independent test of public bug reports.

**Symptom.** Under `--epoch-unit ms`, the date 20823 became 1970-01-01. In a keyed table, `part-9.csv` replaced the rows of `part-11.csv`. A tombstone stopped `consume` without being named.

**Cause.** One unit applies to all columns, and nothing checked the result. Paths were sorted as text.

**Fix.** A number that gives a time within 60 days of 1970-01-01 is refused if it is a time from 1990 to 2099 in a larger unit, or if a `DATE` column would drop part of it.
Refusing every early time was rejected, since 0 and -1 are common placeholders. Numbers in paths sort by value. The cause of a tombstone names it.

**Regressions.** The independent test of the fixes to writes and clients found two.

| Symptom | Cause | Fix |
|---|---|---|
| With UUIDv7 or padded hexadecimal names, a key kept an older row. | `0000000A` was split into 0 and `A`, which precedes 9. | Runs of letters and digits that have the same width, after the same prefix, sort as text. Comparing the lengths of whole names was rejected, since it misorders `2027-9-10` and `2027-10-1`. |
| `--epoch-unit ms` refused birth dates from 9 January to 17 February 1970. | Each value was checked alone. | A midnight in UTC is accepted. So is any value of a block whose distinct other times before 1990 outnumber the doubtful ones. Recent times and repeated sentinels confirm nothing. |

**Cost.** `part-9a` follows `part-10`, as in hexadecimal. Seconds that are a multiple of 1,000 days pass as milliseconds, if no other value of the input is refused.
`consume` checks each record alone, so it refuses a doubtful time that is not a midnight in UTC.

**Still open.** `load` skips a file with the contents of an earlier one, also in a keyed table, where it may be an update. It says so, and the manual now does.

**Tests.** `tests/loading/test_epoch_units.py`.
