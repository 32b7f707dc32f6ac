"""Generates queries of the forms that docs/sql.md lists."""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

from tests.sweep.tables import TYPE_NAMES

NUMBERS, TIMES, ALL_KINDS = ("integer", "numeric", "float"), ("timestamp", "date"), tuple(TYPE_NAMES)
ORDERED = (*NUMBERS, *TIMES, "text")
UNIT_SECONDS = {"second": 1, "minute": 60, "hour": 3600, "day": 86_400, "week": 604_800, "month": 2.6e6, "year": 3e7}


class Rule(NamedTuple):
    """In a template, {c} is a column of one of `kinds`, and {v} and {w} are its values.

    {n} is a numeric column, {twin} a column of the kind of {c}, {op} a comparison and {condition} a filter.
    """

    weight: float
    kinds: tuple
    templates: str  # Separated by semicolons.
    claim: str = ""  # Of an aggregate: "hard" if both bounds are certain, "sum" if a possible NULL keeps its bounds.


class Aggregate(NamedTuple):
    sql: str
    claim: str = ""


FILTER_RULES = [
    Rule(6, ORDERED, "{c} {op} {v}; {c} {op} {v}; {c} BETWEEN {v} AND {w}; {c} NOT BETWEEN {v} AND {w}"),
    Rule(3, TIMES, "{c} >= {v}; {c} < {v}; {c} BETWEEN {v} AND {w}; {c} >= date_trunc('{unit}', {v})"),
    Rule(4, ALL_KINDS, "{c} = {v}; {c} <> {v}; {c} IN ({v}, {w}); {c} NOT IN ({v}, {w}); {c} IS DISTINCT FROM {v}"),
    Rule(3, ALL_KINDS, "{c} IS NULL; {c} IS NOT NULL; coalesce({c}, {v}) = {v}"),
    Rule(1, ("boolean",), "{c}; NOT {c}; {c} IS NOT TRUE; {c} IS FALSE"),
    Rule(1, ("text",), "{c} LIKE '%a'; {c} ILIKE 'AL%'; {c} NOT LIKE 'value-1%'; lower({c}) = lower({v})"),
    Rule(2, NUMBERS, "{c} * 2.2 {op} {v}; 10 - {c} {op} {v}; abs({c}) {op} {v}; floor({c}) {op} {v}; {c} {op} 0"),
    Rule(2, TIMES, "extract({field} FROM {c}) {op} extract({field} FROM {v}); {c}::date {op} ({v})::date"),
    Rule(1, NUMBERS, "{c} {op} {n}; {c} + {n} {op} {v}; {c} * {n} > {v}"),
    Rule(0.3, ("integer",), "{c} % 3 = 1"),
    Rule(0.4, ("text",), "{c} || '!' {op} {v} || '!'; {c} = lower({c})"),
    Rule(0.6, ALL_KINDS, "{c} = {twin}; {c} <> {twin}; {c} IS DISTINCT FROM {twin}; coalesce({c}, {twin}) = {v}"),
    Rule(0.3, ("timestamp",), "{c} - ts > INTERVAL '1 hour'"),
    Rule(0.2, (*NUMBERS, *TIMES), "{c} = (SELECT MAX({c}) FROM events)"),
]
COLUMN_KEY_RULE = Rule(9, ("text", "boolean", "integer", "numeric", "date"), "{c}")
KEY_RULES = [
    COLUMN_KEY_RULE,
    Rule(3, TIMES, "date_trunc('{unit}', {c}); {c}::date"),
    Rule(0.5, ("timestamp",), "date_bin('{step} seconds', {c}, {v}); floor(extract(epoch FROM {c}) / {step}) * {step}"),
    Rule(2, TIMES, "extract({field} FROM {c})"),
    Rule(2, NUMBERS, "floor({c} / {width}); floor(({c} - {v}) / {width}); round({c} / {width})"),
    Rule(1, ("integer",), "{c} % 7; {c} / {step}; width_bucket({c}, 0, 100, 5)"),
    Rule(1, ("text",), "coalesce({c}, 'alpha'); {c} || '!'"),
    Rule(1.5, ALL_KINDS, "CASE WHEN {condition} THEN 'yes' ELSE 'no' END; ({condition})"),
]
RANKED_RULES = [
    Rule(5, ALL_KINDS, "COUNT(*){filter}"),
    Rule(3, ALL_KINDS, "COUNT({c}){filter}"),
    Rule(5, NUMBERS, "SUM({c}){filter}", "sum"),
    Rule(4, NUMBERS, "AVG({c}){filter}"),
    Rule(2, NUMBERS, "MIN({c}){filter}; MAX({c}){filter}", "hard"),
]
AGGREGATE_RULES = [
    *RANKED_RULES,
    Rule(3, ORDERED, "MIN({c}){filter}; MAX({c}){filter}", "hard"),
    Rule(1, NUMBERS, "MIN(5 - {c}); MAX(abs({c})); MIN(coalesce({c}, 0)); MAX(least({c}, {v}))"),
    Rule(1.5, NUMBERS, "STDDEV({c}){filter}; VAR_POP({c}); STDDEV_POP(1 - 2.0 * {c})"),
    Rule(1.5, NUMBERS, "median({c}); percentile_cont({fraction}) WITHIN GROUP (ORDER BY {c}){filter}"),
    Rule(0.7, NUMBERS, "percentile_disc({fraction}) WITHIN GROUP (ORDER BY {c}){filter}"),
    Rule(1.5, ALL_KINDS, "BOOL_AND({condition}){filter}; BOOL_OR({condition}){filter}"),
    Rule(2, ALL_KINDS, "COUNT(DISTINCT {c}){filter}"),
    Rule(1, NUMBERS, "SUM({c} - 2.0 * {n} + 1); SUM({c} - {n}); SUM(abs({c})); SUM(greatest({c}, {v}))", "sum"),
    Rule(1, NUMBERS, "SUM(CASE WHEN {condition} THEN {c} ELSE 0 END); SUM(CASE WHEN {condition} THEN 1 END)", "sum"),
    Rule(0.7, NUMBERS, "SUM(1.0 * {c} * {n}); SUM(sqrt(abs({c})))", "sum"),
    Rule(1.5, NUMBERS, "AVG({c} + {n}); AVG(3.0 * {c} - 1); AVG(coalesce({c}, 0)); AVG(({condition})::int)"),
    Rule(1, NUMBERS, "AVG({c} * (1.0 - {n})); COUNT({c} + {n}); AVG({c} / nullif({n}, 0))"),
    Rule(1, NUMBERS, "SUM({c}) / nullif(COUNT(*), 0); MAX({c}) - MIN({c}); coalesce(SUM({c}), 0)"),
    Rule(0.5, ALL_KINDS, "COUNT(*) - COUNT({c}); 100.0 * COUNT(*) / (SELECT COUNT(*) FROM events)"),
    Rule(1, NUMBERS, "MAX({c}){filter} {op} {v}; MIN({c}) = MAX({c}); AVG({c}) IS NULL", "hard"),
    Rule(0.5, ALL_KINDS, "MAX(CASE WHEN {condition} THEN 1 ELSE 0 END); MAX(CASE WHEN {condition} THEN 1 END)"),
    Rule(1.5, NUMBERS, "AVG({c}) {op} {v}; SUM({c}){filter} {op} 0; median({c}) > {v}; greatest(AVG({c}), {v})"),
    Rule(1.5, NUMBERS, "round(AVG({c})); floor(AVG({c}) / {width}); CASE WHEN AVG({c}) {op} {v} THEN COUNT(*) END"),
    Rule(1.5, ALL_KINDS, "COUNT({c}){filter} / 100; least(COUNT(DISTINCT {c}), 30); COUNT(*){filter} {op} 40"),
    Rule(0.5, ALL_KINDS, "CASE WHEN COUNT(*) > 40 THEN 'large' WHEN COUNT({c}) > 5 THEN 'small' END"),
    Rule(0.5, ("timestamp",), "AVG(extract(epoch FROM {c} - {twin})); AVG(extract(hour FROM {c}))"),
]
JOINED_RULES = [Rule(1, NUMBERS, "SUM(rate); SUM({c} * rate)", "sum"), Rule(1, NUMBERS, "AVG(rate); COUNT(label)")]
WINDOWS = [
    Aggregate("rank() OVER (ORDER BY {value} DESC)"),
    Aggregate("dense_rank() OVER (ORDER BY {value})"),
    Aggregate("COUNT({value}) OVER ()"),
    Aggregate("SUM({value}) OVER ()", "sum"),
    Aggregate("SUM({value}) OVER (ORDER BY {keys})", "sum"),
    Aggregate("lag({value}) OVER (ORDER BY {keys})"),
    Aggregate("AVG({value}) OVER (ORDER BY {keys} ROWS 2 PRECEDING)"),
]
OUTER_QUERIES = [
    "SELECT COUNT(*) AS a0, SUM(a0) AS a1, COUNT(a0) AS a2, AVG(a0) AS a3 FROM ({}) q",
    "SELECT COUNT(*) AS a0, SUM(a0) AS a1 FROM ({}) q WHERE a0 > 100.5",
    "SELECT 1 AS k_side, * FROM ({}) q UNION ALL SELECT 2, * FROM ({}) q",
]
COUNT_ROWS = Aggregate("COUNT(*)")


