"""Shares the results of majority reads among the gateway processes of one host, through inherited memory."""

import mmap
import os
import struct
import time
from dataclasses import dataclass, field
from typing import NamedTuple

_RESULT = struct.Struct("dqq")  # The fields of ReadResult, and a hash of them and the incarnation.
_CLAIMED_AT_INDEX, _SHARED_AT_INDEX = 0, 1
_RESULT_OFFSET = 16


class ReadResult(NamedTuple):
    sent_at_s: float  # By time.monotonic(), which a process and its forks have in common.
    max_value: int  # Over a majority of the coordinator's members.


NO_RESULT = ReadResult(float("-inf"), 0)


class SharedRead:
    """The latest majority read of one key by this process or by any fork of it.

    There is no lock, which a paused process could hold. A race can duplicate a read, or hide a result or replace it
    with an older one, so it only costs time. `claimed_at_s` and `shared_at_s` are scheduling hints.
    """

    def __init__(self) -> None:
        self.incarnation = b""  # Private to this process. It sees only the results of processes with the same one.
        self._memory = mmap.mmap(-1, mmap.PAGESIZE)
        self._times_s = memoryview(self._memory).cast("d")

    def get_result(self) -> ReadResult:
        sent_at_s, max_value, checksum = _RESULT.unpack_from(self._memory, _RESULT_OFFSET)
        result = ReadResult(sent_at_s, max_value)
        return result if checksum == hash((*result, self.incarnation)) else NO_RESULT

    def publish_result(self, result: ReadResult) -> None:
        if result.sent_at_s > self.get_result().sent_at_s:
            _RESULT.pack_into(self._memory, _RESULT_OFFSET, *result, hash((*result, self.incarnation)))

    @property
    def claimed_at_s(self) -> float:
        """When a process last started a read."""
        return self._times_s[_CLAIMED_AT_INDEX]

    @claimed_at_s.setter
    def claimed_at_s(self, time_s: float) -> None:
        self._times_s[_CLAIMED_AT_INDEX] = time_s

    @property
    def shared_at_s(self) -> float:
        """When a read last served more than one query."""
        return self._times_s[_SHARED_AT_INDEX]

    @shared_at_s.setter
    def shared_at_s(self, time_s: float) -> None:
        self._times_s[_SHARED_AT_INDEX] = time_s


class SharedLease:
    """Selects one of the processes that forked from its creator. A race can select two until their next calls."""

    def __init__(self) -> None:
        self._cells = memoryview(mmap.mmap(-1, mmap.PAGESIZE)).cast("d")  # The holder's process id, and the expiry.

    def acquire_lease(self, duration_s: float) -> bool:
        """Take or renew the lease for `duration_s`, and return True, unless another process holds it."""
        cells, now_s = self._cells, time.monotonic()
        if is_available := cells[0] == os.getpid() or cells[1] <= now_s:
            cells[0], cells[1] = os.getpid(), now_s + duration_s
        return is_available


@dataclass(frozen=True)
class SharedReads:
    """The reads, and the lease for audits, that the gateways of one cluster may share."""

    view: SharedRead = field(default_factory=SharedRead)
    catalog_version: SharedRead = field(default_factory=SharedRead)
    audit_lease: SharedLease = field(default_factory=SharedLease)
