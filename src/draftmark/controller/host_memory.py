"""The memory of this host, or of this process's cgroup or one of its ancestors if that has less."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
_MEMBERSHIP_FILE = Path("/proc/self/cgroup")


class HostMemory(NamedTuple):
    total_bytes: int
    available_bytes: int


def read_host_memory() -> HostMemory:
    memory = psutil.virtual_memory()
    total_bytes, available_bytes = memory.total, memory.available
    membership = _MEMBERSHIP_FILE.read_text() if _MEMBERSHIP_FILE.exists() else ""
    path = Path(membership.partition("0::/")[2].partition("\n")[0])
    for directory in (_CGROUP_DIRECTORY / each for each in (path, *path.parents)):
        with suppress(OSError, ValueError):  # The cgroup has no memory controller, or its limit is "max".
            limit_bytes = int((directory / "memory.max").read_text())
            usage = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
            total_bytes = min(total_bytes, limit_bytes)
            available_bytes = min(available_bytes, limit_bytes - int(usage["anon"]))
    return HostMemory(total_bytes, available_bytes)
