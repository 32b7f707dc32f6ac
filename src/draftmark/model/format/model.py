"""Every array that a query reads."""

from dataclasses import dataclass, fields, is_dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.format.bins import FineBins, TimeGrid
from draftmark.model.format.structure import Structure
from draftmark.model.simd.lanes import Record, compile_inline

# The moments of a measure x are the sums or means of 1, of "x is not NULL", of x and of x squared.
COUNT, VALID, SUM, SQUARE, MOMENT_COUNT = range(5)

# A key's grids of exact sums, from the finest time level to the coarsest. A slot is a bin of any column.
ARRIVALS = 0  # float32 [key, bucket]: rows.
TOTALS = 1  # float32 [weight, key, bucket]
COUNTS = 2  # float16 [coarse slot, key, bucket]: rows.
SERIES = 3  # float16 [weight, coarse slot, key, bucket]
PROFILE = 4  # float16 [weight, key, profile slot], over all time.
HISTOGRAM = 5  # float16 [key, histogram slot]: rows, over all time. It is absent unless its bins are finer than those.
GRID_COUNT = 6

TOTALS_ROUNDING_SHARE = 0.2  # Every answer rests on the totals, so they are rounded less than the other grids.
HISTOGRAM_SCALE = np.float32(2**15)
CORRELATION_SCALE = np.float32(127)
DRIFT_SCALE = 64
DRIFT_BUCKET_COUNTS = (8, 48, 256)
DRIFT_LEVEL_COUNT = 6  # Level k divides the table's rows into 2 << k periods.

# Keys of similar size form a tier, whose grids have one resolution.
TIER = np.dtype(
    [
        ("first_key", "i8"),
        ("key_count", "i8"),
        ("time_levels", "i8", GRID_COUNT),
        ("bucket_counts", "i8", GRID_COUNT),  # 0 if the tier lacks the grid.
        ("bin_levels", "i8", GRID_COUNT),
        ("slot_counts", "i8", GRID_COUNT),
        ("weight_counts", "i8", GRID_COUNT),  # 1 if the grid has only row counts.
        ("offsets", "i8", GRID_COUNT),
        ("reported_split_count", "i8"),  # Of each tree. Deeper component weights come from the sample.
        ("max_entry_count", "i8"),
    ]
)


class Density(NamedTuple):
    """The mixture of one tree. Each component has a histogram per column and a correlation per pair of columns."""

    children: np.ndarray
    split_nodes: np.ndarray
    left_shares: np.ndarray  # [split - 1]: the share of the node's rows that go left.
    time_excesses: np.ndarray  # [time bucket, split]: as ComponentWeights.excesses, of the table; 1 for split 0.
    histograms: np.ndarray  # float16 [histogram bin of any column, component], times HISTOGRAM_SCALE.
    centers: np.ndarray  # [column, component]: the mean score.
    deviations: np.ndarray  # [column, component]: the standard deviation of the score.
    correlations: np.ndarray  # int8 [pair of columns, component], times CORRELATION_SCALE.


class ComponentWeights(NamedTuple):
    """How each key's rows divide at the splits of a tree. Large nodes come first, so any prefix is a valid mixture."""

    starts: np.ndarray  # [key + 1], into the next two. Keys past its end have no entry.
    splits: np.ndarray
    excesses: np.ndarray  # The share of the key's rows that go left beyond the table's proportion.


class Marginals(NamedTuple):
    tiers: np.ndarray
    slot_starts: np.ndarray  # [bin level, column + 1]. A column that the key determines has no slot.
    row_counts: np.ndarray  # [key]
    totals: np.ndarray  # The float32 grids.
    slot_sums: np.ndarray  # The float16 grids.
    scales: np.ndarray  # [key, weight], by which `slot_sums` is multiplied.
    # [time level, column + 1]: the share of a score's variance that time explains within a key's bucket of the level,
    # and the same with each finer level's part divided by 4. The last column is the key's share of the table's rows.
    time_variances: np.ndarray
    cut_variances: np.ndarray
    # The variance of dividing a key's ARRIVALS bucket like the table's rows, at the share s, over n^2 * s * (1 - s).
    # It has a value for each tier, and then one for each of the first keys.
    arrival_variances: np.ndarray
    # float16 [key with totals, weight]. Rounding adds at most Model.rounding_ratio times its square to the variance of
    # a sum, for each of the sum's rows; in TOTALS, only TOTALS_ROUNDING_SHARE of that. It is 0 for counts.
    rounding_deviations: np.ndarray


