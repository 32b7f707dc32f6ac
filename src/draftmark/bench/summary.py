"""Statistics of scored cells, per cell and per query."""

from collections.abc import Sequence

import duckdb
import numpy as np
import pyarrow as pa

from draftmark.bench.report import Rows
from draftmark.bench.scoring import SIZE_BANDS

# A covered cell without rows is trivially right. It counts only in its own size band, or it would inflate coverage.
NONTRIVIAL_CELLS = "row_count > 0 OR NOT is_covered"

# Name -> (the flag whose percentage is reported, the cells that count).
_SHARES = {
    "cover_95": ("is_covered", "at_95 AND NOT is_refused"),
    "cover_99": ("is_covered", "confidence = 0.99 AND NOT is_refused"),
    "within_2": ("is_accurate", "is_judged"),
    "certified": ("is_certified", "is_judged"),
    "gross": ("is_gross_miss", "at_95 AND NOT is_refused AND row_count >= 10000"),
    "gross_small": ("is_gross_miss", "at_95 AND NOT (is_refused OR is_missing) AND row_count BETWEEN 1 AND 9999"),
    "net_within_2": ("is_accurate_to_truth", "is_judged"),
    "marked_10k": ("is_marked", "is_group AND is_large_group AND NOT is_refused"),
}
_PER_QUERY_SHARES = ("cover_95", "cover_99", "within_2", "certified", "gross")
_COUNTS = {
    "zero_width_misses": "at_95 AND is_zero_width_miss",
    "missing": "is_group AND is_missing",
    "empty_marked": "is_group AND is_empty_group AND is_marked",
    "empty_unmarked": "is_group AND is_empty_group AND NOT is_marked",
    "wrongly_marked": "is_group AND is_wrongly_marked",
    "listed_groups": "is_group AND NOT is_missing AND NOT is_refused",
}


def query_cells(cells: pa.Table, statement: str) -> pa.Table:
    """Run `statement` in DuckDB on the table `cells`."""
    with duckdb.connect(config={"threads": 1}) as database:
        return database.register("cells", cells).sql(statement).to_arrow_table()


def summarize_cells(cells: pa.Table, group_columns: Sequence[str] = (), min_row_count: int | None = None) -> Rows:
    """Return one row of statistics per group of cells. Shares and errors are percentages.

    The query_ statistics weight each query equally; the others weight each cell equally. All but cover_99 and
    query_cover_99 describe the answers at confidence 0.95. Without `min_row_count`, NONTRIVIAL_CELLS count.
    """
    keys = "".join(f'"{name}", ' for name in group_columns)
    conditions = {"cells": "at_95", **_COUNTS}
    statistics = []
    for name, (flag, population) in _SHARES.items():
        conditions |= {f"{name}_count": f"{flag} AND {population}", f"{name}_total": population}
        statistics.append(f"100 * sum({name}_count) / nullif(sum({name}_total), 0) AS {name}")
        if name in _PER_QUERY_SHARES:
            statistics.append(f"100 * avg({name}_count / nullif({name}_total, 0)) AS query_{name}")
    statistics += [f"sum({name})::BIGINT AS {name}" for name in _COUNTS]
    counts = [f"sum(cell_count * ({condition})::INT) AS {name}" for name, condition in conditions.items()]
    summary = query_cells(
        cells,
        f"""
        WITH labelled AS (
            SELECT *, confidence = 0.95 AS at_95, at_95 AND value_index = 0 AS is_group,
                at_95 AND NOT (is_refused AND function = 'other') AS is_judged
            FROM cells WHERE {NONTRIVIAL_CELLS if min_row_count is None else f"row_count >= {min_row_count}"}),
        queries AS (
            SELECT {keys} query_index, {", ".join(counts)}, bool_or(is_refused) AS is_refused,
                flatten(list([magnitude_error, half_width, cell_count])
                    FILTER (at_95 AND NOT is_refused AND row_count > 0)) AS errors
            FROM labelled GROUP BY {keys} query_index)
        SELECT {keys} count(*) AS queries, count(*) FILTER (is_refused) AS refused, sum(cells)::BIGINT AS cells,
            {", ".join(statistics)}, coalesce(flatten(list(errors)), []) AS errors
        FROM queries GROUP BY ALL""",
    )
    medians = [_compute_medians(errors.values.to_numpy().reshape(-1, 3)) for errors in summary["errors"]]
    rows = [row | more for row, more in zip(summary.drop_columns("errors").to_pylist(), medians, strict=True)]
    return sort_rows(rows, group_columns)


def _compute_medians(errors: np.ndarray) -> dict[str, float | None]:
    """Each row of `errors` is (error, half-width, weight)."""
    return {
        name: 100 * float(np.quantile(errors[:, index], 0.5, method="inverted_cdf", weights=errors[:, 2]))
        if len(errors)
        else None
        for index, name in enumerate(("median_error", "median_half_width"))
    }


def sort_rows(rows: Rows, column_names: Sequence[str]) -> Rows:
    return sorted(
        rows,
        key=lambda row: [SIZE_BANDS.index(row[name]) if name == "size_band" else row[name] for name in column_names],
    )
