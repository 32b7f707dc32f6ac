# Caveats of replication and recovery

The IDs are those of the list of 0.3.0's promises.

- **X2, an old disk plus a damaged one.** [Fixed](bugs/old-directory-votes.md) for a disk from before its node's last start. For a
  snapshot of a running node, both copies of an acknowledged row are gone, which is beyond the promise of one lost replica. Detecting
  that needs a third witness of every acknowledgement, so a commit would wait for all replicas or for the coordinator.
- **X3, one node and `fdatasync`.** No fix is possible: one node has one disk, and no program can tell that a disk only claims to
  have synced.
- **X4, `recover-shard`.** The rows that it loses are on no running node, and it needs `--accept-data-loss`. It
  [refuses a worse source](bugs/recovery-from-wrong-source.md), other replicas [keep their stores](bugs/superseded-store-deleted.md),
  and neither [retries](bugs/retry-after-recovery.md) nor [deletions](bugs/recovery-restores-deleted-rows.md) add rows.
- **X5, a rebuild with too many missing domains.** It is refused by default. With the option, it loses only what no remaining disk has.
- **X6 and contradiction 13, a restored snapshot.** [Fixed](bugs/old-coordinator-accepted.md): it is refused with unchanged epochs
  too, and both pages say so.
- **X7, settings and drains without copies.** The wait ends early only while too few domains answer, and the controller has the
  change copied within 10 s of their return. If the coordinator is lost before that, a setting has its earlier value, or a node is
  listed again. No setting deletes rows or changes what an answer covers, and voters are stored by their own nodes before they act.
- **X15, unnoticed damage.** Every byte is verified before use, so it causes no wrong answer. A row is lost only if all three
  replicas are damaged. After log corruption the other two replicas restore the node.
- **X42, stalls without a quorum.** These refuse, retryably, and lose nothing. Going on would break the promise about one old disk.
- **X43, stalls without the coordinator.** These also refuse. A cluster that an empty node creates
  [is refused](bugs/gateway-serves-new-cluster.md) by the other nodes and the gateways. A gateway on a new cache directory serves it,
  but finds no table or user there.

## Leads that are no bugs

These were judged from the code.

- **A damaged replica trusts peers whose damage is undetected.** It moves its store to `corrupt/` and deletes nothing. A snapshot is
  verified whole, and the next voter is tried if that fails. If every peer is damaged, the shard needs an override either way.
- **A closed replica retains the log.** It appends nothing, and any segment without its entries is deleted, not only the oldest. So it
  retains at most the segments that existed when it closed.
- **An error in a mandatory flush stops the node.** The manifest is replaced last and the log is kept, so nothing is lost. No input is
  known to cause one. A restart frees the memory, and deletes the files that retrying in the same process would accumulate.
