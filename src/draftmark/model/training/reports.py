"""The second message of a host: every additive parameter of its rows, as a sequence of independent blocks."""

from collections.abc import Iterator

import numpy as np

from draftmark.model.format.bins import create_time_grid
from draftmark.model.format.model import TOTALS
from draftmark.model.format.structure import Structure
from draftmark.model.training.density_sums import (
    DensitySums,
    add_density_rows,
    allocate_density_sums,
    exchange_density_sums,
)
from draftmark.model.training.plan import Plan
from draftmark.model.training.range_coder import Coder
from draftmark.model.training.row_encoding import EncodedRows, sort_rows
from draftmark.model.training.tier_sums import (
    Geometry,
    RowArrays,
    TierSums,
    add_tier_rows,
    allocate_tier_sums,
    exchange_tier_counts,
    exchange_tier_sums,
)
from draftmark.model.training.trees import route_rows

DENSITY_FAMILY = -1
BlockId = tuple[int, int]  # (family, tier), or (DENSITY_FAMILY, tree).
Block = DensitySums | TierSums


def find_leaves(structure: Structure, top_bins: np.ndarray) -> np.ndarray:
    """Return the leaf node of [row, tree]."""
    features = structure.feature_columns, structure.feature_values
    return np.column_stack([route_rows(top_bins, *features, tree) for tree in structure.trees])


def exchange_report(
    plan: Plan, coder: Coder, time_counts: np.ndarray, rows: EncodedRows | None
) -> Iterator[tuple[BlockId, Block]]:
    """Yield a host's blocks as the merger sees them. The host passes its `rows`, and the merger a decoder and None.

    `time_counts` has the host's rows in each fine time bin.
    """
    structure, encoding = plan.structure, plan.structure.encoding
    grid, time_level = create_time_grid(encoding.time_levels, time_counts), structure.component_time_level
    split_nodes = np.full((len(structure.trees), max(len(tree.split_nodes) for tree in structure.trees)), -1)
    if rows is not None:
        arrays = RowArrays(rows.top_bins, rows.time_bins, rows.weights, find_leaves(structure, rows.top_bins))
        time_buckets = grid.parents[time_level][rows.time_bins]
    for index, tree in enumerate(structure.trees):
        split_nodes[index, : len(tree.split_nodes)] = tree.split_nodes
        density_sums = allocate_density_sums(structure, tree)
        if rows is not None:
            components = (np.cumsum(tree.children == 0) - 1).astype(np.int32)[arrays.leaves[:, index]]
            order, starts = sort_rows(components, len(density_sums.histograms))
            add_density_rows(structure.layout, rows.top_bins, time_buckets, order, starts, density_sums)
        bucket_counts = grid.row_counts[grid.starts[time_level] : grid.starts[time_level + 1]]
        exchange_density_sums(coder, structure.layout, tree, bucket_counts, plan.rounding_ratio, density_sums)
        yield (DENSITY_FAMILY, index), density_sums
    host_share = time_counts.sum() / plan.families[0].sizes.mean_row_counts[0]
    for family_index, family in enumerate(plan.families):
        geometry = Geometry(grid, encoding.bin_parents, family.slot_starts, split_nodes)
        if rows is not None:
            order, starts = sort_rows(family.find_keys(encoding, rows), family.reported_key_count + 1)
        for index in np.flatnonzero(family.tiers["bucket_counts"][:, TOTALS]):
            tier, expected_row_count = family.tiers[index], host_share * family.sizes.mean_row_counts[index]
            sums = allocate_tier_sums(tier)
            if rows is not None:
                add_tier_rows(tier, geometry, arrays, order, starts, sums)
            exchange_tier_counts(coder, tier, geometry, plan.predictions.shares, expected_row_count, sums)
            predictors = family.key_moments, plan.predictions
            exchange_tier_sums(coder, tier, family.slot_starts, *predictors, plan.rounding_ratio, sums)
            yield (family_index, int(index)), sums
