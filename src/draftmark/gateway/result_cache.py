"""A cache of answers for dashboards, which repeat their queries."""

import time
from collections import OrderedDict
from collections.abc import Hashable

from draftmark.gateway.api import QueryResult

MAX_SIZE_BYTES = 64 << 20
# Keys name the view, so an entry is never wrong about its rows. The age limit is how far now() may be behind.
MAX_AGE_S = 1.0

_ENTRY_OVERHEAD_BYTES = 4096


class ResultCache:
    """Entries leave in insertion order, which is also the order in which they expire."""

    def __init__(self) -> None:
        self._entries: OrderedDict[Hashable, tuple[QueryResult, float, int]] = OrderedDict()
        self._size_bytes = 0

    def get_result(self, key: Hashable) -> QueryResult | None:
        self._evict_entries()
        entry = self._entries.get(key)
        return entry[0] if entry else None

    def put_result(self, key: Hashable, result: QueryResult, key_size_bytes: int) -> None:
        size_bytes = result.table.get_total_buffer_size() + key_size_bytes + _ENTRY_OVERHEAD_BYTES
        if size_bytes <= MAX_SIZE_BYTES // 8 and key not in self._entries:
            self._entries[key] = (result, time.monotonic() + MAX_AGE_S, size_bytes)
            self._size_bytes += size_bytes
            self._evict_entries()

    def _evict_entries(self) -> None:
        now = time.monotonic()
        while self._entries and (self._size_bytes > MAX_SIZE_BYTES or next(iter(self._entries.values()))[1] < now):
            self._size_bytes -= self._entries.popitem(last=False)[1][2]
