"""The threads on which a node fits and merges. A tick's deltas have normal priority, and all other work a lower one."""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from draftmark.concurrency.cores import count_usable_cores, read_host_times_s
from draftmark.controller.model_messages import TrainingQueue

# At the lowest priority, a preempted thread that holds the GIL would stall the node's event loop on a busy host.
TRAINING_NICENESS = 10
# Background scans have niceness 5, and must not starve the jobs that keep the number of models low.
_RAISED_NICENESSES = {TrainingQueue.URGENT: 2, TrainingQueue.MERGE: 3, TrainingQueue.BULK: 4}
_CORES_PER_SLOT = 3
_DELTA_THREAD_COUNT = 3
MIN_SPARE_SLOT_COUNT = 2
_MIN_LOAD_INTERVAL_S = 0.15


def create_training_executor(
    thread_count: int, queue: TrainingQueue | None = None, is_merger: bool = False
) -> ThreadPoolExecutor:
    # A host with more slots has cores that the scan threads leave free, and may share them with gateways.
    # A window's merger takes only one core, and deltas accumulate while it waits for that.
    is_raised = count_training_slots() == 1 or (is_merger and queue is TrainingQueue.URGENT)
    niceness = _RAISED_NICENESSES.get(queue, TRAINING_NICENESS) if queue and is_raised else TRAINING_NICENESS
    return ThreadPoolExecutor(thread_count, "training", _lower_thread_priority, (niceness,))


def create_delta_executors() -> dict[bool, ThreadPoolExecutor]:
    """Return threads of normal priority, by `BuildModelRequest.is_large`. Small deltas mostly hold the GIL."""
    return {False: ThreadPoolExecutor(1, "delta"), True: ThreadPoolExecutor(_DELTA_THREAD_COUNT, "delta")}


def _lower_thread_priority(niceness: int) -> None:
    if sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        thread_id = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread_id, max(niceness, os.getpriority(os.PRIO_PROCESS, thread_id)))


def count_training_slots() -> int:
    """Return the number of concurrent tasks of each TrainingQueue on this host."""
    return max(1, count_usable_cores() // _CORES_PER_SLOT)


class SpareCoreMeter:
    """Limits the tasks that can wait, such as those of plans and of OPTIMIZE TABLE, to the idle cores of the host.

    Niceness does not suffice, because Linux gives the session of each node the weight of a gateway.
    """

    def __init__(self) -> None:
        self._read_at_s, self._times_s, self._idle_core_count = time.monotonic(), read_host_times_s(), 0

    def count_slots(self) -> int:
        """Return the cores that were idle in the last interval between calls, but at least MIN_SPARE_SLOT_COUNT."""
        if (now_s := time.monotonic()) - self._read_at_s >= _MIN_LOAD_INTERVAL_S:
            previous_s, self._times_s, self._read_at_s = self._times_s, read_host_times_s(), now_s
            idle_s, total_s = (new - old for new, old in zip(self._times_s, previous_s, strict=True))
            self._idle_core_count = round(count_usable_cores() * idle_s / total_s) if total_s > 0 else 0
        return max(self._idle_core_count, MIN_SPARE_SLOT_COUNT)
