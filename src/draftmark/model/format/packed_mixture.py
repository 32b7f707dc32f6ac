"""A mixture as kernels read it: behind one pointer, with the values that no query changes already computed."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.format.bins import FineBins, Levels, TimeGrid
from draftmark.model.format.model import MOMENT_COUNT, ComponentWeights, Density, Marginals, Model
from draftmark.model.format.structure import HistogramLayout
from draftmark.model.simd.lanes import TINY
from draftmark.model.simd.structs import PackedStructs


class PackedColumn(NamedTuple):
    levels: Levels
    bins: FineBins  # Of float64. A measure's are in its unit.
    is_category: int
    weights: tuple[int, int, int]  # As in Encoding.measure_weights. It and the next describe only a measure.
    variance: float
    row_moments: np.ndarray  # float32 [fine bin, moment]: the means. Without a measure, only those of NULL.
    sampled_bins: np.ndarray  # The bytes of the sampled rows' fine bins.
    item_size: int  # Of one of those.
    has_exact_values: int  # Whether the sample has the values too.


class PackedFamily(NamedTuple):
    marginals: Marginals
    component_weights: list[ComponentWeights]
    dependence: np.ndarray
    exact_totals: np.ndarray
    key_columns: np.ndarray
    cluster_sizes: np.ndarray
    key_misfits: np.ndarray
    drift_variances: np.ndarray


class PackedMixture(NamedTuple):
    """The fields are those of Model."""

    columns: list[PackedColumn]
    families: list[PackedFamily]
    densities: list[Density]
    misfits: np.ndarray  # [tree, column, column]
    layout: HistogramLayout
    component_time_level: int
    time_grid: TimeGrid
    time_bins: FineBins
    time_bounds: np.ndarray
    time_roughness: float
    sample_rate: float
    sample_times: np.ndarray
    sample_starts: np.ndarray
    fine_dependence: np.ndarray
    bin_drifts: np.ndarray
    rounding_ratio: float


def pack_mixture(model: Model) -> Any:
    """Return the argument that kernels receive as a PackedMixture."""
    structure, encoding = model.structure, model.structure.encoding
    families = [
        PackedFamily(
            family.marginals,
            list(family.component_weights),
            family.dependence.astype(np.float64),
            family.exact_totals,
            np.array([encoding.column_indices[name] for name in family.key_codes], np.int64),
            family.cluster_sizes.astype(np.float64),
            family.key_misfits.astype(np.float64),
            family.drift_variances.astype(np.float64),
        )
        for family in model.families
    ]
    mixture = PackedMixture(
        [_pack_column(model, index) for index in range(len(encoding.columns))],
        families,
        list(model.densities),
        np.array([tree.misfits for tree in structure.trees], np.float64),
        structure.layout,
        structure.component_time_level,
        model.time_grid,
        model.time_bins,
        encoding.time_bounds,
        float(model.time_roughness),
        float(model.sample.rate),
        model.sample.times,
        model.sample.bin_starts,
        model.fine_dependence,
        model.bin_drifts,
        float(model.rounding_ratio),
    )
    return PackedStructs([mixture])


def _pack_column(model: Model, index: int) -> PackedColumn:
    encoding, bins = model.structure.encoding, FineBins(*(np.asarray(each, float) for each in model.fine_bins[index]))
    column, variance, row_moments = encoding.columns[index], 0.0, np.eye(1, MOMENT_COUNT)
    if unit := encoding.measure_units.get(column.name):
        with np.errstate(over="ignore"):  # An empty bin's limits are the extremes of their type.
            bins = bins._replace(minima=bins.minima / unit, maxima=bins.maxima / unit)
        value_count, counts = bins.counts[1:].sum() + TINY, bins.counts + TINY
        variance = abs(bins.squares.sum() / value_count - (bins.sums.sum() / value_count) ** 2)
        row_moments = np.column_stack([counts, counts, bins.sums, bins.squares]) / counts[:, None]
        row_moments[0, 1:] = 0
    sampled_bins = model.sample.columns[column.name]
    return PackedColumn(
        column.levels,
        bins,
        int(column.dictionary is not None),
        encoding.measure_weights.get(column.name, (0, 0, 0)),
        variance,
        row_moments.astype(np.float32),
        sampled_bins.view(np.uint8),
        sampled_bins.itemsize,
        int(column.name in model.sample.exact_values),
    )
