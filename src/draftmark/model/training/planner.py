"""Makes the plan of a window from the merged summary."""

from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.column_roles import is_identifier_name
from draftmark.model.format.bins import BIN_LEVEL_COUNT, create_levels
from draftmark.model.format.model import count_bytes
from draftmark.model.format.structure import ColumnEncoding, Encoding, Structure
from draftmark.model.training.binning import compute_ranks, learn_encoding
from draftmark.model.training.budget import FamilySizes, count_grid_bytes, plan_tiers
from draftmark.model.training.categories import UNLISTED_TEXT
from draftmark.model.training.drift import EXTRAPOLATED_GROWTH, Trends, extrapolate_sample, find_trends
from draftmark.model.training.exact_values import encode_exact_values
from draftmark.model.training.plan import (
    MAX_FLOAT32_COUNT,
    FamilyKeys,
    FamilyPlan,
    Plan,
    TrainingSample,
    count_reported_keys,
)
from draftmark.model.training.predictions import SlotPredictions, estimate_key_moments, fit_predictions
from draftmark.model.training.rollups import plan_rollups
from draftmark.model.training.row_encoding import PLACEHOLDER_COLUMN, encode_rows, read_times
from draftmark.model.training.sizing import KEY_BYTES, MIN_PAIR_LIMIT, WindowLimits
from draftmark.model.training.summaries import MAX_OTHER_FAMILY_SIZE, Summary
from draftmark.model.training.time_extension import fit_time_levels
from draftmark.model.training.trees import count_density_bytes, learn_structure, update_misfits
from draftmark.schema import TableSchema

DEPENDENCE_SAMPLE_SIZE = 200_000

_STRUCTURE_SAMPLE_SIZE = 1_000_000
_TIME_CONTEXT_COUNT = 200
_MAX_STRUCTURE_PRODUCT_COUNT = 1_500_000_000  # Sampled rows times squared columns, which the trees' time follows.
_MIN_RETAINED_SAMPLE_SIZE, _MAX_RETAINED_SAMPLE_SIZE = 60_000, 500_000  # The first may take twice the sample's share.
# Shares of the budget. Keys and their totals are never dropped to fit it, so they can take a window past it.
_MIN_TIER_SHARE, _TOTALS_SHARE = 0.2, 0.25
_MIN_TOTALS_LIMIT_BYTES = 32_000_000
_EXACT_KEY_GROWTH = 128  # Extensions can multiply the rows by about this, before a key lacks required exact totals.
_GROWN_BYTES_EXPONENT = 0.5  # An extended window's bytes grow with about this power of its rows.
_FINE_BIN_BYTES, _TIME_BIN_BYTES = 40, 100
_FAMILY_BYTES = 8700  # Its tiers, variances and entries in the file's index.
_MAX_OTHER_FAMILY_COUNT = 24
_MAX_OTHER_ADDITION_COUNT = 100_000  # Per row. Each family adds every weight to a bin of every column.
_TABLE_PRIORITY, _PAIR_PRIORITY, _OTHER_CATEGORIES_PRIORITY = 3.0, 0.2, 2.0


