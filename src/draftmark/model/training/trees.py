"""Learns from the sample the trees whose leaves are the mixture components."""

import heapq
from bisect import bisect_right
from dataclasses import replace

import numpy as np

from draftmark.model.format.structure import Encoding, HistogramLayout, Structure, Tree
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel, prefetch_range
from draftmark.model.simd.matrices import multiply_rows
from draftmark.model.training.binning import compute_correlation_ratio, measure_refinement, standardize_scores
from draftmark.model.training.routing import route_rows
from draftmark.model.training.row_encoding import EncodedRows, sort_rows

# The number of trees doubles from 2 at each budget. Small windows are frequent, and a tree costs 30 ns a row.
_DOUBLING_BUDGET_BYTES = (2.4e6, 8e6)
_CHOSEN_COLUMN_SHARE = 0.2
_MAX_BIN_COUNT = 90  # Of a column in the components' histograms.
_ROUGH_BIN_FACTOR, _MIN_SMOOTH_BIN_FACTOR = 2.25, 0.5  # Of that limit, from the last of those budgets on.
_MAX_FULL_BIN_COLUMN_COUNT = 16  # A wider table gains more from components than from the bins of its smooth columns.
_MIN_ROUGH_VARIANCE_SHARE = 5e-4
_MAX_COMPONENT_COUNT = 3000
_MIN_SPLIT_ROW_COUNT = 48
_MAX_SEARCH_ROW_COUNT = 8000
_MAX_INDICATOR_COUNT = 8
_VARIANCE_WEIGHT = 0.005
_CONTEXT_WEIGHT = 0.2
_LOW_PRIORITY = 0.003
_PREFETCH_DISTANCE = 16


def learn_structure(
    encoding: Encoding, sample: EncodedRows, contexts: list[np.ndarray], is_filtered: np.ndarray, budget_bytes: float
) -> Structure:
    """The first tree serves all columns. Each later one favors the columns that the earlier ones fit worst.

    A column that depends on one of the `contexts`, the sampled rows' keys and times, is worth splitting by itself.
    `is_filtered` is false for identifiers, and for the columns whose filters are usually resolved by selecting keys.
    """
    top_bins, column_count = sample.top_bins, len(encoding.columns)
    scores, feature_columns, feature_values = _learn_features(encoding, top_bins[:100_000])
    max_bin_counts = np.full(column_count, np.clip(np.sqrt(budget_bytes / column_count) / 2, 16, _MAX_BIN_COUNT))
    tree_count = 2 << bisect_right(_DOUBLING_BUDGET_BYTES, budget_bytes)
    if budget_bytes >= _DOUBLING_BUDGET_BYTES[-1]:
        is_rough = _find_rough_columns(_create_layout(encoding, scores, max_bin_counts), scores, top_bins[:100_000])
        smooth_factor = np.clip(_MAX_FULL_BIN_COLUMN_COUNT / column_count, _MIN_SMOOTH_BIN_FACTOR, 1)
        max_bin_counts *= np.where(is_rough & is_filtered, _ROUGH_BIN_FACTOR, smooth_factor)
    layout = _create_layout(encoding, scores, max_bin_counts)
    time_sizes = encoding.time_levels.sizes
    time_level = int(np.flatnonzero(time_sizes <= np.clip(layout.starts[-1] / 3, 1, 200))[-1])
    component_bytes = _count_component_bytes(layout, time_sizes[time_level])
    component_count = int(np.clip(budget_bytes / tree_count / component_bytes, 1, _MAX_COMPONENT_COUNT))
    values = np.ascontiguousarray(feature_values[np.arange(len(feature_columns)), top_bins[:, feature_columns]])
    magnitudes = np.abs(sample.weights[:, : 1 + len(encoding.measure_units)])
    importances = 1 + (magnitudes / (magnitudes.mean(0, dtype=np.float64) + TINY)).mean(1)
    dependence = np.max([measure_dependence(feature_columns, feature_values, top_bins, item) for item in contexts], 0)
    is_relevant_pair = np.outer(is_filtered, is_filtered) & ~np.eye(column_count, dtype=bool)
    trees, priorities, errors = [], np.ones(column_count), np.full((column_count, column_count), np.inf)
    choices: list[np.ndarray] = []
    for _ in range(tree_count):
        weights = (priorities * (0.02 + is_filtered))[feature_columns]
        pair_weights = np.outer(weights, weights) * (feature_columns[:, None] != feature_columns)
        variance_weights = weights * (_VARIANCE_WEIGHT + _CONTEXT_WEIGHT * dependence[feature_columns] ** 2)
        children, features, thresholds = _grow_tree(
            values, importances, pair_weights, variance_weights, component_count
        )
        split_nodes = np.argsort(children)[np.count_nonzero(children == 0) :].astype(np.uint16)
        tree = Tree(children, split_nodes, features, thresholds, np.zeros((column_count, column_count)))
        order, starts = sort_rows(route_rows(top_bins, feature_columns, feature_values, [tree])[0], len(children))
        tree.misfits[:], variances = _measure_misfits(top_bins, order, starts, scores)
        trees.append(tree)
        key_variances = variances * dependence**2
        errors = np.minimum(errors, (tree.misfits + np.outer(key_variances, key_variances)) * is_relevant_pair)
        is_chosen = _choose_columns(errors, choices)
        choices.append(is_chosen)
        priorities = np.where(is_chosen, 1, _LOW_PRIORITY)
        errors[np.ix_(is_chosen, is_chosen)] /= 4
    return Structure(encoding, layout, scores, feature_columns, feature_values, tuple(trees), time_level)


