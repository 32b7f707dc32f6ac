# Estimates without the coordinator's quorum

**Problem.** With two of three etcd members down, gateways that had every model refused every estimate. About 60% of the
refusals were a 429, because admission counted the wait for etcd as a backlog. A gateway cannot tell that outage from its own
isolation, during which a live quorum publishes views, deletes rows and revokes users.

## Options, by reasoning

| Option | Verdict |
|---|---|
| Answer requests that carry `min_watermark` | Clients pass an insert's watermark there, which can be older than an answer that they have seen. Revocations would need a period of blind trust. |
| Ask the surviving etcd member | It may be the one that is cut off. |
| Ask the holders of the view's copies in most failure domains | A controller that reaches one domain publishes with one copy, so only all holders are sure to include it. |
| Ask all holders in the gateway's topology | That topology may be outdated. |
| **The view's record names the nodes to ask** | Chosen |

## Design

The record lists the holders as its witnesses. The controller stores the next view on one of them before it publishes. That is
the copy that it made anyway, unless the holders have changed. So if all witnesses have nothing newer, nothing newer is published.

- **Each estimate waits for a read** that was sent after its arrival, at most 20 a second for each process. The first version answered under a
  lease, with three reads a second, which a gateway with stopped clocks would outlast. The measurements below are of that version.
- **A lease of one second** remains for the catalog. A witness that has confirmed a tick delays its
  acknowledgement of a later view until then, which costs nothing while no gateway asks. A gateway that has seen a later tick stops asking.
- **The catalog** is confirmed by the same read. A change is copied to the holders before its one-second wait begins, so no trust is
  blind. Nobody can revoke a user during an outage, so the lease ends after an hour.
- **A restarted witness** may have lost its disk. It reports the issued tick and the catalog's revision from its start.
- **A copied view that is never published** ends the leases. So the controller reads etcd just before a copy, unless it wrote within 30 ms.
- **A cut link to etcd's leader** left a gateway with one current member and one lagging one, which never confirm a view. After 0.2 s it
  now also asks nodes on three hosts to do the majority read.

## Measurements

Three nodes, two gateways, up to 150,000 rows/s, and one client that alternated between the gateways. Two etcd members were stopped eight times,
once for 33 s. In seven outages every estimate was answered, with a median of 3 to 5 ms after one wait of a second, and `stale` from about 25 s on.
In one, the gateways refused with 503. No watermark went back in 4,395 answers.

That refusal was probably a mistake of the first version: the controller read etcd before the wait for [leases](view-lease.md), not after it.
With the read moved, all 16 outages of a second run were answered throughout, and no watermark went back in 5,353 answers.

In the fault test, which publishes several views and changes the catalog about once a second, **all six outages ended in refusals**, three of them
after that fix. The promises held. Two of the three began within 0.2 s after a change to the catalog, and the third while a query waited for a tick.

## Replaced witnesses

The first design had three holes. `tests/views/test_witnesses.py` reproduced each with one witness that is replaced between two views.

| Sequence | Effect on a gateway that is cut off | Fix |
|---|---|---|
| The holders change, then a user is dropped | The change reached only the new holders, and the old witnesses confirmed the old catalog. | After its commit, the writer reads the view's record, and has one of its witnesses copy the change. Normally one already has. A refused retry waits for that too. |
| A user is dropped, then the holders change, and the gateway loads the next view but not the catalog | The new witnesses had never copied the change. | A record with new witnesses states the catalog's revision, and is written only if that is still current. |
| Every witness is drained, then a view is published | **Promise 4 broke.** The drain waived the copy, and the draining nodes confirmed the old view. | They are called all the same, and only their failure is waived. A node that knows of its drain confirms nothing. |

Only the first was known, by reasoning. None of the fixes uses a clock. Copying the catalog to new witnesses was rejected for the second, since a publication
would then wait for their read of every key. The cost is two reads of etcd for each change of the catalog.

## What remains

- One witness that is down ends the answers. So this helps if etcd alone fails, and not if its hosts take nodes with them.
- A gateway refuses throughout an outage that began between a view's copy and its own confirmation, or before it loaded a change of the catalog.
  If gateways told a witness before they served a view, only served views would count, but every gateway would then need a node for each view.
- Draining every witness lets the controller continue without them. If they still run, cut off from both etcd and the controller, a gateway on
  their side keeps its view and catalog for up to an hour. Without clocks, they cannot tell that from an outage of etcd.
- The processes of a host do not share these reads. With thousands of gateway processes, the witnesses would be saturated. That was not measured.

## Details of version 0.5.0

### Without the coordinator

Each view names up to 24 nodes as its *witnesses*, and the next view reaches one of them before it is published. A gateway that lacks
a majority of the coordinator asks all of them. It answers a `model` or `auto` query once they have shown no later
view and no change to users, grants or tables, for at most an hour in all. So a `REVOKE` or `DELETE` that has returned is also in effect on a
gateway that is merely cut off: that one refuses.

It also refuses, with 503, if a witness is down, or if the outage began before it had loaded the last view or catalog change. That takes up to about 0.2 s.
