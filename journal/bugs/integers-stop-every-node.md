# 1,001 valid integers stopped every node, also after each restart

**Found by** the independent test of access and limits.

**How it showed.** 1,000 ids of 19 digits and one -2^63 were acknowledged. At the next checkpoint all three nodes exited
with `ZeroDivisionError`. Doubles with sentinels did the same.

**Cause.** The encoder of runs chose a range narrower than the values' bounds, and concluded that some value lay outside
it. Its arithmetic is modulo 2^64, so a range that wraps past 2^63 held them all, and it packed zero exceptions into
zero lanes.

**Fix.** A run without exceptions has no exception parts. Readers of 0.3.0 already decode that, so the format is
unchanged.

**Cost.** None.

**Test.** `tests/store/test_encodings.py` sends seeded values of all ten types, clustered at the ends of their ranges,
through runs, log entries, segments, merges, purges and backup files. `tests/upgrade/0.3.0-flush-crash.tar.xz` is a
cluster that 0.3.0 cannot open.
