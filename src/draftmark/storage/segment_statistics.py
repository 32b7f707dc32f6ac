"""A summary of one replica's segments of a table, from which a gateway predicts and divides scans."""

import math
from collections.abc import Sequence

import msgspec

from draftmark.storage.segments import Segment

_MAX_SPAN_COUNT = 64


class SegmentSpan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive segments."""

    segment_count: int
    row_count: int
    last_tick: int
    time_bounds: tuple[int, int] | None


class SegmentStatistics(msgspec.Struct, frozen=True):
    spans: list[SegmentSpan]
    unflushed_row_count: int

    @property
    def row_count(self) -> int:
        return sum(span.row_count for span in self.spans) + self.unflushed_row_count


def summarize_segments(segments: Sequence[Segment]) -> list[SegmentSpan]:
    spans, span_length = [], math.ceil(len(segments) / _MAX_SPAN_COUNT) or 1
    for start in range(0, len(segments), span_length):
        members = segments[start : start + span_length]
        times = [time for segment in members for time in segment.info.time_bounds or ()]
        row_count, time_bounds = sum(each.row_count for each in members), (min(times), max(times)) if times else None
        spans.append(SegmentSpan(len(members), row_count, members[-1].last_tick, time_bounds))
    return spans
