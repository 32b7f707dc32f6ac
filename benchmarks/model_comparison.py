"""Scores any estimator on cached workloads, so that model formats are compared on the same rows and queries.

python -m benchmarks.model_comparison prepare CACHE_DIRECTORY freight --seed 7 --rows 2e7 --threads 8
python -m benchmarks.model_comparison report --details SCORES.parquet ...
"""

import contextlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.streamed_truth import compute_streamed_truths
from draftmark.bench.accuracy import answer_from_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.disk_cache import write_cached_table
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.scoring import MAX_ERROR, score_answer
from draftmark.bench.suite_job import SuiteJob, SuiteSettings, create_suite_generator
from draftmark.bench.truth import list_truth_paths, load_truths
from draftmark.errors import DraftmarkError

TUNING_SEED = 7
_MAX_DUCKDB_ROW_COUNT = 10**8
_WARMUP_QUERY_COUNT = 20
_SIZE_BANDS = {"small": (1, 10**4), "10k": (10**4, np.inf), "100k": (10**5, np.inf)}

_score_query = None  # Set before the fork, so that workers inherit the estimator without pickling.


class Workload:
    """A table, its COUNT, SUM and AVG queries, and their exact answers. The last two are cached on disk."""

    def __init__(self, table, seed, row_count, placement="key", *, cache_directory, thread_count=1):
        self.name = f"{table}-{seed}-{row_count / 1e6:g}M-{placement}"
        dataset, cache_directory = DatasetSpec(table, seed, int(row_count), placement), Path(cache_directory)
        self.generator = create_suite_generator(dataset)
        self.schema = self.generator.schema
        self.raw_bytes = dataset.total_row_count * self.schema.raw_row_bytes
        self.queries, self.truths, self._truth_options = [], [], (thread_count, cache_directory / "truth")
        self.add_queries(_load_queries(dataset, cache_directory / "queries"))

    def add_queries(self, queries):
        self.queries += queries
        self.truths += _load_truths(self.generator, queries, *self._truth_options)


def _choose_query_counts(dataset):
    if dataset.total_row_count > 10**9:
        return {"ad_hoc": 300}
    return {"ad_hoc": 300, "standard": 100} if dataset.seed == TUNING_SEED else {"ad_hoc": 400, "standard": 200}


def _load_queries(dataset, directory):
    path = directory / f"{dataset.name}-{dataset.seed}-{dataset.total_row_count}.json"
    if not path.exists():
        query_counts = _choose_query_counts(dataset)
        job = SuiteJob(dataset, SuiteSettings(mixes=tuple(query_counts), query_count=max(query_counts.values())))
        (drawn,) = job.draw_queries([dataset.total_row_count])
        by_mix = {mix: [query for query in drawn if query.mix == mix] for mix in query_counts}
        queries = [query for mix, count in query_counts.items() for query in by_mix[mix][:count]]
        directory.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(queries))
    return msgspec.json.decode(path.read_bytes(), type=list[BenchmarkQuery])


def _load_truths(generator, queries, thread_count, directory):
    if generator.total_row_count > _MAX_DUCKDB_ROW_COUNT:
        paths = list_truth_paths(generator, queries, directory, [generator.total_row_count] * len(queries))
        if not all(path.exists() for path in paths):
            for path, truth in zip(paths, compute_streamed_truths(generator, queries, thread_count), strict=True):
                write_cached_table(path, truth, "zstd")
    return list(load_truths(generator, queries, thread_count, directory))


def score_cells(workload, estimator, query_index, confidence=0.95):
    """Return the cells of `score_answer` for one query, its CPU milliseconds, and the message of a refusal or ""."""
    query, refusal = workload.queries[query_index], ""
    try:
        answer, cpu_ms = answer_from_models(workload.schema, estimator, query.sql, confidence)
    except DraftmarkError as error:
        answer, cpu_ms, refusal = None, np.nan, error.message
    return score_answer(query_index, query, confidence, answer, workload.truths[query_index]), cpu_ms, refusal


