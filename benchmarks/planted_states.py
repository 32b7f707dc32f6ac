"""Builds the models of a planted table in the ordinary states, and after merges, added columns and deletions."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.model.coding.synopsis_format import decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting import policy
from draftmark.model.fitting.coarsening import coarsen_grids
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses, subtract_synopsis
from draftmark.model.fitting.table import fit_table
from tests.model.fitting_tables import plan_rows
from tests.model.model_sets import DEFAULT_SETTINGS, STATE_NAMES, build_model_set

ALL_STATE_NAMES = (*STATE_NAMES, "altered", "merged", "deleted")

_OLD_COLUMN_COUNT = 9  # The first quarter of an altered or merged table lacks the later columns.
_COMPLETE_ROW_COUNT = 5000  # The sample of so few rows has all of them.
_DELETED_SAMPLE_LEVEL = 22


def _list_deletions(columns):
    """`columns` are those of a table or of a sample."""
    masks = pc.greater(columns["cost"], 150), pc.less(columns["account"], 200_000)
    return [np.asarray(mask.fill_null(False)) for mask in masks]


def get_visible_rows(rows, state):
    """Return what queries see of `rows` in `state`."""
    if state == "deleted":
        return rows.filter(~np.any(_list_deletions(rows), axis=0))
    if state in STATE_NAMES:
        return rows
    old_rows = rows[: len(rows) // 4].select(range(_OLD_COLUMN_COUNT))
    return pa.concat_tables([old_rows, rows[len(old_rows) :]], promote_options="default")


def _round_sums(synopsis, seed):
    return decode_synopsis(encode_synopsis(synopsis, policy.choose_precision(500, DEFAULT_SETTINGS), seed))


def _fit_parts(schema, rows, seed):
    """Return synopses with different columns, structures, dictionaries and sample levels."""
    old_schema, first_end = replace(schema, columns=schema.columns[:_OLD_COLUMN_COUNT]), len(rows) // 4
    parts = [
        (old_schema, rows[:first_end].select(range(_OLD_COLUMN_COUNT))),
        (schema, rows[first_end:-_COMPLETE_ROW_COUNT]),
        (schema, rows[-_COMPLETE_ROW_COUNT:]),
    ]
    return [
        _round_sums(fit_table(part_schema, [lambda part=part: [part]], len(part), part_seed), part_seed)
        for part_seed, (part_schema, part) in enumerate(parts, 4 * seed)
    ]


def _fit_and_delete(schema, rows, seed):
    plan = plan_rows(schema, rows[::4])
    synopsis = _round_sums(fit_synopsis(schema, plan, [rows], _DELETED_SAMPLE_LEVEL, seed), seed)
    for index in range(2):
        is_deleted = _list_deletions(rows)[index]
        deleted, rows = fit_synopsis(schema, plan, [rows.filter(is_deleted)]), rows.filter(~is_deleted)
        synopsis = subtract_synopsis(synopsis, deleted, _list_deletions(synopsis.sample.columns)[index])
    return synopsis


def build_state(schema, rows, state, seed):
    """Return the models of `get_visible_rows`. `state` is one of ALL_STATE_NAMES."""
    if state in STATE_NAMES:
        return build_model_set(schema, rows, state, seed)
    synopses = [_fit_and_delete(schema, rows, seed)] if state == "deleted" else _fit_parts(schema, rows, seed)
    if state == "merged":
        budget = policy.choose_settled_budget(schema, len(rows), DEFAULT_SETTINGS)
        merged = coarsen_grids(merge_synopses(synopses), budget.value_count, DEFAULT_SETTINGS)
        synopses = [_round_sums(merged, 4 * seed + 3)]
    return ModelSet(schema, list(map(StoredSynopsis, synopses)))
