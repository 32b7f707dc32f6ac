"""Every claim of an answer must hold in each table that its input intervals allow.

The tables of one trial are variants of a few rows with small values, so ties and values at a threshold are common. The
intervals are the hulls of their aggregates, so some variant attains each bound.
"""

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import GroupEstimates, Interval
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from draftmark.sql.parsing.parser import parse_statement
from tests.model.model_helpers import list_groups
from tests.sql.harness import run_query

SCHEMA = parse_statement("CREATE TABLE t (lane BIGINT, carrier BIGINT, x BIGINT, y FLOAT8)").schema
LANE_COUNT, WORLD_COUNT, TRIAL_COUNT = 5, 5, 60
AGGREGATES = ["count(*)", "count(*)", "count(y)", "sum(x)", "sum(y)", "avg(y)", "min(y)", "max(x)", "count(DISTINCT x)"]
TOP_PAIR = "SELECT lane AS k, carrier AS c FROM t WHERE lane = 0 GROUP BY 1, 2 ORDER BY {}{}, 2 LIMIT 1"
TEMPLATES = [
    "SELECT lane AS k, {a} AS v FROM t GROUP BY 1 {selection}",
    "SELECT lane AS k FROM t GROUP BY 1 HAVING bool_or(x = 2) OR bool_and(y > 0)",
    "SELECT k, n AS v FROM ({groups}) g WHERE m {test} ORDER BY {order}, k {limit}",
    "SELECT {total} AS v FROM ({groups}) g",
    "SELECT k % 2 AS k, {total} AS v FROM ({groups}) g WHERE m {test} GROUP BY 1",
    "SELECT {total} AS v FROM (SELECT * FROM ({groups}) g ORDER BY {order}, k {limit}) h",
    "SELECT sum(k) AS v FROM (SELECT k FROM ({groups}) g ORDER BY k {limit}) h",
    "SELECT k, {window} AS v FROM ({groups}) g",
    "SELECT k, n AS v FROM (SELECT k, n, {window} AS w FROM ({groups}) g) h WHERE w {test}",
    "SELECT lane AS k, {a} AS v FROM t WHERE lane {membership} GROUP BY 1",
    "SELECT lane AS k, {a} AS v FROM t WHERE lane {membership} OR x = 1 GROUP BY 1",
    "SELECT lane AS k, count(*) FILTER (WHERE lane {membership}) AS v FROM t GROUP BY 1",
    "SELECT CASE WHEN lane {membership} THEN lane ELSE -1 END AS k, {a} AS v FROM t GROUP BY 1",
    "SELECT {a} AS v FROM t WHERE lane {membership}",
    "SELECT lane AS k, {a} AS v FROM t JOIN ({groups}) g ON k = lane GROUP BY 1",
    "SELECT coalesce(k, -1) AS k, {a} AS v FROM t LEFT JOIN ({groups}) g ON k = lane GROUP BY 1",
    "SELECT i AS k FROM {series} WHERE {gap}",
    "SELECT i AS k, coalesce(n, 0) AS v FROM {series} ORDER BY {order}, i {limit}",
    "SELECT sum(i) AS v FROM (SELECT i FROM {series} ORDER BY {order}, i {limit}) h",
    "SELECT count(*) AS v FROM {series} WHERE {gap}",
    "SELECT lane AS k FROM t GROUP BY 1 HAVING {a} >= (SELECT {b} FROM t WHERE lane = 0)",
    "SELECT sum(i) AS v FROM (SELECT i FROM generate_series(0, 4) s(i) WHERE i < (SELECT {b} FROM t WHERE lane = 0)) h",
    "SELECT k, n AS v FROM (({groups}) UNION ALL SELECT 9, 2, 2) g ORDER BY {order}, k {limit}",
    "SELECT lane AS k, {a} AS v FROM t JOIN ({top_pair}) g ON k = lane WHERE carrier = c GROUP BY 1",
    "SELECT lane AS k, count(*) FILTER (WHERE carrier = c) AS v FROM t JOIN ({top_pair}) g ON k = lane GROUP BY 1",
    "SELECT lane AS k, count(*) + c AS v FROM t JOIN ({top_pair}) g ON k = lane GROUP BY 1, c",
    "SELECT lane AS k, {a} AS v FROM t JOIN (SELECT * FROM ({top_pair}) h LIMIT 9) g ON k = lane AND x > c GROUP BY 1",
    "SELECT * FROM (SELECT CASE WHEN lane {membership} THEN lane ELSE -1 END AS k, {a} AS v FROM t GROUP BY 1) g",
    "SELECT lane AS k, count(*) + (SELECT {b} FROM t) AS v FROM t WHERE lane {membership} OR x = 1 GROUP BY 1",
]


