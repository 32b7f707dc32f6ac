"""Fits one settled synopsis to all rows of a table."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.plan import NO_STRUCTURE
from draftmark.model.fitting.planning import choose_pilot_rate, create_counting_plan, draw_pilot
from draftmark.model.fitting.policy import choose_sample_level, choose_settled_budget, create_shared_plan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.synopsis.parts import Synopsis

ChunkReader = Callable[[], Iterable[pa.Table]]


def fit_table(
    schema: TableSchema,
    hosts: Sequence[ChunkReader],
    row_count: int,
    seed: int,
    settings: FittingSettings = FittingSettings(),  # noqa: B008
    map_hosts: Callable[..., Iterable[Any]] = map,
) -> Synopsis:
    """Each of `hosts` returns its chunks, three times: for the pilot sample, the stratum counts and the synopsis."""
    seeds = np.random.SeedSequence(seed).generate_state(len(hosts), np.uint64).tolist()
    rate = choose_pilot_rate(schema, row_count, settings)
    pilot = pa.concat_tables(map_hosts(lambda read, seed: draw_pilot(schema, read(), rate, seed), hosts, seeds))
    counting_plan = create_counting_plan(schema, pilot, settings)
    unbinned_plan = replace(counting_plan, structure=NO_STRUCTURE)
    counts = merge_synopses(map_hosts(lambda read: fit_synopsis(schema, unbinned_plan, read()), hosts))
    budget = choose_settled_budget(schema, row_count, settings)
    shared = create_shared_plan(counting_plan, pilot, counts, budget, row_count, settings)
    plan, level = shared.plan, choose_sample_level(schema, shared, row_count, settings)
    reports = map_hosts(lambda read, seed: fit_synopsis(schema, plan, read(), level, seed), hosts, seeds)
    return merge_synopses(reports, plan.stratum_sets)
