"""Prefetching of the next batch of records, spread over the arithmetic of the current one.

A CPU tracks only a few dozen cache misses at a time. It stalls on further prefetches, or drops them.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.spans import prefetch_item
from draftmark.model.vectors import LANE_COUNT

_LINE_BYTES = 64
_MAX_SECTION_BYTES = 512  # The hardware prefetcher follows a longer section.
_MAX_OFFSET_COUNT = 192
_STATE_DTYPE = np.dtype(
    [(name, np.int64) for name in ("offset_count", "issued_count", "offsets_per_step", "step_count")]
)


class PrefetchQueue(NamedTuple):
    state: np.ndarray  # _STATE_DTYPE [1]
    offsets: np.ndarray  # In bytes from the start of a record.
    record_starts: np.ndarray  # [lane]


def allocate_prefetch_queue() -> PrefetchQueue:
    offsets = np.empty(_MAX_OFFSET_COUNT, np.int64)
    return PrefetchQueue(np.zeros(1, _STATE_DTYPE), offsets, np.zeros(LANE_COUNT, np.int64))


@compile_helper
def clear_sections(queue: PrefetchQueue) -> None:
    queue.state[0].offset_count = queue.state[0].issued_count = 0


@compile_helper
def add_section(queue: PrefetchQueue, start: int, size: int) -> None:
    """Add offsets that touch each line of a section, in a record that is aligned to 8 bytes."""
    state, offset, last = queue.state[0], start & -8, (start + min(size, _MAX_SECTION_BYTES) - 1) & -8
    while state.offset_count < _MAX_OFFSET_COUNT:
        offset, below, above = min(offset, last), -_LINE_BYTES, 1 << 62
        for index in range(state.offset_count):
            other = queue.offsets[index]
            below, above = (
                max(below, other if other <= offset else below),
                min(above, other if other >= offset else above),
            )
        if above - below > _LINE_BYTES:  # Else the offset shares its line with one of those two.
            queue.offsets[state.offset_count] = offset
            state.offset_count += 1
        if offset >= last:
            break
        offset += _LINE_BYTES


@compile_helper
def _issue_prefetches(records: np.ndarray, queue: PrefetchQueue, count: int) -> None:
    state = queue.state[0]
    stop = min(state.issued_count + count, state.offset_count)
    for index in range(state.issued_count, stop):
        section = records[queue.offsets[index] :]
        for lane in range(LANE_COUNT):
            prefetch_item(section, queue.record_starts[lane])
    state.issued_count = stop


@compile_helper
def advance_prefetch(records: np.ndarray, queue: PrefetchQueue) -> None:
    """Prefetch one step's share of the offsets. A batch is expected to take as many steps as the previous one."""
    queue.state[0].step_count += 1
    _issue_prefetches(records, queue, queue.state[0].offsets_per_step)


@compile_helper
def start_prefetch(records: np.ndarray, items: np.ndarray, queue: PrefetchQueue) -> None:
    """Finish the previous batch, and begin with the records of `items`."""
    state = queue.state[0]
    _issue_prefetches(records, queue, state.offset_count)
    for lane in range(LANE_COUNT * (len(items) > 0)):
        queue.record_starts[lane] = items[min(lane, len(items) - 1)].record_start
    state.issued_count = 0 if len(items) else state.offset_count
    state.offsets_per_step, state.step_count = state.offset_count // max(state.step_count - 1, 1) + 1, 0
