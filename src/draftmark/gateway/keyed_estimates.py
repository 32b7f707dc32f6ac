"""Estimates for a table with a primary key: those of all stored versions, less those of the replaced ones.

The two sets of models divide the miss rate, and their bounds combine by interval arithmetic.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import DELETION_COLUMN, REPLACED_TICK_COLUMN, TICK_COLUMN
from draftmark.catalog.storage_types import StorageType
from draftmark.controller.view import TableView
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.estimates import take_groups
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.answers import wrap_values
from draftmark.model.estimation.model_set import DEFAULT_EFFORT, ModelSet
from draftmark.model.estimation.surviving_rows import locate_groups
from draftmark.scan.predicates import list_conjuncts
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    GroupEstimates,
    Interval,
    Measure,
    RangeCondition,
    TextCondition,
)
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.expressions import build_needs_exact_error

_ROWS = Measure("count")
_OPPOSITE_FUNCTIONS = {"min": "max", "max": "min"}
_ADDITIVE_FUNCTIONS = frozenset({"count", "sum", "avg"})
_MAX_RESTRICTED_GROUP_COUNT = 2000  # A condition on more values costs as much as the groups that it omits.
_STORED_MISS_SHARE = 0.8  # The replaced rows are fewer, so their intervals can afford the larger quantile.
_ROUNDING_SHARE = 2.0**-44  # Of the magnitude of the terms of a sum.
_MAX_EXACT_ERROR = 1e-10  # Relative. The models call a sum with less rounding exact.
_MAX_INTEGER, _MAX_EXACT_INTEGER = 2.0**62, 2.0**53


def create_copy_conditions(table: TableView, replaced: TableView) -> tuple[RangeCondition, ...]:
    """Return the conditions that select the copies of the rows which the models of `table` have."""
    folded_tick, conditions = table.deletions.tombstone_tick, []
    if any(model.rows.oldest_tick < folded_tick for model in replaced.models):
        conditions.append(RangeCondition(REPLACED_TICK_COLUMN, ((folded_tick + 1, None),)))
    if table.retained_tick:
        conditions.append(RangeCondition(TICK_COLUMN, ((table.retained_tick + 1, None),)))
    if table.deletions.count:
        conditions.append(RangeCondition(DELETION_COLUMN, ((table.deletions.count + 1, None),), matches_null=True))
    return tuple(conditions)


def _derive_count(measure: Measure) -> Measure:
    return Measure("count", measure.column, measure.filter, expression=measure.expression)


def _build_refusal(cause: str) -> DraftmarkError:
    return build_needs_exact_error(f"{cause} until OPTIMIZE TABLE removes the replaced rows from the models")


class _Side:
    """The estimates of one set of models, for the groups of the stored rows. An index of -1 is a group without rows."""

    def __init__(self, aggregation: Aggregation, estimates: GroupEstimates, indices: np.ndarray | None = None) -> None:
        self.intervals = dict(zip(aggregation.measures, estimates.measures, strict=True))
        self._limits = estimates.limits
        self._indices = indices
        self._integers: dict[Measure, np.ndarray] = {}

    def _select_groups(self, values: np.ndarray, default: float) -> np.ndarray:
        if self._indices is None:
            return np.ascontiguousarray(values)
        padded = np.full((len(values), values.shape[1] + 1), default, values.dtype)
        padded[:, :-1] = values
        return padded.take(self._indices, 1)

    def get_floats(self, measure: Measure) -> np.ndarray:
        """Return [(estimate, low, high), group], with NaN for NULL. An estimate without bounds is its only value."""
        interval = self.intervals[measure]
        values = np.array([convert_to_floats(each) for each in (interval.estimate, interval.low, interval.high)])
        if np.count_nonzero(~np.isfinite(values)) > sum(each.null_count for each in _list_arrays(interval)):
            raise _build_refusal(f"{measure.function.upper()} of values that are not finite needs a scan")
        np.copyto(values[1:], values[0], where=np.isnan(values[1:]))
        return self._select_groups(values, np.nan)

    def get_integers(self, measure: Measure) -> np.ndarray:
        """Like `get_floats`, with 0 for NULL. The caller must not change the result."""
        if measure not in self._integers:
            arrays = [each.cast(pa.int64()) for each in _list_arrays(self.intervals[measure])]
            numbers = [(each.fill_null(0) if each.null_count else each).to_numpy() for each in arrays]
            self._integers[measure] = self._select_groups(np.array(numbers), 0)
        return self._integers[measure]

    def get_value_limits(self, measure: Measure) -> np.ndarray:
        """Return [(low, high), group] for the SUM or AVG `measure` of any nonempty subset of a group's values."""
        if (limits := self._limits.get(measure)) is None:
            return np.outer([-np.inf, np.inf], np.ones(len(self.intervals[measure].low)))
        if measure.function == "sum":  # Only its sign is known.
            return np.array([np.where(limits[0] >= 0, 0, -np.inf), np.where(limits[1] <= 0, 0, np.inf)])
        errors = np.where(np.abs(limits) < _MAX_EXACT_INTEGER, 0, _ROUNDING_SHARE * np.abs(limits))
        return limits + errors * [[-1], [1]]

    def get_count_limits(self, measure: Measure) -> np.ndarray:
        _, low, high = self.get_integers(measure)
        if measure not in self._limits:
            return np.where(low == high, low, np.array([[0], [np.inf]]))
        return np.where(low == high, low, self._select_groups(self._limits[measure], 0))


