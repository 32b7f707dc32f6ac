"""Summarizes a history by phase. A phase is a named time range: each run, and any that the caller adds."""

from typing import Any, NamedTuple

import numpy as np
import pyarrow.compute as pc

from benchmarks.scale.breakdown import break_down_phase, prepare_spans
from benchmarks.scale.history import History
from benchmarks.scale.promises import check_progress, check_promises
from draftmark.bench.report import Rows, summarize_latencies
from draftmark.bench.summary import summarize_cells

_GATEWAY_ROLE = "gateway"
# (Grouping column, minimum row count of a cell).
_ACCURACY_SECTIONS = (("mix", 1), ("mix", 10_000), ("mix", 100_000), ("size_band", 0), ("query_class", 1))
# A refused, partial or stale answer counts as an infinite latency.
_TIMED_QUERIES = """
    SELECT *, IF(status = 'complete', latency_s, 'inf') AS result_s FROM queries
    WHERE sent_s BETWEEN $start_s AND $end_s AND NOT is_warmup"""
_BATCHES = """
    WITH served AS (SELECT watermark, min(answered_s) AS served_s FROM probes WHERE status IN ('complete', 'stale')
        GROUP BY ALL)
    SELECT row_count, acknowledged_s - sent_s AS acknowledgement_s,
        greatest(coalesce(served_s, 'inf') - acknowledged_s, 0) AS visibility_s
    FROM batches ASOF LEFT JOIN served ON batches.watermark <= served.watermark
    WHERE acknowledged_s BETWEEN $start_s AND $end_s"""
_ROLES = """
    SELECT role, count(*) AS hosts, sum(core_count)::INT AS cores, sum(process_count)::INT AS processes,
        sum(server_cpu_s / span_s) AS server_cores, sum(busy_cpu_s / span_s) AS busy_cores,
        max(busy_cpu_s / span_s) AS max_host_cores,
        100 * max(steal_cpu_s / span_s / core_count) AS max_steal_percent,
        sum(sent_bytes / span_s) / 1e6 AS sent_mb_per_s,
        sum(received_bytes / span_s) / 1e6 AS received_mb_per_s, max(memory_bytes) / 1e9 AS max_memory_gb,
        max(peak_rss_bytes) / 1e9 AS peak_rss_gb, max(anonymous_rss_bytes) / 1e9 AS max_anonymous_rss_gb
    FROM (
        SELECT role, max(time_s) - min(time_s) AS span_s, max(COLUMNS('_count|memory|rss')),
            max(COLUMNS('cpu|sent|received')) - min(COLUMNS('cpu|sent|received')) AS "\\0"
        FROM hosts WHERE time_s BETWEEN $start_s AND $end_s GROUP BY role, host HAVING span_s > 0)
    GROUP BY role ORDER BY role"""
_MODELS = """
    SELECT max(row_count) AS row_count, min(window_count) AS min_windows, avg(window_count) AS mean_windows,
        max(window_count) AS max_windows, max(delta_count) AS max_deltas,
        100 * max(model_bytes / nullif(raw_bytes, 0)) AS max_model_percent,
        100 * (max(model_wire_bytes) - min(model_wire_bytes)) / nullif(max(raw_bytes) - min(raw_bytes), 0)
            AS fetched_percent,
        max(under_replicated_shard_count) AS max_under_replicated, count(DISTINCT controller) AS controllers,
        string_agg(DISTINCT training_state) AS training_states
    FROM status WHERE time_s BETWEEN $start_s AND $end_s"""
_TRAFFIC = """
    SELECT (max(raw_bytes) - min(raw_bytes)) / 1e9 AS raw_gb, max(time_s) - min(time_s) AS span_s,
        (max(COLUMNS('sent_(.*)')) - min(COLUMNS('sent_(.*)'))) / 1e9 AS "\\1_gb"
    FROM status WHERE time_s BETWEEN $start_s AND $end_s"""
_HARDWARE = """
    WITH speeds AS (SELECT 1000 * reference_cpu_s AS reference_cpu_ms, copy_bytes_per_s / 1e9 AS copy_gb_per_s,
        1000 * fsync_s AS fsync_ms FROM hardware)
    SELECT name, min(value) AS min, median(value) AS median, max(value) AS max
    FROM (UNPIVOT speeds ON COLUMNS(*)) GROUP BY name ORDER BY name"""
_BALANCE = """
    SELECT run, count(*) AS nodes, sum(disk_bytes) / 1e9 AS disk_gb,
        max(disk_bytes) / avg(disk_bytes) AS fullest_to_mean,
        max(disk_bytes - model_bytes) / avg(disk_bytes - model_bytes) AS without_models,
        avg(pss_bytes) / 2 ** 20 AS pss_mib
    FROM nodes GROUP BY run ORDER BY run"""


