"""What the clients sent and received, and when faults were in force: one JSON object per line.

All times are seconds on one client's monotonic clock, offset to start at Unix time.
"""

import contextlib
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from tests.faults.dataset import Dataset, Statement

NO_RESPONSE = 0
RETRYABLE_STATUSES = {429, 503, 504}
_CLOCK_OFFSET_S = time.time() - time.monotonic()


def read_clock() -> float:
    return time.monotonic() + _CLOCK_OFFSET_S


class Header(msgspec.Struct, tag=True):
    dataset: Dataset
    gateway_count: int


class Exchange(msgspec.Struct, kw_only=True, tag=True):
    gateway_index: int
    sent_s: float
    received_s: float
    http_status: int
    body: dict[str, Any]


class Insert(Exchange):
    table: str
    batch_id: int
    is_conflict: bool = False  # The key of `batch_id`, which was acknowledged earlier, with other rows.


class Query(Exchange):
    statement: Statement
    options: dict[str, Any]  # The request's fields other than `sql`.
    is_final: bool = False  # Sent after the faults and the ingest ended.
    protocol: str = "http"  # For "postgres", `http_status` and `body` are translations.


class Command(Exchange):
    """Any other request: OPTIMIZE TABLE, a catalog change, or a check of that change."""

    name: str
    expected_statuses: tuple[int, ...] = (200,)  # Besides retryable errors.
    expected_values: list[int] | None = None  # Of the aggregates in its one row, unless the answer is partial.


class ChangeRequest(Exchange):
    """A request on the table whose rows are deleted and whose group columns change."""

    kind: Literal["insert", "delete", "regroup", "model", "exact"]
    batch_count: int = 0  # An insert stores the last of this many batches. A DELETE matches `part` of all of them.
    part: str = ""


class Fault(msgspec.Struct, tag=True):
    name: str
    started_s: float
    ended_s: float
    is_tolerated: bool  # Every shard and the coordinator keep a quorum, so service must continue.
    gateway_indices: tuple[int, ...] = ()  # The gateways that it affects directly.
    is_planned: bool = False  # An operator's orderly change, which may cost no answer at all.
    is_degradation: bool = False  # A cut link or a slow disk, which may neither cost an answer nor delay rows much.


Event = Header | Insert | Query | Command | ChangeRequest | Fault


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        events = list(events)
        (self.header,) = (event for event in events if isinstance(event, Header))
        self.inserts = [event for event in events if isinstance(event, Insert)]
        self.queries = [event for event in events if isinstance(event, Query)]
        self.commands = [event for event in events if isinstance(event, Command)]
        self.change_requests = [event for event in events if isinstance(event, ChangeRequest)]
        self.faults = [event for event in events if isinstance(event, Fault)]
        self.answers = [query for query in self.queries if query.http_status == 200]
        self.started_s = min((event.sent_s for event in (*self.inserts, *self.queries)), default=0.0)


class HistoryWriter:
    def __init__(self, path: Path) -> None:
        self._file = path.open("wb", buffering=0)

    def record_event(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")

    @contextlib.contextmanager
    def record_fault(self, name: str, **fields: Any) -> Iterator[None]:
        started_s = read_clock()
        try:
            yield
        finally:
            self.record_event(Fault(name, started_s, read_clock(), **fields))

    def close(self) -> None:
        self._file.close()


def read_history(*paths: Path) -> History:
    decoder = msgspec.json.Decoder(Event)
    return History(event for path in paths for event in decoder.decode_lines(path.read_bytes()))
