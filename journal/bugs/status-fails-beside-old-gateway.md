# `cluster status` failed beside a 0.2.0 gateway

**Found by** the independent test of upgrades.

**Symptom and cause.** A `KeyError`, because that gateway's status has no `problems`.

**Fix.** The field is optional, at no cost.

**Test.** `tests/cluster/test_status.py`.
