"""A cache of answers for dashboards, which repeat their queries."""

import dataclasses
import math
import time
from collections import OrderedDict
from collections.abc import Hashable

from draftmark.gateway.api import QueryResult

MAX_SIZE_BYTES = 64 << 20
MAX_CLOCK_AGE_S = 1.0  # How far now() may be behind in a cached answer.

_ENTRY_OVERHEAD_BYTES = 4096
_ENCODED_BYTES_PER_CELL = 16  # Beyond the cell's size in the table.


@dataclasses.dataclass(slots=True)
class _CachedResult:
    result: QueryResult
    expiry_time: float
    size_bytes: int


class ResultCache:
    """Holds the answers at one watermark, and evicts the least recently used."""

    def __init__(self) -> None:
        self._entries: OrderedDict[Hashable, _CachedResult] = OrderedDict()
        self._size_bytes = 0
        self._tick = 0

    def get_result(self, tick: int, key: Hashable) -> QueryResult | None:
        """From its first hit on, an entry also keeps the response bodies that are encoded from it."""
        if tick > self._tick:
            self._entries.clear()
            self._tick, self._size_bytes = tick, 0
        entry = self._entries.get(key) if tick == self._tick else None
        if entry is None:
            return None
        if entry.expiry_time < time.monotonic():
            self._size_bytes -= self._entries.pop(key).size_bytes
            return None
        self._entries.move_to_end(key)
        if entry.result.encoded_bodies is None:
            entry.result = dataclasses.replace(entry.result, rows_scanned=0, encoded_bodies={})
            self._grow_entry(entry, entry.size_bytes + _ENCODED_BYTES_PER_CELL * math.prod(entry.result.table.shape))
        return entry.result

    def put_result(self, tick: int, key: Hashable, result: QueryResult, key_size_bytes: int, reads_clock: bool) -> None:
        size_bytes = result.table_bytes + key_size_bytes + _ENTRY_OVERHEAD_BYTES
        if tick == self._tick and size_bytes <= MAX_SIZE_BYTES // 8 and key not in self._entries:
            self._entries[key] = entry = _CachedResult(
                result, time.monotonic() + MAX_CLOCK_AGE_S if reads_clock else math.inf, 0
            )
            self._grow_entry(entry, size_bytes)

    def _grow_entry(self, entry: _CachedResult, size_bytes: int) -> None:
        entry.size_bytes += size_bytes
        self._size_bytes += size_bytes
        while self._size_bytes > MAX_SIZE_BYTES:
            self._size_bytes -= self._entries.popitem(last=False)[1].size_bytes
