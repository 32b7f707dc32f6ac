"""The threads on which a node fits and merges. A tick's deltas have normal priority, and all other work a lower one."""

import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil

from draftmark.controller.model_messages import TrainingQueue

# At the lowest priority, a preempted thread that holds the GIL would stall the node's event loop on a busy host.
TRAINING_NICENESS = 10
# Background scans have niceness 5, and must not starve the jobs that keep the number of models low.
_RAISED_NICENESSES = {TrainingQueue.URGENT: 2, TrainingQueue.MERGE: 3, TrainingQueue.BULK: 4}
_CORES_PER_SLOT = 3
_DELTA_THREAD_COUNT = 3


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
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else psutil.cpu_count()
    return max(1, core_count // _CORES_PER_SLOT)
