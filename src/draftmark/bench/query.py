"""A benchmark query: its SQL text, the SQL of its truth, and the labels by which its results are reported."""

from typing import Literal

import msgspec
import numpy as np

# "derived" is an expression over COUNT, SUM and AVG, such as a ratio. "other" is any other output, such as MAX.
Function = Literal["count", "sum", "avg", "derived", "other"]
ADDITIVE_FUNCTIONS: tuple[Function, ...] = ("count", "sum", "avg")


def format_literal(value: str | float) -> str:
    if isinstance(value, str):
        return "'" + value.replace("'", "''") + "'"
    return str(value) if isinstance(value, int) else np.format_float_positional(value, 4, trim="0")


class Aggregate(msgspec.Struct, frozen=True):
    """`column` is the argument of an additive function, None for COUNT(*), and otherwise the whole expression.

    `is_signed` says that the argument may have negative values.
    """

    function: Function
    column: str | None = None
    is_signed: bool = False

    @property
    def sql(self) -> str:
        if self.function in ADDITIVE_FUNCTIONS:
            return f"{self.function.upper()}({self.column or '*'})"
        return str(self.column)

    def list_statistics(self, counts_nonzero_values: bool) -> dict[str, str]:
        """Return the SQL of each statistic from which the value, its magnitude and its cell size follow."""
        if self.function not in ("sum", "avg"):
            return {"value": self.sql}
        statistics = {"count": f"COUNT({self.column})", "sum": f"SUM({self.column})"}
        if self.is_signed:
            statistics["negative_sum"] = f"SUM({self.column}) FILTER (WHERE {self.column} < 0)"
        if counts_nonzero_values:
            statistics["nonzero_count"] = f"COUNT(*) FILTER (WHERE {self.column} <> 0)"
        return statistics


class BenchmarkQuery(msgspec.Struct, frozen=True):
    """The outputs are the keys of `group_by`, then `aggregates`. `limit` keeps the largest of the first aggregate.

    `filter_count` excludes the time range and the keys of a drill-down. With `counts_nonzero_values`, the size of a
    SUM or AVG cell is its number of nonzero values instead of its number of rows.
    """

    query_class: str
    table: str
    aggregates: tuple[Aggregate, ...]
    conditions: tuple[str, ...] = ()
    group_by: tuple[str, ...] = ()
    limit: int | None = None
    filter_count: int = 0
    mix: str = ""
    counts_nonzero_values: bool = False
    has_having_clause: bool = False

    @property
    def sql(self) -> str:
        values = [f"{aggregate.sql} AS value_{index}" for index, aggregate in enumerate(self.aggregates)]
        return self.format_select(values) + (
            f" ORDER BY value_0 DESC NULLS LAST LIMIT {self.limit}" if self.limit else ""
        )

    @property
    def statistics(self) -> dict[str, str]:
        """The SQL of a group's row count, and of each aggregate's statistics with its index as their suffix."""
        return {"row_count": "COUNT(*)"} | {
            f"{name}_{index}": expression
            for index, aggregate in enumerate(self.aggregates)
            for name, expression in aggregate.list_statistics(self.counts_nonzero_values).items()
        }

    @property
    def truth_sql(self) -> str:
        return self.format_select([f"{expression} AS {name}" for name, expression in self.statistics.items()])

    @property
    def is_additive(self) -> bool:
        """Whether the results of `truth_sql` on disjoint sets of rows can be added."""
        return all(aggregate.function in ADDITIVE_FUNCTIONS for aggregate in self.aggregates)

    @property
    def key_names(self) -> list[str]:
        return [f"key_{index}" for index in range(len(self.group_by))]

    def format_select(self, values: list[str]) -> str:
        keys = [f"{expression} AS {name}" for expression, name in zip(self.group_by, self.key_names, strict=True)]
        sql = f"SELECT {', '.join(keys + values)} FROM {self.table}"
        if self.conditions:
            sql += f" WHERE {' AND '.join(self.conditions)}"
        if self.group_by:
            sql += f" GROUP BY {', '.join(self.group_by)}"
        return sql
