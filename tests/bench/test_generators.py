import io
from itertools import islice

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.datasets import GENERATORS, create_generator
from draftmark.bench.freight import FreightGenerator
from draftmark.bench.generator import HOUR_US, START_TIME_US
from draftmark.bench.ingest import FORMATS
from draftmark.bench.own_queries import draw_own_queries
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import QUERY_MIXES, draw_queries
from draftmark.bench.random_values import build_alias_table
from draftmark.bench.truth import compute_truths
from draftmark.ingest.decoding import decode_rows
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select


@pytest.fixture(params=list(GENERATORS), scope="module")
def generator(request):
    return create_generator(request.param, 7, 20_000)


@pytest.fixture(scope="module")
def freight():
    generator = FreightGenerator(7, 1_000_000)
    with duckdb.connect(config={"threads": 2}) as database:
        database.from_arrow(generator.generate_batch(0, 1_000_000)).create("shipments")
        yield generator, lambda sql: database.sql(sql).fetchall()[0]


def test_rows_have_the_canonical_types_of_the_created_table(generator):
    rows = generator.generate_batch(5, 1000)
    rows.validate(full=True)
    schema = parse_statement(generator.create_table_sql).schema
    assert rows.schema == schema.to_arrow()
    assert (schema.time_column, schema.group_columns) == (generator.schema.time_column, generator.schema.group_columns)
    for name, dictionary in generator.dictionaries.items():
        assert set(rows[name].drop_null().to_pylist()) <= set(dictionary.to_pylist())


def test_a_row_does_not_depend_on_its_batch(generator):
    indices = np.array([24_999, 3, 10_000])
    expected = generator.generate_batch(0, 25_000).take(indices).to_pylist()
    assert generator.generate_rows(indices).to_pylist() == expected


@pytest.mark.parametrize(
    "name", ["freight", "payments", "wide", "shipments_2", "ad_bids", "cdn_requests", "mobile_usage", "attack_cycles"]
)
def test_seed_determines_the_rows_and_time_continues_past_the_data_set(name):
    first, same, other = (create_generator(name, seed, 1000) for seed in (1, 1, 2))
    assert first.generate_batch(0, 100) == same.generate_batch(0, 100) != other.generate_batch(0, 100)
    times = [first.generate_batch(start, 1000).column(0).cast(pa.int64()).to_numpy() for start in range(0, 5000, 1000)]
    assert np.all(np.diff(np.median(times, axis=1)) > 24 * HOUR_US)


@pytest.mark.parametrize("format_name", list(FORMATS))
def test_each_ingest_format_decodes_to_the_generated_rows(generator, format_name):
    content_type, write_rows = FORMATS[format_name]
    write_rows(generator.generate_sql_batch(9000, 300), body := io.BytesIO())
    decoded = decode_rows(generator.schema, body.getvalue(), content_type, None)
    assert decoded.to_pylist() == generator.generate_batch(9000, 300).to_pylist()


def test_every_mix_is_valid_in_the_product_and_in_duckdb(generator):
    builder = QueryBuilder(generator, 1)
    queries = [query for mix in QUERY_MIXES for query in draw_queries(builder, mix, 30)]
    queries += islice(draw_own_queries(generator.schema.name, builder), 6)
    for query in queries:
        plan_select(parse_statement(query.sql), generator.schema, 0, "UTC")
    row_counts = [sum(truth["row_count"].to_pylist()) for truth in compute_truths(generator, queries, 2)]
    assert np.count_nonzero(row_counts) > len(queries) / 2
    assert len({query.conditions for query in queries}) == len(queries)


def test_shipments_has_its_documented_features():
    with duckdb.connect(config={"threads": 2}) as database:
        generator = create_generator("shipments_2", 3, 1_000_000)
        database.from_arrow(generator.generate_sql_batch(0, generator.total_row_count)).create("events")
        events_per_shipment, outage_row_count, late_share, price_ratio, strike_delay, is_sorted = database.sql(
            """SELECT count(*) / count(DISTINCT (shipment_id, lane, quoted_price)),
                count(*) FILTER (event_time::DATE = '2026-11-03'),
                avg((received_at > event_time + INTERVAL 10 MINUTE)::INT),
                median(quoted_price) FILTER (service = 'parcel' AND event_time > '2026-11-25')
                    / median(quoted_price) FILTER (service = 'parcel' AND event_time < '2026-11-15'),
                min(delay_minutes) FILTER (delay_reason = 'strike'), bool_and(received_at >= previous)
            FROM (SELECT *, lag(received_at) OVER () AS previous FROM events)"""
        ).fetchall()[0]
    assert generator.total_row_count == pytest.approx(1_000_000, rel=0.01)
    # Of the 3% late events, those that would be received after the last day are absent.
    assert (events_per_shipment, late_share, price_ratio) == pytest.approx((4.9, 0.0293, 1.08), rel=0.02)
    assert outage_row_count == 0 and strike_delay >= 240 and is_sorted


