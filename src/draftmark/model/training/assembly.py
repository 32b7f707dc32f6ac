"""Converts the merged sums and the sample to the stored mixture."""

from typing import NamedTuple, cast

import numpy as np

from draftmark.model.format.bins import FineBins, TimeGrid, create_time_grid
from draftmark.model.format.model import (
    ARRIVALS,
    COUNTS,
    HISTOGRAM,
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
from draftmark.model.format.structure import Encoding, Structure
from draftmark.model.simd.lanes import TINY
from draftmark.model.training.blocks import DENSITY_FAMILY, Block, BlockId
from draftmark.model.training.budget import count_grid_values
from draftmark.model.training.cluster_sizes import measure_cluster_sizes
from draftmark.model.training.component_weights import write_component_weights
from draftmark.model.training.density_sums import DensitySums, build_density
from draftmark.model.training.key_errors import KeyErrorMeter
from draftmark.model.training.packed_rows import find_leaves
from draftmark.model.training.plan import FamilyPlan, Plan, TrainingSample
from draftmark.model.training.planner import DEPENDENCE_SAMPLE_SIZE
from draftmark.model.training.row_encoding import sort_rows
from draftmark.model.training.tier_sums import TierSums
from draftmark.model.training.trees import measure_dependence
from draftmark.model.training.variation import (
    measure_arrival_variances,
    measure_bin_drifts,
    measure_fine_dependence,
    measure_subdivision_variances,
    measure_time_roughness,
    measure_time_variances,
)


class KeyTotals(NamedTuple):
    row_counts: np.ndarray  # [key]
    exact_totals: np.ndarray  # As in Family.


def assemble_mixture(
    plan: Plan,
    sample: TrainingSample,
    statistics: list[FineBins],
    key_totals: list[KeyTotals],
    blocks: dict[BlockId, Block],
) -> Model:
    """Remove each of `blocks` once it is converted, so that the sums and the model do not take memory together."""
    structure, (*fine_bins, time_bins) = plan.structure, statistics
    grid = create_time_grid(structure.encoding.time_levels, time_bins.counts)
    cluster_sizes = measure_cluster_sizes(plan, grid, blocks)
    densities = []
    for index, tree in enumerate(structure.trees):
        sums = DensitySums(*(array.astype(np.float64) for array in blocks.pop((DENSITY_FAMILY, index))))
        densities.append(build_density(structure.layout, tree, sums))
    assembler, families = _FamilyAssembler(structure, grid, densities, sample), []
    for index, family in enumerate(plan.families):
        tier_count = np.count_nonzero(family.tiers["bucket_counts"][:, TOTALS])
        tier_sums = [cast(TierSums, blocks.pop((index, tier))) for tier in range(tier_count)]
        families.append(assembler.assemble_family(family, key_totals[index], tier_sums, cluster_sizes[index]))
    retained = _retain_sample(structure.encoding, sample, grid.row_counts[0])
    return Model(
        structure,
        tuple(fine_bins),
        time_bins._replace(sums=np.empty(0), squares=np.empty(0)),
        grid,
        tuple(densities),
        tuple(families),
        retained,
        measure_time_roughness(time_bins, retained.times, retained.bin_starts),
        measure_fine_dependence(structure, sample.rows),
        measure_bin_drifts(structure.encoding, time_bins.counts, sample.rows),
        plan.rounding_ratio,
    )


def _retain_sample(encoding: Encoding, sample: TrainingSample, row_count: float) -> Sample:
    order = np.argsort(sample.times[: sample.retained_size])
    columns = {
        column.name: bins[order].astype(np.min_scalar_type(column.levels.edges[-1]))
        for column, bins in zip(encoding.columns, sample.rows.fine_bins, strict=True)
    }
    exact_values = {name: each._replace(offsets=each.offsets[order]) for name, each in sample.exact_values.items()}
    times = sample.times[order]
    bin_starts = np.concatenate([[0], np.searchsorted(times, encoding.time_bounds), [len(times)]])
    return Sample(len(times) / row_count, times, bin_starts, columns, exact_values)


class _FamilyAssembler:
    def __init__(self, structure: Structure, grid: TimeGrid, densities: list[Density], sample: TrainingSample) -> None:
        self._structure, self._grid, self._densities, self._sample = structure, grid, densities, sample.rows
        self._leaves = find_leaves(structure, sample.rows.top_bins)
        self._error_meter = KeyErrorMeter(structure, grid, densities)
        self._time_order = np.argsort(sample.times).astype(np.uint32)
        self._subdivision_variances = measure_subdivision_variances(
            self._grid, self._structure.scores, self._sample, self._time_order
        )

    def assemble_family(
        self, plan: FamilyPlan, totals: KeyTotals, tier_sums: list[TierSums], cluster_sizes: np.ndarray
    ) -> Family:
        structure, sample, key_count = self._structure, self._sample, plan.reported_key_count
        keys = plan.find_keys(structure.encoding, sample, len(totals.row_counts))
        ranks, starts = sort_rows(keys[self._time_order], len(totals.row_counts) + 1)
        time_bins = sample.time_bins[self._time_order]
        arrival_variances = measure_arrival_variances(self._grid, plan.tiers, time_bins, ranks, starts[:-1])
        order, starts = self._time_order[ranks], starts[: key_count + 1]
        measures = slice(1, 1 + len(structure.encoding.measure_units))
        for tier, sums in zip(plan.tiers, tier_sums, strict=False):
            if tier["first_key"] < plan.exact_key_count:
                _correct_totals(sums.totals, totals.exact_totals.T[tier["first_key"] :][: tier["key_count"]], measures)
        deviations = np.zeros((key_count, structure.encoding.weight_count), np.float16)
        deviations[:, measures] = plan.key_moments.deviations[:key_count, measures]
        marginals = Marginals(
            plan.tiers,
            plan.slot_starts,
            totals.row_counts.astype(np.float32),
            *_pack_grids(plan.tiers, tier_sums, structure.encoding.weight_count),
            *measure_time_variances(
                self._grid,
                structure.scores,
                sample.top_bins,
                sample.time_bins,
                order,
                starts,
                self._subdivision_variances,
            ),
            arrival_variances,
            deviations.view(np.uint16),
        )
        leaves = self._leaves.take(order, 1)
        weights = tuple(
            _choose_component_weights(plan.tiers, tier_sums, tree, density, leaves[tree], starts)
            for tree, density in enumerate(self._densities)
        )
        features = structure.feature_columns, structure.feature_values
        dependence = measure_dependence(*features, sample.top_bins, keys[:DEPENDENCE_SAMPLE_SIZE])
        counts = [sums.counts for sums in tier_sums]
        errors = self._error_meter.measure_family(plan.tiers, plan.slot_starts, counts, weights, cluster_sizes)
        return Family(
            plan.key_codes, plan.attributes, marginals, weights, dependence, totals.exact_totals, cluster_sizes, *errors
        )


def _choose_component_weights(
    tiers: np.ndarray, tier_sums: list[TierSums], tree: int, density: Density, leaves: np.ndarray, starts: np.ndarray
) -> ComponentWeights:
    """`leaves[starts[key] : starts[key + 1]]` are those of each key's sampled rows."""
    tiers = tiers[(tiers["max_entry_count"] > 0) & (tiers["bucket_counts"][:, TOTALS] > 0)]
    offsets = np.zeros(tiers["key_count"].sum() + 1, np.int32)
    max_entry_count = tiers["key_count"] @ tiers["max_entry_count"]
    weights = ComponentWeights(offsets, np.zeros(max_entry_count, np.uint16), np.zeros(max_entry_count, np.float32))
    for tier, sums in zip(tiers, tier_sums, strict=False):
        node_counts = np.ascontiguousarray(sums.node_counts[:, tree], np.float64)
        write_component_weights(tier, density, node_counts, leaves, starts, weights)
    return ComponentWeights(offsets, weights.splits[: offsets[-1]], weights.excesses[: offsets[-1]])


def _correct_totals(totals: np.ndarray, exact_totals: np.ndarray, measures: slice) -> None:
    """Spread each key's known rounding error over the nonzero sums of `totals` [key, bucket, weight], by their rows."""
    sums = totals[..., measures]
    row_counts = totals[..., :1] * (sums != 0)
    errors = exact_totals[:, measures] - sums.sum(1, dtype=np.float64)
    sums += row_counts * (errors / (row_counts.sum(1) + TINY))[:, None]


def _pack_grids(
    tiers: np.ndarray, tier_sums: list[TierSums], weight_count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the `totals`, `slot_sums` and `scales` of Marginals."""
    sizes = count_grid_values(tiers)
    totals, slot_sums = np.zeros(sizes[:, :COUNTS].sum(), np.float32), np.zeros(sizes[:, COUNTS:].sum(), np.float16)
    all_scales = np.ones((tiers["key_count"] @ tiers["bucket_counts"][:, PROFILE], weight_count), np.float32)
    for tier, sums in zip(tiers, tier_sums, strict=False):
        grids = {ARRIVALS: sums.arrivals, TOTALS: sums.totals[..., :weight_count].transpose(2, 0, 1)}
        if tier["bucket_counts"][PROFILE]:
            count = tier["weight_counts"][SERIES]
            series, profile = sums.series[..., :count], sums.profile[..., :count]
            magnitudes = np.maximum(np.abs(series).max(1).max(1, initial=0), np.abs(profile).max(1, initial=0))
            scales = np.ldexp(np.float32(1), (np.frexp(magnitudes)[1] - 15).clip(-120))
            all_scales[tier["first_key"] :][: len(scales), :count] = scales
            grids[COUNTS] = (sums.counts / scales[:, :1, None]).transpose(2, 0, 1)
            grids[SERIES] = (series / scales[:, None, None]).transpose(3, 2, 0, 1)
            grids[PROFILE] = (profile / scales[:, None]).transpose(2, 0, 1)
            grids[HISTOGRAM] = sums.histogram / scales[:, :1]
        for grid, values in grids.items():
            target = (totals if grid < COUNTS else slot_sums)[tier["offsets"][grid] :]
            target[: values.size].reshape(values.shape)[:] = values
    return totals, slot_sums.view(np.uint16), all_scales
