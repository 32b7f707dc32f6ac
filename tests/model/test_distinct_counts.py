"""COUNT(DISTINCT) of identifiers, from sketches that add across reports and files."""

from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses, subtract_synopsis
from draftmark.model.fitting.plan import SketchPlan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.sketch_planning import get_sketch_file_share
from draftmark.model.fitting.sketches import MAX_BUCKET_COUNT
from draftmark.sql.time_zones import DAY_US
from tests.model.fitting_tables import plan_rows
from tests.model.local_table import LocalTable, create_rows

ROW_COUNT, DAY_COUNT, SAMPLE_LEVEL = 200_000, 6, 20
FIRST_DAY_US = int(np.datetime64("2026-01-29", "us").astype(np.int64))
TWO_DAYS = "ts >= '2026-01-30' AND ts < '2026-02-01'"
# A table of this size affords daily sketches only with a larger budget.
SETTINGS = FittingSettings(file_share=1.0, report_share=0.5, small_table_sample_count=10_000)
SKETCHES = (SketchPlan("user_id", "", 100, 100.0), SketchPlan("user_id", "site", 100, 100.0))


def generate_rows(user_ids, day_count=DAY_COUNT, type_name="BIGINT"):
    random, row_count = np.random.default_rng(0), len(user_ids)
    return create_rows(
        f"CREATE TABLE events (ts TIMESTAMP, site INTEGER, user_id {type_name}, weight FLOAT8) "
        "WITH (time_column = 'ts', group_columns = 'site')",
        FIRST_DAY_US + np.arange(row_count) * (day_count * DAY_US // row_count),
        pa.array(random.integers(0, 3, row_count), mask=random.random(row_count) < 0.01),
        user_ids,
        random.random(row_count),
    )


@cache
def generate_users(type_name="BIGINT"):
    random = np.random.default_rng(1)
    user_ids = pa.array(random.integers(0, 150_000, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.05)
    return generate_rows(user_ids.cast(pa.string()) if type_name == "TEXT" else user_ids, type_name=type_name)


@cache
def get_table(state, type_name):
    return LocalTable.build_in_state(state, *generate_users(type_name), settings=SETTINGS)


def fit_rows(schema, rows, sketches=SKETCHES, level=SAMPLE_LEVEL, seed=0):
    return fit_synopsis(schema, replace(plan_rows(schema, rows[::50]), sketches=sketches), [rows], level, seed)


def create_table(schema, rows, *synopses):
    decoded = [decode_synopsis(encode_synopsis(each, LOSSLESS, 0)) for each in synopses]
    return LocalTable(schema, rows, ModelSet(schema, list(map(StoredSynopsis, decoded))))


def compare_counts(table, clauses=""):
    """Return [(expected, estimate, low, high), group]."""
    sql = f"SELECT COUNT(DISTINCT user_id) AS n {clauses if 'FROM' in clauses else 'FROM events ' + clauses}"
    expected = {row.get("key"): row["n"] for row in table.answer_from_rows(sql).table.to_pylist()}
    rows = table.answer_from_models(sql).table.to_pylist()
    assert {row.get("key") for row in rows} == expected.keys()
    return np.array([(expected[row.get("key")], row["n"], row["n_low"], row["n_high"]) for row in rows]).T


def assert_counts(table, clauses, max_width):
    expected, estimates, lows, highs = compare_counts(table, clauses)
    assert ((lows <= expected) & (expected <= highs) & (lows <= estimates) & (estimates <= highs)).all()
    assert (highs - lows <= max_width * expected + 1).all()


@pytest.mark.parametrize("type_name", ["BIGINT", "TEXT"])
@pytest.mark.parametrize("state", ["settled", "streaming", "deltas"])
@pytest.mark.parametrize("clauses", ["", f"WHERE {TWO_DAYS}", ", ts::date AS key FROM events GROUP BY 2"])
def test_sketches_certify_distinct_counts(state, type_name, clauses):
    assert_counts(get_table(state, type_name), clauses, 0.04)


def test_distinct_subquery_counts_null():
    table = get_table("settled", "BIGINT")
    answer = table.answer_from_models("SELECT COUNT(*) AS n FROM (SELECT DISTINCT user_id FROM events) users")
    assert answer.table["n"][0].as_py() == compare_counts(table)[1, 0] + 1


@pytest.mark.parametrize(
    "clauses",
    [
        ", site AS key FROM events GROUP BY 2",
        ", site AS key FROM events WHERE ts >= '2026-02-01' GROUP BY 2",
        ", date_trunc('month', ts) AS key FROM events WHERE site IS NULL OR site = 1 GROUP BY 2",
    ],
)
def test_sketches_count_by_a_small_group_column(clauses):
    assert_counts(get_table("settled", "BIGINT"), clauses, 0.04)


def test_bucket_that_a_time_bound_cuts_counts_only_for_the_upper_bound():
    assert_counts(get_table("settled", "BIGINT"), "WHERE ts < '2026-02-02 07:00'", 0.2)


@pytest.mark.parametrize("condition", ["weight > 0.5", "weight > site", "ts < '2026-01-29 07:00'"])
def test_distinct_count_that_no_sketches_cover_needs_exact(condition):
    with pytest.raises(DraftmarkError, match="no sketches") as error:
        compare_counts(get_table("settled", "BIGINT"), f"WHERE {condition}")
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("clauses", ["", ", site AS key FROM events WHERE site >= 0 GROUP BY 2"])
def test_rows_without_a_sketch_raise_the_upper_bound(is_merged, clauses):
    schema, rows = generate_rows(np.arange(120_000))
    synopses = [fit_rows(schema, rows[:108_000]), fit_rows(schema, rows[108_000:], (), seed=1)]
    table = create_table(schema, rows, *([merge_synopses(synopses)] if is_merged else synopses))
    assert_counts(table, clauses, 0.35 if is_merged and clauses else 0.16)
    assert_counts(table, "WHERE ts < '2026-02-01'", 0.04)


@pytest.mark.parametrize("values", [("", "a", "b", "c"), (0, -1, 2**62, 2**62 + 1)])
def test_sketches_and_samples_agree_on_values_and_skip_null(values):
    type_name = "TEXT" if isinstance(values[0], str) else "BIGINT"
    schema, rows = generate_rows(pa.array([*values[:3], None] * 5000 + [None, *values]), type_name=type_name)
    table = create_table(schema, rows, fit_rows(schema, rows[:-5]), fit_rows(schema, rows[-5:], (), level=0))
    (aggregation,) = table.plan_query("SELECT COUNT(DISTINCT user_id) FROM events").aggregations
    (count,) = table.model_set.estimate_groups(aggregation, 0.95).measures
    assert [each[0].as_py() for each in (count.estimate, count.low, count.high)] == [4, 4, 5]


@pytest.mark.parametrize(("sketches", "max_width"), [(SKETCHES, 0.14), ((), 0.45)])
@pytest.mark.parametrize("clauses", ["", ", ts::date AS key FROM events GROUP BY 2"])
def test_deleted_rows_lower_the_lower_bound(sketches, max_width, clauses):
    schema, rows = generate_rows(np.arange(120_000) // 4)
    plan = replace(plan_rows(schema, rows[::50]), sketches=SKETCHES)
    synopsis, is_deleted = fit_synopsis(schema, plan, [rows], SAMPLE_LEVEL), rows["user_id"].to_numpy() % 12 == 0
    deleted = fit_synopsis(schema, replace(plan, sketches=sketches), [rows.filter(is_deleted)])
    synopsis = subtract_synopsis(synopsis, deleted, synopsis.sample.columns["user_id"].to_numpy() % 12 == 0)
    table = create_table(schema, rows.filter(~is_deleted), synopsis)
    if sketches or not clauses:
        assert_counts(table, clauses, max_width)
    else:  # The deleted rows may all be in any one day.
        with pytest.raises(DraftmarkError, match="no sketches"):
            compare_counts(table, clauses)


def test_rows_before_an_added_column_have_no_value():
    schema, rows = generate_rows(np.arange(100_000))
    schema = replace(schema, columns=(*schema.columns[:2], schema.columns[3], schema.columns[2]))
    old_schema, user_ids = replace(schema, columns=schema.columns[:3]), rows["user_id"]
    synopsis = merge_synopses([fit_rows(old_schema, rows[:50_000], ()), fit_rows(schema, rows[50_000:], seed=1)])
    rows = rows.set_column(2, "user_id", pc.if_else(pc.less(user_ids, 50_000), None, user_ids))
    assert_counts(create_table(schema, rows, synopsis), "", 0.04)


@pytest.mark.parametrize("value_count", [300, 3000, 30_000])
def test_sketches_cover_at_the_stated_rate(value_count):
    """Each of 200 days has its own values, and two hosts' sketches of them."""
    schema, rows = generate_rows(np.arange(200 * value_count), day_count=200)
    sketches = (SketchPlan("user_id", "", 200, 100.0),)
    reports = [fit_rows(schema, rows.take(np.arange(host, len(rows), 2)), sketches, seed=host) for host in range(2)]
    table = create_table(schema, rows, merge_synopses(reports))
    (aggregation,) = table.plan_query("SELECT COUNT(DISTINCT user_id) FROM events GROUP BY ts::date").aggregations
    for confidence in (0.95, 0.99):
        (counts,) = table.estimate_groups(aggregation, confidence).measures
        lows, highs = counts.low.to_numpy(), counts.high.to_numpy()
        assert len(lows) == 200 and np.mean((lows <= value_count) & (value_count <= highs)) >= confidence
        assert confidence > 0.95 or (highs - lows).max() <= 0.04 * value_count


def test_buckets_widen_to_the_planned_cells_and_bytes():
    schema, rows = generate_users()
    chunks = [rows[start : start + 1000] for start in range(0, ROW_COUNT, 1000)]

    def count_cells(key_column, max_cell_count, max_row_bytes):
        sketches = (SketchPlan("user_id", key_column, max_cell_count, max_row_bytes),)
        synopsis = fit_synopsis(schema, replace(plan_rows(schema, rows[::50]), sketches=sketches), chunks)
        return [len(each.cells) for each in synopsis.sketch_sets]

    assert [count_cells("", limit, 100.0) for limit in (144, 143, 5, 1)] == [[144], [6], [2], [1]]
    assert [count_cells("", 144, limit) for limit in (1.0, 0.1, 0.0)] == [[6], [2], [1]]
    assert [count_cells("site", 24, limit) for limit in (100.0, 0.0)] == [[24], []]


def test_sum_of_windows_has_a_bounded_number_of_buckets():
    schema, rows = generate_rows(np.arange(14_400), day_count=60)
    sketches = (SketchPlan("user_id", "", MAX_BUCKET_COUNT, 100.0),)
    windows = [fit_rows(schema, part, sketches) for part in (rows[:7200], rows[7200:])]
    assert [len(each.sketch_sets[0].cells) for each in (*windows, merge_synopses(windows))] == [720, 720, 60]


def test_planned_sketches_keep_their_share_of_the_bytes():
    schema, rows = generate_users()
    plan = plan_rows(schema, rows, settings=SETTINGS)
    sets = fit_synopsis(schema, plan, [rows]).sketch_sets
    assert [(each.column, each.key_column) for each in sets] == [("user_id", "site"), ("user_id", "")]
    size_bytes = sum(len(cell.content) for each in sets for cell in each.cells)
    assert size_bytes <= get_sketch_file_share(plan, SETTINGS) * schema.raw_row_bytes * ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sketches have a fixed hash")
def test_new_draw_can_end_the_miss_of_a_sketch():
    schema, rows = generate_rows(153 * 10**6 + np.arange(80_000) % 60_000)
    counts = [compare_counts(create_table(schema, rows, fit_rows(schema, rows, seed=seed)))[:, 0] for seed in range(3)]
    assert any(low <= expected <= high for expected, _, low, high in counts)
