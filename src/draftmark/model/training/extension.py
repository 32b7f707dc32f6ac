"""Plans the extension of a window: new rows are reported in its structure, and added to its sums.

The bins, the trees and each key's tier stay. New values are appended to the dictionaries, new keys join the tier of
their row rate, and time buckets are appended, and joined as the byte limit requires.
"""

from dataclasses import replace

import numpy as np

from draftmark.model.format.bins import FineBins, create_levels
from draftmark.model.format.structure import ColumnEncoding, Encoding, Structure
from draftmark.model.training.binning import learn_encoding
from draftmark.model.training.budget import count_grid_bytes
from draftmark.model.training.checkpoint import Origin, WindowState
from draftmark.model.training.drift import (
    CHECKED_SAMPLE_SIZE,
    MAX_MISFIT_SHARE,
    Trends,
    compute_expected_shares,
    find_drifted_columns,
)
from draftmark.model.training.outliers import find_outliers
from draftmark.model.training.plan import MAX_FLOAT32_COUNT, FamilyKeys, FamilyPlan, Plan, TrainingSample
from draftmark.model.training.planner import create_family_plan, encode_sample, list_families, predict_sums
from draftmark.model.training.rollups import extend_rollup_plan
from draftmark.model.training.row_encoding import encode_rows, read_times
from draftmark.model.training.sizing import WindowLimits
from draftmark.model.training.summaries import Summary, append_summary
from draftmark.model.training.time_extension import EarlierTimes, find_time_levels, fit_time_levels
from draftmark.model.training.trees import update_misfits
from draftmark.schema import TableSchema

_MAX_TIME_BIN_RATIO, _MAX_KEY_RATIO = 16, 8
_MIN_MISFIT_KEY_ROW_COUNT = 1000
_MAX_OUTLIER_VALUE_COUNT = 10_000_000
_MIN_BUCKET_FACTOR = 0.5  # Of the bucket counts of a grid, relative to the fewest that an origin can have.


class StructureMismatchError(Exception):
    """The new rows need a structure of their own."""


def describe_origin(
    schema: TableSchema, limits: WindowLimits, row_count: int, plan: Plan, sample: TrainingSample, trends: Trends
) -> Origin:
    encoding = plan.structure.encoding
    return Origin(
        schema,
        limits,
        row_count,
        len(sample.times),
        sum(count_grid_bytes(family.tiers) for family in plan.families),
        encoding.time_levels.sizes[plan.structure.component_time_level],
        compute_expected_shares(encoding, sample.rows.top_bins, trends),
    )