def update_misfits(structure: Structure, sample: EncodedRows) -> Structure:
    """Return `structure` with the misfits that its trees have on `sample`."""
    trees, top_bins = [], sample.top_bins
    for tree in structure.trees:
        (leaves,) = route_rows(top_bins, structure.feature_columns, structure.feature_values, [tree])
        misfits, _ = _measure_misfits(top_bins, *sort_rows(leaves, len(tree.children)), structure.scores)
        trees.append(tree._replace(misfits=misfits))
    return replace(structure, trees=tuple(trees))


def count_density_bytes(structure: Structure) -> float:
    bucket_count = structure.encoding.time_levels.sizes[structure.component_time_level]
    component_count = sum(len(tree.split_nodes) + 1 for tree in structure.trees)
    return component_count * _count_component_bytes(structure.layout, bucket_count)


def _count_component_bytes(layout: HistogramLayout, bucket_count: int) -> float:
    return 2 * layout.starts[-1] + 8 * len(layout.levels) + len(layout.levels) ** 2 / 2 + 4 * bucket_count + 14


def measure_dependence(
    feature_columns: np.ndarray, feature_values: np.ndarray, top_bins: np.ndarray, labels: np.ndarray
) -> np.ndarray:
    """Return per column the largest correlation ratio of a feature on `labels`, which label the first rows."""
    ratios = np.zeros(top_bins.shape[1])
    for column, values in zip(feature_columns, feature_values, strict=True):
        ratios[column] = max(ratios[column], compute_correlation_ratio(labels, values[top_bins[: len(labels), column]]))
    return ratios


def _choose_columns(errors: np.ndarray, earlier_choices: list[np.ndarray]) -> np.ndarray:
    """Return the mask of the pair with the largest error, and of the columns that err most with it.

    It differs from the `earlier_choices` if it can, since two equal trees would seem to confirm each other.
    """
    is_chosen = np.isin(np.arange(len(errors)), np.unravel_index(errors.argmax(), errors.shape))
    for _ in range(2, max(3, int(_CHOSEN_COLUMN_SHARE * np.count_nonzero(errors.max(1) > errors.max() / 16)))):
        gains = np.where(is_chosen, -2, errors[is_chosen].sum(0))
        for is_missing in (choice & ~is_chosen for choice in earlier_choices):
            gains[is_missing & (is_missing.sum() == 1)] = -1
        is_chosen[gains.argmax()] = True
    return is_chosen