@dataclass(frozen=True)
class Family:
    """The keys of zero, one or two category columns. Every key with a row is listed, in tiers of descending size."""

    key_codes: dict[str, np.ndarray]
    attributes: dict[str, tuple[str, np.ndarray]]  # For a column that a key column determines: that one, and the map.
    marginals: Marginals
    component_weights: tuple[ComponentWeights, ...]  # [tree]
    dependence: np.ndarray  # [column]: the root of the share of its variance that the keys explain.
    exact_totals: np.ndarray  # float64 [weight, key], of the first keys. They include all with 2^24 rows or more.
    cluster_sizes: np.ndarray  # [column + 1]: how many rows of a key repeat one value; last, how many arrive together.
    key_misfits: np.ndarray  # [tree, column]: the squared standardized distance of a typical key from its mixture.
    # [drift level, column]: the variance in time of a key's share s in one of two adjacent bins, over (s - s^2)^2.
    drift_variances: np.ndarray

    def get_codes(self, name: str, keys: np.ndarray) -> np.ndarray:
        key_column, mapping = self.attributes[name]
        codes = self.key_codes[key_column].take(keys)
        return codes if key_column == name else mapping.take(codes)


class ExactValues(NamedTuple):
    """A sampled row's value is `bases[its fine bin] + step * offsets[row]`."""

    bases: np.ndarray
    step: int
    offsets: np.ndarray


@dataclass(frozen=True)
class Sample:
    """A uniform sample in time order. It has the fine bins of the encoded columns, and the values of some of them."""

    rate: float
    times: np.ndarray
    bin_starts: np.ndarray  # [fine time bin + 1]
    columns: dict[str, np.ndarray]
    exact_values: dict[str, ExactValues]

    def read_exact_values(self, name: str, rows: np.ndarray) -> np.ndarray:
        bases, step, offsets = self.exact_values[name]
        return bases.take(self.columns[name].take(rows)) + step * offsets.take(rows).astype(np.int64)


@dataclass(frozen=True)
class Model:
    structure: Structure
    fine_bins: tuple[FineBins, ...]  # [column]
    time_bins: FineBins
    time_grid: TimeGrid
    densities: tuple[Density, ...]  # [tree]
    families: tuple[Family, ...]  # The first is the whole table.
    sample: Sample
    time_roughness: float  # The variance of interpolating a fine time bin at the share s, divided by s * (1 - s).
    # [column, (explained, total), other column]: the share of the other's variance that lies within the
    # column's histogram bins, and the part of that share which the fine bins explain.
    fine_dependence: np.ndarray
    # uint8 [index in DRIFT_BUCKET_COUNTS, column, top bin], times DRIFT_SCALE: the coefficient of variation, among that
    # many time buckets, of the bin's share of its neighborhood. It is 0 unless the sample shows it beyond doubt.
    bin_drifts: np.ndarray
    rounding_ratio: float  # The variance of rounding in reports, relative to that of sampling.


@compile_inline
def find_parent(tier: Record, grid: TimeGrid, source: int, bucket: int, target: int) -> int:
    """Return the bucket of the grid `target` that contains `bucket` of the grid `source`."""
    return grid.parents[tier.time_levels[target], grid.first_bins[grid.starts[tier.time_levels[source]] + bucket]]


def count_bytes(value: object) -> int:
    """Return the size of the arrays in `value`, which is a Model or any part of one."""
    if isinstance(value, np.ndarray | pa.Array):
        return value.nbytes
    if is_dataclass(value):
        value = [getattr(value, field.name) for field in fields(value)]
    if isinstance(value, dict):
        value = list(value.values())
    return sum(map(count_bytes, value)) if isinstance(value, list | tuple) else 0
