# One statement froze or killed a gateway

**Found by** the independent test of access (known bug 5.1).

**Symptom.** A user without a grant froze a gateway with `date(date(...))` 30 deep or with 40 chained CTEs under `ROLLUP`, and
killed it with `1::array<array<...`.

**Causes.** The PostgreSQL protocol decided where a query goes by calling sqlglot without the limits of the main parser. A
CTE is shared in the syntax tree, so hashing it visits 2^40 nodes, and the limit on subqueries came only in the planner.

**Failed attempt.** Sending both paths through the existing limits passed the three scripts. But repeating each of sqlglot's
keywords and functions, and then 180,000 random patterns of up to four tokens, showed that those limits had gaps over HTTP too:
`struct(`, `object(`, `union(` and `to_array(` nested 45 deep and `interval NOT 'a' x (` backtrack or copy without counting
nodes, and 9,900 `FROM`s overflow the stack. A column named `end` also hid nesting from the depth limit.

**Fix.** `parse_tokens` is the only call of sqlglot's parser on users' SQL. It bounds how often tokens inside nested type names
and built-in functions can be read, and the number of joins. A statement with over 1,000 operators or 8 levels of nesting must
first pass PostgreSQL's own parser, which is linear. The converter counts subqueries and named windows as they are inlined.

**Cost.** Unused CTEs count toward the 32 subqueries.

**Test.** `tests/limits/test_parser_limits.py`. One oversized statement in `tests/sql/test_statements.py` was not valid
PostgreSQL, and gained a pair of parentheses.