@dataclass(frozen=True)
class Query:
    """The names of its keys start with "k", and those of its aggregates with "a"."""

    aggregates: tuple
    keys: tuple = ()
    filters: tuple = ()
    join: str = ""
    grouping: str = ""  # ROLLUP or CUBE.
    having: tuple = ()  # An operator and a threshold, for the first aggregate.
    top: tuple = ()  # A direction and a limit, for the first aggregate.
    outer_query: str = ""
    time_zone: str = "UTC"

    @property
    def sql(self):
        keys, outputs = ", ".join(self.keys), [f"{key} AS k{index}" for index, key in enumerate(self.keys)]
        outputs += [f"grouping({keys}) AS k_set"] if self.grouping and keys else []
        outputs += [f"{aggregate.sql} AS a{index}" for index, aggregate in enumerate(self.aggregates)]
        sql = f"SELECT {'' if self.aggregates else 'DISTINCT '}{', '.join(outputs)} FROM events{self.join}"
        if self.filters:
            sql += f" WHERE {' AND '.join(self.filters)}"
        if keys and self.aggregates:
            sql += f" GROUP BY {self.grouping} ({keys})" if self.grouping else f" GROUP BY {keys}"
        if self.having:
            sql += f" HAVING {self.aggregates[0].sql} {self.having[0]} {self.having[1]}"
        if self.top:
            sql += f" ORDER BY a0 {self.top[0]} NULLS LAST LIMIT {self.top[1]}"
        return self.outer_query.replace("{}", sql) or sql

    def list_simplifications(self):
        """Return the queries that lack one of this one's parts."""
        names = ("outer_query", "having", "top", "grouping", "time_zone", "join")
        queries = [replace(self, **{name: getattr(Query, name)}) for name in names]
        for name in ("filters", "keys", "aggregates")[: 2 + (len(self.aggregates) > 1)]:
            parts = getattr(self, name)
            queries += [replace(self, **{name: parts[:index] + parts[index + 1 :]}) for index in range(len(parts))]
        return [query for query in [*queries, replace(self, aggregates=(COUNT_ROWS,))] if query != self]


