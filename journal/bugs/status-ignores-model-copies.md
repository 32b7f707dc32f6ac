# The status called a stop safe while model files had one copy

**Found by** a review of the [earlier fix](status-calls-stop-safe.md).

**How it showed.** A cluster that grew from one node to three was "Healthy" once its rows were replicated, with every model file
still on the first node.

**Cause.** The status looked only at replicas of shards.

**Fix.** `cluster status` and the gateways count every shard as under-replicated while a published model file has one holder and
two nodes are up.

**Cost.** "Healthy" comes one audit and one view later after such growth.

**Test.** `tests/views/test_safe_stop.py`.

The independent test of this fix killed the first node of a real cluster as soon as its growth was "Healthy". A gateway with an empty
cache answered `complete`. Under ingest, 60 of 60 samples of the status counted no shard.
