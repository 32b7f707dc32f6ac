"""Divides a byte budget among the tiers of all families."""

from dataclasses import dataclass

import numpy as np

from draftmark.model.format.model import ARRIVALS, COUNTS, PROFILE, SERIES, TIER, TOTALS
from draftmark.model.format.structure import Structure
from draftmark.model.training.trees import TREE_COUNT

_ALLOWANCE_EXPONENT = 0.7  # A key's bytes grow with this power of its row count.
_FULL_ALLOWANCE_ROW_COUNT = 8000  # No cell of a smaller key can be certified, so its allowance tapers off.
_ENTRY_SHARE, _ARRIVALS_SHARE, _TOTALS_SHARE = 0.12, 0.02, 0.08
_COUNTS_SHARE, _SERIES_SHARE, _PROFILE_SHARE = 0.25, 0.45, 0.15
_MIN_BUCKET_ROW_COUNT = 700  # Finer time buckets cost a query more than they gain.
_MIN_SERIES_BUCKET_COUNTS = np.array([1, 3, 16, 80])  # For each level of coarse bins.
_MIN_TABLE_PROFILE_LEVEL = 3  # All keys divide their cut bins by the table's profile.
_ENTRY_BYTES = 6 * TREE_COUNT
_GRID_VALUE_BYTES = np.array([4, 4, 2, 2, 2])
_MIN_HOST_ROWS_PER_SPLIT = 8  # With fewer, a report would nearly list the component of every row.


@dataclass(frozen=True)
class FamilySizes:
    key_counts: np.ndarray  # [tier]
    mean_row_counts: np.ndarray  # [tier]
    slot_counts: np.ndarray  # [bin level]
    priority: float


def plan_tiers(
    structure: Structure, families: list[FamilySizes], budget_bytes: float, host_count: int
) -> list[np.ndarray]:
    """Return the TIER array of each family, for the largest allowances that fit. The first family is the table."""

    def plan_all(scale: float) -> list[np.ndarray]:
        row_count = families[0].mean_row_counts[0]
        return [_plan_family(structure, item, scale, row_count, host_count, item is families[0]) for item in families]

    low, high = -20.0, 20.0
    for _ in range(14):
        middle = (low + high) / 2
        low, high = (middle, high) if sum(map(_count_bytes, plan_all(2**middle))) <= budget_bytes else (low, middle)
    return plan_all(2**low)


def count_grid_values(tiers: np.ndarray) -> np.ndarray:
    """Return [tier, grid]."""
    return tiers["key_count"][:, None] * tiers["bucket_counts"] * tiers["slot_counts"] * tiers["weight_counts"]


def _count_bytes(tiers: np.ndarray) -> float:
    entry_counts = tiers["max_entry_count"]
    scale_bytes = 4 * tiers["weight_counts"][:, TOTALS] * tiers["bucket_counts"][:, PROFILE]
    key_bytes = _ENTRY_BYTES * (entry_counts + (entry_counts > 0)) + scale_bytes
    return float(count_grid_values(tiers).sum(0) @ _GRID_VALUE_BYTES + key_bytes @ tiers["key_count"])


def _find_levels(costs: np.ndarray, limits: np.ndarray) -> np.ndarray:
    return np.maximum(np.searchsorted(costs, limits, "right") - 1, 0)


def _plan_family(
    structure: Structure, family: FamilySizes, scale: float, table_row_count: float, host_count: int, is_table: bool
) -> np.ndarray:
    time_sizes, all_weight_count = structure.encoding.time_levels.sizes, structure.encoding.weight_count
    row_counts, slot_counts = family.mean_row_counts, family.slot_counts
    taper = np.minimum(row_counts / np.clip(table_row_count / 100, 2000, _FULL_ALLOWANCE_ROW_COUNT), 1)
    value_counts = scale * (family.priority * row_counts) ** _ALLOWANCE_EXPONENT * taper / 2  # Of float16.
    has_slots = is_table | (taper > 0.6) & (value_counts >= 2 * slot_counts[0])
    has_sums = is_table | (value_counts >= 1.5 * all_weight_count * slot_counts[0])
    # A key of one category always has totals. A small key of two has only its row count.
    has_totals = has_slots | (value_counts >= all_weight_count / 8) | (family.key_counts.cumsum() <= 2**16)
    weight_counts = np.where(has_sums, all_weight_count, 1)
    limits = value_counts / weight_counts
    coarse_bins = _find_levels(slot_counts[:4] * _MIN_SERIES_BUCKET_COUNTS, _SERIES_SHARE * limits)
    coarse_counts = np.maximum(slot_counts[coarse_bins], 1)
    finest = _find_levels(time_sizes, row_counts / _MIN_BUCKET_ROW_COUNT)
    series = np.minimum(_find_levels(time_sizes, _SERIES_SHARE * limits / coarse_counts), finest) * has_sums
    counts = _find_levels(time_sizes, _COUNTS_SHARE * value_counts * (2 - has_sums) / coarse_counts).clip(
        series, finest
    )
    totals = _find_levels(time_sizes, _TOTALS_SHARE * value_counts / 2 / all_weight_count).clip(counts, finest + 1)
    arrivals = _find_levels(time_sizes, np.maximum(_ARRIVALS_SHARE * value_counts / 2, np.sqrt(row_counts) / 4))
    arrivals = arrivals.clip(totals, finest + 3)
    profile_limits = (_PROFILE_SHARE + _SERIES_SHARE * has_sums) * limits - coarse_counts * time_sizes[
        series
    ] * has_sums
    profile_bins = np.maximum(_find_levels(slot_counts, profile_limits), coarse_bins)
    tiers = np.zeros(len(row_counts), TIER)
    tiers["key_count"], tiers["first_key"] = family.key_counts, family.key_counts.cumsum() - family.key_counts
    tiers["time_levels"][:, :PROFILE] = np.column_stack([arrivals, totals, counts, series])
    tiers["bucket_counts"] = time_sizes[tiers["time_levels"]] * np.column_stack([has_totals] * 2 + [has_slots] * 3)
    tiers["bin_levels"][:, COUNTS] = tiers["bin_levels"][:, SERIES] = coarse_bins
    tiers["bin_levels"][:, PROFILE] = np.maximum(profile_bins, _MIN_TABLE_PROFILE_LEVEL * is_table)
    tiers["slot_counts"][:, :COUNTS], tiers["slot_counts"][:, COUNTS:] = 1, slot_counts[tiers["bin_levels"][:, COUNTS:]]
    tiers["weight_counts"][:, [ARRIVALS, TOTALS, COUNTS]] = 1, all_weight_count, 1
    tiers["weight_counts"][:, SERIES:] = weight_counts[:, None]
    split_count = max(len(tree.split_nodes) for tree in structure.trees)
    tiers["max_entry_count"] = np.minimum(_ENTRY_SHARE * 2 * value_counts / _ENTRY_BYTES, split_count)
    reported = np.minimum(8 * tiers["max_entry_count"], row_counts / host_count / _MIN_HOST_ROWS_PER_SPLIT)
    tiers["reported_split_count"] = np.minimum(reported, split_count) * has_slots
    for grids in (slice(0, COUNTS), slice(COUNTS, None)):
        sizes = count_grid_values(tiers)[:, grids]
        tiers["offsets"][:, grids] = sizes.cumsum().reshape(sizes.shape) - sizes
    return tiers
