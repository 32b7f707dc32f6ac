"""The cores that this process may use, and their load."""

import os
import sys

import psutil


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def read_host_times_s() -> tuple[float, float]:
    """Return the idle time and the total time of the cores that this process may use."""
    times = psutil.cpu_times(percpu=True)
    if sys.platform == "linux":
        core_ids = os.sched_getaffinity(0)
        times = [each for index, each in enumerate(times) if index in core_ids]
    return sum(each.idle + getattr(each, "iowait", 0.0) for each in times), sum(map(sum, times))
