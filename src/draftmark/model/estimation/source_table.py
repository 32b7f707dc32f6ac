"""The sources of a pass as records of addresses, so that one call of a kernel serves all synopses.

A source is what a pass reads of one synopsis under one set of filters. A span is the address and length of an array.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.filters import Filters
from draftmark.model.estimation.packed_columns import Encoding
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.sample_order import SampleRuns
from draftmark.model.estimation.store import StoredBins, StoredSynopsis, StratumIndex
from draftmark.model.estimation.stored_grids import TIER, StoredGrids
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_helper
from draftmark.model.synopsis.parts import NO_BINS
from draftmark.model.vectors import get_address, view_array

ABSENT_COLUMN, UNSAMPLED_COLUMN = 0, -1

_SET_ARRAYS = {
    **dict(zip(StoredGrids._fields, (TIER, np.int64, np.float64), strict=True)),
    **dict(zip(SampleRuns._fields, (np.int64, np.uint32, np.uint32, np.uint8), strict=True)),
    **dict(zip(ScannedSample._fields[1:], (np.uint32, np.uint32, np.uint32, np.int64, np.uint8), strict=True)),
    "stratum_codes": np.int32,
    "indexed_strata": np.int32,
    "index_starts": np.int32,
    "stratum_row_counts": np.float64,
    "profile_times": np.int64,
    "profile_row_counts": np.float64,
    "used_levels": np.int64,
    "first_bin_counts": np.int64,  # By bin level, of the structure's first column.
}
_COLUMN_ARRAYS = dict(zip(StoredBins._fields, (np.float64, np.int64, np.int64, np.int32, np.int64), strict=True))
SET = np.dtype(
    [
        *((name, np.int64, 2) for name in _SET_ARRAYS),
        ("mean_size", np.float64),
        ("sample_rate", np.float64),
        ("code_count", np.int64),
        ("sample_level", np.int64),
        ("column_addresses", np.int64, 2),  # Of the COLUMN of each of its columns, or 0.
    ],
    align=True,
)
COLUMN = np.dtype(
    [
        *((name, np.int64, 2) for name in _COLUMN_ARRAYS),
        *Encoding.__annotations__.items(),
        ("address", np.int64),
        ("width", np.int64),
        ("is_listed", np.bool_),  # Whether its bins have the values of all rows, and not only those of the sample.
    ],
    align=True,
)
SOURCE = np.dtype(
    [
        ("set_address", np.int64),  # Of its SET.
        ("filter_index", np.int64),  # In the arrays of SourceTable.
        ("strata_address", np.int64),
        ("groups_address", np.int64),
        ("stratum_count", np.int64),
        ("synopsis_index", np.int64),
        ("is_computed", np.bool_),  # Whether its value or its remainder is computed for the rows that are read.
        ("states_address", np.int64),  # The fields of a RemainderFilter, or 0.
        ("pass_rate", np.float64),
        *ValueColumn.__annotations__.items(),
    ],
    align=True,
)


class SourceTable(NamedTuple):
    """But for `code_ranges`, the fields of `Filters` have a leading axis for `filter_index`."""

    sources: np.ndarray  # SOURCE
    columns: np.ndarray
    code_ranges: np.ndarray
    steps: np.ndarray
    pass_rates: np.ndarray


class Selection(NamedTuple):
    strata: np.ndarray  # int32, ascending
    groups: np.ndarray  # int64. A cell's index is `group * TimeRanges.group_count + time group`.
    mean_size: float
    sample_rate: float


class Description(NamedTuple):
    address: int
    owners: tuple[np.ndarray, ...]  # The record, and the arrays that only it refers to.


def _describe_arrays(
    dtype: np.dtype, item_types: dict[str, Any], arrays: tuple[np.ndarray, ...], *others: Any
) -> Description:
    arrays = tuple(map(np.ascontiguousarray, arrays, item_types.values()))
    record = np.array([(*((array.ctypes.data, len(array)) for array in arrays), *others)], dtype)
    return Description(record.ctypes.data, (record, *arrays))


def describe_set(stored: StoredSynopsis, columns: tuple[str, ...]) -> Description:
    stored_set, structure = stored.get_stored_set(columns), stored.synopsis.structure
    grids, (runs, *sample), levels = stored_set.grids, stored_set.sample, stored_set.grids.tiers["bin_level"]
    bin_counts = structure.columns[0].level_bins[:, -1] + np.int64(1) if structure.columns else np.zeros(0, np.int64)
    strata, used_levels = (
        (*stored_set.index, stored.stratum_row_counts[columns]),
        sorted(set(levels.tolist()) - {NO_BINS}),
    )
    arrays = *grids, *runs, *sample, *strata, *stored.time_profile, np.array(used_levels), bin_counts
    code_count = stored_set.index.starts.shape[1] - 1
    addresses = [*(stored.get_shared(_describe_column, name).address for name in columns), 0, 0][:2]
    others = stored.mean_size, stored.sample_rate, code_count, stored.level, addresses
    return _describe_arrays(SET, _SET_ARRAYS, arrays, *others)


def _describe_column(stored: StoredSynopsis, name: str) -> Description:
    column = stored.rows.columns[name]
    is_listed = name not in stored.synopsis.dictionaries or (name,) in stored.stratum_sets
    layout = column.codes.ctypes.data, column.codes.itemsize, is_listed
    return _describe_arrays(COLUMN, _COLUMN_ARRAYS, stored.bins[name], *column.encoding, *layout)


def describe_filtered_columns(view: SynopsisView, name: str) -> Description:
    """Describe an array with the address of each synopsis's COLUMN, or else ABSENT_COLUMN or UNSAMPLED_COLUMN."""
    addresses = [
        stored.get_shared(_describe_column, name).address
        if name in stored.rows.columns
        else (UNSAMPLED_COLUMN if name in stored.column_names else ABSENT_COLUMN)
        for stored in view.synopses
    ]
    return Description(get_address(table := np.array(addresses, np.int64)), (table,))


