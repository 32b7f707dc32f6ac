# Renewed certificates expired with the first ones

**Found by** the independent test of operations.

**Symptom.** A certificate that was renewed a minute before its expiry was rejected a minute later.

**Cause.** The CA's certificate had the same ten years, and was never renewed.

**Fix.** Issuing a certificate signs the CA's again, with the same key and name, if it would expire over a day earlier. A CA
that Draftmark did not create is left as it is.

**Cost.** Clients and etcd need the new `ca.pem` before the earlier one expires.

**Test.** `tests/cluster/test_certificates.py`.
