# Simultaneous sign-ins were refused

**Found by** the independent test of the gateway's limits. The bug was never released.

**Symptom.** Of 1,800 users who sent their first HTTP request to a gateway at once, 761 got 429.

**Cause.** The queue of password checks held 1,024 checks of all users together.

**Fix.** A user with no waiting check is always admitted. All 1,800 requests then succeeded.

**Cost.** The queue can exceed 1,024 by one check for each user.

**Test.** `test_simultaneous_first_sign_ins_of_all_users_are_accepted` in `tests/gateway/test_catalog.py`.
