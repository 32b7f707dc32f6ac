"""Key names and JSON records in the coordinator.

Every process mirrors the keys under TOPOLOGY_PREFIX with one watch, so keys that change every tick stay outside it.
"""

from typing import Annotated, TypeVar

import msgspec

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import FORMAT_VERSION

RecordT = TypeVar("RecordT")
PositiveInt = Annotated[int, msgspec.Meta(ge=1)]
Duration = Annotated[float, msgspec.Meta(ge=0.1, le=1e9)]
# Orders the processes of one node id: the coordinator's rebuild count and revision when the process registered.
Registration = tuple[int, int]
NO_REGISTRATION: Registration = (0, 0)

TOPOLOGY_PREFIX = "topology/"
NODES_PREFIX = TOPOLOGY_PREFIX + "nodes/"
SHARDS_PREFIX = TOPOLOGY_PREFIX + "shards/"
EPOCHS_PREFIX = TOPOLOGY_PREFIX + "epochs/"
TABLES_PREFIX = TOPOLOGY_PREFIX + "tables/"  # TableSchema, by table name.
CONTROLLER_KEY = TOPOLOGY_PREFIX + "controller"
SETTINGS_KEY = TOPOLOGY_PREFIX + "settings"
# The reason why a process has refused this coordinator, whose data is older than the nodes'. No process uses it then.
REFUSAL_KEY = TOPOLOGY_PREFIX + "outdated"
# The same in format version 2. It is always set, so that a running process of that version exits.
VERSION_2_REFUSAL_KEY = TOPOLOGY_PREFIX + "refusal"
LAST_DRAIN_KEY = TOPOLOGY_PREFIX + "last_drain"  # Every drain rewrites it, so that concurrent ones conflict.
LOST_TICKS_KEY = TOPOLOGY_PREFIX + "lost_ticks"  # See replication/override.py.
USERS_PREFIX = "users/"  # UserRecord, by user name.
# Not a user, but a VersionFence: a gateway of an earlier format version gets no lease on the catalog.
VERSION_FENCE_KEY = USERS_PREFIX + ":format_version"
CATALOG_VERSION_KEY = "catalog_version"  # See gateway/catalog.py.
LAST_REGISTRATION_KEY = "last_registration"  # Every node's start rewrites it, which conflicts with finalize-upgrade.
HEARTBEAT_KEY = "controller_heartbeat"  # The node id of the controller; see controller/election.py.
TICK_KEY = "tick"  # The last issued tick, an int; absent before the first.
VIEW_KEY = "view"  # See controller/view.py.
ANNOUNCED_TICK_KEY = "announced_tick"  # Of a view that a witness knows to be published, an int. See witnesses.py.
UNCOPIED_KEYS_KEY = "uncopied_keys"  # The id of the next shard of node/key_migration.py, until that ends.
AUDIT_BUDGET_KEY = "audit_budget"  # See gateway/audit_budget.py.
# A rebuilt coordinator does not need the last value of these, so gateways do not wait for the nodes to copy them.
VOLATILE_KEYS = frozenset({TICK_KEY, VIEW_KEY, ANNOUNCED_TICK_KEY, AUDIT_BUDGET_KEY})


class ClusterSettings(msgspec.Struct, frozen=True):
    """Cluster-wide tunables. `draftmark cluster settings` changes them while the cluster runs."""

    format_version: int = FORMAT_VERSION
    initial_node_count: PositiveInt = 1  # No shard is created before this many nodes have registered.
    controller_timeout_s: Duration = 3.0  # The controller is replaced after this long without a heartbeat.
    replica_replacement_delay_s: Duration = 300.0  # The replicas of a node unreachable for this long are replaced.
    max_concurrent_replica_moves: PositiveInt = 16
    min_rebalance_bytes: PositiveInt = 8_000_000  # Replicas are not swapped to even out less than this.
    audit_cores_per_shard: float = 0.005  # The budget of audits, as docs/refinement.md describes; 0 disables them.
    learning_core_count: float = 0.5  # Mean cores of background learning; with 0, only OPTIMIZE TABLE learns.
    model_budget_bytes: PositiveInt = 16_000_000_000  # The models of all tables, which each gateway host maps.
    # Above it, the models of a table omit group columns. 0 derives it from the memory of the hosts.
    max_table_key_count: Annotated[int, msgspec.Meta(ge=0)] = 0


class NodeRecord(msgspec.Struct, frozen=True):
    node_id: str
    host_id: str
    address: str
    is_draining: bool = False
    zone: str = ""  # Empty if the host is a zone of its own.
    registration: Registration = NO_REGISTRATION  # See node/registration.py.
    is_probed: bool = False  # Set by a process with a replaced directory, and cleared by the registered one if it runs.
    activation: Registration = NO_REGISTRATION  # A directory with an earlier one may lack acknowledged entries.
    # (shard id, the earlier activation that suffices for it), if no later directory has acknowledged its entries.
    shard_activations: tuple[tuple[int, Registration], ...] = ()
    format_version: int = 0  # Of the registered process. Those before 3 do not record it.

    def get_activation(self, shard_id: int) -> Registration:
        return dict(self.shard_activations).get(shard_id, self.activation)


class ShardRecord(msgspec.Struct, frozen=True):
    """Written by the controller. The shard's primary moves the actual membership toward `replicas`."""

    shard_id: int
    replicas: tuple[str, ...]  # Target node ids. The first is the preferred primary.
    created_tick: int = 0
    is_accepting_rows: bool = True


class EpochRecord(msgspec.Struct, frozen=True):
    """Written by the replicas of a shard, by compare-and-swap."""

    shard_id: int
    epoch: int = 0
    primary: str = ""  # The owner of `epoch`; it may still be recovering.
    members: tuple[str, ...] = ()  # The voters. Empty in a new shard, which commits nothing until they are set.
    version: int = 0  # Incremented by every write.
    generation: int = 0  # The epoch of the last operator override, which discards the other replicas' data.
    recovered_tick: int = 0  # The last tick that lost rows can have. Rows that arrive later are stamped after it.
    former_members: tuple[str, ...] = ()  # The voters that it displaced, except those known to have an empty copy.


class ControllerRecord(msgspec.Struct, frozen=True):
    node_id: str
    address: str


class VersionFence(msgspec.Struct, frozen=True):
    role: str  # Invalid in a user's record, which stops a gateway of format version 1.
    format_version: int = 0


def require_known_version(format_version: int) -> None:
    if format_version > FORMAT_VERSION:
        message = f"the cluster has format version {format_version}, expected {FORMAT_VERSION}; upgrade this process"
        raise DraftmarkError(ErrorCode.UNSUPPORTED, message)


def get_node_key(node_id: str) -> str:
    return NODES_PREFIX + node_id


def get_shard_key(shard_id: int) -> str:
    return f"{SHARDS_PREFIX}{shard_id}"


def get_epoch_key(shard_id: int) -> str:
    return f"{EPOCHS_PREFIX}{shard_id}"


def get_table_key(table_name: str) -> str:
    return TABLES_PREFIX + table_name


def encode_record(record: object) -> bytes:
    return msgspec.json.encode(record)


def decode_record(value: bytes, record_type: type[RecordT]) -> RecordT:
    try:
        return msgspec.json.decode(value, type=record_type)
    except msgspec.DecodeError as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"coordinator holds an invalid {record_type}: {error}") from None


def decode_settings(value: bytes) -> ClusterSettings:
    """Format version 1 stored a setting that was not finite as null. That one takes its default."""
    fields = {name: field for name, field in decode_record(value, dict[str, object]).items() if field is not None}
    return decode_record(encode_record(fields), ClusterSettings)
