"""Rewrites an aggregation into those that the models estimate, and combines their results."""

from collections.abc import Callable
from dataclasses import replace as replace_fields

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    Aggregation,
    ColumnKey,
    ComputedKey,
    GroupEstimates,
    Interval,
    Measure,
    Predicate,
)
from draftmark.sql.arrays import convert_to_numpy, find_rows, get_null_mask
from draftmark.sql.binding.operators import build_is_not_distinct
from draftmark.sql.evaluation.frames import concatenate_intervals, take_interval
from draftmark.sql.evaluation.row_expressions import decode_expression
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.expressions import Call, Constant, build_needs_exact_error
from draftmark.sql.planning.filters import (
    FilterCompiler,
    Prerequisites,
    build_day_aggregation,
    list_calendar_columns,
    list_occupied_days,
)
from draftmark.sql.planning.predicate_algebra import NO_ROWS, combine_predicates

MAX_JOINED_GROUP_COUNT = 256

_COUNT_ROWS = Measure("count")
_COUNTED_TYPES = (StorageType.TEXT, StorageType.BIGINT)

Estimator = Callable[[Aggregation], GroupEstimates]


def _is_derived(measure: Measure) -> bool:
    return measure.function == "count_distinct"


def _find_joined_keys(aggregation: Aggregation) -> list[ComputedKey]:
    return [key for key in aggregation.group_keys if type(key) is ComputedKey and key.expression.name == "lookup"]


def replace_derived_measures(aggregation: Aggregation) -> Aggregation:
    """Count the values of each COUNT(DISTINCT) instead."""
    measures = [replace(item, function="count") if _is_derived(item) else item for item in aggregation.measures]
    return replace(aggregation, measures=tuple(measures))


def _find_nonempty_groups(estimates: GroupEstimates) -> np.ndarray:
    """The last measure must be COUNT(*)."""
    has_rows = convert_to_numpy(estimates.measures[-1].low) > 0
    return has_rows if estimates.may_be_empty is None else has_rows & ~estimates.may_be_empty


def _match_groups(groups: GroupEstimates, others: GroupEstimates) -> np.ndarray:
    """Return the index in `groups` of each of `others`, by its leading keys, or -1."""
    keys = [pa.concat_arrays(pair) for pair in zip(groups.keys, others.keys, strict=False)]
    return find_rows(keys, groups.group_count, others.group_count)


def _count_listed_values(aggregation: Aggregation, groups: GroupEstimates, estimate: Estimator) -> np.ndarray:
    """The bounds count the values that certainly have a row, and those that may have one."""
    value_key = ColumnKey(aggregation.measures[0].column or "")
    keys = tuple(dict.fromkeys((*aggregation.group_keys, value_key)))
    values = estimate(Aggregation(aggregation.predicate, keys, (_COUNT_ROWS,)))
    indices, counts = _match_groups(groups, values), values.measures[0]
    indices[get_null_mask(values.keys[keys.index(value_key)])] = -1
    masks = convert_to_numpy(counts.estimate) > 0, _find_nonempty_groups(values), convert_to_numpy(counts.high) > 0
    return np.array([np.bincount(indices[mask] + 1, minlength=groups.group_count + 1)[1:] for mask in masks])


def _count_sketched_values(aggregation: Aggregation, groups: GroupEstimates, estimate: Estimator) -> np.ndarray:
    sketched = estimate(aggregation)
    (interval,) = sketched.measures
    counts = np.array([convert_to_numpy(each) for each in (interval.estimate, interval.low, interval.high)])
    if sketched.may_be_empty is not None:  # Its group of `groups` can have rows that fail the measure's filter.
        counts[1, sketched.may_be_empty] = 0
    return np.pad(counts, ((0, 0), (0, 1)))[:, _match_groups(sketched, groups)]


def _count_distinct(
    aggregation: Aggregation, measure: Measure, groups: GroupEstimates, estimate: Estimator
) -> Interval:
    """The values that the models list give hard limits, within which sketches estimate. Either may be unavailable."""
    name, predicate = measure.column or "", combine_predicates((aggregation.predicate, measure.filter), True)
    request = Aggregation(predicate, aggregation.group_keys, (Measure("count_distinct", name),))
    result = None
    for count_values in (_count_listed_values, _count_sketched_values):
        try:
            counts = count_values(request, groups, estimate)
        except DraftmarkError as error:
            is_last_option = result is None and count_values is _count_sketched_values
            if is_last_option or error.code not in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED):
                raise
            continue
        if result is not None:  # A sketch's interval that ends at a limit would be clipped to a false exact value.
            counts = counts.clip(result[1], result[2])
            counts = np.where(counts[1] == counts[2], result, counts)
        if ((result := counts)[1] == result[2]).all():
            break
    assert result is not None
    return Interval(*map(pa.array, result))


