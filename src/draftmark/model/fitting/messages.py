"""A plan together with what `coding` needs for its synopses, and its byte format."""

from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.model.coding.reference import Reference, create_reference
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_reference, encode_reference, encode_synopsis
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.plan import NO_STRUCTURE, Plan, Resolution, TierPlan
from draftmark.model.fitting.sampling import choose_level, clear_sample, filter_sample
from draftmark.model.synopsis.parts import Synopsis

_PROBE_ROW_COUNT = 100_000


class SharedPlan(NamedTuple):
    plan: Plan
    reference: Reference | None  # None for the initial plan, which has no file: its synopses are self-contained.
    sampled_row_bytes: float  # The expected encoded size of a sampled row.
    min_grid_row_bytes: float = 0.0  # What one entry for each stratum adds to a window's file, per row of the window.
    planned_row_count: int = 0  # The table's rows when a streaming plan was made. 0 for other plans.


class _PlanMessage(msgspec.Struct, array_like=True):
    plan: Plan
    sampled_row_bytes: float
    reference: bytes
    min_grid_row_bytes: float
    planned_row_count: int


def share_plan(plan: Plan, pilot: pa.Table, counts: Synopsis) -> SharedPlan:
    """`pilot` and `counts` are the arguments of `create_plan`. The reference predicts each stratum from both."""
    schema = counts.schema
    coarse_sets = tuple(replace(each, tiers=()) for each in plan.stratum_sets if each.columns)
    table = replace(plan.stratum_sets[0], tiers=(), default=Resolution(has_sums=True))
    probe_plan = replace(plan, structure=NO_STRUCTURE, stratum_sets=(table, *coarse_sets), sketches=())
    probe = fit_synopsis(schema, probe_plan, [pilot], 0)
    statistics = merge_synopses([probe, replace(counts, sample=clear_sample(counts.sample))])
    statistics = replace(statistics, structure=plan.structure, dictionaries=plan.dictionaries)
    reference = create_reference(statistics, {each.columns: [each.list_codes()] for each in plan.stratum_sets})
    return SharedPlan(plan, reference, _measure_sampled_row(probe, plan, reference))


def _measure_sampled_row(probe: Synopsis, plan: Plan, reference: Reference) -> float:
    """Return the bytes per row of a sample of `probe`, which has all pilot rows."""
    level = choose_level(plan.size_function.code_shares * probe.row_count, _PROBE_ROW_COUNT)
    sample = filter_sample(probe.sample, level)
    empty_sets = tuple(replace(each, tiers=()) for each in probe.stratum_sets)
    thinned = merge_synopses([replace(probe, sample=sample, stratum_sets=empty_sets)])
    data = encode_synopsis(thinned, LOSSLESS, 0, reference)
    return len(data) / max(len(sample.levels), 1)


def encode_plan(shared: SharedPlan) -> bytes:
    """The structure, dictionaries and codes of strata are stored only in the reference."""
    sets = [
        replace(each, tiers=tuple(replace(tier, codes=tier.codes[:0]) for tier in each.tiers))
        for each in shared.plan.stratum_sets
    ]
    plan = replace(shared.plan, structure=NO_STRUCTURE, dictionaries={}, stratum_sets=tuple(sets))
    assert shared.reference is not None
    sizes = shared.min_grid_row_bytes, shared.planned_row_count
    return pack_arrays(_PlanMessage(plan, shared.sampled_row_bytes, encode_reference(shared.reference), *sizes))


def decode_plan(data: bytes) -> SharedPlan:
    message, _ = unpack_arrays(bytearray(data), _PlanMessage, is_writable=True)
    plan, reference, sets = message.plan, decode_reference(message.reference), []
    for each in plan.stratum_sets:
        stops = np.cumsum([tier.codes.shape[1] for tier in each.tiers], dtype=np.int64)
        all_codes = np.split(reference.get_strata(each.columns).codes, stops, axis=1)
        tiers = (TierPlan(codes, tier.resolution) for tier, codes in zip(each.tiers, all_codes, strict=False))
        sets.append(replace(each, tiers=tuple(tiers)))
    header = reference.header
    plan = replace(plan, structure=header.structure, dictionaries=header.dictionaries, stratum_sets=tuple(sets))
    return SharedPlan(plan, reference, message.sampled_row_bytes, message.min_grid_row_bytes, message.planned_row_count)
