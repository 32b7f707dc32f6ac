"""What a pass knows about its operand in one synopsis, before it reads a row."""

import numpy as np

from draftmark.model.estimation.axes import convert_from_ordinals
from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.expression_bounds import bound_expression
from draftmark.model.estimation.filters import ValueSet
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL
from draftmark.model.estimation.sampled_rows import NO_VALUE, Operand
from draftmark.model.estimation.stored_grids import ABSENT, ROUNDING_SHARE
from draftmark.model.estimation.table_view import TableView
from draftmark.model.synopsis.parts import ColumnSummary, Moment
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.sql.aggregation import Measure, RowExpression
from draftmark.sql.expressions import FRACTIONAL_TYPES, SqlType, build_needs_exact_error
from draftmark.storage_types import StorageType

_OVERFLOW_MARGIN = 16
_MAX_EXCLUDED_FACTOR = 1e6  # A filter that excludes values so much larger leaves only rounding in the grids' sums.
_OUTLIER_FACTOR = 100  # Outliers dominate a mean that is so many times the scale of the sizes.
_NULL_VALUE = NO_VALUE._replace(width=1, scale=1.0, may_be_null=True, minimum=np.inf, maximum=-np.inf)


def is_integer_operand(view: TableView, operand: str | RowExpression) -> bool:
    if isinstance(operand, str):
        return view.schema.get_column(operand).storage_type is not StorageType.DOUBLE
    return operand.type not in FRACTIONAL_TYPES


def choose_operand(view: TableView, measure: Measure) -> Operand:
    """The samples have a category only as codes, and the time apart from other columns, so those are expressions."""
    name, expression = measure.column, measure.expression
    if name and (view.is_category(name) or name == view.schema.time_column):
        expression = RowExpression("column", view.schema.get_column(name).storage_type.value, name)
    if expression and expression.type == SqlType.TEXT:
        raise build_needs_exact_error(f"the models do not give {measure.function.upper()} of texts")
    return expression or name


def _find_extremes(summary: ColumnSummary) -> tuple[float, float]:
    is_occupied = np.append(False, summary.row_counts[1:] > 0)
    minimums, maximums = (each[is_occupied].astype(np.float64) for each in (summary.minimums, summary.maximums))
    return float(minimums.min(initial=np.inf)), float(maximums.max(initial=-np.inf))


def _bound_cancellation(view: TableView, name: str) -> float:
    """Return what float64 can lose of a sampled row when huge values of both signs cancel, as if it were unsampled."""
    summaries = [stored.synopsis.summaries[name] for stored in view.synopses if name in stored.column_names]
    minimums, maximums = zip(*map(_find_extremes, summaries), strict=True)
    return max(min(-min(minimums), max(maximums)), 0.0) * ROUNDING_SHARE


def describe_column(view: TableView, index: int, name: str) -> ValueColumn:
    """Return all but the fields that depend on the query or on the sample's order."""
    synopsis = view.synopses[index].synopsis
    if name not in view.synopses[index].column_names:
        return _NULL_VALUE
    summary, moments = synopsis.summaries[name], {moment: i for i, moment in enumerate(synopsis.moments)}
    (minimum, maximum), rounding = _find_extremes(summary), view.get_shared(_bound_cancellation, name)
    return _NULL_VALUE._replace(
        measure=moments.get(Moment("sum", name), 0) - 1,
        null_moment=moments.get(Moment("nulls", name), -1),
        removed_moment=moments.get(Moment("removed"), -1),
        may_be_null=bool(summary.row_counts[0]),
        is_integer=view.schema.get_column(name).storage_type is not StorageType.DOUBLE,
        minimum=minimum,
        maximum=maximum,
        max_scaled_negative=max(float(summary.max_scaled_negative), rounding),
        max_scaled_positive=max(float(summary.max_scaled_positive), rounding),
    )


def _get_max_scaled(limits: ColumnSummary | ValueColumn) -> float:
    return max(limits.max_scaled_negative, limits.max_scaled_positive)


