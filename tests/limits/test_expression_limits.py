"""Every function and operator gives its result or a refusal in bounded memory and steps, in each caller.

The limits are scaled down, so that inputs which expand to 30 MB pass them several times over.
"""

import time
import tracemalloc
from contextlib import contextmanager
from functools import cache
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from draftmark.concurrency import query_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import And
from draftmark.sql.binding import functions
from draftmark.sql.evaluation import chunks
from draftmark.sql.generated_columns import check_inserted_rows
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage.generated_values import read_generated_rows
from tests.sql.harness import Database

ROW_COUNT, TEXT_LENGTH = 500, 60_000
DECIMAL_ROW_COUNT, MAX_DECIMAL_ROW_COUNT = 100, 40  # Decimals are slow to trace.
MAX_CHUNK_BYTES, MAX_QUERY_BYTES, MAX_PEAK_BYTES = 2 << 20, 8 << 20, 20 << 20
MAX_STEP_CPU_S = 2.0  # Between two checks of the deadline.
POOLS = []  # A pool must outlive its buffers.
COLUMNS = "i INTEGER, distinct_text TEXT, repeated_text TEXT, price NUMERIC(10, 2), ts TIMESTAMP"
# By the names in the binder. {s} is a long text, {n} a NUMERIC of many digits, {t} a timestamp, and i counts the rows.
TEXTS = {
    "left": "left({s}, -i)",
    "right": "right({s}, -i)",
    "substring": "substring({s}, i)",
    "substr": "substr({s}, 2, 60000 - i)",
    "split_part": "split_part({s}, i::text || '!', 1)",
    "replace": "replace({s}, i::text, '')",
    "btrim": "btrim({s}, left({s}, i % 3))",
    "ltrim": "ltrim(right({s}, -i), '0123' || i)",
    "rtrim": "rtrim({s}, i::text)",
    "lower": "lower(right({s}, -i))",
    "upper": "upper(right({s}, -i))",
    "||": "left({s}, 4000) || i",
    "concat": "concat({s}, i)",
    "case": "CASE WHEN i % 2 = 0 THEN {s} ELSE 'ok' END",
    "simple case": "CASE i % 3 WHEN 0 THEN {s} WHEN 1 THEN right({s}, -i) END",
    "coalesce": "coalesce(nullif(i::text, '7'), {s})",
    "nullif": "nullif({s}, i::text)",
    "greatest": "greatest({s}, i::text)",
    "least": "least({s}, i::text)",
    "to_char": f"to_char({{t}}, '{'Day' * 80}US')",
}
INTEGERS = {
    "length": "length(right({s}, -i))",
    "char_length": "char_length({s}) + i",
    "strpos": "strpos({s}, i::text)",
    "width_bucket": "width_bucket(i, 0, 100, 7)",
    "extract": "extract(doy FROM {t})::int",
    "date_part": "date_part('dow', {t})::int",
}
NUMBERS = {
    **{name: f"{{n}} {name} 7" for name in "+-*/%"},
    **{name: f"{name}({{n}})" for name in ("abs", "floor", "ceil", "ceiling", "round")},
    **{name: f"{name}(i + 1)" for name in ("sqrt", "ln", "log")},
    **{name: f"{name}(i, 2)" for name in ("pow", "power", "mod")},
    **{"exp": "exp(-i / 99.0)", "^": "i ^ 2", "negate": "-{n}", "plus": "+{n}", "cast": "{n}::numeric(1000, 3)"},
}
TIMES = {
    "date": "date({t})",
    "date_trunc": "date_trunc('week', {t})",
    "date_bin": "date_bin('7 hours', {t}, TIMESTAMP '2001-01-01')",
    "time_bucket": "time_bucket(INTERVAL '1 hour', {t})",
    "timezone": "timezone('UTC', timezone('CET', {t}))",
    "to_timestamp": "timezone('UTC', to_timestamp(i))",
    "to_date": "(to_date('2001-01-01', 'YYYY-MM-DD') + i)",
}
CONDITIONS = {
    **{name: f"right({{s}}, -i) {name} {{s}}" for name in ("=", "<>", "<", "<=", ">", ">=")},
    **{name: f"right({{s}}, -i) {name} {{s}}" for name in ("is distinct from", "is not distinct from")},
    **{name: f"right({{s}}, -i) {name} '%12_4%'" for name in ("like", "ilike")},
    **{name: f" {name} ".join(f"{{n}} * {index} <> i" for index in range(4)) for name in ("and", "or")},
    **{name: f"(right({{s}}, -i) > '5') {name}" for name in ("is true", "is false")},
    "not": "NOT right({s}, -i) > '5'",
    "is null": "right({s}, -i) IS NULL",
    "between": "right({s}, -i) BETWEEN '3' AND {s}",
    "in": "right({s}, -i) IN ('1', '2')",
    "any": "right({s}, -i) = ANY(ARRAY['1', '2'])",
}
EXPRESSIONS = {
    **{name: ("TEXT", sql) for name, sql in TEXTS.items()},
    **{name: ("INTEGER", sql) for name, sql in INTEGERS.items()},
    **{name: ("BOOLEAN", f"({sql}) / (price + 1) / 3 > price") for name, sql in NUMBERS.items()},
    **{name: ("BOOLEAN", f"{sql} < {{t}}") for name, sql in TIMES.items()},
    **{name: ("BOOLEAN", sql) for name, sql in CONDITIONS.items()},
}
SERIES = (
    "(SELECT g AS i, g::numeric(10, 2) AS price, (DATE '2026-01-01' + g)::timestamp AS ts "
    "FROM generate_series(1, {row_count}) g) AS rows"
)
QUERIES = {
    "aggregate": "SELECT COUNT(*), MAX({number}) FROM t",
    "filter": "SELECT COUNT(*) FROM t WHERE {number} % 2 = 0",
    "distinct count": "SELECT COUNT(DISTINCT {value}) FROM t",
    "sort key": "SELECT i FROM t ORDER BY {value}, i LIMIT 3",
    "join key": "SELECT COUNT(*), COUNT(u.k) FROM t LEFT JOIN u ON u.k = {number}",
    "series": f"SELECT MAX({{number}}) FROM {SERIES}",
    "series output": f"SELECT {{value}} FROM {SERIES}",
}


