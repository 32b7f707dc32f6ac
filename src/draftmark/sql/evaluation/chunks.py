"""Runs a computation on rows in chunks, whose memory and steps are bounded whatever the rows hold.

The computation charges the current chunk before it allocates. If that passes a limit, the chunk is abandoned and
restarted with fewer rows, so it must have no side effects. One row is always attempted. Unlike a query's budget, the
limits also hold for inserts and training. journal/bounded-evaluation.md has the design.
"""

from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import TypeVar

from draftmark.concurrency.query_budget import ByteScope, charge_bytes, check_budget

MAX_CHUNK_BYTES = 64 << 20
MAX_STEP_BYTES = 1 << 20  # An operation on an array of Python strings holds the GIL, and so delays other queries.

_MAX_CHUNK_ROW_COUNT = 1 << 20
_MAX_DECIMAL_ROW_COUNT = 1 << 15  # Of one step, which then takes at most 45 MB and a fraction of a second.
_MIN_DECIMAL_BYTES = 112
_MIN_STEP_ROW_BYTES = 200  # An operation on Python strings also has a cost per row.
_MIN_BUDGET_CHARGE_BYTES = 1 << 20  # Spares small evaluations the cost of the query's budget.
_TARGET_LOAD = 0.8
_MAX_GROWTH_FACTOR = 4

ResultT = TypeVar("ResultT")


class _ChunkOverflowError(Exception):
    """The current chunk has too many rows."""


class EvaluationChunk:
    """The computation lowers `size_bytes` when it frees memory."""

    __slots__ = ("_budget_bytes", "load", "row_count", "size_bytes")

    def __init__(self, row_count: int) -> None:
        self.row_count = row_count
        self.size_bytes = self._budget_bytes = 0
        self.load = 0.0  # The highest share of a limit so far.

    def _raise_load(self, load: float) -> None:
        if load > self.load:
            self.load = load
            if load > 1 and self.row_count > 1:
                raise _ChunkOverflowError

    def add_bytes(self, size_bytes: int) -> None:
        self.size_bytes += size_bytes
        self._raise_load(self.size_bytes / MAX_CHUNK_BYTES)
        if self.size_bytes - self._budget_bytes > _MIN_BUDGET_CHARGE_BYTES:
            charge_bytes(self.size_bytes - self._budget_bytes, "the values of an expression")
            self._budget_bytes = self.size_bytes

    def add_decimal_step(self) -> None:
        """Charge an operation that reads or builds a Decimal for each row. The caller charges longer ones later."""
        self._raise_load(self.row_count / _MAX_DECIMAL_ROW_COUNT)
        self.add_bytes(_MIN_DECIMAL_BYTES * self.row_count)

    def add_text_step(self, measure_bytes: Callable[[], int]) -> None:
        """Charge an operation that reads or builds texts of `measure_bytes()`, which may take time for each row."""
        row_bytes = _MIN_STEP_ROW_BYTES * self.row_count
        self._raise_load(row_bytes / MAX_STEP_BYTES)
        size_bytes = row_bytes + measure_bytes()
        self._raise_load(size_bytes / MAX_STEP_BYTES)
        self.add_bytes(size_bytes)


_current_chunk: ContextVar[EvaluationChunk] = ContextVar("chunk")
get_chunk = _current_chunk.get


def charge_chunk(size_bytes: int, description: str) -> None:
    """Count `size_bytes` against the current chunk or, outside of one, against the query's budget."""
    if chunk := _current_chunk.get(None):
        chunk.add_bytes(size_bytes)
    else:
        charge_bytes(size_bytes, description)


def map_chunks(
    compute: Callable[[int, int], ResultT], row_count: int, max_row_count: int = _MAX_CHUNK_ROW_COUNT
) -> Iterator[ResultT]:
    """Yield `compute(start, stop)` for consecutive ranges that cover `row_count` rows, or for one empty range."""
    start, chunk_row_count = 0, max_row_count
    while True:
        check_budget()
        chunk = EvaluationChunk(min(chunk_row_count, row_count - start))
        token = _current_chunk.set(chunk)
        try:
            with ByteScope():
                result = compute(start, start + chunk.row_count)
        except _ChunkOverflowError:
            chunk_row_count = max(int(chunk.row_count * min(_TARGET_LOAD / chunk.load, 0.5)), 1)
            continue
        finally:
            _current_chunk.reset(token)
        yield result
        if (start := start + chunk.row_count) >= row_count:
            return
        factor = _TARGET_LOAD / max(chunk.load, _TARGET_LOAD / _MAX_GROWTH_FACTOR)
        chunk_row_count = min(max(int(chunk.row_count * factor), 1), max_row_count)
