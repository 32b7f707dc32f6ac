"""CPU time of ModelSet.estimate_groups over a query mix, on model files that two commits can share.

python -m benchmarks.query_cpu build models/freight --table freight --state throughput --rows 1e8
python -m benchmarks.query_cpu scale models/freight models/60tb --rows 9.4e11
python -m benchmarks.query_cpu measure models/freight models/60tb
"""

import json
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import get_args

import click
import msgspec
import numpy as np

from benchmarks.scaled_models import list_model_files, scale_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.offline_models import ModelState, StateName, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.errors import DraftmarkError
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.point_model import PointModel
from draftmark.model.warmup import compile_kernels
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select

_DATASET_FILE_NAME = "dataset.json"


@click.group()
def main():
    pass


def write_directory(directory, spec, files):
    directory.mkdir(parents=True)
    (directory / _DATASET_FILE_NAME).write_bytes(msgspec.json.encode(spec))
    for index, file in enumerate(files):
        (directory / f"{index:03}.model").write_bytes(file)


def read_dataset(directory):
    return msgspec.json.decode((directory / _DATASET_FILE_NAME).read_bytes(), type=DatasetSpec)


@main.command("build")
@click.argument("directory", type=Path)
@click.option("--table", default="freight")
@click.option("--state", type=click.Choice(get_args(StateName)), default="settled")
@click.option("--rows", "row_count", default=5e7)
@click.option("--windows", "window_count", default=1, help="Of a settled or streaming table.")
@click.option("--seed", default=7)
@click.option("--threads", "thread_count", default=4)
def write_models(directory, table, state, row_count, window_count, seed, thread_count):
    spec = DatasetSpec(table, seed, int(row_count))
    models = build_models(spec.create_generator(), ModelState(state, window_count=window_count), thread_count)
    write_directory(directory, spec, models.files)


@main.command("scale")
@click.argument("sources", type=Path, nargs=-1, required=True)
@click.argument("directory", type=Path)
@click.option("--rows", "row_count", default=9.4e11)
def write_scaled_models(sources, directory, row_count):
    """Write the models that the training policy leaves at --rows, as scaled copies of those in SOURCES."""
    source = read_dataset(sources[0])
    spec = DatasetSpec(source.name, source.seed, int(row_count))
    generator = spec.create_generator()
    files = [file for source in sources for file in list_model_files(source)]
    write_directory(directory, spec, (content for _, content in scale_models(generator.schema, generator, files)))


def time_queries(model_set, generator, mix, query_count, seed):
    """Return the CPU milliseconds of each query that the models answer, by class and for "all"."""
    costs_ms = defaultdict(list)
    for query in generate_queries(generator, mix, query_count, seed):
        aggregations = plan_select(parse_statement(query.sql), generator.schema, 0, "UTC").aggregations
        with suppress(DraftmarkError):
            start_s = time.thread_time()
            for aggregation in aggregations:
                model_set.estimate_groups(aggregation, 0.95)
            cost_ms = 1000 * (time.thread_time() - start_s)
            for name in ("all", query.query_class):
                costs_ms[name].append(cost_ms)
    return costs_ms


def time_tick(schema, models, files):
    """Return the CPU milliseconds to open the last delta and to build the view that adds it."""
    if not isinstance(models[-1], PointModel):
        return None
    ModelSet(schema, models[:-1])
    start_s = time.thread_time()
    ModelSet(schema, [*models[:-1], open_model(files[-1])])
    return round(1000 * (time.thread_time() - start_s), 1)


@main.command("measure")
@click.argument("directories", type=Path, nargs=-1, required=True)
@click.option("--mix", "mixes", multiple=True, default=["standard", "ad_hoc"])
@click.option("--queries", "query_count", default=500)
@click.option("--seed", default=7)
def measure_queries(directories, mixes, query_count, seed):
    """Print the CPU milliseconds of one run of each query, after a warm-up with other literals."""
    compile_kernels()
    for directory in directories:
        generator, files = read_dataset(directory).create_generator(), list_model_files(directory)
        models = [open_model(file) for file in files]
        model_set = ModelSet(generator.schema, models)
        for mix in mixes:
            time_queries(model_set, generator, mix, query_count // 2, seed + 1)
            costs_ms = time_queries(model_set, generator, mix, query_count, seed)
            means = {name: round(float(np.mean(values)), 2) for name, values in sorted(costs_ms.items())}
            figures = {"mean": means.pop("all"), "p99": round(float(np.percentile(costs_ms["all"], 99)), 1)}
            print(json.dumps({"models": directory.name, "mix": mix, **figures, "classes": means}), flush=True)
        print(json.dumps({"models": directory.name, "tick": time_tick(generator.schema, models, files)}))


if __name__ == "__main__":
    main()
