"""The interface between client protocols and the gateway."""

import sys
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from typing import Annotated, Any, Literal, Protocol

import msgspec
import pyarrow as pa

from draftmark.arrays.table_sizes import estimate_table_bytes
from draftmark.catalog.access import Grants, Privilege, Role
from draftmark.catalog.schema import TableSchema
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.streams import PositionChange, StreamPosition
from draftmark.sql.binding.parameters import Parameters
from draftmark.sql.views import ViewDefinition

MAX_TIMEOUT_MS = 7 * 86_400_000
DEFAULT_MAX_ERROR = 0.02

_COLUMN_OVERHEAD_BYTES = 512

AnswerStatus = Literal["complete", "stale", "partial"]
UserSettings = tuple[tuple[str, str], ...]  # The sorted names and normalized values from ALTER ROLE ... SET.
ScramCredentials = tuple[bytes, bytes, bytes, int]


class QueryRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    sql: str
    mode: Literal["auto", "model", "exact"] = "auto"
    confidence: Annotated[float, msgspec.Meta(ge=0.95, le=0.999)] = 0.95
    max_error: Annotated[float, msgspec.Meta(ge=0)] = DEFAULT_MAX_ERROR
    timeout_ms: Annotated[float, msgspec.Meta(gt=0, le=MAX_TIMEOUT_MS)] | None = None
    min_watermark: str | None = None
    as_of: str | None = None
    lagging_shards: dict[str, str | None] | None = None
    time_zone: str = "UTC"
    now: Annotated[datetime, msgspec.Meta(tz=True)] | None = None
    include_group_ids: bool = False
    group_ids: tuple[str, ...] | None = None
    max_absolute_error: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    allow_partial: bool = True  # A PostgreSQL session has other defaults for these two.
    allow_wide: bool = True
    idempotency_key: str | None = None  # Of an INSERT.
    table_id: str | None = None  # That the table of an INSERT must have.
    # Of an INSERT without that key: a unique id, and the number of times that the client has sent it before.
    attempt: (
        tuple[Annotated[str, msgspec.Meta(max_length=128)], Annotated[int, msgspec.Meta(ge=0, le=1 << 31)]] | None
    ) = None


@dataclass(frozen=True)
class QueryResult:
    """The answer to one statement. `table` has the _low and _high columns; their indices are `bound_indices`."""

    table: pa.Table
    watermark: str
    confidence: float
    command: str = "SELECT"
    status: AnswerStatus = "complete"
    lagging_shards: dict[str, str | None] = field(default_factory=dict)
    max_error_met: bool = True
    rows_scanned: int = 0
    retained_since: str | None = None
    bound_indices: tuple[int, ...] = ()
    visible_error: str | None = None  # Its description. It is only computed without `allow_wide`.
    now: datetime | None = None  # The value of now(), if the statement uses it.
    group_ids: list[str] | None = None
    # These two accompany `group_ids`.
    schema_id: str | None = None  # Changes when a table of the query, or its set of columns, does.
    time_bucket_us: int | None = None
    rows_watermark: str | None = None  # Of a statement's stored rows, if `watermark` does not cover them yet.
    # Buffers by content type. It is None unless the result is cached and has been requested again.
    encoded_bodies: dict[bytes, Sequence[Any]] | None = field(default=None, compare=False)

    @cached_property
    def table_bytes(self) -> int:
        return estimate_table_bytes(self.table)

    @cached_property
    def size_bytes(self) -> int:
        return self.table.get_total_buffer_size() + sum(map(sys.getsizeof, self.group_ids or ()))


@dataclass(frozen=True)
class StreamedResult(QueryResult):
    """`table` has only the first rows. Dropping `more_rows` ends the query."""

    more_rows: AsyncIterator[pa.Table] = field(kw_only=True)


@dataclass(frozen=True)
class PreparedInsert:
    """The validated rows of an INSERT, which have the type `schema.to_public().to_arrow()`."""

    schema: TableSchema
    rows: pa.Table
    statement_digest: bytes  # Depends only on the text and the values that the client has sent.
    source_names: tuple[str, ...] = ()  # The tables and views that its query reads.
    previous_digest: bytes | None = None  # The `statement_digest` before `finalize-upgrade`, if it differed.

    @property
    def size_bytes(self) -> int:
        return self.rows.get_total_buffer_size() + _COLUMN_OVERHEAD_BYTES * self.rows.num_columns

    @property
    def command(self) -> str:
        return f"INSERT 0 {self.rows.num_rows}"


