"""Disjunctions, groupings without a stratum set, expressions, distributions and top groups, through SQL."""

from functools import cache, partial

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.accuracy import SmallTable
from draftmark.catalog.schema import Column
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation import evaluation
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import TopGroups
from tests.model.awkward_tables import convert_hours
from tests.model.local_table import LocalTable
from tests.model.model_helpers import draw_zipf, encode_text, infer_table, list_groups
from tests.model.model_sets import STATE_NAMES, build_model_set
from tests.model.redraws import MISS_RATE, assert_mean_at_most

ROW_COUNT = 400_000
REDRAW_COUNT = 6
STATEMENTS = [
    "SUM(weight), carrier FROM events WHERE weight > 40 OR status = '1' GROUP BY 2",
    "COUNT(*) FROM events WHERE (lane = '0' AND weight < 30) OR (lane = '1' AND NOT pieces = 2)",
    "COUNT(*) FROM events WHERE pieces <> 0 AND weight / pieces > 9",
    "COUNT(*) FROM events WHERE pieces = 0 OR weight / pieces > 9",
    "COUNT(*) FROM events WHERE carrier <> 0 AND 12 / carrier > 2",
    "AVG(price) FROM events WHERE note LIKE '%7'",
    "COUNT(note) FROM events",
    "SUM(price), lane, carrier FROM events WHERE weight > 12 GROUP BY 2, 3",
    "COUNT(*), carrier, status, pieces FROM events WHERE pieces < 2 GROUP BY 2, 3, 4",
    "AVG(weight), floor(weight / 10) FROM events GROUP BY 2",
    "COUNT(*), done::date, pieces % 2 FROM events GROUP BY 2, 3",
    "SUM(price * (1 - discount)), carrier FROM events GROUP BY 2",
    "AVG(weight / pieces) FROM events WHERE pieces > 0",
    "AVG(weight / NULLIF(discount, 0)) FROM events",
    "SUM(abs(weight - 30) * CASE WHEN status = '0' THEN pieces ELSE 1 END) FROM events",
    "SUM(round((weight * discount)::numeric, 2)) FROM events",
    "SUM(weight * fee) FROM events JOIN fees USING (carrier)",
    "AVG(extract(epoch FROM done - ts)) FROM events",
    "AVG(extract(hour FROM done)) FROM events",
    "SUM(carrier) FROM events WHERE weight > 20",
    "SUM(customer_id % (pieces + 1)) FROM events",
    "COUNT(DISTINCT pieces) FROM events WHERE weight > 20",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY weight * discount) FROM events",
    "STDDEV(discount), carrier FROM events GROUP BY 2",
    "percentile_cont(0.9) WITHIN GROUP (ORDER BY price), carrier FROM events GROUP BY 2",
    "percentile_disc(0.2) WITHIN GROUP (ORDER BY weight DESC) FROM events",
    "MAX(discount * pieces), status FROM events GROUP BY 2",
    "COUNT(DISTINCT status) FROM events WHERE weight > 20",
]


