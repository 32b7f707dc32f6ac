# With many grants, DDL gave other queries 503, and REVOKE got 413

**Found by** the independent review of the code (known bug 5.12).

**Symptom.** With 1,800 users who had grants on 1,000 tables, any catalog change made the gateways lose their lease. A
`REVOKE` from 100 users exceeded the coordinator's 1 MiB.

**Causes.** Each change made every gateway download and decode all users. A statement rewrote all its users' records in
one transaction.

**Fix.** Gateways read and decode only the users that changed; dropped ones are found from the keys alone. A `GRANT` or
`REVOKE` that is valid but too large is halved until it fits.

**Cost.** If such a statement times out, it can have taken effect for some of its users. Repeating it completes it.

**Test.** `tests/coordinator/test_large_catalog.py`.
