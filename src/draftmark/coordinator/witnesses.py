"""Calls with which nodes confirm the newest view for a gateway that lacks a majority of the coordinator.

Each ViewRecord names its witnesses, and the next view is stored on one of them before it is published. So if all of
them report no later tick, no gateway has served one. Likewise, each change of the catalog is stored on one of them
before it returns, or is within the record's `catalog_revision`. See journal/reads-without-quorum.md.
"""

from typing import NamedTuple

import msgspec

from draftmark.coordinator.topology import Topology
from draftmark.rpc import Empty, Method

# After it has confirmed a tick, a witness acknowledges no later view for this long. At most the catalog's lease.
WITNESS_LEASE_S = 1.0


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
