# A request's cost outside the models

Continued in [request-path.md](request-path.md), which replaces the conversion of columns and the HTTP server.

**Problem.** A gateway spent 3 to 5 ms per query outside `estimate_groups`. The aim was 1 ms. **It is missed:** the
standard mix now takes 1.9 to 3.6 ms, and a query with one group 0.9 to 1.7 ms, as before.

## Profile and roofline

- A query with one group makes 1,350 Python calls. `perf` puts 62% of the process in the interpreter and 7% in the
  kernel. Finishing, the HTTP server, planning, the coordinator read and Arrow each take 8 to 20% of the rest. Four socket
  calls bound it at about 0.15 ms, but no single change gets near that: `SELECT` of a constant costs about the same.
- The mixes' excess over that is mostly their large results. PostgreSQL rows were 18% of all samples, JSON 7%, and the
  relative errors of the rows 3.6%.
- A result by lane is about 1 MB of columns and 2 MB of text: 0.2 ms at 17 GB/s. Formatting is bound by arithmetic instead,
  at 37 ns per float in a table of one column.
- A list of 5,000 values cost 10 µs a value, most of it in sqlglot.

## Changes

| Change | Its own gain, in ms |
|---|---|
| One kernel writes DataRow messages, instead of Arrow's casts and joins | `all_lanes`, PostgreSQL: 25 to 9.5 |
| JSON copies texts and booleans in the kernel, and takes one thread handoff | `all_lanes`, JSON: 13.5 to 9.1; not timed apart |
| A result with a possibly empty group skips its row errors; a small Arrow stream is written at once | `all_lanes`, Arrow: 4.0 to 3.7, near the noise |
| The length limit of templates excludes the filter; `= ANY(ARRAY[...])` is a simple filter; lists of texts or integers skip their casts | `in_5000_texts`: 56 to 13; `in_5000_numbers`: 68 to 15 |

PostgreSQL prints the shortest digits that parse back, and the JSON kernel had only tried 15 and 17. The 16-digit candidate
is now accepted if its exact distance from the float is under half an ulp. Floats at that boundary take the slow path.
2M floats, ties and powers included, equal Python's output.

`python -m benchmarks.request_cost`: 3M `freight` rows, `model` mode, one process. CPU outside the models in ms, three
runs with both versions side by side, on a 32-core host at a load of 25 to 40. "Before" lacks only these changes.

| Workload | Clients | Interface | Before | After |
|---|---|---|---|---|
| `standard` | 1 | Arrow | 3.0, 2.7, 2.8 | 2.6, 2.6, 2.7 |
| `standard` | 1 | JSON | 3.8, 3.8, 3.7 | 3.3, 3.5, 3.4 |
| `standard` | 1 | PostgreSQL | 5.6, 5.5, 5.3 | 3.2, 3.5, 3.6 |
| `ad_hoc` | 1 | Arrow | 2.7, 2.8, 2.4 | 2.4, 2.5, 2.2 |
| `ad_hoc` | 1 | JSON | 4.3, 4.6, 3.9 | 3.8, 3.9, 3.5 |
| `ad_hoc` | 1 | PostgreSQL | 8.7, 9.4, 8.1 | 4.0, 4.5, 4.0 |
| `one_group` | 1 | Arrow | 1.6, 1.7, 1.6 | 1.5, 1.7, 1.6 |
| `one_group` | 1 | JSON | 1.5, 1.6, 1.6 | 1.4, 1.6, 1.6 |
| `one_group` | 1 | PostgreSQL | 1.4, 1.4, 1.3 | 1.6, 1.5, 1.3 |
| `all_lanes` | 1 | Arrow | 3.8, 4.1, 4.0 | 3.7, 3.8, 3.1 |
| `all_lanes` | 1 | JSON | 13.5, 13.8, 12.8 | 9.1, 9.8, 9.1 |
| `all_lanes` | 1 | PostgreSQL | 24.2, 25.2, 25.7 | 9.9, 9.5, 9.4 |
| `in_5000_texts` | 1 | Arrow | 56.2, 52.0, 61.8 | 13.1, 12.0, 12.9 |
| `in_5000_texts` | 1 | JSON | 47.9, 50.2, 63.0 | 13.8, 13.0, 13.2 |
| `in_5000_texts` | 1 | PostgreSQL | 55.1, 57.9, 65.9 | 15.9, 15.6, 17.9 |
| `in_5000_numbers` | 1 | Arrow | 68.5, 60.0, 68.8 | 14.6, 14.1, 15.2 |
| `in_5000_numbers` | 1 | JSON | 63.3, 61.5, 70.0 | 17.9, 14.0, 16.0 |
| `in_5000_numbers` | 1 | PostgreSQL | 77.2, 62.5, 66.8 | 14.1, 14.8, 16.8 |
| `standard` | 8 | Arrow | 2.2, 2.4, 2.2 | 2.3, 2.1, 1.9 |
| `standard` | 8 | JSON | 3.1, 3.0, 3.1 | 2.7, 2.4, 2.6 |
| `standard` | 8 | PostgreSQL | 5.1, 4.9, 4.9 | 2.9, 2.8, 2.9 |
| `ad_hoc` | 8 | Arrow | 2.2, 2.3, 2.3 | 2.0, 2.0, 1.9 |
| `ad_hoc` | 8 | JSON | 3.5, 3.3, 3.5 | 2.9, 3.1, 2.7 |
| `ad_hoc` | 8 | PostgreSQL | 8.4, 6.1, 7.8 | 3.7, 3.7, 3.8 |
| `one_group` | 8 | Arrow | 1.2, 1.0, 1.2 | 1.2, 1.1, 1.1 |
| `one_group` | 8 | JSON | 1.2, 0.8, 1.0 | 1.3, 1.0, 1.1 |
| `one_group` | 8 | PostgreSQL | 1.3, 0.8, 1.1 | 1.2, 0.9, 1.1 |

## Wrong guesses, and what is left

- Per-tick loading looked like a large cost. With four processes, 200 queries/s and 300,000 rows/s, building model sets
  was 1.3% of the samples outside the models, and decoding files 2.8%. It is unchanged.
- Each process still has its own connection to each node that it scans.
- Template misses are 6% of those samples in a young process.
- A statement over 100,000 characters, or with `NOT IN` or `OR`, still takes the general parser.