def _list_arrays(interval: Interval) -> tuple[pa.Array, pa.Array, pa.Array]:
    return interval.estimate, interval.low, interval.high


def _subtract_bounds(stored: np.ndarray, replaced: np.ndarray) -> np.ndarray:
    return stored - replaced[[0, 2, 1]]


class _Count(NamedTuple):
    values: np.ndarray  # int64 [(estimate, low, high), group]
    limits: np.ndarray  # float64 [(low, high), group]
    replaced: np.ndarray  # Like `values`.

    def find_positive_groups(self) -> np.ndarray:
        """SQL reads this as a proof."""
        return self.limits[0] > 0

    def find_provable_groups(self) -> np.ndarray:
        """Return the groups that lack a proof, and have enough sampled rows for a search to be worth its time."""
        return (self.limits[0] == 0) & (2 * self.values[1] > self.values[0])

    def add_proofs(self, indices: np.ndarray) -> None:
        """Only an exact count has zero width."""
        self.limits[0, indices] = self.limits[0, indices].clip(1)
        values, (lows, highs) = self.values[:, indices].clip(1), self.limits[:, indices]
        values[2] += (values[1] == values[2]) & (values[2] < highs)
        values[1] -= (values[1] == values[2]) & (values[1] > lows)
        self.values[:, indices] = values


def _subtract_counts(stored: _Side, replaced: _Side, measure: Measure) -> _Count:
    limits = (stored.get_count_limits(measure) - replaced.get_count_limits(measure)[::-1]).clip(0)
    replaced_values = replaced.get_integers(measure)
    values = _subtract_bounds(stored.get_integers(measure), replaced_values).clip(*limits).astype(np.int64)
    is_collapsed = (values[1] == values[2]) & (limits[0] < limits[1])  # Zero width would claim an exact value.
    values[1:] = (values[1:] + is_collapsed * np.array([[-1], [1]])).clip(*limits)
    return _Count(values, limits, replaced_values)


def _add_rounding(values: np.ndarray, magnitudes: np.ndarray) -> np.ndarray:
    """The difference keeps the rounding errors of its terms, which may be far larger than it."""
    errors = _ROUNDING_SHARE * magnitudes
    return values + np.where(errors > _MAX_EXACT_ERROR * np.abs(values[0]), errors, 0) * [[0], [-1], [1]]


def _bound_replaced_values(replaced: _Side, measure: Measure) -> np.ndarray | float:
    """Return the largest magnitude in each group, if it was estimated. Otherwise the models bound the rounding."""
    extremes = [replace(measure, function=name) for name in _OPPOSITE_FUNCTIONS]
    if any(each not in replaced.intervals for each in extremes):
        return 0.0
    return np.abs(np.nan_to_num(np.vstack([replaced.get_floats(each) for each in extremes]))).max(0)


