# The write-ahead log and snapshots

One log per node serves all of its replicas, with one thread that writes and fsyncs whatever has queued.

## Torn tail or corruption

"A valid record follows the invalid one" is not evidence of corruption: the pages of one unsynced batch can reach the
disk in any order. The writer appends a marker after each fsync, so a marker past an invalid record proves that the
record had been durable. That costs one 36-byte write per fsync, and also catches damage in the last batch. Checksums
are seeded per segment, so that rows cannot imitate a marker.

Fuzzing found one flaw: a whole record cut out of a segment left a valid file. Header checksums now include the offset.

## The store's index carries the epoch

A store may checkpoint past the local log's last fsync, and an installed snapshot has no log behind it, so recovery
needs the epoch of the checkpoint. An intent record in the log before each installation would have added a two-step
commit. Instead the store is given `epoch << 40 | index`, and returns it. The log has only one kind of record.

Each record names its predecessor's position. So replay copes with holes, and any segment may be deleted, not only the
oldest; otherwise one shard without a primary would retain the whole node's log.

## CPU

All figures are from a shared virtual machine with a load average of 15 to 75, and are noisy.

At 130 MB/s on three nodes, the profile was led by libc copies into new buffers, that is, by first-touch page faults.

**Payloads as memoryviews** removes one copy on each follower. Before: 1.2 to 2.1 cores (9 samples, with etcd). After: 0.7
to 1.7 (6 samples, embedded coordinator). The runs did not alternate, so this is suggestive only.

**Page cache.** Three processes writing and fsyncing 4 MiB at a time, three rounds, alternating:

| Method | MB/s | CPU seconds per GB |
|---|---|---|
| Buffered | 1,084, 486, 280 | 0.95, 3.65, 6.97 |
| Buffered, then `POSIX_FADV_DONTNEED` | 1,283, 1,305, 1,288 | 0.56, 0.59, 0.60 |
| `O_DIRECT` through a reused buffer | 728, 719, 1,095 | 0.36, 0.38, 0.32 |

`O_DIRECT` needs aligned records and was slower. Dropping the cache after each fsync would make a lagging follower's
entries come from the disk, on the event loop. So a segment's pages are dropped once every replica has its entries. End to
end, offering 330 MB/s and alternating three times, two samples each: 279, 260, 231, 227, 249, 242 MB/s without it and 247,
309, 72, 199, 273, 288 with it; the load average rose to 70 during the 72 and 199. Four other samples with it gave 146,
169, 328 and 325. That does not show a gain. The change is kept on the evidence of the table, and needs a quiet machine.

## Snapshots

Replicas write their own Parquet files, so a snapshot is the whole shard. To avoid one after every short absence, all
replicas keep log entries that any peer lacks, up to a cap.

Three ways in which a repair never finished, or took a minute:

- The source dropped its log during a long transfer. Further rounds now fetch only new files, and the cap is higher
  while a live replica is behind.
- A damaged file on the primary failed verification on every attempt. The source now rotates among the voters.
- That voter's checkpoint could be older than the start of the primary's log, so the copy was useless until its next
  timed checkpoint. A test timed out on this under load. A source now checkpoints before it exports.

The override's test also failed under load, and the test was wrong: it stopped the chosen replica when it had *applied*
the rows, not fsynced them, and an override loses what that replica lacks. Delaying that replica's fsyncs by 0.3 s
reproduced the failure. The test now waits for the fsync, and passes with that delay.

## Details of version 0.5.0

### The data directory

| Path | Contents | If it is damaged |
|---|---|---|
| `lock` | Held by the running node | A second process is refused |
| `identity.json` | Format version, cluster id, node id | Another node's, cluster's or later version's directory is refused |
| `registration.json`, `owner.json`, `activation.json` | The node's last registration and start | The directory counts as [replaced](../docs/durability.md#replaced-machines) or old. Without `owner.json`, it opens no replica while etcd has no space. |
| `wal/*.wal` | The write-ahead log that the node's replicas share | A torn tail is cut off. At corruption, that segment and later ones go to `wal/corrupt/`, and every replica is marked as damaged. |
| `shards/N/store/` | The checkpoint: segments and a manifest | It moves to `shards/N/corrupt/` and is copied again, [once others have good copies](../docs/durability.md#damaged-files). A shard's only copy is never moved; the node exits with the error instead. |
| `shards/N/replica.json` | The last override, whether the replica is known to have lost data, and a checksum | It counts as damaged |

Every byte is checked against an XXH3 checksum before it is used, so a damaged replica fails instead of returning other rows, and the
read moves to another replica. Each replica also verifies one whole file a minute. A `corrupt/` directory holds only the latest incident and may be deleted.

#### Damaged files

A replica that cannot read a file stops, hands over if it is the primary, and appears as `damaged_replica` in the status. It resumes if the file
reads intact within 4 s. Otherwise it copies the store again, but only once the primary or all other voters report an undamaged copy.