def draw_text(random, length):
    return "".join(random.choices("0123456789abcX ", k=length))


@cache
def create_database(row_count=ROW_COUNT):
    random = Random(1)
    texts = [draw_text(random, TEXT_LENGTH) for _ in range(20)]
    columns = [
        range(1, ROW_COUNT + 1),
        [texts[index % 20] if index % 200 else None for index in range(ROW_COUNT)],
        [texts[0]] * ROW_COUNT,
        range(ROW_COUNT),
        np.arange(ROW_COUNT) * 3_600_000_001,
    ]
    return Database(t=(COLUMNS, *(each[:row_count] for each in columns)), u=("k INTEGER", range(0, 5000, 3)))


@contextmanager
def measure_work(monkeypatch, has_budget):
    """Assert that the block stays within MAX_PEAK_BYTES, and within MAX_STEP_CPU_S between checks of its deadline."""
    check_times = [time.process_time()]

    class RecordingBudget(query_budget.QueryBudget):
        deadline = property(lambda _: check_times.append(time.process_time()) or np.inf, lambda *_: None)

    default_pool = pa.default_memory_pool()
    pa.set_memory_pool(pool := pa.proxy_memory_pool(default_pool))
    POOLS.append(pool)
    with monkeypatch.context() as patch:
        patch.setattr(chunks, "MAX_CHUNK_BYTES", MAX_CHUNK_BYTES)
        patch.setattr(chunks, "_MAX_DECIMAL_ROW_COUNT", MAX_DECIMAL_ROW_COUNT)
        patch.setattr(query_budget, "MAX_QUERY_BYTES", MAX_QUERY_BYTES if has_budget else np.inf)
        tracemalloc.start()
        try:
            with RecordingBudget("reader"):
                yield
        finally:
            peak_bytes = tracemalloc.get_traced_memory()[1] + pool.max_memory()
            tracemalloc.stop()
            pa.set_memory_pool(default_pool)
    assert peak_bytes < MAX_PEAK_BYTES
    assert np.diff([*check_times, time.process_time()]).max() < MAX_STEP_CPU_S


