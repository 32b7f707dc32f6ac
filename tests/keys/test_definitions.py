"""PRIMARY KEY and version_column in statements, and through the clients."""

import psycopg
import pytest

import draftmark
from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.parsing.table_definitions import alter_table

TABLE = "CREATE TABLE k (t TIMESTAMP, id BIGINT NOT NULL, v BIGINT, CONSTRAINT k_pkey PRIMARY KEY (id, t))"


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("(t TIMESTAMP, id BIGINT PRIMARY KEY) WITH (time_column = 't')", "must include the time_column"),
        ("(a BIGINT PRIMARY KEY, b BIGINT PRIMARY KEY)", "multiple primary keys"),
        ("(a BIGINT, PRIMARY KEY (a, a))", "more than once"),
        ("(a BIGINT, PRIMARY KEY (b))", 'column "b" does not exist'),
        ("(a DOUBLE PRECISION PRIMARY KEY)", "cannot have the DOUBLE"),
        ("(a BIGINT, b BIGINT GENERATED ALWAYS AS (a + 1) STORED, PRIMARY KEY (b))", "generated column"),
        ("(a BIGINT) WITH (version_column = 'a')", "needs a PRIMARY KEY"),
        ("(a BIGINT PRIMARY KEY) WITH (version_column = 'a')", "cannot be in the PRIMARY KEY"),
        ("(a BIGINT PRIMARY KEY, b TEXT) WITH (version_column = 'b')", "version_column needs type"),
        ("(a BIGINT PRIMARY KEY) WITH (placement = 'arrival')", "no placement option"),
        ('(a BIGINT PRIMARY KEY, "$tick" BIGINT)', "reserved"),
    ],
)
def test_invalid_definition_is_refused(sql, message):
    with pytest.raises(DraftmarkError, match=message):
        parse_statement(f"CREATE TABLE k {sql}")


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ("DROP id", "cannot drop"),
        ("DROP v", "cannot drop"),
        ('RENAME v TO "$tick"', "reserved"),
        ("ADD x BIGINT PRIMARY KEY", "declare it in CREATE TABLE"),
        ("SET (version_column = 'id')", "changing table option"),
    ],
)
def test_invalid_change_is_refused(change, message):
    schema = parse_statement(f"{TABLE} WITH (version_column = 'v')").schema
    with pytest.raises(DraftmarkError, match=message):
        alter_table(schema, parse_statement(f"ALTER TABLE k {change}"))


def test_clients_replace_rows(cluster):
    with (
        draftmark.connect(cluster.gateways[0].http_url, cluster.token) as client,
        psycopg.connect(cluster.gateways[1].postgres_url, options="-c draftmark.answer_columns=off") as connection,
    ):
        client.query("CREATE TABLE keyed_prices (name TEXT PRIMARY KEY, price BIGINT)")
        client.insert("keyed_prices", {"name": ["a", "b", "a"], "price": [1, 2, 3]}, idempotency_key="first")
        connection.execute("INSERT INTO keyed_prices VALUES ('b', 4); INSERT INTO keyed_prices VALUES ('b', 5)")
        connection.commit()
        client.insert("keyed_prices", {"name": ["a", "b", "a"], "price": [1, 2, 3]}, idempotency_key="first")
        assert connection.execute("SELECT * FROM keyed_prices ORDER BY name LIMIT 9").fetchall() == [("a", 3), ("b", 5)]
        client.query("INSERT INTO keyed_prices SELECT 'a', n FROM generate_series(1, 3) n ORDER BY n DESC")
        assert client.query("SELECT price FROM keyed_prices WHERE name = 'a'").rows[0][0] == 1
        with pytest.raises(DraftmarkError, match="a column of the primary key is missing"):
            client.insert("keyed_prices", {"price": [1]})
        with pytest.raises(DraftmarkError, match="an expression in a DELETE"):
            client.query("DELETE FROM keyed_prices WHERE 15 / price = length(name) + 2")
        assert client.get_status()["tables"]["keyed_prices"]["row_count"] == 2
