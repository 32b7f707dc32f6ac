"""Ticks and their text form, the watermark.

A tick is a point in ingest time, in microseconds since the Unix epoch. The controller issues strictly increasing
ticks; a shard whose last closed tick is T stamps new rows with T + 1. Only the order of ticks affects correctness.
"""

from datetime import UTC, datetime, timedelta
from functools import lru_cache

from draftmark.errors import DraftmarkError, ErrorCode

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


@lru_cache(16)
def format_watermark(tick: int) -> str:
    return (_EPOCH + timedelta(microseconds=tick)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


@lru_cache(16)
def parse_watermark(text: str) -> int:
    try:
        timestamp = datetime.fromisoformat(text)
    except ValueError:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"watermark {text!r} is not an ISO 8601 timestamp") from None
    return convert_to_microseconds(timestamp.replace(tzinfo=timestamp.tzinfo or UTC))


def convert_to_microseconds(timestamp: datetime) -> int:
    return (timestamp - _EPOCH) // timedelta(microseconds=1)
