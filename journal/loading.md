# Decoding and loading files

## Reruns without duplicates

A load can be killed, and a file can have a bad row near its end. Both are followed by a rerun. The options were
compared by reasoning; the last was built for 0.2.0.

| Idempotency key | Failure |
|---|---|
| Path and batch number | Tomorrow's `export.csv` conflicts with today's. |
| Each batch's contents | Fixing a row moves later batch boundaries, and two equal batches collapse into one. |
| A local progress file | It outlives `DROP TABLE`, and the batches in flight still need keys. |
| Path, file digest and batch number, after validating the whole file | Reads the file twice, and a rerun resends every batch. |

With whole-file validation a bad row stores nothing, so the fixed file needs no relation to the old one. The first
pass also determines the notation: a file sorted by time has twelve days of ambiguous dates before its first `13/`.

That key stored a moved file twice, and any file after 25 hours. The path is now out of the key, and the values of
partition directories are in it, since `region=east/part-0` and `region=west/part-0` can have equal bytes. Two equal
files are now one, and the command says so. For the time limit, by reasoning:

| Record of a loaded file | Assessment |
|---|---|
| A ledger in the coordinator | Skips a file without decoding it, but is not committed with the rows, and is lost with the coordinator. An interrupted file still needs batch records. |
| **Batch records that never expire** | Chosen. 56 bytes per 16 MiB and replica. A rerun still decodes and sends the file. |

A part counts as already loaded if its watermark was published before the command started. A duplicate flag in the
response would also be set by the client's own retries. Unfinished batch records still expire, so a request that a dying
gateway stored in part is stored again by a rerun more than a day later.

## Cutting an insert

Parts were cut by Arrow's byte count, under the keys K-0, K-1 and so on, while a small table went under K. The same rows
as int32 instead of int64 were stored twice. Keys by row offset do not help: a part at a new offset is stored while its
neighbor conflicts. Cuts now depend on the values alone, with NULL as zero bytes for the sake of ADD COLUMN. Part 0 has
the key K and goes first, so the remaining differences end in a conflict.

One limit of 200,000 rows would suit the widest table, but took a load of 10M one-column rows from 1.6-2.0 s to
2.9-3.1 s. With 1,000,000 rows for narrow tables it takes 1.8-2.0 s against 1.4-1.5 s.

## Ambiguity

A value is read only if the file rules out the other reading. The exceptions are `1.234` in a DOUBLE column of a file
that is not semicolon-separated, and day-first dotted dates; refusing those would refuse ordinary files. The first
version did not record such an assumption, so a later block could switch to decimal commas and leave the blocks of one
request read under two notations. The assumption now binds the rest of the input.

Later faults all came from guesses that dropped something:

- The header search split the sample at line breaks, so a header with a quoted line break looked like a title. It now
  parses records. A title needs evidence: a blank line below it, a known table, or a column of numbers under a name.
- Tab-separated files often have no quoting, so `"best pizza` and a later `tv 55"` merged three rows. Such a file is
  refused if it is also a table without quoting. That test is wrong for commas: `1,"12 Main St⏎Springfield, IL"` passes
  it, and is ordinary CSV.
- Arrow reads `"best" pizza` as `best pizza`. A scan of quote parity now finds it. With `flatnonzero` on the quotes, CSV
  with four quoted columns decoded at 0.91 of its former rate; with bit masks at 0.93.
- Concatenated Parquet files read as the first alone, since the last footer's offsets point into it. The gap before the
  footer is searched for two adjacent magic numbers.
- Refusing every number of over 15 digits would refuse most files of pandas and NumPy. A number is exact if it is its
  double's shortest text, or that double printed to the same number of digits.

Of 186 resaved variants of four samples, none lost a row or changed a value. One made `0.25-` a code; it is now refused.
Files with `1200.0` for 1200, or with serial dates, get DOUBLE columns.

## What testing found

- Seeded byte mutation of Parquet bodies aborted the process: `RowGroupMetaData.column()` lets a C++ exception escape
  on a damaged level histogram. It was called to sum decompressed sizes. The limit then used row group totals, which are
  only a claim: Arrow allocates whatever a page header declares. `parquet_pages.py` now walks the page headers first.
  Thrift's generated readers ignore a list's item type, so two parsers can disagree on a footer. The first version
  therefore read the footer as Arrow serializes it again, and longer mutation runs showed that call crashing the process on
  damaged footers. It now reads the original bytes and checks the item types. The check costs about 0.7 ms per row group of ten columns, which took
  100-row bodies from 1.0 to 1.7 ms.
