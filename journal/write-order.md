# An abandoned write is not stored after a later one

**Problem.** A client gives up on a write, and sends a later one, perhaps through another gateway. The first write may
still wait for a failover, sit in a queue, or be in flight on a cut link. It then replaced the later row of its primary
key, or appeared after a later `DELETE`. With one node paused, 7 to 15 of 40 keys had the cancelled row.

## Options

| Option | Why not |
|---|---|
| Cancel the write's task | Leaves messages in flight. It also leaves an open record for each abandoned batch without a key. |
| Wait for the write before reporting the cancellation | `statement_timeout` would last for a failover, and an HTTP client that disconnects waits for nothing. |
| Store a start time with each row, and resolve keys by it | Changes segments, log entries and every lookup, needs one clock for all gateways, and does not cover `DELETE`. |
| A short lease on each piece | The later write can be stored within any lease, unless every write waits one out. |
| **The primary refuses an entry that a later write has overtaken** | Chosen. It changes no stored format, and adds no message to an ordinary write. |

Only the last was built.

## The protocol

`ingest/write_order.py` has it. Each entry with rows carries a time at which all of its clients were still waiting. An
entry for a table with a primary key also carries the age of its youngest batch, from which the primary computes an upper
bound of that batch's start. The primary keeps the latest such start, and the time of the last deletion's fence. It refuses
an entry whose clients were last seen before those, since one of them may have left and sent that later write. The gateway
checks its clients again. If all still wait, it confirms the entry, which the primary keeps for 5 s. Otherwise it gives the
pieces of abandoned batches an expired lease, and sends the entry again.

- **One clock.** Times are on the primary's monotonic clock. Each response has a reading, from which the gateway keeps a lower
  bound, less 5% for drift. A refusal replaces the bound.
- **Failover.** The state is in memory. A new primary has a new id, and reads its clock only after a commit, so it refuses
  each gateway's first entry.
- **A paused gateway** may wake with the end of a connection unread. It notes the time, lets its event loop run eight
  iterations, and only then checks its clients.
- **Plain tables** need no such wait. Only a deletion overrides their rows, so an entry uses the start of its oldest batch, and
  an abandoned batch is still completed unless it is refused. `DELETE` and `TRUNCATE` fence every shard before they choose their tick.
- **Starvation.** A gateway on a slow link could be overtaken every time. After its second refusal, the primary holds other
  entries with keys for three times that entry's delay, and at most 1 s.
- **Catalog changes** are fenced in the coordinator: a statement that is cancelled during its commit writes the version key
  again, so the delayed transaction fails its comparison. Over PostgreSQL, a disconnect now cancels an irreversible statement.

## Cost

Building and admitting an entry takes 3 µs more, or 14 µs with a primary key. A gateway process confirms its first entry after each
change of a shard's primary, and may do so after a deletion.

Three alternating runs of 6 s each, on four cores of a busy host, with three nodes and two gateways. The later code also had other
fixes, and the host slowed down during the runs, so these show only that no large cost appeared. The figures are batches a second.

| Load | Before | After |
|---|---|---|
| One client, 100 rows | 148, 122, 87 | 129, 88, 96 |
| Four clients, 20,000 rows | 177, 145, 119 | 166, 124, 124 |
| One client, 100 rows, with a `version_column` | 94, 98, 62 | 75, 65, 65 |
| 100,000 rows with a key, beside two clients of 10 rows on the other gateway | 22, 19, 17 | 19, 18, 18 |

## What the independent test of this change found

| Find | Cause | Fix |
|---|---|---|
| On a link of 100 Mbit/s, a trickle through another gateway kept every large keyed batch from being stored. | A refused entry was sent whole again, and overtaken again during that transfer. The hold of 1 s was too short. | The primary keeps the entry, and the confirmation is a small message. |
| Repeated `TRUNCATE` of another table made plain batches on such a link four times slower. | The same | The same |
| A gateway whose clock had run 2% fast stored nothing, and resent in a loop. | Its bound was ahead of the primary's clock, and only a later sample could replace it. The allowance was 0.1%. | The allowance is the manual's 5%, and a refusal replaces the bound. |
| The statements of an abandoned pipeline ran as current writes, and so did a batch that a paused gateway read together with its connection's end. | The event loop had stopped reading the socket, or not yet polled it. | A write first asks the kernel, with `POLLRDHUP`. |
| The Python client missed its own `INSERT` while the watermark stalled. | The answer now had the published watermark, and nothing carried that of the rows. | `rows_watermark` does. |
| An `INSERT` with parameters that was interrupted before `finalize-upgrade`, and repeated after it, was stored twice. | Its digest changes then. | A record under the previous digest is resumed. That costs such a statement one read of the coordinator. |
| A transaction with a statement without rows, interrupted on 0.5.0 and repeated on a later gateway, was stored twice. | Such a table now has a key too, which shifts those of the others. | A record or key in the earlier numbering is resumed. The other direction, during a rolling upgrade, is still open. |
| A transaction beside `replace_with` got a final error after it had stored rows. | Only retryable errors stated the outcome. | That error is retryable, and the others say what is stored. |

The independent test of the fixes to writes and clients found that the `POLLRDHUP` check also dropped `GET /ready` from a probe that half-closes, as `nc -N` does.
`GET` and `HEAD` write nothing, and now skip it (`test_probe_that_half_closes_is_answered`). A half-closed `POST` is still abandoned: the kernel reports a
half-close and a close alike.

A second test found two of these fixes incomplete. An entry with one abandoned piece was never confirmed, even after that piece had an
expired lease, so one client's timeout blocked a slow link for 20 s. Only the senders of live pieces are checked now. And 0.5.0 ordered a
transaction's tables by their first statement with rows, not by their first statement.

One find stays open: a Python client with a cached table id, whose first attempt is lost, cannot tell an earlier rename from one during its call, and refuses.

## Limits

- A gateway learns that a client has left from a cancellation or the end of its connection. If the network between them
  loses that too, or delays the whole request, the write counts as current. Only a `version_column` orders those.
- Release 0.5.0 ignores the new fields, so the fence is complete once every node and gateway is upgraded.
