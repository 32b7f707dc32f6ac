"""The report of the suite: figures by table, the worst table of each figure, and the verdict on coverage."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from draftmark.bench.attack_tables import ATTACK_TABLES
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.report import Rows
from draftmark.bench.scoring import MAX_ERROR
from draftmark.bench.significance import MIN_QUERY_COUNT, run_coverage_tests, select_failed_tests
from draftmark.bench.summary import summarize_cells
from draftmark.errors import ErrorCode

DETAIL_SECTIONS = ("by class and size band", "coverage tests")
# These tables and the stress mix are judged only on coverage, gross misses and marking.
_COVERAGE_ONLY_TABLES = (*ATTACK_TABLES, "flights")
_REQUIRED_COVERAGE = {"cover_95": 95, "query_cover_95": 95, "cover_99": 99, "query_cover_99": 99}
_GROSS_FIGURES = ("gross", "query_gross", "gross_small")
_MAX_FIGURES = dict.fromkeys(_GROSS_FIGURES, 0.1) | {"zero_width_misses": 0, "missing": 0, "empty_unmarked": 0}
_MIN_MIX_QUERY_COUNT = 20  # With fewer, one query that misses takes a mix below the rate.
_MISS_FIGURES = (*_GROSS_FIGURES, "zero_width_misses", "missing")
_MARKING_FIGURES = ("empty_unmarked", "wrongly_marked", "marked_10k")
_ACCURACY_FIGURES = ("within_2", "query_within_2", "certified", "query_certified")
_MIN_ROW_COUNTS = {"10k": 10_000, "100k": 100_000}
_MAX_MESSAGE_LENGTH = 150
_MAX_LISTED_MISS_COUNT = 20  # Of each run.


class SuiteRun(NamedTuple):
    """One table, seed and state. `query_ms` is the mean CPU time offline, and the mean latency on a cluster."""

    dataset: DatasetSpec
    state: str
    cells_path: Path
    row_count: int
    model_percent: float
    query_ms: float
    refusals: Rows


def summarize_runs(runs: Sequence[SuiteRun]) -> dict[str, Rows]:
    """Pool the seeds of one table and state, and return their rows of each section."""
    cells = pa.concat_tables(_read_cells(run.cells_path, index) for index, run in enumerate(runs))
    (pooled,), (groups,) = summarize_cells(cells), summarize_cells(cells, min_row_count=0)
    coverage = {
        "rows": runs[0].row_count,
        "queries": groups["queries"],
        "refused": sum(len(run.refusals) for run in runs),
        **{name: pooled[name] for name in (*_REQUIRED_COVERAGE, "query_certified", *_MISS_FIGURES)},
        **{name: groups[name] for name in _MARKING_FIGURES},
        "empty_percent": 100 * (groups["empty_marked"] + groups["empty_unmarked"]) / max(1, groups["listed_groups"]),
        "model_percent": fmean(run.model_percent for run in runs),
        "query_ms": fmean(run.query_ms for run in runs),
    }
    refusals = Counter((item["code"], item["error"][:_MAX_MESSAGE_LENGTH]) for run in runs for item in run.refusals)
    pooled_tests = run_coverage_tests(cells, (), _MIN_MIX_QUERY_COUNT)  # A small run has no class to test.
    tests = [{"mix": "all", "query_class": "all", **test} for test in pooled_tests]
    tests += run_coverage_tests(cells, ("mix", "query_class"))
    sections = {
        "by class and size band": summarize_cells(cells, ("mix", "query_class", "size_band"), 0),
        "coverage tests": tests,
        "refusals": [{"count": count, "code": code, "error": error} for (code, error), count in refusals.most_common()],
        "misses": [{"seed": run.dataset.seed, **cell} for run in runs for cell in _list_misses(run.cells_path)],
        "failed requirements": _list_failed_requirements(coverage | {"coverage_tests": len(tests)}, cells),
        "coverage": [coverage],
        "accuracy": _summarize_accuracy(cells),
        "accuracy under two filters": _summarize_accuracy(cells.filter(pc.field("filter_count") == 2)),
    }
    labels = {"table": runs[0].dataset.name, "state": runs[0].state}
    return {name: [labels | row for row in rows] for name, rows in sections.items()}


def _list_failed_requirements(coverage: dict[str, Any], cells: pa.Table) -> Rows:
    """Return the figures of one table and state that miss their limits. `coverage` has the pooled ones."""
    figures = coverage | {"answered_queries": coverage["queries"] - coverage["refused"]}
    minima = _REQUIRED_COVERAGE | {"answered_queries": MIN_QUERY_COUNT, "coverage_tests": 1}
    limits = {name: limit for name, limit in minima.items() if (figures[name] or 0) < limit}
    failures = [("all mixes", name, figures[name], float(limit)) for name, limit in limits.items()]
    for name, maximum in _MAX_FIGURES.items():
        if (figures[name] or 0) > maximum:
            failures.append(("all mixes", name, figures[name], maximum))
    name = "query_cover_95"
    for suffix, min_row_count in {"all": None, **_MIN_ROW_COUNTS}.items():
        for row in summarize_cells(cells, ["mix"], min_row_count):
            if row["queries"] - row["refused"] >= _MIN_MIX_QUERY_COUNT and row[name] < minima[name]:
                failures.append((row["mix"], f"{name}_{suffix}", row[name], minima[name]))
    return [dict(zip(("queries", "figure", "value", "limit"), failure, strict=True)) for failure in failures]


def _read_cells(path: Path, run_index: int) -> pa.Table:
    """Return a run's cells, with query indices that no other run has."""
    cells = pyarrow.parquet.read_table(path).drop_columns(["sql", "key"])
    return cells.set_column(0, "query_index", pc.add(cells["query_index"].cast(pa.int64()), run_index << 32))


