"""Plots of reports against the cluster size, and of one history against time."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from benchmarks.scale.history import History
from benchmarks.scale.report import Phase
from draftmark.bench.report import Rows

_TIMELINE_STEP_S = 10
# Axis label -> (section, role, {line label: column}).
_SIZE_PANELS: dict[str, tuple[str, str | None, dict[str, str]]] = {
    "Query latency, ms": ("queries", None, {"p50": "p50_ms", "p99": "p99_ms"}),
    "Gateway CPU per query, ms": ("queries", None, {"mean": "gateway_cpu_ms"}),
    "Acknowledged to visible, s": ("ingest", None, {"p50": "visibility_p50_s", "p99": "visibility_p99_s"}),
    "Sent by node hosts, MB/s": ("hosts", "node", {"all hosts": "sent_mb_per_s"}),
}


def plot_sizes(reports: Sequence[dict[str, Rows]], phase: str, output_file: Path) -> None:
    def find_row(report: dict[str, Rows], section: str, role: str | None) -> dict[str, Any]:
        return next(row for row in report[section] if row["phase"] == phase and row.get("role") == role)

    node_counts = [find_row(report, "hosts", "node")["processes"] for report in reports]
    figure = Figure((8, 5), layout="constrained")
    for axes, (label, (section, role, lines)) in zip(figure.subplots(2, 2).flat, _SIZE_PANELS.items(), strict=True):
        for name, column in lines.items():
            axes.plot(node_counts, [find_row(report, section, role)[column] for report in reports], "o-", label=name)
        axes.set(xscale="log", xlabel="Nodes", ylabel=label, ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
        axes.minorticks_off()
        axes.legend()
    figure.savefig(output_file, dpi=100)


def plot_timeline(history: History, run: str, phases: Sequence[Phase], output_file: Path) -> None:
    start_s = history.read_row("SELECT min(sent_s) AS s FROM queries WHERE run = $run AND NOT is_warmup", run=run)["s"]
    steps = history.read_table(
        f"""SELECT floor((sent_s - $start_s) / {_TIMELINE_STEP_S}) * {_TIMELINE_STEP_S} AS offset_s,
            1000 * quantile_disc(latency_s, 0.5) AS p50, 1000 * quantile_disc(latency_s, 0.99) AS p99,
            count(*) FILTER (status <> 'complete') AS failure_count
        FROM queries WHERE run = $run AND NOT is_warmup GROUP BY ALL HAVING count(*) >= 100 ORDER BY ALL""",
        run=run,
        start_s=start_s,
    ).to_pydict()
    figure = Figure((8, 3.2), layout="constrained")
    axes = figure.subplots()
    for name in ("p50", "p99"):
        axes.plot(steps["offset_s"], steps[name], label=f"{name} of each {_TIMELINE_STEP_S} s")
    failures_s = [offset_s for offset_s, count in zip(steps["offset_s"], steps["failure_count"], strict=True) if count]
    if failures_s:
        axes.plot(failures_s, [0] * len(failures_s), "rx", clip_on=False, label="A query failed")
    for phase in phases:
        axes.axvspan(phase.start_s - start_s, phase.end_s - start_s, color="black", alpha=0.08)
        axes.text(phase.start_s - start_s, 1.01, phase.name, transform=axes.get_xaxis_transform(), fontsize=8)
    axes.set(xlabel="Seconds", ylabel="Query latency, ms", ylim=(0, None))
    axes.legend(loc="center right")
    figure.savefig(output_file, dpi=100)
