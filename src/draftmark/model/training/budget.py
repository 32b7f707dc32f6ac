"""Divides a byte budget among the tiers of all families."""

from dataclasses import dataclass, replace

import numpy as np

from draftmark.model.format.model import ARRIVALS, COUNTS, HISTOGRAM, PROFILE, SERIES, TIER, TOTALS
from draftmark.model.format.structure import Structure

_ALLOWANCE_EXPONENT = 0.7  # A key's bytes grow with this power of its row count.
_FULL_ALLOWANCE_ROW_COUNT = 30_000  # Few cells of a smaller key can be certified, so its allowance tapers off.
_ENTRY_SHARE, _ARRIVALS_SHARE, _TOTALS_SHARE = 0.15, 0.04, 0.15
_ENTRY_SHARE_TREE_COUNT = 4  # With more trees, the entries' share grows with the root of their number.
_COUNTS_SHARE, _SERIES_SHARE, _PROFILE_SHARE = 0.22, 0.52, 0.14
_MIN_BUCKET_ROW_COUNT = 700  # Finer time buckets cost a query more than they gain.
_MIN_SERIES_BUCKET_COUNTS = np.array([1, 8, 28, 70, 160])  # For each level of coarse bins.
_MIN_TABLE_PROFILE_LEVEL = 4  # All keys divide their cut bins by the table's profile.
_MIN_TABLE_TOTALS_BUCKET_COUNT = 48  # An incident shows in no error term unless a bucket differs from its neighbors.
_HISTOGRAM_SHARE = 0.1
_MIN_SLOTS_TAPER = 0.3
_MIN_HOST_ROWS_PER_HISTOGRAM_BIN = 8
_MAX_FREE_TOTALS_SHARE = 0.02  # Of the budget, for the totals of one family's keys that their allowance does not cover.
_MIN_FREE_TOTALS_KEY_COUNT = 2048
# A rare value of a short category is often one incident, and has too few sampled rows to show it.
_FREE_ARRIVALS_SHARE, _MAX_FREE_ARRIVALS_KEY_COUNT, _MAX_FREE_BUCKET_COUNT = 0.0005, 256, 256
_ENTRY_BYTES = 6  # Of one tree.
_GRID_VALUE_BYTES = np.array([4, 4, 2, 2, 2, 2])
_MIN_HOST_ROWS_PER_SPLIT = 8  # With fewer, a report would nearly list the component of every row.


@dataclass(frozen=True)
class FamilySizes:
    key_counts: np.ndarray  # [tier]
    mean_row_counts: np.ndarray  # [tier]
    slot_counts: np.ndarray  # [bin level]
    priority: float
    summed_key_count: int = 0  # So many keys have totals, even past the budget.


@dataclass(frozen=True)
class _Limits:
    full_row_count: float  # The allowance of a smaller key tapers off.
    host_count: int
    free_key_count: float  # So many keys of each family have totals, however small they are.
    free_bucket_count: float  # The keys of a short category share so many buckets of ARRIVALS.


def plan_tiers(
    structure: Structure, families: list[FamilySizes], budget_bytes: float, host_count: int, taper_ratio: float
) -> list[np.ndarray]:
    """Return the TIER array of each family, for the largest allowances that fit. The first family is the table."""

    table_row_count, entry_bytes = families[0].mean_row_counts[0], _ENTRY_BYTES * len(structure.trees)
    free_key_count = _MAX_FREE_TOTALS_SHARE * budget_bytes / (4 * (1 + structure.encoding.weight_count))
    free_bucket_count = _FREE_ARRIVALS_SHARE * budget_bytes / _GRID_VALUE_BYTES[ARRIVALS]
    full_row_count = taper_ratio * np.clip(table_row_count / 400, 2000, _FULL_ALLOWANCE_ROW_COUNT)
    limits = _Limits(full_row_count, host_count, max(free_key_count, _MIN_FREE_TOTALS_KEY_COUNT), free_bucket_count)

    def plan_all(items: list[FamilySizes], scale: float) -> list[np.ndarray]:
        return [_plan_family(structure, item, scale, limits, item is items[0]) for item in items]

    low, high, budgeted_families = -20.0, 20.0, [replace(item, summed_key_count=0) for item in families]
    for _ in range(14):
        middle = (low + high) / 2
        size = sum(_count_bytes(tiers, entry_bytes) for tiers in plan_all(budgeted_families, 2**middle))
        low, high = (middle, high) if size <= budget_bytes else (low, middle)
    return plan_all(families, 2**low)


