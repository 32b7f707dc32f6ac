"""Queries that are given as SQL text, and the derivation of their truth."""

import re
from importlib.resources import files

import sqlglot
from sqlglot import exp

from draftmark.bench.query import Aggregate, BenchmarkQuery, Function

_FUNCTIONS: dict[type, Function] = {exp.Count: "count", exp.Sum: "sum", exp.Avg: "avg"}
_DIALECT = "duckdb"


class WrittenQuery(BenchmarkQuery, frozen=True):
    """The product receives `statement` unchanged. Its truth omits HAVING, ORDER BY and LIMIT."""

    statement: str = ""

    @property
    def sql(self) -> str:
        return self.statement

    def format_select(self, values: list[str]) -> str:
        select = _parse_select(self.statement)
        for clause in ("having", "order", "limit"):
            select.set(clause, None)
        keys = [f"{expression} AS {name}" for expression, name in zip(self.group_by, self.key_names, strict=True)]
        if not any(map(_list_aggregate_calls, select.expressions)):
            values = ["1 AS row_count", *values[1:]]
        return select.select(*keys, *values, append=False, dialect=_DIALECT).sql(_DIALECT)


def parse_query(query_class: str, table: str, statement: str) -> WrittenQuery:
    """The keys of `statement` are its leading outputs without an aggregate or window function, except the last."""
    select = _parse_select(statement)
    outputs = [output.unalias() for output in select.expressions]
    is_value = [output.find(exp.AggFunc, exp.Window) is not None for output in outputs[:-1]]
    key_count = [*is_value, True].index(True)
    limit = select.args.get("limit")
    return WrittenQuery(
        query_class,
        table,
        tuple(map(_classify_output, outputs[key_count:])),
        group_by=tuple(output.sql(_DIALECT) for output in outputs[:key_count]),
        limit=int(limit.expression.name) if limit else None,
        has_having_clause=select.args.get("having") is not None,
        statement=statement,
    )


def read_queries(file_name: str, table: str) -> list[BenchmarkQuery]:
    """Parse a file of `statements/`. A comment names each statement, and {table} stands for the table name."""
    text = (files("draftmark.bench") / "statements" / file_name).read_text("utf-8").replace("{table}", table)
    return [parse_query(name, table, statement) for name, statement in re.findall(r"-- (\w+)\n([^;]+);", text)]


def _parse_select(statement: str) -> exp.Select:
    return sqlglot.parse_one(statement, dialect=_DIALECT).assert_is(exp.Select)


def _list_aggregate_calls(output: exp.Expression) -> list[exp.AggFunc]:
    return [call for call in output.find_all(exp.AggFunc) if not isinstance(call.parent, exp.Window)]


def _classify_output(output: exp.Expression) -> Aggregate:
    calls = _list_aggregate_calls(output)
    if not calls or output.find(exp.Distinct) or any(type(call) not in _FUNCTIONS for call in calls):
        return Aggregate("other", output.sql(_DIALECT))
    source = output.root().args["from_"].this
    if type(output) not in _FUNCTIONS or isinstance(source, exp.Subquery):
        return Aggregate("derived", output.sql(_DIALECT))
    argument = None if isinstance(output.this, exp.Star) else output.this.sql(_DIALECT)
    return Aggregate(_FUNCTIONS[type(output)], argument, is_signed=True)
