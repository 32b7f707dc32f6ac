# Six finds of the last independent tests (open)

The independent tests of the latest fixes to the clients and the core showed these on real clusters. No fix was tried. The first three have a test that is
expected to fail, in `tests/postgres/test_transactions.py` and `tests/client/test_consume.py`; the others have none.

| Seen | Cause |
|---|---|
| After a Parse of `SELEC 1` that is never executed, a `DELETE` or `TRUNCATE` in the same pipeline runs. PostgreSQL 15 keeps the rows. | `_prepare_statement` only splits the text. |
| `TRUNCATE` runs under a `search_path` of `'a, public'` or `"PUBLIC"`. | `require_public_schema` splits and lowers it regardless of quotes. |
| `consume` stored the last symbol for an Avro index of -1. | fastavro indexes its list with that number. |
| 2,000 connections that never read a console file held 363 MiB. | Not traced |
| After two columns swapped names, a keyed retry was refused if both were NULL throughout the first part. No row was duplicated. | `_resume_batches` chooses the layout from that part alone. |
| A leader of etcd that restarted during a cut was never moved, and one host's gateway refused queries until the run's end. | etcd exports no metric for a peer that it has never reached, so `_move_leader` counts it as connected. |

Those tests found no regression in plain use. On a cluster with a retention of 16 s, no row expired early through a shard's outage, a change of controller and two pauses of
etcd. After the shard's return, one stayed for 26 s, where 23 s are [promised](retention-waits-for-lagging-shard.md).
