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
