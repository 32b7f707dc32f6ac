"""What a pass knows about its operand in one synopsis, before it reads a row."""

import numpy as np

from draftmark.catalog.storage_types import StorageType
from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.compiled_sources import narrow_limits
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.expression_bounds import bound_expression
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.sampled_rows import NO_VALUE, Operand
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.stored_grids import ABSENT, ROUNDING_SHARE
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.parts import ColumnSummary, Moment
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.sql.aggregation import Measure, RowExpression
from draftmark.sql.expressions import FRACTIONAL_TYPES, SqlType, build_needs_exact_error

_OVERFLOW_MARGIN = 16
_OUTLIER_FACTOR = 100  # Outliers dominate a mean that is so many times the scale of the sizes.
_NULL_VALUE = NO_VALUE._replace(
    width=1, scale=1.0, may_be_null=True, minimum=np.inf, maximum=-np.inf, min_match=np.inf, max_match=-np.inf
)


def is_integer_operand(view: SynopsisView, operand: str | RowExpression) -> bool:
    if isinstance(operand, str):
        return view.schema.get_column(operand).storage_type is not StorageType.DOUBLE
    return operand.type not in FRACTIONAL_TYPES


def choose_operand(view: SynopsisView, measure: Measure) -> Operand:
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


def _describe_own_column(stored: StoredSynopsis, name: str) -> ValueColumn:
    if name not in stored.column_names:
        return _NULL_VALUE
    summary, moments = stored.synopsis.summaries[name], {moment: i for i, moment in enumerate(stored.synopsis.moments)}
    minimum, maximum = _find_extremes(summary)
    value = _NULL_VALUE._replace(
        measure=moments.get(Moment("sum", name), 0) - 1,
        null_moment=moments.get(Moment("nulls", name), -1),
        removed_moment=moments.get(Moment("removed"), -1),
        may_be_null=bool(summary.row_counts[0]),
        is_integer=stored.schema.get_column(name).storage_type is not StorageType.DOUBLE,
        minimum=minimum,
        maximum=maximum,
        min_match=minimum,
        max_match=maximum,
        max_scaled_negative=float(summary.max_scaled_negative),
        max_scaled_positive=float(summary.max_scaled_positive),
    )
    if (column := stored.rows.columns.get(name)) is None:
        return value
    codes, (offset, _, _, divisor) = column.codes, column.encoding
    return ValueColumn(codes.ctypes.data, codes.itemsize, offset, 1 / divisor if divisor else 0.0, *value[4:])


def describe_columns(view: SynopsisView, name: str) -> list[ValueColumn]:
    """Describe all rows of the column in each synopsis. The address is 0 if its sample lacks the column."""
    values = [stored.get_shared(_describe_own_column, name) for stored in view.synopses]
    # What float64 can lose of a sampled row when huge values of both signs cancel counts as an unsampled row.
    cancelled = min(-min(value.minimum for value in values), max(value.maximum for value in values))
    rounding = max(cancelled, 0.0) * ROUNDING_SHARE
    return [
        value._replace(
            max_scaled_negative=max(value.max_scaled_negative, rounding),
            max_scaled_positive=max(value.max_scaled_positive, rounding),
        )
        if value is not _NULL_VALUE and rounding > min(value.max_scaled_negative, value.max_scaled_positive)
        else value
        for value in values
    ]


def _get_max_scaled(limits: ColumnSummary | ValueColumn) -> float:
    return max(limits.max_scaled_negative, limits.max_scaled_positive)


def _find_rounding_limit(stored: StoredSynopsis, value: ValueColumn) -> float:
    """Return the magnitude from which float64 rounds a sum by more than an unsampled row can add."""
    return _get_max_scaled(value) / FRACTIONS.item(stored.level) / ROUNDING_SHARE


def may_have_rounded_sums(stored: StoredSynopsis, value: ValueColumn) -> bool:
    max_sum = max(-value.minimum, value.maximum) * stored.row_count
    return value.measure >= 0 and stored.level > 0 and not max_sum <= _find_rounding_limit(stored, value)


