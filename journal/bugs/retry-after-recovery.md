# Keyed retries after `recover-shard` skipped some rows and duplicated others

**Found by** the independent test of membership changes.

**How it showed.** A recovery lost 690 of 3,000 rows. Resending all batches got 200 each time, and left 575 rows absent and
385 stored twice.

**Cause.** A key's record is on one shard, and its rows are on many. Either can survive without the other.

**Fix.** If the record survives: the recovered primary stores in the coordinator the ticks that its copy missed, and the retry of
a batch that finished in them is refused with `already_exists`.

If the record is lost: each piece carries its batch's key, which its shard archives. A surviving row thus implies a surviving key.
A recovered home shard makes the gateway ask every shard for the key before it stores a piece. A batch that is found gets the
record of an abandoned one, and the same refusal. This also covers a record whose finish alone was lost. A stream's [finished](unfinished-stream-batch-skipped.md) batch counts as
stored in both cases, so that the stream continues.

**Rejected.** One second record can be lost with the first. Keeping the keys in the home records' archives would multiply the files
that every insert reads. Completing the batch needs its lost routing.

**Cost.** About 20 bytes per piece in the log. Encoding, applying and packing one takes 3.6 to 4.6 µs with a key and 3.0 to 3.4 without.
56 bytes on disk per keyed batch, shard with its rows and replica: for 25 hours, or without
limit for `permanent:` keys other than those of streams. After a recovery, a batch whose home is that shard takes one more round
and needs every shard: for 25 hours, or from then on if its key is permanent. The first refusal also hits batches of that time
that had no row on the shard.

**Test.** `test_retry_of_a_partly_lost_batch_stores_no_row_twice` in `tests/views/test_recovered_shards.py`, and
`test_keys_of_pieces_outlast_their_release_and_a_restart` in `tests/store/test_deduplication.py`.

The independent test of this fix recovered two of four shards under load and resent 116 batches: 41 were refused, and no row was stored
twice. It found gaps for [damaged segments](lost-segment-acknowledged.md) and [restored keys](restored-keys-lost.md).

Two more gaps were closed later:

- A stream's key expired after 25 hours. Each shard now also keeps the last key of each stream, about 100 bytes in its manifest, for up to 65,536
  streams. Keeping all would add 56 bytes per second, partition and shard without limit.
- No other shard had the keys of batches that 0.3.0 stored. After the upgrade, the controller has each home shard
  [copy them](restored-keys-lost.md), once. The copy of an unfinished batch says so, or a stream would skip its missing rows.

The tests are `test_late_retry_of_a_stream_batch_whose_record_is_lost_stores_no_row_twice` and
`test_retry_of_a_batch_of_version_0_3_stores_no_row_twice`. On a cluster that was upgraded from 0.3.0 and then recovered from an old disk snapshot, 80 of 84
retries were refused, and no row was stored twice. An independent test of these two fixes resent 240 finished and interrupted batches of 0.3.0 on two
upgraded clusters after such a recovery, one of them after a further backup and restore, and found no row twice; its review found that
[backups omitted a stream's last key](restored-batches-after-recovery.md).

**Open, and no fix exists.** If a record of 0.3.0 is lost before it was copied, no byte in the cluster depends on its key. A retry then
cannot be told from a new batch with the same rows. Refusing both would refuse every new key of that home shard, for `permanent:` keys forever, and so stop
`load` and `consume` on the table. One case of the second test is expected to fail.

**Replaced in part** by [lost-pieces.md](../lost-pieces.md): such a retry now stores the lost rows, and the open case is refused.