@cache
def generate_table():
    random = np.random.default_rng(1)
    hours, lanes = np.sort(random.uniform(0, 240, ROW_COUNT)), draw_zipf(random, 500, ROW_COUNT)
    weights = random.lognormal(3 + lanes % 3 / 4, 0.6)
    columns = {
        "ts": convert_hours(hours),
        "done": convert_hours(hours + random.uniform(1, 50, ROW_COUNT)),
        "lane": encode_text(lanes),
        "carrier": draw_zipf(random, 12, ROW_COUNT),
        "status": encode_text(draw_zipf(random, 4, ROW_COUNT), random.random(ROW_COUNT) < 0.05),
        "note": encode_text(random.permutation(ROW_COUNT), random.random(ROW_COUNT) < 0.2),
        "customer_id": 1000 * draw_zipf(random, 50_000, ROW_COUNT, 1.1),
        "pieces": random.integers(0, 6, ROW_COUNT),
        "weight": weights,
        "price": pa.array(weights * random.uniform(1, 3, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.1),
        "discount": random.integers(0, 10, ROW_COUNT) / 20,
    }
    return infer_table(columns, "lane", "carrier")


@cache
def get_table(state):
    schema, rows = infer_table({"carrier": np.arange(10), "fee": 1 + np.arange(10) / 10})
    fees = SmallTable(msgspec.structs.replace(schema, name="fees"), rows)
    return LocalTable.build_in_state(state, *generate_table(), fees)


def redraw_table(state, draw):
    """The states have independent samples."""
    return get_table(state).redraw(len(STATE_NAMES) * draw + STATE_NAMES.index(state))


get_shared_redraw = cache(redraw_table)


def measure_narrowest_cell(cells):
    return min(cell.relative_half_width for cell in cells if cell.expected and cell.low is not None)


def assert_covered(table, sql, max_half_width):
    """`max_half_width` is relative, and applies to the narrowest cell."""
    table.assert_coverage(sql)
    assert measure_narrowest_cell(table.list_cells(sql)) <= max_half_width


@pytest.mark.parametrize("sql", STATEMENTS)
def test_answers_cover_over_redraws_and_large_groups_are_narrow(sql):
    """One sample can miss in a whole query, so each state has several."""

    def measure_draw(draw):
        get_redraw = get_shared_redraw if draw < REDRAW_COUNT else redraw_table
        all_cells = [get_redraw(state, draw).list_cells(f"SELECT {sql}") for state in STATE_NAMES]
        assert all(measure_narrowest_cell(cells) <= 0.1 for cells in all_cells)
        return np.mean([cell.miss_distance > 0 for cells in all_cells for cell in cells])

    assert_mean_at_most(MISS_RATE, measure_draw, REDRAW_COUNT)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT COUNT(*), pieces FROM events GROUP BY 2",
        "SELECT COUNT(*) FROM events WHERE upper(status) = '1' OR status LIKE '3%'",
        "SELECT MAX(weight) FROM events",
        "SELECT MIN(customer_id) + 1 FROM events",
        "SELECT COUNT(customer_id) FROM events",
    ],
)
def test_settled_grids_answer_exactly(sql):
    assert all(cell.low == cell.high and not cell.miss_distance for cell in get_table("settled").list_cells(sql))


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT AVG(pieces / (weight - 30)) FROM events", "do not bound"),
        ("SELECT COUNT(*) FROM events GROUP BY note", "too many distinct values"),
        ("SELECT COUNT(*) FROM events GROUP BY customer_id", "too many distinct values"),
        ("SELECT COUNT(*) FROM events GROUP BY weight", "DOUBLE PRECISION"),
        ("SELECT MAX(status) FROM events", "texts"),
        ("SELECT COUNT(DISTINCT customer_id) FROM events WHERE weight > 20", "no sketches"),
    ],
)
def test_aggregate_without_a_bound_needs_exact(sql, message):
    with pytest.raises(DraftmarkError, match=message) as error:
        get_table("streaming").answer_from_models(sql)
    assert error.value.code is ErrorCode.NEEDS_EXACT


def test_time_group_is_one_range_across_buckets_and_nights():
    random = np.random.default_rng(1)
    hours = 4 + 24 * random.integers(0, 28, 100_000) + random.uniform(8, 17, 100_000)
    table = LocalTable.build_in_state(
        "streaming", *infer_table({"ts": convert_hours(hours), "x": random.random(100_000)})
    )
    view = SynopsisView(table.schema, table.model_set.models)
    for condition, range_count in (("TRUE", 0), ("ts::date <> '2027-01-13'", 1)):
        sql = f"SELECT COUNT(*) FROM events WHERE {condition} GROUP BY date_trunc('week', ts)"
        (aggregation,) = table.plan_query(sql).aggregations
        conditions = compile_conditions(view, aggregation.predicate)
        ranges = Grouping(view, aggregation.group_keys, conditions).divide_ranges(conditions)
        assert len(ranges.edges) == ranges.group_count + range_count


@pytest.mark.parametrize("value", ["(weight > 9)::int", "CASE WHEN weight > 9 THEN 1.0 ELSE 0.0 END"])
def test_average_of_zeros_and_ones_stays_between_them(value):
    sql = f"SELECT AVG({value}), lane FROM events WHERE pieces > 2 GROUP BY 2"
    assert_covered(get_table("streaming"), sql, 0.2)
    values = np.array([cell[-3:] for cell in get_table("streaming").list_cells(sql)], float)
    assert np.nanmin(values) >= 0 and np.nanmax(values) <= 1