def test_cdn_requests_has_its_documented_incidents():
    with duckdb.connect(config={"threads": 2}) as database:
        database.execute("SET TimeZone = 'UTC'")
        database.from_arrow(create_generator("cdn_requests", 3, 200_000).generate_sql_batch(0, 200_000)).create("log")
        flood_share, release_byte_share, outage_error_share, drained_row_count, hit_origin_count = database.sql(
            """SELECT avg((hostname = 'host0037')::INT)
                    FILTER (request_time BETWEEN '2027-01-07 03:10' AND '2027-01-07 03:35'),
                sum(response_bytes) FILTER (request_time::DATE = '2027-01-12' AND hostname = 'host0011')
                    / sum(response_bytes) FILTER (request_time::DATE = '2027-01-12'),
                avg((status_code >= 500)::INT) FILTER (hostname = 'host0002' AND origin_ms IS NOT NULL
                    AND request_time BETWEEN '2027-01-14 14:20' AND '2027-01-14 15:50'),
                count(*) FILTER (edge_site = 'edge00'
                    AND request_time BETWEEN '2027-01-09 06:00' AND '2027-01-09 16:00'),
                count(origin_ms) FILTER (cache_status = 'hit')
            FROM log"""
        ).fetchall()[0]
    assert flood_share > 0.8 and release_byte_share > 0.2 and outage_error_share > 0.6
    assert drained_row_count == hit_origin_count == 0


def test_alias_table_reproduces_its_weights():
    weights = np.random.default_rng(1).pareto(1, 500)
    table = build_alias_table(weights)
    kept = np.minimum(table["probability"], 1)
    assert kept + np.bincount(table["alias"], 1 - kept, 500) == pytest.approx(500 * weights / weights.sum(), abs=1e-4)


def test_freight_spans_84_hours_with_one_percent_late_events(freight):
    times = freight[0].generate_batch(0, 1_000_000)["event_time"].cast(pa.int64()).to_numpy()
    assert (times.max() - START_TIME_US) / HOUR_US == pytest.approx(84, abs=0.01)
    assert np.mean(times < np.maximum.accumulate(times)) == pytest.approx(0.01, rel=0.1)


def test_freight_has_skewed_and_new_keys(freight):
    lane_count, largest_share, carrier_limit, new_lane_count = freight[1](
        """SELECT count(*), max(row_count) / sum(row_count), max(carrier_count),
            count(*) FILTER (row_count > 30 AND first_time > '2027-01-05 12:00')
        FROM (SELECT count(*) AS row_count, count(DISTINCT carrier) AS carrier_count, min(event_time) AS first_time
            FROM shipments GROUP BY lane)"""
    )
    assert lane_count > 17_000 and 0.08 < largest_share < 0.12 and 25 <= carrier_limit <= 30 and new_lane_count > 3


def test_freight_has_a_tariff_step_a_point_mass_nulls_and_cancelling_signs(freight):
    step, full_load_share, null_share, cancellation = freight[1](
        """SELECT median(cost_usd) FILTER (weight_kg BETWEEN 500 AND 520)
                / median(cost_usd) FILTER (weight_kg BETWEEN 480 AND 499),
            avg((weight_kg = 20000)::INT), avg((delay_minutes IS NULL)::INT),
            abs(sum(delay_minutes)) / sum(abs(delay_minutes))
        FROM shipments"""
    )
    assert step < 0.85 and full_load_share > 0.01 and null_share > 0.1 and cancellation < 0.4


def test_freight_incidents_are_where_the_profile_says(freight):
    generator, fetch_row = freight
    conditions = [
        f"lane IN {incident.keys} AND epoch_us(event_time) BETWEEN {incident.start_us} AND {incident.end_us}"
        for incident in generator.profile.incidents
    ]
    assert fetch_row(f"SELECT avg(delay_minutes) FROM shipments WHERE {' OR '.join(conditions)}")[0] > 150