def find_rounded_strata(view: SynopsisView, index: int, columns: tuple[str, ...], name: str) -> np.ndarray | None:
    """Return the mask of the strata whose sums can exceed `_find_rounding_limit`, if any."""
    stored, value = view.synopses[index], view.get_shared(describe_columns, name)[index]
    if not may_have_rounded_sums(stored, value):
        return None
    limit = _find_rounding_limit(stored, value)
    grids, masks = stored.get_stored_set(columns).grids, []
    for tier in grids.tiers:
        low, high, totals = value.minimum, value.maximum, grids.get_totals(tier)
        if tier["extreme_offset"] != ABSENT:
            low, high = grids.get_part(tier, tier["extreme_offset"], 2 * value.measure + 2)[-2:]
        sums = totals[1 + value.measure] if len(totals) > 1 else np.nan
        with np.errstate(all="ignore"):
            masks.append(np.abs(sums) + 2 * totals[0] * np.minimum(-low, high).clip(0) > limit)
    return mask if (mask := np.concatenate(masks)).any() else None


@np.errstate(all="ignore")
def _guess_totals(stored: StoredSynopsis, name: str) -> tuple[float, float, float]:
    """Return the total of a column and of its magnitude, from its bins' middles or else its grids, and its count."""
    if (summary := stored.synopsis.summaries.get(name)) is None or not summary.row_counts[1:].any():
        return 0.0, 0.0, 0.0
    counts, grids = summary.row_counts[1:], stored.get_stored_set(()).grids
    totals = grids.get_totals(grids.tiers[0])[:, 0]
    middles = np.where(counts > 0, summary.minimums[1:] / 2 + summary.maximums[1:] / 2, 0)
    if name in stored.synopsis.measures and len(totals) > 1:
        total = float(totals[1 + stored.synopsis.measures.index(name)])
    else:
        total = float(np.sort(middles.repeat(np.ceil(counts * 1000 / counts.sum()).astype(int)))[500] * counts.sum())
    # The middle of a heavy tail's bin is far above its mean, so only the smaller of the two signs uses the middles.
    magnitude = abs(total) + 2 * float(min(middles.clip(0) @ counts, -middles.clip(max=0) @ counts))
    if abs(total) > (limit := _OUTLIER_FACTOR * _get_max_scaled(summary)) * counts.sum():
        counts = counts * (np.abs(middles) <= limit)  # The larger values are sampled, and need no prediction.
        total, magnitude = float(middles @ counts), float(np.abs(middles) @ counts)
    return total, magnitude, float(counts.sum())


def guess_moments(view: SynopsisView, name: str) -> tuple[float, float]:
    """Return the mean of a column and of its magnitude."""
    parts = [stored.get_shared(_guess_totals, name) for stored in view.synopses]
    total, magnitude, count = map(sum, zip((0.0, 0.0, 0.0), *parts, strict=True))
    return total / max(count, 1), magnitude / max(count, 1)


def describe_operand(view: SynopsisView, index: int, conditions: Conditions, operand: Operand) -> ValueColumn:
    """The caller must set the address of an expression."""
    if operand is None:
        return NO_VALUE
    if isinstance(operand, RowExpression):  # Its value counts as NULL in the rows that do not match.
        limits = bound_expression(view, index, conditions, operand)
        return _NULL_VALUE._replace(**limits._asdict(), min_match=limits.minimum, max_match=limits.maximum)
    value = view.get_shared(describe_columns, operand)[index]
    if (values := conditions.numbers.get(operand)) is None:
        return value
    low, high, is_rounded_away = narrow_limits(value.minimum, value.maximum, value.is_integer, values.ranges)
    measure, may_be_null = -1 if is_rounded_away else value.measure, value.may_be_null and values.has_null
    # `_replace` takes three times as long.
    return ValueColumn._make((*value[:4], measure, *value[5:7], may_be_null, *value[8:11], low, high, *value[13:]))


def check_overflow(view: SynopsisView, magnitude: float) -> None:
    if magnitude * _OVERFLOW_MARGIN * view.row_count == np.inf:
        raise build_needs_exact_error("the totals of the aggregated value can overflow in models")


def _list_nullable_synopses(view: SynopsisView, name: str) -> set[int]:
    return {index for index, value in enumerate(view.get_shared(describe_columns, name)) if value.may_be_null}


def can_be_null(grouping: Grouping, conditions: Conditions, operand: Operand) -> bool:
    view = grouping.view
    if not isinstance(operand, str):
        choices = grouping.get_choices(conditions)
        return any(describe_operand(view, choice.synopsis_index, conditions, operand).may_be_null for choice in choices)
    indices = () if conditions.excludes_null(operand) else view.get_shared(_list_nullable_synopses, operand)
    return bool(indices) and any(choice.synopsis_index in indices for choice in grouping.get_choices(conditions))
