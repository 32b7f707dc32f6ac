"""Accuracy and query CPU on a table that is too large to generate: 60 TB of `freight`, within a gateway's budget.

python -m benchmarks.large_table CACHE_DIRECTORY RUN_DIRECTORY --seed 11 --rows 4e9 --multiplicity 235 --processes 6

The table has `--multiplicity` copies of each generated row, and each copy is sampled independently. Plans, limits,
files and the gateway's runs are the product's. One fit stands for the sum of many windows, at the resolution that the
limits leave the first of them. The newest window, which would be deltas, is complete. An existing RUN_DIRECTORY is
scored again.
"""

import itertools
import math
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import pandas as pd
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.model_comparison import TUNING_SEED, Workload, score_cells
from benchmarks.synopsis_builder import parse_settings, read_rows
from benchmarks.synopsis_scores import BudgetedEstimator
from draftmark.bench.generator import DAY_US, HOUR_US, SECOND_US
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import iterate_queries
from draftmark.bench.simulated_cluster import group_delta_shards
from draftmark.controller.model_budget import FILE_SHARE
from draftmark.controller.training_policy import MAX_PLANNED_ROW_COUNT
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, join_ranges
from draftmark.gateway.runs.building import BuildRequest, build_run
from draftmark.gateway.runs.planning import MAX_RUN_SHARE, TableFiles
from draftmark.gateway.runs.run_files import Run, RunInfo
from draftmark.model.estimation.model_set import DEFAULT_EFFORT, ModelSet
from draftmark.model.fitting import files, pilots
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.limits import choose_file_limits, reduce_synopsis, scale_settings
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.sampling import compute_levels
from draftmark.model.synopsis.parts import Sample
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.storage.model_files import FileReference, compute_digest

_FILE_COUNT = 48
_PLAN_COUNT = 4
_LAST_PLAN_GROWTH = 3.6  # As in a table of 940 billion rows whose first plan knew 4M.
_PARALLEL_RUN_COUNT = 2  # Building a run takes about three times its bytes.
_DAY_QUERY_COUNT = 300
_TABLE_SHARES = (1e-3, 1e-4)
_LANE_ROW_SHARE = 0.95
_AGE_EDGES_HOURS = (0, 12, 24, 48, math.inf)

_table = None  # Set before each fork, so that workers inherit it without pickling.


def replicate_sample(sample, multiplicity, level, random):
    """Return a sample of `level` from `multiplicity` copies of each row.

    `sample` has a threshold of at least `multiplicity` times that of `level`, so it can stand for every row that has
    a sampled copy: a uniform number below the row's probability gives the index of its first such copy.
    """
    inverse_sizes = FRACTIONS[sample.size_codes]
    probabilities = np.minimum(FRACTIONS[level] / inverse_sizes, 1)
    uniforms = random.random(len(inverse_sizes)) * np.minimum(FRACTIONS[sample.level] / inverse_sizes, 1)
    with np.errstate(divide="ignore"):
        remaining_counts = multiplicity - 1 - (np.log1p(-uniforms) / np.log1p(-probabilities)).astype(np.int64)
    copy_counts = (remaining_counts >= 0) * (1 + random.binomial(remaining_counts.clip(0), probabilities))
    rows = np.arange(len(copy_counts)).repeat(copy_counts)
    levels = compute_levels(random.random(len(rows)) * (probabilities * inverse_sizes)[rows])
    columns = {name: values.take(rows) for name, values in sample.columns.items()}
    return Sample(level, columns, sample.size_codes[rows], levels)


