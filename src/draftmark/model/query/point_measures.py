"""The aggregates that no pass sums, which are estimated from the matching points of all models."""

from statistics import NormalDist

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.query.distributions import (
    Distribution,
    bound_deviations,
    bound_maxima,
    bound_means,
    bound_minima,
    bound_percentiles,
)
from draftmark.model.query.evaluation import Evaluation, Settings
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.points import Points
from draftmark.model.query.table_index import build_exact_error
from draftmark.model.query.window_samples import describe_bins
from draftmark.sql.aggregation import Measure
from draftmark.storage_types import StorageType

_NOISE_MARGIN = 1.1  # Variances are themselves estimates, and the promise is a floor on coverage, not an average.
# All percentiles of a column share one sample's error. With 1.1, 98.1% of their intervals held at 0.99.
_DISTRIBUTION_MARGIN = 1.25
_REFERENCE_SIZE = 4096
_TAIL_SHARE = 0.005


def compute_noise_scale(settings: Settings, margin: float = _NOISE_MARGIN) -> float:
    return NormalDist().inv_cdf((1 + settings.confidence) / 2) * margin * settings.widening


def index_listed_groups(evaluation: Evaluation, points: Points, is_kept: np.ndarray) -> Points:
    """Return the points of `is_kept` that have a listed group, with the group's index among those."""
    listed = evaluation.listed
    if len(listed) and listed[-1] >= len(listed):
        indices = np.full((len(evaluation.table.ids) + 1) * evaluation.grouping.time_group_count, len(listed))
        indices[listed] = np.arange(len(listed))
        points = points._replace(groups=indices.take(points.groups))
    is_kept = is_kept & (points.groups < len(listed))
    return points if is_kept.all() else points.take(is_kept.nonzero()[0])


def _limit_values(evaluation: Evaluation, plan: FilterPlan, name: str) -> np.ndarray:
    """Return [(minimum, maximum), group]. A column's own buckets narrow them."""
    grouping, value_range = evaluation.grouping, plan.find_value_range(name)
    axis = grouping.time_axis if name == evaluation.index.schema.time_column else grouping.axes.get(name)
    if axis is None:
        return np.repeat(value_range, len(evaluation.listed)).reshape(2, -1)
    limits, tops = np.repeat([np.inf, -np.inf], axis.size).reshape(2, -1), np.nextafter(axis.edges[2:], -np.inf)
    is_integer = evaluation.index.summaries[name].type is not StorageType.DOUBLE
    np.minimum.at(limits[0], axis.positions[1:], axis.edges[1:-1])
    np.maximum.at(limits[1], axis.positions[1:], np.floor(tops) if is_integer else tops)
    positions = grouping.get_positions(name, evaluation.ids) if name in grouping.axes else evaluation.time_groups
    return limits.take(positions, 1).clip(*value_range)