def _learn_features(encoding: Encoding, top_bins: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the scores, and each feature's column and values. A feature is a score, or indicates a code or NULL."""
    all_scores = np.zeros(encoding.bin_parents.shape[1:], np.float32)
    predictors, feature_columns, feature_values = [np.zeros(len(top_bins))], [], []
    for index, column in sorted(enumerate(encoding.columns), key=lambda item: item[1].dictionary is not None):
        bins, size, scores = top_bins[:, index], column.levels.sizes[-1], all_scores[index]
        shares = np.bincount(bins, minlength=size) / len(bins) + 1e-6
        if column.dictionary is None:
            indicator_count = int(column.levels.edges[1] == 1)
            shares = shares[indicator_count:] + 2 / size
            scores[indicator_count:size] = (shares.cumsum() - shares / 2) / shares.sum() - 0.5
            predictors += [values - values.mean() for values in (scores[bins], 2 * np.abs(scores[bins]))]
            scores[:indicator_count] = np.nan
        else:  # Codes are ranked along the direction in which they predict the numeric columns best.
            sums = np.array([np.bincount(bins, values, size) for values in predictors]) / np.sqrt(shares)
            order = np.argsort(np.linalg.svd(sums, full_matrices=False)[2][0] / np.sqrt(shares))
            scores[order] = shares[order].cumsum() - shares[order] / 2 - 0.5
            indicator_count = min(size, _MAX_INDICATOR_COUNT) if 2 < size <= 2 * _MAX_INDICATOR_COUNT else 0
        feature_columns += [index] * (1 + indicator_count)
        feature_values += [np.nan_to_num(scores), *0.5 * np.eye(indicator_count, len(scores))]
    return all_scores, np.array(feature_columns, np.uint16), np.array(feature_values, np.float32)


def _find_rough_columns(layout: HistogramLayout, scores: np.ndarray, top_bins: np.ndarray) -> np.ndarray:
    """Return the mask of the columns whose top bins explain more of another column than their bins in `layout` do."""
    row_scores, explained = standardize_scores(scores, top_bins), np.empty((len(scores), len(scores)))
    for column, bins in enumerate(top_bins.T):
        explained[column], _ = measure_refinement(layout.parents[column, bins], bins, row_scores)
    np.fill_diagonal(explained, 0)
    return explained.max(1) > _MIN_ROUGH_VARIANCE_SHARE


def _create_layout(encoding: Encoding, top_scores: np.ndarray, max_bin_counts: np.ndarray) -> HistogramLayout:
    sizes = np.array([column.levels.sizes for column in encoding.columns])
    levels, columns = np.maximum((sizes <= max_bin_counts[:, None]).sum(1) - 1, 0), np.arange(len(sizes))
    parents, bin_counts = encoding.bin_parents[levels, columns], sizes[columns, levels]
    scores = np.zeros((len(sizes), bin_counts.max()), np.float32)
    for column, size in enumerate(sizes[:, -1]):
        bins = parents[column, :size]
        scores[column, : bin_counts[column]] = np.bincount(bins, top_scores[column, :size]) / np.bincount(bins)
    return HistogramLayout(levels, parents, scores, np.append(0, bin_counts.cumsum()))


@compile_kernel
def _grow_tree(
    values: np.ndarray, importances: np.ndarray, pair_weights: np.ndarray, variance_weights: np.ndarray, leaf_count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    node_count = 2 * leaf_count - 1
    children, features = np.zeros(node_count, np.uint16), np.zeros(node_count, np.uint16)
    thresholds = np.zeros(node_count, np.float32)
    ranges, rows = np.zeros((node_count, 2), np.int64), np.arange(len(values)).astype(np.uint32)
    ranges[0, 1], spare_rows, columns = len(rows), np.empty_like(rows), _gather_columns(values, rows)
    heap, searched_count, count = [(0.0, 0)], 0, 1
    while count < node_count:
        for node in range(searched_count, count):
            own_rows, importance = rows[ranges[node, 0] : ranges[node, 1]], 0.0
            if len(own_rows) >= _MIN_SPLIT_ROW_COUNT:
                searched = _gather_columns(values, own_rows[:_MAX_SEARCH_ROW_COUNT])
                gain, features[node], thresholds[node] = _find_split(searched, pair_weights, variance_weights)
                for row in own_rows:
                    importance += importances[row]
                heapq.heappush(heap, (-gain * importance, node))
        (negative_gain, node), searched_count = heapq.heappop(heap), count
        if negative_gain >= 0:
            break
        start, stop = ranges[node, 0], ranges[node, 1]
        middle = start + _partition_rows(columns[features[node]], thresholds[node], rows[start:stop], spare_rows)
        ranges[count, 0], ranges[count, 1], ranges[count + 1, 0], ranges[count + 1, 1] = start, middle, middle, stop
        children[node], count = count, count + 2
    return children[:count].copy(), features[:count].copy(), thresholds[:count].copy()


@compile_kernel
def _gather_columns(values: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return `values[rows].T`."""
    width, columns = values.shape[1], np.empty((values.shape[1], len(rows)), np.float32)
    for index, row in enumerate(rows):
        ahead = np.int64(rows[np.uint64(min(index + _PREFETCH_DISTANCE, len(rows) - 1))]) * width
        prefetch_range(values, ahead, ahead + width)
        for feature in range(width):
            columns[feature, np.uint64(index)] = values[row, feature]
    return columns


@compile_inline
def _partition_rows(values: np.ndarray, threshold: float, rows: np.ndarray, spare_rows: np.ndarray) -> int:
    """Move the `rows` whose values exceed `threshold` to the end, stably. Return the number of the others."""
    right_count = 0
    for index in range(len(rows)):
        row = rows[index]
        rows[np.uint64(index - right_count)] = spare_rows[np.uint64(right_count)] = row
        right_count += values[row] > threshold
    for index in range(right_count):
        rows[np.uint64(len(rows) - right_count + index)] = spare_rows[index]
    return len(rows) - right_count


@compile_kernel
def _find_split(
    columns: np.ndarray, pair_weights: np.ndarray, variance_weights: np.ndarray
) -> tuple[float, int, float]:
    """Return (gain, feature, threshold) of the split at a mean that removes the most covariance and variance.

    `columns` is [feature, row], and is centered in place.
    """
    feature_count, row_count = columns.shape
    means, right_counts, sides = np.zeros(feature_count), np.zeros(feature_count, np.float32), np.empty_like(columns)
    for feature in range(feature_count):
        total, right_count = 0.0, np.float32(0)
        for row in range(row_count):
            total += columns[feature, row]
        means[feature] = total / row_count
        for row in range(row_count):
            columns[feature, row] = value = columns[feature, row] - np.float32(total / row_count)
            sides[feature, row] = side = np.float32(value > np.float32(1e-5))
            right_count += side
        right_counts[feature] = right_count
    covariance = multiply_rows(columns, columns) / row_count
    variances = np.diag(covariance) + 1e-12
    balances = right_counts * (row_count - right_counts)
    shifts = multiply_rows(columns, sides) * ((balances > 0) / np.sqrt(balances + TINY))  # [feature, split]
    inverses, gains = np.empty_like(shifts), np.zeros(feature_count)
    for feature, split in np.ndindex(shifts.shape):
        removed = shifts[feature, split] ** 2
        inverses[feature, split] = 1 / np.sqrt(max(variances[feature] - removed, 1e-3 * variances[feature]))
        gains[split] += variance_weights[feature] * removed
    for first in range(feature_count):
        for second in range(first):
            value, product = covariance[first, second], variances[first] * variances[second]
            if value**2 > 6 * product / row_count:
                before, weight = value**2 / np.sqrt(product), pair_weights[first, second]
                for split in range(feature_count):
                    remainder = value - shifts[first, split] * shifts[second, split]
                    gains[split] += weight * (before - remainder**2 * inverses[first, split] * inverses[second, split])
    return gains.max(), int(gains.argmax()), means[gains.argmax()] + 1e-5


@compile_kernel
def _measure_misfits(
    top_bins: np.ndarray, order: np.ndarray, starts: np.ndarray, scores: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return Tree.misfits, from the products of quadratic scores, and each column's mean variance in a component."""
    size = len(scores)
    misfits, weight_sums = np.zeros((size, size)), np.zeros((size, size))
    for node in np.flatnonzero(np.diff(starts)):
        rows = order[starts[node] : starts[node + 1]]
        terms, deviations = np.empty((2 * size, len(rows)), np.float32), np.empty(size)
        for column in range(size):
            linear = scores[column][top_bins[:, column][rows]].astype(np.float64)
            linear = np.where(np.isnan(linear), 0.0, linear - np.nanmean(linear))
            deviations[column] = np.sqrt(np.mean(linear**2) + 1e-7)
            linear /= deviations[column]
            quadratic = np.minimum(linear**2, 4)
            quadratic -= quadratic.mean() + linear * np.mean(quadratic * linear)
            terms[column], terms[size + column] = linear, quadratic / np.sqrt(np.mean(quadratic**2) + 1e-4)
        products = multiply_rows(terms, terms) / len(rows)
        for first, second in np.ndindex(products.shape):
            weight = deviations[first % size] * deviations[second % size] * len(rows) / len(order)
            excess = products[first, second] ** 2 - products[first, first] * products[second, second] / len(rows)
            # The first-order expansion of a strong correlation misses a part of it too.
            misfits[first % size, second % size] += weight * excess * (0.25 if max(first, second) < size else 1)
            weight_sums[first % size, second % size] += weight / 4
    return np.maximum(misfits, 0) * weight_sums * (1 - np.eye(size)), np.diag(weight_sums)