def _subtract_sums(stored: _Side, replaced: _Side, measure: Measure, count: _Count) -> np.ndarray:
    terms = [np.nan_to_num(side.get_floats(measure)) for side in (stored, replaced)]
    are_floats = [pa.types.is_floating(side.intervals[measure].low.type) for side in (stored, replaced)]
    if is_integer := not any(are_floats) and max(np.abs(each).max(initial=0) for each in terms) < _MAX_INTEGER:
        terms = [side.get_integers(measure).copy() for side in (stored, replaced)]
    may_be_absent = count.replaced[1] == 0  # The bounds of a sum hold only if it has a value.
    terms[1][1:] = np.where(may_be_absent, [terms[1][1].clip(None, 0), terms[1][2].clip(0)], terms[1][1:])
    values = _subtract_bounds(*terms)
    values[0] = values[0].clip(values[1], values[2])
    if is_integer:
        return values
    magnitudes = (
        np.abs(terms[0][0]) + np.abs(terms[1][0]) + _bound_replaced_values(replaced, measure) * count.replaced[2]
    )
    if not all(are_floats):  # An integer sum is exact only to the last digit.
        return values + np.where(magnitudes < _MAX_EXACT_INTEGER, 0, _ROUNDING_SHARE * magnitudes) * [[0], [-1], [1]]
    return _add_rounding(values, magnitudes * (count.replaced[2] > 0))


def _subtract_averages(stored: _Side, replaced: _Side, measure: Measure, count: _Count) -> np.ndarray:
    """The average is a + (a - b) * r, where r is the ratio of the replaced values to the remaining ones."""
    averages, others = stored.get_floats(measure), replaced.get_floats(measure)
    ratios = count.replaced / count.values[[0, 2, 1]].clip(1)
    differences = np.nan_to_num(_subtract_bounds(averages, others))
    products = differences[1:, None] * ratios[1:]
    values = averages + np.array([differences[0] * ratios[0], products[0].min(0), products[1].max(0)])
    values[0] = values[0].clip(values[1], values[2])
    magnitudes = np.nan_to_num(np.abs(averages[0]) + np.abs(others[0])) + _bound_replaced_values(replaced, measure)
    return _add_rounding(values, np.where(ratios[2] > 0, magnitudes * (1 + ratios[2]), 0))


def _clip_to_limits(values: np.ndarray, stored: _Side, measure: Measure, count: _Count) -> np.ndarray:
    """Keep a difference within the hard limits. An estimate beyond them takes the replaced values to be typical."""
    low, high = stored.get_value_limits(measure)
    is_outside = (values < low) | (values > high)
    if not (is_clipped := is_outside.any(0) & (low <= high) & (values[1] < values[2])).any():
        return values
    stored_values = np.nan_to_num(stored.get_floats(measure))
    typical = stored_values[0]
    if measure.function == "sum":
        typical = typical * count.values[0] / (count.values[0] + count.replaced[0]).clip(1)
    is_low_clipped, is_high_clipped = is_outside[1:] & is_clipped
    values = values.copy()
    # A bound beyond the opposite limit has missed. It gets its own limit, since the other would claim an exact value.
    values[1, is_low_clipped] = np.where(low > -np.inf, low, stored_values[1])[is_low_clipped]
    values[2, is_high_clipped] = np.where(high < np.inf, high, stored_values[2])[is_high_clipped]
    is_replaced = is_outside[0] & is_clipped
    values[0, is_replaced] = typical.clip(values[1], values[2])[is_replaced]
    return values


def _subtract_extremes(stored: _Side, replaced: _Side, measure: Measure) -> Interval:
    """A stored extreme remains if no replaced value reaches it. Otherwise only the opposite one limits the result."""
    opposite = stored.intervals[replace(measure, function=_OPPOSITE_FUNCTIONS[measure.function])]
    interval, own, others = stored.intervals[measure], stored.get_floats(measure), replaced.get_floats(measure)
    is_doubtful = own[1] <= others[2] if measure.function == "max" else own[2] >= others[1]

    def select_bounds(*arrays: pa.Array) -> pa.Array:
        return pc.coalesce(*(each.cast(interval.estimate.type) for each in arrays))

    low, high = select_bounds(interval.low, interval.estimate), select_bounds(interval.high, interval.estimate)
    if measure.function == "max":
        return Interval(
            interval.estimate, pc.if_else(is_doubtful, select_bounds(opposite.low, opposite.estimate), low), high
        )
    return Interval(
        interval.estimate, low, pc.if_else(is_doubtful, select_bounds(opposite.high, opposite.estimate), high)
    )


def _mask_values(values: pa.Array, is_kept: np.ndarray) -> pa.Array:
    bits = pa.py_buffer(np.packbits(is_kept, bitorder="little"))  # pa.array() packs them slowly.
    return pc.if_else(pa.Array.from_buffers(pa.bool_(), len(is_kept), [None, bits]), values, None)


