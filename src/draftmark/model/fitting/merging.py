"""Adds and subtracts synopses."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting.builder import SynopsisBuilder
from draftmark.model.fitting.columns import Dictionary
from draftmark.model.fitting.consistency import verify_counts, verify_sample, verify_summaries
from draftmark.model.fitting.dictionary_limits import limit_dictionaries
from draftmark.model.fitting.grid_limits import GridLimiter
from draftmark.model.fitting.plan import NO_STRUCTURE, Resolution, SetPlan
from draftmark.model.fitting.sampling import clear_sample, filter_sample
from draftmark.model.fitting.sketches import subtract_sketches
from draftmark.model.synopsis.parts import ColumnSummary, Grid, Moment, Sample, StratumSet, Synopsis, Tier
from draftmark.model.synopsis.structure import Structure

_REMOVED = Moment("removed")
_EPSILON = 2.0**-53
_MAX_EXACT_MAGNITUDE = 2.0**48  # The sums of integers stay exact if the deleted magnitudes add to less.
_MAX_ROUNDING_SHARE = 1e-3  # Of a mean magnitude. With more rounding in each row, the sample alone is more precise.
_MAX_ADDITION_ERROR = 1e80  # Its square, times any row count, is finite.
_Layout = tuple[TableSchema, Structure, tuple[Moment, ...], tuple[tuple[str, ...], ...]]


def merge_synopses(
    synopses: Iterable[Synopsis], set_plans: tuple[SetPlan, ...] = (), limits_grids: bool = False
) -> Synopsis:
    """Return the synopsis of the disjoint rows of one or more `synopses`, which are read one at a time.

    The strata that `set_plans` list, in the codes of the first synopsis, get at most their planned resolution. They
    also keep their order, which `coding` compresses best. With `limits_grids`, their buckets may be wider than planned.
    The result is within the limits of `limit_dictionaries`.
    """
    builder, grid_limiter = None, GridLimiter(set_plans if limits_grids else ())
    for synopsis in map(limit_dictionaries, synopses):
        layout, is_widened = _get_layout(synopsis), False
        for totals in (tier.totals for tier in synopsis.stratum_sets[0].tiers):
            if grid_limiter.add_buckets(totals.starts, totals.ends, synopsis.structure, len(synopsis.moments)):
                set_plans, is_widened = grid_limiter.set_plans, True
        if builder is None:
            builder = _create_builder(layout, synopsis.dictionaries, set_plans)
        else:
            old_layout = builder.schema, builder.structure, builder.moments, tuple(builder.sets)
            if (layout := _intersect_layouts(old_layout, layout)) != old_layout or is_widened:
                builder = _copy_to_builder(builder.build_synopsis(), layout, set_plans)
        builder.add_synopsis(synopsis)
        if builder.is_oversized():
            synopsis = limit_dictionaries(builder.build_synopsis())
            builder = _copy_to_builder(synopsis, _get_layout(synopsis), set_plans)
    if builder is None:
        raise ValueError("synopses must not be empty")
    return builder.build_synopsis()


def _get_layout(synopsis: Synopsis) -> _Layout:
    return synopsis.schema, synopsis.structure, synopsis.moments, tuple(each.columns for each in synopsis.stratum_sets)


def _create_builder(
    layout: _Layout, dictionaries: dict[str, pa.Array], set_plans: tuple[SetPlan, ...]
) -> SynopsisBuilder:
    schema, structure, moments, set_columns = layout
    planned = {each.columns: each for each in set_plans}
    sets = tuple(planned.get(columns, SetPlan(columns, (), Resolution())) for columns in set_columns)
    return SynopsisBuilder(schema, structure, dictionaries, moments, sets)


def _copy_to_builder(synopsis: Synopsis, layout: _Layout, set_plans: tuple[SetPlan, ...]) -> SynopsisBuilder:
    builder = _create_builder(layout, synopsis.dictionaries, set_plans)
    builder.add_synopsis(synopsis)
    return builder


def _intersect_layouts(first: _Layout, second: _Layout) -> _Layout:
    """Return the schema with the most columns, and the structure, moments and stratum sets that both can supply."""
    schemas, all_moments, all_sets = (first[0], second[0]), (first[2], second[2]), (first[3], second[3])
    if schemas[0].group_columns != schemas[1].group_columns:
        raise ValueError(f"group_columns differ: {schemas[0].group_columns} and {schemas[1].group_columns}")
    schema = max(schemas, key=lambda each: len(each.columns))
    names = [{column.name for column in each.columns} for each in schemas]
    structure = first[1] if first[1].structure_id == second[1].structure_id else NO_STRUCTURE
    candidates = dict.fromkeys([*all_moments[0], *all_moments[1]])
    measures = [
        moment.column
        for moment in candidates
        if moment.kind == "sum"
        and all(moment in own or moment.column not in known for own, known in zip(all_moments, names, strict=True))
    ]
    candidates |= {Moment("nulls", name): None for name in measures if name not in names[0] & names[1]}
    moments = [moment for moment in candidates if moment.column in ("", *measures)]
    moments.sort(key=lambda moment: (moment.kind != "rows", moment.kind != "sum"))
    sets = [
        columns
        for columns in dict.fromkeys([*all_sets[0], *all_sets[1]])
        if all(tuple(filter(known.__contains__, columns)) in own for own, known in zip(all_sets, names, strict=True))
    ]
    return schema, structure, tuple(moments), tuple(sets)


def attach_sample(report: Synopsis, deltas: Synopsis) -> Synopsis:
    """Return the merged window `report` with the sample of the merged `deltas` of the same rows and schema.

    Raise InconsistentPartsError if the sample does not have the values that `report` counts.
    """
    if report.row_count != deltas.row_count:
        raise ValueError(f"report has {report.row_count} rows, but deltas has {deltas.row_count}")
    verify_summaries(report, deltas)
    dictionaries, columns = dict(report.dictionaries), dict(deltas.sample.columns)
    for name in dictionaries.keys() & columns.keys():
        dictionary = Dictionary(dictionaries[name])
        columns[name] = pa.array(dictionary.translate_codes(deltas.dictionaries[name])[columns[name].to_numpy()])
        dictionaries[name] = dictionary.values
    summaries = {
        name: replace(deltas.summaries[name], row_counts=own.row_counts, minimums=own.minimums, maximums=own.maximums)
        for name, own in report.summaries.items()
    }
    sample = replace(deltas.sample, columns=columns)
    verify_sample(window := replace(report, dictionaries=dictionaries, summaries=summaries, sample=sample))
    return window


def subtract_synopsis(synopsis: Synopsis, deleted: Synopsis, is_sampled_row_deleted: np.ndarray) -> Synopsis:
    """Return `synopsis` without the rows of `deleted`, which are a subset of its own.

    `is_sampled_row_deleted` is the deletion's predicate on `synopsis.sample`. The sample of `deleted` is ignored.
    Resolution is lost unless `deleted` was fitted under the plan of `synopsis`. The rounding that the deleted values
    leave in the sums becomes noise, and a column loses its sums if that is large. Raise InconsistentPartsError if
    `deleted` has values that `synopsis` does not count.
    """
    remaining = replace(synopsis, sample=filter_sample(synopsis.sample, 0, ~is_sampled_row_deleted))
    negated = replace(
        deleted,
        row_count=-deleted.row_count,
        moments=(*deleted.moments, _REMOVED),
        stratum_sets=tuple(_negate_set(each, len(deleted.moments)) for each in deleted.stratum_sets),
        summaries={
            name: replace(each, row_counts=-each.row_counts, max_scaled_negative=0.0, max_scaled_positive=0.0)
            for name, each in deleted.summaries.items()
        },
        sample=clear_sample(synopsis.sample),
        has_attained_extremes=synopsis.has_attained_extremes and not deleted.row_count,
    )
    errors = {name: _bound_addition_error(deleted.summaries.get(name)) for name in synopsis.measures}
    lost = {name for name, error in errors.items() if error > _limit_addition_error(remaining.sample, name)}
    negated = _drop_measures(negated, lost) if lost else negated
    builder = _create_builder(
        _intersect_layouts(_get_layout(remaining), _get_layout(negated)), synopsis.dictionaries, ()
    )
    builder.add_synopsis(remaining)
    builder.add_synopsis(negated)
    del remaining
    result = replace(builder.build_synopsis(), sketch_sets=subtract_sketches(synopsis, deleted))
    verify_counts(result)
    verify_sample(result)
    variances = np.square([errors.get(name, 0.0) for name in result.measures])
    if not variances.any():
        return result
    removed_index = result.moments.index(_REMOVED)
    return replace(result, stratum_sets=tuple(_add_noise(s, variances, removed_index) for s in result.stratum_sets))


@np.errstate(over="ignore")
def _bound_addition_error(deleted: ColumnSummary | None) -> float:
    """Return the most that the `deleted` values can have added to the rounding error of each addition to a sum."""
    if deleted is None:
        return 0.0
    magnitudes = np.abs(np.array([deleted.minimums[1:], deleted.maximums[1:]], np.float64)).max(axis=0)
    total = float((magnitudes * deleted.row_counts[1:]).sum())
    return 0.0 if deleted.minimums.dtype == np.int64 and total < _MAX_EXACT_MAGNITUDE else _EPSILON * total


def _limit_addition_error(sample: Sample, name: str) -> float:
    magnitudes = np.abs(np.nan_to_num(sample.columns[name].to_numpy(zero_copy_only=False).astype(np.float64)))
    return min(_MAX_ROUNDING_SHARE * float((magnitudes / len(magnitudes)).sum()), _MAX_ADDITION_ERROR)


def _drop_measures(synopsis: Synopsis, names: set[str]) -> Synopsis:
    schema, structure, moments, sets = _get_layout(synopsis)
    moments = tuple(moment for moment in moments if moment.column not in names)
    return _copy_to_builder(synopsis, (schema, structure, moments, sets), ()).build_synopsis()


def _add_noise(stratum_set: StratumSet, variances: np.ndarray, removed_index: int) -> StratumSet:
    """Each row of a stratum with deleted rows may have an error of the root of `variances`, all of one sign."""

    def add_to_grid(grid: Grid, row_counts: np.ndarray) -> Grid:
        return replace(grid, noise=np.outer(row_counts, variances) + (0 if grid.noise is None else grid.noise))

    def add_to_tier(tier: Tier) -> Tier:
        if tier.totals.values.shape[-1] == 1:
            return tier
        row_counts, removed_counts = tier.totals.values[:, :, 0, [0, removed_index]].sum(axis=0).T
        row_counts = (row_counts + 2 * removed_counts) * (removed_counts > 0)
        bins = tier.bins and add_to_grid(tier.bins, row_counts)
        return replace(tier, totals=add_to_grid(tier.totals, row_counts), bins=bins)

    return replace(stratum_set, tiers=tuple(map(add_to_tier, stratum_set.tiers)))


def _negate_set(stratum_set: StratumSet, moment_count: int) -> StratumSet:
    def negate_grid(grid: Grid) -> Grid:
        removed_counts = grid.values[..., : int(grid.values.shape[-1] == moment_count)]
        return replace(grid, values=np.concatenate([-grid.values, removed_counts], axis=-1))

    tiers = [
        replace(tier, totals=negate_grid(tier.totals), bins=tier.bins and negate_grid(tier.bins))
        for tier in stratum_set.tiers
    ]
    return replace(stratum_set, tiers=tuple(tiers))
