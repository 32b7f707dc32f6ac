# Roles, ownership and sign-in through identity providers

**Problem.** 1,800 analysts had to be entered one by one, each with a password and grants, and any writer could rename any table.
All timings are from two cores of a busy machine.

## Where roles are stored

| Option | Outcome |
|---|---|
| Records under their own prefix | Not built. It needs another catalog snapshot, backup section and rebuild rule, and a check of names across two prefixes. |
| **User records that cannot sign in** | Grants, settings, limits, backup, restore and the rebuild apply unchanged. |
| A role lists its members | Not built. Restoring or granting would rewrite one record of up to 10,000 ids. |
| **A member lists the ids of its roles** | `DROP ROLE` is one write, and a new role with an old name has no members. |

A gateway derives a user's rights once per version of the catalog. That takes 0.01 ms for one role, and 10 ms for 256 roles of 100 grants
each. Every later request takes 0.4 µs.

A table stores a hash of its creator's id. The id itself would not do: the cluster token's is empty, like the field of an older table.

Users of a provider are not stored. A record for each would need a coordinator write at sign-in, and would outlive the account.

## The LDAP library

| Library | Outcome |
|---|---|
| python-ldap 3.4 | It has no wheel, so every installation would need a compiler and OpenLDAP's headers. |
| bonsai 1.6 | Against a socket that accepts and never answers, `connect(timeout=1)` to `ldaps://` had not returned when the test ended: after 1.5 s in a thread, and after 4 s with the asynchronous interface. StartTLS did time out. |
| **ldap3 2.9.1** | Pure Python over `ssl`, so every step has a timeout. Its last stable release is from 2021, and it uses deprecated names of pyasn1. TLS verification is therefore left to `ssl`. |

The first guess was bonsai, the best maintained one with wheels.

| Measurement | Result |
|---|---|
| A PostgreSQL connection with LDAP, median | 60 ms; 20 ms with `TCP_NODELAY`. With SCRAM: 8 to 10 ms. |
| CPU of one check | 11 ms with 1 group, 14 ms with 50 |
| 250 users at once, of 1,800 with 50 groups each | 3.8 s, none refused |
| `COUNT(*)` over HTTP, medians of four runs | Own user 3.6 to 5.8 ms, role member 2.6 to 5.8, LDAP 2.6 to 5.2, OpenID Connect 3.6 to 5.1 |
| The same while 100 sign-ins wait for a paused directory | 7.1 ms, p99 15 ms; 5.7 and 11 ms before it |
| The same with a new token each time | 4.1 to 7.9 ms with 1 group, 6.8 to 8.1 ms with 200 |

A check for each HTTP request would cost more than most queries, so a success is reused for 5 s.

SCRAM cannot be relayed to a directory, so its users send their password. Asking the cluster's own users for theirs too would hide which
names exist, but would make clients send the cluster token itself.

## New and nested fields in `consume`

Records of six fields, decoded per CPU second, in batches of 100,000 (Avro: 30,000). A batch of 100 takes 2 to 6 ms in every case.

| Options | JSON | Avro |
|---|---|---|
| None | 290,000 to 441,000 | 70,000 to 83,000 |
| One unknown field, each record selected in Python | 73,000 | 41,000 |
| **One unknown field, keys counted by msgspec and skipped by Arrow** | 185,000 | 62,000 |
| One `--field` | 65,000 | 31,000 to 38,000 |

Flattening records with msgspec was not built: it refuses `NaN`, and hides a duplicate key, which the other paths report.

## Details of version 0.5.0

### LDAP

| Option | Default | Meaning |
|---|---|---|
| `--ldap-url` | | `ldaps://HOST[:PORT]`, or `ldap://` for StartTLS. The certificate and its host name are always verified. |
| `--ldap-ca-file` | The system's CAs | |
| `--ldap-base-dn` | | Where searches start |
| `--ldap-bind-dn`, `--ldap-bind-password-file` | Anonymous | The account that searches |
| `--ldap-user-filter` | `(uid={user})` | It must find one entry. |
| `--ldap-user-dn` | | A DN with `{user}`. The gateway then binds first, and searches for the groups as the user. |
| `--ldap-group-base-dn` | `--ldap-base-dn` | |
| `--ldap-group-filter` | `(\|(member={dn})(uniqueMember={dn})(memberUid={user}))` | Finds the groups, whose names are their `cn`. |
| `--ldap-cache-s` | 5 | How long HTTP requests reuse a successful check. A new PostgreSQL session never does. |
| `--ldap-session-s` | 28,800 | After this time, a PostgreSQL session ends at its next statement. |

The last two limit how long a removed user, group or password still works. A check takes about 10 ms of the gateway's CPU, so a longer
`--ldap-cache-s` helps with many HTTP users. If the directory gives no answer within 5 s, the
sign-in fails with `unavailable`, and the gateway logs the cause. Open sessions and other users continue. Referrals are not followed.

### OpenID Connect

| Option | Default | Meaning |
|---|---|---|
| `--oidc-issuer` | | Exactly the tokens' `iss`. It needs `https`, except on loopback. |
| `--oidc-audience` | | What `aud` must contain |
| `--oidc-ca-file` | The system's CAs | |
| `--oidc-user-claim` | `preferred_username` | The user's name. A token without this claim is named by its `sub`. |
| `--oidc-groups-claim` | `groups` | A list of group names, or one |

The gateway fetches the issuer's keys again when they are a minute old, and for an unknown key id, at most once a second. It uses
them for up to five minutes, so after that an unreachable issuer lets no one in.
