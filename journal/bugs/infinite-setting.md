# An infinite setting reset all settings

**Found by** the independent code review and the independent test of membership changes.

**Symptom.** `cluster settings --set audit_cores_per_shard=inf` never returned, and new processes then saw only defaults.

**Cause.** JSON encodes the value as null, which no reader could decode. The command rewrote the record until it would see
the value.

**Fix.** Every changed setting must be from 0 to 2^63 - 1. A null that an earlier version stored takes its default, and the
other settings are kept.

**Cost.** None.

**Test.** `tests/coordinator/test_format_upgrade.py`.