def count_grid_values(tiers: np.ndarray) -> np.ndarray:
    """Return [tier, grid]."""
    return tiers["key_count"][:, None] * tiers["bucket_counts"] * tiers["slot_counts"] * tiers["weight_counts"]


def count_grid_bytes(tiers: np.ndarray) -> float:
    return float(count_grid_values(tiers).sum(0) @ _GRID_VALUE_BYTES)


def assign_offsets(tiers: np.ndarray) -> None:
    for grids in (slice(0, COUNTS), slice(COUNTS, None)):
        sizes = count_grid_values(tiers)[:, grids]
        tiers["offsets"][:, grids] = sizes.cumsum().reshape(sizes.shape) - sizes


def _count_bytes(tiers: np.ndarray, entry_bytes: int) -> float:
    entry_counts = tiers["max_entry_count"]
    scale_bytes = 4 * tiers["weight_counts"][:, TOTALS] * tiers["bucket_counts"][:, PROFILE]
    key_bytes = entry_bytes * (entry_counts + (entry_counts > 0)) + scale_bytes
    return count_grid_bytes(tiers) + float(key_bytes @ tiers["key_count"])


def _find_levels(costs: np.ndarray, limits: np.ndarray) -> np.ndarray:
    return np.maximum(np.searchsorted(costs, limits, "right") - 1, 0)


def _plan_family(
    structure: Structure, family: FamilySizes, scale: float, limits: _Limits, is_table: bool
) -> np.ndarray:
    row_counts, slot_counts, weight_count = family.mean_row_counts, family.slot_counts, structure.encoding.weight_count
    taper = np.minimum(row_counts / limits.full_row_count, 1)
    allowances = scale * (family.priority * row_counts) ** _ALLOWANCE_EXPONENT * taper / 2  # In float16 values.
    has_slots = is_table | (taper > _MIN_SLOTS_TAPER) & (allowances >= 2 * slot_counts[0])
    has_sums = is_table | (allowances >= 1.5 * weight_count * slot_counts[0])
    has_totals = has_slots | (allowances >= weight_count)
    has_totals |= family.key_counts.cumsum() <= max(limits.free_key_count, family.summed_key_count)
    tiers = np.zeros(len(row_counts), TIER)
    tiers["key_count"], tiers["first_key"] = family.key_counts, family.key_counts.cumsum() - family.key_counts
    tiers["weight_counts"], tiers["slot_counts"] = 1, 1
    tiers["weight_counts"][:, TOTALS] = weight_count
    tiers["weight_counts"][:, SERIES:HISTOGRAM] = np.where(has_sums, weight_count, 1)[:, None]
    _choose_levels(structure, family, allowances, limits.host_count, is_table, tiers)
    if (key_count := family.key_counts.sum()) <= _MAX_FREE_ARRIVALS_KEY_COUNT:
        bucket_counts = np.minimum(row_counts, min(limits.free_bucket_count / key_count, _MAX_FREE_BUCKET_COUNT))
        free_levels = _find_levels(structure.encoding.time_levels.sizes, bucket_counts)
        tiers["time_levels"][:, ARRIVALS] = np.maximum(tiers["time_levels"][:, ARRIVALS], free_levels)
    has_histogram = has_slots & (tiers["bin_levels"][:, HISTOGRAM] > tiers["bin_levels"][:, PROFILE])
    is_present = np.column_stack([has_totals] * 2 + [has_slots] * 3 + [has_histogram])
    tiers["bucket_counts"] = structure.encoding.time_levels.sizes[tiers["time_levels"]] * is_present
    tiers["slot_counts"][:, COUNTS:] = slot_counts[tiers["bin_levels"][:, COUNTS:]]
    split_count = max(len(tree.split_nodes) for tree in structure.trees)
    entry_share = _ENTRY_SHARE * max(len(structure.trees) / _ENTRY_SHARE_TREE_COUNT, 1) ** 0.5
    entry_counts = entry_share * 2 * allowances / (_ENTRY_BYTES * len(structure.trees))
    tiers["max_entry_count"] = np.minimum(entry_counts, split_count)
    reported = np.minimum(8 * tiers["max_entry_count"], row_counts / limits.host_count / _MIN_HOST_ROWS_PER_SPLIT)
    tiers["reported_split_count"] = np.minimum(reported, split_count) * has_slots
    assign_offsets(tiers)
    return tiers


