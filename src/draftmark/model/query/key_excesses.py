"""The error of dividing a key's excess under a filter on another group column. One of its pairs may hold all of it."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.cells.groups import SUM_AGGREGATE
from draftmark.model.cells.parts import CALIBRATION_LIMITS
from draftmark.model.format.model import COUNT, SERIES, SQUARE, SUM, VALID
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.operands import Operand
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.shared_bins import read_key_totals
from draftmark.model.simd.lanes import TINY
from draftmark.query_budget import ByteScope, charge_bytes

ATTRIBUTION_SHARE = 0.6  # Of an excess. An interval then spans both none and all of it.

_EXCESS_CHI_SQUARE = 5
_SAMPLE_DEVIATION_COUNT = 2
_CELL_BYTES = 120  # Of the copies of one GROUP's sums, with the temporary arrays.


def _measure_excesses(plan: WindowPlan, operand: Operand) -> np.ndarray:
    """Return [(total, per value), key]: the distance of each of `plan.keys` from the table's mean; 0 within noise."""
    measure, mixture = plan.scale_measure(operand), plan.model.mixture
    bins, weights = mixture.fine_bins[measure.column], mixture.structure.encoding.measure_weights[operand.column or ""]
    value_count = bins.counts[1:].sum() + TINY
    mean = bins.sums.sum() / value_count
    variance = abs(bins.squares.sum() / value_count - mean**2)
    counts, totals = read_key_totals(plan.family, [weights[VALID], weights[SUM]]).take(plan.keys, 1)
    excesses = np.abs(totals - mean * counts)
    is_significant = excesses**2 > _EXCESS_CHI_SQUARE * variance * counts
    return np.where(is_significant, measure.scale * np.array([excesses, excesses / counts.clip(1)]), 0)


def _find_located_keys(plan: WindowPlan, cell_row_counts: np.ndarray) -> np.ndarray:
    """Return which of `plan.keys` are calibrated to the sums in their bins, if a cell has `cell_row_counts[key]`."""
    tiers, (key_count, min_row_count) = plan.family.marginals.tiers, CALIBRATION_LIMITS
    has_bin_sums = (tiers["bucket_counts"][:, SERIES] > 0) & (tiers["weight_counts"][:, SERIES] > 1)
    is_calibrated = (np.arange(len(plan.keys)) < key_count) | (cell_row_counts >= min_row_count)
    return is_calibrated & has_bin_sums.repeat(tiers["key_count"]).take(plan.keys)


def _measure_residuals(groups: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return how far the means of `groups[rows]` are from those of their sampled values, beyond the noise of those."""
    sums, sampled = groups["sums"][rows], groups["sampled"][rows]
    sampled_means = sampled[..., SUM] / (sampled[..., VALID] + TINY)
    variances = np.abs(sampled[..., SQUARE] / (sampled[..., VALID] + TINY) - sampled_means**2)
    noises = _SAMPLE_DEVIATION_COUNT * np.sqrt(variances / groups["certain_counts"][rows, :, VALID].clip(1))
    return (np.abs(sums[..., SUM] / (sums[..., VALID] + TINY) - sampled_means) - noises).clip(0)


def add_excess_errors(plans: Sequence[WindowPlan], table: IdTable, operand: Operand, groups: np.ndarray) -> None:
    """Widen SUM and AVG of `groups` by the excess of their keys, as far as their sampled values do not confirm it."""
    plans = [
        plan
        for plan in plans
        if plan.family.key_codes
        and not plan.filtered_columns.isdisjoint(plan.model.schema.group_columns)
        and not operand.counts_values
        and plan.has_sums(operand.column or "")
    ]
    if not plans:
        return
    total_excesses, mean_excesses = np.zeros((2, len(groups)))
    cell_row_counts = groups["sums"][..., COUNT].max(1) / len(plans)
    for plan in plans:
        key_excesses, window_excesses = _measure_excesses(plan, operand), np.zeros(len(groups))
        for indices in plan.find_indices(table):
            totals, means = key_excesses * ~_find_located_keys(plan, cell_row_counts.take(indices))
            np.maximum.at(window_excesses, indices, totals)
            np.maximum.at(mean_excesses, indices, means)
        total_excesses += window_excesses
    rows = total_excesses[:-1].nonzero()[0]
    with ByteScope():
        charge_bytes(_CELL_BYTES * len(rows) * groups.shape[1], "the groups")
        residuals = np.minimum(mean_excesses[rows, None], _measure_residuals(groups, rows))
        residuals = np.minimum(total_excesses[rows, None], residuals * groups["sums"][rows, :, VALID])
        for field in ("variances", "independent_variances"):
            groups[field][rows, :, SUM_AGGREGATE:] += (ATTRIBUTION_SHARE * residuals[..., None]) ** 2