def _summarize_points(values: np.ndarray, counts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the ascending values and their row counts. Of many points, only both tails are kept whole."""
    if (step := len(values) // _REFERENCE_SIZE) > 1:
        low, high = np.quantile(values[::step], [_TAIL_SHARE, 1 - _TAIL_SHARE], method="nearest")
        weights = ((values < low) | (values > high)).astype(np.int64)
        weights[::step] = np.where(weights[::step], 1, step)
        indices = (weights > 0).nonzero()[0]
        values, counts = values.take(indices), counts.take(indices) * weights.take(indices)
    order = values.argsort()
    return values.take(order), counts.take(order)


def _choose_reference(
    evaluation: Evaluation, plan: FilterPlan, name: str, points: Points
) -> tuple[np.ndarray, np.ndarray]:
    """Return the `reference` of a Distribution: the largest window's bins, the points, or uniform times."""
    values, counts = points.columns[name].means, points.row_counts
    if plan.windows and (bins := plan.windows[0].model.number_bins.get(name)) and bins.counts[1:].any():
        values, counts = describe_bins(plan.windows[0].model, name).means, bins.counts
        return values[values != NULL_VALUE], counts[values != NULL_VALUE]
    if len(values) and evaluation.index.summaries[name].type is not StorageType.TIMESTAMP:
        return _summarize_points(values, counts)
    (minimum, maximum), fractions = plan.find_value_range(name), np.linspace(0, 1, _REFERENCE_SIZE)
    return minimum * (1 - fractions) + maximum * fractions, np.ones(len(fractions))


def list_known_values(evaluation: Evaluation, plan: FilterPlan, name: str, points: Points) -> np.ndarray:
    """Return [(value, row count), item] of the whole column, with the rare values that no point has.

    Windows count the rows of every bin. A delta knows only its extremes, each of which may have a point's rows.
    """
    values, parts = points.columns[name].means, []
    for model in dict.fromkeys(window.model for window in plan.windows):
        if (column := model.mixture.structure.encoding.column_indices.get(name)) is not None:
            bins, counts = describe_bins(model, name), model.mixture.fine_bins[column].counts
            parts += [(bins.means, counts), (bins.lows, counts > 0), (bins.highs, counts > 0)]
    parts = parts or [_choose_reference(evaluation, plan, name, points)]
    for delta in plan.deltas:
        if not delta.run.is_exact and (ranges := delta.get_values(name).ranges):
            extremes = np.array([ranges[0][0], np.nextafter(ranges[-1][1], -np.inf)])
            is_unsampled = [extremes[0] < values.min(initial=np.inf), extremes[1] > values.max(initial=-np.inf)]
            parts.append((extremes, delta.max_contributions[0] * np.array(is_unsampled)))
    items = np.concatenate(parts, 1)
    return items[:, (items[0] != NULL_VALUE) & (items[1] > 0)]


@np.errstate(over="ignore", invalid="ignore")  # The hard limits replace the bounds that overflow.
def bound_point_measure(evaluation: Evaluation, measure: Measure, counts: np.ndarray) -> np.ndarray:
    """Return [(estimate, low, high), group], given the same of the `counts` of values."""
    index, name, plan = evaluation.index, measure.column or "", evaluation.get_plan(measure.filter)
    if index.summaries[name].type is StorageType.TEXT:
        raise build_exact_error(f'models do not give {measure.function.upper()} of text column "{name}"')
    index.check_precision(name)
    if measure.function.startswith(("avg", "percentile")) and index.summaries[name].type is StorageType.BIGINT:
        index.check_magnitude(name)
    fraction = {"min": 0.0, "max": 1.0}.get(measure.function)
    if measure.function.startswith("percentile"):
        fraction = 1 - measure.fraction if measure.function == "percentile_disc_descending" else measure.fraction
    minima, maxima = _limit_values(evaluation, plan, name)
    if fraction in (0, 1) and not evaluation.keys and plan.boxes == [{}]:
        return np.array([maxima if fraction else minima] * 3)
    points, multiplicity = plan.collect_points(evaluation.table, [name])
    points = index_listed_groups(evaluation, points, points.columns[name].means != NULL_VALUE)
    is_complete = (counts[1] == counts[2]) & (
        np.bincount(points.groups, points.certain_counts * (points.variances == 0), len(minima)) == counts[2]
    )
    reference = _choose_reference(evaluation, plan, name, points)
    scale = compute_noise_scale(evaluation.settings, _DISTRIBUTION_MARGIN)
    distribution = Distribution(
        points, points.columns[name], minima, maxima, multiplicity * ~is_complete, reference, scale
    )
    if fraction in (0, 1):
        return bound_maxima(distribution) if fraction else bound_minima(distribution)
    if fraction is not None:
        return bound_percentiles(distribution, measure)
    if measure.function == "stddev":
        return bound_deviations(distribution, list_known_values(evaluation, plan, name, points))
    means = bound_means(distribution)
    if measure.function == "avg":
        return means
    products = (means[1:, None] * counts[None, 1:]).reshape(4, -1)
    return np.array([means[0] * counts[0], products.min(0), products.max(0)])