def _subtract_measure(
    stored: _Side, replaced: _Side, measure: Measure, count: _Count, may_be_empty: np.ndarray | None
) -> Interval:
    if measure.function == "count":
        estimates, lows, highs = count.values
        if measure.tests_existence:
            lows = lows * count.find_positive_groups()
        return Interval(*map(pa.array, (estimates, lows if may_be_empty is None else lows * ~may_be_empty, highs)))
    if measure.function in _OPPOSITE_FUNCTIONS:
        arrays = list(_list_arrays(_subtract_extremes(stored, replaced, measure)))
    else:
        subtract = _subtract_sums if measure.function == "sum" else _subtract_averages
        values = np.ascontiguousarray(
            _clip_to_limits(subtract(stored, replaced, measure, count), stored, measure, count)
        )
        arrays = [wrap_values(each, ~np.isnan(each)) for each in values]
    has_bounds = count.limits[1] > 0
    may_be_null = has_bounds & ~count.find_positive_groups()
    # As in the models, a value that may be absent must not look exact.
    is_doubtful = may_be_null & pc.equal(arrays[1], arrays[2]).fill_null(False).to_numpy(zero_copy_only=False)
    has_estimate = has_bounds & ~(is_doubtful & (count.values[0] == 0))
    if measure.function != "sum":
        has_bounds = has_bounds & ~(is_doubtful & has_estimate)
    masks = has_estimate, has_bounds, has_bounds
    pairs = zip(masks, arrays, strict=True)
    estimate, low, high = (each if mask.all() else _mask_values(each, mask) for mask, each in pairs)
    return Interval(estimate, low, high, may_be_null)


def _subtract_groups(
    aggregation: Aggregation, groups: GroupEstimates, stored: _Side, replaced: _Side, counts: dict[Measure, _Count]
) -> GroupEstimates:
    rows = counts[_ROWS]
    may_be_empty = ~rows.find_positive_groups() if aggregation.group_keys else None
    intervals = [
        _subtract_measure(stored, replaced, each, counts[_derive_count(each)], may_be_empty)
        for each in aggregation.measures
    ]
    limits = {each: counts[_derive_count(each)].limits for each in aggregation.measures if each.function == "count"}
    result = GroupEstimates(groups.keys, tuple(intervals), groups.group_count, may_be_empty, limits=limits)
    is_kept = rows.limits[1] > 0
    return take_groups(result, np.flatnonzero(is_kept)) if aggregation.group_keys and not is_kept.all() else result