def fit_copies(schema, plan, chunks, multiplicity, level, seed):
    """Return the synopsis of `multiplicity` copies of each row of `chunks`, without sketches."""
    drawn_level = max(int(np.sum(multiplicity * FRACTIONS[level] <= FRACTIONS)) - 1, 0)
    synopsis = fit_synopsis(schema, plan, chunks, drawn_level, seed)
    if synopsis.sample.level != drawn_level:
        raise ValueError(f"the fit raised the sample's level from {drawn_level} to {synopsis.sample.level}")
    for tier in (tier for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers):
        for grid in filter(None, (tier.totals, tier.bins)):
            grid.values[:] *= multiplicity
    for summary in synopsis.summaries.values():
        summary.row_counts[:] *= multiplicity
    sample = replicate_sample(synopsis.sample, multiplicity, level, np.random.default_rng(seed))
    return replace(synopsis, row_count=multiplicity * synopsis.row_count, sample=sample, sketch_sets=())


class _Table:
    """Ranges are of generated rows, and the counts that the product sees are of their copies."""

    def __init__(self, generator, multiplicity, host_count, budget_bytes, settings):
        self.generator, self.schema, self.settings = generator, generator.schema, settings
        self.multiplicity, self.host_count, self.budget_bytes = multiplicity, host_count, budget_bytes
        self.contents = {}  # By digest.

    def store_file(self, content):
        self.contents[digest := compute_digest(content)] = content
        return FileReference(digest, len(content), ("node",))

    def create_plan(self, stop, previous):
        """Return the plan of the rows after the first `stop`."""
        schema, row_count = self.schema, stop * self.multiplicity
        settings = scale_settings(schema, row_count, int(FILE_SHARE * self.budget_bytes), self.settings)
        start, pilot = max(stop - MAX_PLANNED_ROW_COUNT // self.multiplicity, 0), pilots.Pilot(schema, settings)
        chunks = read_rows(self.generator, start, stop)
        pilot.add_report(pilots.draw_pilot_report(schema, stop - start, chunks, stop, settings))
        pilot.read_row_count *= self.multiplicity
        reporter_count = len(group_delta_shards(list(range(self.host_count)), self.host_count))
        scope = pilots.PlanScope(row_count, self.host_count, reporter_count)
        return pilots.create_plan_file(pilot, scope, previous and decode_plan(previous.content).plan, settings)

    def choose_limits(self, shared, row_count, table_row_count):
        sizes = row_count * self.multiplicity, table_row_count * self.multiplicity, int(FILE_SHARE * self.budget_bytes)
        return choose_file_limits(self.schema, shared, *sizes, self.settings)

    def write_file(self, plan_file, rows):
        shared = decode_plan(plan_file.content)
        limits = self.choose_limits(shared, len(rows), self.generator.total_row_count)

        def fit_rows(start, stop):
            chunks = read_rows(self.generator, start, stop)
            return fit_copies(self.schema, shared.plan, chunks, self.multiplicity, limits.level, start)

        middle = min(rows.start + plan_file.window_row_count // self.multiplicity, rows.stop)
        window_limits = self.choose_limits(shared, middle - rows.start, middle)
        window = reduce_synopsis(fit_rows(rows.start, middle), window_limits, self.settings)
        synopsis = merge_synopses([window, fit_rows(middle, rows.stop)], shared.plan.stratum_sets)
        synopsis = reduce_synopsis(synopsis, limits, self.settings)
        return files.encode_file(synopsis, shared, False, rows.start, self.settings)

    def list_files(self):
        """Yield the plan and the rows of each file. The oldest plan also serves the rows that it knows."""
        row_count, growth, plan_file = self.generator.total_row_count, self.settings.plan_growth_factor, None
        stops = [int(row_count / _LAST_PLAN_GROWTH / growth**age) for age in reversed(range(_PLAN_COUNT))]
        for planned, start, stop in zip(stops, [0, *stops[1:]], [*stops[1:], row_count], strict=True):
            plan_file = self.create_plan(planned, plan_file)
            edges = np.linspace(start, stop, 1 + math.ceil(_FILE_COUNT * (stop - start) / row_count)).astype(np.int64)
            yield from ((plan_file, range(*pair)) for pair in itertools.pairwise(edges.tolist()))

    def plan_runs(self, records):
        """Return the runs that remain when a gateway has no further job."""
        table_files = TableFiles(records, "", None, self.budget_bytes, MAX_RUN_SHARE * self.budget_bytes)
        runs, tick = [], records[-1].rows.end.tick
        while True:
            cover, jobs = table_files.plan_compaction(runs, (), tick, math.inf)
            if not jobs:
                return [span.runs[0] for span in cover]
            for (start, stop, _), max_bytes, revision in jobs:
                rows, digests = join_ranges(records[start:stop]), table_files.digests[start:stop]
                runs.append(RunInfo(digests, rows, "", revision, max_bytes, is_reduced=True, size_bytes=max_bytes))

    def write_run(self, info, plan_digests, directory):
        distinct = list(dict.fromkeys(plan_digests))
        request = BuildRequest(info, tuple(len(info.digests) + distinct.index(each) for each in plan_digests))
        with (directory / info.name).open("wb") as file:
            file.writelines(build_run(request, [self.contents[each] for each in (*info.digests, *distinct)]))


def _call_table(method_name, *arguments):
    return getattr(_table, method_name)(*arguments)


def _map_table(table, process_count, method_name, all_arguments):
    global _table
    _table = table
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool:
        futures = [pool.submit(_call_table, method_name, *arguments) for arguments in all_arguments]
        return [future.result() for future in futures]


def write_runs(table, process_count, directory):
    tasks, records = list(table.list_files()), []
    for (plan_file, rows), content in zip(tasks, _map_table(table, process_count, "write_file", tasks), strict=True):
        row_range = RowRange(Cut(rows.start), Cut(rows.stop), len(rows) * table.multiplicity)
        references = table.store_file(content), table.store_file(plan_file.content)
        records.append(ModelRecord(row_range, ModelKind.WINDOW, *references))
    print(f"{len(records)} files, {sum(record.size_bytes for record in records) / 1e6:,.0f} MB", flush=True)
    plans = {record.file.digest: record.plan.digest for record in records}
    tasks = [(info, [plans[digest] for digest in info.digests], directory) for info in table.plan_runs(records)]
    directory.mkdir(parents=True)
    _map_table(table, _PARALLEL_RUN_COUNT, "write_run", tasks)


def _remove_time_range(query, time_column):
    return tuple(condition for condition in query.conditions if not condition.startswith(time_column))


def draw_day_queries(builder):
    """Return the ad hoc mix's queries by lane under one filter, each over a random range of 24 hours."""
    mix = iterate_queries(builder, "ad_hoc")
    queries = (query for query in mix if query.query_class == "first_key" and query.filter_count == 1)
    for query in itertools.islice(queries, _DAY_QUERY_COUNT):
        start_us = builder.random.uniform(builder.start_us, builder.end_us - DAY_US) // SECOND_US * SECOND_US
        scope = builder.format_time_range(start_us, start_us + DAY_US)
        yield replace(query, mix="day", conditions=(*scope, *_remove_time_range(query, builder.time_column)))


def _label_age(query, builder):
    """Return the class of the hours from the middle of the query's time range to the table's newest row."""
    bounds = [each.split("'")[1] for each in query.conditions if each.startswith(builder.time_column)]
    if not bounds:
        return "no time range"
    age_us = builder.end_us - np.array(bounds, "datetime64[us]").astype(np.int64).mean()
    index = np.searchsorted(_AGE_EDGES_HOURS, max(age_us / HOUR_US, 0), "right")
    return f"{_AGE_EDGES_HOURS[index - 1]:02} to {_AGE_EDGES_HOURS[index]} h"


def score_query(workload, estimator, index, row_count):
    """Yield the shares of each band of cells that the query has."""
    query, (cells, cpu_ms, _) = workload.queries[index], score_cells(workload, estimator, index)
    sizes = cells["row_count"].to_numpy()
    bands = {f"{share:.2%}+ of the rows": sizes >= share * row_count for share in _TABLE_SHARES}
    if query.mix == "day":
        lane_sizes = np.tile(counts := sizes[cells["value_index"].to_numpy() == 0], len(query.aggregates))
        descending = np.sort(counts)[::-1]
        last = descending.cumsum().searchsorted(_LANE_ROW_SHARE * counts.sum())
        bands = {"by lane, one day, one filter": (lane_sizes >= descending[last]) & (sizes > 0)}
    for band, mask in bands.items():
        if mask.any():
            names = {"certified": "is_certified", "within_2%": "is_accurate", "coverage": "is_covered"}
            shares = {name: 100 * cells[column].to_numpy()[mask].mean() for name, column in names.items()}
            yield {"band": band, **shares, "cpu_ms": cpu_ms}


def print_scores(workload, estimator, builder, row_count):
    for index in range(0, len(workload.queries), 20):  # These compile the kernels.
        score_cells(workload, estimator, index)
    scores = pd.DataFrame(
        record | {"age": age}
        for index, query in enumerate(workload.queries)
        if query.mix != "standard"
        for record in score_query(workload, estimator, index, row_count)
        for age in ("all", _label_age(query, builder))
    )
    groups = scores.groupby(["band", "age"])
    print(groups.mean().assign(p99_ms=groups["cpu_ms"].quantile(0.99), queries=groups.size()).round(1).to_string())


def multiply_truth(truth, multiplicity):
    return pa.table({n: truth[n] if n == "key" else truth[n].to_numpy() * multiplicity for n in truth.column_names})


@click.command()
@click.argument("cache_directory", type=Path)
@click.argument("run_directory", type=Path)
@click.option("--seed", default=TUNING_SEED)
@click.option("--rows", "row_count", default=4e9, help="The number of generated rows.")
@click.option("--multiplicity", default=235)
@click.option("--hosts", "host_count", default=500)
@click.option("--model-budget", "budget_bytes", default=16e9, help="The setting model_budget_bytes.")
@click.option("--budget", "budgets", multiple=True, default=[DEFAULT_EFFORT.sampled_row_budget], type=float)
@click.option("--processes", "process_count", default=4)
@click.option("--set", "assignments", multiple=True, help="NAME=VALUE of a field of FittingSettings.")
def main(
    cache_directory,
    run_directory,
    seed,
    row_count,
    multiplicity,
    host_count,
    budget_bytes,
    budgets,
    process_count,
    assignments,
):
    workload = Workload("freight", seed, row_count, cache_directory=cache_directory, thread_count=process_count)
    builder, start_s = QueryBuilder(workload.generator, seed), time.monotonic()
    workload.add_queries(list(draw_day_queries(builder)))
    workload.truths = [multiply_truth(truth, multiplicity) for truth in workload.truths]
    if not run_directory.exists():
        table = _Table(workload.generator, multiplicity, host_count, budget_bytes, parse_settings(assignments))
        write_runs(table, process_count, run_directory)
    runs = [Run(memoryview(np.memmap(path, np.uint8, "r"))) for path in run_directory.iterdir()]
    runs.sort(key=lambda run: run.info.rows.start.tick)
    for run in runs:
        row_count_text = f"{run.stored.row_count:,} rows ({run.stored.sample_rate:.4%} sampled)"
        print(f"{row_count_text}, {run.info.size_bytes / 1e6:,.0f} MB")
    print(f"{time.monotonic() - start_s:.0f} s")
    model_set = ModelSet(workload.schema, [run.stored for run in runs])
    for budget in budgets:
        print(f"budget {budget:g}", flush=True)
        estimator = BudgetedEstimator(model_set, DEFAULT_EFFORT.reduce_budget(budget))
        print_scores(workload, estimator, builder, multiplicity * row_count)


if __name__ == "__main__":
    main()
