"""Creates plans from a pilot sample and exact stratum counts."""

from collections.abc import Iterable
from itertools import combinations

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import compact_dictionary
from draftmark.catalog.schema import LEARNED_NAME_PREFIX, TableSchema
from draftmark.model.fitting.columns import (
    Dictionary,
    get_value_type,
    read_arrays,
    read_measures,
    read_numbers,
    sort_values,
)
from draftmark.model.fitting.plan import NO_STRUCTURE, Plan, Resolution, SetPlan, TierPlan
from draftmark.model.fitting.resolutions import Budget, ResolutionLadder, StratumCounts, count_strata
from draftmark.model.fitting.roles import choose_roles
from draftmark.model.fitting.sampling import draw_uniforms, learn_size_function
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.sketch_planning import plan_sketches
from draftmark.model.fitting.structures import fits_as_well, learn_structure
from draftmark.model.fitting.time_buckets import MAX_WIDTH, create_time_axis, find_core_ranges
from draftmark.model.synopsis.parts import ROWS, Moment, Synopsis

_MAX_PILOT_VALUE_COUNT = 10_000_000
_MAX_KNOWN_VALUE_COUNT = 1 << 17  # Of one dictionary. Further values are new strata in every synopsis.
_MAX_PAIR_SET_COUNT = 6
_MAX_LEARNED_PAIR_COUNT = 16_384  # In the pilot. Every report has an entry for each pair, outside the budget.
_PILOT_SALT = 0x70696C6F74 << 24


def choose_pilot_rate(schema: TableSchema, row_count: int, settings: FittingSettings) -> float:
    return min(1, min(settings.pilot_row_count, _MAX_PILOT_VALUE_COUNT / len(schema.columns)) / max(row_count, 1))


def draw_pilot(schema: TableSchema, chunks: Iterable[pa.Table], rate: float, seed: int) -> pa.Table:
    """Return a uniform sample, which is independent of a synopsis's sample even if both have the same `seed`."""
    parts, position = [schema.to_arrow().empty_table()], 0
    for chunk in chunks:
        uniforms = draw_uniforms(np.uint64(seed ^ _PILOT_SALT), position, len(chunk))
        rows = read_arrays(schema, chunk.take(np.flatnonzero(uniforms < rate)))
        parts.append(pa.table({name: compact_dictionary(values) for name, values in rows.items()}))
        position += len(chunk)
    return pa.concat_tables(parts).combine_chunks()


def create_counting_plan(
    schema: TableSchema,
    pilot: pa.Table,
    settings: FittingSettings,
    is_for_future_rows: bool = False,
    previous: Plan | None = None,
) -> Plan:
    """Return a plan whose strata have only row counts. It keeps the structure of `previous` if that still fits."""
    arrays = read_arrays(schema, pilot)
    roles = choose_roles(schema, arrays, settings, is_for_future_rows)
    dictionaries, codes = {}, {}
    for name in dict.fromkeys([*roles.stratified, *roles.binned]):
        if name in roles.stratified or pa.types.is_dictionary(arrays[name].type):
            dictionaries[name], codes[name] = sort_values(arrays[name], get_value_type(schema.get_column(name)))
    structure = learn_structure({name: arrays[name] for name in roles.binned}, dictionaries)
    if previous and fits_as_well(previous.structure, previous.dictionaries, structure, dictionaries, arrays):
        structure = previous.structure
        dictionaries |= {name: previous.dictionaries[name] for name in roles.binned if name in dictionaries}
    moments = (
        ROWS,
        *(Moment("sum", name) for name in roles.measures),
        *(Moment("nulls", name) for name in roles.measures if arrays[name].null_count),
    )
    pairs = _choose_pairs(schema, {name: codes[name] for name in roles.stratified}, len(pilot), settings)
    sets = [SetPlan(columns, (), Resolution()) for columns in [(), *((name,) for name in roles.stratified), *pairs]]
    # Learned measures come first. They do not affect the draw, so no user's literals change the sample of others.
    stored_names = tuple(name for name in roles.measures if not name.startswith(LEARNED_NAME_PREFIX))
    size_function = learn_size_function(read_measures(arrays, stored_names, len(pilot)), settings.size_weight)
    factors = np.append(np.zeros(len(roles.measures) - len(stored_names)), size_function.factors)
    size_function = replace(size_function, factors=factors)
    time_axis = create_time_axis(np.zeros((0, 2), np.int64), MAX_WIDTH, 0)
    limits = 2 * settings.max_category_value_count, 2 * settings.max_pair_count
    return Plan(structure, dictionaries, moments, size_function, time_axis, tuple(sets), roles.omitted, *limits)


