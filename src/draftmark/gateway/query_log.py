"""The query log. Gateways send their entries to the nodes of the first shard, and a reader merges those copies."""

import asyncio
import time
from collections import defaultdict, deque
from functools import partial

import msgspec
import pyarrow as pa

from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest, QueryResult, User
from draftmark.node.query_log_store import APPEND_QUERIES, MAX_USER_ENTRY_COUNT, READ_QUERIES, LogEntries, LogRequest
from draftmark.sql.query_log_table import QUERY_LOG_TABLE

MAX_LOGGED_SQL_LENGTH = 1000
# An entry is a MessagePack array of these fields.
QUERIES_SCHEMA = pa.schema({column.name: column.arrow_type for column in QUERY_LOG_TABLE.columns})

_FLUSH_INTERVAL_S = 0.5
_READ_DELAY_S = 1.5 * _FLUSH_INTERVAL_S
_CALL_TIMEOUT_S = 3.0

_encode_entry = msgspec.msgpack.Encoder().encode


class QueryLog:
    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._gateway_id = context.process_name
        self._unsent: defaultdict[bytes, deque[bytes]] = defaultdict(partial(deque, maxlen=MAX_USER_ENTRY_COUNT))

    def record_query(self, user: User, request: QueryRequest, duration_s: float, outcome: QueryResult | str) -> None:
        """`outcome` is the answer or an error code."""
        started_us = int((time.time() - duration_s) * 1e6)
        fields = (
            (None, None, outcome) if isinstance(outcome, str) else (outcome.rows_scanned, outcome.max_error_met, None)
        )
        sql = request.sql[:MAX_LOGGED_SQL_LENGTH]
        entry = (started_us, user.name, self._gateway_id, request.mode, int(duration_s * 1e6) / 1000, *fields, sql)
        self._unsent[user.user_id].append(_encode_entry(entry))

    async def run_flushes(self) -> None:
        while True:
            await asyncio.sleep(_FLUSH_INTERVAL_S)
            if self._unsent:
                entries = LogEntries({user_id: list(each) for user_id, each in self._unsent.items()})
                self._unsent.clear()
                for address in list_first_shard_addresses(self._context):
                    self._context.rpc_client.send(address, APPEND_QUERIES, entries)

    async def list_queries(self, user: User) -> pa.Table:
        """Return the entries that `user` may see, newest first, once every gateway has had time to send its own."""
        request = LogRequest(None if user.role == "admin" else user.user_id)

        async def read_copy(address: str) -> LogEntries | None:
            try:
                return await self._context.rpc_client.call(address, READ_QUERIES, request, _CALL_TIMEOUT_S)
            except DraftmarkError:
                return None

        await asyncio.sleep(_READ_DELAY_S)
        copies = list(filter(None, await asyncio.gather(*map(read_copy, list_first_shard_addresses(self._context)))))
        if not copies:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "none of the nodes that hold the query log answers")
        return await asyncio.to_thread(_merge_copies, copies)


def list_first_shard_addresses(context: ProcessContext) -> list[str]:
    shards, nodes = context.topology.shards, context.topology.nodes
    return [nodes[key].address for key in (shards[min(shards)].replicas if shards else ()) if key in nodes]


def _merge_copies(copies: list[LogEntries]) -> pa.Table:
    entries = {entry for copy in copies for user_entries in copy.by_user.values() for entry in user_entries}
    rows = [msgspec.msgpack.decode(entry) for entry in entries]
    columns = [[row[index] for row in rows] for index in range(len(QUERIES_SCHEMA))]
    return pa.table(columns, schema=QUERIES_SCHEMA).sort_by([("started_at", "descending")])
