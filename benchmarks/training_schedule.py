"""The training policy at 2M rows/s, on a simulated clock: live models, training CPU and bytes sent to a gateway host.

python -m benchmarks.training_schedule --hours 24 --cluster large --set MIN_MERGE_GROWTH=3.5
"""

import json
from collections import Counter
from dataclasses import dataclass

import click
import msgspec
import numpy as np

from draftmark.bench.datasets import create_generator
from draftmark.bench.simulated_cluster import create_result
from draftmark.controller import training_policy
from draftmark.controller.model_budget import compute_extended_bytes
from draftmark.controller.training_policy import JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.model.training.sizing import compute_budget_bytes
from draftmark.storage.model_files import FileReference

_TICK_S = 2
TICK_ROW_COUNT = 4_000_000
_SCHEMA = create_generator("freight", 1, TICK_ROW_COUNT).schema
_RAW_ROW_BYTES = _SCHEMA.raw_row_bytes
_TRAINED_ROWS_PER_CORE_S = 1_200_000
# Measured on freight: (rows, wire bytes over file bytes) of windows, and the sizes of a delta over its raw bytes.
_WIRE_RATIOS = ((20e6, 0.337), (130e6, 0.45), (1e9, 0.47))
_DELTA_FILE_SHARE, _DELTA_WIRE_SHARE = 0.0566, 0.0089
# Measured on freight: (rows, the milliseconds that a window adds to the mean query), and the same for a delta.
_WINDOW_COSTS_MS = ((20e6, 0.28), (130e6, 0.53), (1e9, 3.0))
_DELTA_COST_MS = 0.35


@dataclass(frozen=True)
class Cluster:
    core_count: int  # Shared equally by the running jobs.
    fixed_job_s: float
    model_bytes_per_s: float  # Of the merger and the transfers.
    host_count: int = 1


CLUSTERS = {"host": Cluster(16, 2.5, 30e6), "large": Cluster(100, 0.0, 4e6), "production": Cluster(1000, 0.0, 3e6, 500)}


@dataclass
class _RunningJob:
    job: TrainingJob
    size_bytes: int
    remaining_rows: float
    remaining_s: float


def _interpolate_by_rows(points, row_count):
    row_counts, values = zip(*points, strict=True)
    return float(np.interp(np.log(row_count), np.log(row_counts), values))


def _create_file(size_bytes):
    return FileReference("", int(size_bytes), ("node",))


def simulate_ingest(cluster, tick_count):
    """Yield the table after each tick, with the cumulative trained rows and wire bytes."""
    view, cut, jobs, totals = TableView(), Cut(0), [], Counter()
    for _ in range(tick_count):
        start, cut = cut, Cut(cut.tick + _TICK_S * 1_000_000)
        raw_bytes = TICK_ROW_COUNT * _RAW_ROW_BYTES
        delta = ModelRecord(
            RowRange(start, cut, TICK_ROW_COUNT), ModelKind.DELTA, _create_file(raw_bytes * _DELTA_FILE_SHARE)
        )
        view = msgspec.structs.replace(view, models=(*view.models, delta))
        totals["wire_bytes"] += raw_bytes * _DELTA_WIRE_SHARE
        training = [running for running in jobs if running.remaining_rows > 0]
        for running in list(jobs):
            if running in training:
                running.remaining_rows -= _TICK_S * _TRAINED_ROWS_PER_CORE_S * cluster.core_count / len(training)
            else:
                running.remaining_s -= _TICK_S
            if running.remaining_s <= _TICK_S and running.remaining_rows <= 0:
                jobs.remove(running)
                view = view.replace_models(create_result(running.job, _create_file(running.size_bytes)))
        running_jobs = [running.job for running in jobs]
        policy = TrainingPolicy(view.models, cut, None, 8192, host_count=cluster.host_count, running_jobs=running_jobs)
        for job in policy.plan_background([], set(JobKind)):
            row_count = job.rows.row_count
            if job.kind is JobKind.COALESCE:
                jobs.append(_RunningJob(job, row_count * _RAW_ROW_BYTES * _DELTA_FILE_SHARE, 0, _TICK_S))
                totals["wire_bytes"] += row_count * _RAW_ROW_BYTES * _DELTA_WIRE_SHARE
                continue
            size_bytes = compute_budget_bytes(_SCHEMA, row_count, job.output_kind is ModelKind.SETTLED)
            if job.base:
                size_bytes = compute_extended_bytes(_SCHEMA, job.base.origin.row_count, job.reserved_rows.row_count)
            duration_s = cluster.fixed_job_s + size_bytes / cluster.model_bytes_per_s
            jobs.append(_RunningJob(job, size_bytes, row_count, duration_s))
            totals["wire_bytes"] += size_bytes * _interpolate_by_rows(_WIRE_RATIOS, row_count)
            totals["trained_rows"] += row_count
        yield view, totals


@click.command()
@click.option("--hours", default=1.0)
@click.option("--cluster", "cluster_name", type=click.Choice(list(CLUSTERS)), default="large")
@click.option("--set", "assignments", multiple=True, metavar="NAME=VALUE", help="Change a constant of the policy.")
def main(hours, cluster_name, assignments):
    """Print the costs per ingested row, and the live models during the last three quarters of the run."""
    for name, value in (assignment.split("=") for assignment in assignments):
        setattr(training_policy, name, type(getattr(training_policy, name))(float(value)))
    tick_count, samples = int(hours * 3600 / _TICK_S), []
    for index, (view, totals) in enumerate(simulate_ingest(CLUSTERS[cluster_name], tick_count)):
        if 4 * index >= tick_count and index % (tick_count // 2000 * 2 + 1) == 0:
            windows = [model.rows.row_count for model in view.models if model.kind is not ModelKind.DELTA]
            delta_count = len(view.models) - len(windows)
            cost_ms = sum(_interpolate_by_rows(_WINDOW_COSTS_MS, row_count) for row_count in windows)
            size_bytes = sum(model.file.size_bytes for model in view.models)
            samples.append((len(windows), delta_count, cost_ms + delta_count * _DELTA_COST_MS, size_bytes / 1e9))
        trained_rows, wire_bytes = totals["trained_rows"], totals["wire_bytes"]
    row_count = tick_count * TICK_ROW_COUNT
    result = {
        name: [round(float(column.mean()), 1), round(float(column.max()), 1)]
        for name, column in zip(("windows", "deltas", "query_ms", "model_gb"), np.array(samples).T, strict=True)
    }
    result["trainings_per_row"] = round(trained_rows / row_count, 2)
    result["wire_percent"] = round(100 * wire_bytes / (row_count * _RAW_ROW_BYTES), 2)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
