"""Builds the models of in-memory rows. `seed` redraws the pilot, the sample and the rounding."""

import xxhash
from msgspec.structs import replace

from draftmark.bench.offline_models import DEFAULT_SETTINGS, ModelRows, fit_segments
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting import planning
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.sampling import choose_level
from tests.model.redraws import FIRST_DRAW

_STREAM = [("window", 0, 3), ("window", 3, 8), ("delta", 8, 9), ("delta", 9, 10)]
# The host count, and the kind and the tenths of the rows of each segment.
_STATES = {
    "settled": (3, [("settled", 0, 10)]),
    "streaming": (3, _STREAM),
    "many_hosts": (500, _STREAM),  # Deltas have no pairs and no sums of strata, and all sums are rounded coarsely.
    "deltas": (3, [("delta", 0, 4), ("delta", 4, 10)]),
}
STATE_NAMES = tuple(_STATES)


def _derive_seed(rows, seed):
    """The models of different rows need independent samples."""
    description = repr((len(rows), [column.to_string() for column in rows[:1].columns], FIRST_DRAW + seed))
    return xxhash.xxh3_64_intdigest(description.encode())


def choose_settings(schema, row_count, budget_bytes):
    """Divide `budget_bytes` between the grids and the sample as the default settings do."""
    share = budget_bytes / (schema.raw_row_bytes * max(row_count, 1))
    grid_share = share * DEFAULT_SETTINGS.grid_share / DEFAULT_SETTINGS.file_share
    return replace(DEFAULT_SETTINGS, file_share=share, grid_share=grid_share)


def fit_parts(schema, parts, host_count, seed=0, settings=DEFAULT_SETTINGS):
    """`parts` are (segment kind, rows)."""
    segments = [ModelRows(kind, [lambda rows=rows: [rows]], len(rows)) for kind, rows in parts]
    return fit_segments(schema, segments, host_count, _derive_seed(parts[0][1], seed), settings).open_model_set()


def build_model_set(schema, rows, state, seed=0, settings=DEFAULT_SETTINGS, host_count=None):
    """`state` is one of STATE_NAMES, each of which has a default `host_count`."""
    default_host_count, tenths = _STATES[state]
    parts = [(kind, rows[len(rows) * first // 10 : len(rows) * last // 10]) for kind, first, last in tenths]
    return fit_parts(schema, parts, host_count or default_host_count, seed, settings)


def train_model(schema, rows, host_count=3, budget_bytes=None, seed=0):
    """Return one settled model."""
    settings = choose_settings(schema, len(rows), budget_bytes) if budget_bytes else DEFAULT_SETTINGS
    return fit_parts(schema, [("settled", rows)], host_count, seed, settings).models[0]


def fit_delta(schema, rows, sample_rate, seed=0, host_count=1):
    seed, pilot_rate = _derive_seed(rows, seed), planning.choose_pilot_rate(schema, len(rows), DEFAULT_SETTINGS)
    plan = planning.create_counting_plan(
        schema, planning.draw_pilot(schema, [rows], pilot_rate, seed), DEFAULT_SETTINGS
    )
    level = choose_level(plan.size_function.code_shares, sample_rate)
    delta_plan = planning.create_delta_plan(plan, host_count, DEFAULT_SETTINGS)
    return fit_synopsis(schema, delta_plan, [rows], level, seed)


def sample_model(schema, rows, sample_rate, seed=0, host_count=1):
    return StoredSynopsis(fit_delta(schema, rows, sample_rate, seed, host_count))
