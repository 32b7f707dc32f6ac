"""The RPC methods that write to a shard's log. All of them are idempotent and go to the shard's primary."""

import msgspec

from draftmark.catalog.schema import TableSchema
from draftmark.rpc import Method
from draftmark.storage.shard_store import TableState


class PrimaryTime(msgspec.Struct, frozen=True, array_like=True):
    primary_id: int  # Random for each term of a primary.
    time_s: float  # On its monotonic clock.


class WriteOrder(msgspec.Struct, frozen=True, array_like=True):
    """See write_order.py."""

    confirmed_time: PrimaryTime | None  # When the clients of the entry's rows were still waiting. None without rows.
    keyed_age_s: float | None = None  # Since the start of its latest write to a table with a primary key, if any.
    is_resent: bool = False  # Whether the previous entry was refused.
    is_deletion: bool = False
    kept_entry_id: int = 0  # Of a refused entry that the primary has kept, which replaces that of the request.


class WriteRequest(msgspec.Struct, frozen=True, array_like=True):
    shard_id: int
    entry: memoryview  # The output of storage.commands.encode_entry.
    order: WriteOrder | None = None  # Release 0.5.0 ignores it, and sends no `time`.


class WriteResponse(msgspec.Struct, frozen=True, array_like=True):
    results: bytes  # The input of storage.commands.decode_results.
    time: PrimaryTime | None = None
    is_refused: bool = False  # Because of `order`. No command was applied.
    kept_entry_id: int = 0  # If the primary keeps the refused entry, so that it need not be sent again.


class CloseTickRequest(msgspec.Struct, frozen=True):
    shard_id: int
    tick: int
    after_tick: int
    lookup_timeout_s: float = 0.0  # How long to wait for the lookups of primary keys.
    # The `after_tick` of each replaced table that earlier ticks could not count. Its lookups are not awaited.
    uncounted_ticks: dict[str, int] = {}


class CloseTickResponse(msgspec.Struct, frozen=True):
    # Rows in (after_tick, tick] by table_id. Tables without such rows are absent. A replaced table has None until the
    # lookups through `tick` have finished.
    row_counts: dict[str, int | None]


class DropRowsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    table_id: str
    through_tick: int | None = None  # None drops the table, including rows that arrive later.


class DropRowsResponse(msgspec.Struct, frozen=True):
    pass


class TableStateRequest(msgspec.Struct, frozen=True):
    shard_id: int
    schema: TableSchema


WRITE = Method("store.write", WriteRequest, WriteResponse, "ingest")
CLOSE_TICK = Method("store.close_tick", CloseTickRequest, CloseTickResponse)
DROP_ROWS = Method("store.drop_rows", DropRowsRequest, DropRowsResponse)
READ_TABLE_STATE = Method("store.read_table_state", TableStateRequest, TableState)
