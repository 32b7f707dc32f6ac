"""Predicts the cost and the parallelism of scans from the segment statistics of a few shards."""

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate

from draftmark.gateway.scanner import RowScope
from draftmark.scan.predicates import list_column_conjuncts
from draftmark.sql.aggregation import And, Predicate
from draftmark.storage.pruning import can_match
from draftmark.storage.segment_statistics import SegmentSpan, SegmentStatistics
from draftmark.storage.segment_writer import ROW_GROUP_ROW_COUNT

# Measured on nodes; see journal/scans-at-scale.md. The planner corrects their sum per table.
SHARD_COST_S = 1e-3
_SEGMENT_COLUMN_COST_S = 200e-6
_VALUE_COST_S = 3e-9
_REQUEST_COST_S = 300e-6  # On the gateway, which sends the requests and merges the results one after another.

# A shard is divided into parts of at least these sizes. Two parts may both read the segment between them.
_MIN_PART_COST_S = 0.01
_MIN_PART_SEGMENT_COUNT = 3
_MAX_PART_COUNT = 3  # One for each replica.
_ASSUMED_SEGMENT_ROW_COUNT = 500_000


def predict_table_cost_s(scope: RowScope) -> float:
    """Return the cost of scanning one column of every row. This needs no statistics."""
    return SHARD_COST_S * len(scope.shard_ids) + 2 * _VALUE_COST_S * scope.row_count


@dataclass(frozen=True)
class ScanExtent:
    """The rows and segments of the mean shard that a scan's time range does not prune."""

    scope: RowScope
    segment_count: float
    segment_row_count: float
    unflushed_row_count: float
    thread_count: int  # That scan at once in the whole cluster.
    spans: list[SegmentSpan]  # Of one shard.

    def count_shards(self, key_count: int | None, key_row_count: float) -> int:
        """Return about how many shards hold `key_count` placement keys, or all keys if it is None."""
        shard_count = max(len(self.scope.shard_ids), 1)
        if key_count is None or self.scope.schema.placement != "key":
            return shard_count
        spread_count = key_row_count // max(self.segment_row_count + self.unflushed_row_count, 1)
        return max(min(key_count + int(spread_count), shard_count), 1)

    def predict_cost_s(self, column_count: int, key_count: int | None = None, key_row_count: float = 0) -> float:
        """Return the scan time, summed over shards, of keys that have `key_row_count` rows in the time range."""
        shard_count, row_count = self.count_shards(key_count, key_row_count), self.segment_row_count
        if key_count is not None:
            shard_key_count = key_count / shard_count if self.scope.schema.placement == "key" else key_count
            other_row_count = shard_key_count * self.segment_count * ROW_GROUP_ROW_COUNT
            row_count = min(row_count, key_row_count / shard_count + other_row_count)
        cost_s = _SEGMENT_COLUMN_COST_S * self.segment_count + _VALUE_COST_S * (row_count + self.unflushed_row_count)
        return shard_count * (SHARD_COST_S + (column_count + 1) * cost_s)

    def count_parts(self, cost_s: float, shard_count: int) -> int:
        """Return into how many tick ranges to divide each shard, so that its other replicas scan too."""
        limits = (cost_s / shard_count / _MIN_PART_COST_S, self.segment_count / _MIN_PART_SEGMENT_COUNT)
        return max(int(min(*limits, round(self.thread_count / shard_count), len(self.spans), _MAX_PART_COUNT)), 1)

    def list_split_ticks(self, part_count: int) -> list[int]:
        """Return the ticks between parts with equal rows. All shards receive rows at about the same times."""
        row_counts = list(accumulate(span.row_count for span in self.spans))
        return [
            min(zip(row_counts, self.spans, strict=True), key=lambda pair: abs(pair[0] - target))[1].last_tick
            for target in (row_counts[-1] * index / part_count for index in range(1, part_count))
        ]

    def predict_duration_s(self, cost_s: float, shard_count: int, max_parallelism: float) -> float:
        request_count = shard_count * self.count_parts(cost_s, shard_count)
        return cost_s / min(request_count, self.thread_count, max_parallelism) + _REQUEST_COST_S * request_count


@dataclass(frozen=True)
class ScanStatistics:
    """Without `shards`, a time range is assumed to prune nothing."""

    shards: list[SegmentStatistics]
    table_row_count: int  # At the time of the statistics.
    thread_count: int

    @cached_property
    def _sampled_row_count(self) -> int:
        return sum(shard.row_count for shard in self.shards)

    def measure_extent(self, scope: RowScope, predicate: Predicate) -> ScanExtent:
        shard_count = max(len(scope.shard_ids), 1)
        known_row_count = min(self.table_row_count, scope.row_count) if self._sampled_row_count else 0
        newer_row_count = (scope.row_count - known_row_count) / shard_count
        scale = known_row_count / shard_count / max(self._sampled_row_count, 1)
        time_column = scope.schema.time_column
        time_range = And(tuple(list_column_conjuncts(predicate, time_column)))
        shard_spans = [
            [span for span in shard.spans if can_match(time_range, {time_column: span.time_bounds}.get)]
            for shard in self.shards
        ]
        spans = [span for each in shard_spans for span in each]
        segment_count = sum(span.segment_count for span in spans) / max(len(self.shards), 1)
        return ScanExtent(
            scope,
            segment_count + newer_row_count / _ASSUMED_SEGMENT_ROW_COUNT,
            scale * sum(span.row_count for span in spans) + newer_row_count,
            scale * sum(shard.unflushed_row_count for shard in self.shards),
            self.thread_count,
            max(shard_spans, key=len, default=[]),
        )


@dataclass(frozen=True)
class ScanLimits:
    cost_s: float = math.inf  # Scan time, summed over shards.
    duration_s: float = math.inf
    parallelism: float = math.inf  # The number of threads that are assumed to be idle.
