# A lowered `controller_timeout_s` did not apply

**Found by** the independent test of membership changes.

**How it showed.** After setting 3000 and then 3, a crashed controller was not replaced within 60 s.

**Cause.** Candidates and the controller slept for a share of the old value.

**Fix.** Candidates poll, and the controller sends heartbeats, at least once a second. The other sleeps are bounded too.

**Cost.** A timeout above 6 s does not reduce these requests further.

**Test.** `test_lowered_controller_timeout_applies_at_once` in `tests/controller/test_election_and_membership.py`.
