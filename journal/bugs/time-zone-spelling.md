# A session's fixed offset was reported in lower case

**Found by** the independent test of clients.

**Symptom.** In a JVM with the zone `GMT+02:00`, JDBC's results for `TIMESTAMPTZ` columns differed from those of PostgreSQL once
a statement was repeated.

**Cause.** The gateway reported `TimeZone` as `gmt-02:00`, which the driver does not recognize.

**Fix.** It reports a POSIX offset in upper case, as PostgreSQL does.

**Test.** `test_time_zone_is_reported_as_postgres_spells_it` in `tests/postgres/test_catalog_queries.py`.
