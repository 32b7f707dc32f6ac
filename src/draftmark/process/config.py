"""Per-process configuration. Cluster-wide tunables are in `coordinator.records.ClusterSettings`."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

CoordinatorKind = Literal["embedded", "etcd"]

MAX_GATEWAY_COUNT = 256  # That one command starts.


@dataclass(frozen=True)
class TlsConfig:
    """PEM files: this process's certificate and key, and the CA that signs its peers' certificates."""

    certificate_file: Path
    key_file: Path
    ca_file: Path


@dataclass(frozen=True, kw_only=True)
class LdapConfig:
    """`draftmark gateway --help` describes the fields of this and of OidcConfig."""

    url: str
    base_dn: str
    group_base_dn: str
    ca_file: Path | None = None
    user_dn: str = ""
    user_filter: str = "(uid={user})"
    bind_dn: str = ""
    bind_password: str = field(default="", repr=False)
    group_filter: str = "(|(member={dn})(uniqueMember={dn})(memberUid={user}))"
    cache_s: float = 5
    session_s: float = 8 * 3600


@dataclass(frozen=True, kw_only=True)
class OidcConfig:
    issuer: str
    audience: str
    ca_file: Path | None = None
    user_claim: str = "preferred_username"
    groups_claim: str = "groups"


@dataclass(frozen=True)
class CoordinatorConfig:
    kind: CoordinatorKind
    endpoints: tuple[str, ...]  # One "host:port" for embedded; the client URL of every member for etcd.
    tls: TlsConfig | None = None
    credentials: str = field(default="", repr=False)  # "USER:PASSWORD", for etcd with authentication enabled.


@dataclass(frozen=True, kw_only=True)
class ProcessConfig:
    host_id: str
    coordinator: CoordinatorConfig
    secret: str = field(repr=False)
    listen_host: str = "127.0.0.1"
    tls: TlsConfig | None = None


@dataclass(frozen=True, kw_only=True)
class NodeConfig(ProcessConfig):
    node_id: str
    data_directory: Path
    port: int = 0
    advertise_host: str = "127.0.0.1"
    zone: str = ""
    relay_address: str | None = None  # Of this host's topology relay; see `coordinator.relay`.


@dataclass(frozen=True, kw_only=True)
class GatewayConfig(ProcessConfig):
    gateway_id: str
    cache_directory: Path  # Shared by the gateways of one host.
    http_port: int
    postgres_port: int
    admin_token: str = field(repr=False)
    # Load a table's models only from its first model query on. That saves a gateway that only takes inserts their
    # memory and downloads. It is off because that first query waits for the download (journal/controller-takeover.md).
    loads_models_lazily: bool = False
    process_index: int = 0  # Among the gateways that one command starts.
    ldap: LdapConfig | None = None
    oidc: OidcConfig | None = None
    group_roles: tuple[tuple[str, str], ...] = ()  # (group, role).
