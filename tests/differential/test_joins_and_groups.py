"""Whole-row references and grouping sets, compared with PostgreSQL."""

import pytest

from tests.differential.comparison import Query, RefusalError

LEFT_JOIN = "FROM parcels p LEFT JOIN claims c ON c.parcel_id = p.id"


@pytest.fixture(scope="module", autouse=True)
def tables(databases):
    parcels = [list(range(20)), ["a", "b", "b", None] * 5, [0, 1, 2, 3, 1] * 4]
    with (
        databases.create_table("parcels", "id INTEGER, lane TEXT, pieces INTEGER", parcels),
        databases.create_table("claims", "parcel_id INTEGER, amount INTEGER", [[2, 4, 8, 50], [10, None, 4, 5]]),
    ):
        yield


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT lane, count(*), count(c.*), count(p.*), count(c.*) FILTER (WHERE id > 2) {LEFT_JOIN} GROUP BY 1",
        f"SELECT count(c.*) {LEFT_JOIN} AND amount > 5",
        f"SELECT count(c.*), count(d.*) {LEFT_JOIN} LEFT JOIN claims d ON d.parcel_id = c.amount",
        f"SELECT count(q.*) FROM (SELECT amount {LEFT_JOIN}) q",
        "SELECT count(c.*), count(p.*) FROM claims c JOIN parcels p ON c.parcel_id = p.id",
        "SELECT count(d.*) FROM claims c LEFT JOIN claims d ON d.parcel_id = c.amount JOIN parcels ON c.parcel_id = id",
        "SELECT count(q.*) FROM parcels LEFT JOIN (SELECT max(amount) AS top FROM claims WHERE amount < 0) q ON id < 3",
        "SELECT id, count(c.*) OVER () FROM (SELECT DISTINCT id FROM parcels) p LEFT JOIN claims c ON parcel_id = id",
    ],
)
def test_count_of_a_joined_row_skips_the_rows_without_a_match(databases, sql):
    assert databases.compare_results(Query(sql))


def test_distinct_count_of_whole_rows_is_refused(databases):
    with pytest.raises(RefusalError):
        databases.compare_results(Query(f"SELECT count(DISTINCT c.*) {LEFT_JOIN}"))


@pytest.mark.parametrize(
    "window",
    [
        "rank() OVER (PARTITION BY amount ORDER BY count(*) DESC, id)",
        "sum(count(*) * (SELECT max(amount) FROM claims)) OVER (ORDER BY amount)",
        "lag(amount) OVER (ORDER BY id)",
        "count(*) FILTER (WHERE id IN (SELECT amount FROM claims)) OVER ()",
    ],
)
def test_window_reads_joined_columns_and_subqueries(databases, window):
    assert databases.compare_results(Query(f"SELECT id, {window} {LEFT_JOIN} GROUP BY id, amount"))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, parcel_id, count(*) FROM parcels JOIN claims ON parcel_id = id GROUP BY ROLLUP (id, parcel_id)",
        "SELECT *, grouping(a, b), count(a) FROM (SELECT lane AS a, lane AS b FROM parcels) q GROUP BY CUBE (1, q.b)",
        "SELECT a + 1, b, sum(b) FROM (SELECT pieces AS a, pieces + 1 AS b FROM parcels) q GROUP BY CUBE (a, b)",
        "SELECT v, v + 1, lane, count(*) FROM (SELECT 1 AS v, lane FROM parcels) q GROUP BY ROLLUP (v, lane) "
        "HAVING grouping(lane) = 1",
        "SELECT 'a' AS v, lane = 'a', count(*) FROM parcels GROUP BY CUBE (v, lane)",
        "SELECT pieces / 2, round(pieces / 2.0, 1), count(*) FROM parcels GROUP BY ROLLUP (pieces / 2, pieces / 2.0)",
        "SELECT pieces, pieces % 2 + 1, count(*) FROM parcels GROUP BY CUBE (parcels.pieces, pieces % 2)",
        "SELECT p.id, count(*) FROM parcels p JOIN parcels q USING (id) GROUP BY ROLLUP (id)",
        "SELECT id IN (SELECT amount FROM claims), rank() OVER (ORDER BY id) FROM parcels GROUP BY ROLLUP (id)",
        "SELECT id IN (SELECT amount FROM claims), id, count(*) FROM parcels GROUP BY ROLLUP (1, 2)",
        "SELECT lane, pieces, count(*) FROM parcels GROUP BY DISTINCT ROLLUP (lane), ROLLUP (2, parcels.lane)",
        "SELECT lane, pieces, count(*) FROM parcels GROUP BY ROLLUP (lane), ROLLUP (lane, pieces)",
    ],
)
def test_grouping_sets_tell_keys_apart_by_their_spelling(databases, sql):
    assert databases.compare_results(Query(sql))
