# Day counts were stored as January 1970, and numbered files in the wrong order

**Found by** the independent test of public bug reports.

**Symptom.** Under `--epoch-unit ms`, the date 20823 became 1970-01-01. In a keyed table, `part-9.csv` replaced the rows of `part-11.csv`. A tombstone stopped `consume` without being named.

**Cause.** One unit applies to all columns, and nothing checked the result. Paths were sorted as text.

**Fix.** A number that gives a time within 60 days of 1970-01-01 is refused if it is a time from 1990 to 2099 in a larger unit, or if a `DATE` column would drop part of it.
Refusing every early time was rejected, since 0 and -1 are common placeholders. Numbers in paths sort by value. The cause of a tombstone names it.

**Still open.** `load` skips a file with the contents of an earlier one, also in a keyed table, where it may be an update. It says so, and the manual now does.

**Tests.** `tests/loading/test_epoch_units.py`.