def describe_code_maps(view: SynopsisView, name: str) -> Description:
    """Describe a category for `get_code_maps`."""
    _, code_maps, own_codes = view.get_dictionary(name)
    spans = [
        (get_address(code_map), len(code_map) * (name in stored.column_names), get_address(inverse), len(inverse))
        for stored, code_map, inverse in zip(view.synopses, code_maps, own_codes, strict=True)
    ]
    return Description(get_address(table := np.array(spans, np.int64)), (table,))


@compile_helper
def get_code_maps(address: int, synopsis_index: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the synopsis's items of `code_maps`, which is empty if it lacks the column, and `own_codes`."""
    spans = view_array(address, np.int64, (synopsis_index + 1, 4))[synopsis_index]
    return view_array(spans[0], np.int64, (spans[1],)), view_array(spans[2], np.int32, (spans[3],))


@compile_helper
def get_stratum_index(spans: Any) -> tuple[StratumIndex, np.ndarray]:
    """Also return the strata's row counts. `spans` is a SET."""
    shape = spans.stratum_codes[1], spans.stratum_row_counts[1]
    index = StratumIndex(
        view_array(spans.stratum_codes[0], np.int32, shape),
        view_array(spans.indexed_strata[0], np.int32, shape),
        view_array(spans.index_starts[0], np.int32, (shape[0], spans.code_count + 1)),
    )
    return index, view_array(spans.stratum_row_counts[0], np.float64, shape[1:])


@compile_helper
def get_set(source: Any) -> Any:
    return view_array(source.set_address, SET, (1,))[0]


@compile_helper
def get_grids(source: Any) -> StoredGrids:
    spans = get_set(source)
    return StoredGrids(
        view_array(spans.tiers[0], TIER, (spans.tiers[1],)),
        view_array(spans.bucket_edges[0], np.int64, (spans.bucket_edges[1], 2)),
        view_array(spans.values[0], np.float64, (spans.values[1],)),
    )


@compile_helper
def get_time_profile(source: Any) -> tuple[np.ndarray, np.ndarray]:
    spans = get_set(source)
    shape = (spans.profile_times[1],)
    return view_array(spans.profile_times[0], np.int64, shape), view_array(
        spans.profile_row_counts[0], np.float64, shape
    )


@compile_helper
def get_sample(source: Any) -> ScannedSample:
    spans = get_set(source)
    runs = SampleRuns(
        view_array(spans.first_runs[0], np.int64, (spans.first_runs[1],)),
        view_array(spans.starts[0], np.uint32, (spans.starts[1],)),
        view_array(spans.row_counts[0], np.uint32, (spans.row_counts[1],)),
        view_array(spans.levels[0], np.uint8, (spans.levels[1],)),
    )
    return ScannedSample(
        runs,
        view_array(spans.row_indices[0], np.uint32, (spans.row_indices[1],)),
        view_array(spans.ranks[0], np.uint32, (spans.ranks[1],)),
        view_array(spans.first_ranks[0], np.uint32, (spans.first_ranks[1],)),
        view_array(spans.times[0], np.int64, (spans.times[1],)),
        view_array(spans.size_codes[0], np.uint8, (spans.size_codes[1],)),
    )


@compile_helper
def get_bins(column: Any) -> StoredBins:
    shape = (column.row_counts[1],)
    return StoredBins(
        view_array(column.row_counts[0], np.float64, shape),
        view_array(column.minimums[0], np.int64, shape),
        view_array(column.maximums[0], np.int64, shape),
        view_array(column.level_bins[0], np.int32, (column.level_bins[1], shape[0])),
        view_array(column.first_rows[0], np.int64, (column.first_rows[1],)),
    )


@compile_helper
def get_selection(source: Any) -> Selection:
    shape, spans = (source.stratum_count,), get_set(source)
    strata, groups = (
        view_array(source.strata_address, np.int32, shape),
        view_array(source.groups_address, np.int64, shape),
    )
    return Selection(strata, groups, spans.mean_size, spans.sample_rate)


@compile_helper
def get_filters(table: SourceTable, source: Any) -> Filters:
    """Only a function without reference counting may call it, since the result has no references of its own."""
    index = np.uint64(source.filter_index)
    return Filters(table.columns[index], table.code_ranges, table.steps[index], table.pass_rates[index])


@compile_helper
def get_value(source: Any) -> ValueColumn:
    return ValueColumn(
        source.address,
        source.width,
        source.offset,
        source.scale,
        source.measure,
        source.null_moment,
        source.removed_moment,
        source.may_be_null,
        source.is_integer,
        source.minimum,
        source.maximum,
        source.min_match,
        source.max_match,
        source.max_scaled_negative,
        source.max_scaled_positive,
    )
