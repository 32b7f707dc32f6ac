"""Random queries over tables of different sizes, each on every path that can answer it, compared with PostgreSQL.

Set DIFFERENTIAL_SEEDS=first:end to run other seeds.
"""

import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from random import Random

import psycopg
import pytest
from psycopg.rows import dict_row

import draftmark

ROW_COUNTS = (0, 7, 60, 400, 6000)
QUERY_COUNT = 40
COLUMNS = "id INTEGER, ref INTEGER, float_ref DOUBLE PRECISION, amount INTEGER, name TEXT"
PREVIEW = " LIMIT 100000"  # More than any table has. Without it, plain rows are streamed.
# <number> and <text> are nonterminals, whose first productions end the recursion. @ is the alias of a table.
PRODUCTIONS = {
    "number": [
        *("@amount", "@id", "@ref"),
        *("(<number> - <number>) / 3", "(<number> + <number>) % 7", "coalesce(<number>, 2)", "length(<text>)"),
        *("strpos(<text>, '-')", "(100 / nullif(<number>, 0))", "(100 / @amount)"),
        "CASE WHEN <number> > 3 THEN <number> END",
    ],
    "text": [
        "@name",
        *("substring(<text>, strpos(<text>, '-') + 1)", "substring(<text>, 1, abs(<number>))"),
        *("split_part(<text>, '-', abs(<number>) % 3 + 1)", "replace(<text>, '-', (<number>)::text)"),
        *("left(<text>, <number>)", "upper(<text>)", "coalesce(<text>, 'none')", "(<text> || <text>)"),
    ],
}
LEAF_COUNTS = {"number": 3, "text": 1}


def generate_columns(random, row_count):
    def draw_values(values):
        return [None if random.random() < 0.15 else random.choice(values) for _ in range(row_count)]

    names = [f"{random.choice('abc')}-{index}-x" for index in range(row_count)]
    references = draw_values(range(80)), draw_values([0.5, *map(float, range(80))])
    return [list(range(row_count)), *references, draw_values(range(-3, 9)), names]


def generate_expression(random, kind, aliases, depth=2):
    production = random.choice(
        PRODUCTIONS[kind][LEAF_COUNTS[kind] * (depth == 2) : None if depth else LEAF_COUNTS[kind]]
    )
    production = re.sub(r"<(\w+)>", lambda match: generate_expression(random, match[1], aliases, depth - 1), production)
    return re.sub("@", lambda _: random.choice(aliases), production)


def generate_source(random, tables):
    """Return a FROM clause, and the prefixes of its tables' columns."""
    source, aliases = f"{random.choice(tables[1:])} a", ["a."]
    for alias in "bc"[: random.choice([1, 2, 2])]:
        table, key = (
            random.choices(tables, [1, 2, 4, 3, 3])[0],
            random.choice(aliases) + random.choice(["ref", "ref", "float_ref", "id"]),
        )
        if random.random() < 0.2:
            outputs = ", ".join(f"MAX({name}) AS {name}" for name in ("ref", "float_ref", "amount", "name"))
            table = f"(SELECT id, {outputs} FROM {table} GROUP BY 1)"
        source += f" {random.choice(['JOIN', 'LEFT JOIN', 'LEFT JOIN'])} {table} {alias} ON {alias}.id = {key}"
        aliases.append(f"{alias}.")
    return source, aliases


def generate_query(random, tables):
    """Return a query of `v` and `n`, and whether it selects plain rows."""
    source, aliases = generate_source(random, tables)
    aliases = random.choice([aliases, aliases[1:], aliases[-1:]])
    value = generate_expression(random, random.choice(list(PRODUCTIONS)), aliases)
    value = random.choice([value, value, value, f"{aliases[-1]}name"])
    conditions = [
        "true",
        f"{generate_expression(random, 'number', aliases)} > 1",
        f"a.ref IN (SELECT id FROM {random.choice(tables)})",
    ]
    # Which rows reach a division depends on the order of filters and joins.
    condition = random.choice([each for each in conditions if not re.search(r"/ \w\.amount", each)])
    if random.random() < 0.4:
        return f"SELECT {value} AS v, a.id AS n FROM {source} WHERE {condition}", True
    return f"SELECT {value} AS v, COUNT(*) AS n FROM {source} WHERE {condition} GROUP BY 1", False


