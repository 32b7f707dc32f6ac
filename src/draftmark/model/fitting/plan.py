"""What every host needs to turn its rows into synopses that add without translation."""

from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.model.fitting.time_buckets import MAX_WIDTH, TimeAxis
from draftmark.model.stratum_index import StratumNumbering
from draftmark.model.synopsis.parts import NO_BINS, Moment, Tier
from draftmark.model.synopsis.structure import Structure

NO_STRUCTURE = Structure(0, ())

_MAX_DETAILED_STRATUM_COUNT = 512


class Resolution(msgspec.Struct, frozen=True, array_like=True):
    """The detail of a tier. The default has only row counts. Widths are items of `time_buckets.WIDTHS`."""

    totals_width: int = MAX_WIDTH
    bins_width: int = MAX_WIDTH
    bin_level: int = NO_BINS
    has_sums: bool = False
    has_extremes: bool = False

    def intersect(self, other: "Resolution") -> "Resolution":
        """Return the finest resolution that can be derived from both `self` and `other`."""
        bin_level = min(self.bin_level, other.bin_level)
        return Resolution(
            max(self.totals_width, other.totals_width),
            MAX_WIDTH if bin_level == NO_BINS else max(self.bins_width, other.bins_width),
            bin_level,
            self.has_sums and other.has_sums,
            self.has_extremes and other.has_extremes,
        )


def get_resolution(tier: Tier, moment_count: int) -> Resolution:
    bins_width = tier.bins.width if tier.bins else MAX_WIDTH
    has_sums = tier.totals.values.shape[-1] == moment_count
    return Resolution(tier.totals.width, bins_width, tier.bin_level, has_sums, tier.extremes is not None)


class TierPlan(msgspec.Struct, frozen=True, eq=False):
    codes: np.ndarray  # int32 [column of the stratum set, stratum]
    resolution: Resolution


class SetPlan(msgspec.Struct, frozen=True, eq=False, dict=True):
    columns: tuple[str, ...]
    tiers: tuple[TierPlan, ...]
    default: Resolution  # Of the strata that are in no tier.
    learned_width: int = 0  # Of a learned set: no tier has wider totals.

    @property
    def is_detailed(self) -> bool:
        """Whether the set is learned, and small enough for unrounded totals and for time buckets in deltas."""
        return self.learned_width > 0 and sum(tier.codes.shape[1] for tier in self.tiers) <= _MAX_DETAILED_STRATUM_COUNT

    def list_codes(self) -> np.ndarray:
        """Return the codes of the strata of all tiers."""
        return np.hstack([np.zeros((len(self.columns), 0), np.int32), *(tier.codes for tier in self.tiers)])

    @cached_property
    def stratum_index(self) -> StratumNumbering:
        """A stratum's id is its position in `list_codes`."""
        return StratumNumbering(self.list_codes())


class SizeFunction(msgspec.Struct, frozen=True, eq=False):
    """A row's size is sqrt(1 + sum over the measures of (value * factor) ** 2)."""

    factors: np.ndarray  # float64 [measure]
    code_shares: np.ndarray  # float64 [size code]: the distribution in the pilot sample.


class SketchPlan(msgspec.Struct, frozen=True, array_like=True):
    """The limits of a `SketchSet` that is fitted to some rows. They decide the calendar unit of its buckets."""

    column: str
    key_column: str
    max_cell_count: int
    max_row_bytes: float  # Per fitted row.


class Plan(msgspec.Struct, frozen=True, eq=False, weakref=True):
    """It depends on the rows and on the pilot sample, and never on the random draw of a synopsis's sample."""

    structure: Structure
    dictionaries: dict[str, pa.Array]  # Those of its synopses start with these.
    moments: tuple[Moment, ...]
    size_function: SizeFunction
    time_axis: TimeAxis
    stratum_sets: tuple[SetPlan, ...]
    omitted_columns: tuple[str, ...]  # The long texts and the markers that samples do not have.
    max_category_value_count: int  # A larger dictionary loses its stratum set, unless it is a group column's.
    max_pair_count: int = 1_000_000  # A stratum set with more pairs is dropped.
    sketches: tuple[SketchPlan, ...] = ()
