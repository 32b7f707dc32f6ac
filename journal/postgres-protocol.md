# The PostgreSQL protocol

## Catalog queries

Clients send general SQL against the catalog, and it changes between releases. DuckDB evaluates it, after sqlglot
translates it.

| Option | Result |
|---|---|
| DuckDB's own `pg_catalog` | Has 22 relations, without some that psql's `\d` reads, and describes DuckDB's objects. Falling through to it gives wrong, empty results, so a relation that `catalog.sql` lacks is an error. |
| DuckDB inside the gateway | Not built. Its memory limit and interrupts are not meant to bound one scalar call, and any reader can send `repeat('x', 3000000000)`. |
| DuckDB in a child process, under `RLIMIT_DATA` and `SIGALRM` | Chosen. The first query takes 1.1 s and the next 8 ms; the process holds 160 MB. |

The catalog's state is in DuckDB variables and not in tables, so functions such as `format_type` are macros without
subqueries, which cannot capture the caller's columns.

Wrong guesses:

- `threads = 1` does not mean one thread. DuckDB 2.0 also started 128 `async_threads`, whose stacks alone exceeded the
  1 GiB limit.
- A macro with a lambda found no match when called inside `generate_series(...)`. Such arguments are now wrapped in
  subqueries.
- scramp refuses the empty SCRAM user name that libpq sends, so the name is replaced for parsing and restored for the
  proof.

One child serves a gateway, one query at a time. A query that runs to its 5 s limit delays other users' catalog queries,
but no query of a user table.

## Rows

DataRow messages are assembled by Arrow's `binary_join_element_wise` from the value columns and their length prefixes.
That needs no compiled kernel of our own. Results under 48 rows use Python, and a test holds the two paths equal byte
for byte; the threshold is an estimate. For 10,000 groups the gateway spends 29 ms with text results and 22 ms with
binary ones, against 23 ms for JSON. That is within the goal of 1.5x, so a numba kernel was not tried. docs/clients.md
has the table.

## Parameters

Parameters become SQL literals, so the planner has one input and can fold them. A value is either checked against a
number pattern or quoted. The fuzz test asserts that no generated literal ends early or hides the text after it.

## Sessions

- Describing a portal executes its query, which saves planning it twice. DDL waits for Execute.
- `SET draftmark.answer_columns` changes a prepared statement's columns while a driver may hold the old description.
  Execution then fails with PostgreSQL's "cached plan must not change result type" instead of sending rows that would
  be misread.
- An empty result has no row to carry `status`, so an empty partial answer would look complete. It gets a notice.
