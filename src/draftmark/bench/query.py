"""A benchmark query: its SQL text and the labels by which its results are reported."""

from typing import Literal

import msgspec

Function = Literal["count", "sum", "avg"]


class Aggregate(msgspec.Struct, frozen=True):
    """`column` is None for COUNT(*). `is_signed` says that the column has negative values."""

    function: Function
    column: str | None = None
    is_signed: bool = False


class Query(msgspec.Struct, frozen=True):
    """The result columns are key_0, key_1, ... and value_0, value_1, ...; `limit` keeps the largest value_0.

    `filter_count` excludes the time range and the keys of a drill-down.
    """

    query_class: str
    table: str
    aggregates: tuple[Aggregate, ...]
    conditions: tuple[str, ...] = ()
    group_by: tuple[str, ...] = ()
    limit: int | None = None
    filter_count: int = 0

    @property
    def sql(self) -> str:
        values = [
            f"{aggregate.function.upper()}({aggregate.column or '*'}) AS value_{index}"
            for index, aggregate in enumerate(self.aggregates)
        ]
        return self.format_select(values) + (
            f" ORDER BY value_0 DESC NULLS LAST LIMIT {self.limit}" if self.limit else ""
        )

    @property
    def truth_sql(self) -> str:
        """The additive statistics of every group, from which each aggregate and its sum of magnitudes follow."""
        values = {"row_count": "COUNT(*)"}
        for aggregate in self.aggregates:
            if column := aggregate.column:
                values[f"count_{column}"] = f"COUNT({column})"
                if aggregate.function != "count":
                    values[f"sum_{column}"] = f"SUM({column})"
                    if aggregate.is_signed:
                        values[f"negative_sum_{column}"] = f"SUM({column}) FILTER (WHERE {column} < 0)"
        return self.format_select([f"{expression} AS {name}" for name, expression in values.items()])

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
