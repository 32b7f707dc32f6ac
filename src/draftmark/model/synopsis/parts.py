"""A synopsis and its parts. Its tables and its sample describe exactly the same rows.

A stratum is the set of rows with one combination of values of zero, one or two category columns. A category is a text
column or a group column, and its values are stored as codes into a dictionary.
"""

from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.model.synopsis.sketches import SketchSet
from draftmark.model.synopsis.structure import Structure

NULL_CODE = 0
NO_BINS = -1


class Moment(msgspec.Struct, frozen=True, array_like=True):
    """One additive statistic: the number of rows, the sum of a column, its number of NULLs, or the deleted rows."""

    kind: Literal["rows", "sum", "nulls", "removed"]
    column: str = ""


ROWS = Moment("rows")


class Grid(msgspec.Struct, frozen=True, eq=False):
    """The moments of a tier's rows by time bucket, stratum and entry.

    Counts are exact. A sum has an independent error of mean 0, whose variance is at most `noise[stratum, measure]`
    times (the entry's rows, plus twice its removed rows).
    """

    # int64 [bucket]: sorted, disjoint, half-open ranges of the time column that hold all rows. Gaps have no rows.
    # In a table without a time column, every row has the time 0.
    starts: np.ndarray
    ends: np.ndarray
    values: np.ndarray  # float64 [bucket, stratum, entry, moment], with all of `Synopsis.moments` or only the first.
    noise: np.ndarray | None = None  # float64 [stratum, measure]. None if sums have only the rounding of float64.
    width: int = 1  # The nominal width. No two buckets touch the same interval [k * width, (k + 1) * width).


class Tier(msgspec.Struct, frozen=True, eq=False):
    """Strata that share a resolution."""

    codes: np.ndarray  # int32 [column of the stratum set, stratum]
    totals: Grid  # It has one entry.
    bin_level: int = NO_BINS
    bins: Grid | None = None  # Its entries are the bins of the structure's columns. It and `totals` have all moments.
    # float64 [stratum, measure, (low, high)]: limits of the non-NULL values, or (inf, -inf) if there is none.
    extremes: np.ndarray | None = None


class StratumSet(msgspec.Struct, frozen=True, eq=False):
    """A partition of all rows by `columns`. Every combination that has a row is in exactly one tier."""

    columns: tuple[str, ...]
    tiers: tuple[Tier, ...]


class ColumnSummary(msgspec.Struct, frozen=True, eq=False):
    """The distribution of a numeric or timestamp column that has no dictionary.

    The arrays have an item for each fine bin of the structure, or else two: NULL, and all values. The time
    column has NULL, and then the sorted, disjoint ranges that have rows.
    """

    row_counts: np.ndarray  # int64
    minimums: np.ndarray  # Of the dtype of `ColumnBins.edges`. Arbitrary for NULL, and where the count is 0.
    maximums: np.ndarray
    # At least 0, and at least -value * inverse size for each row but those of the largest size, which every sample has.
    max_scaled_negative: float
    max_scaled_positive: float
    min_magnitude: float = 0.0  # At most the magnitude of every value other than 0. It is inf if there is none.


class Sample(msgspec.Struct, frozen=True, eq=False):
    """All rows of at least `level`, without any rounding and in any order. See `priorities`."""

    level: int
    # A column with a dictionary has int32 codes without NULLs. Others have their storage type. Long texts are absent.
    columns: dict[str, pa.Array]
    size_codes: np.ndarray  # uint8 [row]
    levels: np.ndarray  # uint8 [row]


class Synopsis(msgspec.Struct, frozen=True, eq=False):
    """The models and the sample of a set of rows. Columns that the table gained after `schema` are NULL in them."""

    schema: TableSchema
    row_count: int
    structure: Structure
    # By category: distinct strings, int64 or other stored values, after a NULL at NULL_CODE. They include all values of
    # the sample. Only the dictionary of a column with a stratum set of its own is certain to have those of all rows.
    dictionaries: dict[str, pa.Array]
    # ROWS, then a "sum" of each measure, then the other kinds. A measure without "nulls" has no NULL.
    moments: tuple[Moment, ...]
    stratum_sets: tuple[StratumSet, ...]  # The first has no columns. Each group column has one of its own.
    summaries: dict[str, ColumnSummary]
    sample: Sample
    has_attained_extremes: bool = True  # Whether a row has each extreme of a summary. Deletions leave only limits.
    sketch_sets: tuple[SketchSet, ...] = ()
    # The columns of the stratum sets in which a row has each extreme of a tier, unless it is an integer beyond 2^53.
    attained_sets: tuple[tuple[str, ...], ...] = ()

    @property
    def measures(self) -> tuple[str, ...]:
        return tuple(moment.column for moment in self.moments if moment.kind == "sum")
