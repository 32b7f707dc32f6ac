"""The grids of one stratum set as prefix sums, so that a query reads the same few rows for any range."""

import itertools
from typing import NamedTuple

import numpy as np

from draftmark.model.estimation.sample_layout import allocate_zeros
from draftmark.model.synopsis.parts import NO_BINS, Grid, StratumSet, Synopsis
from draftmark.model.vectors import LANE_COUNT

_GRID = np.dtype(
    [(name, np.int64) for name in ("first_bucket", "bucket_count", "offset", "noise_offset", "moment_count", "height")]
)
TIER = np.dtype(
    [(name, np.int64) for name in ("first_stratum", "stratum_count", "bin_level", "extreme_offset")]
    + [("grids", _GRID, 2)]  # type: ignore[list-item]
)
TOTALS, BINS = range(2)
ABSENT = -1  # As an offset.
ROUNDING_SHARE = 2.0**-47  # Of a stratum's sum of magnitudes. It bounds the error of a difference of prefix sums.


class StoredGrids(NamedTuple):
    """Strata are numbered tier by tier. The offsets are those of parts of `values`, which have the strata innermost.

    A grid is [bucket edge, moment, row, stratum], summed over the earlier buckets. Totals have one row. Bins have a row
    for each edge of each column's bins, summed over that column's lower bins. A grid's noise is [measure, stratum], and
    a tier's extremes are [measure, (low, high), stratum].
    """

    tiers: np.ndarray
    bucket_edges: np.ndarray  # int64 [bucket, (start, end)], within the extremes of the time column.
    values: np.ndarray

    def get_part(self, tier: np.void, offset: int, row_count: int) -> np.ndarray:
        """Return [row, stratum]."""
        return self.values[offset : offset + row_count * tier["stratum_count"]].reshape(row_count, -1)

    def get_totals(self, tier: np.void) -> np.ndarray:
        """Return [moment, stratum] of all time."""
        grid = tier["grids"][TOTALS]
        offset = grid["offset"] + grid["bucket_count"] * grid["moment_count"] * tier["stratum_count"]
        return self.get_part(tier, offset, grid["moment_count"])


def compute_row_offsets(synopsis: Synopsis, bin_level: int) -> np.ndarray:
    """Return the first row of each column's bins, and then the number of rows."""
    offsets = synopsis.structure.compute_entry_offsets(bin_level)
    return offsets + np.arange(len(offsets))


@np.errstate(over="ignore", invalid="ignore")  # Queries refuse a measure whose totals can overflow.
def _fill_prefix_sums(grid: Grid, entry_offsets: np.ndarray | None, sums: np.ndarray) -> None:
    entries = grid.values.transpose(0, 3, 2, 1)
    if entry_offsets is None:
        sums[1:] = entries
    else:
        for column, (start, stop) in enumerate(itertools.pairwise(entry_offsets)):
            np.cumsum(entries[:, :, start:stop], 2, out=sums[1:, :, start + column + 1 : stop + column + 1])
    for bucket in range(2, len(sums)):
        sums[bucket] += sums[bucket - 1]


def store_grids(synopsis: Synopsis, stratum_set: StratumSet, time_range: tuple[int, int]) -> StoredGrids:
    """`time_range` is half-open, and holds all rows."""
    tiers, edges, layouts, parts = np.zeros(len(stratum_set.tiers), TIER), [np.empty((0, 2), np.int64)], [], {}
    first_stratum = first_bucket = size = 0

    def append_part(part: np.ndarray | None) -> int:
        nonlocal size
        if part is None:
            return ABSENT
        offset, size = size, size + part.size
        parts[offset] = np.moveaxis(part, 0, -1).ravel()
        return offset

    for record, tier in zip(tiers, stratum_set.tiers, strict=True):
        record["first_stratum"], record["stratum_count"] = first_stratum, tier.codes.shape[1]
        record["bin_level"], record["extreme_offset"] = (
            tier.bin_level if tier.bins else NO_BINS,
            append_part(tier.extremes),
        )
        first_stratum += tier.codes.shape[1]
        for kind, grid in enumerate([tier.totals, tier.bins] if tier.bins else [tier.totals]):
            (bucket_count, width, _, moment_count), noise_offset = grid.values.shape, append_part(grid.noise)
            height = compute_row_offsets(synopsis, tier.bin_level)[-1] if kind == BINS else 1
            record["grids"][kind] = first_bucket, bucket_count, size, noise_offset, moment_count, height
            shape = bucket_count + 1, moment_count, height, width
            entry_offsets = synopsis.structure.compute_entry_offsets(tier.bin_level) if kind == BINS else None
            layouts.append((grid, entry_offsets, slice(size, size := size + int(np.prod(shape))), shape))
            edges.append(np.column_stack([grid.starts, grid.ends]).clip(*time_range))
            first_bucket += bucket_count
    values = allocate_zeros(size + LANE_COUNT, np.float64)  # A vector may start at any stratum.
    for offset, part in parts.items():
        values[offset : offset + len(part)] = part
    for grid, entry_offsets, indices, shape in layouts:
        _fill_prefix_sums(grid, entry_offsets, values[indices].reshape(shape))
    return StoredGrids(tiers, np.concatenate(edges), values)
