"""Calls with which nodes confirm the newest view for a gateway that lacks a majority of the coordinator.

Each ViewRecord names its witnesses, and one of them learns of a later view before any gateway serves it. So if all of
them report no later tick, no gateway has served one. A view that keeps the witnesses is announced to one after a
majority of the coordinator shows it, so any gateway may load it from there. A view with other witnesses counts from
its copy, which precedes its publication.

Likewise, each change of the catalog is stored on a witness before it returns, or is within the record's
`catalog_revision`. See journal/reads-without-quorum.md.
"""

import asyncio
import random
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from draftmark.concurrency.tasks import wait_for_first_success
from draftmark.coordinator.base import VersionedValue
from draftmark.coordinator.records import NodeRecord
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError
from draftmark.rpc import Empty, Method, RpcClient

# After it has confirmed a tick, a witness acknowledges no view with other witnesses for this long. At most the
# catalog's lease.
WITNESS_LEASE_S = 1.0
_ANNOUNCEMENT_CALL_COUNT = 3  # Queries wait for the fastest. The other witnesses are called after the hedge delay.
_ANNOUNCEMENT_HEDGE_S = 0.05
_ANNOUNCEMENT_TIMEOUT_S = 2.0


class WitnessState(NamedTuple):
    """Upper bounds on what this node, or an earlier process with its id, has acknowledged."""

    node_id: str
    tick: int  # Of a view.
    catalog_revision: int  # Of CATALOG_VERSION_KEY.


class WitnessRecord(msgspec.Struct, frozen=True):
    """The fields of a ViewRecord that a change of the catalog needs."""

    witness_ids: tuple[str, ...] = ()
    catalog_revision: int = 0


def decode_witness_record(view: bytes) -> WitnessRecord:
    """`view` is the value of VIEW_KEY, whose first byte is its format version."""
    return msgspec.msgpack.decode(view[1:], type=WitnessRecord)


def is_retired(topology: Topology, node_id: str) -> bool:
    """Return whether the node may be switched off. It then confirms no view, and nothing waits for it as a witness."""
    return (node := topology.nodes.get(node_id)) is None or node.is_draining


# Each takes the caller's incarnation. This one also takes the caller's tick, and grants a lease if it is the newest.
READ_WITNESS = Method("read_witness", tuple[bytes, int], WitnessState)
# Also takes a revision of VIEW_KEY, and returns once the node has read it from a majority of the coordinator.
CONFIRM_VIEW = Method("confirm_view", tuple[bytes, int], Empty)
# Also takes the witness's node id, and an entry of VIEW_KEY that a majority of the coordinator has shown.
ANNOUNCE_VIEW = Method("announce_view", tuple[bytes, str, VersionedValue], Empty)
READ_ANNOUNCED_VIEW = Method("read_announced_view", bytes, VersionedValue)  # Returns the newest, or ABSENT_ENTRY.
# Also takes a minimum revision and key prefixes. Returns the revision of the node's copy, and its entries by prefix.
READ_COPY = Method("read_coordinator_copy", tuple[bytes, int, list[str]], tuple[int, list[dict[str, VersionedValue]]])


async def announce_view(
    topology: Topology, rpc_client: RpcClient, incarnation: bytes, witness_ids: Sequence[str], entry: VersionedValue
) -> None:
    """Return once one witness has `entry`, or all have failed and are retired."""

    async def call_witness(index: int, node: NodeRecord) -> None:
        if index >= _ANNOUNCEMENT_CALL_COUNT:
            await asyncio.sleep(_ANNOUNCEMENT_HEDGE_S)
        await rpc_client.call(node.address, ANNOUNCE_VIEW, (incarnation, node.node_id, entry), _ANNOUNCEMENT_TIMEOUT_S)

    nodes = filter(None, map(topology.nodes.get, random.sample(witness_ids, len(witness_ids))))
    try:
        await wait_for_first_success(call_witness(index, node) for index, node in enumerate(nodes))
    except DraftmarkError:
        if all(is_retired(topology, node_id) for node_id in witness_ids):
            await topology.refresh()  # It may be older than the witnesses.
        if not all(is_retired(topology, node_id) for node_id in witness_ids):
            raise