def format_literal(column, value):
    if column.kind == "text":
        return "'" + value.replace("'", "''") + "'"
    return f"{column.type_name} '{value}'" if column.kind in TIMES else f"({value})"


class QueryGenerator:
    def __init__(self, random, columns, lookup_names):
        self._random, self._lookup_names = random, lookup_names
        self._columns = [column for column in columns if column.literals]
        self._used_columns, self._max_bucket_count = [], 0
        self._row_index = 0  # Most of a query's literals are from this row, so that its filters match together.

    def _choose_column(self, kinds):
        """Often return a column that the query already uses, which takes other paths in the models."""
        columns = [column for column in self._used_columns if column.kind in kinds and self._random.random() < 0.2]
        self._used_columns.append(
            self._random.choice(columns or [each for each in self._columns if each.kind in kinds])
        )
        return self._used_columns[-1]

    def _draw_widths(self, column):
        values = column.literals.values()
        span = max(values) - min(values) if column.kind in NUMBERS + TIMES else 0
        width = (span.total_seconds() if column.kind in TIMES else float(span)) / self._max_bucket_count
        unit = self._random.choice([name for name, seconds in UNIT_SECONDS.items() if seconds > width][:3] or ["year"])
        width *= self._random.choice([1, 5])
        return {"unit": unit, "width": f"{float(f'{width or 1:.1g}')}", "step": math.ceil(width) + 1}

    def _fill_template(self, template, column):
        random = self._random
        values = random.choices(list(column.literals.values()), k=2)
        if random.random() < 0.7:
            values[0] = column.literals.get(self._row_index, values[0])
        values = [format_literal(column, value) for value in (sorted(values) if "{w}" in template else values)]
        has_filter = "{filter}" in template and random.random() < 0.12
        return template.format(
            c=column.name,
            v=values[0],
            w=values[1],
            n=self._choose_column(NUMBERS).name if "{n}" in template else "",
            twin=self._choose_column((column.kind,)).name if "{twin}" in template else "",
            op=random.choice(["<", "<=", ">", ">=", "<", ">", "=", "<>"]),
            field=random.choice(["dow", "day", "month", "week", "year"] + ["hour"] * 2 * (column.kind != "date")),
            fraction=random.choice([0, 0.01, 0.25, 0.9, 0.999, 1]),
            condition=self._draw_filter() if "{condition}" in template else "",
            filter=f" FILTER (WHERE {self._draw_filter()})" if has_filter else "",
            **self._draw_widths(column),
        )

    def _expand_rule(self, rules):
        rules = [rule for rule in rules if any(column.kind in rule.kinds for column in self._columns)]
        (rule,) = self._random.choices(rules, [rule.weight for rule in rules])
        column = self._choose_column(rule.kinds)
        has_many_groups = rule is COLUMN_KEY_RULE and not (column.is_category and column.cardinality < 300)
        if has_many_groups and (self._max_bucket_count < 100 or self._random.random() < 0.6):
            return self._expand_rule(rules)
        return Aggregate(self._fill_template(self._random.choice(rule.templates.split("; ")), column), rule.claim)

    def _draw_filter(self):
        if self._random.random() > 0.15:
            return self._expand_rule(FILTER_RULES).sql
        return self._random.choice(["({} OR {})", "NOT ({} AND {})"]).format(self._draw_filter(), self._draw_filter())

    def _add_join(self, query):
        random, name = self._random, self._random.choice(self._lookup_names)
        key = name.removeprefix("by_")
        if random.random() < 0.3:
            condition = f"{key} {random.choice(['IN', 'NOT IN'])} (SELECT code FROM {name} WHERE label = 'x')"
            return replace(query, filters=(*query.filters, condition))
        query = replace(query, join=f" {random.choice(['', 'LEFT '])}JOIN {name} ON code = {key}")
        if random.random() < 0.6:
            query = replace(query, keys=("label", *query.keys[:1]))
        return replace(query, aggregates=(self._expand_rule(JOINED_RULES),)) if random.random() < 0.5 else query

    def _add_selection(self, query):
        random, ranked = self._random, self._expand_rule(RANKED_RULES)
        window = random.choice(WINDOWS)
        window = window._replace(sql=window.sql.format(value=ranked.sql, keys=", ".join(query.keys)))
        options = [
            {"having": (random.choice([">", ">=", "<", "<="]), random.choice([0, 1, 50, 1000, 20_000, -100]))},
            {"top": (random.choice(["DESC", "DESC", "ASC"]), random.choice([1, 3, 10]))},
            {"outer_query": random.choice(OUTER_QUERIES)},
            {"grouping": random.choice(["ROLLUP", "CUBE"]), "aggregates": query.aggregates},
            {"aggregates": (window,)},
            {"aggregates": ()},
        ]
        (changes,) = random.choices(options, [2, 4, 1, 1, 1, 1])
        return replace(query, **{"aggregates": (ranked, *query.aggregates[1:])} | changes)

    def generate_query(self):
        random, self._used_columns = self._random, []
        self._row_index = random.choice(list(self._columns[0].literals))
        (key_count,) = random.choices(range(4), [6, 10, 3, 0.5])
        self._max_bucket_count = 15 if key_count > 1 else 200
        query = Query(
            keys=tuple(dict.fromkeys(self._expand_rule(KEY_RULES).sql for _ in range(key_count))),
            filters=tuple(self._draw_filter() for _ in range(random.choice([0, 0, 1, 1, 1, 2, 2, 3]))),
            aggregates=tuple(self._expand_rule(AGGREGATE_RULES) for _ in range(random.choice([1, 1, 2, 3]))),
            time_zone=random.choice(["UTC"] * 6 + ["America/Chicago", "Asia/Kathmandu"]),
        )
        if self._lookup_names and random.random() < 0.1:
            query = self._add_join(query)
        return self._add_selection(query) if query.keys and random.random() < 0.5 else query
