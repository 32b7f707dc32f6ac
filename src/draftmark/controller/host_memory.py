"""The memory of this host, or of this container if its cgroup has less."""

from pathlib import Path
from typing import NamedTuple

import psutil

_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


class HostMemory(NamedTuple):
    total_bytes: int
    available_bytes: int


def read_host_memory() -> HostMemory:
    memory = psutil.virtual_memory()
    try:
        limit_bytes = int((_CGROUP_DIRECTORY / "memory.max").read_text())
        usage = dict(line.split() for line in (_CGROUP_DIRECTORY / "memory.stat").read_text().splitlines())
    except (OSError, ValueError):  # There is no cgroup, or its limit is "max".
        return HostMemory(memory.total, memory.available)
    return HostMemory(min(memory.total, limit_bytes), min(memory.available, limit_bytes - int(usage["anon"])))