- Reading text as dictionaries refused valid files with DELTA_BYTE_ARRAY text. Such columns are now read plain. A value
  can repeat a whole page as its prefix, so a request is read in batches of 128 MiB divided by the largest page.
- Eight gzip bodies of 1 MB expanded to 512 MiB each on four threads at once, since only the compressed size was
  reserved. A body that exceeds its expansion budget now starts again on a single thread.
- `--create` typed versions such as 1.2.10 as timestamps and IP addresses as numbers, and then refused them. A dotted
  value that is neither a date nor a grouped number now counts ten times as evidence for TEXT. A column in which nearly
  every version is also a valid date still gets the message about two-digit years.
- Running 242 resaved variants of the sample files, one process each, gave two aborts at interpreter exit. The suspect
  was Arrow's streaming CSV reader releasing the Python `invalid_row_handler` on its own thread. Without the handler,
  and with Python's `csv` module as the fallback, 242 runs had none.
- The same runs showed `--create` typing `1,200` as DOUBLE. It now determines the decimal mark first. The variants that
  still differ are text stored as typed, refusals that name the cause, and `--create` on serial dates (DOUBLE) and
  numbers with units (TEXT).
- Arrow casts the text `0xFFFFFFFFFFFFFFFF` to an integer without an error, and its CSV parser accepts an unclosed
  quote. Both are now refused.
- pyarrow does not expose the decompressed size of an IPC message, so 25 lines read it from the flatbuffer.

## Speed

The figures are in docs/loading.md. The machine was shared, and the slowest of seven runs was up to three times the
median. Arrow input costs 40 to 90 ns a row, so 2M rows/s take under a fifth of a core. Number columns are not
copied. The largest part is re-encoding dictionaries, which makes equal rows equal in every format.

Scoring 50 lines under four delimiters was the largest cost of a 100-row CSV batch. Accepting an exact header at once
took such batches from 0.01 to 0.03 million rows/s. Inference ran six regular expressions over every value; sampling
for all but two of them took `load --create` of a 1M-row CSV file from 14.0 s to 8.3 s (one run each).

## Types without a column type

In 0.2.0, `--create` mapped BOOLEAN, DATE and NUMERIC to other types. Loading such files into an installed build
showed three faults of that mapping. Every Parquet decimal became a double, which rounded 2^60 + 1 without a message;
scale 0 is now BIGINT, which refuses what does not fit. A numeric Parquet column of NULLs became TEXT, because only
values were counted. A date is a TIMESTAMP, so `GROUP BY order_date` asks the models for one bucket per microsecond; the
refusal now names `::date`. Booleans as BIGINT 0 and 1 were not tried: a CSV file's `TRUE` would then need a conversion
that no other integer column has.

They are column types now. Nested values become JSON on the client only: a list of 2^31 NULLs takes no bytes in Arrow,
so a gateway cannot bound the work by the size of a body.

Timed alternately with 0.2.0 in one process, on a loaded machine, the converters first ran at 0.85 to 0.96 of its rate
for 100-row batches. Testing the type id once, instead of each layout for each chunk, gave 0.94 to 1.01. Batches of
65,536 rows are at 1.00 to 1.14, except for quoted CSV. `load --create`, three runs each: 3M freight rows of Parquet in
3.5-4.2 s against 3.9-4.5 s, and 1M rows of CSV in 4.2-4.3 s against 4.2 s.

## Local loads on separate servers

Single runs of 45af7e1 with two shards per node, in the setup of docs/benchmarks.md:

| A load waits at | Servers | Rows/s per core | Network, of raw | Failed queries |
|---|---|---|---|---|
| 10 s of visibility lag | 40 | 94,000, with a third of the rows trained | 50% | 990 of 1,000 |
| 3 s, or deltas older than 20 s | 40 | 38,000 | | 89 of 3,200 |
| The same | 10 | 60,000 | 58% | 0 of 2,200 |

A delta that takes over 5 to 7.5 s is published without its file, and the table's model queries fail until it is built. The
first run had 7 late deltas and the second 5. The probable cause is that one node merges a 2% sample of each tick, so a slow
tick makes the next one larger. The lag also counted as zero with a single unpublished tick, or after 10 s of waiting.

The limit of 20 s was a wrong guess. First-level jobs took up to 55 s, so the load alternated with training, and the 10
servers' cores were half idle (120,000 rows per CPU second).

### Where a row's CPU goes

