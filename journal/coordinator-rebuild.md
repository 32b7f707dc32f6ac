# Rebuilding a lost coordinator

## Problem

0.2.0 had no recovery from the loss of the coordinator's data, although every row was on three disks. Filling in the records by
hand was dangerous: a table without a record lost its rows after 125 s, routing maps existed nowhere else, and a surviving
gateway labelled a 45 s old watermark complete once revisions had gone back.

## What to keep, and where

Only the last option was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Every node persists its mirror of the topology | About 450 KB per node and change at 1,000 nodes (computed). It lacks users, routing maps and streams, and is asynchronous: a `REVOKE` could be acknowledged and lost. |
| The catalog as entries of a shard's log | That shard needs its epoch record to start, and each kind of key needs code. |
| Writers push their writes to nodes | A writer that fails after its commit leaves a gap, and deleted keys need tombstones. |
| A majority of five fixed nodes copies everything | Three failed hosts among 500 would stop all DDL. |
| **Any node copies everything on request** | A copy is a consistent snapshot, so the highest revision wins and no key needs code. All writers prefer the same nodes, and move on to others. |

Waiting in the writer is not enough. If it fails between its commit and the copy, another gateway can route rows by a map, or
store them under a schema, that the rebuild lacks. So a gateway's reads of single keys wait too, and an insert waits for the
catalog's revision. Both are one comparison once the revision is known to be copied. Renewals of the catalog lease do not wait, or
queries would depend on the nodes' disks.

Epoch records change during failures, when a wait for other nodes is least welcome. Each node stores those of its own shards. A change of
voters waits for that write. An election does not, and the rebuild skips 1,000 epochs instead. An override that has not led to an
election is not skipped: its source recognizes it by `epoch == generation`, and would otherwise delete the only copy.

The wall clock is no safe next tick, because a controller's clock may have been ahead. Waiting nodes read the last closed tick from their logs.

Without the view, all models would be retrained. Restoring it as published would take the watermark back by up to 10 s. So it goes under a
key that only the controller reads. A view that first omits deleted or expired rows is copied before it is published.

## Surviving processes

Revisions start again, and gateways cache by revision in several places. Instead of resetting each cache, a process restarts. It must notice before
it uses a response. etcd's own cluster id follows from its command line, so it does not change. A lower revision is only a heuristic. But a new etcd is
always a new TCP connection, so the client reads the incarnation once after each new connection, and compares it in each transaction.

## Cost

`python -m benchmarks.coordinator_copies`: etcd 3.4 with three members, 3,000 topology keys and 64 routing maps of 10 KB, as for 1,000 nodes, on a loaded host.

| One node's update | CPU on the node | CPU in etcd, with its idle load during 0.3 s |
|---|---|---|
| The first | 52 ms | 110 ms |
| Incremental, three runs of 20 | 5.7, 5.3, 5.1 ms | 50, 40, 37 ms |

Four updates every 10 s are 2% of one etcd core. Continuous stream positions would cost about half a core (computed), because a node pauses 0.1 ms per key
between updates; that pause also adds up to 0.3 s to a reservation. A rebuild of 1,000 nodes was not run.

## On three machines

f9a1f72, by docs/operations.md: 4 cores, 8 nodes, 4 gateways and an etcd 3.5.16 member each, with TLS, short host names and certificates for the full ones.
One client inserted and one queried throughout. The Prometheus example, a certificate renewal, a restart of each host, `etcdctl auth enable`, a drain and a
removal worked as written. The machines had no systemd, so the unit was not run.

| Loss | Outcome |
|---|---|
| All of etcd | The command finished 10 s after the kill, and a gateway had answered the catalog checks after 13 s. The gateway with an insert in flight took 10 s longer to restart than the others. |
| Again 16 s later, with the disks of one host's 8 nodes | The command waited its 60 s and proceeded. Answers resumed 8 s after those nodes were started empty. |

All 2,640,000 rows were counted once, in `exact` and `model` mode. All 1,158 answers were complete and their watermarks monotonic; the client retried partial ones. No model file was lost.
A dropped user, a revoked grant, a dropped table and deleted rows stayed gone.

## Failed runs

- The power loss test lost every copy. The emulation logs Python's `fsync` calls only, so it truncated SQLite's files to nothing. It now skips them, so
  their durability rests on SQLite's `synchronous = FULL`. The run also showed that an emptied copy counted as an intact node without one; it no longer does.
