# Malformed statements deleted rows

**Found by** the independent review of the code, and the tests of SQL and of recovery (known bug 1.5).

**Symptom.** `DELETE FROM t; WHERE id = 1` deleted every row and then reported the syntax error. `DELETE FROM t AS` and
`DELETE FROM t {# WHERE id = 1 #}` deleted every row, and `WHERE id IN (,1)` one.

**Causes.** A Query message was parsed and run one statement at a time. sqlglot accepts much that PostgreSQL does not,
skips Jinja's comments, and misses a nested comment that starts right after the outer one.

**Fix.** Every statement of a message is parsed before the first runs. Comments are removed by one scanner with PostgreSQL's
rules, for both protocols. A statement that discards data must also pass PostgreSQL's own parser, through pgparse. pglast is
the better-known binding of the same library, but its licence is the GPL.

Mutating `DELETE`s and comparing with a PostgreSQL server then found the operators `==` and `!`, which PostgreSQL parses and
rejects later. `DELETE` refuses them, and `<=>`.

**Cost.** A dependency. In these statements, a name that PostgreSQL reserves needs its quotes.

**Tests.** `tests/differential/test_mutated_deletions.py`, and `test_syntax_error_in_a_later_statement_prevents_all` in
`tests/postgres/test_transactions.py`.
