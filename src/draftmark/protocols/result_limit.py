"""The limit on the results that a gateway holds for its clients, over both protocols."""

import time
from collections.abc import Callable

from draftmark.errors import DraftmarkError, ErrorCode

MAX_HELD_RESULT_BYTES = 1 << 30
MAX_UNCOUNTED_RESULT_BYTES = 16 << 10  # Per connection; the limits on connections bound the total.
MIN_STALL_S = 2.0

_MAX_BUFFER_BYTES = 2 << 20  # The encoded slice that is being sent, and its copy in the transport.
_MAX_SMALL_RESULT_BYTES = 4 << 20
# Large results leave room for small ones, and those of one user leave room for other users.
_LARGE_RESULT_SHARE = 7 / 8
_USER_SHARE = 3 / 4


def add_buffer_bytes(table_bytes: int) -> int:
    """Return the memory that a table takes while it is sent."""
    return table_bytes + min(3 * table_bytes, _MAX_BUFFER_BYTES)


class ResultHolder:
    """The unsent results of one connection."""

    def __init__(self, limit: "ResultLimit", user_name: str, abort_connection: Callable[[], None]) -> None:
        self._limit = limit
        self.user_name = user_name
        self.abort_connection = abort_connection
        self.size_bytes = 0
        self.progress_time = 0.0

    def record_progress(self) -> None:
        self.progress_time = time.monotonic()

    def reserve_bytes(self, size_bytes: int) -> None:
        self.record_progress()
        if self.size_bytes + size_bytes > MAX_UNCOUNTED_RESULT_BYTES:
            self._limit.admit_result(self, size_bytes)
        self.size_bytes += size_bytes

    def release_bytes(self, size_bytes: int) -> None:
        self.size_bytes -= size_bytes
        if not self.size_bytes:
            self._limit.holders.discard(self)


class ResultLimit:
    """When a result does not fit, closes connections that have read nothing for MIN_STALL_S, or else refuses it."""

    def __init__(self) -> None:
        self.holders: set[ResultHolder] = set()

    def admit_result(self, holder: ResultHolder, size_bytes: int) -> None:
        size_bytes += holder.size_bytes
        capacity_bytes = MAX_HELD_RESULT_BYTES * (_LARGE_RESULT_SHARE if size_bytes > _MAX_SMALL_RESULT_BYTES else 1)
        if holder in self.holders and size_bytes > _USER_SHARE * capacity_bytes:
            raise _build_overload_error()
        same_user = {other for other in self.holders - {holder} if other.user_name == holder.user_name}
        self._evict_stalled_holders(same_user, _USER_SHARE * capacity_bytes - size_bytes)
        self._evict_stalled_holders(self.holders - {holder}, capacity_bytes - size_bytes)
        self.holders.add(holder)

    def _evict_stalled_holders(self, holders: set[ResultHolder], max_total_bytes: float) -> None:
        excess_bytes = sum(holder.size_bytes for holder in holders) - max(max_total_bytes, 0)
        if excess_bytes <= 0:
            return
        now = time.monotonic()
        stalled = [holder for holder in holders if now - holder.progress_time >= MIN_STALL_S]
        if sum(holder.size_bytes for holder in stalled) < excess_bytes:
            raise _build_overload_error()
        stalled.sort(key=lambda holder: holder.size_bytes * (now - holder.progress_time))
        while excess_bytes > 0 and stalled:
            holder = stalled.pop()
            excess_bytes -= holder.size_bytes
            self.holders.discard(holder)
            holder.abort_connection()


def _build_overload_error() -> DraftmarkError:
    return DraftmarkError(
        ErrorCode.OVERLOADED,
        f"unread results and open portals are at the gateway's limit of {MAX_HELD_RESULT_BYTES >> 20} MiB, or at this "
        "user's share of it; retry later",
    )


RESULT_LIMIT = ResultLimit()  # Of this process.
