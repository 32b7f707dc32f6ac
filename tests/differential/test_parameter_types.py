"""Drivers encode a value in the type that the server describes, so a narrower type than PostgreSQL's changes it."""

import pytest

CONDITIONS = [
    "created >= $1 AND lane IN (SELECT lane FROM typed_lanes WHERE created < $2)",
    "weight BETWEEN 0 AND $1",
    "sqrt(weight) BETWEEN 0 AND $1",
    "weight IN (0, 1, 2, 3, 4, $1)",
    "CASE WHEN pieces > 1 THEN weight END BETWEEN 0 AND $1",
    "CASE WHEN $1 THEN $2 ELSE price END > 1",
    "CASE pieces WHEN $1 THEN TRUE END",
    "(SELECT max(created) FROM typed_lanes) + INTERVAL '1 hour' > $1",
    "created::date + INTERVAL '1 hour' > $1",
    "price * pieces > $1",
    "pieces / $1 > 1",
    "coalesce(weight, 0) < $1",
    "greatest(0, 1, 2, 3, $1, weight) > 1",
    "weight = ANY($1) OR lane = ANY($2) OR pieces = ANY($3::bigint[])",
    "extract(hour FROM created) BETWEEN 0 AND $1",
    "date_trunc($1, created) = $2",
    "date_part($1::text, created) = $2",
    "created AT TIME ZONE $1 > $2",
    "created > now() - INTERVAL '1 day' * $1",
    "created > to_timestamp($1) AND created > to_date($2, $3)",
    "created > to_date($1, 'DD/MM/YYYY') AND created < to_timestamp('5 Mar 2027', $2)",
    "width_bucket(weight, $1, $2, 9) = 1 AND width_bucket(price, 5, $3, $4) = 1",
    "created >= to_date($1, 'YYYY-MM-DD') AND created < $1::date + 3",
    "$1 - created > INTERVAL '1 day'",
    "round(price, $1) > abs($2)",
    "lane LIKE $1 || '%' ESCAPE $2",
    "lane LIKE $1 ESCAPE $2",
    "weight > $1 AND pieces > $1",
    "$1 IN (SELECT created FROM typed_lanes)",
    "created > ($1 || '-01')::date AND created < ('2027-' || $2 || '-' || $3)::timestamp",
    "date_bin($1, created::date, $2) > now()",
    "width_bucket(weight, $1::int, $2::int, 9) = 1",
    "weight > 1 / ($1 - 1)",
    "weight > 1 / ($1::float8 - $2)",
]
STATEMENTS = [
    *(f"{verb} FROM Typed_Shipments WHERE {each}" for verb in ("SELECT count(*)", "DELETE") for each in CONDITIONS),
    "SELECT count(*) FROM typed_shipments s JOIN typed_lanes l USING (lane) WHERE s.weight > $1 AND l.weight > $2",
    "SELECT count(*) FROM (SELECT lane, avg(pieces) AS pieces FROM typed_shipments GROUP BY 1) g WHERE pieces > $1",
    "WITH s AS (SELECT weight AS kg FROM typed_shipments) SELECT count(*) FROM s WHERE kg BETWEEN 0 AND $1",
    "SELECT sum(pieces) / $1, sum(pieces::bigint) / $2 FROM typed_shipments LIMIT $3 OFFSET $4",
    "SELECT lane FROM typed_shipments WHERE weight > $1 GROUP BY 1 HAVING count(*) > $1",
    "SELECT date_bin($1, created, $2), count(*) FROM typed_shipments GROUP BY date_bin($1, created, $2)",
    "SELECT lag(sum(weight), $1, $2) OVER (ORDER BY lane) FROM typed_shipments GROUP BY lane",
    "EXPLAIN SELECT count(*) FROM typed_shipments WHERE weight BETWEEN 0 AND $1",
    "SELECT sqrt(2.0::float8) BETWEEN 0 AND $1, $2",
    "SELECT relname FROM pg_class WHERE oid = ANY($1::oid[]) LIMIT $2",
    "SELECT count(*) FROM pg_class WHERE $1 OR NOT $2 OR oid::int8 = $3 HAVING count(*) > $4",
    "SELECT version(), $1 + 1",
    pytest.param("SELECT count(*) FROM typed_shipments WHERE created - $1 > $2", marks=pytest.mark.xfail(strict=True)),
]


@pytest.fixture(scope="module")
def connections(databases):
    definitions = "lane TEXT, created TIMESTAMP, weight FLOAT8, pieces INT, price NUMERIC(9, 2)"
    with (
        databases.create_table("typed_shipments", definitions, [[None]] * 5),
        databases.create_table("typed_lanes", "lane TEXT, created DATE, weight INT", [[None]] * 3),
    ):
        yield databases.actual, databases.expected


def describe_parameters(connection, sql, oids=None):
    connection.pgconn.prepare(b"", sql.encode(), oids)
    result = connection.pgconn.describe_prepared(b"")
    assert not result.error_message
    return list(map(result.param_type, range(result.nparams)))


@pytest.mark.parametrize("sql", STATEMENTS)
def test_parameters_have_the_types_of_postgres(connections, sql):
    actual, expected = (describe_parameters(connection, sql) for connection in connections)
    assert actual == expected


def test_parameter_of_a_given_type_is_described_although_one_is_no_valid_value(connections):
    sql = "SELECT count(*) FROM typed_shipments WHERE weight > 1 / ($1 - 1)"
    assert [describe_parameters(connection, sql, [23]) for connection in connections] == [[23], [23]]