def _list_misses(path: Path) -> Rows:
    """Return the cells that miss with zero width or are missing, and then the largest gross misses."""
    is_listed = pc.field("is_gross_miss") | pc.field("is_zero_width_miss") | pc.field("is_missing")
    order = [(name, "descending") for name in ("is_zero_width_miss", "is_missing", "row_count")]
    names = ["sql", "confidence", "key", "value_index", "row_count", "truth", "estimate", "low", "high"]
    misses = pyarrow.parquet.read_table(path, filters=is_listed).sort_by(order)
    return misses.select(names)[:_MAX_LISTED_MISS_COUNT].to_pylist()


def _summarize_accuracy(cells: pa.Table) -> Rows:
    rows: dict[str, dict[str, Any]] = {}
    for suffix, min_row_count in _MIN_ROW_COUNTS.items():
        for summary in summarize_cells(cells, ["mix"], min_row_count):
            row = rows.setdefault(summary["mix"], {"mix": summary["mix"]})
            row |= {f"{name}_{suffix}": summary[name] for name in ("queries", "query_cover_95", *_ACCURACY_FIGURES)}
            half_width, error = summary["median_half_width"], summary["median_error"]
            row[f"width_ratio_{suffix}"] = half_width / error if error and half_width > 100 * MAX_ERROR else None
    return list(rows.values())


def build_report(summaries: Sequence[dict[str, Rows]], failed_jobs: Rows) -> dict[str, Any]:
    """`is_verified` requires that coverage holds, and that no job failed and no query met an internal error."""
    if not summaries:
        return {"failed jobs": failed_jobs, "scored_table_count": 0, "is_verified": False}
    report = {name: [row for summary in summaries for row in summary[name]] for name in summaries[0]}
    failed_tests = select_failed_tests(report["coverage tests"])
    failed_runs = {(row["table"], row["state"]) for row in failed_tests + report["failed requirements"]}
    for row in report["coverage"]:
        row["holds"] = (row["table"], row["state"]) not in failed_runs
    coverage_holds = all(row["holds"] for row in report["coverage"])
    has_internal_error = any(row["code"] == ErrorCode.INTERNAL for row in report["refusals"])
    return {
        **report,
        "refusals": _merge_refusals(report["refusals"]),
        "worst table of each figure": _find_worst_tables(report),
        "classes significantly below their rate": failed_tests,
        "failed jobs": failed_jobs,
        "scored_table_count": len({row["table"] for row in report["coverage"]}),
        "coverage_test_count": len(report["coverage tests"]),
        "coverage_holds": coverage_holds,
        "is_verified": coverage_holds and not failed_jobs and not has_internal_error,
    }


def _merge_refusals(refusals: Rows) -> Rows:
    merged: dict[str, dict[str, Any]] = {}
    for row in refusals:
        first = {"first_table": row["table"], "count": 0, "code": row["code"], "error": row["error"]}
        merged.setdefault(row["error"], first)["count"] += row["count"]
    return sorted(merged.values(), key=lambda row: -row["count"])


def _find_worst_tables(report: dict[str, Rows]) -> Rows:
    candidates: dict[tuple[str, str, str], list[tuple[float, str]]] = {}
    for section in ("coverage", "accuracy", "accuracy under two filters"):
        for row in report[section]:
            if section != "coverage" and (row["table"] in _COVERAGE_ONLY_TABLES or row["mix"] == "stress"):
                continue
            scope = row.get("mix", "all mixes") + section.removeprefix("coverage").removeprefix("accuracy")
            for figure, value in row.items():
                if type(value) in (int, float) and not figure.startswith(("rows", "queries")):
                    candidates.setdefault((scope, figure, row["state"]), []).append((value, row["table"]))
    worst: dict[tuple[str, str], dict[str, Any]] = {}
    for (scope, figure, state), values in candidates.items():
        value, table = (min if figure.startswith((*_REQUIRED_COVERAGE, *_ACCURACY_FIGURES)) else max)(values)
        row = worst.setdefault((scope, figure), {"queries": scope, "figure": figure})
        row |= {state: value, f"{state}_table": table}
    return list(worst.values())