@dataclass(frozen=True)
class User:
    """A user as it was authenticated. `user_id` tells it from other users that have had its name."""

    name: str
    role: Role
    settings: UserSettings = ()
    user_id: bytes = b""
    password_salt: bytes = b""  # Identifies the password that it presented.
    grants: Grants = frozenset()
    mapped_roles: frozenset[str] | None = None  # From its groups, if an identity provider authenticated it.
    expires_at_s: float | None = None  # Since the Unix epoch.


class Gateway(Protocol):
    """Every method raises DraftmarkError on failure, and checks the role of `user`."""

    async def authenticate_token(self, token: str, client_host: str = "") -> User:
        """Return the user of the cluster token, or of a token of the form NAME:PASSWORD."""
        ...

    async def get_scram_credentials(self, user_name: str) -> tuple[User | None, ScramCredentials | None]:
        """Return the user and its SCRAM-SHA-256 (salt, stored key, server key, iteration count).

        An unknown user gets credentials too, so that it goes through the same exchange as a wrong password.
        With an LDAP directory it gets none, and needs `authenticate_password`.
        """
        ...

    async def authenticate_password(self, user_name: str, password: str, client_host: str) -> User:
        """Return the user of a new session, whose password the LDAP directory has accepted."""
        ...

    async def refresh_user(self, user: User) -> User:
        """Return the user of a session with its current role, or raise UNAUTHENTICATED if it was dropped."""
        ...

    async def list_tables(self, user: User) -> list[TableSchema]:
        """Return the public definitions of the tables that `user` may see."""
        ...

    async def list_views(self, user: User) -> list[ViewDefinition]:
        """Return the views that `user` may read, as of the last `list_tables` or later."""
        ...

    async def get_table(self, name: str, user: User, privilege: Privilege | None = None) -> TableSchema:
        """Return the table if `user` has `privilege` on it, or with None any privilege."""
        ...

    async def describe_statement(
        self, sql: str, time_zone: str, user: User, parameters: Parameters = None
    ) -> tuple[pa.Schema, tuple[int, ...]]:
        """Return the result schema and `bound_indices` of a statement, and set the types of its `parameters`."""
        ...

    async def execute_statement(self, request: QueryRequest, user: User) -> QueryResult: ...

    async def prepare_insert(self, request: QueryRequest, user: User) -> PreparedInsert:
        """Evaluate an INSERT without storing a row."""
        ...

    async def commit_inserts(
        self, inserts: Sequence[PreparedInsert], request: QueryRequest, user: User, require_client: Callable[[], None]
    ) -> None:
        """Store the rows of one transaction, and return once queries see them.

        `require_client` raises ConnectionError once the client has disconnected.
        """
        ...

    async def insert_rows(
        self,
        schema: TableSchema,
        rows: pa.Table,
        idempotency_key: str | None,
        user: User,
        is_local: bool = False,
        is_retry_only: bool = False,
    ) -> InsertResult:
        """Store `rows`, which are validated and have the type `schema.to_public().to_arrow()`.

        With `is_retry_only`, raise IDEMPOTENCY_CONFLICT if `idempotency_key` is new.
        """
        ...

    def require_local_shard(self) -> None:
        """Raise unless a node of this gateway's host holds a writable shard."""
        ...

    async def find_used_keys(self, schema: TableSchema, idempotency_keys: list[str]) -> list[str]:
        """Return the keys under which a batch was stored or begun."""
        ...

    async def has_unrecorded_files(self, schema: TableSchema) -> bool:
        """Return whether the table may hold files that were loaded without a permanent key."""
        ...

    async def exchange_position(self, schema: TableSchema, name: str, change: PositionChange | None) -> StreamPosition:
        """Apply `change` if the stream is at `change.expected`, and return the stream's position."""
        ...

    async def get_status(self) -> dict[str, Any]: ...

    async def update_metrics(self) -> None:
        """Bring the gauges in the Prometheus registry up to date."""
        ...

    def check_readiness(self, lists_nodes: bool) -> dict[str, Any]:
        """Return the body of GET /ready, or raise UNAVAILABLE with the reason."""
        ...