class KeyedModelSet(ModelSet):
    """`schema` and `models` are those of all stored versions."""

    def __init__(self, stored: ModelSet, replaced: ModelSet, conditions: tuple[RangeCondition, ...]) -> None:
        self.schema, self.models = stored.schema, stored.models
        self.parts = stored, replaced, conditions

    def estimate_groups(
        self, aggregation: Aggregation, confidence: float, widening: float = 1.0, effort: Effort = DEFAULT_EFFORT
    ) -> GroupEstimates:
        try:
            return self._estimate_difference(aggregation, confidence, widening, effort)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            raise _build_refusal(f"{error.message} in a row that may be replaced, which needs a scan") from None

    def _can_prune_groups(self, aggregation: Aggregation) -> bool:
        """Return whether an upper bound of a group's stored rows also bounds the measure that ranks it."""
        if (top := aggregation.top_groups) is None or not self._list_text_keys(aggregation):
            return False
        ranked, replaced_set = aggregation.measures[top.measure_index], self.parts[1]
        if not _ADDITIVE_FUNCTIONS.issuperset(each.function for each in aggregation.measures):
            return False
        if ranked.function != "sum" or not ranked.column:
            return ranked.function == "count"
        return replaced_set.is_nonnegative(ranked.column)

    def _list_text_keys(self, aggregation: Aggregation) -> list[tuple[int, str]]:
        """Return the index and the column of each key that is a group column of texts."""
        return [
            (index, key.column)
            for index, key in enumerate(aggregation.group_keys)
            if key == ColumnKey(key.column)
            and all(key.column in each.schema.group_columns for each in (self, self.parts[1]))
            and self.schema.get_column(key.column).storage_type is StorageType.TEXT
        ]

    def _restrict_to_groups(self, aggregation: Aggregation, groups: GroupEstimates) -> Aggregation:
        """Return an aggregation that has all rows of `groups`, and omits many other groups if those are few."""
        if groups.group_count > _MAX_RESTRICTED_GROUP_COUNT:
            return aggregation
        conjuncts = list(list_conjuncts(aggregation.predicate))
        for index, name in self._list_text_keys(aggregation):
            texts = pc.unique(groups.keys[index])
            conjuncts.append(
                TextCondition(name, "in", tuple(texts.drop_null().to_pylist()), False, texts.null_count > 0)
            )
        return replace(aggregation, predicate=And(tuple(conjuncts)))

    def _estimate_difference(
        self, aggregation: Aggregation, confidence: float, widening: float, effort: Effort
    ) -> GroupEstimates:
        stored_set, replaced_set, conditions = self.parts
        functions = {measure.function for measure in aggregation.measures}
        unsupported = functions - {*_ADDITIVE_FUNCTIONS, *_OPPOSITE_FUNCTIONS}
        values = [each for each in aggregation.measures if each.function != "count" and not unsupported]
        measures = [_ROWS, *map(_derive_count, aggregation.measures), *values]

        def derive_request(extremes: list[Measure], miss_share: float) -> Aggregation:
            """An average combines two intervals of each side."""
            added = [replace(each, function=name) for each in extremes for name in _OPPOSITE_FUNCTIONS]
            share = aggregation.miss_rate_share * miss_share / (1 + ("avg" in functions))
            unique = tuple(dict.fromkeys([*measures, *added]))
            return replace(aggregation, measures=unique, top_groups=None, needs_limits=True, miss_rate_share=share)

        is_complete = not any(model.level for model in self.models)  # Its scan reports no rounding.
        request = derive_request(values if is_complete else [], 1 - _STORED_MISS_SHARE)
        request = replace(request, predicate=And((*list_conjuncts(aggregation.predicate), *conditions)))
        stored_request = derive_request(
            [each for each in values if each.function in _OPPOSITE_FUNCTIONS], _STORED_MISS_SHARE
        )

        @np.errstate(all="ignore")
        def subtract_copies(groups: GroupEstimates, copies: GroupEstimates) -> GroupEstimates:
            stored, replaced = _Side(stored_request, groups), _Side(request, copies, locate_groups(groups, copies))
            counts = {
                each: _subtract_counts(stored, replaced, each) for each in stored.intervals if each.function == "count"
            }
            if not is_complete and self.schema.time_column:
                self._prove_counts(aggregation, groups, counts, effort)
            return _subtract_groups(aggregation, groups, stored, replaced, counts)

        def subtract_own_copies(groups: GroupEstimates, quantile_factor: float) -> GroupEstimates:
            own_request, own_widening = self._restrict_to_groups(request, groups), widening * quantile_factor
            return subtract_copies(groups, replaced_set.estimate_groups(own_request, confidence, own_widening, effort))

        if not is_complete and self._can_prune_groups(aggregation):
            return stored_set.estimate_top_survivors(
                aggregation, stored_request, confidence, widening, effort, subtract_own_copies
            )
        copies = replaced_set.estimate_groups(request, confidence, widening, effort)
        if not _Side(request, copies).get_count_limits(_ROWS)[1].any():
            return stored_set.estimate_groups(aggregation, confidence, widening, effort)
        if unsupported:
            raise _build_refusal("the models answer only COUNT, SUM, AVG, MIN and MAX")
        return subtract_copies(stored_set.estimate_groups(stored_request, confidence, widening, effort), copies)

    def _prove_counts(
        self, aggregation: Aggregation, groups: GroupEstimates, counts: dict[Measure, _Count], effort: Effort
    ) -> None:
        """Search the sample for a row of each group whose count is precise, but that hard limits do not prove."""
        stored_set, replaced_set, _ = self.parts
        is_searched = np.any([each.find_provable_groups() for each in counts.values()], 0)
        if not len(indices := np.flatnonzero(is_searched)):
            return
        searched = GroupEstimates(tuple(key.take(indices) for key in groups.keys), (), len(indices))
        try:
            search = stored_set.open_survivor_search(
                replaced_set, self._restrict_to_groups(aggregation, searched), searched
            )
            for measure, count in reversed(counts.items()):
                if (is_open := count.find_provable_groups()[indices]).any():
                    found = indices[search.find_positive_groups(measure, is_open, effort)]
                    count.add_proofs(found)
                    counts[_ROWS].add_proofs(found)
        except DraftmarkError as error:
            if error.code is not ErrorCode.NEEDS_EXACT:  # The totals can know a column that the sample lacks.
                raise

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        stored_set, replaced_set, _ = self.parts
        row_count = sum(model.row_count for model in replaced_set.models)
        lines = stored_set.explain_aggregation(aggregation, confidence)
        return [*lines, f"Subtract the models of up to {row_count:,} replaced rows, which widens these intervals"]
