"""Compares the keys that a group merges with the whole table, whose time buckets are finer.

Each key divides its cut buckets by the same assumptions, so their errors do not cancel in a group. The *residual* of a
time group measures that common error: it is the table's estimate, less that of all keys of the family.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import WORST_CASE_DEVIATION
from draftmark.model.cells.time_groups import WHOLE_SHARE, TimeGroups
from draftmark.model.format.model import ARRIVALS, COUNT, COUNTS, SERIES, SQUARE, SUM, TOTALS, VALID, Model
from draftmark.model.simd.lanes import TINY

_SIGNIFICANT_CHI_SQUARE = 2  # The variances of cells include a margin.
_ERROR_FIELDS = ("variances", "biases", "weighted_variances", "weighted_biases")


class FamilyCells(NamedTuple):
    """GROUP arrays [time group] under the same filters."""

    selected: np.ndarray
    others: np.ndarray  # The remaining keys of the family.
    table: np.ndarray

    def measure_residuals(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the residuals [time group, moment], and [time group, aggregate] their magnitudes beyond noise."""
        residuals = (self.table["sums"] - self.selected["sums"] - self.others["sums"])[:, :SQUARE]
        centered = residuals[:, SUM] - _compute_means(self.table) * residuals[:, VALID]
        squares = np.column_stack([residuals[:, COUNT], residuals[:, SUM], centered]) ** 2
        noises = sum(cells["variances"] for cells in self)
        return residuals, np.sqrt(np.fmax(squares - _SIGNIFICANT_CHI_SQUARE * noises, 0))


def count_coarse_rows(
    model: Model, family: int, time_groups: TimeGroups, has_measure: bool, has_filters: bool
) -> np.ndarray:
    """Return [key]: its rows if `time_groups` cut its buckets and the table has finer ones, and otherwise 0."""
    marginals, table_levels = model.families[family].marginals, model.families[0].marginals.tiers["time_levels"][0]
    grid, tiers = ((ARRIVALS, TOTALS), (COUNTS, SERIES))[has_filters][has_measure], marginals.tiers
    is_cut = np.array([(time_groups.shares[row[0] : row[-1]] < WHOLE_SHARE).any() for row in time_groups.starts])
    levels = tiers["time_levels"][:, grid].clip(0) * (tiers["bucket_counts"][:, grid] > 0)
    is_coarse = is_cut.take(levels) & (levels < table_levels[min(grid, TOTALS)])
    return marginals.row_counts * is_coarse.repeat(tiers["key_count"]).astype(np.float64)


def add_residual_biases(
    cells: FamilyCells, indices: np.ndarray, shares: np.ndarray, constants: ErrorConstants, groups: np.ndarray
) -> None:
    """Give `groups[indices]` between none and twice their `shares` of the residuals."""
    groups["biases"][indices] += constants.table_trend * shares[:, None, None] * cells.measure_residuals()[1]


def subtract_other_keys(cells: FamilyCells, share: float, constants: ErrorConstants) -> None:
    """Move `cells.selected`, which has `share` of the family's rows, to the table less the other keys.

    It keeps its hard limits, and gets the errors of those two. The other keys may hold a whole residual, as far as
    their own hard limits allow.
    """
    (selected, others, table), (residuals, magnitudes) = cells, cells.measure_residuals()
    sums, other_sums = selected["sums"], others["sums"][:, :SQUARE]
    means, margin = _compute_means(selected), 1 + constants.small_group
    variations = sums[:, SQUARE] - means * sums[:, SUM]
    changes = (sums[:, :SQUARE] + share * residuals).clip(selected["lows"], selected["highs"]) - sums[:, :SQUARE]
    selected["sampled"] -= sums * (is_unsampled := selected["sample_variance"] == 0)[:, None]
    sums[:, :SQUARE] += changes
    sums[:, SQUARE] = variations + _compute_means(selected) * sums[:, SUM]
    selected["sampled"] += sums * is_unsampled[:, None]
    selected["independent_count"] = sums[:, COUNT] * is_unsampled
    for field in _ERROR_FIELDS:
        selected[field] = table[field] + others[field] * (margin**2 if field.endswith("variances") else margin)
    distances = np.maximum(others["highs"] - other_sums, other_sums - others["lows"])
    limits = np.column_stack(
        [distances[:, COUNT], distances[:, SUM], distances[:, SUM] + np.abs(means) * distances[:, VALID]]
    )
    selected["biases"] = np.hypot(selected["biases"], WORST_CASE_DEVIATION * np.fmin(magnitudes, limits))


def add_groups(source: np.ndarray, target: np.ndarray) -> None:
    """Add each field of the GROUP array `source` to `target`."""
    target.view(np.float64)[...] += source.view(np.float64)


def _compute_means(cells: np.ndarray) -> np.ndarray:
    return cells["sums"][:, SUM] / (cells["sums"][:, VALID] + TINY)
