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

## Details of version 0.5.0

### Differences from PostgreSQL

- Over the PostgreSQL protocol, a query without a table may instead use what drivers need: catalog functions such as `version()`, integer arithmetic, and plain literals of types such as `UUID`, `TIME` and `INTERVAL`.

A prepared statement reports its errors at Describe or Execute. If it has not run, they prevent those statements in its pipeline or block.

- Queries of `pg_catalog` and `information_schema` are evaluated by DuckDB, in a child process of 160 MB, one at a time for each user. Like queries
  without a table, they have no answer columns. The catalog lists user tables and views only, without sizes, and a relation that it lacks, such as `pg_operator`, is an error.
- `has_table_privilege` and its column forms report `SELECT` only, and refuse a user other than the session's or `draftmark`.

| Limit | Value |
|---|---|
| Connections per gateway | 4,096; seven eighths of them per user; an admin can always have 16; 30 s to authenticate, unless a [newer connection](http.md#limits) needs the room |
| Message | 2 MiB, 1,000 statements; 128 MiB of messages over 16 KiB in flight per gateway |
| Per session | 2,000 prepared statements of 16 MiB in all; 16 portals; the last 100 savepoints |
| Prepared statements and bound parameters, per gateway | 512 MiB; seven eighths of it per user |
| Catalog or table-less query | 100,000 characters, 5 s, 1 GiB of memory, 100,000 rows, 16 MiB of results |

### Command line

The format `table` rounds numbers; `csv` and `json` do not. `csv` writes the watermark and status to standard error, puts `'`
before text that a spreadsheet would take for a formula, and quotes empty text. Control characters are escaped, except
in `csv` that goes to a file or pipe, where they are quoted.

### Console

- The browser keeps the last 50 queries until you sign out, except those with the word `password` and those that create or alter a user.
  A link to a query fills the editor and does not run it.
- Cells that miss 2% are marked with ≈. The console sets `max_error`, `max_absolute_error` and the `allow_` fields itself, whatever the user's settings are.
- Estimates are rounded for display, with their bounds rounded outward. The export has every row with its bounds, and after a check its `_exact` values and `has_rows`.
