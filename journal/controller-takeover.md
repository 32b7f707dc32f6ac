# A controller's takeover at 1,000 hosts

**Problem.** At 1,000 nodes, a takeover stopped the watermark for 17 to 20 s ([scale.md](scale.md)). The election's timeout
is 6 s at that size, and a tick takes under 1 s, so the bound is about 7 s.

The rest was TLS handshakes, at about 5 ms each. The new controller connected to every node, and its read of the manifest
queued behind those connections. Then its first merger did the same, because mergers were chosen by a hash of the
controller's id.

Now the five candidates ping every node each 25 s, which keeps their connections open, and the mergers do not depend on the
controller.

`python -m benchmarks.takeover` has 1,000 host ids on one loaded machine, with real etcd, TLS, election, publisher and
mergers, but simulated replicas without rows. Four processes serve all the simulated nodes, which inflates the cost of
handshakes. Three takeovers in one run of each variant:

| | Gap between watermarks, s |
|---|---|
| Before | 18.0, 16.4, 24.4 |
| Stable mergers | 15.2, 29.9, 17.2, at a higher host load |
| Also open connections | **6.7, 7.2, 7.3** |

Stable mergers alone show no gain, and open connections alone were not measured. The election took 5.9 to 6.7 s throughout,
and the controller 0.05 to 0.15 cores. A lost merger's replacement still needs its handshakes. None of this ran on 1,000
real machines.

## Other costs at 1,000 nodes

| Work | CPU | Frequency |
|---|---|---|
| Applying one topology write | 0.6 ms | At most 3 a second in each process |
| Choosing the candidates | 0.6 ms | Each election poll |
| Choosing relays for a silent peer | 0.75 ms | Each 8 s for at most 256 peers: 2.4% of a core (computed) |
| Choosing a gateway's health sample | 0.2 ms | Each 2 s, followed by 16 calls |

- Every event restarted all watchers' probe timers together. They now have jitter; its effect was not measured.
- etcd still sends each topology write to every host. Watching only a node's own shards was not built: any node may become a
  merger or the controller, and then needs every epoch.
- Loading a table's models only at its first query is the option `--lazy-models`, not the default. With gigabytes of models,
  the first queries would be refused during the download, and a gateway could not answer from its cache when no node is
  reachable.