def _estimate_measures(schema: TableSchema, aggregation: Aggregation, estimate: Estimator) -> GroupEstimates:
    for measure in filter(_is_derived, aggregation.measures):
        if not measure.column or schema.get_column(measure.column).storage_type not in _COUNTED_TYPES:
            raise build_needs_exact_error("the models answer COUNT(DISTINCT) only of a text, boolean or integer column")
    if not any(map(_is_derived, aggregation.measures)):
        return estimate(aggregation)
    groups = estimate(replace_derived_measures(aggregation))
    intervals = [
        _count_distinct(aggregation, measure, groups, estimate) if _is_derived(measure) else interval
        for measure, interval in zip(aggregation.measures, groups.measures, strict=True)
    ]
    # No estimate narrows a distinct count that the limits of listed values and of sketches leave wide.
    return replace_fields(groups, measures=tuple(intervals), is_scan_preferred=True)


def _split_by_labels(
    predicate: Predicate, keys: list[ComputedKey], estimate: Estimator
) -> list[tuple[tuple[int | None, ...], Predicate]]:
    """Return each combination of labels that matching rows can have, with the predicate on those rows."""
    parts: list[tuple[tuple[int | None, ...], Predicate]] = [((), predicate)]
    for key in keys:
        lookup = decode_expression(key.expression)
        assert type(lookup) is Call
        days = {
            column: list_occupied_days(estimate(build_day_aggregation(predicate, column)))
            for column in list_calendar_columns([lookup])
        }
        compiler = FilterCompiler(Prerequisites(occupied_days=days), has_subqueries=True)
        previous_parts, parts = parts, []
        for label in [*lookup.parameter.table.frame.columns[-1].estimate.drop_null().unique().to_pylist(), None]:
            condition = compiler.compile_condition(build_is_not_distinct(lookup, Constant(label, lookup.type)))
            for labels, previous in previous_parts:
                check_budget()
                if (combined := combine_predicates((previous, condition), is_conjunction=True)) != NO_ROWS:
                    parts.append(((*labels, label), combined))
            if len(parts) > MAX_JOINED_GROUP_COUNT:
                raise build_needs_exact_error(f"the joined columns form more than {MAX_JOINED_GROUP_COUNT} groups")
    return parts or [((None,) * len(keys), NO_ROWS)]


def estimate_aggregation(schema: TableSchema, aggregation: Aggregation, estimate: Estimator) -> GroupEstimates:
    """A group of a joined column is estimated as a filter on the join key, so no bounds have to be added."""
    if not any(map(_is_derived, aggregation.measures)) and ComputedKey not in map(type, aggregation.group_keys):
        return estimate(aggregation)
    if (share := aggregation.miss_rate_share) < 1:
        request = replace(aggregation, miss_rate_share=1.0)
        return estimate_aggregation(schema, request, lambda part: estimate(replace(part, miss_rate_share=share)))
    if not (joined_keys := _find_joined_keys(aggregation)):
        return _estimate_measures(schema, aggregation, estimate)
    other_keys = tuple(key for key in aggregation.group_keys if key not in joined_keys)
    parts, key_parts = [], []
    for labels, predicate in _split_by_labels(aggregation.predicate, joined_keys, estimate):
        measures = (*aggregation.measures, _COUNT_ROWS)
        request = Aggregation(predicate, other_keys, measures, is_selected=aggregation.is_selected)
        part = _estimate_measures(schema, request.mark_existence_tests(), estimate)
        label_arrays = [pa.repeat(pa.scalar(label, pa.int64()), part.group_count) for label in labels]
        key_parts.append(dict(zip((*other_keys, *joined_keys), (*part.keys, *label_arrays), strict=True)))
        parts.append(part)
        check_cell_count(sum(item.group_count for item in parts), len(aggregation.measures))
    *intervals, counts = map(concatenate_intervals, zip(*(part.measures for part in parts), strict=True))
    indices = np.flatnonzero(convert_to_numpy(counts.high) > 0)
    return GroupEstimates(
        tuple(pa.concat_arrays([arrays[key] for arrays in key_parts]).take(indices) for key in aggregation.group_keys),
        tuple(take_interval(interval, pa.array(indices)) for interval in intervals),
        len(indices),
        ~np.concatenate(list(map(_find_nonempty_groups, parts)))[indices],
    )
