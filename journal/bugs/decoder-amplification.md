# Small Arrow bodies took gigabytes or seconds

**Found by.** The independent test of access and limits.

**Symptom.** 13 MiB with dictionary deltas took over 5 GiB. 30,000 views of one text blocked the event loop for 8 s.

**Cause.** Arrow copies a dictionary for each delta and validates each view, but only the bytes of the messages were
charged beforehand.

**Fix.** A delta is charged its whole dictionary, each record batch 1/16 of its dictionaries, and views their total
length, before Arrow does that work.

**Cost.** Such bodies get 413.

**Test.** The last two tests of `tests/loading/test_damaged_input.py`.