def generate_query(random, template):
    def choose(*options):
        return options[random.integers(len(options))]

    def draw_test():
        return choose(*(f"{name} {random.integers(4)}" for name in ("<", "<=", ">", ">=", "=", "<>")), "IS NULL")

    def draw_direction():
        return choose("", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def draw_limit():
        return f"LIMIT {choose(1, 2, 3, 50)}" + choose("", "", "", " OFFSET 1")

    def draw_selection():
        tests = [f"{choose(*AGGREGATES)} {draw_test()}" for _ in range(2)]
        having = choose("", "", f"HAVING {tests[0]}", f"HAVING NOT ({tests[0]} {choose('AND', 'OR')} {tests[1]})")
        keys = "".join(f"{choose(*AGGREGATES)}{draw_direction()}, " for _ in range(choose(0, 1, 1, 1, 2)))
        return f"{having} " + choose("", *[f"ORDER BY {keys}lane{choose('', ' DESC')} {draw_limit()}"] * 2)

    groups = f"SELECT lane AS k, {choose(*AGGREGATES)} AS n, {choose(*AGGREGATES)} AS m FROM t GROUP BY 1 "
    groups += choose("", draw_selection())
    order = choose("n", "m", "n + m") + draw_direction()
    top_pair = TOP_PAIR if "{top_pair}" in template else ""
    return template.format(
        a=choose(*AGGREGATES),
        b=choose(*AGGREGATES),
        selection=draw_selection(),
        groups=groups,
        test=draw_test(),
        order=order,
        limit=draw_limit(),
        total=choose("count(*)", "sum(n)", "sum(k)", "avg(n)", "max(k)", f"count(*) FILTER (WHERE n {draw_test()})"),
        window=choose("rank()", "dense_rank()", "sum(n)", "count(*)") + f" OVER (ORDER BY {order}{choose('', ', k')})",
        membership=f"{choose('IN', 'IN', 'NOT IN')} (SELECT lane FROM t GROUP BY 1 {draw_selection()})",
        series=f"generate_series(0, {LANE_COUNT}) s(i) LEFT JOIN ({groups}) g ON k = i",
        top_pair=top_pair and top_pair.format(choose(*AGGREGATES), draw_direction()),
        gap=choose(f"n {draw_test()}", f"coalesce(n, 0) {draw_test()}"),
    )


def generate_worlds(random):
    """Return variants of one table, which differ in whether they have each of a few rows."""
    row_count = random.integers(6, 20)
    columns = [random.integers(0, count, row_count) for count in (LANE_COUNT, 2, 3, 3)]
    columns[-1] = pa.array(columns[-1].astype(float), mask=random.random(row_count) < 0.2)
    rows = pa.table(columns, schema=SCHEMA.to_arrow())
    is_optional = random.random(row_count) < random.choice([0.1, 0.3])
    return [rows.filter(~is_optional | (random.random(row_count) < 0.5)) for _ in range(WORLD_COUNT)]


def scan_world(aggregation, rows):
    return merge_partials(SCHEMA, aggregation, [scan_rows(SCHEMA, aggregation, [rows])])


class WorldSource:
    """Its estimates are those of the first of `worlds` that has the group, and its bounds hold in all."""

    def __init__(self, worlds, has_limits=False):
        self._worlds, self._has_limits = worlds, has_limits

    async def aggregate(self, aggregation, select_groups):
        if len(self._worlds) == 1:
            return scan_world(aggregation, self._worlds[0])
        return estimate_aggregation(SCHEMA, aggregation, self._estimate_groups)

    def _estimate_groups(self, aggregation):
        scans = [scan_world(aggregation, rows) for rows in self._worlds]
        worlds = list(map(list_groups, scans))
        keys, intervals, limits = list(dict.fromkeys(key for world in worlds for key in world)), [], {}
        for index, measure in enumerate(aggregation.measures):
            cells, may_be_null = [], []
            for key in keys:
                values = [world[key][index][0] if key in world else 0 for world in worlds]
                if measure.function != "count":
                    values = [value for value, world in zip(values, worlds, strict=True) if key in world]
                numbers = [value for value in values if value is not None]
                cells.append((values[0], min(numbers, default=None), max(numbers, default=None)))
                may_be_null.append(0 < len(numbers) < len(values))
            data_type = scans[0].measures[index].estimate.type
            parts = [pa.array([cell[part] for cell in cells], data_type) for part in range(3)]
            intervals.append(Interval(*parts, np.array(may_be_null, np.bool_)))
            if self._has_limits:
                limits[measure] = np.array([cell[1:] for cell in cells], float).reshape(-1, 2).T
        arrays = [pa.array([key[index] for key in keys], array.type) for index, array in enumerate(scans[0].keys)]
        may_be_empty = np.array([not all(key in world for world in worlds) for key in keys], np.bool_)
        return GroupEstimates(tuple(arrays), tuple(intervals), len(keys), may_be_empty, limits=limits)


def index_rows(result):
    return {row.get("k"): row for row in result.table.to_pylist()}


def assert_cell_holds(row, expected):
    if "v_low" not in row:
        assert row.get("v") == expected
        return
    estimate, low, high = row["v"], row["v_low"], row["v_high"]
    if expected is not None:
        assert (estimate, low, high) != (None, None, None)
        assert (low is None or float(low) - 1e-9 <= expected) and (high is None or expected <= float(high) + 1e-9)


def assert_claims_hold(result, expected):
    rows, expected_rows = index_rows(result), index_rows(expected)
    if not result.selection_error:
        assert {key for key, row in rows.items() if not row.get("may_be_empty")} <= expected_rows.keys() <= rows.keys()
    for key in rows.keys() & expected_rows.keys():
        assert_cell_holds(rows[key], expected_rows[key].get("v"))
    if result.max_relative_error <= 0.02:  # With values this small, no selection has such a small positive margin.
        assert rows.keys() == expected_rows.keys()
        for key, row in rows.items():
            value = expected_rows[key].get("v")
            assert row.get("v") == (None if value is None else pytest.approx(value, rel=0.05))


@pytest.mark.parametrize("template_index", range(len(TEMPLATES)))
def test_claims_hold_in_every_possible_world(template_index):
    answered_count = 0
    for trial in range(TRIAL_COUNT):
        random = np.random.default_rng([template_index, trial])
        sql, worlds = generate_query(random, TEMPLATES[template_index]), generate_worlds(random)
        try:
            result = run_query(sql, WorldSource(worlds, has_limits=trial % 3 > 0), schema=SCHEMA)
        except DraftmarkError as error:
            assert error.code is ErrorCode.NEEDS_EXACT, sql
            continue
        answered_count += 1
        for rows in worlds:
            expected = run_query(sql, WorldSource([rows]), schema=SCHEMA)
            try:
                assert_claims_hold(result, expected)
            except AssertionError as error:
                error.add_note(f"trial {trial}: {sql}\n{result}\nexpected {expected.table.to_pylist()}")
                raise
    assert answered_count >= TRIAL_COUNT // 10
