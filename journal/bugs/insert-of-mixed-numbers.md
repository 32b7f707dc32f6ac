# `insert` changed mixed Python objects

**Found by.** The independent test of clients; the UUID and complex cases by converting every pair of 33 scalars.

**Symptom.** `[3, Decimal("1.25")]` gave the text 3.00. Beside an integer, a `longdouble`, a UUID or a complex number
became an integer. A `datetime64` before another NumPy scalar crashed the process.

**Cause.** Arrow infers one type, and casts the other objects to it without a check.

**Fix.** Decimals of several scales are sent as texts that are marked as JSON numbers; plain strings would take the
decimal mark of other columns. A `longdouble` becomes a float if that is exact. The other mixtures are refused. Cost:
each decimal is formatted once.

**Test.** `test_inserted_objects_are_unchanged_or_refused`, `test_decimal_mark_of_strings_does_not_apply_to_decimals`.

A later independent test on a real cluster compared 20 object columns of decimals, UUIDs and times with 0.3.0: none was
newly refused, and only the scales in `TEXT` changed.
