# Rows were deleted after session commands at which PostgreSQL stops

**Found by** the [independent tests of the storage fixes](../independent-tests-of-storage.md).

**How it showed.** `TRUNCATE t` emptied `public.t` after `SET search_path = staging`. `DISCARD ALL` in a block ended
`default_transaction_read_only`. A deletion also ran in a message with `SAVEPOINT` outside a block, a late `SET TRANSACTION ISOLATION LEVEL`,
or a malformed command such as `BEGIN, READ WRITE`.

**Cause.** Session commands were read by permissive patterns and accepted in any state. `search_path` had no effect.

**Fix.** In a message with a change, they pass PostgreSQL's parser too. The three commands get PostgreSQL's errors in those states. A statement
that discards a table's data needs `public` in `search_path`.

**Cost.** That refusal also applies to a qualified name, as the parsed statement does not keep the schema.

**Test.** `test_session_command_prevents_the_change_as_in_postgres` and the two tests after it, in `tests/postgres/test_transactions.py`. On a
cluster, all session sequences of the comparison then deleted nothing that PostgreSQL keeps.

**Open.** `DELETE` still runs with some spellings that PostgreSQL 15 rejects: `0x10`, `1_0`, `::string`, `||` of two integers,
`INTERVAL '1 day 1 day'`, `public.alias.column`, and a no-break space as white space. No fix was attempted, and
`test_deletion_with_a_name_that_postgres_cannot_resolve_is_refused` is expected to fail.
