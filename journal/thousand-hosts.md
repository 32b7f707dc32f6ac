# 1,000 hosts with the synopses of 0.5.0

**Question.** Do 1,000 nodes with their own host ids keep the four promises and a p99 under 300 ms at 2M rows/s and 4,000 queries/s, on at
most 64 gateway cores and 200 GB of `freight`, through a paused server, a lost controller, a lost zone and a retraining?

One machine cannot answer it. 1,200 queries/s beside that ingest already fill 32 cores, the nodes need over 100 GB of memory, and the
synopses have run on at most 64 hosts, all over loopback.

**Smallest cluster.** The product treats a host id as a server, so several nodes share each machine (`benchmarks.scale.hosts`). A few
machines first give the CPU time and memory of a node, and those give the number of machines.
