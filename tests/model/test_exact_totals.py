"""Unfiltered sums, averages and extremes are exact where their tiers are stored without rounding."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.coding.lossless_tiers import choose_lossless_tiers
from draftmark.model.coding.synopsis_format import Precision, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses, subtract_synopsis
from tests.model.fitting_tables import plan_rows
from tests.model.local_table import LocalTable, create_rows

ROW_COUNT, SAMPLE_LEVEL = 300_000, 20
EXTREMES = "SELECT site, MIN(weight) AS low, MAX(weight) AS high FROM events GROUP BY 1 ORDER BY 1"


@cache
def generate_rows():
    random = np.random.default_rng(0)
    return create_rows(
        "CREATE TABLE events (ts TIMESTAMP, site INTEGER, lane INTEGER, pieces INTEGER, weight FLOAT8) "
        "WITH (time_column = 'ts', group_columns = 'site,lane')",
        np.arange(ROW_COUNT) * 10**6,
        random.integers(0, 20, ROW_COUNT),
        random.integers(0, 10_000, ROW_COUNT),
        random.integers(-50, 5000, ROW_COUNT),
        pa.array(random.normal(100, 20, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.1),
    )


@cache
def get_table(state):
    return LocalTable.build_in_state(state, *generate_rows())


def list_cells(table, sql):
    """Return [(expected, estimate, low, high), cell]."""
    pairs = zip(*(answer(sql).table.to_pylist() for answer in (table.answer_from_rows, table.answer_from_models)))  # noqa: B905
    cells = [
        (exact[n], row[n], row[f"{n}_low"], row[f"{n}_high"]) for exact, row in pairs for n in row if f"{n}_low" in row
    ]
    return np.array(cells, float).T


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT SUM(weight), AVG(weight), SUM(pieces) AS pieces FROM events",
        "SELECT site, SUM(weight), AVG(weight), SUM(pieces) AS pieces FROM events GROUP BY 1 ORDER BY 1",
        "SELECT MAX(total) FROM (SELECT SUM(weight) AS total FROM events GROUP BY site) AS sites",
        "SELECT MIN(weight), MAX(pieces) FROM events WHERE site IN (3, 4)",
        EXTREMES,
    ],
)
def test_unfiltered_aggregates_of_large_groups_are_exact(state, sql):
    expected, estimates, lows, highs = list_cells(get_table(state), sql)
    assert (lows == highs).all() and estimates == pytest.approx(expected, rel=1e-12)


def test_whole_table_is_exact_on_many_hosts():
    expected, _, lows, highs = list_cells(get_table("many_hosts"), "SELECT SUM(weight), AVG(pieces) FROM events")
    assert (lows == highs).all() and lows == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize("state", ["settled", "streaming", "many_hosts"])
@pytest.mark.parametrize(
    "sql",
    [
        EXTREMES.replace("site", "lane"),
        EXTREMES.replace("GROUP", "WHERE pieces > 100 GROUP"),
        EXTREMES.replace("GROUP", "WHERE lane < 5000 GROUP"),
        EXTREMES.replace("GROUP", "WHERE ts >= '1970-01-02' GROUP"),
        EXTREMES.replace("site", "ts::date"),
    ],
)
def test_extremes_of_other_rows_than_whole_strata_are_covered(state, sql):
    expected, _, lows, highs = list_cells(get_table(state), sql)
    assert ((lows <= expected) & (expected <= highs)).all()


@pytest.mark.parametrize("change", ["rounding", "deletion"])
def test_rounded_and_deleted_extremes_are_only_limits(change):
    schema, rows = generate_rows()
    plan = plan_rows(schema, rows[::10])
    first, second = (fit_synopsis(schema, plan, [rows[i::2]], SAMPLE_LEVEL, i) for i in range(2))
    if change == "rounding":
        synopsis = merge_synopses([first, decode_synopsis(encode_synopsis(second, Precision(0.1, 0.1), 0))])
    else:
        synopsis, is_deleted = merge_synopses([first, second]), rows["weight"].to_numpy() > 150
        is_sampled_row_deleted = synopsis.sample.columns["weight"].to_numpy(zero_copy_only=False) > 150
        deleted, rows = fit_synopsis(schema, plan, [rows.filter(is_deleted)]), rows.filter(~is_deleted)
        synopsis = subtract_synopsis(synopsis, deleted, is_sampled_row_deleted)
    table = LocalTable(schema, rows, ModelSet(schema, [StoredSynopsis(synopsis)]))
    expected, _, lows, highs = list_cells(table, EXTREMES)
    assert ((lows <= expected) & (expected <= highs)).all()


def test_lossless_tiers_keep_their_share_of_the_bytes():
    schema, rows = generate_rows()
    synopsis, share = fit_synopsis(schema, plan_rows(schema, rows[::10], 20_000), [rows]), 0.002
    sizes = [len(encode_synopsis(synopsis, Precision(0.0001, 0.01, each), 0)) for each in (0, share, 1)]
    assert sizes[0] < sizes[1] <= sizes[0] + 1.5 * share * schema.raw_row_bytes * ROW_COUNT < sizes[2]
    assert synopsis.stratum_sets[0].tiers[0] in choose_lossless_tiers(synopsis, share)
