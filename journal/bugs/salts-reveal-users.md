# SCRAM salts revealed which users exist

**Found by** the independent test of access (known bug 5.13).

**Symptom.** Only real users kept their salt across a gateway's restart.

**Cause.** The key from which unknown names got their salts was random in each process.

**Fix.** They are derived from the cluster's secret.

**Cost.** None.

**Test.** `test_unknown_user_has_the_same_salt_on_every_gateway` in `tests/gateway/test_user_sessions.py`.