def plan_extension(
    schema: TableSchema, base: WindowState, time_bins: FineBins, added: Summary, limits: WindowLimits, max_bytes: float
) -> tuple[WindowState, TrainingSample]:
    """Plan a window of `base` and the rows of `added`, whose sample is in random order and still has its outliers.

    `limits` are those of the added rows alone. Raise StructureMismatchError if they do not fit the structure.
    """
    origin, structure = base.origin, base.plan.structure
    added = _check_values(schema, base, added)
    summary = append_summary(schema, origin.limits, base.summary, added, origin.sample_size)
    if any(
        item.is_truncated != base.summary.categories[name].is_truncated for name, item in summary.categories.items()
    ):
        raise StructureMismatchError("a text column has too many values to list")
    earlier_times = EarlierTimes(structure.encoding, time_bins)
    encoding, time_doublings = _extend_encoding(base, earlier_times, summary, added)
    byte_growth = min(max_bytes / origin.limits.budget_bytes, summary.row_count / origin.row_count)
    sample, _ = encode_sample(encoding, summary.sample, byte_growth * origin.limits.retained_sample_bytes)
    finest_levels = earlier_times.find_finest_levels(encoding)
    time_level = find_time_levels(encoding, np.array(1.5 * origin.component_bucket_count))
    time_level = min(time_level, finest_levels[structure.component_time_level])
    structure = update_misfits(replace(structure, encoding=encoding, component_time_level=int(time_level)), sample.rows)
    earlier_families = {tuple(family.key_codes): family for family in base.plan.families}
    families = [
        _extend_family(encoding, earlier_families.get(tuple(keys.key_codes)), keys, base.summary, added.row_count)
        for keys in list_families(schema, summary, encoding, origin.limits.max_pair_count)
    ]
    all_tiers = [family.tiers for family in families]
    max_levels = [finest_levels[tiers["time_levels"]] for tiers in all_tiers]
    added_bytes = (byte_growth - 1) * (origin.limits.budget_bytes - origin.limits.retained_sample_bytes)
    min_factor = _MIN_BUCKET_FACTOR / origin.limits.expected_growth
    if not fit_time_levels(encoding, all_tiers, max_levels, origin.grid_bytes + added_bytes, min_factor):
        raise StructureMismatchError("the keys exceed the byte limit")
    families = [_update_moments(structure, each, earlier_families[tuple(each.key_codes)], sample) for each in families]
    plan = replace(
        base.plan,
        structure=structure,
        families=families,
        predictions=predict_sums(encoding, families, sample),
        rounding_ratio=origin.limits.rounding_ratio,
        partition_count=limits.partition_count,
        rollups=extend_rollup_plan(base.plan.rollups, read_times(added.sample, schema.time_column), limits, max_bytes),
    )
    return WindowState(origin, summary, plan, time_doublings), sample


def _check_values(schema: TableSchema, base: WindowState, added: Summary) -> Summary:
    """Return `added` without the outliers of its sample."""
    if (schema.columns, schema.group_columns) != (base.origin.schema.columns, base.origin.schema.group_columns):
        raise StructureMismatchError("the table's columns have changed")
    if names := added.nullable_columns - base.summary.nullable_columns - added.categories.keys():
        raise StructureMismatchError(f"the columns {sorted(names)} have their first NULL")
    is_outlier = find_outliers(added.sample, base.plan.outlier_limits)
    value_count = (base.summary.row_count + added.row_count) * len(schema.columns)
    if is_outlier.mean() > min(MAX_MISFIT_SHARE, _MAX_OUTLIER_VALUE_COUNT / value_count):
        raise StructureMismatchError(f"{is_outlier.mean():.3%} of the rows are outliers")
    return added.select_sample(np.flatnonzero(~is_outlier))


def _extend_column(column: ColumnEncoding, summary: Summary) -> ColumnEncoding:
    """New values of a category join the last bin of each level."""
    if (dictionary := summary.dictionaries.get(column.name)) is None:
        return column
    edges = map(column.levels.get_edges, range(len(column.levels.sizes)))
    levels = create_levels([np.append(level_edges[:-1], len(dictionary)) for level_edges in edges])
    return replace(column, levels=levels, dictionary=dictionary)


def _extend_encoding(
    base: WindowState, earlier_times: EarlierTimes, summary: Summary, added: Summary
) -> tuple[Encoding, float]:
    """Return the encoding of `summary`, and WindowState.time_doublings."""
    schema, added_sample = base.origin.schema, added.sample[:CHECKED_SAMPLE_SIZE]
    encoding = base.plan.structure.encoding
    encoding = replace(encoding, columns=tuple(_extend_column(column, summary) for column in encoding.columns))
    if names := find_drifted_columns(encoding, encode_rows(encoding, added_sample).top_bins, base.origin.bin_shares):
        raise StructureMismatchError(f"the values of the columns {names} have drifted")
    times, added_times = (read_times(rows, schema.time_column) for rows in (summary.sample, added_sample))
    contexts = [np.zeros(min(len(times), CHECKED_SAMPLE_SIZE), np.int32)]
    learned = learn_encoding(schema, summary, contexts, base.origin.limits.bin_budget_bytes)
    outside_share = earlier_times.find_outside(added_times).mean() * added.row_count / summary.row_count
    time_doublings = base.time_doublings - float(np.log2(1 - outside_share))
    level_shift = round(time_doublings) - round(base.time_doublings)
    encoding = replace(earlier_times.extend_levels(learned, level_shift), columns=encoding.columns)

    def count_bin_rows(bounds: np.ndarray) -> np.ndarray:
        counts = np.bincount(np.searchsorted(bounds, times[:CHECKED_SAMPLE_SIZE], "right"), minlength=len(bounds) + 1)
        return 1 + counts[np.searchsorted(bounds, added_times, "right")]

    time_bin_ratios = count_bin_rows(encoding.time_bounds) / count_bin_rows(learned.time_bounds)
    if np.mean(time_bin_ratios > _MAX_TIME_BIN_RATIO) > MAX_MISFIT_SHARE:
        raise StructureMismatchError("the times are concentrated in earlier buckets")
    return encoding, time_doublings