def score_estimator(workload, estimator, query_indices=None, process_count=1, confidence=0.95):
    """Return a data frame with one record per query.

    `estimator` has the method `estimate_groups(aggregation, confidence)`. If it has a dictionary `diagnostics`, its
    items after each query become further columns.
    """
    global _score_query
    query_indices = list(range(len(workload.queries)) if query_indices is None else query_indices)
    for index in query_indices[:: 1 + len(query_indices) // _WARMUP_QUERY_COUNT]:
        with contextlib.suppress(DraftmarkError):
            answer_from_models(workload.schema, estimator, workload.queries[index].sql, confidence)

    def score_query(index):
        query = workload.queries[index]
        cells, cpu_ms, refusal = score_cells(workload, estimator, index, confidence)
        labels = {"index": index, "mix": query.mix, "class": query.query_class, "filters": query.filter_count}
        outcome = {"sql": query.sql, "refusal": refusal, "cpu_ms": cpu_ms}
        return labels | outcome | _count_cells(cells) | getattr(estimator, "diagnostics", {})

    if process_count == 1:
        return pd.DataFrame(map(score_query, query_indices))
    _score_query = score_query
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool:
        records = list(pool.map(_score_in_worker, query_indices))
    _score_query = None
    return pd.DataFrame(records)


def _score_in_worker(index):
    return _score_query(index)


def _count_cells(cell_table):
    """Count the cells of each size band that have each flag. The flags of certification differ as follows.

    "certified": both bounds are within 2% of the estimate, or of the true sum of magnitudes if signs cancel.
    "certified_net": without that exception. "certified_half": the half-width is within 2% of the true magnitude.
    """
    cells = {name: cell_table[name].to_numpy() for name in cell_table.column_names if name != "key"}
    estimates = cells["estimate"]
    with np.errstate(invalid="ignore"):
        distances = np.maximum(estimates - cells["low"], cells["high"] - estimates)
    flags = {
        "cells": np.ones(len(estimates), bool),
        "covered": cells["is_covered"],
        "within": cells["is_accurate"],
        "certified": cells["is_certified"],
        "certified_net": distances <= MAX_ERROR * np.abs(estimates),
        "certified_half": cells["half_width"] <= MAX_ERROR,
        "gross": cells["is_gross_miss"],
    }
    is_group = cells["value_index"] == 0
    counts = {
        "missing": np.sum(is_group & cells["is_missing"]),
        "unmarked_empty": np.sum(is_group & cells["is_empty_group"] & ~cells["is_marked"]),
        "zero_width": np.sum(cells["is_zero_width_miss"]),
    }
    for band, (min_row_count, row_count_limit) in _SIZE_BANDS.items():
        is_in_band = (cells["row_count"] >= min_row_count) & (cells["row_count"] < row_count_limit)
        counts |= {f"{name}_{band}": np.sum(values & is_in_band) for name, values in flags.items()}
        for name in ("half_width", "magnitude_error"):
            counts[f"median_{name}_{band}"] = np.median(cells[name][is_in_band]) if is_in_band.any() else np.nan
    return counts


def compute_percentage(scores, flag, band):
    """Return the mean percentage per query of the cells in `band` that have `flag`."""
    cell_counts = scores[f"cells_{band}"]
    return 100 * (scores[f"{flag}_{band}"] / cell_counts.where(cell_counts > 0)).mean()


def summarize_scores(scores):
    """A pair is for cells with 10,000+ / 100,000+ rows. Coverage omits refused queries; the other shares do not."""
    answered = scores[scores["refusal"] == ""]

    def format_pair(records, flag):
        return "/".join(f"{compute_percentage(records, flag, band):.1f}" for band in ("10k", "100k"))

    return {
        "queries": len(scores),
        "certified": format_pair(scores, "certified"),
        "within_2%": format_pair(scores, "within"),
        "coverage": format_pair(answered, "covered"),
        "cover_small": f"{compute_percentage(answered, 'covered', 'small'):.1f}",
        "gross_10k/small": f"{answered['gross_10k'].sum()}/{answered['gross_small'].sum()}",
        **{name: answered[name].sum() for name in ("missing", "unmarked_empty", "zero_width")},
        "refused": len(scores) - len(answered),
        "mean/p99_ms": f"{answered['cpu_ms'].mean():.1f}/{answered['cpu_ms'].quantile(0.99):.1f}",
        "half_width": format_pair(scores, "certified_half"),
        "certified_net": format_pair(scores, "certified_net"),
    }


def format_summary(scores_by_label, has_details=False):
    """Return a table with a row for each label and mix. `has_details` adds rows by class and by filter count."""
    rows = {}
    for label, scores in scores_by_label.items():
        for mix, mix_scores in scores.groupby("mix"):
            rows[f"{label} {mix}"] = summarize_scores(mix_scores)
            for column in ("class", "filters") if has_details else ():
                for value, part in mix_scores.groupby(column):
                    rows[f"{label} {mix} {column}={value}"] = summarize_scores(part)
    return pd.DataFrame.from_dict(rows, orient="index").to_string()


def print_summary(scores, has_details=False):
    print(format_summary({"": scores}, has_details))


@click.group()
def main():
    pass


@main.command("prepare")
@click.argument("cache_directory", type=Path)
@click.argument("table")
@click.option("--seed", default=TUNING_SEED)
@click.option("--rows", "row_count", default=2e7)
@click.option("--threads", "thread_count", default=1)
def prepare_workload(cache_directory, table, seed, row_count, thread_count):
    """Cache the queries and truths of a table. They serve both placements."""
    workload = Workload(table, seed, row_count, cache_directory=cache_directory, thread_count=thread_count)
    print(f"{table}, seed {seed}, {row_count:g} rows: {len(workload.queries)} queries")


@main.command("report")
@click.argument("paths", nargs=-1, required=True, type=Path)
@click.option("--details", "has_details", is_flag=True, help="Add rows by class and by filter count.")
def report_scores(paths, has_details):
    """Summarize Parquet files of the records of `score_estimator`."""
    print(format_summary({path.stem: pd.read_parquet(path) for path in paths}, has_details))


if __name__ == "__main__":
    main()
