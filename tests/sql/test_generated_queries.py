"""Seeded random queries, checked against DuckDB."""

from random import Random

import pytest

from tests.sql.harness import LANES, assert_matches_duckdb

COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]
NUMBER_OPERANDS = [
    *["pieces", "cost", "weight"] * 4,
    "weight * 3", "10 - pieces", "-cost", "weight / 0.1", "pieces * 0.1", "floor(weight)", "ceil(cost / 2)",
    "abs(pieces)", "coalesce(pieces, 0)", "nullif(pieces, 3)", "greatest(weight, 2)", "extract(hour from ts)",
    "extract(day from delivered_at)", "extract(isodow from ts) + 1", "CASE WHEN carrier = 'a' THEN cost ELSE 3 END",
]  # fmt: skip
NUMBERS = ["0", "3", "-4", "2.5", "-0.5", "0.3", "3.0", "12", "1e30", "-99999999999999999999", "NULL"]
PATTERNS = ["chi%", "L_", "%!_%", "%Ü%"]
TIME_OPERANDS = [
    "ts", "ts", "delivered_at", "ts::date", "delivered_at::date", "date_trunc('hour', ts)",
    "date_trunc('day', delivered_at)", "ts + INTERVAL '90 minutes'", "delivered_at AT TIME ZONE 'America/Chicago'",
    "ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata'",
]  # fmt: skip
TIMES = ["'2025-11-02'", "DATE '2025-10-30'", "TIMESTAMP '2025-11-02 01:30'", "TIMESTAMP '2025-11-03 07:00:00'"]
KEYS = [
    *["lane", "carrier"] * 4,
    "pieces", "weight", "date_trunc('hour', ts)", "date_trunc('day', delivered_at)", "date_trunc('week', ts)",
    "date_trunc('month', delivered_at)::date", "delivered_at::date", "extract(hour from delivered_at)",
    "extract(dow from ts)", "date_part('doy', ts)", "extract(week from ts)", "extract(quarter from ts)",
    "date_trunc('day', ts AT TIME ZONE 'America/Chicago')", "floor(weight * 10)", "floor(weight / 0.1)",
    "date_trunc('hour', delivered_at AT TIME ZONE 'Asia/Kolkata')", "floor(cost / 25) * 25", "floor(pieces / 2.5)",
    "floor(extract(epoch from ts) / 40000)", "extract(epoch from date_trunc('day', ts))::bigint", "weight > 3",
    "coalesce(carrier, 'a')", "CASE WHEN cost < 0 THEN 'refund' WHEN cost < 20 THEN 'small' END", "pieces * 2 + 1",
]  # fmt: skip
AGGREGATES = [
    "count(*)", "count(lane)", "count(cost + pieces)", "sum(pieces)", "sum(cost)", "avg(pieces)", "avg(weight)",
    "min(cost)", "max(ts)", "min(lane)", "max(5 - 2 * pieces)", "stddev(cost)", "stddev(1 - 3 * pieces)",
    "stddev_pop(cost)", "var_pop(pieces)",
    "median(weight)", "sum(cost - 2 * weight + 1)", "avg(pieces + cost)", "avg(weight / 2 + 1)", "sum(1)", "avg(2)",
    "sum(abs(pieces))", "sum(coalesce(cost, 1))", "sum(CASE WHEN {} THEN cost ELSE 0 END)", "sum(({})::int)",
    "avg(CASE WHEN {} THEN 1 ELSE 0 END)", "count(CASE WHEN {} THEN lane END)", "sum(CASE WHEN {} THEN 2 END)",
    "max(CASE WHEN {} THEN weight ELSE pieces END)", "avg(CASE WHEN {} THEN cost END)",
]  # fmt: skip


def generate_comparison(random):
    operands, values = random.choice(
        [
            (NUMBER_OPERANDS, NUMBERS),
            (NUMBER_OPERANDS, NUMBERS),
            (TIME_OPERANDS, TIMES),
            (["lane", "lane", "carrier", "coalesce(lane, 'L1')"], [*(f"'{lane}'" for lane in [*LANES, "b"]), "NULL"]),
        ]
    )
    operand, first, second = random.choice(operands), random.choice(values), random.choice(values)
    negation = random.choice(["", "NOT "])
    return random.choice(
        [
            f"{operand} {random.choice(COMPARISONS)} {first}",
            f"{first} {random.choice(COMPARISONS)} {operand}",
            f"{operand} {negation}BETWEEN {first} AND {second}",
            f"{operand} {negation}IN ({first}, {second})",
            f"{operand} IS {negation}NULL",
            f"{operand} IS {negation}DISTINCT FROM {first}",
            f"lane {negation}{random.choice(['LIKE', 'ILIKE'])} '{random.choice(PATTERNS)}' ESCAPE '!'",
        ]
    )


def generate_condition(random, depth=2):
    if depth == 0 or random.random() < 0.3:
        return generate_comparison(random)
    template = random.choice(["({}) AND ({})", "({}) OR ({})"] * 3 + ["NOT ({})", "({}) IS NOT TRUE", "({}) IS NULL"])
    return template.format(generate_condition(random, depth - 1), generate_condition(random, depth - 1))


def generate_aggregate(random):
    aggregate = random.choice(AGGREGATES).format(generate_condition(random, 1))
    if random.random() < 0.2:
        aggregate += f" FILTER (WHERE {generate_condition(random, 1)})"
    if random.random() < 0.2 and not aggregate.startswith(("max(ts", "min(lane")):
        templates = ["1.0 * {} / nullif(sum(pieces), 0)", "coalesce({}, -1) - count(*)", "abs({})", "least({}, 10)"]
        return random.choice(templates).format(aggregate)
    return aggregate


def generate_query(random):
    keys = list(dict.fromkeys(random.sample(KEYS, random.choice([0, 1, 1, 2]))))
    aggregates = [generate_aggregate(random) for _ in range(random.randint(1, 3))]
    sql = f"SELECT {', '.join(keys + aggregates)} FROM shipments"
    if random.random() < 0.85:
        sql += f" WHERE {generate_condition(random)}"
    ordinals = [str(index + 1) for index in range(len(keys))]
    if keys:
        sql += f" GROUP BY {', '.join(random.choice([keys, ordinals]))}"
    if random.random() < 0.25:
        sql += " HAVING " + random.choice(
            ["count(*) > 5", "NOT sum(pieces) < 20 OR min(lane) IS NULL", "max(cost) > 50"]
        )
    if keys and random.random() < 0.5:
        sort_keys = random.choice([[], ["count(*)"], ["sum(pieces)"], ["min(cost)"]]) + ordinals
        directions = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        sql += f" ORDER BY {', '.join(key + random.choice(directions) for key in sort_keys)}"
        sql += random.choice(["", " LIMIT 3", " LIMIT 10 OFFSET 2", " OFFSET 5"])
    return sql


@pytest.mark.parametrize("time_zone", ["UTC", "America/Chicago"])
@pytest.mark.parametrize("seed", range(4))
def test_generated_queries_match_duckdb(seed, time_zone):
    random = Random(f"{seed} {time_zone}")
    row_counts = [assert_matches_duckdb(generate_query(random), time_zone=time_zone) for _ in range(100)]
    assert sum(map(bool, row_counts)) > 60
