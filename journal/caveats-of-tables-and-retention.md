# Caveats of table changes, retention and scale

The IDs are those of the list of 0.3.0's promises.

- **X1 and contradiction 7, a wrong clock.** [Fixed](bugs/wrong-clock-expires-rows.md). Clocks that disagree only delay an expiry.
- **X8, rows that are inserted while a `DELETE` starts.** The two requests overlap, so either order is correct, as in PostgreSQL.
  `TRUNCATE` can take a part of a concurrent batch, because a batch can span ticks; making it atomic needs a commit across shards
  for every insert. A retry of that batch is refused with the reason, and [stores nothing twice](bugs/truncate-between-two-shards-ticks.md).
- **X9, a change that timed out.** No protocol can tell a lost request from a lost response. What a `ROLLBACK` could not undo and would
  destroy is now refused inside a transaction.
- **X23, a suspended gateway whose two clocks both stop.** [Fixed](bugs/suspended-gateway-says-complete.md).
- **X26 and X27, calibrated intervals.** The promise is a rate over many queries. Each systematic miss that was found has its own file.
- **X34, X35, X54 and contradiction 4.** They concern width, speed and traffic, and admit no loss or wrong answer. The README states them.
- **X39, rows that outlive their retention.** Fixed [after a restore](bugs/restored-rows-outlive-retention.md) and for a
  [lagging shard](bugs/retention-waits-for-lagging-shard.md). It remains if all four copies of the manifest, the controller and every gateway are lost at once.
- **X44 and X45, stalls.** Each is a retryable refusal where going on could duplicate, revive or omit rows.
- **X52, untested areas.** The independent test of the core injected fsync errors, and that of the operator's tools tried upgrades. No real Kafka
  broker has been tested.
- **X53, the counts on 470 servers.** That run stays unverified. A fault test on 260 nodes [found no duplicate](bugs/counts-on-many-nodes.md).
- **Contradiction 10.** A watermark names the same rows or is refused, also [after an expiry](bugs/as-of-after-expiry.md). The pages now name
  both causes of that refusal.
- **Contradiction 11.** All pages now say that the model budget is a target, which models exceed until they are retrained.