- `cluster up` crashed when a node's directory was a file, because the new check for lost data read it first.

## Details of version 0.5.0

These supplement [the manual](../docs/coordinator-recovery.md).

A coordinator is outdated if it lacks a write that it once had: after a restored snapshot or directory, or a damaged log. A
starting node compares it with its disk, and a running process with the revisions that it has seen. The first to notice marks
the coordinator as refused. Every node, gateway and command then exits with the reason, and changes nothing. Put the current
data back if you have it, or follow the steps above.

So after a restart of all nodes, nothing is served until the absent ones span [fewer failure domains than a write has
copies](../docs/coordinator-recovery.md#missing-nodes). Only the 24 nodes that can hold copies count, and the log names those that are awaited. A node on an empty or old
directory counts as absent until all of them run. One such node that has been running since the last acceptance suffices.

If too many domains are lost for good, start empty nodes in their place, run `drain-node` on them, or run `recover-shard`: the only
voter of a recovered shard suffices too.

| Data | Where | Stored before |
|---|---|---|
| Every key of the coordinator, including password verifiers | `coordinator-copy.sqlite` on a few nodes; up to 24 take over when those do not answer | A gateway acknowledges a statement or a stream position, or stores rows under a schema or routing map. A view without deleted or expired rows is published. Also every 10 s. |
| The voters and targets of a node's own shards | `shard-records.json` on every node | A replica acts on new voters |
| The list of nodes, and a recent tick | `node-records.json` on every node | At each change of the list, and every 5 s (20 s with 1,000 nodes) |
| The view | `view-record.json` on the nodes with copies | A watermark is published |
| The last closed tick | Each replica's log | A watermark is published |

So DDL, and the first insert after it, need that many copies and are otherwise refused, retryably. `cluster settings`,
`drain-node` and `remove-node` wait for the copies for at most 2 s. While fewer domains are reachable, views are stored in
all that are, and advance only the shards with a write quorum there. So if a rebuild lacks nodes in the domains of a shard's write
quorum, no view is published until that shard returns or is recovered.

A rebuild restores the newest copy, with each shard's newest records. It skips 1,000 epochs and continues after the highest
tick. The controller continues from the newest view, but gateways only see the next one.

Each process is bound to one *incarnation* of the coordinator's data. It neither reads from nor writes to an empty or rebuilt
coordinator. A server restarts when it meets one, and a command fails. Rows are deleted only for a `DROP TABLE` that has left a tombstone, never because a
table's record is absent.

### Steps

A copy that version 0.3.0 wrote has no checksum. The command then lists the tables, retentions, users, settings and stream positions in it,
and needs `--accept-unverified-copy`.

### Missing nodes

If the watermarks were ahead of the clocks, `now` is refused, and the message says what to pass. The increase ages rows only as an outage does.

Draining nodes do not count, and a node with a damaged copy counts as missing. A missing voter of a moving shard is
refused too.

After a rebuild that needed `--accept-data-loss`, `DELETE`, `TRUNCATE` and `ADD COLUMN` are refused, retryably, until every shard
has returned, and so are answers from models. The lost deletions that reached a shard then apply again, and lost columns count as dropped. Exact queries on the
existing tables read every shard from then on. The retry of an unfinished batch whose routing map is lost is refused.

A lost retention stays lost, so set it again. If it had deleted rows, the table's `retained_since` advances to the latest
watermark through which any shard had deleted them, once every shard has returned.

As after any restart of all its replicas, a shard waits for every voter. So start each missing node, on an empty directory if its
data is lost. A missing node that was the source of a `recover-shard` unknown to the others repeats that override when it starts.
If new voters have joined it since, they all exit and change nothing. Move the outdated nodes' directories away, and rebuild again.

### What the nodes keep

A few nodes hold every key of the coordinator, including password verifiers, in `coordinator-copy.sqlite`, and the view in `view-record.json`.
Every node has `shard-records.json` and `node-records.json`. A change is stored in as many copies as the table above gives before it is acknowledged.

So DDL, and the first insert after it, are refused, retryably, without that many copies. `cluster settings`, `drain-node` and `remove-node` wait for
them for at most 2 s. If a rebuild lacks nodes in the domains of a shard's write quorum, no view is published until that shard returns or is recovered.
Rows are deleted only for a recorded `DROP TABLE`, never because a table's record is absent.
