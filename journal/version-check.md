# A new version beside a running cluster

**Problem.** The first node of a new version [fences all older processes](bugs/old-version-accepted.md), which keeps them from corrupting
records. So one upgraded node stopped a running cluster, with no way back. The fence must stay, but only for a cluster that has stopped.
Releases 0.3.0 and 0.4.0 cannot be changed, hold no lease, and do not register their gateways.

| Evidence of a running node | Misses | Used |
|---|---|---|
| Its record | Every stopped node has one too | No |
| An open port | Nothing, but a local cluster's old port may belong to any program | No |
| A ping, or a frame of another RPC version | Nodes behind a cut link, or a wrong secret on the new node | Yes, of up to 64 nodes. All of 1,000 starting nodes calling all others would be a million connections. |
| A change of the controller's heartbeat within 2.5 s | A cluster between controllers | Yes. The upgrade also compares the heartbeat's revision. |
| The `is_probed` flag | 0.3.0; and it is a write | No |

A paused node, or a gateway without nodes, shows neither. The fence still ends those. A 0.4.0 process ignores the fence in the catalog, but exits
once `topology/refusal` is set. So format 3 always sets that key, and has another for a real refusal. A process of format 3 exits by itself when the
settings show a later version. The commands of a local cluster also see its pid files, and refuse before they stop anything.

`identity.json` has format 2, which is written only after the cluster's upgrade. This closes [the downgrade](bugs/downgrade-changes-directory.md).

From 0.5.0 on, [rolling upgrades](rolling-upgrades.md) replace this.

**Result,** with three nodes and a gateway of eb3d38c, and again of 4c165f7, on etcd:

| Step | Both versions |
|---|---|
| One node, and a further gateway, start as 0.5.0 | Both exit and name the running nodes. No byte of the directory changes. |
| That node starts with the old version again | Inserts and exact counts are right. |
| All nodes restart as 0.5.0, and the old gateway keeps running | It exits. A new one counts every row. |
| The old version starts on an upgraded directory, with the same etcd and with an empty one | It exits, and no byte changes. |

**Tests.** `tests/coordinator/test_format_upgrade.py`.