Nanoseconds per `freight` row until it is visible, on 40 two-core virtual machines (050c4c1, seed 21), and on four servers
that each had two pinned cores of one host. The roofline adds up the same steps, each run alone in a loop.

| Step | Separate machines | One host | Roofline |
|---|---|---|---|
| Loader: reading twice, validating, TLS | 560 | 500 | 240, without TLS |
| Gateway: TLS, validating, hashing, encoding | 530 | 250 | 90, without TLS |
| Nodes: three logs, three checkpoints and the delta | 1,820 | 740 | 410, without logs and messages |
| Kernel threads and tunnels | 690 | | |
| A first-level window | 2,200 to 4,400 | | 1,850 to 2,400 |

So writing allows 280,000 rows/s per core, and writing with one pass of training 125,000 to 170,000. The guess that the write
path was the limit was wrong. One first-level job, in CPU seconds on one host:

| Hosts, rows each | Plan | Each host's report | Decoding it | Assembly |
|---|---|---|---|---|
| 10, 5M | 9.9 | 6.3 | 1.1 | 3.7 |
| 40, 1.5M | 5.9 | 2.4 | 0.5 | 2.9 |
| 40, 4M | 12.8 | 5.9 | 1.3 | 8.3 |

| Change | Before | After |
|---|---|---|
| Dictionary indices renumbered without hashing, and no NULL mask for a column without NULLs: loader and gateway | 365 ns a row | 310 |
| A request body copied once | 32 | 22 |
| Compact deltas also above 500,000 rows per host: merging 80 shards | 0.60 s | 0.21 s |
| 60,000 instead of 250,000 base points: the same merge; the file. The limit is 125,000. | 0.21 s; 29 MB | 0.16 s; 9 MB |
| A segment's columns joined once, not appended to a bytearray (dropped) | 110 ns | 120 |
| A trim threshold of 256 MiB and a top pad of 64 MiB (dropped): the nodes' system time; peak memory | 242 ns; 1.3 GB | 194; 1.6 GB |
| Also huge pages for the heap (dropped) | 242 ns | 409 |

With compact deltas and the limit on points, no delta was late in the five runs below.

### Pacing

Single runs. Each server loads 40M rows, or 30M in the first run, beside 100 queries/s on 8 gateway cores.

| A load waits at | Commit | Servers | Rows/s per core: visible; into windows | Queries |
|---|---|---|---|---|
| Deltas older than 75 s | 56c2d7f, 100,000 points | 10 | About 135,000, with starts 15 s apart; 57,000 | p99 172 ms |
| Older than 120 s | 050c4c1 | 10 | 131,000; 59,000 | p99 190 ms |
| The same | 050c4c1 | 40 | Stopped at 95% after 140 s, and had not resumed at 347 s; 51,000 | None failed; p99 538 ms, and 1 s with 6 windows and 22 deltas |
| **512 MiB of deltas, once one is 60 s old** | e89dcf1 | 10 | 118,000; 43,000 | p99 208 ms |
| The same | e89dcf1 | 40 | 77,000; 51,000 | 243 of 25,831 failed; p99 1,066 ms |

A limit on age cannot regulate: deltas keep ageing while the load waits, so it waits for nearly the whole backlog. A limit on
bytes lets the load resume after each job. Between the two commits, parallel first-level jobs also became fewer and larger.

The second run's history failed the checker's progress rules: the recorder was stopped 40 s after the load, before its final
`OPTIMIZE TABLE` had ended. Jobs of 27,000 rows had waited up to 68 s for slots that the load's reports held. Jobs of up to 1M
rows now have their own slots, the recorder got 90 s, and the last two histories passed.

What remained after those runs:

- **Training is limited by latency.** A job of 300M rows takes 180 to 200 s, of which one node plans for 21 to 39 s and
  assembles for 27 s, and each of the other phases waits for the slowest host. The 40 servers were 39% idle over the load.
- **A delta costs each query about 1.2 ms,** and under `arrival` no window is pruned. On 40 servers, p99 passed 300 ms at 540 MB of
  deltas. A lower limit would trade the load's rate for it; that was not measured.
- Saturated servers answer probes late, so 4 to 31 links a run were taken for cut, and up to two tasks were retried.
- The second shards appear during the first 30 s, and 14 to 36 replicas then move.

### Where training's time went

Training put 45,000 rows/s per core into windows, or 22 µs a row, although a report took 2.2 to 4.4 µs of CPU. The factors are
estimates from the jobs' phase times:

