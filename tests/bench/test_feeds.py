"""The feed with duplicates and corrections."""

import duckdb
import pyarrow as pa
import pytest

from draftmark.bench.datasets import create_generator
from draftmark.bench.feeds import format_create_feed_table, generate_feed_batch
from draftmark.sql.parsing.parser import parse_statement


def test_repeated_events_keep_their_key():
    generator = create_generator("freight", 1, 100_000)
    rows = pa.concat_tables(generate_feed_batch(generator, start, 10_000) for start in range(0, 100_000, 10_000))
    counts = "COUNT(DISTINCT event_id), COUNT(DISTINCT (event_time, event_id)), COUNT(*) FILTER (version > 0)"
    with duckdb.connect() as database:
        id_count, key_count, correction_count = database.from_arrow(rows).aggregate(counts).fetchall()[0]
    assert id_count == key_count == pytest.approx(95_700, abs=300)
    assert correction_count == pytest.approx(3000, abs=200)
    for kind in ("keyed", "unkeyed"):
        schema = parse_statement(format_create_feed_table(generator, kind)).schema
        assert [each.name for each in schema.to_public().columns] == rows.column_names
        assert (schema.primary_key is not None) == (kind == "keyed")
