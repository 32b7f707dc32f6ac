# Catalog queries ignored grants and the list of table functions

**Found by.** The independent review of the gateway's fixes.

**Symptom.** `has_table_privilege` was true for a user without the grant. `LATERAL query('...')` ran DuckDB's own SQL.
The independent test of access had seen each once.

**Cause.** The macros read only the privilege's name. The list was checked on table nodes, and `LATERAL` is another
node.

**Fix.** Each relation carries whether the session's user may read it. `LATERAL` has the same list.

**Cost.** Asking about a user other than the session's or `draftmark` is an error.

**Test.** The last tests of `tests/postgres/test_catalog_queries.py`.
