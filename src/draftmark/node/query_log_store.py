"""A node's copy of the query log, in memory. Entries are opaque here; gateway/query_log.py encodes them."""

from collections import defaultdict, deque

import msgspec

from draftmark.rpc import Empty, Method, RpcServer

MAX_LOG_BYTES = 8 << 20
MAX_USER_ENTRY_COUNT = 1000


class LogEntries(msgspec.Struct, frozen=True):
    by_user: dict[bytes, list[bytes]]  # By user id, oldest first.


class LogRequest(msgspec.Struct, frozen=True):
    user_id: bytes | None  # None selects all users.


APPEND_QUERIES = Method("query_log.append.v1", LogEntries, Empty)
READ_QUERIES = Method("query_log.read.v1", LogRequest, LogEntries)


class QueryLogStore:
    def __init__(self) -> None:
        self._entries: defaultdict[bytes, deque[bytes]] = defaultdict(deque)
        self._size_bytes = 0

    def register_methods(self, server: RpcServer) -> None:
        server.register(APPEND_QUERIES, self.append_entries)
        server.register(READ_QUERIES, self.read_entries)

    async def append_entries(self, request: LogEntries) -> Empty:
        for user_id, new_entries in request.by_user.items():
            entries = self._entries[user_id]
            entries.extend(new_entries)
            self._size_bytes += sum(map(len, new_entries))
            while len(entries) > MAX_USER_ENTRY_COUNT:
                self._size_bytes -= len(entries.popleft())
        if self._size_bytes > MAX_LOG_BYTES:
            self._evict_entries()
        return Empty()

    async def read_entries(self, request: LogRequest) -> LogEntries:
        return LogEntries({key: list(each) for key, each in self._entries.items() if request.user_id in (None, key)})

    def _evict_entries(self) -> None:
        """Limit each user to an equal share of 7/8 of MAX_LOG_BYTES, so that a busy user displaces no other."""
        share_bytes = MAX_LOG_BYTES * 7 // 8 // len(self._entries)
        self._size_bytes = 0
        for user_id, entries in list(self._entries.items()):
            size_bytes = sum(map(len, entries))
            while size_bytes > share_bytes:
                size_bytes -= len(entries.popleft())
            self._size_bytes += size_bytes
            if not entries:
                del self._entries[user_id]
