"""Extremes and distinct counts after random sequences of rounding, addition, deletion and thinning."""

from itertools import product

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.coding.synopsis_format import LOSSLESS, Precision, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.coarsening import coarsen_grids
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses, subtract_synopsis
from draftmark.model.fitting.plan import SketchPlan
from draftmark.model.fitting.planning import create_delta_plan
from draftmark.model.fitting.sampling import filter_sample
from draftmark.sql.time_zones import DAY_US
from tests.model.fitting_tables import SETTINGS, plan_rows
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_helpers import compute_truth, list_groups

ROW_COUNT, CONFIDENCE = 40_000, 0.999999
SKETCHES = tuple(SketchPlan(name, key, 200, 100.0) for name in ("user_id", "token") for key in ("", "site", "kind"))
AGGREGATES = [f"{function}({name})" for function in ("MIN", "MAX") for name in ("weight", "debt", "large", "ts")]
AGGREGATES += [f"COUNT(DISTINCT {name})" for name in ("user_id", "token", "site")] * 3
AGGREGATES += [
    f"{aggregate} FILTER (WHERE {condition})"
    for aggregate in ("MAX(weight)", "COUNT(DISTINCT user_id)")
    for condition in ("site = 1", "ts >= '1970-01-04 23:59'", "debt > -50")
]
CONDITIONS = ["TRUE"] * 4 + [
    "site IN (1, 2)",
    "site IS NULL OR site > 3",
    "kind <> '0'",
    "ts >= '1970-01-03'",
    "ts < '1970-01-03 07:30'",
    "extract(dow FROM ts) <> 5",
    "site < 9 AND ts >= '1970-01-02'",
    "site = 1 OR kind = '1'",
    "user_id > 50",
]
GROUPINGS = ["", "", *(f"GROUP BY {keys}" for keys in ("site", "kind", "ts::date", "site, ts::date", "site, kind"))]


def draw_rows(random):
    def add_nulls(values):
        return pa.array(values, mask=random.random(ROW_COUNT) < random.choice([0, 0.02, 0.6]))

    indices, sites = np.arange(ROW_COUNT), random.integers(0, random.choice([3, 20]), ROW_COUNT)
    user_ids = [indices, indices // 7, random.integers(0, 20_000, ROW_COUNT), random.zipf(1.5, ROW_COUNT)]
    return create_rows(
        "CREATE TABLE events (ts TIMESTAMP, site INT, kind TEXT, user_id BIGINT, token TEXT, weight FLOAT8, debt INT, "
        "large BIGINT) WITH (time_column = 'ts', group_columns = 'site,kind')",
        np.where(random.random(ROW_COUNT) < 0.001, random.permutation(indices), indices) * (4 * DAY_US // ROW_COUNT),
        add_nulls(sites),
        add_nulls((random.integers(0, 2, ROW_COUNT) + indices // 15_000).astype(str)),
        add_nulls(user_ids[random.integers(4)]),
        add_nulls(user_ids[random.integers(4)].astype(str)),
        add_nulls(random.lognormal(sites, 2) * random.choice([1e-300, 1, 1e280])),
        pa.array(-random.integers(1, 10**6, ROW_COUNT), mask=sites == 2),
        add_nulls(2**53 - 500 * sites + random.integers(0, 2000, ROW_COUNT)),
    )


def draw_synopsis(random, schema, rows, plan):
    """Return the synopsis of `rows` after some deletions, and the remaining rows."""

    def draw_plan():
        host_count, sketch_count = random.choice([0, 0, 0, 1, 500]), random.choice([0, 1, *[len(SKETCHES)] * 6])
        own = create_delta_plan(plan, host_count, SETTINGS) if host_count else plan
        return replace(own, sketches=SKETCHES[:sketch_count])

    def fit_rows(part):
        synopsis = fit_synopsis(schema, draw_plan(), [part], random.choice([0, 8, 20]), random.integers(2**32))
        precision = Precision(0.1, 0.1, random.choice([0, 0.002])) if random.random() < 0.2 else LOSSLESS
        return decode_synopsis(encode_synopsis(synopsis, precision, random.integers(2**32)))

    def delete_rows(synopsis, part):
        name, share = random.choice(["user_id", "weight", "debt", "site"]), random.choice([0.01, 0.2])
        threshold = part[name].drop_null().sort()[int((1 - share) * (len(part) - part[name].null_count))]
        is_deleted, is_sampled_row_deleted = (
            pc.greater_equal(values, threshold).fill_null(False).to_numpy(zero_copy_only=False)
            for values in (part[name], synopsis.sample.columns[name] if name != "site" else decode_sites(synopsis))
        )
        deleted = fit_synopsis(schema, draw_plan(), [part.filter(is_deleted)])
        return subtract_synopsis(synopsis, deleted, is_sampled_row_deleted), part.filter(~is_deleted)

    def decode_sites(synopsis):
        return synopsis.dictionaries["site"].take(synopsis.sample.columns["site"])

    parts = [rows.take(np.arange(index, len(rows), 2)) for index in range(2)]
    pairs = [(fit_rows(part), part) for part in (parts if random.random() < 0.5 else [rows])]
    pairs = [delete_rows(*pair) if random.random() < 0.15 else pair for pair in pairs]
    synopsis, rows = merge_synopses(each for each, _ in pairs), pa.concat_tables(part for _, part in pairs)
    if random.random() < 0.3:
        synopsis = replace(coarsen_grids(synopsis, 2000, SETTINGS), sample=filter_sample(synopsis.sample, 24))
    return delete_rows(synopsis, rows) if random.random() < 0.2 else (synopsis, rows)


@pytest.mark.parametrize("seed", range(4))
def test_extremes_and_distinct_counts_are_covered(seed):
    random = np.random.default_rng(seed)
    schema, rows = draw_rows(random)
    plan = plan_rows(schema, rows[::10])
    parts = [rows[:20_000], rows[20_000:]] if random.random() < 0.7 else [rows]
    synopses, parts = zip(*(draw_synopsis(random, schema, part, plan) for part in parts), strict=True)
    table = LocalTable(schema, pa.concat_tables(parts), ModelSet(schema, list(map(StoredSynopsis, synopses))))
    cell_count = 0
    queries = [tuple(map(random.choice, (AGGREGATES, CONDITIONS, GROUPINGS))) for _ in range(150)]
    queries += product(("COUNT(DISTINCT user_id)", "COUNT(DISTINCT token)"), ["TRUE"], GROUPINGS[1:5])
    for aggregate, condition, grouping in queries:
        (aggregation,) = table.plan_query(
            sql := f"SELECT {aggregate} FROM events WHERE {condition} {grouping}"
        ).aggregations
        try:
            groups = list_groups(table.estimate_groups(aggregation, CONFIDENCE))
        except DraftmarkError as error:
            assert error.code is ErrorCode.NEEDS_EXACT, sql
            continue
        for key, (expected,) in compute_truth(schema, table.rows, aggregation).items():
            ((_, low, high),) = groups[key]
            assert expected is None or low <= expected <= high, (sql, key)
            cell_count += 1
    assert cell_count > 500