| Cause | Factor |
|---|---|
| First-level reports have one slot on a two-core host | 2 |
| That thread competes with the event loop, logs and checkpoints, and each phase waits for the slowest host | 2 to 3 |
| The slot is idle while one node plans, decodes and assembles a window of 228 MB | The rest |

| Change | Evidence |
|---|---|
| [Faster reports and tree growth](report-kernels.md) | 1.3 to 1.7 times; 2.8 times |
| First-level windows of at most 50 MB from four hosts on, not only over 40 | With the row above, on 300M rows: the plan from 21-39 s to 5-7 s, and assembly from 27 s to 2-4 s. Its cost in accuracy until the merge is not measured. |
| A node starts tasks in their order of arrival | Not measured alone |
| Summaries have their own slot | On pinned cores they had waited 17 and 19 s behind reports. On real servers they now take 2 to 15 s. |
| A merger with one slot partitions large reports from eight hosts on | Decoding ten reports is about 10 s of its CPU. Not measured alone. |
| The deltas of a bulk load share 1.2M points, with at least 30,000 each | Below |
| A load waits at 64 MiB of deltas while a gateway is busy | Below |

Estimation on 400 standard queries of seed 23, in CPU ms on one host:

| Deltas, points each | 1, 35,000 | 35, 35,000 | 10, 125,000 | 35, 125,000 |
|---|---|---|---|---|
| Mean / p99 | 5.2 / 18 | 7.1 / 23 | 8.1 / 23 | 13.2 / 61 |

So the cost follows the points and hardly the number of deltas. Fewer points keep the load's rate, which a lower limit on bytes
would not. No fixed limit suits every query rate, so gateways also report through the controller whether they are busy. A threshold of
half a core was raised to 75% by calculation: the earlier run kept its p99 up to about that. A threshold on latency was rejected,
since a table of slow queries would always hold back the load.

Three alternating runs of 2fecc7d and 85c51cd, on ten servers with two pinned cores each of an idle host, 24M rows each, seed 5:

| | Before | After |
|---|---|---|
| Rows/s per core | 171,000, 238,000, 248,000 | 241,000, 242,000, 222,000 |
| p99 on four gateway cores, ms | 120, 500, 99 | 138, 326, 92 |

**They show no gain.** A load of 50 s never reaches the limit on deltas, and the report phase took 25 s on both sides: the guess that
faster kernels would shorten it was wrong. The summaries' slot and the partitions followed from these runs.

On the shared host, one rehearsal was abandoned because other processes starved the loaders. In another, a single gateway process
refused 28 of 620 queries; the fault test's load alone took 0.7 of its core. The first attempt on real servers loaded nothing, because the
driver lacked a library.

### The second pair of runs

docs/benchmarks.md has the results of 4b407fb. They are not paired with the earlier ones, and these machines were probably faster: the
gateway's insert path took 380 ns a row against 530. Node CPU until each host's load ended, in ns per row, with the fault test's share:

| Threads | 10 servers | 40 servers |
|---|---|---|
| Event loop | 1,030 | 780 |
| Logs, checkpoints, deltas and foreground scans | 1,270 | 940 |
| Training | 930 | 840 |
| Background scans | 160 | 75 |
| The whole machine, with the loader and gateway | 4,650 | 3,750 |

On 40 servers, jobs of 260M to 320M rows took 41 to 95 s, where they had taken 180 to 200. Models peaked at 371 MiB with 31 deltas. The
gateways used at most 3.4 of 8 cores, so the limit for busy gateways probably never applied.

What remains:

- **Reports get under half a core per host during the load,** and take 50 to 75% of a late job. A second slot or a higher priority would
  move time from the load to training; neither was tried.
- No job extended a window. Each server advances through its own time range, so new rows fall into the previous window's gaps.
- The first rows were visible after about 15 s, since each loader first validates all its files.
- Saturated servers still had 14 and 16 links taken for cut, which failed 2 and 13 training tasks. All were retried.

## Details of version 0.5.0

These supplement [the manual](../docs/loading.md).

- In a table that version 0.4.0 or earlier created, `load` searches for the rows of each new file that has partition values, and refuses
  the file if it finds one. It compares the first 16 MiB of values, which 0.3.0 stored before any others, and every 1,000th later row. If the
  table was restored, or may have rows of 0.2.0, and no `TRUNCATE` has followed, it compares all rows of every new file.
  A file with a new partition or new times takes at most one short scan for each 16 MiB. If over 500,000 stored rows lie within its ranges,
  each 20,000 compared rows take a scan. The scans need `SELECT`; `--accept-duplicates` omits them.