def _choose_levels(
    structure: Structure,
    family: FamilySizes,
    allowances: np.ndarray,
    host_count: int,
    is_table: bool,
    tiers: np.ndarray,
) -> None:
    """Write the time levels and bin levels of `tiers`. Each grid's time level is at least that of the next."""
    time_sizes, row_counts, slot_counts = (
        structure.encoding.time_levels.sizes,
        family.mean_row_counts,
        family.slot_counts,
    )
    has_sums, limits = tiers["weight_counts"][:, SERIES] > 1, allowances / tiers["weight_counts"][:, SERIES]
    coarse_bins = _find_levels(slot_counts[:-1] * _MIN_SERIES_BUCKET_COUNTS, _SERIES_SHARE * limits)
    coarse_counts = np.maximum(slot_counts[coarse_bins], 1)
    finest = _find_levels(time_sizes, row_counts / _MIN_BUCKET_ROW_COUNT)
    series = np.minimum(_find_levels(time_sizes, _SERIES_SHARE * limits / coarse_counts), finest) * has_sums
    counts = _find_levels(time_sizes, _COUNTS_SHARE * allowances * (2 - has_sums) / coarse_counts).clip(series, finest)
    total_limits = _TOTALS_SHARE * allowances / 2 / structure.encoding.weight_count
    total_limits = np.maximum(total_limits, _MIN_TABLE_TOTALS_BUCKET_COUNT * is_table)
    totals = _find_levels(time_sizes, total_limits).clip(counts, finest + 1)
    arrival_limits = np.maximum(_ARRIVALS_SHARE * allowances / 2, np.minimum(np.sqrt(row_counts) / 4, allowances / 8))
    arrivals = _find_levels(time_sizes, arrival_limits).clip(totals, finest + 3)
    profile_limits = _PROFILE_SHARE * limits + (_SERIES_SHARE * limits - coarse_counts * time_sizes[series]) * has_sums
    profile_bins = np.maximum(_find_levels(slot_counts, profile_limits), coarse_bins)
    profile_bins = np.maximum(profile_bins, _MIN_TABLE_PROFILE_LEVEL * is_table)
    reportable_counts = len(structure.scores) * row_counts / host_count / _MIN_HOST_ROWS_PER_HISTOGRAM_BIN
    histogram_bins = _find_levels(slot_counts, np.minimum(_HISTOGRAM_SHARE * allowances, reportable_counts))
    histogram_bins = np.maximum(histogram_bins, profile_bins)
    tiers["time_levels"][:, :PROFILE] = np.column_stack([arrivals, totals, counts, series])
    tiers["bin_levels"][:, COUNTS:] = np.column_stack([coarse_bins, coarse_bins, profile_bins, histogram_bins])
