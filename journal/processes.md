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
