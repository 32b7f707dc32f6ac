# `/ready` named nodes to anybody

**Found by** a reading of the caveats of 0.3.0 (X41).

**Symptom.** Without a token, `/ready` listed the ids and states of impaired nodes, which `/v1/status` hides even from a
restricted user.

**Cause.** The endpoint ignored the token.

**Fix.** It names nodes only to a user who may read the status. The status code and the reason need no token.

**Cost.** A monitor that reads `impaired_nodes` must send a token.

**Tests.** The two on cut links in `tests/faults/test_health.py`.

**Independent test.** Probes with a missing, wrong or malformed token got 200 from a healthy gateway.