def _choose_pairs(
    schema: TableSchema, codes: dict[str, np.ndarray], row_count: int, settings: FittingSettings
) -> list[tuple[str, str]]:
    """`codes` has the pilot's rows of each category with a stratum set, the group columns first."""

    def count_rows(pair: tuple[str, str]) -> np.ndarray:
        return np.unique(codes[pair[0]] << 32 | codes[pair[1]], return_counts=True)[1]

    pairs = list(combinations(schema.group_columns, 2))[:_MAX_PAIR_SET_COUNT]
    pairs = [
        each for each in pairs if 2 * np.sum(count_rows(each) == 1) <= max(row_count, settings.max_pair_count // 5)
    ]
    learned = [each for each in combinations(codes, 2) if tuple(sorted(each)) in settings.learned_sets]
    return pairs + [each for each in learned if each not in pairs and len(count_rows(each)) <= _MAX_LEARNED_PAIR_COUNT]


def create_plan(
    counting_plan: Plan, pilot: pa.Table, counts: Synopsis, budget: Budget, settings: FittingSettings
) -> Plan:
    """Give each stratum of `counts` a resolution. `budget.duration` is a multiple of the duration of `pilot`."""
    schema = counts.schema
    times = read_arrays(schema, pilot)[schema.time_column] if schema.time_column else pa.nulls(0, pa.int64())
    core_ranges = find_core_ranges(read_numbers(times)[0])
    duration = float(np.diff(core_ranges).sum()) * budget.duration
    dictionaries, sets = _translate_strata(counting_plan, counts, budget.min_known_row_count, settings)
    moments = counting_plan.moments
    ladder = ResolutionLadder(counting_plan.structure, len(moments), budget._replace(duration=duration), settings)
    all_steps = ladder.choose_steps(sets, schema.group_columns)
    set_plans = tuple(ladder.create_set_plan(*item) for item in zip(sets, all_steps, strict=True))
    width = min(tier.resolution.totals_width for set_plan in set_plans for tier in set_plan.tiers)
    time_axis = create_time_axis(core_ranges, width, int(min(2 * duration, MAX_WIDTH >> 2)))
    plan = replace(counting_plan, dictionaries=dictionaries, time_axis=time_axis, stratum_sets=set_plans)
    return replace(plan, sketches=plan_sketches(plan, pilot, counts, budget._replace(duration=duration), settings))


def _translate_strata(
    plan: Plan, counts: Synopsis, min_row_count: float, settings: FittingSettings
) -> tuple[dict[str, pa.Array], list[StratumCounts]]:
    """Return the dictionaries of `plan` with the frequent values of `counts`, and the known strata in their codes."""
    counted = {each.columns: count_strata(each) for each in counts.stratum_sets}
    dictionaries, code_maps, sets = dict(plan.dictionaries), {}, []
    for columns in (each.columns for each in plan.stratum_sets):
        if columns not in counted:
            sets.append(StratumCounts(columns, np.zeros((len(columns), 0), np.int32), np.zeros(0)))
            continue
        _, codes, row_counts = counted[columns]
        if len(columns) == 2 and len(row_counts) > settings.max_pair_count:
            continue
        if len(columns) == 1:
            dictionary, values = Dictionary(dictionaries[columns[0]]), counts.dictionaries[columns[0]]
            frequent = codes[0, np.argsort(-row_counts, kind="stable")[:_MAX_KNOWN_VALUE_COUNT]]
            code_maps[columns[0]] = np.full(len(values), -1, np.int32)
            code_maps[columns[0]][frequent] = dictionary.encode_values(values.take(frequent))
            dictionaries[columns[0]] = dictionary.values
        codes = np.array([code_maps[name][own] for name, own in zip(columns, codes, strict=True)], np.int32)
        codes = codes.reshape(len(columns), len(row_counts))
        is_known = (codes >= 0).all(axis=0) & ((row_counts >= min_row_count) | (len(columns) < 2))
        sets.append(StratumCounts(columns, codes[:, is_known], row_counts[is_known]))
    return dictionaries, sets


def create_delta_plan(plan: Plan, host_count: int, settings: FittingSettings) -> Plan:
    """Return the plan of the deltas that precede the windows of `plan`. Few of their totals have time buckets."""
    is_full = host_count <= settings.max_full_host_count
    table = Resolution(plan.time_axis.width if is_full else MAX_WIDTH, has_sums=True, has_extremes=True)
    sets = []
    for set_plan in plan.stratum_sets:
        has_sums = is_full and len(set_plan.columns) == 1
        resolution = Resolution(has_sums=has_sums, has_extremes=has_sums) if set_plan.columns else table
        if is_full or len(set_plan.columns) < 2:
            tier = TierPlan(set_plan.list_codes(), resolution)
            if is_full and set_plan.is_detailed:
                tier = replace(tier, resolution=replace(resolution, totals_width=set_plan.learned_width, has_sums=True))
            sets.append(SetPlan(set_plan.columns, (tier,), resolution))
    sketches = tuple(each for each in plan.sketches if is_full and not each.key_column)
    return replace(plan, structure=NO_STRUCTURE, stratum_sets=tuple(sets), sketches=sketches)