The command runs at the lowest CPU priority, and its batches wait at lower limits than other inserts:

| Limit | Local load | Other inserts |
|---|---|---|
| Bytes that the gateway is writing | 128 MiB | 512 MiB |
| Age of its oldest row that is not yet visible | 4 s | 25 s |
| The table's deltas, once the oldest is 60 s old | 512 MiB | None |
| While a gateway is busy: the table's deltas, once the oldest is 30 s old | 64 MiB | None |

A gateway process is busy if its queries overlap and it uses over 75% of a core or refuses queries. Deltas add to every query's
cost, so the load then waits for training. It fails if one batch has waited for 15 minutes; a rerun resumes it.

Above about 3M rows/s, deltas sample fewer rows as the backlog ages, down to 30,000 each. Intervals over the newest rows are
wider until those are trained.

One process reads one file at a time, so give several processes a part of the files each on a server with many cores.
[Benchmarks](benchmarks-of-the-mixtures.md#local-loading) has the rates on 10 and 40 servers.

| `group_columns` | The two columns with the most distinct values, if those repeat: under 100,000, and at least 16 for the first and 5 for the second. Candidates are text columns and integers named like `store_id`, `l_suppkey` or `zip_code`. Up to two more follow: such integers with over 16 values and 50 rows a value, a first or second text column with over 16 values, and one text column named like `event_type` with 3 to 16 values. A column that is nearly constant, or that another one determines, is skipped. [`ALTER TABLE`](../docs/changing-tables.md) changes the choice. |

### Paths

| Path | Files |
|---|---|
| A directory or a glob | Every file below it, except empty ones and names that start with `.` or `_`, such as `_SUCCESS`. A file with several paths is read once, unless a link to the file itself gives it other partition values. If a link to its directory does, load the paths in separate commands. A link without a target is refused. So is any part of a Delta Lake or Hudi table, because its files include deleted rows; only a command that names one file alone reads it. |
| Several paths, as from a shell's glob | Each of them, except empty files |
| Through a `_temporary` directory | None, because those are uncommitted files of Spark or Hadoop. Move a file to load it. |
| `-` | Standard input, which is first copied to a temporary file |
| `s3://BUCKET/PATH` | An object, a prefix or a glob, which is first copied to `TMPDIR`. An object that is replaced during its copy is refused. Set `AWS_REGION`, and `AWS_ENDPOINT_URL` for a server other than Amazon's. Credentials come from the AWS SDK's usual sources, such as `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`. |
| Below `NAME=VALUE` directories | Each such directory in the absolute path is a column, as in Hive; a path has at most 10. A path through a link has the values of its target, unless it has one that the target lacks. A point in their numbers is a decimal point. A file that has the column itself must agree. Values such as `1.10` are `TEXT`. `--no-partitions` ignores them. |

A path that exists, on disk or in S3, is not read as a glob.

`--exclude-column NAME` leaves out a column of the files or directories, and can be repeated. If no column has exactly that
name, it means the one that differs only in case and inner punctuation: `weight_kg` for `Weight (kg)`, but never `_id` for
`id`. A column that the table has must be spelled as in the input or as in the table.

### Reruns

Options that read the file
  differently are refused, as is another choice of partition columns. No new file is stored then. A file is also refused
  below directories that spell its stored partition values differently, such as `month=1` for `month=01`.

- In a table that version 0.4.0 or earlier created, `load` scans for the rows of each new file that has partition values, and refuses
  the file if it finds one. If the table was restored, or may have rows of 0.2.0, and no `TRUNCATE` has followed, it does so for every
  new file. The scans need `SELECT`; `--accept-duplicates` omits them.
- After [`recover-shard`](../docs/durability.md#operator-override), a rerun stores the lost rows. Its count includes all rows of each part that it has repaired.
- A file that was begun is completed after `DROP COLUMN` or `RENAME COLUMN`. It must have each column's current name, or each
  column's first name.

### Loading in place

Anything else is refused. The rows go to the shards whose primary is on that server, or else to those with
a replica there, so only their compressed log entries cross the network.

The command runs at the lowest CPU priority, and yields to other inserts, to training and to queries. It fails if one batch has waited
for 15 minutes, and a rerun resumes it. Above about 3M rows/s, intervals over the newest rows are wider until those are trained.
One process reads one file at a time, so give several processes a part of the files each on a server with many cores.
Benchmarks has the rates [in place](benchmarks-of-the-mixtures.md#local-loading) and [by format](benchmarks-of-the-mixtures.md#loading-files).

### Inferring a table

Symbols are spelled where they tell names apart: `#` is `number`, and `Margin %` beside `Margin` is `margin_percent`.

| Part | Rule |
|---|---|
| Decimals of over 18 digits | `BIGINT` or `NUMERIC(18, s)` if that keeps every digit in the files, with up to 6 decimal places or as many as are used. Otherwise `TEXT`. |

One value such as `00501`, `+4915112345678`, `C536379`, `1.2.3` or `40-47-84` makes the column `TEXT`. So does `12E3` among integers, or an integer beyond `BIGINT`.

A column that is nearly constant, or that another one determines, is skipped.

### Accepted forms

| Subject | Forms |
|---|---|
| Row labels | An unnamed first column of integers, and an integer `__index_level_0__` of pandas, are skipped. `--create` keeps the former as `column_1` unless it counts the rows. A named pandas index in Parquet is a column, also if it is a range. |

A `TEXT` column also takes these types:

| Type | Text |
|---|---|
| Boolean, integer, decimal, UUID | `true`, `18446744073709551615`, `1.50`, `61c7eaa9-b543-436d-b937-15e46f3ca5e9` |
| Time, duration | `06:30:00.25`, `-48:00:00` |
| Binary | The text itself if it is UTF-8; otherwise, and for a fixed length, `\xff00` |
| List, struct, map, JSON array or object | Compact JSON. `load` and the Python client convert these; a gateway refuses them in an Arrow or Parquet body. |

### Ambiguous files

Strings in JSON, Parquet and Arrow follow the same rules as CSV fields.
`load` refuses `--empty-rows skip` and a `--header-line` above 1 if no file is CSV.

A number in a timestamp or date column. With the option, a date column of only values like `20270113` still holds those dates, and any other value like `20270113`, `202701` or `20270113103000` is refused. A timestamp column takes it for a Unix time if most of its numbers of that length spell no date; so does a date column, except for 8 digits.

A CSV row that repeats the header, in any case and spelling. With the names in another order, it can only be kept.

A value that starts with `"`, between tabs or `\|`, where neither the header nor a row shows that values are quoted. A `.tsv`, `.tab` or `.txt` file of one column counts as tab-separated.

### Refusals

Row 1 is the first row below the header. These refuse the whole input: NaN and infinities; NULL in the time column; an
overflow, or a number such as `1e-400` that a float would round to 0; a pandas period; times mixed with other Python objects;
a fraction in an integer column, or a typed integer that a double cannot hold; a timestamp outside the years 1
to 9999, or with a zone abbreviation other than UTC or GMT and no offset, or at a local time that its named zone skips or repeats; invalid UTF-8 or NUL in text; an unknown or repeated column;
a row with too many or too few fields; an unclosed quote, or text after a closing one; a Parquet page with a wrong
checksum; concatenated Parquet files.

| Limit | Value |
|---|---|
| One request, as sent, decompressed or decoded. An Arrow dictionary counts whole for each delta, and by 1/16 for each record batch. | 512 MiB |
| Parquet pages in one request, by the sizes in their headers, before any is decompressed | 512 MiB |
| Arrow or Parquet schemas and metadata in one request: 512 bytes an entry, and eight times its names and values | 512 MiB |
| Scale of an Arrow or Parquet decimal | -18 to 38, or to 76 with 256 bits |

### HTTP interface

| Endpoint | Role | Purpose |
|---|---|---|
| `POST /v1/tables/{table}/streams/{name}` | the same | Reads or advances a [consumer's position](../docs/streaming.md#exactly-once). |
| `POST /v1/tables/{table}/keys` | the same | Takes a JSON array of up to 16 idempotency keys, and returns those that are in use. |
| `GET /v1/tables/{table}/keys` | the same | `has_unrecorded_files`: whether the table may hold [files that 0.2.0 loaded](../docs/loading.md#reruns). |
| `GET /v1/local-load` | reader | Succeeds if the gateway takes a [local load](../docs/loading.md#loading-in-place) from this client. |

With `?include_dropped=true`, which needs `INSERT`, one table's includes its dropped columns.

### Inserting

To complete an insert during or after `ALTER TABLE`, `?column_count=N` limits a batch to the table's first N columns, dropped ones included.
With `&stored_names=true` as well, its columns have the `name` that `?include_dropped=true` lists, which a rename does not change.
