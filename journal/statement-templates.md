# Caching statements without their filter

[sql-layer-cost.md](sql-layer-cost.md) replaced the filter's parser with templates of conjuncts, and binds literals directly.

**Problem.** Parsing and planning took 0.55 to 0.6 ms a query in a loop, and 1.1 ms with the processor's caches flushed
between queries, as they are in a gateway.

**The wrong guess** was a cache keyed by the SQL with its literals removed. Distinct keys in the standard mix:

| Queries | Literals removed | `WHERE` clause removed |
|---|---|---|
| 1,000 | 927 | 438 |
| 10,000 | 7,896 | 1,650 |
| 60,000 | 38,158 | 3,287 |

The filters multiply the shapes, so that cache would mostly miss. The template is therefore the statement without its
filter, and a regular expression parses the commonest filters directly into the syntax tree. Binding and compiling the
filter stay on the general path, so types, time zones and rounding have one implementation.

**Why it is correct.** The filter's text is replaced by a marker, and the general parser must find that marker as the whole
`WHERE` clause of the outermost query. A match inside a string, comment or subquery thus falls back. Column names that
sqlglot treats as keywords fall back too. The tests compare trees, plans and errors with the uncached path on 1,920
generated statements and on every keyword. A plan is cached only if it is small and does not read the clock.

Thread CPU in µs, both paths alternating in batches of 50, on a host at a load of 30; a second run agreed within 25%:

| | Parse | With templates | Plan | With templates |
|---|---|---|---|---|
| The first 1,000 queries | 288 | 140 | 245 | 204 |
| Queries 10,000 to 15,000 | 335 | 56 | 273 | 149 |
| Caches flushed | 677 | 160 | 478 | 349 |

**The cost elsewhere.** 2,000 cached plans are 56,000 objects, and a full garbage collection then took 44 ms. The periodic
collection, which exists to free models held by cycles, now runs only after resident memory has grown by 128 MiB.

A parser of our own for all statements would also speed up misses. It was not tried.
