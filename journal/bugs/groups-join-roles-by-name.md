# Whoever could name a directory group joined that role

**Found by** the reading of the manual, the review of the source, and the independent test of public bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| By default, a group joined the role of its name, even one with `ROLE writer`. | The default of `--group-role` | Only mapped groups count. A gateway without a mapping still starts, for its local users, and warns. |
| `uid: JSmith` lost every `posixGroup`. | `memberUid` is case-sensitive, and the search used the lowercased name. | It also uses the entry's own spelling. |
| A user with over 500 groups got 503. | The search passed the server's size limit. | It names the mapped groups. |
| A valid token got a final 401 around a key rotation. | Keys were fetched only for an unknown id, and a failed fetch was not reported. | A bad signature also causes a fetch, at the same limited rate. A failed fetch for an unknown id is retryable. |

**Cost.** A site that relied on the default must list its groups before it upgrades. An LDAP sign-in has one more search.

**Tests.** `test_group_joins_no_role_without_a_mapping` in `tests/gateway/test_sign_in.py`, and three in `tests/gateway/test_identity_providers.py`.
The independent script for the uppercase `uid` that maps no group now gets 403, by this change; the one with a mapping passes.