def _extend_family(
    encoding: Encoding, earlier: FamilyPlan | None, keys: FamilyKeys, base: Summary, added_row_count: int
) -> FamilyPlan:
    """Return `earlier` with all `keys`. Its time levels and key moments are yet to be chosen."""
    if earlier is None or earlier.attributes.keys() != keys.attributes.keys():
        raise StructureMismatchError(f"the dependencies of the columns {list(keys.key_codes)} have changed")
    sizes, tier_count = earlier.sizes, len(earlier.tiers)
    indices = earlier.locate_keys(encoding, keys)
    added_counts = keys.row_counts - np.append(earlier.row_counts, 0)[indices]
    expected_counts = sizes.mean_row_counts * added_row_count / base.row_count
    key_tiers = np.where(
        indices < len(earlier.row_counts),
        np.searchsorted(earlier.tiers["first_key"], indices, "right") - 1,
        np.minimum(np.searchsorted(-expected_counts, -added_counts), tier_count - 1),
    )
    is_misfit = added_counts > np.maximum(_MAX_KEY_RATIO * expected_counts[key_tiers], _MIN_MISFIT_KEY_ROW_COUNT)
    is_exact = (earlier.tiers["first_key"] < earlier.exact_key_count)[key_tiers]
    is_too_large = keys.row_counts[~is_exact].max(initial=0) >= MAX_FLOAT32_COUNT
    if is_too_large or added_counts @ is_misfit > MAX_MISFIT_SHARE * added_row_count:
        raise StructureMismatchError(f"keys of the columns {list(keys.key_codes)} have outgrown their tiers")
    order, tiers = np.lexsort([*reversed(keys.key_codes.values()), key_tiers]), earlier.tiers.copy()
    key_counts = np.bincount(key_tiers, minlength=tier_count)
    tiers["key_count"], tiers["first_key"] = key_counts, key_counts.cumsum() - key_counts
    tiers["bucket_counts"] = earlier.planned_bucket_counts
    return replace(
        earlier,
        key_codes={name: codes[order] for name, codes in keys.key_codes.items()},
        attributes=keys.attributes,
        row_counts=keys.row_counts[order],
        sizes=replace(sizes, key_counts=key_counts, mean_row_counts=sizes.mean_row_counts + expected_counts),
        tiers=tiers,
        exact_key_count=int(is_exact.sum()),
    )


def _update_moments(
    structure: Structure, family: FamilyPlan, earlier: FamilyPlan, sample: TrainingSample
) -> FamilyPlan:
    """A key keeps its deviations, which set the rounding of all its reports."""
    family = create_family_plan(
        structure.encoding, family, family.tiers, family.planned_bucket_counts, family.exact_key_count, sample
    )
    positions = family.locate_keys(structure.encoding, earlier)[: earlier.reported_key_count]
    family.key_moments.deviations[positions] = earlier.key_moments.deviations[: len(positions)]
    return family
