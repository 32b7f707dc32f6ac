"""Checks a history against the four promises. Every `violation_count` must be 0."""

from typing import Any

from benchmarks.scale.history import History
from draftmark.bench.significance import run_coverage_tests, select_failed_tests

FRESHNESS_S = 30.0
CLOCK_ERROR_S = 0.1  # Between hosts.
_MIN_TESTED_QUERY_COUNT = 10
_TOTALS_TOLERANCE = 1e-9  # Float sums depend on the order of addition.


def check_promises(history: History) -> list[dict[str, Any]]:
    missing_records = _find_missing_records(history)
    if "probes" not in history.kinds:
        return missing_records
    queries = "SELECT host, sent_s, sent_s + latency_s AS answered_s, status, watermark FROM queries"
    history.database.execute(f"""
        CREATE OR REPLACE TABLE answers AS FROM (
            SELECT host, sent_s, answered_s, status, watermark FROM probes
            {f"UNION ALL {queries}" if "queries" in history.kinds else ""})
        WHERE status IN ('complete', 'stale', 'partial')""")
    checks = {
        "2: an answer states its watermark": history.read_row(
            "SELECT count(*) AS checked_count, count(*) - count(watermark) AS violation_count FROM answers"
        ),
        "3: a complete answer covers the rows acknowledged 30 s earlier": _check_order(
            history, "SELECT acknowledged_s AS time_s, watermark FROM batches", FRESHNESS_S, "status = 'complete'"
        ),
        "4: no watermark is older than one answered earlier to any client": _check_order(
            history, "SELECT answered_s AS time_s, watermark FROM answers", CLOCK_ERROR_S, "true"
        ),
    }
    if not missing_records:
        checks["1: COUNT(*) holds every acknowledged row at its watermark, and no other"] = _check_counts(history)
    if {"exact", "generated"} <= history.kinds:
        checks["1: exact totals equal those of the generator's rows"] = _check_totals(history)
    if "cells" in history.kinds:
        checks["2: each query class is covered at its confidence"] = _check_class_coverage(history)
        checks["2: no size band is covered significantly below its confidence"] = _check_band_coverage(history)
    return missing_records + [{"promise": name} | result for name, result in sorted(checks.items())]


def check_progress(history: History) -> list[dict[str, Any]]:
    """A cluster that refuses every query breaks no promise, and neither does a history without answers."""
    if not (kinds := history.kinds & {"probes", "queries"}):
        return []
    statuses = " UNION ALL ".join(f"SELECT status FROM {kind}" for kind in sorted(kinds))
    result = history.read_row(f"""
        SELECT count(*) AS checked_count,
            count(*) FILTER (status NOT IN ('complete', 'partial')) + (count(*) FILTER (status = 'complete') = 0)::INT
                AS violation_count
        FROM ({statuses})""")
    return [{"promise": "progress: no answer is stale or refused, and some are complete"} | result]


def _find_missing_records(history: History) -> list[dict[str, Any]]:
    """Return one violation for each `ingest` run whose acknowledgements do not add up to its planned rows."""

    def read_row_counts(kind: str, aggregate: str) -> dict[str, int]:
        sql = f"SELECT run, {aggregate}(row_count) FROM {kind} GROUP BY run"
        return dict(history.database.sql(sql).fetchall()) if kind in history.kinds else {}

    recorded_counts = read_row_counts("batches", "sum")
    return [
        {
            "promise": f"1: COUNT(*) is UNCHECKED, a producer's records are missing: run '{run}' has "
            f"acknowledgements for {recorded_counts.get(run, 0):,} of {planned_count:,} rows",
            "checked_count": 0,
            "violation_count": 1,
        }
        for run, planned_count in sorted(read_row_counts("plans", "max").items())
        if recorded_counts.get(run, 0) < planned_count
    ]


def _check_order(history: History, events_sql: str, delay_s: float, condition: str) -> dict[str, Any]:
    """Count the answers whose watermark is before that of an event `delay_s` or more before they were sent."""
    return history.read_row(f"""
        WITH floors AS (SELECT time_s, max(watermark) OVER (ORDER BY time_s) AS floor FROM ({events_sql}))
        SELECT count(*) AS checked_count, count(*) FILTER (watermark < floor) AS violation_count
        FROM answers ASOF JOIN floors ON sent_s - {delay_s} >= time_s WHERE {condition}""")


def _check_class_coverage(history: History) -> dict[str, Any]:
    """Require the confidence of each class, per cell and per query. A sampled cell represents `cell_count` cells."""
    return history.read_row("""
        WITH scored_queries AS (
            SELECT run, query_class, confidence, query_index,
                sum(cell_count * is_covered::INT) AS covered_count, sum(cell_count) AS total_count
            FROM cells WHERE row_count > 0 GROUP BY ALL),
        classes AS (
            SELECT run, query_class, confidence,
                least(sum(covered_count) / sum(total_count), avg(covered_count / total_count)) AS coverage
            FROM scored_queries GROUP BY ALL)
        SELECT count(*) AS checked_count, count(*) FILTER (coverage < confidence) AS violation_count FROM classes""")


def _check_band_coverage(history: History) -> dict[str, Any]:
    """Test each size band of each run, by query class and over all classes."""
    cells = history.read_table("FROM cells")
    tests = [
        test
        for columns in (["run"], ["run", "query_class"])
        for test in run_coverage_tests(cells, columns, _MIN_TESTED_QUERY_COUNT)
    ]
    return {"checked_count": len(tests), "violation_count": len(select_failed_tests(tests))}


def _check_counts(history: History) -> dict[str, Any]:
    """The true count is between the rows that must be visible at the watermark and the rows that may be."""
    return history.read_row("""
        WITH bounds AS (
            SELECT seen.watermark,
                coalesce(sum(row_count) FILTER (batches.watermark <= seen.watermark), 0) AS min_count,
                coalesce(sum(row_count) FILTER (first_watermark <= seen.watermark), 0) AS max_count
            FROM (SELECT DISTINCT watermark FROM probes) AS seen,
                (SELECT first_watermark, watermark, sum(row_count) AS row_count FROM batches GROUP BY ALL) AS batches
            GROUP BY ALL)
        SELECT count(*) AS checked_count, count(*) FILTER (high < min_count OR low > max_count) AS violation_count
        FROM probes JOIN bounds USING (watermark) WHERE status <> 'partial'""")


def _check_totals(history: History) -> dict[str, Any]:
    def select_cells(kind: str) -> str:
        cells = f"UNPIVOT {kind} ON COLUMNS(* EXCLUDE (key, run, host))"
        return f"SELECT key, name, sum(value) AS {kind}_value FROM ({cells}) GROUP BY ALL"

    return history.read_row(f"""
        SELECT count(*) AS checked_count, count(*) FILTER (NOT coalesce(
            abs(exact_value - generated_value) <= IF(name LIKE 'sum%', {_TOTALS_TOLERANCE}, 0) * abs(generated_value),
            false)) AS violation_count
        FROM ({select_cells("exact")}) FULL JOIN ({select_cells("generated")}) USING (key, name)""")
