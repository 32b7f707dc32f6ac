"""Summaries of scored cells, as JSON-ready rows and as text tables."""

from collections.abc import Mapping, Sequence
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
from rich import box
from rich.console import Console
from rich.table import Table

from draftmark.bench.scoring import SIZE_BANDS

Rows = list[dict[str, Any]]

# Name -> (grouping columns, minimum matching rows). Empty groups are trivially covered, so only one section has them.
_SECTIONS: dict[str, tuple[tuple[str, ...], int]] = {
    "all cells": ((), 1),
    "cells with 10,000+ rows": ((), 10_000),
    "cells with 100,000+ rows": ((), 100_000),
    "by size band": (("size_band",), 0),
    "by class": (("query_class",), 1),
    "by class and size band": (("query_class", "size_band"), 1),
    "by function": (("function",), 1),
    "by filter count": (("filter_count",), 1),
    "by class, 10,000+ rows": (("query_class",), 10_000),
    "by function, 10,000+ rows": (("function",), 10_000),
    "by filter count, 10,000+ rows": (("filter_count",), 10_000),
    "by column, 10,000+ rows": (("column",), 10_000),
}


def summarize_cells(cells: pa.Table, group_columns: Sequence[str] = (), min_row_count: int = 1) -> Rows:
    """Return one row of statistics per group of cells. Shares and errors are percentages.

    The query_ statistics weight each query equally; the others weight each cell equally. All but cover_99 and
    query_cover_99 describe the answers at confidence 0.95.
    """
    keys = "".join(f'"{name}", ' for name in group_columns)
    statement = f"""
        WITH weighted AS (
            SELECT *, 1 / count(*) OVER (PARTITION BY {keys} query_index, confidence) AS weight,
                confidence = 0.95 AS at_95, confidence = 0.99 AS at_99
            FROM cells WHERE row_count >= {min_row_count})
        SELECT {keys}
            count(DISTINCT query_index) AS queries,
            count(*) FILTER (at_95) AS cells,
            100 * avg(is_covered::INT) FILTER (at_95) AS cover_95,
            100 * avg(is_covered::INT) FILTER (at_99) AS cover_99,
            100 * sum(weight * is_covered::INT) FILTER (at_95) / sum(weight) FILTER (at_95) AS query_cover_95,
            100 * sum(weight * is_covered::INT) FILTER (at_99) / sum(weight) FILTER (at_99) AS query_cover_99,
            100 * avg((relative_error <= 0.02)::INT) FILTER (at_95) AS within_2,
            100 * sum(weight * (relative_error <= 0.02)::INT) FILTER (at_95) / sum(weight) FILTER (at_95)
                AS query_within_2,
            100 * quantile_disc(relative_error, 0.5) FILTER (at_95) AS median_error,
            100 * quantile_disc(half_width, 0.5) FILTER (at_95) AS median_half_width,
            100 * avg((magnitude_error <= 0.02)::INT) FILTER (at_95) AS magnitude_within_2,
            100 * quantile_disc(magnitude_error, 0.5) FILTER (at_95) AS magnitude_error,
            count(*) FILTER (at_95 AND is_missing) AS missing
        FROM weighted GROUP BY ALL"""
    with duckdb.connect(config={"threads": 4}) as database:
        rows = database.register("cells", cells).sql(statement).to_arrow_table().to_pylist()
    return sort_rows(rows, group_columns)


def sort_rows(rows: Rows, column_names: Sequence[str]) -> Rows:
    def build_key(row: dict[str, Any]) -> list[Any]:
        return [SIZE_BANDS.index(row[name]) if name == "size_band" else row[name] for name in column_names]

    return sorted(rows, key=build_key)


def summarize_sections(cells: pa.Table) -> dict[str, Rows]:
    return {name: summarize_cells(cells, *section) for name, section in _SECTIONS.items()}


def summarize_latencies(latencies_s: Sequence[float] | np.ndarray) -> dict[str, float]:
    quantiles_s = np.quantile(latencies_s, [0.5, 0.9, 0.99, 1], method="higher").tolist()
    return {
        name: 1000 * value for name, value in zip(("p50_ms", "p90_ms", "p99_ms", "max_ms"), quantiles_s, strict=True)
    }


def print_report(report: Mapping[str, Any]) -> None:
    """Print each list of rows in `report` as a table, then all other entries as name and value."""
    console = Console(width=200, highlight=False, markup=False)
    for name, rows in report.items():
        if isinstance(rows, list) and rows:
            table = Table(title=name, title_justify="left", box=box.SIMPLE_HEAD, pad_edge=False, show_edge=False)
            for column_name in rows[0]:
                table.add_column(column_name.replace("_", "\n"), justify="right", no_wrap=True)
            for row in rows:
                table.add_row(*map(_format_value, row.values()))
            console.print(table, "")
    for name, value in report.items():
        if not isinstance(value, list):
            console.print(f"{name}: {_format_value(value)}")


def _format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.1f}" if abs(value) >= 10 else f"{value:.3f}"
    return "-" if value is None else f"{value:,}" if type(value) is int else str(value)