def create_plan(
    schema: TableSchema, summary: Summary, limits: WindowLimits, outlier_limits: dict[str, float]
) -> tuple[Plan, TrainingSample, Trends | None]:
    """The sample of `summary` is in random order, and has no outliers. The trends are those of `find_trends`."""
    times = read_times(summary.sample, schema.time_column)
    contexts = [(_TIME_CONTEXT_COUNT * compute_ranks(times[:DEPENDENCE_SAMPLE_SIZE])).astype(np.int32)]
    contexts += [summary.sample_columns[name].to_numpy()[:DEPENDENCE_SAMPLE_SIZE] for name in schema.group_columns]
    encoding = _complete_encoding(learn_encoding(schema, summary, contexts, limits.bin_budget_bytes), summary)
    sample, sample_bytes = encode_sample(encoding, summary.sample, limits.retained_sample_bytes)
    trends, structure_rows = None if limits.is_settled else find_trends(encoding, summary, sample), sample.rows
    if trends is None:
        limits = msgspec.structs.replace(limits, expected_growth=1)
    elif trends:  # Extensions cannot add bins, so the bins and trees are learned from the rows that are expected.
        periods = np.arange(len(times), dtype=np.int32) % EXTRAPOLATED_GROWTH
        expected = extrapolate_sample(summary, trends, periods)
        contexts[0] = (contexts[0] + _TIME_CONTEXT_COUNT * periods[: len(contexts[0])]) // EXTRAPOLATED_GROWTH
        learned = learn_encoding(schema, expected, contexts, limits.bin_budget_bytes, encoding.lagged_columns)
        learned = _complete_encoding(learned, summary)
        encoding = replace(learned, time_bounds=encoding.time_bounds, time_levels=encoding.time_levels)
        sample, sample_bytes = encode_sample(encoding, summary.sample, limits.retained_sample_bytes)
        structure_rows = encode_rows(encoding, expected.sample[:_STRUCTURE_SAMPLE_SIZE])
    resolved = _find_attributes(summary, schema.group_columns[:2])
    is_filtered = np.array([column.name not in resolved for column in encoding.columns])
    is_filtered &= [item.dictionary is not None or not is_identifier_name(item.name) for item in encoding.columns]
    size = min(_STRUCTURE_SAMPLE_SIZE, _MAX_STRUCTURE_PRODUCT_COUNT // len(encoding.columns) ** 2)
    contexts = [labels[:size].copy() for labels in contexts]
    structure = learn_structure(encoding, structure_rows.slice_rows(size), contexts, is_filtered, limits.density_bytes)
    structure = update_misfits(structure, sample.rows.slice_rows(size)) if trends else structure
    all_keys = list_families(schema, summary, encoding, limits.max_pair_count)
    rollups = plan_rollups(schema, summary, limits)
    used_bytes = sample_bytes + _count_structure_bytes(structure) + rollups.size_bytes
    families = _plan_families(structure, all_keys, sample, limits, used_bytes)
    predictions = predict_sums(encoding, families, sample)
    settings = limits.rounding_ratio, outlier_limits, limits.partition_count
    return Plan(structure, families, predictions, *settings, rollups), sample, trends


def predict_sums(encoding: Encoding, families: list[FamilyPlan], sample: TrainingSample) -> SlotPredictions:
    predictor = families[min(1, len(families) - 1)]
    keys = predictor.find_keys(encoding, sample.rows, predictor.reported_key_count)
    max_level = max(family.tiers["bin_levels"].max() for family in families)
    return fit_predictions(encoding, sample.rows, keys, predictor.key_moments.means, max_level + 1)


def _complete_encoding(encoding: Encoding, summary: Summary) -> Encoding:
    """Mark the codes of unlisted values, and make sure that there is a column."""
    truncated = {name: category.values for name, category in summary.categories.items() if category.is_truncated}
    columns = tuple(
        replace(column, unlisted_code=truncated[column.name].index(UNLISTED_TEXT).as_py())
        if column.name in truncated
        else column
        for column in encoding.columns
    )
    levels = create_levels([np.arange(2)] * BIN_LEVEL_COUNT)
    return replace(encoding, columns=columns or (ColumnEncoding(PLACEHOLDER_COLUMN, levels, pa.nulls(1, pa.string())),))


def encode_sample(encoding: Encoding, rows: pa.RecordBatch, max_bytes: float) -> tuple[TrainingSample, int]:
    """Return the sample, and the bytes of the part that the model retains."""

    def count_retained_rows(point_bytes: int) -> int:
        size = int(max_bytes / point_bytes) + 1
        return min(max(size, min(2 * size, _MIN_RETAINED_SAMPLE_SIZE)), len(rows), _MAX_RETAINED_SAMPLE_SIZE)

    encoded_rows = encode_rows(encoding, rows)
    point_bytes = 8 + sum(np.min_scalar_type(column.levels.edges[-1]).itemsize for column in encoding.columns)
    exact_values = encode_exact_values(encoding, rows[: count_retained_rows(point_bytes)], encoded_rows.fine_bins)
    point_bytes += sum(each.offsets.itemsize for each in exact_values.values())
    size = count_retained_rows(point_bytes)
    sample = TrainingSample(encoded_rows, read_times(rows, encoding.time_column), exact_values, size)
    return sample, size * point_bytes + sum(each.bases.nbytes for each in exact_values.values())


def _count_structure_bytes(structure: Structure) -> float:
    """Return the stored bytes of `structure`, and of the densities and fine bins that it defines."""
    encoding = structure.encoding
    bin_bytes = sum(
        item.levels.edges[-1] * (8 if item.bounds is None else _FINE_BIN_BYTES) for item in encoding.columns
    )
    bin_bytes += _TIME_BIN_BYTES * len(encoding.time_bounds)
    return count_bytes(structure) + count_density_bytes(structure) + bin_bytes


def _plan_families(
    structure: Structure, all_keys: list[FamilyKeys], sample: TrainingSample, limits: WindowLimits, used_bytes: float
) -> list[FamilyPlan]:
    encoding, total_bytes = structure.encoding, max(_TOTALS_SHARE * limits.budget_bytes, _MIN_TOTALS_LIMIT_BYTES)
    exact_bytes = min(total_bytes, limits.max_exact_total_bytes)
    exact_counts = _count_summed_keys(all_keys, exact_bytes, 8 * encoding.weight_count)
    # A rounded total takes a host a few bits, and only if it has rows of the key. The model stores its deviation too.
    rounded_counts = _count_summed_keys(all_keys, total_bytes, 6 * encoding.weight_count + 4)
    sizes = [
        replace(keys.sizes, summed_key_count=count) if count > exact_count and exact_bytes < total_bytes else keys.sizes
        for keys, count, exact_count in zip(all_keys, rounded_counts, exact_counts, strict=True)
    ]
    used_bytes += 8 * encoding.weight_count * sum(exact_counts) + _FAMILY_BYTES * len(all_keys)
    used_bytes += sum(KEY_BYTES * len(keys.row_counts) + count_bytes(keys.attributes) for keys in all_keys)
    deviation_bytes = 0
    for _ in range(2):  # The first pass tells how many keys store their rounding deviations within the budget.
        tier_bytes = max(limits.budget_bytes - used_bytes - deviation_bytes, _MIN_TIER_SHARE * limits.budget_bytes)
        all_tiers, planned_counts = _plan_growing_tiers(structure, sizes, tier_bytes, limits)
        counts = [
            count_reported_keys(tiers) - item.summed_key_count for tiers, item in zip(all_tiers, sizes, strict=True)
        ]
        deviation_bytes = 2 * encoding.weight_count * sum(counts)
    items = zip(all_keys, all_tiers, planned_counts, exact_counts, strict=True)
    return [create_family_plan(encoding, *item, sample) for item in items]


def _plan_growing_tiers(
    structure: Structure, sizes: list[FamilySizes], max_bytes: float, limits: WindowLimits
) -> tuple[list[np.ndarray], list[np.ndarray]]:
    """Return each family's tiers and planned bucket counts.

    Extensions can add time buckets but no bins, so keys get the bins of the grown window, and for now fewer buckets.
    """
    growth = limits.expected_growth
    sizes = [replace(item, mean_row_counts=growth * item.mean_row_counts) for item in sizes]
    for ratio in np.arange(growth**_GROWN_BYTES_EXPONENT, 1, -0.15):
        added_bytes = (ratio - 1) * limits.budget_bytes
        all_tiers = plan_tiers(
            structure, sizes, max_bytes + added_bytes, growth * limits.host_count, limits.taper_ratio
        )
        bucket_counts, levels = (
            [tiers[name].copy() for tiers in all_tiers] for name in ("bucket_counts", "time_levels")
        )
        grid_bytes = sum(map(count_grid_bytes, all_tiers)) - added_bytes
        if fit_time_levels(structure.encoding, all_tiers, levels, grid_bytes, 1 / growth):
            return all_tiers, bucket_counts
    all_tiers = plan_tiers(structure, sizes, max_bytes, growth * limits.host_count, limits.taper_ratio)
    return all_tiers, [tiers["bucket_counts"].copy() for tiers in all_tiers]


def create_family_plan(
    encoding: Encoding,
    keys: FamilyKeys,
    tiers: np.ndarray,
    planned_bucket_counts: np.ndarray,
    exact_key_count: int,
    sample: TrainingSample,
) -> FamilyPlan:
    key_count = count_reported_keys(tiers)
    row_keys = keys.find_keys(encoding, sample.rows, key_count)
    moments = estimate_key_moments(row_keys, key_count + 1, sample.rows.weights, encoding.weight_count)
    large_key_count = int(np.flatnonzero(keys.row_counts >= MAX_FLOAT32_COUNT).max(initial=-1)) + 1
    key_fields = keys.key_codes, keys.attributes, keys.row_counts, keys.slot_starts, keys.sizes
    return FamilyPlan(*key_fields, tiers, planned_bucket_counts, moments, exact_key_count, large_key_count)


def _count_summed_keys(all_keys: list[FamilyKeys], max_bytes: float, key_bytes: int) -> list[int]:
    """Return for each family how many keys' totals fit `max_bytes`: the tiers of one category with the largest keys."""
    singles = [keys.sizes for keys in all_keys if len(keys.key_codes) < 2]
    row_counts = np.concatenate([sizes.mean_row_counts for sizes in singles])
    order = np.argsort(-row_counts)
    total_bytes = key_bytes * np.concatenate([sizes.key_counts for sizes in singles])[order].cumsum()
    tier_count = max(int(np.searchsorted(total_bytes, max_bytes)), 1)
    min_row_count = row_counts[order[tier_count - 1]]
    counts = []
    for keys in all_keys:
        means = keys.sizes.mean_row_counts
        is_exact = (means >= min_row_count) & (len(keys.key_codes) < 2) | (
            _EXACT_KEY_GROWTH * means >= MAX_FLOAT32_COUNT
        )
        counts.append(int(keys.sizes.key_counts @ is_exact))
    return counts


def list_families(schema: TableSchema, summary: Summary, encoding: Encoding, max_pair_count: int) -> list[FamilyKeys]:
    """List the whole table, each group column, the pairs of group columns that fit, and the other categories."""

    def create_category_family(name: str, priority: float) -> FamilyKeys:
        counts = summary.categories[name].counts
        return _create_family(summary, encoding, {name: np.arange(len(counts))}, counts, priority)

    families = [_create_family(summary, encoding, {}, np.array([summary.row_count]), _TABLE_PRIORITY)]
    families += [create_category_family(name, 1) for name in schema.group_columns]
    # Long lists of further group columns' pairs would take their bytes from the resolution of all other keys.
    main_pair = set(schema.group_columns[:2])
    for (a, b), (first, second, counts) in sorted(summary.pairs.items(), key=lambda item: item[1].size):
        limit = max_pair_count if {a, b} == main_pair else min(max_pair_count, MIN_PAIR_LIMIT)
        if len(counts) <= limit and summary.dependencies.keys().isdisjoint({(a, b), (b, a)}):
            families.append(_create_family(summary, encoding, {a: first, b: second}, counts, _PAIR_PRIORITY))
            max_pair_count -= len(counts)
    others = [
        name
        for name, values in summary.dictionaries.items()
        if 1 < len(values) <= MAX_OTHER_FAMILY_SIZE and name not in schema.group_columns
    ][: min(_MAX_OTHER_FAMILY_COUNT, _MAX_OTHER_ADDITION_COUNT // (len(encoding.columns) * encoding.weight_count))]
    priority = _OTHER_CATEGORIES_PRIORITY / max(len(others), 3)
    return families + [create_category_family(name, priority) for name in others]


def _find_attributes(summary: Summary, key_columns: tuple[str, ...]) -> dict[str, tuple[str, np.ndarray]]:
    attributes = {b: (a, mapping) for (a, b), mapping in summary.dependencies.items() if a in key_columns}
    return attributes | {name: (name, np.empty(0, np.int32)) for name in key_columns}


def _create_family(
    summary: Summary, encoding: Encoding, codes: dict[str, np.ndarray], row_counts: np.ndarray, priority: float
) -> FamilyKeys:
    size_classes = -np.floor(2 * np.log2(row_counts)).astype(np.int16)
    order = np.argsort(size_classes, kind="stable")
    _, tier_indices, key_counts = np.unique(size_classes, return_inverse=True, return_counts=True)
    attributes = _find_attributes(summary, tuple(codes))
    bin_counts = np.array([column.levels.sizes * (column.name not in attributes) for column in encoding.columns])
    slot_starts = np.ascontiguousarray(np.pad(bin_counts.T.cumsum(1), ((0, 0), (1, 0))))
    code_types = {name: np.min_scalar_type(len(encoding.dictionaries[name])) for name in codes}
    return FamilyKeys(
        {name: values[order].astype(code_types[name]) for name, values in codes.items()},
        attributes,
        row_counts[order],
        slot_starts,
        FamilySizes(key_counts, np.bincount(tier_indices, row_counts) / key_counts, slot_starts[:, -1], priority),
    )