def fetch_outcome(fetch_rows, sql):
    """Return the multiset of the pairs of `v` and `n`, "undefined" or "refused"."""
    try:
        return Counter((row["v"], row["n"]) for row in fetch_rows(sql))
    except (psycopg.Error, draftmark.DraftmarkError) as error:
        if "division by zero" in str(error):
            return "undefined"
        assert "not supported" in str(error), (sql, error)
        return "refused"


class PathComparison:
    def __init__(self, databases):
        self._databases = databases
        (self._watermark,) = databases.actual.execute("SHOW draftmark.as_of").fetchone()
        self.outcome_counts = Counter()

    def _fetch_over_http(self, sql):
        return self._databases.client.query(
            sql, mode="exact", as_of=self._watermark, allow_partial=True
        ).table.to_pylist()

    def compare_spellings(self, sql, spellings):
        """Each of `spellings` must give what `sql` does in PostgreSQL, over both protocols."""
        expected = fetch_outcome(self._databases.expected.cursor(row_factory=dict_row).execute, sql)
        for spelling in spellings:
            for fetch_rows in (self._databases.actual.cursor(row_factory=dict_row).execute, self._fetch_over_http):
                actual = fetch_outcome(fetch_rows, spelling)
                assert actual in (expected, "refused"), (sql, spelling, fetch_rows)
                self.outcome_counts[actual if isinstance(actual, str) else "rows" if actual else "empty"] += 1

    def _execute_statement(self, sql):
        return fetch_outcome(lambda statement: self._databases.client.query(statement) and [], sql)

    def compare_queries(self, queries):
        """`queries` has the results of `generate_query` by view name. Each change of a view waits for all gateways."""
        with ThreadPoolExecutor(8) as executor:
            try:
                statements = [f"CREATE VIEW {name} AS {sql}" for name, (sql, _) in queries.items()]
                outcomes = list(executor.map(self._execute_statement, statements))
                for (name, (sql, is_plain)), outcome in zip(queries.items(), outcomes, strict=True):
                    spellings = [sql] if outcome == "refused" else [sql, f"SELECT * FROM {name}"]
                    self.compare_spellings(sql, spellings + [each + PREVIEW for each in spellings if is_plain])
            finally:
                list(executor.map(self._execute_statement, [f"DROP VIEW IF EXISTS {name}" for name in queries]))

    def compare_generated_column(self, table, kind, value):
        type_name = "TEXT" if kind == "text" else "INTEGER"
        statement = f"ALTER TABLE {table} ADD g {type_name} GENERATED ALWAYS AS ({value}) STORED"
        is_undefined = self._execute_statement(statement) == "undefined"
        plain, grouped = (
            f"SELECT {{}} AS v, id AS n FROM {table}",
            f"SELECT {{}} AS v, COUNT(*) AS n FROM {table} GROUP BY 1",
        )
        assert is_undefined == (
            fetch_outcome(self._databases.expected.cursor(row_factory=dict_row).execute, plain.format(value))
            == "undefined"
        )
        spellings = [value] if is_undefined else [value, "g"]
        self.compare_spellings(
            plain.format(value), [plain.format(each) + end for each in spellings for end in ("", PREVIEW)]
        )
        self.compare_spellings(grouped.format(value), list(map(grouped.format, spellings)))
        self._execute_statement(f"ALTER TABLE {table} DROP COLUMN IF EXISTS g")


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("DIFFERENTIAL_SEEDS", "0:2").split(":"))))
def test_every_path_agrees_with_postgres(databases, seed):
    random = Random(seed)
    tables = [f"paths_{seed}_{row_count}" for row_count in ROW_COUNTS]
    with ExitStack() as stack:
        for table, row_count in zip(tables, ROW_COUNTS, strict=True):
            stack.enter_context(databases.create_table(table, COLUMNS, generate_columns(random, row_count)))
        comparison = PathComparison(databases)
        comparison.compare_queries(
            {f"paths_{seed}_view_{i}": generate_query(random, tables) for i in range(QUERY_COUNT)}
        )
        for kind in ("text", "number", "text"):
            comparison.compare_generated_column(
                random.choice(tables[1:]), kind, generate_expression(random, kind, [""])
            )
    assert comparison.outcome_counts["rows"] >= 0.6 * comparison.outcome_counts.total()
