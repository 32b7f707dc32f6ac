# Over PostgreSQL, queries without a table ran in another engine

**Found by** the independent tests of SQL and of the clients.

**Symptom.** Over `VALUES` or an integer series, a quotient of `SUM(bigint)` was 2 for 2.5, `"a"` read the column `"A"`, and `AVG`, decimals and over 100,000 rows were refused. HTTP was right.

**Cause.** Every query without a table went to the catalog's DuckDB, unless it was a list of constants.

**Fix.** The gateway answers each such query that it can plan, still without answer columns. The catalog engine gets only those with a function, type or syntax that the planner lacks, as drivers' introspection has.

**Cost.** They are planned twice, and count in quotas and the query log.

**Tests.** `test_query_without_a_table_has_the_values_of_postgres_and_no_answer_columns` in `tests/postgres/test_valid_statements.py`.
