"""Checks every array of a synopsis against its rows, in plain NumPy."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.synopsis.parts import NO_BINS, ROWS
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL


def decode_column(rows, name):
    column = rows[name].combine_chunks()
    return column.dictionary_decode() if pa.types.is_dictionary(column.type) else column


def read_column(synopsis, rows, name):
    """Return the codes or the exact values, and whether each is not NULL. An unlisted value gets the next code."""
    column = decode_column(rows, name)
    if name in synopsis.dictionaries:
        dictionary = synopsis.dictionaries[name]
        keys = pc.add(column, 0.0) if column.type == pa.float64() else column
        values = pc.index_in(keys, dictionary).fill_null(len(dictionary)).cast(pa.int64())
    else:
        values = (column if column.type == pa.float64() else column.cast(pa.int64())).fill_null(0)
    return values.to_numpy(), column.is_valid().to_numpy(zero_copy_only=False)


def find_fine_bins(edges, values, is_valid):
    return (np.searchsorted(edges, values, "right") + 1) * is_valid


def compute_moments(synopsis, rows):
    def compute_moment(kind, name):
        if kind in ("rows", "removed"):
            return np.full(len(rows), float(kind == "rows"))
        values, is_valid = read_column(synopsis, rows, name)
        return values.astype(np.float64) if kind == "sum" else ~is_valid

    return np.column_stack([compute_moment(moment.kind, moment.column) for moment in synopsis.moments])


@np.errstate(over="ignore", invalid="ignore")
def check_grid(synopsis, grid, times, strata, all_entries, moments):
    assert (grid.starts < grid.ends).all() and (
        (grid.ends[:-1] - 1) // grid.width < grid.starts[1:] // grid.width
    ).all()
    buckets = np.searchsorted(grid.ends, times, "right")
    assert (grid.starts[buckets] <= times).all()
    assert grid.values.shape[3] in (1, len(synopsis.moments)) and grid.values.flags.c_contiguous
    cells = np.concatenate(
        [np.ravel_multi_index((buckets, strata, each), grid.values.shape[:3]) for each in all_entries]
    )

    def sum_by_entry(values):
        sums = np.bincount(cells, np.tile(values, len(all_entries)), np.prod(grid.values.shape[:3]))
        return sums.reshape(grid.values.shape[:3])

    kinds = [moment.kind for moment in synopsis.moments[: grid.values.shape[3]]]
    removed_counts = grid.values[..., kinds.index("removed")] if "removed" in kinds else 0
    for index, kind in enumerate(kinds):
        actual, expected = grid.values[..., index], sum_by_entry(moments[:, index])
        if kind == "sum":
            tolerances = 1e-12 * (sum_by_entry(np.abs(moments[:, index])) + removed_counts * 1e3)
            if grid.noise is not None:
                tolerances += 6 * np.sqrt(grid.noise[:, index - 1, None] * (grid.values[..., 0] + 2 * removed_counts))
            assert ((np.abs(actual - expected) <= tolerances) | np.isinf(tolerances)).all()
        elif kind != "removed":
            assert np.array_equal(actual, expected)


def check_tier(synopsis, tier, rows, strata, moments):
    time_column, structure = synopsis.schema.time_column, synopsis.structure
    times = decode_column(rows, time_column).cast(pa.int64()).to_numpy() if time_column else np.zeros(len(rows), int)
    check_grid(synopsis, tier.totals, times, strata, [np.zeros(len(rows), int)], moments)
    assert (tier.bins is None) == (tier.bin_level == NO_BINS)
    if tier.bins:
        offsets = structure.compute_entry_offsets(tier.bin_level)
        assert tier.bins.values.shape[2:] == (offsets[-1], len(synopsis.moments)) == (offsets[-1], moments.shape[1])
        entries = [
            offset
            + bins.level_bins[tier.bin_level][find_fine_bins(bins.edges, *read_column(synopsis, rows, bins.column))]
            for offset, bins in zip(offsets, structure.columns, strict=False)
        ]
        check_grid(synopsis, tier.bins, times, strata, entries, moments)
    for index, name in enumerate(synopsis.measures if tier.extremes is not None else ()):
        values, is_valid = read_column(synopsis, rows, name)
        lows, highs = tier.extremes[strata[is_valid], index].T.astype(np.longdouble)
        assert ((lows <= values[is_valid]) & (values[is_valid] <= highs)).all()
        if synopsis.has_attained_extremes:
            has_values = np.bincount(strata[is_valid], minlength=len(tier.extremes)) > 0
            assert (tier.extremes[~has_values, index] == [np.inf, -np.inf]).all()


def check_set(synopsis, stratum_set, rows, moments):
    def combine_codes(codes, count):
        return sum((each.astype(np.int64) << 32 * index for index, each in enumerate(codes)), np.zeros(count, int))

    keys = combine_codes([read_column(synopsis, rows, name)[0] for name in stratum_set.columns], len(rows))
    all_keys = [combine_codes(tier.codes, tier.codes.shape[1]) for tier in stratum_set.tiers]
    assert np.array_equal(np.sort(np.concatenate([np.zeros(0, int), *all_keys])), np.unique(keys))
    for tier, tier_keys in zip(stratum_set.tiers, all_keys, strict=True):
        indices, order = np.flatnonzero(np.isin(keys, tier_keys)), np.argsort(tier_keys)
        strata = order[np.searchsorted(tier_keys[order], keys[indices])]
        check_tier(synopsis, tier, rows.take(indices), strata, moments[indices])


def check_summary(synopsis, name, rows):
    summary, (values, is_valid) = synopsis.summaries[name], read_column(synopsis, rows, name)
    edges = next((bins.edges for bins in synopsis.structure.columns if bins.column == name), values[:0])
    if name == synopsis.schema.time_column:
        edges = summary.minimums[2:]
        assert (summary.maximums[1:-1] < edges).all()
    bins = find_fine_bins(edges, values, is_valid)
    assert np.array_equal(summary.row_counts, np.bincount(bins, minlength=len(edges) + 2))
    assert summary.minimums.dtype == values.dtype
    min_magnitude = np.abs(values[values != 0].astype(np.longdouble)).min(initial=np.inf)
    assert summary.min_magnitude <= min_magnitude
    assert summary.min_magnitude >= 0.999 * min_magnitude or not synopsis.has_attained_extremes
    for index in np.unique(bins[is_valid]):
        low, high = values[bins == index].min(), values[bins == index].max()
        assert summary.minimums[index] <= low and high <= summary.maximums[index]
        assert (summary.minimums[index], summary.maximums[index]) == (low, high) or not synopsis.has_attained_extremes


def check_sample(synopsis, rows):
    """The column `row_id` of `rows` is ascending."""
    sample = synopsis.sample
    assert (sample.levels >= sample.level).all()
    row_ids = sample.columns["row_id"].to_numpy()
    assert len(np.unique(row_ids)) == len(row_ids) and (sample.level > 0 or len(row_ids) == len(rows))
    expected = rows.take(np.searchsorted(rows["row_id"].to_numpy(), row_ids))
    for name, values in sample.columns.items():
        actual = synopsis.dictionaries[name].take(values) if name in synopsis.dictionaries else values
        assert actual.equals(decode_column(expected, name)), name
    for name, summary in synopsis.summaries.items():
        scaled = read_column(synopsis, expected, name)[0] * FRACTIONS[sample.size_codes]
        scaled = scaled[sample.size_codes < MAX_LEVEL]
        assert ((-summary.max_scaled_negative <= scaled) & (scaled <= summary.max_scaled_positive)).all()


def check_synopsis(synopsis, rows):
    assert synopsis.row_count == len(rows)
    assert synopsis.moments[0] == ROWS
    assert synopsis.measures == tuple(moment.column for moment in synopsis.moments[1 : 1 + len(synopsis.measures)])
    nullable = {moment.column for moment in synopsis.moments if moment.kind == "nulls"}
    assert all(name in nullable or not rows[name].null_count for name in synopsis.measures)
    assert sorted([*synopsis.dictionaries, *synopsis.summaries]) == sorted(rows.column_names)
    for dictionary in synopsis.dictionaries.values():
        assert not dictionary[0].is_valid and len(pc.unique(dictionary)) == len(dictionary)
    set_columns = [stratum_set.columns for stratum_set in synopsis.stratum_sets]
    assert set_columns[0] == () and all((name,) in set_columns for name in synopsis.schema.group_columns)
    moments = compute_moments(synopsis, rows)
    for stratum_set in synopsis.stratum_sets:
        check_set(synopsis, stratum_set, rows, moments)
    for name in synopsis.summaries:
        check_summary(synopsis, name, rows)
    check_sample(synopsis, rows)
