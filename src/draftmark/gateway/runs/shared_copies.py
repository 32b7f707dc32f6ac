"""One copy in memory of a cached file, which the processes of a host share. Every function blocks.

A mapping of the file itself would follow each later change: a page that the disk returns damaged, or a truncation. The
copy is an anonymous file, which is verified once and ends with its last user. Each user holds a lock on one byte of the
cached file, whose offset encodes its process id and descriptor. So the kernel lists the users, whichever of them die.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np

_FILE_LOCK = struct.Struct("hhqqi4x")  # struct flock
_DESCRIPTOR_BITS, _MAX_LOCK_OFFSET = 32, 1 << 62
_VERIFIED_SEALS = fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_HUGE_PAGE_BYTES = 2 << 20
_COPY_TIMEOUT_S, _MIN_COPY_BYTES_PER_S = 0.3, 50_000_000  # Of another process, which may be paused.
_POLL_INTERVAL_S = 0.002

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_int64
_libc.mmap.restype = ctypes.c_ssize_t
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


def open_shared_copy(path: Path, name: str, is_intact: Callable[[memoryview], bool]) -> np.ndarray | None:
    """Return the read-only content, or None if the file is damaged. `name` identifies the file within the host.

    While the result's `base` lives, other processes can find the copy, and the file has a shared `flock`.
    """
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(path.open("rb", buffering=0))
        size_bytes = os.fstat(file.fileno()).st_size
        _lock_file(file, _COPY_TIMEOUT_S + size_bytes / _MIN_COPY_BYTES_PER_S)
        if (descriptor := _open_existing_copy(file, name)) is not None:
            stack.callback(os.close, descriptor)
            data = _map_huge_pages(descriptor)
        else:
            stack.callback(os.close, descriptor := os.memfd_create(name, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING))
            if not size_bytes or not is_intact((data := _copy_file(file, descriptor, size_bytes)).data):
                return None
            fcntl.fcntl(descriptor, fcntl.F_ADD_SEALS, _VERIFIED_SEALS)
        offset = os.getpid() << _DESCRIPTOR_BITS | descriptor
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, _FILE_LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, offset, 1, 0))
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        weakref.finalize(data.base, stack.pop_all().close)
        return data


def _lock_file(file: BinaryIO, timeout_s: float) -> None:
    """The first user gets an exclusive lock, for which the others wait while it makes the copy."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        for mode in (fcntl.LOCK_EX, fcntl.LOCK_SH):
            with contextlib.suppress(BlockingIOError):
                return fcntl.flock(file, mode | fcntl.LOCK_NB)
        time.sleep(_POLL_INTERVAL_S)


def _list_lock_offsets(file: BinaryIO, start: int = 0, stop: int = _MAX_LOCK_OFFSET) -> Iterator[int]:
    if start < stop:
        query = _FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, stop - start, 0)
        lock_type, _, offset, length, _ = _FILE_LOCK.unpack(fcntl.fcntl(file, fcntl.F_OFD_GETLK, query))
        if lock_type != fcntl.F_UNLCK and length == 1:
            yield offset
            yield from _list_lock_offsets(file, start, offset)
            yield from _list_lock_offsets(file, offset + 1, stop)


def _open_existing_copy(file: BinaryIO, name: str) -> int | None:
    """A user may be in another container, and its descriptor may have been closed and reused meanwhile."""
    expected_target = f"/memfd:{name} (deleted)"
    for offset in _list_lock_offsets(file):
        link = "/proc/{}/fd/{}".format(*divmod(offset, 1 << _DESCRIPTOR_BITS))
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, reference := os.open(link, os.O_PATH))  # Unlike a real open, it has no effect.
            if os.readlink(own_link := f"/proc/self/fd/{reference}") == expected_target:
                stack.callback(os.close, descriptor := os.open(own_link, os.O_RDONLY))
                if fcntl.fcntl(descriptor, fcntl.F_GET_SEALS) & _VERIFIED_SEALS == _VERIFIED_SEALS:
                    return os.dup(descriptor)
    return None


def _copy_file(file: BinaryIO, descriptor: int, size_bytes: int) -> np.ndarray:
    """If `file` has become shorter or has an unreadable page, the copy ends in zeros."""
    os.ftruncate(descriptor, size_bytes)
    for offset in range(0, size_bytes, _HUGE_PAGE_BYTES):  # A range without any page cannot become a huge one.
        os.pwrite(descriptor, b"\0", offset)
    data, offset = _map_huge_pages(descriptor), 0
    try:
        while offset < size_bytes and (count := os.sendfile(descriptor, file.fileno(), offset, size_bytes - offset)):
            offset += count
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    return data


def _map_huge_pages(descriptor: int) -> np.ndarray:
    """Scattered reads take over twice as long without huge pages. Those need an aligned address, and Linux 6.1."""
    size_bytes = os.fstat(descriptor).st_size
    reserved = np.frombuffer(mmap.mmap(-1, size_bytes + _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ), np.uint8)
    data = reserved[-reserved.ctypes.data % _HUGE_PAGE_BYTES :][:size_bytes]
    if _libc.mmap(data.ctypes.data, size_bytes, mmap.PROT_READ, mmap.MAP_SHARED | _MAP_FIXED, descriptor, 0) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    _libc.madvise(data.ctypes.data, size_bytes - size_bytes % _HUGE_PAGE_BYTES, _MADV_COLLAPSE)
    return data
