# A parameter was described with the wrong type

**Found by** the independent test of SQL (known bug 1.4).

**Symptom.** With asyncpg, `DELETE FROM shipments WHERE created >= $1 AND lane IN (SELECT lane FROM lanes ...)` removed 24
rows instead of 12. `$1` was described as a `date`, so the driver cut off the time. `kg BETWEEN 0 AND $1` turned 0.9 into 0.

**Cause.** Types came from a second, approximate type checker on sqlglot's tree. It merged all tables' columns by bare name,
and ignored operands whose type it did not know, so an integer literal decided.

**Fix.** That checker is gone. Describe plans the statement with an `UntypedParameter` in the place of each value. The binder
treats it as a string literal and records its first cast, which is PostgreSQL's rule. A short table covers the operators
where a literal is ambiguous, such as `ts - $1`. `WHERE` is bound before `HAVING`, as in PostgreSQL, since the first use
decides. A parameter that nothing casts is text, which loses nothing. Catalog queries, which the binder cannot read, take
types only from casts and `LIMIT`.

**Cost.** Describing a `DELETE` or `EXPLAIN` with parameters plans it.

**Test.** `tests/differential/test_parameter_types.py` compares the described types of 60 statements with PostgreSQL's.
