"""The executor's inputs, and their replay with hard limits instead of intervals."""

from collections import Counter
from dataclasses import dataclass, field, replace
from typing import Any, Protocol

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure, Predicate, RowOrder
from draftmark.sql.arrays import get_null_mask
from draftmark.sql.evaluation.frames import is_exact_interval
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.expressions import build_needs_exact_error

_MAX_INTEGER_LIMIT = 2.0**53


class RowSource(Protocol):
    """One table at one watermark."""

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates: ...

    async def preview_rows(
        self, columns: tuple[str, ...], predicate: Predicate, limit: int, order: tuple[RowOrder, ...]
    ) -> pa.Table: ...

    def get_table_source(self, table_name: str) -> "RowSource":
        """Return the source of another table of the query, at the same watermark."""
        ...


def _has_certain_bounds(measure: Measure, interval: Interval) -> bool:
    return measure.function in ("min", "max") or is_exact_interval(interval) or interval.low.equals(interval.high)


def _find_limits(aggregation: Aggregation, estimates: GroupEstimates, index: int) -> np.ndarray:
    """Return the hard limits [(low, high), group] of one measure. An unknown limit is infinite."""
    measure = aggregation.measures[index]
    if measure in estimates.limits:
        return estimates.limits[measure]
    limits = np.outer(
        [0.0 if measure.function.startswith("count") else -np.inf, np.inf], np.ones(estimates.group_count)
    )
    if measure.tests_existence or (aggregation.group_keys and measure == Measure("count")):
        limits[0] = convert_to_floats(estimates.measures[index].low) > 0  # These need a certain row to be positive.
    return limits


def _widen_interval(aggregation: Aggregation, estimates: GroupEstimates, index: int) -> Interval:
    """Return one measure with bounds that are certain."""
    interval = estimates.measures[index]
    if _has_certain_bounds(aggregation.measures[index], interval):
        return interval
    is_wide = pc.not_equal(interval.low, interval.high).fill_null(False)
    bounds, limits = [], _find_limits(aggregation, estimates, index)
    for bound, limit, widen in zip((interval.low, interval.high), limits, (np.fmin, np.fmax), strict=True):
        values = widen(limit, convert_to_floats(bound))
        if pa.types.is_floating(bound.type):
            array = pa.array(values)
        else:  # An integer has NULL for an unbounded end.
            is_bounded = np.abs(values) < _MAX_INTEGER_LIMIT
            array = pa.array(np.rint(np.where(is_bounded, values, 0)).astype(np.int64), mask=~is_bounded)
        bounds.append(pc.if_else(is_wide, array.cast(bound.type), bound))
    may_be_null = get_null_mask(interval.estimate) & is_wide.to_numpy(zero_copy_only=False)
    if interval.may_be_null is not None:
        may_be_null |= interval.may_be_null
    return Interval(interval.estimate, bounds[0], bounds[1], may_be_null)


@dataclass
class Recording:
    """`results` has those of each call, by its table's name and its arguments."""

    results: dict[tuple[Any, ...], list[Any]] = field(default_factory=dict)
    has_certain_bounds: bool = True
    miss_rate_share: float = 1.0  # Of its aggregations.


@dataclass(frozen=True)
class RecordingSource:
    source: RowSource
    recording: Recording
    table_name: str | None = None

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        # Pruning rests on intervals, so an operator that combines the top groups could prove nothing after it.
        top_groups = None if select_groups.keeps_possible_rows else aggregation.top_groups
        request = msgspec.structs.replace(aggregation, top_groups=top_groups, needs_limits=True)
        estimates = await self.source.aggregate(request, select_groups)
        self.recording.results.setdefault((self.table_name, aggregation), []).append(estimates)
        self.recording.has_certain_bounds &= all(map(_has_certain_bounds, aggregation.measures, estimates.measures))
        return estimates

    async def preview_rows(self, *arguments: Any, **keywords: Any) -> pa.Table:
        rows = await self.source.preview_rows(*arguments, **keywords)
        self.recording.results.setdefault((self.table_name, *arguments, *keywords.items()), []).append(rows)
        return rows

    def get_table_source(self, table_name: str) -> RowSource:
        return RecordingSource(self.source.get_table_source(table_name), self.recording, table_name)


@dataclass(frozen=True)
class ReplayedSource:
    """Returns the results of `recording`. With `uses_limits`, each interval is widened to its hard limits."""

    recording: Recording
    uses_limits: bool
    table_name: str | None = None
    call_counts: Counter[tuple[Any, ...]] = field(default_factory=Counter)

    def _get_result(self, *arguments: Any) -> Any:
        key = (self.table_name, *arguments)
        if not (results := self.recording.results.get(key)):
            raise build_needs_exact_error("the estimates do not decide which rows the query reads")
        self.call_counts[key] += 1
        return results[(self.call_counts[key] - 1) % len(results)]

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        estimates: GroupEstimates = self._get_result(aggregation)
        if not self.uses_limits:
            return estimates
        intervals = [_widen_interval(aggregation, estimates, index) for index in range(len(estimates.measures))]
        return replace(estimates, measures=tuple(intervals))

    async def preview_rows(self, *arguments: Any, **keywords: Any) -> pa.Table:
        return self._get_result(*arguments, *keywords.items())

    def get_table_source(self, table_name: str) -> RowSource:
        return replace(self, table_name=table_name)
