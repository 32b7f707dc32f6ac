"""Adds the hosts' reports, and converts the sums to the stored model."""

import threading
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from draftmark.model.format.bins import FineBins, TimeGrid, create_time_grid
from draftmark.model.format.model import (
    ARRIVALS,
    COUNTS,
    PROFILE,
    SERIES,
    TOTALS,
    ComponentWeights,
    Density,
    Family,
    Marginals,
    Model,
    Sample,
)
from draftmark.model.training.binning import compute_correlation_ratio, compute_ranks
from draftmark.model.training.budget import count_grid_values
from draftmark.model.training.component_weights import write_component_weights
from draftmark.model.training.density_sums import build_density
from draftmark.model.training.plan import DEPENDENCE_SAMPLE_SIZE, Plan
from draftmark.model.training.reports import DENSITY_FAMILY, Block, BlockId, find_leaves
from draftmark.model.training.row_encoding import EncodedRows, encode_rows, read_numbers, read_times, sort_rows
from draftmark.model.training.trees import measure_dependence
from draftmark.model.training.variation import measure_cluster_sizes, measure_time_roughness, measure_time_variances


class ReportMerger:
    """Thread-safe. Reports may arrive in any order."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._statistics: list[FineBins] = []
        self._blocks: dict[BlockId, Block] = {}
        self._locks: dict[BlockId | None, threading.Lock] = defaultdict(threading.Lock)

    def add_report(self, statistics: list[FineBins], blocks: Iterable[tuple[BlockId, Block]]) -> None:
        with self._locks[None]:
            self._statistics = list(map(_merge_fine_bins, self._statistics, statistics)) or statistics
        for block_id, block in blocks:
            with self._locks[block_id]:
                if (merged := self._blocks.setdefault(block_id, block)) is not block:
                    for total, addend in zip(merged, block, strict=True):
                        total += addend

    def build_model(self, sample_rows: pa.Table) -> Model:
        """`sample_rows` is the summary's sample."""
        structure, encoding = self._plan.structure, self._plan.structure.encoding
        *fine_bins, time_bins = self._statistics
        grid = create_time_grid(encoding.time_levels, time_bins.counts)
        densities = tuple(
            build_density(structure.layout, tree, self._blocks[DENSITY_FAMILY, index])
            for index, tree in enumerate(structure.trees)
        )
        sample = encode_rows(encoding, sample_rows)
        leaves = find_leaves(structure, sample.top_bins)
        indices = range(len(self._plan.families))
        times, lag_dependence = read_times(sample_rows, encoding.time_column), {}
        order = np.argsort(times[: self._plan.retained_sample_size])
        columns = {
            column.name: bins[order].astype(np.min_scalar_type(column.levels.edges[-1]))
            for column, bins in zip(encoding.columns, sample.fine_bins, strict=True)
        }
        for name in encoding.lagged_columns:
            values, is_valid = read_numbers(sample_rows[name])
            columns[name] = np.where(is_valid, values, -np.inf)[order]
            lags = compute_ranks(np.where(is_valid, values - times, np.inf)[:DEPENDENCE_SAMPLE_SIZE])
            ratios = [compute_correlation_ratio(bins[: len(lags)], lags) for bins in sample.fine_bins]
            lag_dependence[name] = np.array(ratios)
        bin_starts = np.concatenate([[0], np.searchsorted(times[order], encoding.time_bounds), [len(order)]])
        return Model(
            structure,
            tuple(fine_bins),
            time_bins,
            grid,
            densities,
            tuple(self._build_family(index, grid, densities, sample, leaves) for index in indices),
            Sample(len(order) / grid.row_counts[0], times[order], bin_starts, columns),
            measure_cluster_sizes(self._plan, grid, self._blocks),
            measure_time_roughness(time_bins, times[order], bin_starts),
            lag_dependence,
            self._plan.rounding_ratio,
        )

    def _build_family(
        self, family_index: int, grid: TimeGrid, densities: tuple[Density, ...], sample: EncodedRows, leaves: np.ndarray
    ) -> Family:
        plan, structure = self._plan.families[family_index], self._plan.structure
        keys = plan.find_keys(structure.encoding, sample)
        time_order = sort_rows(sample.time_bins, grid.parents.shape[1])[0]
        order, starts = sort_rows(keys[time_order], plan.reported_key_count + 1)
        order, starts = time_order[order], starts[:-1]
        tiers = plan.tiers[(plan.tiers["max_entry_count"] > 0) & (plan.tiers["bucket_counts"][:, TOTALS] > 0)]
        key_count, entry_count, all_weights = (
            tiers["key_count"].sum(),
            tiers["key_count"] @ tiers["max_entry_count"],
            [],
        )
        for tree, density in enumerate(densities):
            offsets, splits = np.zeros(key_count + 1, np.int32), np.zeros(entry_count, np.uint16)
            weights, sampled_leaves = (
                ComponentWeights(offsets, splits, np.zeros(entry_count, np.float32)),
                leaves[order, tree],
            )
            for index, tier in enumerate(tiers):
                node_counts = np.ascontiguousarray(self._blocks[family_index, index].node_counts[:, tree])
                write_component_weights(tier, density, node_counts, sampled_leaves, starts, weights)
            all_weights.append(ComponentWeights(offsets, splits[: offsets[-1]], weights.excesses[: offsets[-1]]))
        variances = measure_time_variances(grid, structure.scores, sample.top_bins, sample.time_bins, order, starts)
        marginals = Marginals(
            plan.tiers, plan.slot_starts, plan.row_counts, *self._pack_grids(family_index), *variances
        )
        features, top_bins = (structure.feature_columns, structure.feature_values), sample.top_bins
        dependence = measure_dependence(*features, top_bins, keys[:DEPENDENCE_SAMPLE_SIZE])
        return Family(plan.key_codes, plan.attributes, marginals, tuple(all_weights), dependence)

    def _pack_grids(self, family_index: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return the `totals`, `slot_sums` and `scales` of Marginals."""
        tiers, weight_count = self._plan.families[family_index].tiers, self._plan.structure.encoding.weight_count
        sizes = count_grid_values(tiers)
        totals, slot_sums = np.zeros(sizes[:, :COUNTS].sum(), np.float32), np.zeros(sizes[:, COUNTS:].sum(), np.float16)
        all_scales = np.ones((tiers["key_count"] @ tiers["bucket_counts"][:, PROFILE], weight_count), np.float32)
        for index in np.flatnonzero(tiers["bucket_counts"][:, TOTALS]):
            tier, sums = tiers[index], self._blocks[family_index, index]
            grids = {ARRIVALS: sums.arrivals, TOTALS: sums.totals[..., :weight_count].transpose(2, 0, 1)}
            if tier["bucket_counts"][PROFILE]:
                count = tier["weight_counts"][SERIES]
                series, profile = sums.series[..., :count], sums.profile[..., :count]
                magnitudes = np.maximum(np.abs(series).max((1, 2), initial=0), np.abs(profile).max(1, initial=0))
                scales = 2.0 ** (np.frexp(magnitudes)[1] - 15)
                all_scales[tier["first_key"] :][: len(scales), :count] = scales
                grids[COUNTS] = (sums.counts / scales[:, :1, None]).transpose(2, 0, 1)
                grids[SERIES] = (series / scales[:, None, None]).transpose(3, 2, 0, 1)
                grids[PROFILE] = (profile / scales[:, None]).transpose(2, 0, 1)
            for grid, values in grids.items():
                target = (totals if grid < COUNTS else slot_sums)[tier["offsets"][grid] :]
                target[: values.size].reshape(values.shape)[:] = values
        return totals, slot_sums.view(np.uint16), all_scales


def _merge_fine_bins(first: FineBins, second: FineBins) -> FineBins:
    return FineBins(
        first.counts + second.counts,
        np.minimum(first.minima, second.minima),
        np.maximum(first.maxima, second.maxima),
        first.sums + second.sums,
        first.squares + second.squares,
    )