def capture_outcome(function):
    try:
        return function()
    except DraftmarkError as error:
        assert error.code in (ErrorCode.LIMIT_EXCEEDED, ErrorCode.INVALID_ROW), error.message
        return error


def check_caller(monkeypatch, function, has_budget):
    """Only a query's budget may refuse what a single chunk without limits computes."""
    with monkeypatch.context() as patch:
        patch.setattr(chunks, "MAX_STEP_BYTES", 1 << 40)
        patch.setattr(chunks, "MAX_CHUNK_BYTES", 1 << 40)
        expected = capture_outcome(function)  # Also loads the kernels.
    with measure_work(monkeypatch, has_budget):
        actual = capture_outcome(function)
    if isinstance(actual, DraftmarkError) and "MiB of memory" in actual.message:
        assert has_budget
        return False
    assert type(actual) is type(expected) and (isinstance(actual, DraftmarkError) or actual == expected)
    return True


def count_rows(template):
    return DECIMAL_ROW_COUNT if "price" in template or "{n}" in template else ROW_COUNT


def fill_template(template, text):
    return template.format(s=text, n="(1e300 / (price + 3))", t="ts")


def test_every_function_and_operator_has_an_expression():
    without_inputs = {"grouping", "generate_series"}
    assert EXPRESSIONS.keys() == {*functions._OPERATORS, *functions._FUNCTIONS} - without_inputs


@pytest.mark.parametrize("name", EXPRESSIONS)
def test_query_is_bounded(monkeypatch, name):
    (type_name, template), random = EXPRESSIONS[name], Random(name)
    constant = f"'{draw_text(random, TEXT_LENGTH)}'"
    row_count = count_rows(template)
    inputs = random.sample(["distinct_text", "repeated_text", constant], 3)
    for index, (caller, query) in enumerate(QUERIES.items()):
        value = fill_template(template, constant if "series" in caller else inputs[index % 3])
        number = f"length({value})" if type_name == "TEXT" else f"({value})::int"
        sql = query.format(row_count=row_count, number=number, value=value if type_name == "TEXT" else number)
        is_answered = check_caller(monkeypatch, lambda sql=sql: create_database(row_count).query(sql), has_budget=True)
        assert is_answered or (type_name == "TEXT" and "{value}" in query), caller


@pytest.mark.parametrize("name", EXPRESSIONS)
def test_generated_column_is_bounded(monkeypatch, name):
    """Inserts call the check. Training, scans, backups and the lookups of primary keys read the rows."""
    type_name, template = EXPRESSIONS[name]
    rows = create_database(count_rows(template)).rows
    expression = fill_template(template, Random(name).choice(["distinct_text", "repeated_text"]))
    definition = f"g {type_name} GENERATED ALWAYS AS ({expression}) STORED"
    schema = parse_statement(f"CREATE TABLE t ({COLUMNS}, {definition})").schema

    def read_hashes():
        parts = read_generated_rows(schema, ["g"], And(), lambda names, _: [rows.select(names)])
        return [hash(value.as_py()) for part in parts for value in part["g"]]

    assert check_caller(monkeypatch, lambda: check_inserted_rows(schema, rows), has_budget=False)
    assert check_caller(monkeypatch, read_hashes, has_budget=False)
    assert len(read_hashes()) == len(rows)


@pytest.mark.parametrize("template", ["CASE {} END", "{}"])
def test_many_operands_are_bounded(monkeypatch, template):
    parts = [f"WHEN g = {i} THEN g + {i}" if "CASE" in template else f"g % 300 = {i} OR" for i in range(200)]
    expression = template.format(" ".join(parts) + ("" if "CASE" in template else " g < 0"))
    sql = f"SELECT COUNT(x), MAX(x::int) FROM (SELECT {expression} AS x FROM generate_series(1, 20000) g) AS rows"
    assert check_caller(monkeypatch, lambda: create_database().query(sql), has_budget=True)


def test_trimming_by_many_characters_takes_linear_time(monkeypatch):
    sql = f"SELECT MAX(length(btrim(right('{'a' * 400_000}', -g), '{'b' * 500_000}a'))) FROM generate_series(1, 3) g"
    assert check_caller(monkeypatch, lambda: create_database().query(sql), has_budget=True)
    assert create_database().query(sql) == [(0,)]