class Phase(NamedTuple):
    name: str
    start_s: float
    end_s: float


def build_report(history: History, extra_phases: list[Phase]) -> dict[str, Rows]:
    report: dict[str, Rows] = {}
    if "spans" in history.kinds:
        prepare_spans(history)
    for phase in sorted(_list_run_phases(history) + extra_phases, key=lambda phase: phase.start_s):
        for section, rows in _summarize_phase(history, {"start_s": phase.start_s, "end_s": phase.end_s}).items():
            report.setdefault(section, []).extend({"phase": phase.name} | row for row in rows)
    if "hardware" in history.kinds:
        report["hardware"] = history.read_table(_HARDWARE).to_pylist()
    if "nodes" in history.kinds:
        report["balance"] = history.read_table(_BALANCE).to_pylist()
    if "cells" in history.kinds:
        cells = history.read_table("FROM cells")
        for column, min_row_count in _ACCURACY_SECTIONS:
            rows = summarize_cells(cells, ["run", column], min_row_count)
            report[f"accuracy by {column}, {min_row_count:,}+ rows"] = [
                {name: value for name, value in row.items() if value is not None} for row in rows
            ]
    if "probes" in history.kinds:
        statuses = "SELECT run, status, count(*) AS count FROM probes GROUP BY ALL ORDER BY ALL"
        report["probes"] = history.read_table(statuses).to_pylist()
    if promises := check_promises(history) + check_progress(history):
        report["promises"] = promises
    return report


def _list_run_phases(history: History) -> list[Phase]:
    """A run's phase is the range in which all its hosts were active."""
    sources = {
        "batches": """
            SELECT run || ', ingest' AS run, min(sent_s) AS start_s, max(acknowledged_s) AS end_s FROM batches
            GROUP BY ALL""",
        "queries": """
            SELECT run, min(sent_s) AS start_s, max(sent_s) AS end_s FROM queries
            WHERE NOT is_warmup GROUP BY run, host""",
        "statements": "SELECT run, start_s, end_s FROM statements",
    }
    return [
        Phase(**row)
        for kind, sql in sources.items()
        if kind in history.kinds
        for row in history.read_table(
            f"SELECT run AS name, max(start_s) AS start_s, min(end_s) AS end_s FROM ({sql}) GROUP BY run"
        ).to_pylist()
    ]


def _summarize_phase(history: History, bounds: dict[str, float]) -> dict[str, Rows]:
    duration_s = bounds["end_s"] - bounds["start_s"]
    sections: dict[str, Rows] = {"phases": [{"start_s": f"{bounds['start_s']:.0f}", "duration_s": duration_s}]}
    if "hosts" in history.kinds:
        sections["hosts"] = history.read_table(_ROLES, **bounds).to_pylist()
    if "status" in history.kinds:
        sections["models"] = [history.read_row(_MODELS, **bounds)]
        sections["sent_bytes"] = [history.read_row(_TRAFFIC, **bounds)]
    if "batches" in history.kinds and len(batches := history.read_table(_BATCHES, **bounds)):
        row: dict[str, Any] = {"rows_per_s": pc.sum(batches["row_count"]).as_py() / duration_s}
        for name in ("acknowledgement", "visibility"):
            quantiles_s = np.quantile(batches[f"{name}_s"], [0.5, 0.99, 1], method="higher").tolist()
            row |= dict(zip((f"{name}_p50_s", f"{name}_p99_s", f"{name}_max_s"), quantiles_s, strict=True))
        sections["ingest"] = [row]
    if "queries" in history.kinds and len(queries := history.read_table(_TIMED_QUERIES, **bounds)):
        cores = sum(row["server_cores"] for row in sections.get("hosts", []) if row["role"] == _GATEWAY_ROLE)
        sections["queries"] = [
            {
                "query_count": len(queries),
                "queries_per_s": len(queries) / duration_s,
                **summarize_latencies(queries["result_s"].to_numpy()),
                "gateway_cpu_ms": 1000 * cores * duration_s / len(queries),
                "scanned_percent": 100 * pc.mean(queries["has_scanned"]).as_py(),
                "send_delay_p99_ms": summarize_latencies(queries["send_delay_s"].to_numpy())["p99_ms"],
                "failures": ", ".join(
                    f"{row['counts']} {row['values']}"
                    for row in pc.value_counts(queries["status"]).to_pylist()
                    if row["values"] != "complete"
                ),
            }
        ]
        by_class = queries.group_by("query_class").aggregate([("result_s", "list")]).sort_by("query_class")
        sections["queries by class, p50 / p99 in ms"] = [
            {
                row["query_class"]: "{p50_ms:.0f} / {p99_ms:.0f}".format(**summarize_latencies(row["result_s_list"]))
                for row in by_class.to_pylist()
            }
        ]
    return sections | (break_down_phase(history, bounds) if "spans" in history.kinds else {})
