# Rolling upgrades

**Problem.** 500 servers cannot all stop for each release. The first node of a new format version [fenced all others](version-check.md).
Version 0.5.0 is the first that a later release can run beside, so it must already tolerate that release, and be fenced by it.

**Design.** `formats.py` has a row of format versions for each cluster version that a release supports: its own and the previous one.
A process reads all of them, and writes the row of `ClusterSettings.format_version`. `finalize-upgrade` raises that field.

| Question | Options | Choice |
|---|---|---|
| Where is the cluster's version? | The incarnation, as for a full stop; the settings | The settings. A new incarnation restarts every process. |
| How do writers learn it? | A parameter of each encoder; a process-wide value | Process-wide, set by the topology. A process has one cluster, and the value only rises. A late process writes the old row, which all read. |
| Have all nodes been upgraded? | Ask them; their records | Their records, so a stopped node counts. A transaction cannot compare 1,000 keys, so each registration rewrites one key that the finalization compares, and itself compares the settings. |
| Have all gateways? | Records; their reports to the controller | The reports, over 3 s. Records of dead gateways would need leases, and a gateway could not start while etcd is full. |
| And a gateway that was paused? | The settings' watch alone | Also a fence among the catalog's keys. Its `ALTER TABLE` could otherwise drop a new field before the watch delivers. |

**Test.** `tests/faults/test_rolling_upgrade.py` runs the fault test's load on three nodes, two gateways and etcd, and checks its history. The second
build raises the versions of log entries, shard manifests, views and data directories, which the first refuses. The cluster is upgraded, rolled
back, upgraded and finalized, in 14 restarts. The builds' payloads are the same, so the test shows the protocol, not any future encoder. Its load is
too light for a checkpoint, so no shard manifest of the new version is written.

**Left to later releases.**

- Model files, runs and RPC frames have no row yet. The first release that changes one adds it, and keeps the old encoder for one version.
- The first release that drops row 3 must take the cluster's version from the settings in `needs_upgrade`, since the incarnation can lag.
- `rebuild-coordinator` still needs one release on all nodes. It keeps the cluster's version.