@pytest.mark.parametrize("state", ["settled", "many_hosts"])
@pytest.mark.parametrize("ranked", ["COUNT(*)", "SUM(weight)"])
@pytest.mark.parametrize("keys", ["lane", "lane, carrier", "lane, ts::date"])
def test_pruning_keeps_every_group_that_reaches_a_leader(state, ranked, keys):
    table, sql = get_table(state), f"SELECT {ranked} FROM events WHERE pieces > 0 GROUP BY {keys}"
    (aggregation,) = table.plan_query(sql).aggregations
    estimates = table.model_set.estimate_groups(msgspec.structs.replace(aggregation, top_groups=TopGroups(0, 3)), 0.95)
    groups, truth = list_groups(estimates), list_groups(table.scan_groups(aggregation))
    threshold = min(low for [(_, low, _)] in sorted(groups.values(), key=lambda cells: cells[0][0] or 0)[-3:])
    assert {key for key, [(value, _, _)] in truth.items() if value >= threshold} <= groups.keys()
    assert len(groups) < len(truth) / 2


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_top_values_of_an_identifier(state):
    sql = "SELECT SUM(weight), customer_id FROM events GROUP BY 2 ORDER BY 1 DESC LIMIT 3"
    assert_covered(get_table(state), sql, 0.1)
    with pytest.raises(DraftmarkError, match="too many distinct values"):
        get_table(state).answer_from_models(sql.replace("GROUP BY", "WHERE customer_id > 1000000 GROUP BY"))


def test_batches_list_the_same_groups_within_less_memory(monkeypatch):
    table, sizes = get_table("many_hosts"), []
    sql = "SELECT COUNT(*), SUM(price) FROM events GROUP BY lane, carrier, status"
    (aggregation,) = table.plan_query(sql).aggregations
    expected = list_groups(table.model_set.estimate_groups(aggregation, 0.95))
    monkeypatch.setattr(evaluation, "_BATCH_CELL_COUNT", 2000)
    monkeypatch.setattr(
        QueryBudget, "set_size", lambda self, size: sizes.append(size) or setattr(self, "size_bytes", size)
    )
    with QueryBudget(""):
        assert list_groups(table.model_set.estimate_groups(aggregation, 0.95)).keys() == expected.keys()
    assert max(sizes) < 500 * len(expected)
    table.assert_miss_share(aggregation)


def test_explanation_names_the_strata_and_the_widths():
    table = get_table("many_hosts")
    (aggregation,) = table.plan_query(
        "SELECT SUM(weight) FROM events WHERE weight < price GROUP BY lane, pieces"
    ).aggregations
    text = "\n".join(table.model_set.explain_aggregation(aggregation, 0.95))
    for phrase in ("500 strata by lane in 6 parts", "Only the sampled rows", "Groups: 3,000", "within hard limits of"):
        assert phrase in text


def test_added_dropped_and_regrouped_columns():
    schema, rows = generate_table()
    old_schema = msgspec.structs.replace(schema, columns=schema.columns[:4])
    old_rows = pa.table(
        [*rows[:50_000].columns[:4], *(pa.nulls(50_000, f.type) for f in list(rows.schema)[4:])], rows.schema.names
    )
    parts = (old_schema, old_rows.select(range(4)), "settled"), (schema, rows[50_000:150_000], "streaming")
    dropped = [msgspec.structs.replace(each, is_dropped=each.name == "done") for each in schema.columns]
    schema = msgspec.structs.replace(schema, columns=(*dropped, Column("extra", schema.columns[-1].type)))
    rows = pa.concat_tables([old_rows, rows[50_000:150_000]]).append_column("extra", pa.nulls(150_000, pa.float64()))

    def fit_models(schema, draw):
        return ModelSet(schema, [model for part in parts for model in build_model_set(*part, draw).models])

    table = LocalTable.fit(schema, rows, partial(fit_models, schema))
    for sql in (
        "COUNT(*), status, pieces FROM events WHERE extra IS NULL GROUP BY 2, 3",
        "SUM(COALESCE(weight * pieces, extra, carrier)) FROM events WHERE status IS NULL OR weight > 9",
        "AVG(weight), carrier FROM events GROUP BY 2",
    ):
        assert_covered(table, f"SELECT {sql}", 0.1)
    table = LocalTable.fit(schema, rows, partial(fit_models, schema.replace_group_columns(("lane", "pieces"))))
    assert_covered(table, "SELECT SUM(weight), lane FROM events GROUP BY 2", 0.01)
    for name in ("carrier", "pieces"):
        with pytest.raises(DraftmarkError, match="other group columns"):
            table.answer_from_models(f"SELECT COUNT(*) FROM events GROUP BY {name}")