@np.errstate(all="ignore")
def find_rounded_strata(view: TableView, index: int, columns: tuple[str, ...], name: str) -> np.ndarray | None:
    """Return the mask of the strata whose sums float64 rounds by more than an unsampled row can add, if any."""
    stored, value = view.synopses[index], view.get_shared(describe_column, index, name)
    limit = _get_max_scaled(value) / FRACTIONS[stored.level] / ROUNDING_SHARE
    if value.measure < 0 or not stored.level or max(-value.minimum, value.maximum) * stored.row_count <= limit:
        return None
    grids, masks = stored.get_stored_set(columns).grids, []
    for tier in grids.tiers:
        low, high, totals = value.minimum, value.maximum, grids.get_totals(tier)
        if tier["extreme_offset"] != ABSENT:
            low, high = grids.get_part(tier, tier["extreme_offset"], 2 * value.measure + 2)[-2:]
        sums = totals[1 + value.measure] if len(totals) > 1 else np.nan
        masks.append(np.abs(sums) + 2 * totals[0] * np.minimum(-low, high).clip(0) > limit)
    return mask if (mask := np.concatenate(masks)).any() else None


@np.errstate(all="ignore")
def guess_moments(view: TableView, name: str) -> tuple[float, float]:
    """Return the mean of a column and of its magnitude, from the middles of its bins or else from its totals."""
    total = magnitude = count = 0.0
    for stored in view.synopses:
        if (summary := stored.synopsis.summaries.get(name)) is None or not summary.row_counts[1:].any():
            continue
        counts, grids = summary.row_counts[1:], stored.get_stored_set(()).grids
        totals = grids.get_totals(grids.tiers[0])[:, 0]
        middles = np.where(counts > 0, summary.minimums[1:] / 2 + summary.maximums[1:] / 2, 0)
        own_total = own_magnitude = float(
            np.sort(middles.repeat(np.ceil(counts * 1000 / counts.sum()).astype(int)))[500] * counts.sum()
        )
        if name in stored.synopsis.measures and len(totals) > 1:
            own_total = own_magnitude = float(totals[1 + stored.synopsis.measures.index(name)])
        if middles.min() < 0 < middles.max() and len(counts) > 1:
            own_magnitude = float(np.abs(middles) @ counts)
        if abs(own_total) > (limit := _OUTLIER_FACTOR * _get_max_scaled(summary)) * counts.sum():
            counts = counts * (np.abs(middles) <= limit)  # The larger values are sampled, and need no prediction.
            own_total, own_magnitude = float(middles @ counts), float(np.abs(middles) @ counts)
        total, magnitude, count = total + own_total, magnitude + abs(own_magnitude), count + counts.sum()
    return total / max(count, 1), magnitude / max(count, 1)


def _find_value_limits(values: ValueSet | None, is_integer: bool) -> tuple[float, float]:
    if values is None:
        return -np.inf, np.inf
    if not len(values.ranges):
        return np.inf, -np.inf
    ordinals = np.array([values.ranges[0, 0], values.ranges[-1, 1]])
    low, high = map(float, convert_from_ordinals(ordinals, not is_integer).tolist())
    return -np.inf if ordinals[0] == MIN_ORDINAL else low, np.inf if ordinals[1] == MAX_ORDINAL else high


def describe_operand(view: TableView, index: int, conditions: Conditions, operand: Operand) -> ValueColumn:
    """Return all but the fields that depend on the sample's order."""
    if operand is None:
        return NO_VALUE
    if isinstance(operand, RowExpression):  # Its value counts as NULL in the rows that do not match.
        limits = bound_expression(view, index, conditions, operand)
        return _NULL_VALUE._replace(**limits._asdict(), min_match=limits.minimum, max_match=limits.maximum)
    value = view.get_shared(describe_column, index, operand)
    low, high = _find_value_limits(conditions.numbers.get(operand), is_integer_operand(view, operand))
    low, high = max(value.minimum, low), min(value.maximum, high)
    is_rounded_away = 0 < _MAX_EXCLUDED_FACTOR * max(-low, high) < max(-value.minimum, value.maximum)
    return value._replace(
        measure=-1 if is_rounded_away else value.measure,
        may_be_null=value.may_be_null and not conditions.excludes_null(operand),
        min_match=low,
        max_match=high,
    )


def check_overflow(view: TableView, value: ValueColumn) -> None:
    if max(-value.minimum, value.maximum) * _OVERFLOW_MARGIN * view.row_count == np.inf:
        raise build_needs_exact_error("the totals of the aggregated value can overflow in models")


def can_be_null(grouping: Grouping, conditions: Conditions, operand: Operand) -> bool:
    indices = [choice.synopsis_index for choice in grouping.get_choices(conditions)]
    return any(describe_operand(grouping.view, index, conditions, operand).may_be_null for index in indices)
