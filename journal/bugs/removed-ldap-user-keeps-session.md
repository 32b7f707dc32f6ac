# A user who was removed from LDAP kept an open session for 8 hours

**Found by.** The review of the manual's caveats.

**Symptom.** After the entry or a group membership was deleted, the user's PostgreSQL session kept its rights until `--ldap-session-s`.

**Cause.** The directory was asked only at the sign-in.

**Fix.** A statement searches for the user's entry and groups again if the last answer is older than `--ldap-cache-s`. The session ends if the entry is gone or
is another one, or if a mapped role is lost. The user's sessions share one search. Binding again with the password was rejected: the gateway would have to keep it, and
a changed or one-time password would lock the account.

**The first fix was incomplete**, as the independent test of the fixes to writes and clients found. Each sign-in postponed the shared search and discarded the
groups that it had read, so a user who connected more often than `--ldap-cache-s` kept an older session's rights. A sign-in's result now counts as the search, and
applies to the open sessions, unless a later search has started. This adds no request to the directory.

**Cost.** One search for each active user, gateway process and 5 s. A statement waits at most 1 s for it; a later answer applies to the next statement. Sessions outlive an
outage of the directory, as before.

**Limits.** With `--ldap-user-dn` the gateway has no account to search with, so only `--ldap-session-s` applies. An OpenID Connect token stays valid until `exp`: its
signature is all that the gateway can check without credentials for the issuer's introspection.

**Tests.** `test_open_session_ends_once_its_entry_or_group_is_removed` and `test_sign_in_ends_the_open_session_that_has_a_revoked_group` in `tests/gateway/test_sign_in.py`.
