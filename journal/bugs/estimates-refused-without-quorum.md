# Estimates were refused without etcd's quorum under ingest

**Found by** the fault test, in all six of its outages, and for empty tables and SQLAlchemy by the independent recorded check.

**Symptom.** With two of three members stopped and every node up, gateways answered 503 until the quorum returned. Queries of a table without rows,
and `SELECT 1` over PostgreSQL, always did. The only test on real processes stopped the members on an idle cluster, right after a publication.

**Cause.** A witness counted a view that was copied but not yet published, and a gateway could load neither a view nor the catalog from a witness.
`confirm_tables` and `list_tables` accepted only a majority read.

**Fix.** [Announcements](../reads-without-quorum.md#announcements), from cluster version 4. `Catalog.refresh` accepts the witnesses for reads.

**Wrong guess.** A read of the witnesses seemed enough for an empty table. But a view can omit a table whose `DROP` no witness has copied, which would count as 0 rows.

**Cost.** Three calls from each gateway process and one write to etcd for each view. The decision's file has the measurements and the new failure window.

**Open.** One witness that is down still ends the answers. That has an expected failure.

**Tests.** `tests/views/test_announcements.py`, and `tests/faults/test_lost_quorum.py`, which now stops the members three times during publications and DDL, and allows no refusal.
