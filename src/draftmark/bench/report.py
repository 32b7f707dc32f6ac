"""Benchmark reports: JSON-ready rows, printed as text tables."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from rich import box
from rich.console import Console
from rich.table import Table

Rows = list[dict[str, Any]]


def summarize_latencies(latencies_s: Sequence[float] | np.ndarray) -> dict[str, float]:
    quantiles_s = np.quantile(latencies_s, [0.5, 0.9, 0.99, 1], method="higher").tolist()
    return {
        name: 1000 * value for name, value in zip(("p50_ms", "p90_ms", "p99_ms", "max_ms"), quantiles_s, strict=True)
    }


def print_report(report: Mapping[str, Any]) -> None:
    """Print each list of rows in `report` as a table, then all other entries as name and value."""
    console = Console(width=260, highlight=False, markup=False)
    for name, rows in report.items():
        if isinstance(rows, list) and rows:
            table = Table(title=name, title_justify="left", box=box.SIMPLE_HEAD, pad_edge=False, show_edge=False)
            column_names = list(dict.fromkeys(column_name for row in rows for column_name in row))
            for column_name in column_names:
                table.add_column(column_name.replace("_", "\n"), justify="right", no_wrap=True)
            for row in rows:
                table.add_row(*(_format_value(row.get(column_name)) for column_name in column_names))
            console.print(table, "")
    for name, value in report.items():
        if not isinstance(value, list):
            console.print(f"{name}: {_format_value(value)}")


def _format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.2f}" if abs(value) >= 10 else f"{value:.3f}"
    return "-" if value is None else f"{value:,}" if type(value) is int else str(value)
