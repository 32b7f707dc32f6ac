# Starting processes

**Problem.** A host runs hundreds of nodes, a failed start must leave nothing behind, and pids are reused.

- **Forking.** A launcher imports everything, loads the kernels, freezes the garbage collector, forks and exits. It is
  a fresh interpreter, because the caller (a test, the demo) may have threads. With etcd and cached kernels, 200 nodes
  were ready in 19 s and 500 in 34 s, in a shared 32-core VM. An idle node had a proportional set size of 17 MiB and
  used 0.7 to 0.8% of a core, against goals of 20 MiB and 0.5%. A short profile put most of that in replication's
  timers, heartbeats and tick closing.
- **Liveness.** Each process inherits a lock on its pid file, etcd included, so a reused pid or a zombie is never taken
  for it, and the launcher need not stay.
- **Ports.** Port 0 would change URLs at every restart, and could hand one node's old address to another. Ports are drawn
  below the ephemeral range and kept. The guess that a random free port stays free until the bind was wrong within
  minutes, with several clusters starting on one machine. A process that loses that race now gets a new port.
- **Stopping etcd.** Signalling all three members at once took 7 s, while the leader tried to hand over to a member that
  was also stopping. They now stop one at a time.
- **etcd on loopback** is open to every local user, and password authentication leaves the peer port open. A local
  cluster creates its own CA and requires client certificates on both ports.

## Details of version 0.5.0

These supplement [the manual](../docs/operations.md).

`--host-id` defaults to the host name and must not change. Replicas of a shard go to different hosts and
[zones](../docs/operations.md#zones-and-balancing) (`--zone`) where there are enough. With `--count` above 1, the command forks one
process per node or gateway, restarts one that exits after 5 s, and on Linux takes them along if it is killed. The
nodes then also get a relay process, which holds the host's one watch; while it is down, each opens its own. Above 32 hosts, only 32 watch etcd, and
the others follow two of those. A gateway has
child processes that lay out models, and that end with it. Point a
load balancer at the gateways' `GET /ready`.

Start a host's gateways with one command and at least one process per core. Only the forks of one command share their
reads of etcd and their queries: a gateway that is evaluating a query, or is busy with inserts, has a less busy one answer its
`model` and `auto` queries. If that one fails or is silent for 0.2 s, the query runs again where it arrived. Queries with
`min_watermark`, a `timeout_ms` over 1,000 or over 16 KiB of SQL always run where they arrive, and so do inserts: spread
more than about 1M rows/s over several ports.

### One host

`up` returns when every shard is fully replicated and every gateway answers. If it fails or is interrupted, it stops
what it started. On an existing directory it starts the processes that are not running, on their previous ports where
those are free. It keeps that cluster's size, and only warns if a shard is still under-replicated after 30 s.
Nothing restarts a process of a local cluster that exits. By default there are three gateways per four cores, up to 24. They
share the queries that arrive at any of their ports.

`--hosts H` divides the nodes, and the gateways, among H host ids. They then place replicas, train and download models as
separate servers do, so `sent_bytes` in the status shows the traffic of such a cluster.

A `stages of` line divides the time of a tick, a training job or a model load. `SIGUSR1` adds the stack of each thread, once the main thread runs Python code.
