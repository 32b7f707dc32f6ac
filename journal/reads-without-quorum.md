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

## Announcements

**Problem.** A witness counted a view from its copy, which precedes the write to etcd. After an outage between the two, nobody could tell whether some
gateway had served that view, so all refused. The same held for a change of the catalog that a gateway had not loaded. Under ingest those windows recur several times a second.

| Option | Verdict, by reasoning |
|---|---|
| Serve the copied view | After the outage, a majority read shows the previous one, and watermarks go back. |
| The controller tells the witnesses whether its write succeeded | In the hard case it does not know. |
| Announce beside the majority read, to save a round trip | A committed view need not be applied on a majority, whose unsynchronized reads can then miss it. |
| **A view is announced to a witness after a majority shows it, and before it is served** | Chosen |

Each gateway process announces each view to three witnesses, and waits for the first. So a witness either reports an announced view, which is safe to load and serve,
or nobody has served one. The copy no longer counts, and no longer waits for leases. A view with other witnesses keeps the old rule, since its announcements do not reach the old ones.
The controller announces too, and then writes `announced_tick`, which suffices for a gateway that reaches etcd and no node.

A gateway loads a missing change of the catalog from a witness's copy. A table that a view lacks is empty or dropped, so the controller has a witness copy the catalog before each view, if it has changed.
Since a cut-off gateway now follows the views, a new view no longer ends its use of the witnesses. A successful renewal of the catalog's lease does.

**The price.** If a witness has a copy but no announcement, either the gateways without etcd or those without witnesses must refuse: neither side can learn what the other serves.
It was the first, and is now the second, if every witness stops between a view's commit and `announced_tick`. Each view also costs etcd one write and one majority read more.

**Measurements.** Three nodes, two gateways and three etcd members on three cores of a busy host. One client inserted and demanded views without a pause, about six a second, another
created a table every 0.5 s, and one for each gateway sent estimates with the default timeout. Two members were stopped for 3.5 s at random times.

| | Outages with refusals | Answers | Watermarks that went back |
|---|---|---|---|
| 0.5.0 | 2 of 8 | 2,225 | 0 |
| With announcements | 0 of 14 | 3,324 | 0 |

A query runs no new step, but one that arrives during a change of views also waits for the announcement. In three alternating pairs of that workload, the median was 16.5, 11.7 and 8.4 ms with
announcements and 11.6, 8.7 and 8.1 without, and the p99 was 68, 42 and 26 against 46, 25 and 26. The host's load fell throughout, and the run with announcements came first in each pair, so these do not separate the cost from the drift.
The announcement itself took a median of 0.5 ms, and at most 1.7 ms, over 41 views of an idle cluster in one process. Busy nodes will answer later.

## What remains

- One witness that is down ends the answers. So this helps if etcd alone fails, and not if its hosts take nodes with them.
  To tolerate that, each view would need two witnesses, and a controller that reaches only one could no longer publish.
- A gateway refuses throughout an outage that began between the copy of a view with new witnesses and its own confirmation, or between a witness's restart and the next view.
  Until `finalize-upgrade`, that holds for every view.
- Draining every witness lets the controller continue without them. If they still run, cut off from both etcd and the controller, a gateway on
  their side keeps its view and catalog for up to an hour. Without clocks, they cannot tell that from an outage of etcd.
- The processes of a host do not share these reads. With thousands of gateway processes, the witnesses would be saturated. That was not measured.

## Details of version 0.5.0

[Announcements](#announcements) have replaced the last paragraph's window.

### Without the coordinator

Each view names up to 24 nodes as its *witnesses*, and the next view reaches one of them before it is published. A gateway that lacks
a majority of the coordinator asks all of them. It answers a `model` or `auto` query once they have shown no later
view and no change to users, grants or tables, for at most an hour in all. So a `REVOKE` or `DELETE` that has returned is also in effect on a
gateway that is merely cut off: that one refuses.

It also refuses, with 503, if a witness is down, or if the outage began before it had loaded the last view or catalog change. That takes up to about 0.2 s.
